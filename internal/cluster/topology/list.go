package topology

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
)

// List is what an operator wants a cluster to be.
type List struct {
	Nodes     []Node
	HealAfter HealAfter
	// These are zero unless the operator's file has them.
	Cluster string
	Groups  int
	Homes   []HomeRule
}

// ParseList reads a cluster file whose nodes may have been edited at will, or one that has only its nodes.
// Ids, the checksum and the placement do not count.
func ParseList(data []byte) (List, error) {
	var f file
	if err := textfile.DecodeYAML(data, &f); err != nil {
		return List{}, err
	}
	list := List{HealAfter: f.HealAfter, Cluster: f.Cluster, Groups: f.Groups, Homes: f.Homes}
	for _, n := range staying(f.Nodes) {
		if err := n.check(); err != nil {
			return List{}, err
		}
		list.Nodes = append(list.Nodes, Node{Name: n.Name, Address: n.Address, Zone: n.Zone, Spare: n.Spare})
	}
	return list, nil
}

// Ignored names what the list says besides its nodes, and the map does not.
func (l List) Ignored(m *Map) (warnings []string) {
	if l.Groups != 0 && l.Groups != len(m.Groups) {
		warnings = append(warnings, fmt.Sprintf("the file has %d groups; the cluster keeps its %d, since that number cannot change", l.Groups, len(m.Groups)))
	}
	if len(l.Homes) > 0 && !slices.Equal(sortedRules(l.Homes), m.HomeRules) {
		warnings = append(warnings, "the file has other home rules; the cluster keeps its own, which `verdict home` changes")
	}
	return warnings
}
