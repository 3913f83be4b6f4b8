package node_test

import (
	"testing"
	"time"
)

func TestTryStall(t *testing.T) {
	for _, c := range []struct {
		rate int
		loss int64
	}{{3000, 1}, {500, 2}} {
		onWires(t, 5, 12, func(t *testing.T, w *wired) {
			for i := range w.cards {
				w.cards[i].loss.Store(c.loss)
			}
			var all []func() *tally
			for range 4 {
				all = append(all, w.offer(c.rate, time.Second, w.all(), values(10)))
				time.Sleep(time.Second)
			}
			var shed, failed, slow []int
			for _, a := range all {
				shed, failed, slow = append(shed, a().shed), append(failed, a().failed), append(slow, a().slow)
			}
			t.Log(c, shed, failed, slow, w.dropouts.Load(), w.sumAll("verdict_ballots_total"), w.sumAll("verdict_retries_total"), w.sumAll("verdict_hedges_total"))
		})
	}
}
func (w *wired) sumAll(name string) (s float64) {
	for _, m := range w.members {
		fs, _ := m.metrics.Gather()
		for _, f := range fs {
			if f.GetName() == name {
				for _, x := range f.Metric {
					s += x.GetCounter().GetValue()
				}
			}
		}
	}
	return s
}
