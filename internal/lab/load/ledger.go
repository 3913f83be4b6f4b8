package load

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"sync"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// ledger checks every answer as it arrives, against all that came before:
//
//   - all who are told a slot's value are told the same one;
//   - that value was proposed for the slot, by a proposal not told that it lost;
//   - at most one proposal wins, with its own value;
//   - a request begun after anyone was told neither wins nor hears "undecided";
//   - no slot is called both decided and sealed, in either order.
//
// It needs no clock, because begin comes before a request is sent and end after
// its answer has arrived. It holds hashes and no pointers, so that millions of
// slots give the garbage collector nothing to scan.
type ledger struct {
	seeds  [2]maphash.Seed
	shards [64]ledgerShard
}

type ledgerShard struct {
	sync.Mutex
	decisions map[slotID]decision
	// hopefuls counts, for each value proposed for an undecided slot, the proposals that may still be the
	// winner.
	hopefuls map[offer]int32
	sealed   map[slotID]bool
}

type slotID [2]uint64

type offer struct {
	slot  slotID
	value uint64
}

type decision struct {
	value uint64
	won   bool // some proposal has been told that it won
}

// ticket is what the ledger knew of a request when it began.
type ticket struct {
	offer
	late bool // somebody had already been told the decision
}

func newLedger() *ledger {
	l := &ledger{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
	for i := range l.shards {
		l.shards[i].decisions, l.shards[i].hopefuls = map[slotID]decision{}, map[offer]int32{}
		l.shards[i].sealed = map[slotID]bool{}
	}
	return l
}

func (l *ledger) id(slot string) slotID {
	return slotID{maphash.String(l.seeds[0], slot), maphash.String(l.seeds[1], slot)}
}

func (l *ledger) lock(slot slotID) *ledgerShard {
	shard := &l.shards[slot[0]%uint64(len(l.shards))]
	shard.Lock()
	return shard
}

// decided reports whether anyone has been told the slot's decision.
func (l *ledger) decided(slot string) bool {
	return l.begin(&workload.Request{Kind: workload.Read, Slot: slot}).late
}

func (l *ledger) begin(r *workload.Request) ticket {
	if r.Decided != nil {
		return ticket{late: true}
	}
	t := ticket{offer: offer{l.id(r.Slot), maphash.Bytes(l.seeds[0], r.Value)}}
	shard := l.lock(t.slot)
	defer shard.Unlock()
	if _, t.late = shard.decisions[t.slot]; !t.late && r.Kind != workload.Read {
		shard.hopefuls[t.offer]++
	}
	return t
}

// end judges a request's last answer, and reports whether it was the first to
// tell the slot's decision.
func (l *ledger) end(r *workload.Request, t ticket, a Answer) (first bool, wrong error) {
	if a.Outcome == Undecided && t.late {
		return false, fmt.Errorf("slot %q: a read was told undecided after another client was told the decision", r.Slot)
	}
	if a.Outcome == Sealed && (t.late || l.seal(t.slot)) {
		return false, fmt.Errorf("slot %q: a client was told that it was never decided, and another was told the decision", r.Slot)
	}
	if !a.Outcome.told() {
		return false, nil
	}
	if r.Decided != nil {
		if a.Outcome == Won || !bytes.Equal(a.Value, r.Decided) {
			wrong = fmt.Errorf("slot %q: an earlier run decided %.32q, but a client was told %.32q, or that it won", r.Slot, r.Decided, a.Value)
		}
		return false, wrong
	}
	return l.enter(r, t, a)
}

// seal notes that a slot was called sealed, and reports whether it has been called decided.
func (l *ledger) seal(slot slotID) (decided bool) {
	shard := l.lock(slot)
	defer shard.Unlock()
	shard.sealed[slot] = true
	_, decided = shard.decisions[slot]
	return decided
}

// enter judges an answer that tells a decision of this run, and remembers it.
func (l *ledger) enter(r *workload.Request, t ticket, a Answer) (first bool, wrong error) {
	told := offer{t.slot, maphash.Bytes(l.seeds[0], a.Value)}
	shard := l.lock(t.slot)
	defer shard.Unlock()
	d, known := shard.decisions[t.slot]
	if !known {
		d.value = told.value
	}
	if r.Kind != workload.Read && !t.late && a.Outcome != Won {
		shard.drop(t.offer)
	}
	var why string
	switch {
	case shard.sealed[t.slot]:
		why = "another client was told that it was never decided"
	case told.value != d.value:
		why = "another client was told another value"
	case a.Outcome == Won && !bytes.Equal(a.Value, r.Value):
		why = "the proposal won, yet that is not its value"
	case a.Outcome == Won && d.won:
		why = "a second proposal won"
	case a.Outcome == Won && t.late:
		why = "a proposal won that began after the decision was told"
	case !d.won && shard.hopefuls[told] == 0:
		why = "nobody proposed that, or all who did were told that they lost"
	}
	if a.Outcome == Won {
		d.won = true
		delete(shard.hopefuls, told)
	}
	shard.decisions[t.slot] = d
	if why != "" {
		wrong = fmt.Errorf("slot %q: a client was told %.32q, but %s", r.Slot, a.Value, why)
	}
	return !known, wrong
}

func (s *ledgerShard) drop(o offer) {
	if s.hopefuls[o]--; s.hopefuls[o] <= 0 {
		delete(s.hopefuls, o)
	}
}
