package directory_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/tidegate/internal/directory"
)

func TestADeadNodesStationsFallOnAllTheOthers(t *testing.T) {
	for count, stationCount := range map[int]int{3: 46, 12: 1012} {
		var names []string
		for i := range count {
			names = append(names, fmt.Sprint("n", i))
		}
		state := directory.Found(directory.NewCluster(nodes(names...), 3, 0), nil, nil)
		stations := make([]*directory.Station, stationCount)
		for i := range stations {
			stations[i] = &directory.Station{ID: uint32(i + 1), CameraCount: []int{700, 400, 300, 300, 200, 200, 70}[i%7]}
		}
		if err := state.Place(stations); err != nil {
			t.Fatal(err)
		}
		for dead := range uint32(count + 1) { // 0 is none
			hosts, leads := map[uint32]int{}, map[uint32]int{}
			for _, station := range stations {
				alive := slices.DeleteFunc(slices.Clone(station.Nodes), func(node uint32) bool { return node == dead })
				for _, node := range alive {
					hosts[node] += station.CameraCount
					switch station.Nodes[0] {
					case dead: // either may follow it
						leads[node] += station.CameraCount / 2
					case node:
						leads[node] += station.CameraCount
					}
				}
			}
			for _, load := range []map[uint32]int{hosts, leads} {
				if sorted := slices.Sorted(maps.Values(load)); len(sorted) < count-1 || sorted[len(sorted)-1] > sorted[0]*115/100 {
					t.Errorf("%d nodes, %d dead: loads %v", count, dead, sorted)
				}
			}
		}
	}
}
