package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// An order is one request of an operator's command.
type order func(context.Context, *node.Node) error

func setRule(keep time.Duration) order {
	return func(ctx context.Context, n *node.Node) error {
		_, err := n.Retention().SetRule(ctx, retention.Rule{Prefix: "pay/", KeepSeconds: int64(keep.Seconds()), Watermark: time.Now().Add(-keep)})
		return err
	}
}

func unsetRule(ctx context.Context, n *node.Node) error {
	_, err := n.Retention().UnsetRule(ctx, "pay/")
	return err
}

func healAfter(after time.Duration) order {
	return func(ctx context.Context, n *node.Node) error {
		_, err := n.Members().Change(ctx, topology.Change{HealAfter: topology.HealAfter(after)}, func() {})
		return err
	}
}

func (c *cluster) present(at int, t cmdtoken.Token, o order) error {
	ctx, err := c.members[at].Tokens().Admit(c.t.Context(), t)
	if err != nil {
		return err
	}
	return o(ctx, c.members[at].Node)
}

// tokenFor returns the token with which a command that begins now sends its order.
func (c *cluster) tokenFor(at int, o order) cmdtoken.Token {
	c.t.Helper()
	err := c.present(at, *cmdtoken.New(time.Minute), o)
	renewal, renewed := errors.AsType[*cmdtoken.Renewal](err)
	if !renewed {
		c.t.Fatalf("a request for a ticket gets %v", err)
	}
	return renewal.Token
}

func (c *cluster) give(at int, o order) {
	c.t.Helper()
	if err := c.present(at, c.tokenFor(at, o), o); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) expectEmptyLedger(at int, why string) {
	c.t.Helper()
	if l, err := c.members[at].Retention().Latest(c.t.Context()); err != nil || len(l.Rules)+len(l.UnderWay) > 0 {
		c.t.Errorf("%s, the ledger is %+v: %v", why, l, err)
	}
}

func TestALateRequestBringsNoRuleBack(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		short := setRule(time.Second)
		taken := w.tokenFor(0, short)
		if err := w.present(1, taken, short); err != nil {
			t.Fatal(err)
		}
		w.give(1, unsetRule)
		if err := w.present(0, taken, short); err != nil {
			t.Errorf("the repeat of an order that was taken gets %v", err)
		}
		w.expectEmptyLedger(2, "after a repeat")

		late := w.tokenFor(0, short)
		w.give(1, unsetRule)
		if err := w.present(0, late, short); !errors.Is(err, cmdtoken.ErrOvertaken) {
			t.Errorf("an order from before an unset gets %v", err)
		}
		lapsed := w.tokenFor(0, short)
		time.Sleep(10 * time.Second)
		_ = w.present(0, lapsed, short) // nobody is left to hear the answer
		w.expectEmptyLedger(2, "after late requests")
	})
}

func TestARetirementThatIsLateForTheSettlingOfTheBooksIsNotTaken(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		retire := func(ctx context.Context, n *node.Node) error {
			_, err := n.Retention().Carry(ctx, orderFor("pay/", true))
			return err
		}
		late := w.tokenFor(0, retire)
		if err := w.members[1].Retention().Settle(t.Context()); err != nil || w.present(0, late, retire) == nil {
			t.Errorf("it was taken, or the books were not settled: %v", err)
		}
		w.decide(0, "pay/", 1)
	})
}

func TestAnOrderThatChangesNothingStillEndsALoneVote(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.give(0, healAfter(time.Hour))
		rule, _ := json.Marshal(retention.Ledger{Version: 1, Cluster: w.layout.Cluster.String(), Rules: []retention.Rule{{Prefix: "pay/", KeepSeconds: 1, Paused: true}}})
		votes := map[string]paxos.Record{}
		for slot, value := range map[string][]byte{
			topology.LedgerPrefix + "version/fffffffffffffffe": rule,
			w.members[0].Map().NextSlot():                      topology.Decision{HealAfter: topology.HealNever}.Marshal(),
		} {
			votes[slot], _ = paxos.Record{}.Accept(paxos.Ballot{Round: 1, Boot: 1}, paxos.Proposal{Value: string(value)})
		}
		w.stop(2)
		w.plant(2, votes)
		time.Sleep(5 * time.Second)
		w.give(0, unsetRule)
		w.give(0, healAfter(time.Hour))
		w.start(2)
		w.ready(2)
		w.stop(0)
		time.Sleep(5 * time.Second)
		w.expectEmptyLedger(2, "once the lone vote is back")
		if layout, err := w.members[2].Maps().LatestMap(t.Context()); err != nil || layout.HealAfter != topology.HealAfter(time.Hour) {
			t.Errorf("the map heals after %v: %v", layout.HealAfter, err)
		}
	})
}

