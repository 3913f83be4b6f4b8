// Package topology says where things live: which group a slot belongs to, and
// which node sits in each seat of a group. It reads and writes the cluster file.
//
// A slot's group is fixed for ever. Who holds a seat changes with the Map's
// version, and a stale Map only sends a request the long way round.
package topology

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// The sizes that a cluster may have.
const (
	MinNodes      = 3
	MaxNodes      = 2000
	DefaultGroups = 200
	MaxGroups     = 10000
)

// ClusterID tells one cluster from all others.
type ClusterID [16]byte

func (c ClusterID) String() string { return hex.EncodeToString(c[:]) }

// Seat says who holds one seat of a group.
type Seat = moves.Seat

// Map is one version of a cluster's layout. It is immutable once built.
type Map struct {
	Cluster ClusterID
	Version uint32   // 0 at init
	Level   int      // of the formats: see level.go
	Nodes   []Node   // in order of ID
	Groups  [][]Seat // all of one size
	// Removed names the nodes that have left. A name is never used again, so a
	// command that is repeated long after cannot hit another machine.
	Removed []string
	// HomeRules are sorted by prefix. HomesVersion is the latest version that may
	// have moved homes in every group, and stays 0 in a cluster that never has a rule.
	HomeRules    []HomeRule
	HomesVersion uint32
	// Rehomed has a later such version for each group in which a seat has since passed to another zone.
	Rehomed map[uint32]uint32
	// HealAfter is how long a node may be down before its seats go to others.
	HealAfter HealAfter
	// Restore says whether the cluster is closed to clients: see restore.go.
	Restore Restore

	homes       []paxos.Homes // by group
	fingerprint uint64
}

// New lays out a new cluster: it numbers the nodes from 1 and places the groups on
// them. The warnings say where the layout is weaker than it could be.
func New(nodes []Node, groups int, rules ...HomeRule) (m *Map, warnings []string, err error) {
	if groups < 1 || groups > MaxGroups {
		return nil, nil, fmt.Errorf("a cluster has 1 to %d groups, not %d; %d suits most", MaxGroups, groups, DefaultGroups)
	}
	m = &Map{Level: Level, Nodes: slices.Clone(nodes), HomeRules: sortedRules(rules)}
	for i := range m.Nodes {
		m.Nodes[i].ID = uint32(i + 1)
	}
	if err := checkNodes(m.Nodes); err != nil {
		return nil, nil, err
	}
	size, seated := paxos.MaxSeats, takingSeats(m.Nodes)
	if len(seated) < size {
		size = MinNodes
	}
	if err := m.checkSpares(size); err != nil {
		return nil, nil, err
	}
	if err := m.checkHomes(size); err != nil {
		return nil, nil, err
	}
	rand.Read(m.Cluster[:])
	m.Groups = place(seated, groups, size, m.homeZones())
	m.assignHomes()
	m.fingerprint = m.hashPlacement()
	return m, m.Warnings(), nil
}

// Node returns the node with the given id.
func (m *Map) Node(id uint32) (Node, bool) {
	i, ok := indexOf(m.Nodes, id)
	if !ok {
		return Node{}, false
	}
	return m.Nodes[i], true
}

func indexOf(nodes []Node, id uint32) (int, bool) {
	if i := int(id) - 1; i >= 0 && i < len(nodes) && nodes[i].ID == id {
		return i, true // no earlier node has been removed
	}
	return slices.BinarySearchFunc(nodes, id, func(n Node, id uint32) int { return cmp.Compare(n.ID, id) })
}

