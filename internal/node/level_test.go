package node_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// halfUpgraded returns a cluster of format 3, with a member that has never answered.
func halfUpgraded(t *testing.T) *cluster {
	c := newCluster(t, 3, 2)
	var err error
	if c.layout, err = topology.Parse([]byte(strings.NewReplacer("format: 6", "format: 3", c.layout.ChecksumLine(), "").Replace(string(c.layout.Marshal())))); err != nil {
		t.Fatal(err)
	}
	c.start(c.all()...)
	c.ready(c.all()...)
	absent := c.newNode()
	absent.Spare = true
	c.changeUntil(0, topology.Change{Add: absent}, begun)
	return c
}

// A member that is down may have the old release, which cannot read a strict marker.
func TestAStoredRuleWaitsForEveryMemberAndThenSparesAMonthAndAnID(t *testing.T) {
	heavy.Skip(t)
	c := halfUpgraded(t)
	waits := c.members[0].Map().Level == 3 // unless the machine is so slow that the raise came first

	const dated, undated = "pay/2024/03/05/42", "pay/2024/03/01HR1Z16RYQ4T8N2W7XKJ5C3VD"
	c.expect(0, propose(dated, "k", "v"), node.Won, "v")
	c.expect(0, propose(undated, "k", "v"), node.Won, "v")
	rule := retention.Rule{Prefix: "pay/", KeepSeconds: 1, Watermark: time.Now().Add(-time.Second), ID: "1"}
	stored, _ := json.Marshal(retention.Ledger{Version: 1, Cluster: c.layout.Cluster.String(), Rules: []retention.Rule{rule}})
	c.expect(0, propose(topology.LedgerPrefix+"version/fffffffffffffffe", "k", string(stored)), node.Won, string(stored))

	if waits {
		c.awaitEach([]int{0, 1, 2}, "has a watermark that has not outlasted a try to raise the level", func(m *member) bool {
			rules := m.Retention().Report().Ledger.Rules
			return len(rules) == 1 && rules[0].Watermark.Sub(rule.Watermark) > 6*time.Second
		})
		if _, err := c.members[0].Retention().SetRule(t.Context(), rule); !errors.Is(err, retention.ErrMistaken) || c.members[0].Map().Level != 3 {
			t.Fatalf("beside a member that has never answered, the level is %d, and a new rule gets %v", c.members[0].Map().Level, err)
		}
		if _, err := c.members[0].Retention().Estimate(t.Context(), rule.Span()); !errors.Is(err, retention.ErrMistaken) || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("the estimate for a new rule does not ask for the upgrade: %v", err)
		}
		c.expect(0, read(dated), node.Decided, "v")
	}
	c.join(3, 0)
	for i := range 3 {
		c.awaitRead(i, dated, node.Retired)
		c.expect(i, propose(undated, "k", "v"), node.Won, "v")
	}
}

func TestAnEditedFoundingFileOfTheLastReleaseIsRefusedOnAnEmptyDisk(t *testing.T) {
	c := newCluster(t, 5, 2)
	old := strings.NewReplacer("format: 6", "format: 3", c.layout.ChecksumLine(), "").Replace(string(c.layout.Marshal()))
	parse := func(file string) *topology.Map {
		layout, err := topology.Parse([]byte(file))
		if err != nil {
			t.Fatal(err)
		}
		return layout
	}
	c.layout = parse(old)
	for _, m := range c.members {
		m.file = c.layout // so that no group forms, and no later map is decided
	}
	c.start(c.all()...)
	for _, m := range c.members {
		for end := time.Now().Add(time.Minute); m.Maps().Unconfirmed() != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("empty disks with the same file wait for each other")
			}
		}
	}
	c.stop(3, 4)
	c.wipe(4)
	c.members[4].file = parse(strings.Replace(old, "nodes:", "heal_after: \"off\"\nnodes:", 1))
	c.start(4)
	select {
	case err := <-c.members[4].Failed():
		if !strings.Contains(err.Error(), "differs in more than its addresses") {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the node runs on")
	}
}

// A node of release 0.2.0 takes every marker of an excerpt for a retirement that is cut to the prefix.
func TestNoExcerptReachesBeyondItsPrefixDuringAnUpgrade(t *testing.T) {
	c := halfUpgraded(t)
	for _, i := range []int{0, 1, 2} {
		if _, _, err := c.members[i].Replicas().Advance(t.Context(), 1, seal.Marker{Span: seal.Dated("r/", 1<<41), Stage: seal.Retired}); err != nil {
			t.Fatal(err)
		}
	}
	const prefix = "r/2024/03/01HR"
	listing, err := c.members[0].Records().List(t.Context(), node.Range{Group: 1, Prefix: prefix})
	if err != nil || listing.Retired.Stage(prefix) != seal.Retired || listing.HalfRetired != nil && c.members[0].Map().Level == 3 {
		t.Errorf("it has retired %v, and half of %v: %v", listing.Retired.List(), listing.HalfRetired, err)
	}
}
