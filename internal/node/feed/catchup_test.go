package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// logs is a cluster of one node, whose groups are change logs in memory.
type logs struct {
	Cluster
	layout  *topology.Map
	value   string
	perPage int           // names
	delay   time.Duration // of each page of names
	ended   bool          // the logs do not reach back, which shows only once they have been read

	mu      sync.Mutex
	slots   [][]string        // by group, the oldest first
	commits map[string]uint64 // by slot
	stopped []bool            // by group
	listed  int               // pages
}

func startLogs(t *testing.T, groups int) (*logs, *Feed) {
	l := &logs{layout: &topology.Map{Nodes: []topology.Node{{ID: 1}}, Groups: slices.Repeat([][]topology.Seat{{{}}}, groups)}, perPage: 500, delay: time.Millisecond}
	l.slots, l.commits, l.stopped = make([][]string, groups), map[string]uint64{}, make([]bool, groups)
	m := mesh.New(t.Context(), topology.Node{ID: 1}, nil, nil)
	f := New(m, nil, l, prometheus.NewRegistry())
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the answers that are under way
	m.RPC.Handle(topicSubscribe, func([]byte) ([]byte, error) { return l.now()[1].Append(nil), nil })
	m.RPC.Handle(topicNames, f.source.inTurn(l.answerNames))
	m.RPC.Handle(topicRecords, f.source.inTurn(func(r *wire.Reader) (b []byte, _ error) {
		for r.Len() > 0 && len(b) < pageBytes {
			r.Uint()
			b = appendEntry(b, new(l.entry(r.Text())))
		}
		return b, nil
	}))
	return l, f
}

func (l *logs) Map() *topology.Map      { return l.layout }
func (l *logs) Holders(uint32) []uint32 { return []uint32{1} }

func (l *logs) entry(slot string) replica.Entry {
	return replica.Entry{Slot: slot, Record: paxos.Decision(paxos.Proposal{Value: l.value})}
}

func (l *logs) now() bookmarks {
	l.mu.Lock()
	defer l.mu.Unlock()
	return marksOf(len(l.commits))
}

func (l *logs) decide(random *rand.Rand, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range count {
		if group, slot := random.IntN(len(l.slots)), fmt.Sprint(random.Uint64()); !l.stopped[group] {
			l.slots[group], l.commits[slot] = append(l.slots[group], slot), uint64(len(l.commits)+1)
		}
	}
}

func (l *logs) setStopped(group int, stopped bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopped[group] = stopped
}

func (l *logs) answerNames(r *wire.Reader) (b []byte, _ error) {
	time.Sleep(l.delay)
	l.mu.Lock()
	defer l.mu.Unlock()
	readStrings(r)
	for room := l.perPage; r.Len() > 0 && room > 0; {
		group, since, _, _, seq := r.Uint32(), store.ReadBookmark(r), r.Uint(), r.Text(), int(r.Uint())
		if seq == 0 {
			seq = len(l.slots[group])
		}
		var e excerpt
		for ; seq > 0 && room > 0 && l.commits[l.slots[group][seq-1]] > since.Flushes; seq, room = seq-1, room-1 {
			e.decided = append(e.decided, l.slots[group][seq-1])
		}
		if l.stopped[group] {
			e.refusal = "stopped"
		} else if room == 0 && seq > 0 {
			e.next = store.ReadPlace(new(wire.NewReader(wire.AppendUint([]byte{0, 0}, uint64(seq)))))
		} else if l.ended && seq == 0 && len(e.decided) > 0 {
			e.refusal = store.ErrLogEnded.Error()
		}
		b = e.append(b)
	}
	return b, nil
}

