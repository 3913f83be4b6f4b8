package topology

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
)

// Recovered returns the map with which the cluster goes on under a new id, as the given version.
//
// Disks names the nodes whose disks are recovered. Each node in addresses replaces the address of the member of its
// name, or else becomes a member without a seat.
//
// A change of members that was under way ends where it is. A seat that was moving stays with its holder, unless
// another node that ran a replica for it is fitter: a recovered disk counts most, and then that the node is not leaving.
// A node that was leaving stays a member if it
// has a seat or its disk is recovered.
func (m *Map) Recovered(version uint32, disks []string, addresses []Node) (*Map, error) {
	last := *m
	last.Version = version - 1
	next := last.successor()
	next.Level, next.Rehomed = Level, nil
	if m.Restore.Closed() { // what was loaded may be among the losses
		next.Restore = Restore{Stage: RestoreAwaited, Source: m.Restore.Source}
	}
	next.Restore.Recovery = RecoveryClosed
	if len(m.HomeRules) > 0 {
		next.HomesVersion = version
	}
	_, _ = rand.Read(next.Cluster[:]) // it never fails
	fitness := func(id uint32) (points int) {
		n, _ := m.Node(id)
		if slices.Contains(disks, n.Name) {
			points += 2
		}
		if !n.Leaving {
			points++
		}
		return points
	}
	for group, seats := range m.Groups {
		next.Groups[group] = nil
		for _, seat := range seats {
			fittest := seat.Node
			for _, other := range seat.Replicas() {
				if fitness(other.Node) > fitness(fittest) {
					fittest = other.Node
				}
			}
			next.Groups[group] = append(next.Groups[group], Seat{Node: fittest, Term: version})
		}
	}
	next.Nodes = nil
	for _, n := range m.Nodes {
		if n.Leaving && len(next.GroupsOf(n.ID)) == 0 && !slices.Contains(disks, n.Name) {
			next.Removed = append(next.Removed, n.Name)
			continue
		}
		n.Spare = n.Spare && len(next.GroupsOf(n.ID)) == 0
		n.Leaving, n.Away, n.Maintenance, n.Covers = false, false, false, 0
		next.Nodes = append(next.Nodes, n)
	}
	for _, n := range addresses {
		next.locate(n)
	}
	if err := errors.Join(checkNodes(next.Nodes), next.checkHomes(len(next.Groups[0]))); err != nil {
		return nil, err
	}
	next.assignHomes()
	next.fingerprint = next.hashPlacement()
	return next, nil
}

// locate gives a member n's address, or adds n with the least id that is free. Ids and names of nodes that have left may
// be used again here, since they mean nothing under a new cluster id.
func (m *Map) locate(n Node) {
	if i := slices.IndexFunc(m.Nodes, func(member Node) bool { return member.Name == n.Name }); i >= 0 {
		m.Nodes[i].Address, m.Nodes[i].Zone = n.Address, cmp.Or(n.Zone, m.Nodes[i].Zone)
		return
	}
	m.Removed = slices.DeleteFunc(m.Removed, func(name string) bool { return name == n.Name })
	at := 0
	for at < len(m.Nodes) && m.Nodes[at].ID == uint32(at+1) {
		at++
	}
	n.ID = uint32(at + 1)
	m.Nodes = slices.Insert(m.Nodes, at, n)
}
