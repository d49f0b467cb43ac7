package check_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "example.com/tidegate/"

// ownDependencies lists this module's packages that a package is built from, itself included.
func ownDependencies(t *testing.T, packages ...string) (own []string) {
	t.Helper()
	list := exec.CommandContext(t.Context(), "go", append([]string{"list", "-deps"}, packages...)...)
	list.Dir = "../.."
	out, err := list.Output()
	if err != nil {
		t.Fatalf("%s: %v", list, err)
	}
	for _, path := range strings.Fields(string(out)) {
		if name, ok := strings.CutPrefix(path, module); ok {
			own = append(own, name)
		}
	}
	return own
}

func TestTheCheckerImportsNothingThatItChecks(t *testing.T) {
	if got, want := ownDependencies(t, "./internal/check"), []string{"internal/record", "internal/check"}; !slices.Equal(got, want) {
		t.Errorf("the checker is built from %q, want only %q", got, want)
	}
}

// Whatever a scenario knows stays out of the product if no package outside the simulator can import it.
func TestTheProductImportsNothingFromTheSimulator(t *testing.T) {
	simulator := func(name string) bool { return name == "internal/sim" || strings.HasPrefix(name, "internal/sim/") }
	var product []string
	for _, name := range ownDependencies(t, "./camera/...", "./internal/...") {
		if !simulator(name) {
			product = append(product, "./"+name)
		}
	}
	if !slices.Contains(product, "./camera") || !slices.Contains(product, "./internal/station") {
		t.Fatalf("the agent or the controller is missing from %q", product)
	}
	for _, name := range ownDependencies(t, product...) {
		if simulator(name) {
			t.Errorf("a package outside the simulator imports %s", name)
		}
	}
}