func TestALateOrWaitingChangeOfTheMapUndoesNoLaterOne(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		first := healAfter(time.Hour)
		taken, late := w.tokenFor(0, first), w.tokenFor(0, first)
		if err := w.present(1, taken, first); err != nil {
			t.Fatal(err)
		}
		w.give(1, healAfter(2*time.Hour))
		for _, stale := range []cmdtoken.Token{taken, late, {ID: 1, Follows: true}} {
			if err := w.present(0, stale, first); !errors.Is(err, cmdtoken.ErrOvertaken) || w.members[0].Map().HealAfter != topology.HealAfter(2*time.Hour) {
				t.Errorf("%v gets %v, and the map heals after %v", stale, err, w.members[0].Map().HealAfter)
			}
		}
	})
}

func TestALateDrainOrUndrainUndoesNoLaterOne(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		steps := func(steps ...upkeep.Step) order {
			return func(ctx context.Context, n *node.Node) error {
				err := cmdtoken.Check(ctx)
				for i := 0; i < len(steps) && err == nil; i++ {
					err = n.Upkeep().Order(ctx, steps[i], []uint32{5})[0]
				}
				return err
			}
		}
		orders := map[bool]order{true: steps(upkeep.Announce, upkeep.Park), false: steps(upkeep.Undrain)}
		for _, drained := range []bool{true, false} {
			late := w.tokenFor(0, orders[!drained])
			time.Sleep(time.Second)
			w.give(1, orders[drained])
			if err := w.present(0, late, orders[!drained]); err == nil || w.members[4].Replicas().Parked() != drained {
				t.Errorf("drained should stay %v; the late command gets %v", drained, err)
			}
		}
	})
}

func TestOnlyNodesThatTheOtherMembersMissAreDeclaredLost(t *testing.T) {
	heavy.Skip(t)
	for name, test := range map[string]struct {
		near, far, down []int // no link joins near and far
		named, refusal  string
	}{
		"one cut link":                    {near: []int{0}, far: []int{4}, named: "n4", refusal: "A node that answers"},
		"the asked node hears nobody":     {near: []int{0}, far: []int{1, 2, 3, 4}, named: "n3 n4", refusal: "Too few members"},
		"and names all the others":        {near: []int{0}, far: []int{1, 2, 3, 4}, named: "n1 n2 n3 n4", refusal: "No second member"},
		"a majority decides behind a cut": {near: []int{0, 1}, far: []int{2, 3, 4}, named: "n3 n4", refusal: "Too few members"},
		"one of two dead nodes":           {down: []int{3, 4}, named: "n4"},
		"all of three dead nodes":         {down: []int{2, 3, 4}, named: "n2 n3 n4"},
	} {
		t.Run(name, func(t *testing.T) {
			onWires(t, 5, 1, func(t *testing.T, w *wired) {
				for _, near := range test.near {
					for _, far := range test.far {
						w.cuts.Store([2]int{near, far}, true)
						w.cuts.Store([2]int{far, near}, true)
					}
				}
				w.stop(append(test.down, test.near...)...)
				w.start(test.near...)
				time.Sleep(5 * time.Second)
				result, err := admin.DeclareLost.Run(t.Context(), w.members[0].Node, admin.UpkeepRequest{Nodes: strings.Fields(test.named)})
				if lost := w.members[0].Replicas().Lost(); err != nil || !strings.Contains(result.Refused, test.refusal) || len(lost) > 0 != (test.refusal == "") {
					t.Errorf("%+v, %v; lost are %v", result, err, lost)
				}
			})
		})
	}
}

// A link to a node of other groups outlasts that node by longer than a question waits.
func TestAMachineThatHasJustLostItsPowerIsDeclaredLost(t *testing.T) {
	onWires(t, 7, 1, func(t *testing.T, w *wired) {
		w.members[0].Upkeep().Inquire(t.Context(), []uint32{5}) // so that every node has a link to it
		w.cards[4].delay.Store(int64(time.Minute))
		result, err := admin.DeclareLost.Run(t.Context(), w.members[0].Node, admin.UpkeepRequest{Nodes: []string{"n4"}})
		if err != nil || !w.members[0].Replicas().IsLost(5) {
			t.Errorf("%+v, %v", result, err)
		}
	})
}

