package topology

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// file is the cluster file as YAML sees it. It has the placement written out,
// so that a later release may place new clusters differently.
type file struct {
	Format      int
	Cluster     string
	Version     uint32
	Fingerprint string
	Checksum    string
	HealAfter   HealAfter `yaml:"heal_after"`
	Restore     Restore
	Nodes       []Node
	Removed     []string
	Homes       []HomeRule
	HomesSince  uint32 `yaml:"homes_since"`
	Groups      int
	Placement   map[int][]string
	Learners    map[int]map[int]string // by group and seat
	Rehomed     map[uint32]uint32
}

// Marshal returns the cluster file. Equal maps give equal bytes. Every node does this for every version, so the lines
// of nodes and groups are written without package fmt.
func (m *Map) Marshal() []byte {
	const usualLine = 80
	b := make([]byte, 0, usualLine*(len(m.Nodes)+len(m.Groups)))
	b = append(b, "# A Verdict cluster. Only addresses may be edited; `verdict node` changes the members, and `verdict home` the home rules.\n"...)
	b = fmt.Appendf(b, "format: %d\ncluster: \"%s\"\nversion: %d\n", m.Level, m.Cluster, m.Version)
	if m.Version > 0 {
		b = fmt.Appendf(b, "fingerprint: \"%016x\"\n", m.fingerprint)
	}
	if m.HasChecksum() {
		b = fmt.Appendln(b, m.ChecksumLine())
	}
	if m.HealAfter != 0 {
		b = fmt.Appendf(b, "heal_after: %q\n", m.HealAfter)
	}
	b = append(m.Restore.appendLine(b), "nodes:\n"...)
	for _, n := range m.Nodes {
		b = strconv.AppendUint(append(b, "  - {id: "...), uint64(n.ID), 10)
		b = strconv.AppendQuote(append(b, ", name: "...), n.Name)
		b = strconv.AppendQuote(append(b, ", address: "...), n.Address)
		if n.Zone != "" {
			b = strconv.AppendQuote(append(b, ", zone: "...), n.Zone)
		}
		if n.Leaving {
			b = append(b, ", leaving: true"...)
		}
		if n.Spare {
			b = append(b, ", spare: true"...)
		}
		if n.Covers != 0 {
			b = fmt.Appendf(b, ", covers: %d", n.Covers)
		}
		if n.Away {
			b = append(b, ", away: true"...)
		}
		if n.Maintenance {
			b = append(b, ", maintenance: true"...)
		}
		b = append(b, "}\n"...)
	}
	if len(m.Removed) > 0 {
		b = fmt.Appendf(b, "removed: %s\n", list(m.Removed))
	}
	if len(m.HomeRules) > 0 {
		b = append(b, "homes:\n"...)
	}
	for _, rule := range m.HomeRules {
		b = fmt.Appendf(b, "  - {prefix: %+q, zone: %q}\n", rule.Prefix, rule.Zone)
	}
	if m.HomesVersion > 0 {
		b = fmt.Appendf(b, "homes_since: %d\n", m.HomesVersion)
	}
	b = fmt.Appendf(b, "groups: %d\n", len(m.Groups))
	b = append(b, "placement: # who holds each seat of each group; NAME/V was chosen in version V, and A>B is a hand-over\n"...)
	for group, seats := range m.Groups {
		b = strconv.AppendInt(append(b, "  "...), int64(group), 10)
		before := ": ["
		for _, seat := range seats {
			b, before = m.appendSeat(append(b, before...), seat), ", "
		}
		b = append(b, "]\n"...)
	}
	if b = m.appendLearners(b); len(m.Rehomed) > 0 {
		b = append(b, "rehomed:\n"...)
	}
	for _, group := range slices.Sorted(maps.Keys(m.Rehomed)) {
		b = fmt.Appendf(b, "  %d: %d\n", group, m.Rehomed[group])
	}
	return b
}

