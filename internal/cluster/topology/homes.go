package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Home rules put the homes of a prefix's slots in one zone, so that callers there
// wait for one round trip to their nearest majority. The map only hands rules out.
// What makes a change of rules safe is in core/replica/home.go.

// HomeRule says from which zone the slots under a prefix are decided.
type HomeRule = paxos.HomeRule

// MaxHomeRules bounds the rules, since each request is compared with them in turn.
const MaxHomeRules = 256

// ParseHomeRule reads "PREFIX=ZONE". The prefix may be empty, and may hold "=".
func ParseHomeRule(text string) (HomeRule, error) {
	i := strings.LastIndex(text, "=")
	if i < 0 || i == len(text)-1 {
		return HomeRule{}, fmt.Errorf("cannot read the home rule %q; write PREFIX=ZONE, such as eu/=frankfurt, or =ZONE for all slots", text)
	}
	return HomeRule{Prefix: text[:i], Zone: text[i+1:]}, nil
}

// HomesOf returns which seat of the group is each slot's home.
func (m *Map) HomesOf(group uint32) paxos.Homes { return m.homes[group] }

// assignHomes works out every group's homes, once the map is otherwise complete.
func (m *Map) assignHomes() {
	m.homes = make([]paxos.Homes, len(m.Groups))
	for group := range uint32(len(m.Groups)) {
		m.assignHomesOf(group)
	}
}

func (m *Map) assignHomesOf(group uint32) {
	m.homes[group] = paxos.NewHomes(max(m.HomesVersion, m.Rehomed[group]), m.HomeRules, m.zonesOf(group))
}

// zonesOf returns the zones of the group's holders.
func (m *Map) zonesOf(group uint32) (zones [paxos.MaxSeats]string) {
	for i, seat := range m.Groups[group] {
		n, _ := m.Node(seat.Node)
		zones[i] = n.Zone
	}
	return zones
}

// rehome gives one group's homes a new id, after a seat has passed to another zone.
func (m *Map) rehome(group uint32) {
	if m.Rehomed == nil {
		m.Rehomed = map[uint32]uint32{}
	}
	m.Rehomed[group] = m.Version
	m.assignHomesOf(group)
}

// setHome adds the rule or replaces that of its prefix. A rule with no zone removes it.
func (m *Map) setHome(rule HomeRule) {
	m.HomeRules = slices.DeleteFunc(slices.Clone(m.HomeRules), func(r HomeRule) bool { return r.Prefix == rule.Prefix })
	if rule.Zone != "" {
		m.HomeRules = sortedRules(append(m.HomeRules, rule))
	} else if len(m.HomeRules) == 0 {
		m.HomeRules = nil
	}
	m.rehomeAll()
}

// rehomeAll gives every group's homes a new id.
func (m *Map) rehomeAll() {
	m.HomesVersion, m.Rehomed = m.Version, nil
	m.assignHomes()
}

func sortedRules(rules []HomeRule) []HomeRule {
	return slices.SortedFunc(slices.Values(rules), func(a, b HomeRule) int { return strings.Compare(a.Prefix, b.Prefix) })
}

// homeZones returns the zones that the rules name, in order. Each needs a seat in every group.
func (m *Map) homeZones() []string {
	var zones []string
	for _, rule := range m.HomeRules {
		zones = append(zones, rule.Zone)
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// checkHomes says why groups of the given size cannot honour the rules, or returns nil.
func (m *Map) checkHomes(size int) error {
	if len(m.HomeRules) > MaxHomeRules {
		return fmt.Errorf("a cluster has at most %d home rules; give the slots of one zone a common prefix", MaxHomeRules)
	}
	nodes := staying(m.Nodes)
	for i, rule := range m.HomeRules {
		if err := CheckName(rule.Prefix); err != nil && rule.Prefix != "" {
			return errors.Join(fmt.Errorf("no slot can have the prefix %q", rule.Prefix), err)
		}
		if i > 0 && rule.Prefix == m.HomeRules[i-1].Prefix {
			return fmt.Errorf("the prefix %q has two home rules; keep one", rule.Prefix)
		}
		if rule.Zone == "" || !slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone == rule.Zone }) {
			return fmt.Errorf("the slots under %q are to be decided from zone %q, which would have no node; "+
				"give it one, written NAME=HOST:PORT@%[2]s, or change the rule", rule.Prefix, rule.Zone)
		}
	}
	if zones := m.homeZones(); len(zones) > size {
		return fmt.Errorf("the home rules name %d zones (%s), and each needs a seat in every group, which has only %d; name fewer zones",
			len(zones), strings.Join(zones, ", "), size)
	}
	return nil
}