func TestANodeThatIsTooBusyForQuestionsIsNotLost(t *testing.T) {
	onWires(t, 5, 1, func(t *testing.T, w *wired) {
		for _, topic := range []string{"lost", "who answers"} {
			w.members[4].RPC().Handle(topic, func([]byte) ([]byte, error) { time.Sleep(30 * time.Second); return nil, nil })
		}
		if result, err := admin.DeclareLost.Run(t.Context(), w.members[0].Node, admin.UpkeepRequest{Nodes: []string{"n4"}}); result.Refused == "" {
			t.Errorf("%+v, %v", result, err)
		}
	})
}

func TestARuleThatIsResumedKeepsItsNotation(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		if _, err := w.members[0].Retention().SetRule(t.Context(), retention.Rule{Prefix: "pay/", KeepSeconds: 1, Compact: true, Paused: true}); err != nil {
			t.Fatal(err)
		}
		if err := setRule(time.Hour)(t.Context(), w.members[1].Node); !errors.Is(err, retention.ErrMistaken) {
			t.Errorf("a rule in another notation gets %v", err)
		}
	})
}

func TestARemovedNodeIsSaidToBeStoredAsLostOnlyIfItIs(t *testing.T) {
	onWires(t, 7, 1, func(t *testing.T, w *wired) {
		declare := func(name string, id uint32, refusal string) {
			result, err := admin.DeclareLost.Run(t.Context(), w.members[0].Node, admin.UpkeepRequest{Nodes: []string{name}})
			if stored := w.members[1].Replicas().IsLost(id); err != nil || !strings.Contains(result.Refused, refusal) || stored != (refusal == "") || stored != (len(result.Done) > 0) {
				t.Errorf("%s: %+v, %v; stored: %t", name, result, err, stored)
			}
		}
		w.changeUntil(0, topology.Change{Remove: "n6"}, done)
		w.stop(6)
		time.Sleep(5 * time.Second)
		declare("n6", 7, "")
		w.changeUntil(0, topology.Change{Remove: "n5"}, done)
		w.stop(5)
		time.Sleep(5 * time.Second)
		declare("n5", 6, "removed already") // the map cannot tell which of the two that was
		declare("#6", 6, "")
	})
}

func TestAnUnconfirmedRetirementDeletesNoDecision(t *testing.T) {
	c := startCluster(t, 3, 2)
	for _, slot := range []string{"full/1", "dated/2020-01-01/1", "young/2199-01-01/1"} {
		c.expect(0, propose(slot, "k", "v"), node.Won, "v")
	}
	now := uint64(time.Now().UnixMilli())
	for span, test := range map[seal.Span]struct {
		slot string
		want node.Outcome
	}{
		seal.Prefix("full/"): {"full/1", node.Decided}, seal.Slot("full/1"): {"full/1", node.Decided}, seal.Dated("dated/", now): {"dated/2020-01-01/1", node.Decided},
		seal.Prefix("empty/"): {"empty/1", node.Retired}, seal.Dated("young/", now): {"young/2020-01-01/1", node.Retired},
	} {
		receipt := c.carry(1, retention.Order{Span: stream.Span{Span: span}, RetireIfEmpty: true})
		if receipt.Retire != (test.want == node.Retired) {
			t.Fatalf("%v have the receipt %+v", span, receipt)
		}
		c.awaitRead(1, test.slot, test.want)
	}
}

func TestTheCountBeforeADeletionIsNotThatOfAReplicaThatLags(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		w.decide(0, "pay/", 20)
		time.Sleep(time.Second)
		w.members[0].RPC().Handle("estimate", func([]byte) ([]byte, error) { return []byte(`{"records": 1}`), nil })
		if size, err := w.members[0].Retention().Estimate(t.Context(), orderFor("pay/", true).Span); size.Records != 20 {
			t.Errorf("20 slots are shown as %+v: %v", size, err)
		}
	})
}

func TestALongRuleAndAShortOneThatWouldOverrideItAreRefusedTogether(t *testing.T) {
	onWires(t, 3, 1, func(t *testing.T, w *wired) {
		for _, c := range []struct {
			prefix  string
			days    int64
			refused bool
		}{
			{"batch/", 30, false}, {"batch/2000-01-08/", 3650, true}, {"batch/2000/01/08", 3650, true},
			{"batch/legal/", 3650, false}, {"batch/2000-01-08/", 20, false}, {"batch/", 10, true}, {"batch/", 20, false},
		} {
			rule := retention.Rule{Prefix: c.prefix, KeepSeconds: c.days * 24 * 3600}
			rule.Watermark = time.Now().Add(-rule.Keep())
			if _, err := w.members[0].Retention().SetRule(t.Context(), rule); errors.Is(err, retention.ErrMistaken) != c.refused || err != nil && !c.refused {
				t.Errorf("%+v: %v", c, err)
			}
		}
	})
}