func (l *logs) List(_ context.Context, group uint32, _, after string) (page Listing, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.listed++; l.stopped[group] {
		return page, errors.New("stopped")
	}
	for _, slot := range slices.Sorted(slices.Values(l.slots[group])) {
		if slot > after && page.Next == "" {
			if page.Decisions = append(page.Decisions, l.entry(slot)); len(page.Decisions)*sizeOf(&page.Decisions[0]) >= pageBytes {
				page.Next = slot
			}
		}
	}
	return page, nil
}

// pager is a consumer that connects anew for each page.
type pager struct {
	feed   *Feed
	cursor string
	given  map[string]bool
}

// page ends after so many decisions or so long, and reports whether the feed was complete.
func (p *pager) page(t *testing.T, decisions int, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	updates, err := p.feed.Watch(ctx, Query{Cursor: p.cursor})
	if err != nil {
		t.Fatal(err)
	}
	for u := range updates {
		if decisions -= len(u.Decisions); decisions < 0 {
			break
		}
		for _, e := range u.Decisions {
			p.given[e.Slot] = true
		}
		if u.Cursor != "" {
			p.cursor = u.Cursor
		}
		if !u.Complete.IsZero() {
			return true
		}
		time.Sleep(time.Duration(len(u.Decisions)) * wait / 1000)
	}
	return false
}

// lacks counts the decisions of the sound groups that it has not been given.
func (p *pager) lacks(l *logs) (count int) {
	for group, slots := range l.slots {
		for _, slot := range slots {
			if !p.given[slot] && !l.stopped[group] {
				count++
			}
		}
	}
	return count
}

func TestPagesSkipNothingAndGetOnWhileGroupsStopAndDecide(t *testing.T) {
	heavy.Skip(t)
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			groups := 1 + random.IntN(40)
			l, f := startLogs(t, groups)
			l.value = strings.Repeat(".", 16<<10)
			p := pager{feed: f, given: map[string]bool{}}
			for range 60 {
				l.decide(random, random.IntN(1+random.IntN(60)))
				l.setStopped(random.IntN(groups), random.IntN(2) == 0)
				var meanwhile sync.WaitGroup
				decisions, wait := 17+random.IntN(100), time.Millisecond<<random.IntN(16)
				meanwhile.Go(func() {
					for range 3 {
						time.Sleep(wait / 4)
						l.decide(random, 3)
						l.setStopped(random.IntN(groups), random.IntN(4) == 0)
					}
				})
				p.page(t, decisions, wait)
				meanwhile.Wait()
			}
			for turn := 0; p.lacks(l) > 0; turn++ {
				if p.page(t, 17, time.Second); turn == 500 {
					t.Fatalf("seed %d: it never gets %d decisions of sound groups", seed, p.lacks(l))
				}
			}
			for group := range groups {
				l.setStopped(group, false)
			}
			for turn := 0; !p.page(t, 17, time.Second); turn++ {
				if turn == 500 {
					t.Fatalf("seed %d: it never ends", seed)
				}
			}
			if p.lacks(l) > 0 {
				t.Errorf("seed %d: it has skipped %d decisions", seed, p.lacks(l))
			}
		})
	}
}

func TestABacklogWithMoreNamesThanThereIsRoomForIsGivenWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, f := startLogs(t, 3)
		p := pager{f, new(newCursor(l.layout, l.now())).encode(l.layout, ""), map[string]bool{}}
		l.decide(rand.New(rand.NewPCG(1, 1)), 15_000)
		f.setBytes.Store(sharedSetBytes)
		for _, u := range watchUntil(t, f, Query{Cursor: p.cursor}, func(u Update) bool {
			if taken := f.setBytes.Load() - sharedSetBytes; taken > 2*leastLackedBytes {
				t.Fatalf("it takes %d bytes beyond the budget", taken)
			}
			return !u.Complete.IsZero()
		}) {
			for _, e := range u.Decisions {
				p.given[e.Slot] = true
			}
		}
		if synctest.Wait(); p.lacks(l) > 0 || l.listed > 0 || f.setBytes.Load() != sharedSetBytes {
			t.Errorf("it has skipped %d decisions, listed %d pages and kept %d bytes", p.lacks(l), l.listed, f.setBytes.Load()-sharedSetBytes)
		}
	})
}

