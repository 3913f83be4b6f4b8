package load

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/audit/record"
)

// workload draws the requests that come with each new slot. It is workloads/peak.json,
// and on top of that the retries, late rivals and early reads that would expose a wrong answer.
type workload struct {
	prefix  string
	random  *rand.Rand
	recency *rand.Zipf
}

func newWorkload(prefix string, seed uint64) *workload {
	random := rand.New(rand.NewPCG(seed, 0))
	return &workload{prefix, random, rand.NewZipf(random, 1.2, 1, 1<<22)}
}

func (w *workload) name(slot int) string { return fmt.Sprintf("%s%d", w.prefix, slot) }

// proposal is the same whenever it is drawn, so a later one is a retry. On every
// tenth slot all rivals have the same value, and on every twentieth none has a key.
func (w *workload) proposal(slot, rival int) record.Call {
	call := record.Call{Op: record.Propose, Slot: w.name(slot), Key: fmt.Sprint("k", rival)}
	if slot%10 == 0 {
		rival = 0
	}
	if slot%20 == 7 || slot%200 == 0 {
		call.Key = ""
	}
	call.Value = fmt.Sprintf("%020d-%011d", slot, rival)
	return call
}

func (w *workload) read(slot int) record.Call {
	return record.Call{Op: record.Read, Slot: w.name(slot)}
}

func (w *workload) calls(slot int) []record.Call {
	calls := []record.Call{w.read(w.recent(slot)), w.read(w.recent(slot))}
	for rival := range w.rivals() {
		calls = append(calls, w.proposal(slot, rival))
	}
	if w.random.IntN(4) == 0 {
		calls = append(calls, w.extra(slot))
	}
	return calls
}

func (w *workload) rivals() int {
	switch share := w.random.Float64(); {
	case share < 0.005:
		return 40
	case share < 0.1:
		return 3
	}
	return 1
}

func (w *workload) recent(slot int) int { return max(0, slot-1-int(w.recency.Uint64())) }

// extra is about a recent slot or about any, since a disk that forgets may have forgotten any.
func (w *workload) extra(slot int) record.Call {
	earlier := w.recent(slot)
	if w.random.IntN(2) == 0 {
		earlier = w.random.IntN(slot + 1)
	}
	switch w.random.IntN(6) {
	case 0:
		return w.proposal(earlier, 0)
	case 1:
		return w.proposal(earlier, 99)
	case 2:
		call := w.proposal(earlier, 0)
		call.Value = "the same key with another value"
		return call
	case 3:
		return w.read(earlier)
	case 4:
		return w.read(slot + w.random.IntN(50))
	}
	call := w.read(slot + w.random.IntN(1500))
	call.Wait = 250 * time.Millisecond
	return call
}
