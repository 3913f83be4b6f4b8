package topology

import (
	"errors"
	"fmt"
	"slices"
)

// maxJoiningBytes is how much of a decision the nodes that join may take. The rest has room for a change to every other node.
const maxJoiningBytes = 16 << 10

// maxOrderBytes is the room that is left for a decision's Order and Subjects.
const maxOrderBytes = 1 << 10

// Begin returns the decision that begins a change, without its steps: see Plan. It returns false if the change has been
// made or begun already.
//
// If more nodes join than one slot has room for, the decision only enrols some of them as spares, and the caller begins
// again. So no seat moves before the map has all the nodes.
func (m *Map) Begin(change Change) (_ Decision, needed bool, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrMistaken, err)
		}
	}()
	d, next, err := m.decide(change)
	if err != nil {
		return Decision{}, false, err
	}
	needed = len(d.Nodes) > 0 || next.HealAfter != m.HealAfter || !slices.Equal(next.HomeRules, m.HomeRules)
	if change.DryRun {
		return d, needed, nil
	}
	var spares []Node
	size := 0
	for _, n := range d.Nodes {
		if n.ID < m.nextID() {
			continue
		}
		if size += len(n.append(nil)); size > maxJoiningBytes {
			d = Decision{Nodes: spares}
			break
		}
		n.Spare = true
		spares = append(spares, n)
	}
	if _, err := m.Apply(d); err != nil || len(d.Marshal()) > MaxValue-maxOrderBytes {
		return Decision{}, false, errors.New("one version of the map has no room for so many changes; apply half of them first")
	}
	return d, needed, nil
}

// decide returns a change as one decision of any size, and the map that it leads to.
func (m *Map) decide(change Change) (Decision, *Map, error) {
	r := roster{m, slices.Clone(m.Nodes), map[string]int{}}
	for i, n := range m.Nodes {
		r.index[n.Name] = i
	}
	if err := errors.Join(r.remove(change.Remove, change.Add.Name == ""), r.add(change.Add), r.become(change.Nodes, change.Seen)); err != nil {
		return Decision{}, nil, err
	}
	size := len(m.Groups[0])
	if left := len(staying(r.nodes)); left < size {
		return Decision{}, nil, fmt.Errorf("each group needs %d nodes, and %d would be left; use `verdict node replace`", size, left)
	}
	d := Decision{Nodes: m.changesTo(r.nodes), Home: change.Home, SetsHome: change.SetsHome, HealAfter: change.HealAfter, Effort: Even}
	if change.Nodes != nil {
		d.Effort = Thrifty
	} else if removed, member := m.NodeNamed(change.Remove); member {
		d.removal = removed.ID
	}
	next, err := m.Apply(d)
	if err == nil && (len(d.Nodes) > 0 || d.SetsHome) {
		err = next.checkSpares(size)
	}
	return d, next, err
}

// checkSpares says why the nodes other than spares cannot hold groups of the given size, or returns nil.
func (m *Map) checkSpares(size int) error {
	nodes := staying(m.Nodes)
	seated := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Spare })
	if len(seated) < size {
		return fmt.Errorf("each group needs %d nodes, and only %d are not spares", size, len(seated))
	}
	for _, zone := range m.homeZones() {
		if in := func(n Node) bool { return n.Zone == zone }; slices.ContainsFunc(nodes, in) && !slices.ContainsFunc(seated, in) {
			return fmt.Errorf("a home rule names zone %q, which would have only spares", zone)
		}
	}
	return nil
}

// roster is a map's list of nodes while a change edits it.
type roster struct {
	m     *Map
	nodes []Node
	index map[string]int // by name
}

// add takes a new node in. Of a member, it can only change whether it is a spare.
func (r *roster) add(n Node) error {
	switch i, exists := r.index[n.Name]; {
	case n.Name == "":
	case exists && r.nodes[i].Leaving || r.m.HasRemoved(n.Name):
		return fmt.Errorf("a node named %s has left or is leaving, and names are not used twice; choose another, such as %[1]s-2", n.Name)
	case !exists:
		id := r.m.nextID() + uint32(len(r.nodes)-len(r.m.Nodes))
		r.index[n.Name], r.nodes = len(r.nodes), append(r.nodes, Node{ID: id, Name: n.Name, Address: n.Address, Zone: n.Zone, Spare: n.Spare})
	case r.nodes[i].String() != n.String():
		return fmt.Errorf("there is a node %s already; choose another name", r.nodes[i])
	default:
		r.nodes[i].Spare = n.Spare
	}
	return nil
}

// remove has a node leave. If a spare covers for it and forGood is set, the spare takes its place, so that no seat moves again.
func (r *roster) remove(name string, forGood bool) error {
	i, exists := r.index[name]
	if !exists {
		if name != "" && !r.m.HasRemoved(name) {
			return fmt.Errorf("no node is named %q; `verdict node map` lists them", name)
		}
		return nil
	}
	gone := &r.nodes[i]
	gone.Leaving = true
	if j := coverOf(r.nodes, gone.ID); j >= 0 && forGood {
		r.nodes[j].Spare, r.nodes[j].Covers = gone.Spare, gone.Covers
	}
	return nil
}

// become adds the listed nodes and removes all others, unless the list is nil.
func (r *roster) become(list []Node, seen uint32) error {
	if size := len(r.m.Groups[0]); list != nil && len(list) < size {
		return fmt.Errorf("each group needs %d nodes, and the list has %d; list every node that the cluster is to have, not only the new ones", size, len(list))
	}
	listed := map[string]bool{}
	for _, n := range list {
		if listed[n.Name] {
			return fmt.Errorf("two nodes are named %s; give each a name of its own", n.Name)
		}
		listed[n.Name] = true
		if i, exists := r.index[n.Name]; exists {
			if known := r.nodes[i]; known.Address != n.Address {
				return fmt.Errorf("node %s is at %s, not %s. If that is another machine, give it a new name. "+
					"If the machine has moved, edit its address in every node's cluster file, and restart them one by one", n.Name, known.Address, n.Address)
			} else if known.Zone != "" && n.Zone == "" {
				return fmt.Errorf("node %s is in zone %s, and the list gives it none; write %s", n.Name, known.Zone, known)
			}
			r.nodes[i].Zone = n.Zone
		}
		if err := r.add(n); err != nil {
			return err
		}
	}
	for i, n := range r.nodes {
		r.nodes[i].Leaving = n.Leaving || list != nil && !listed[n.Name] && (seen == 0 || n.ID <= seen)
	}
	return nil
}
