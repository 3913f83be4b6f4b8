package gossip

import (
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestContactsAloneBringAMapToEveryNodeInSevenSteps(t *testing.T) {
	for _, size := range []int{3, 10, 81, 1000, topology.MaxNodes} {
		var nodes []topology.Node
		for i := range size {
			nodes = append(nodes, topology.Node{ID: uint32(2*i + 1)})
		}
		for _, first := range []int{0, size / 2, size - 1} {
			told := map[uint32]bool{nodes[first].ID: true}
			for range 7 {
				next := map[uint32]bool{}
				for id := range told {
					for _, contact := range contacts(nodes, id) {
						next[contact] = true
					}
				}
				told = next
			}
			if len(told) != size {
				t.Errorf("from place %d it reaches %d of %d nodes", first, len(told), size)
			}
		}
	}
}
