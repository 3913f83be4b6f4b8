package topology_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// inZones returns a node for each letter, in the zone of that name.
func inZones(zones string) (nodes []topology.Node) {
	for i, zone := range zones {
		nodes = append(nodes, newNode(fmt.Sprint("n", i), string(zone)))
	}
	return nodes
}

func withHomes(t *testing.T, zones string, rules ...string) *topology.Map {
	t.Helper()
	m, _, err := topology.New(inZones(zones), 60, parseRules(t, rules...)...)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func parseRules(t *testing.T, texts ...string) (rules []topology.HomeRule) {
	t.Helper()
	for _, text := range texts {
		rule, err := topology.ParseHomeRule(text)
		if err != nil {
			t.Fatal(err)
		}
		rules = append(rules, rule)
	}
	return rules
}

func setHome(prefix, zone string) topology.Change {
	return topology.Change{SetsHome: true, Home: topology.HomeRule{Prefix: prefix, Zone: zone}}
}

// homesUnder counts the homes of a thousand slots with the prefix, by node and by zone.
func homesUnder(m *topology.Map, prefix string) (nodes, zones map[string]int) {
	nodes, zones = map[string]int{}, map[string]int{}
	for i := range 1000 {
		route := m.Locate(fmt.Sprint(prefix, i))
		home, _ := m.Node(m.Groups[route.Group][route.Order[0]].Node)
		nodes[home.Name]++
		zones[home.Zone]++
	}
	return nodes, zones
}

func TestTheLongestPrefixChoosesTheZoneAndHomesSpreadOverIt(t *testing.T) {
	m := withHomes(t, "aabbc", "eu/=a", "=b", "eu/k=v/=c", "ü\"'/=a")
	m, err := topology.Parse(m.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	for prefix, zone := range map[string]string{"eu/": "a", "eu/k": "a", "eu": "b", "us/": "b", "eu/k=v/": "c", "ü\"'/": "a"} {
		nodes, zones := homesUnder(m, prefix)
		if zones[zone] != 1000 {
			t.Errorf("the homes under %q are in %v, want all in %s", prefix, zones, zone)
		}
		for name, count := range nodes {
			if zone != "c" && (count < 400 || count > 600) {
				t.Errorf("%s is the home of %d of 1,000 slots under %q, and one of two", name, count, prefix)
			}
		}
	}
}

func TestASlotThatNoRuleCoversKeepsItsRoute(t *testing.T) {
	plain, ruled := withHomes(t, "aabbc"), withHomes(t, "aabbc", "eu/=a")
	for i := range 100 {
		if slot := fmt.Sprint("us/", i); plain.Locate(slot) != ruled.Locate(slot) {
			t.Fatalf("a rule for eu/ has moved %s", slot)
		}
	}
	if grown, _ := carryOut(t, plain, topology.Change{Add: newNode("new", "c")}); grown.HomesVersion != 0 {
		t.Error("a change of members has renewed the homes of a cluster that has no rules")
	}
}

func TestRulesThatCannotBeHonouredAreRefusedWithTheReason(t *testing.T) {
	for reason, rules := range map[string][]string{
		"would have no node": {"eu/=z"},
		"two home rules":     {"eu/=a", "eu/=b"},
		"name 6 zones":       {"1=a", "2=b", "3=c", "4=d", "5=e", "6=f"},
		"control character":  {"eu\n=a"},
	} {
		if _, _, err := topology.New(inZones("abcdef"), 60, parseRules(t, rules...)...); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%q: got %v, want %q", rules, err, reason)
		}
	}
	if _, _, err := withHomes(t, "aabbbc", "=c").Begin(topology.Change{Remove: "n5"}); !errors.Is(err, topology.ErrMistaken) {
		t.Errorf("removing a home zone's last node: %v", err)
	}
}

func TestAFileWithEditedRulesOrZonesNeverSharesTheOriginalsHomesID(t *testing.T) {
	founded := withHomes(t, "aabbc", "eu/=a")
	later, _ := carryOut(t, founded, setHome("us/", "b"))
	for _, m := range []*topology.Map{founded, later} {
		for _, edit := range [][2]string{{`"eu/"`, `"asia/"`}, {`zone: "c"`, `zone: "a"`}} {
			edited, err := topology.ParseForRouting([]byte(strings.Replace(string(m.Marshal()), edit[0], edit[1], 1))) // past the checksum
			if err != nil {
				t.Fatal(err)
			}
			if was, is := m.HomesOf(0), edited.HomesOf(0); was.ID() == is.ID() {
				t.Errorf("version %d keeps its id after the edit %q", m.Version, edit)
			}
			if m == founded && edited.Fingerprint() == m.Fingerprint() {
				t.Errorf("a founder with the edit %q would be let in", edit)
			}
		}
	}
}

func TestHomeZonesHaveASeatInEveryGroupWhateverChanges(t *testing.T) {
	heavy.Skip(t)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		zone := func() string { return string(rune('a' + random.IntN(4))) }
		zones := "abcd" + strings.Repeat("a", random.IntN(12)) + strings.Repeat("b", 1+random.IntN(12)) + strings.Repeat("e", random.IntN(12))
		m := withHomes(t, zones, "0/="+zone())
		for step := range 8 {
			for _, rule := range m.HomeRules {
				if _, got := homesUnder(m, rule.Prefix); got[rule.Zone] != 1000 {
					t.Fatalf("seed %d, step %d: the homes for %v are in %v", seed, step, rule, got)
				}
			}
			change := []topology.Change{
				setHome(fmt.Sprint(random.IntN(3), "/"), zone()), setHome(fmt.Sprint(random.IntN(3), "/"), ""),
				{Add: newNode(fmt.Sprint("new", step), zone())}, {Remove: m.Nodes[random.IntN(len(m.Nodes))].Name},
			}[random.IntN(4)]
			if _, needed, _ := m.Begin(change); !needed {
				continue
			}
			before := m.HomesOf(0)
			m, _ = carryOut(t, m, change)
			if after := m.HomesOf(0); change.SetsHome && after.ID() <= before.ID() {
				t.Fatalf("seed %d: %v has not raised the id of the homes", seed, change)
			}
		}
	}
}

func TestCallersPreferTheirOwnRegionButProposeAtTheHome(t *testing.T) {
	trips := func(ms ...time.Duration) func(paxos.Seat) time.Duration {
		return func(seat paxos.Seat) time.Duration { return ms[seat] * time.Millisecond }
	}
	route := topology.Route{Order: [5]paxos.Seat{1, 0, 4, 3, 2}, Size: 5, Zoned: 2}
	inB := trips(30, 31, 0, 2, 60)
	for _, c := range []struct {
		why     string
		propose bool
		trips   func(paxos.Seat) time.Duration
		want    []paxos.Seat
	}{
		{"within one region nothing changes", false, trips(0, 9, 1, 3, 2), []paxos.Seat{1, 0, 4, 3, 2}},
		{"a read stays near", false, inB, []paxos.Seat{3, 2, 0, 1, 4}},
		{"a proposal tries the rule's zone first", true, inB, []paxos.Seat{1, 0, 3, 2, 4}},
	} {
		if got := route.Nearest(c.propose, c.trips).Order; !slices.Equal(got[:], c.want) {
			t.Errorf("%s: got %v, want %v", c.why, got, c.want)
		}
	}
}
