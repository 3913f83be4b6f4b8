package host

import (
	"os"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// A trial: runs and marks that arrive during a flush wait for the next, which hands them over group by group.

var byGroup = os.Getenv("VERDICT_BY_GROUP") != ""

type arrivals struct {
	mu             sync.Mutex
	events, sorted []arrival
	spare          []arrival
	runs           []*openRun
	slots          []*replica.RunSlot
	starts         []int
}

type arrival struct {
	slot  *replica.RunSlot
	group uint32
	kind  replica.Kind
}

func (h *host) putOff(kind replica.Kind, run *openRun, set replica.SlotSet) bool {
	if running := h.flusher.running(); !byGroup || running == 0 || running > 10*time.Millisecond {
		return false
	}
	a := &h.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slots = run.Select(a.slots[:0], set)
	for _, s := range a.slots {
		a.events = append(a.events, arrival{s, s.Group(), kind})
	}
	if kind == replica.Accept {
		a.runs = append(a.runs, run)
	}
	return true
}

func (h *host) deliverArrivals() {
	a := &h.arrivals
	a.mu.Lock()
	events, runs := a.events, a.runs
	a.events, a.runs = a.spare[:0], nil
	a.mu.Unlock()
	if a.spare = events; len(events) == 0 {
		return
	}
	a.starts = append(a.starts[:0], make([]int, len(h.groups)+1)...)
	for _, e := range events {
		a.starts[e.group+1]++
	}
	for i := range h.groups {
		a.starts[i+1] += a.starts[i]
	}
	a.sorted = append(a.sorted[:0], events...)
	for _, e := range events {
		a.sorted[a.starts[e.group]] = e
		a.starts[e.group]++
	}
	out := h.node.Outbox.Begin()
	defer out.End()
	w := spareWarmed.Get().(*warmed)
	defer w.release()
	w.used = Run
	for rest := a.sorted; len(rest) > 0; {
		some := rest[:min(Run, len(rest))]
		rest = rest[len(some):]
		var distinct [Run]*group
		for i, e := range some {
			if w.groups[i] = h.group(e.group); i == 0 || e.group != some[i-1].group {
				distinct[i] = w.groups[i]
			}
			prefetchSlot(e.slot)
		}
		warmGroups(distinct[:len(some)])
		w.warmNew(len(some), func(i int) string {
			if some[i].kind == replica.Accept {
				return some[i].slot.Name()
			}
			return ""
		})
		for i := 0; i < len(some); {
			g := w.groups[i]
			if !g.enterFor(out) {
				i++
				continue
			}
			for ; i < len(some) && w.groups[i] == g; i++ {
				e := some[i]
				if g.memory.hint = w.hints[i]; !g.replica.ReceiveInRun(e.kind, e.slot.Run().Home, e.slot) {
					g.receiveSingle(out, e.kind, e.slot.Run().Home, e.slot)
				} else if e.kind == replica.Accept {
					g.hearRound(e.slot.Turn())
				}
			}
			g.memory.hint = nil
			g.leave(out)
		}
	}
	for _, run := range runs {
		run.delivered.Store(true)
	}
}

// putOffLate keeps marks behind their run.
func (h *host) putOffLate(run *openRun, set replica.SlotSet) bool {
	a := &h.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range run.Select(nil, set) {
		a.events = append(a.events, arrival{s, s.Group(), replica.Mark})
	}
	return true
}
