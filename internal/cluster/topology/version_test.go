package topology_test

import (
	"fmt"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// followAndStore returns what every node of a fleet of 1,000 does for a version of the map that drains one node.
func followAndStore(t testing.TB) func() {
	var nodes []topology.Node
	for i := range 1000 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("n", i), Address: fmt.Sprintf("10.0.%d.%d:7400", i/200, i%200), Zone: fmt.Sprint("z", i%5)})
	}
	m, _, err := topology.New(nodes, 500)
	if err != nil {
		t.Fatal(err)
	}
	d, _ := m.Heal(topology.Findings{Parked: map[uint32]bool{7: true}})
	return func() {
		next, err := m.Follow(d.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		next.WithAddressesOf(m).Marshal()
	}
}

func TestAVersionOfTheMapAllocatesNothingForEachNode(t *testing.T) {
	if made := testing.AllocsPerRun(5, followAndStore(t)); made > 200 {
		t.Errorf("%v allocations", made)
	}
}

func BenchmarkAVersionOfTheMap(b *testing.B) {
	for follow := followAndStore(b); b.Loop(); {
		follow()
	}
}