func (m *Map) appendLearners(b []byte) []byte {
	heading := "learners: # who copies each group, and for which seat\n"
	for group, seats := range m.Groups {
		var learners []string
		for i, seat := range seats {
			if seat.Learner.Node != 0 {
				learners = append(learners, fmt.Sprintf("%d: %q", i, m.appendTenure(nil, seat.Learner)))
			}
		}
		if learners != nil {
			b, heading = fmt.Appendf(b, "%s  %d: {%s}\n", heading, group, strings.Join(learners, ", ")), ""
		}
	}
	return b
}

// list quotes the items, or YAML would take a node named "null" for nothing.
func list(items []string) string {
	quoted := make([]string, len(items))
	for i, item := range items {
		quoted[i] = strconv.Quote(item)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}

// appendSeat writes a seat's holders in quotes. A node's name has no character that needs an escape.
func (m *Map) appendSeat(b []byte, seat Seat) []byte {
	if b = append(b, '"'); seat.Moving() {
		b = append(m.appendTenure(b, seat.Incumbent()), '>')
	}
	if seat.Skipped.Node != 0 {
		b = append(m.appendTenure(b, seat.Skipped), '>')
	}
	return append(m.appendTenure(b, seat.Holder()), '"')
}

func (m *Map) appendTenure(b []byte, t moves.Tenure) []byte {
	n, _ := m.Node(t.Node)
	if b = append(b, n.Name...); t.Term == 0 {
		return b
	}
	return strconv.AppendUint(append(b, '/'), uint64(t.Term), 10)
}

// Load reads the cluster file at path.
func Load(path string) (*Map, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster file: %w; copy it from another node, or make a new cluster's with `verdict init`", err)
	}
	m, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse reads what Marshal wrote.
func Parse(data []byte) (*Map, error) { return new(Map).ParseVersion(data) }

// ParseVersion is Parse for another version of m, whose nodes get the addresses that they have in m. A node's own
// cluster file is where an operator says that a machine has moved.
func (m *Map) ParseVersion(data []byte) (*Map, error) {
	parsed, err := decode(data, m)
	if err == nil {
		return parsed, nil
	}
	if level := levelOf(data); level > Level {
		return nil, fmt.Errorf("the cluster file has format %d, and this release reads up to format %d; upgrade verdict", level, Level)
	}
	return nil, fmt.Errorf("bad cluster file: %w (copy the file from another node; `verdict init` is only for a new cluster)", err)
}

func decode(data []byte, addresses *Map) (*Map, error) {
	var f file
	if err := textfile.DecodeYAML(data, &f); err != nil {
		return nil, err
	}
	if f.Format < 1 || f.Format > Level {
		return nil, fmt.Errorf("it lacks the line \"format: %d\"", Level)
	}
	m, err := f.layout(addresses)
	switch {
	case err != nil:
	case f.Format == 1:
		err = m.verifyFormat1(data)
	case m.HasChecksum() || f.Checksum != "":
		err = m.verify(f.Checksum)
	}
	return m, err
}

func (f *file) layout(addresses *Map) (*Map, error) {
	id, err := hex.DecodeString(f.Cluster)
	if err != nil || len(id) != len(ClusterID{}) {
		return nil, fmt.Errorf("the cluster id %q is not 32 hex digits", f.Cluster)
	}
	addresses.readdress(f.Nodes)
	if err := checkNodes(f.Nodes); err != nil {
		return nil, err
	}
	m := &Map{Cluster: ClusterID(id), Version: f.Version, Level: max(f.Format, leastLevel), Nodes: f.Nodes, Removed: f.Removed, HealAfter: f.HealAfter}
	if m.Restore = f.Restore; m.Restore.check() != nil {
		return nil, m.Restore.check()
	}
	if last := f.Nodes[len(f.Nodes)-1]; last.ID >= m.nextID() {
		return nil, fmt.Errorf("node %s has id %d, but fewer nodes than that are listed", last.Name, last.ID)
	}
	if m.Groups, err = f.seats(); err != nil {
		return nil, err
	}
	if m.HomeRules, m.HomesVersion = sortedRules(f.Homes), f.HomesSince; m.HomesVersion > m.Version {
		return nil, fmt.Errorf("homes_since is %d, which is after its version", m.HomesVersion)
	}
	m.Rehomed = f.Rehomed
	if !m.TakesSteps() && len(f.Rehomed)+len(f.Learners) > 0 {
		return nil, fmt.Errorf("format %d has no learners, and no rehomed groups", f.Format)
	}
	if err := m.checkHomes(len(m.Groups[0])); err != nil {
		return nil, err
	}
	m.assignHomes()
	if f.Version == 0 {
		m.fingerprint = m.hashPlacement()
	} else if m.fingerprint, err = strconv.ParseUint(f.Fingerprint, 16, 64); err != nil {
		return nil, fmt.Errorf("the fingerprint %q is not 16 hex digits", f.Fingerprint)
	}
	return m, nil
}

func (f *file) seats() ([][]Seat, error) {
	if f.Groups < 1 || f.Groups > MaxGroups || f.Groups != len(f.Placement) {
		return nil, fmt.Errorf("it has %d groups but places %d; it may have been cut short", f.Groups, len(f.Placement))
	}
	ids := make(map[string]uint32, len(f.Nodes))
	for _, n := range f.Nodes {
		ids[n.Name] = n.ID
	}
	groups := make([][]Seat, f.Groups)
	for group := range groups {
		holders := f.Placement[group]
		if size := len(holders); size != len(f.Placement[0]) || size != MinNodes && size != paxos.MaxSeats {
			return nil, fmt.Errorf("group %d has %d seats, but all groups must have 5, or all 3", group, size)
		}
		for i, holder := range holders {
			seat, err := f.seat(holder, f.Learners[group][i], ids)
			if err != nil {
				return nil, fmt.Errorf("group %d: %w", group, err)
			}
			for _, replica := range seat.Replicas() {
				if _, seated := moves.Group(groups[group]).SeatOf(replica.Node); seated {
					return nil, fmt.Errorf("group %d: %s holds two seats", group, holder)
				}
			}
			groups[group] = append(groups[group], seat)
		}
	}
	return groups, nil
}

// seat reads up to three holders, the oldest first, and a learner unless that is empty.
func (f *file) seat(text, learner string, ids map[string]uint32) (seat Seat, _ error) {
	parts := strings.SplitN(text, ">", 3)
	holders := len(parts)
	if learner != "" {
		parts = append(parts, learner)
	}
	var all [4]moves.Tenure
	for i, part := range parts {
		t, err := f.tenure(part, ids)
		if err != nil {
			return seat, err
		}
		if all[i] = t; i > 0 && t.Term <= all[i-1].Term {
			return seat, fmt.Errorf("%q hands the seat back in time", strings.Join(parts, ">"))
		}
	}
	seat = Seat{Node: all[holders-1].Node, Term: all[holders-1].Term, Learner: all[holders]}
	if holders > 1 {
		seat.From, seat.FromTerm = all[0].Node, all[0].Term
	}
	if holders > 2 {
		seat.Skipped = all[1]
	}
	return seat, nil
}

func (f *file) tenure(holder string, ids map[string]uint32) (moves.Tenure, error) {
	name, digits, moved := strings.Cut(holder, "/")
	term, err := strconv.ParseUint(digits, 10, 32)
	if moved && (err != nil || uint32(term) > f.Version) {
		return moves.Tenure{}, fmt.Errorf("%q does not end in a version up to %d", holder, f.Version)
	}
	if ids[name] == 0 {
		return moves.Tenure{}, fmt.Errorf("%q is not among the nodes", name)
	}
	return moves.Tenure{Node: ids[name], Term: uint32(term)}, nil
}
