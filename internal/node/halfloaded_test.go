package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// halfLoaded is a restore whose command was stopped when its load of one slot had reached one replica of three.
type halfLoaded struct {
	*wired
	slot      string
	decisions []byte
	// Of the slot's holders only the last has it. The spare node holds other groups.
	first, second, loaded, spare int
}

func onHalfLoaded(t *testing.T, story func(halfLoaded)) {
	onWiresToday(t, 4, 8, func(_ *testing.T, w *wired) {
		w.stop(w.all()...)
		w.layout, w.members = w.layout.ForRestore(), nil
		for range 4 {
			w.newNode()
		}
		w.start(w.all()...)
		w.ready(w.all()...)
		w.takeTables()
		holders, others := w.coordinators()
		h := halfLoaded{wired: w, first: holders[0], second: holders[1], loaded: holders[2], spare: others[0]}
		for i := 0; h.slot == "" || w.layout.GroupOf(h.slot) != 0; i++ {
			h.slot = fmt.Sprint("r/2024/03/01/", i)
		}
		h.decisions = codec.AppendEntry(nil, h.slot, paxos.Decision(paxos.Proposal{Key: "k", Value: "restored"}).Append(nil))
		if _, _, err := w.members[h.loaded].Replicas().Load(0, h.decisions); err != nil {
			t.Fatal(err)
		}
		story(h)
	})
}

// reload does what the next run of the restore does, at the node that has the slot.
func (h halfLoaded) reload() {
	if left, err := h.members[h.loaded].Records().Load(h.t.Context(), 0, h.decisions); err != nil {
		h.t.Fatal(err)
	} else if len(left) > 0 {
		h.expect(h.loaded, propose(h.slot, "k", "restored"), node.Won, "restored")
	}
}

// open ends the restore and opens the cluster.
func (h halfLoaded) open() error {
	n, ctx := h.members[h.first].Node, h.t.Context()
	for _, state := range []topology.Restore{
		{Stage: topology.RestoreWhole, Source: "old", Loaded: topology.Replacing + n.Map().Restore.TablesWord()}, {Stage: topology.RestoreOpened},
	} {
		if _, err := admin.SetRestore(ctx, n, admin.NewGaps(ctx, n), state); err != nil {
			return err
		}
	}
	return nil
}

// stall gives an order while other groups lack a majority, which they do from now on. The restore then repeats its load, and the
// node that had the slot goes away.
func (h halfLoaded) stall(order func()) {
	h.stop(h.loaded, h.spare)
	order()
	time.Sleep(30 * time.Second)
	h.stop(h.second)
	h.start(h.loaded)
	time.Sleep(10 * time.Second)
	h.reload()
	h.stop(h.loaded)
	h.start(h.second)
	time.Sleep(10 * time.Second)
}

func TestARestoreDoesNotEndWhileARetirementHasOnlySealedAHalfLoadedSlot(t *testing.T) {
	onHalfLoaded(t, func(h halfLoaded) {
		h.stall(func() {
			if _, err := h.members[h.first].Retention().Carry(h.t.Context(), retention.Order{Span: stream.Span{Span: seal.Prefix("r/")}, Retire: true}); err != nil {
				h.t.Fatal(err)
			}
		})
		if err := h.open(); err == nil {
			told := h.cluster.insist(h.first, read(h.slot))
			h.stop(h.second)
			h.start(h.loaded)
			time.Sleep(10 * time.Second)
			h.t.Fatalf("the cluster is open, and says that the slot is %v and then %v", told.Outcome, h.cluster.insist(h.loaded, read(h.slot)).Outcome)
		} else if !errors.Is(err, retention.ErrRetiring) {
			h.t.Fatal(err)
		}
		h.start(h.loaded, h.spare)
		time.Sleep(30 * time.Second)
		if err := h.open(); err != nil {
			h.t.Fatal(err)
		}
		h.expectStage(h.slot, seal.Retired)
	})
}

func TestARetentionRuleSealsNothingUntilARestoredClusterIsOpen(t *testing.T) {
	onHalfLoaded(t, func(h halfLoaded) {
		h.stall(func() { h.setRule(h.first, "r/", time.Hour) })
		if markers, err := h.members[h.first].Replicas().Markers(0); err != nil || markers.Stage(h.slot) != seal.Open {
			h.t.Fatalf("the slot is %v: %v", markers.Stage(h.slot), err)
		} else if err := h.open(); err != nil {
			h.t.Fatal(err)
		}
		h.start(h.loaded, h.spare)
		time.Sleep(time.Minute)
		h.expectStage(h.slot, seal.Retired)
	})
}
