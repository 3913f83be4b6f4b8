package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func startClosed(t *testing.T) *cluster {
	c := newCluster(t, 3, 1)
	c.layout = c.layout.ForRestore()
	c.start(c.all()...)
	c.ready(c.all()...)
	return c
}

func (c *cluster) takeTables() { c.setLoaded(topology.LoadingTables + "@1") }

// setLoaded returns once every node knows of it.
func (c *cluster) setLoaded(loaded string) {
	c.eventually(func() error {
		for _, m := range c.members {
			if layout, err := m.Maps().LatestMap(c.t.Context()); err != nil {
				return err
			} else if layout.Restore.Loaded != loaded {
				loading := topology.Restore{Stage: topology.RestoreLoading, Source: "old", Loaded: loaded}
				return fmt.Errorf("its map is not changed yet: %v", m.Maps().Propose(c.t.Context(), layout, topology.Decision{Restore: loading}))
			}
		}
		return nil
	})
}

// expectLoad loads the slots a, b and c, which must leave some to be proposed.
func (c *cluster) expectLoad(left ...string) {
	c.t.Helper()
	var decisions []byte
	for _, slot := range []string{"a", "b", "c"} {
		decisions = codec.AppendEntry(decisions, slot, paxos.Decision(paxos.Proposal{Key: "k", Value: "restored"}).Append(nil))
	}
	var others []string
	c.eventually(func() (err error) {
		others, err = c.members[0].Records().Load(c.t.Context(), 0, decisions)
		return err
	})
	if !slices.Equal(others, left) {
		c.t.Errorf("the load leaves %q to be proposed, want %q", others, left)
	}
}

func TestATableLeavesOutTheSlotOfAnImportThatIsUnderWay(t *testing.T) {
	c := startClosed(t)
	claim := func() error { return c.members[1].Retention().Claim(t.Context(), slices.Values([]string{"b"})) }
	c.eventually(claim)
	c.takeTables()
	c.expectLoad("b")
	c.expect(1, propose("b", "other", "imported"), node.Won, "imported")
	c.expect(2, read("c"), node.Decided, "restored")
	c.eventually(func() error {
		if err := claim(); err == nil {
			t.Error("a slot that was claimed before may be imported while tables are loading")
		} else if !errors.Is(err, retention.ErrTakesTables) {
			return err
		}
		return nil
	})
}

func TestATableIsProposedIfASealMayBeUnderWay(t *testing.T) {
	c := startClosed(t)
	c.eventually(func() error {
		return c.members[1].Retention().ClaimForSeal(t.Context(), stream.Span{Span: seal.Prefix("b")})
	})
	c.takeTables()
	c.expectLoad("a", "b", "c")
}

func TestASealThatHasEndedAsARetirementClaimsNothingAndMayBeRepeated(t *testing.T) {
	c, order := startClosed(t), retention.Order{Span: stream.Span{Span: seal.Prefix("z")}, RetireIfEmpty: true}
	claim := func() error { return c.members[1].Retention().ClaimForSeal(t.Context(), order.Span) }
	c.eventually(claim)
	c.carry(1, order)
	c.takeTables()
	c.expectLoad()
	c.eventually(claim)
}

// A load that is repeated must be a table again. The pause in the loading stands for a claim that was slow to be decided.
func TestAllLoadsOfOnePeriodHeedTheSameClaims(t *testing.T) {
	c := startClosed(t)
	c.takeTables()
	covered := func() bool {
		var claims retention.Claims
		c.eventually(func() (err error) {
			claims, err = c.members[0].Retention().Claims(t.Context())
			return err
		})
		return claims.Cover("b")
	}
	first := covered()
	c.setLoaded("paused")
	c.eventually(func() error { return c.members[1].Retention().Claim(t.Context(), slices.Values([]string{"b"})) })
	c.takeTables()
	again := covered()
	if c.setLoaded(topology.LoadingTables + "@2"); first || again || !covered() {
		t.Errorf("the slot is claimed at first: %t; in the same period: %t; in the next: %t", first, again, covered())
	}
}

// Replicas do not copy from each other while they take tables, so the third sees nothing in the table's way.
func TestAReplicaThatMissedAnUnclaimedDecisionIsNotLoadedWithAnother(t *testing.T) {
	c := startClosed(t)
	c.takeTables()
	imported := codec.AppendEntry(nil, "b", paxos.Decision(paxos.Proposal{Key: "other", Value: "imported"}).Append(nil))
	for _, m := range c.members[:2] {
		c.eventually(func() error {
			_, _, err := m.Replicas().Load(0, imported)
			return err
		})
	}
	c.expectLoad("b")
	for at := range c.members {
		c.expect(at, read("b"), node.Decided, "imported")
	}
}

// An opening that a further restore has overtaken goes on filling gaps, whose real records may be in that restore's tables.
func TestAGapIsFilledOnlyUnderAClaim(t *testing.T) {
	c := startClosed(t)
	c.expect(0, propose("pay/once/17", "k", "once/2 result"), node.Won, "once/2 result")
	c.eventually(func() error {
		return c.members[0].Retention().NoteRestoredLogs(t.Context(), []retention.LogEnd{{Slot: "pay/once/17", Size: len("once/2 result")}})
	})
	c.eventually(func() error {
		return admin.NewGaps(t.Context(), c.members[0].Node).FillAll(t.Context(), seal.Prefix(""))
	})
	c.takeTables()
	var claims retention.Claims
	c.eventually(func() (err error) {
		claims, err = c.members[1].Retention().Claims(t.Context())
		return err
	})
	c.expect(1, read("pay/once/1"), node.Decided, "once/2 result")
	if !claims.Cover("pay/once/1") {
		t.Error("a table could be loaded over a filler that is under way")
	}
}

// An import of the last release made no claim, and may have left a vote where no load looks.
func TestATableIsProposedInAClusterThatWasUpgradedWhileClosed(t *testing.T) {
	heavy.Skip(t)
	c := newCluster(t, 3, 1)
	c.layout.Level = topology.TableLevel - 1
	c.layout = c.layout.ForRestore()
	c.start(c.all()...)
	c.awaitEach(c.all(), "has a map that allows tables", func(m *member) bool { return m.Map().Needs(topology.TableLevel) == nil })
	c.takeTables()
	c.expectLoad("a", "b", "c")
}
