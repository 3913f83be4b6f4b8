package conformance

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// These two pull the delay of a hedge in opposite directions (journal/bugs/hedge-came-too-late.md). Run them with -benchtime 1x.

// keepReading has each driver read one slot after another, and returns how many reads there were, and how many of those were late.
func keepReading(drivers []*driver, lasts time.Duration) (reads, late float64) {
	var all, slow atomic.Int64
	var callers sync.WaitGroup
	for _, d := range drivers {
		callers.Go(func() {
			for end := time.Now().Add(lasts); time.Now().Before(end); all.Add(1) {
				if began := time.Now(); d.read("s").kind() != "value" || time.Since(began) > history.Patience {
					slow.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return float64(all.Load()), float64(slow.Load())
}

func startReaders(b *testing.B, count int) (f *front, drivers []*driver) {
	c := startCluster(b, local.Config{Groups: 10})
	f = c.startFront(b)
	for range count {
		d := c.driver(b, "python", f.environment...)
		d.read("s").is(b, "Undecided")
		drivers = append(drivers, d)
	}
	return f, drivers
}

// Answers take 0.2 to 0.55 s, as with flushes of 200 ms, and then two nodes of five freeze.
func BenchmarkHedgesAsTwoSlowNodesFreeze(b *testing.B) {
	f, drivers := startReaders(b, 30)
	var frozen atomic.Bool
	f.meddlesWithProbes.Store(true)
	f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
		if node < 2 && frozen.Load() {
			<-r.Context().Done()
		} else if r.URL.Path != "/readyz" {
			time.Sleep(200*time.Millisecond + rand.N(350*time.Millisecond))
		}
		return answerAtOnce(node, w, r)
	})
	drivers = append(drivers, drivers...)
	keepReading(drivers, 5*time.Second)
	frozen.Store(true)
	reads, late := keepReading(drivers, 3*time.Second)
	b.ReportMetric(reads, "calls")
	b.ReportMetric(late, "late")
}

// Twenty clients share a link that carries 15 answers a second, also those that come too late to be wanted.
func BenchmarkHedgesOnAFullLink(b *testing.B) {
	for _, jitter := range []time.Duration{time.Millisecond, time.Second} {
		b.Run(fmt.Sprint("jitter-", jitter), func(b *testing.B) {
			f, drivers := startReaders(b, 20)
			f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool { // so that they are used to its pace
				time.Sleep(time.Second * 20 / 15)
				return answerAtOnce(node, w, r)
			})
			keepReading(drivers, 8*time.Second)
			link := time.Tick(time.Second / 15)
			f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
				time.Sleep(rand.N(jitter))
				<-link
				return answerAtOnce(node, w, r)
			})
			began := time.Now()
			reads, late := keepReading(drivers, 30*time.Second)
			b.ReportMetric(reads/time.Since(began).Seconds(), "calls/s")
			b.ReportMetric(late, "late")
		})
	}
}