// NodeNamed returns the node with the given name.
func (m *Map) NodeNamed(name string) (Node, bool) {
	i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// HasLeft reports whether an id is that of a node which has been removed. Ids are given out in order, and never twice.
func (m *Map) HasLeft(id uint32) bool {
	_, member := m.Node(id)
	return !member && id > 0 && id < m.nextID()
}

// IDOf returns the id of a member or of a removed node, or 0. The map does not say which removed node had which id, so if
// there are several, one goes by its number, such as #11, as it does in a status.
func (m *Map) IDOf(name string) uint32 {
	if n, member := m.NodeNamed(name); member {
		return n.ID
	}
	for id := range m.nextID() {
		if m.HasLeft(id) && (name == fmt.Sprint("#", id) || len(m.Removed) == 1 && m.Removed[0] == name) {
			return id
		}
	}
	return 0
}

// HasRemoved reports whether the named node has left the cluster.
func (m *Map) HasRemoved(name string) bool { return slices.Contains(m.Removed, name) }

// CheckClaim returns an error if the map shows that a peer's name and id belong to different nodes. A peer of
// which the map knows neither is accepted: it may have joined under a newer map, which it is about to send.
func (m *Map) CheckClaim(id uint32, name string) error {
	byID, knownID := m.Node(id)
	_, knownName := m.NodeNamed(name)
	switch {
	case m.HasRemoved(name):
		return fmt.Errorf("node %s has been removed from the cluster; stop it for good", name)
	case byID.Name != name && (knownID || knownName):
		return fmt.Errorf("node %s is not node %d, as it claims", name, id)
	}
	return nil
}

// SeatOf returns the seat for which the node runs a replica of the group: as its holder, an earlier holder or a learner.
func (m *Map) SeatOf(group, node uint32) (paxos.Seat, bool) { return m.Group(group).SeatOf(node) }

// Group returns a group's seats, with the rules for moving them.
func (m *Map) Group(group uint32) moves.Group { return m.Groups[group] }

// Formers returns the nodes that may still vote in a group, though their seats have been granted to others.
func (m *Map) Formers(group uint32) (nodes []uint32) {
	for i := range m.Groups[group] {
		seat := &m.Groups[group][i]
		if seat.From != 0 {
			nodes = append(nodes, seat.From)
		}
		if seat.Skipped.Node != 0 {
			nodes = append(nodes, seat.Skipped.Node)
		}
	}
	return nodes
}

// GroupsOf returns the groups of which the node runs a replica, in order.
func (m *Map) GroupsOf(node uint32) []uint32 {
	var groups []uint32
	for group := range uint32(len(m.Groups)) {
		if _, ok := m.SeatOf(group, node); ok {
			groups = append(groups, group)
		}
	}
	return groups
}

// Neighbours returns the other nodes with which the node shares a group, in order.
func (m *Map) Neighbours(node uint32) []uint32 {
	var others []uint32
	for _, group := range m.GroupsOf(node) {
		for _, seat := range m.Groups[group] {
			for _, replica := range seat.Replicas() {
				others = append(others, replica.Node)
			}
		}
	}
	slices.Sort(others)
	return slices.DeleteFunc(slices.Compact(others), func(other uint32) bool { return other == node })
}

// hasMoved reports whether the node has another address in m.
func (m *Map) hasMoved(n Node) bool {
	known, ok := m.Node(n.ID)
	return ok && known.Address != n.Address
}

// readdress gives the nodes the addresses that they have in m, except for an address that has since passed to
// another node.
func (m *Map) readdress(nodes []Node) {
	decided := slices.Clone(nodes)
	for i, n := range nodes {
		if known, ok := m.Node(n.ID); ok {
			nodes[i].Address = known.Address
		}
	}
	for {
		i, j, found := overlap(nodes)
		if !found || nodes[i] == decided[i] && nodes[j] == decided[j] {
			return
		}
		nodes[i], nodes[j] = decided[i], decided[j]
	}
}

// Fingerprint identifies the cluster and its founding placement, and is the
// same in every version. Nodes that differ in it could form two groups for one
// slot, so they must not talk. Names and addresses are not part of it, and zones only
// if the cluster was founded with home rules.
func (m *Map) Fingerprint() uint64 { return m.fingerprint }

func (m *Map) hashPlacement() uint64 {
	b := slices.Clone(m.Cluster[:])
	for group, seats := range m.Groups {
		if id := m.homes[group].ID(); id != 0 {
			b = wire.AppendWord(b, uint64(id))
		}
		b = wire.AppendUint(b, uint64(len(seats)))
		for _, seat := range seats {
			b = wire.AppendUint(b, uint64(seat.Node))
		}
	}
	return xxhash.Sum64(wire.AppendFields(m.appendLevel(b), m.Restore.fields))
}