func TestPagesGetOnIfNoneLastsUntilAChangeLogHasBeenRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, f := startLogs(t, 2)
		p := pager{f, new(newCursor(l.layout, l.now())).encode(l.layout, ""), map[string]bool{}}
		l.perPage, l.delay = 10, 100*time.Millisecond
		l.decide(rand.New(rand.NewPCG(1, 1)), 1000)
		for turn := 0; !p.page(t, 1000, 1500*time.Millisecond); turn++ {
			if turn == 20 {
				t.Fatal("it never ends")
			}
		}
		if p.lacks(l) > 0 {
			t.Errorf("it has skipped %d decisions", p.lacks(l))
		}
	})
}

func TestAScanGoesOnWithoutReadingTheEndedLogsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, f := startLogs(t, 1)
		p := pager{f, new(newCursor(l.layout, l.now())).encode(l.layout, ""), map[string]bool{}}
		l.perPage, l.delay, l.ended, l.value = 10, 100*time.Millisecond, true, strings.Repeat("v", pageBytes/8)
		l.decide(rand.New(rand.NewPCG(1, 1)), 100)
		if p.page(t, 25, 5*time.Second); len(p.given) == 0 || p.lacks(l) == 0 {
			t.Fatalf("the first page has %d decisions", len(p.given))
		}
		if p.page(t, 1000, 800*time.Millisecond); p.lacks(l) > 0 { // too short for the logs
			t.Errorf("the second page lacks %d decisions", p.lacks(l))
		}
	})
}

func TestPagesGetOnIfEachEndsJustAfterAChangeLogHasBeenRead(t *testing.T) {
	for _, c := range []struct {
		wait  time.Duration
		scans bool
	}{{3200 * time.Millisecond, true}, {5 * time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			l, f := startLogs(t, 1)
			p := pager{f, new(newCursor(l.layout, l.now())).encode(l.layout, ""), map[string]bool{}}
			l.perPage, l.delay, l.value = 100, 100*time.Millisecond, strings.Repeat("v", pageBytes/8)
			l.decide(rand.New(rand.NewPCG(1, 1)), 3000)
			for turn := 0; !p.page(t, 3000, c.wait); turn++ {
				if turn == 20 {
					t.Fatalf("after 20 pages of %v it lacks %d decisions", c.wait, p.lacks(l))
				}
			}
			if p.lacks(l) > 0 || l.listed > 0 != c.scans {
				t.Errorf("with pages of %v it has skipped %d decisions, and listed %d pages", c.wait, p.lacks(l), l.listed)
			}
		})
	}
}

func TestAWatcherThatIsSlowerThanTheClusterStillBecomesComplete(t *testing.T) {
	heavy.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		l, f := startLogs(t, 4)
		l.value = strings.Repeat("v", pageBytes)
		random, decided := rand.New(rand.NewPCG(1, 1)), map[uint64]time.Time{}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		cursor, given := new(newCursor(l.layout, l.now())).encode(l.layout, ""), map[string]bool{}
		l.decide(random, 300)
		updates, _ := f.Watch(ctx, Query{Cursor: cursor})
		for u := range updates {
			for _, e := range u.Decisions { // it takes ten a second, and twenty are made
				given[e.Slot] = true
				time.Sleep(100 * time.Millisecond)
				l.decide(random, 2)
				decided[l.now()[1].Flushes] = time.Now()
			}
			if u.Complete.IsZero() {
				continue
			}
			for slot, commit := range l.commits {
				if !given[slot] && !decided[commit+commit%2].After(u.Complete) {
					t.Fatalf("it is complete, and lacks decision %d", commit)
				}
			}
			return
		}
		t.Errorf("after %d decisions it is not complete", len(given))
	})
}
