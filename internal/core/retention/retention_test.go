package retention_test

import (
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/retention"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/plant"
)

const (
	seats        = 5
	year   int64 = 365 * 24 * 3600 * 1000
	period int64 = 60_000
	began        = 57 * year
)

// holder is a node with two clocks and a disk.
type holder struct {
	retention.Pacer
	started, skew int64
	rate          int64 // of its monotonic clock
	stored        []int64
}

// world has the true time, which no holder can see.
type world struct {
	now     int64
	holders [seats]holder
}

func newWorld() *world {
	w := &world{now: began}
	for i := range w.holders {
		w.holders[i] = holder{started: began - int64(i+1)*period, rate: 1, stored: []int64{began - period}}
		w.holders[i].Pacer = retention.Start(began-period, w.clocks(i))
	}
	return w
}

func (w *world) clocks(i int) retention.Clocks {
	h := &w.holders[i]
	return retention.Clocks{Monotonic: (w.now - h.started) * h.rate, Wall: w.now + h.skew}
}

func (w *world) learn(i int, agreed int64) {
	h := &w.holders[i]
	h.Pacer = h.Learn(agreed, w.clocks(i))
	h.stored = append(h.stored, h.Agreed())
}

// restart starts a holder on a disk that lacks so many of its latest writes.
func (w *world) restart(i, lost int) {
	h := &w.holders[i]
	h.started = w.now
	h.Pacer = retention.Start(h.stored[len(h.stored)-1-lost], w.clocks(i))
}

// round lets a second pass, agrees on a watermark, and returns how late that is.
func (w *world) round() (lag int64) {
	w.now += 990
	offers := map[paxos.Seat]int64{}
	for i := range w.holders {
		offers[paxos.Seat(i)] = w.holders[i].Offer(period, w.clocks(i))
	}
	agreed, _ := retention.Agree(offers, seats)
	lag = w.now - period - agreed
	w.now += 10
	for i := range w.holders {
		w.learn(i, agreed)
	}
	return lag
}

// Every wall clock may be wrong, and two monotonic clocks run fast. Holders restart on old disks, three drivers gather
// offers at once, and what they agree arrives late, twice or never.
func TestNoWatermarkIsEarly(t *testing.T) {
	agreements := 0
	for seed := range uint64(500) {
		r, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
		w.holders[0].rate, w.holders[1].rate = 1+r.Int64N(1000), 1+r.Int64N(3)
		drivers, agreed := []map[paxos.Seat]int64{{}, {}, {}}, []int64{began - period}
		for range 400 {
			i, offers := r.IntN(seats), drivers[r.IntN(len(drivers))]
			switch r.IntN(12) {
			case 0:
				w.now += r.Int64N(period)
			case 1:
				w.holders[i].skew = r.Int64N(4*year) - year
			case 2:
				w.restart(i, r.IntN(len(w.holders[i].stored)))
			case 3:
				clear(offers)
			case 4, 5:
				w.learn(i, agreed[len(agreed)-1-r.IntN(min(len(agreed), 9))])
			default:
				offers[paxos.Seat(i)] = w.holders[i].Offer(period, w.clocks(i))
			}
			if watermark, ok := retention.Agree(offers, seats); ok && watermark > w.now-period {
				t.Fatalf("seed %d: the watermark is early by %d ms", seed, watermark-w.now+period)
			} else if ok {
				agreed, agreements = append(agreed, watermark), agreements+1
			}
		}
	}
	if agreements < 10_000 {
		t.Errorf("only %d watermarks were agreed", agreements)
	}
}

func TestTheWatermarkKeepsUpThroughARollingRestart(t *testing.T) {
	w := newWorld()
	w.holders[0].skew = year
	for i := range 1000 {
		if i < seats {
			w.now += period
			w.restart(i, 0)
		}
		if lag := w.round(); lag > 20 {
			t.Fatalf("after %d rounds the watermark is %d ms late", i, lag)
		}
	}
}

func TestSlowWallClocksHoldTheWatermarkBackUntilTheyAreMended(t *testing.T) {
	w := newWorld()
	for _, skew := range []int64{-year, 0} {
		for i := range 3 {
			w.holders[i].skew = skew
		}
		if lag := w.round(); lag != -skew {
			t.Errorf("with a skew of %d ms the watermark is %d ms late", skew, lag)
		}
	}
}

func TestAnOutageOfAMajorityIsNotMadeUpFor(t *testing.T) {
	w := newWorld()
	w.now += year
	for i := range 3 {
		w.restart(i, 0)
	}
	if lag := w.round(); lag != year {
		t.Errorf("the watermark is %d ms late", lag)
	}
}

func TestEachPlantedBugRetiresEarly(t *testing.T) {
	heavy.Skip(t)
	diffs, _ := filepath.Glob("testdata/*.diff")
	if len(diffs) == 0 {
		t.Fatal("there are no planted bugs")
	}
	for _, diff := range diffs {
		bug, err := plant.Load(diff)
		if err != nil {
			t.Fatal(err)
		}
		overlay, err := bug.Overlay(t.Context(), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "NoWatermarkIsEarly").CombinedOutput()
		if !strings.Contains(string(out), "the watermark is early") {
			t.Errorf("%s is not found (%v):\n%s", bug.Name, err, out)
		}
	}
}
