package virtual_test

import (
	"testing"
	"time"

	"example.com/tidegate/internal/record"
	"example.com/tidegate/internal/sim/plan"
	"example.com/tidegate/internal/sim/scenario"
	"example.com/tidegate/internal/sim/virtual"
)

// BenchmarkTidewater times one virtual second of 11,500 cameras.
func BenchmarkTidewater(b *testing.B) {
	s, err := scenario.Load("tidewater")
	if err != nil {
		b.Fatal(err)
	}
	world, err := virtual.New(s, virtual.Options{Policy: plan.Tidegate, Records: record.Folder(b.TempDir()), Parallel: true})
	if err != nil {
		b.Fatal(err)
	}
	world.RunUntil(2 * time.Second)
	for b.Loop() {
		world.RunUntil(world.Now() + time.Second)
	}
}
