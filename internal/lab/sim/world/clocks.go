package main

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// skewClocks gives the machines wrong wall clocks in half of the seeds. In most of those the clocks also jump, either way,
// until the run ends. That is no harm in the sense of schedule.go, so it is never mended and excuses nothing.
// The operator and the callers have the true time. So have the nodes in an overload: see docs/known-issues.md.
func (w *world) skewClocks() {
	r := hook.Random("clocks")
	if r.IntN(2) == 0 || hook.Overloads || slices.Contains(hook.Ordered.Without, "clocks") {
		return
	}
	const day = 24 * time.Hour
	most := pick(r, time.Second, 10*time.Second, 5*time.Minute, 3*time.Hour, 5*day, 4000*day)
	gap := pick(r, 0, time.Second, 5*time.Second, 20*time.Second)
	draw := func() time.Duration { return time.Duration(pick[int64](r, 0, 1, -1) * r.Int64N(int64(most))) }
	w.result.Ingredients = append(w.result.Ingredients, hook.Ingredient{Name: "clocks", What: "wrong by up to " + most.String()})
	w.mostSkew, w.result.Faults["wrong-clocks"] = most, 1
	for _, m := range w.machines {
		w.setClock(m, draw())
	}
	w.kernel(func() {
		for gap > 0 {
			time.Sleep(time.Duration(r.Int64N(int64(gap))))
			w.setClock(pick(r, w.machines...), draw())
		}
	})
}

func (w *world) setClock(m *machine, skew time.Duration) {
	if skew != m.skew {
		w.log.Info("the clock is set", "node", m.name, "ahead", skew)
	}
	m.skew = skew
	hook.Runtime.Skew(w.inspectors[m.number].id, int64(skew))
	if m.process != nil {
		hook.Runtime.Skew(m.process.id, int64(skew))
	}
}
