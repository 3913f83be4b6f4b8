//go:build long

package test

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// retained is a cluster under a steady load, with the record of all that it was asked.
type retained struct {
	*cluster
	record  *history.History
	written atomic.Int64 // bytes of the values that won
	day     atomic.Int64 // that is being filled
}

var judgedAs = map[load.Outcome]history.Outcome{
	load.Won: history.Won, load.Decided: history.Decided, load.Undecided: history.Undecided, load.Sealed: history.Sealed, load.Retired: history.Retired,
}

func (c *retained) try(node int, r *workload.Request) load.Outcome {
	ctx, cancel := context.WithTimeout(c.t.Context(), 500*time.Millisecond)
	defer cancel()
	began := time.Now()
	a := c.targets[node].Ask(ctx, r)
	c.record.Add(history.Request{Node: node, Slot: r.Slot, Propose: r.Kind != workload.Read, Key: r.Key, Value: r.Value,
		Start: began, End: time.Now(), Outcome: judgedAs[a.Outcome], Answer: a.Value})
	if a.Outcome == load.Won {
		c.written.Add(int64(len(r.Value)))
	}
	return a.Outcome
}

// work proposes new slots, and goes back to old ones as a rival and as a reader. It returns the slots.
func (c *retained) work(ctx context.Context) (slots []string) {
	for tick := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-tick {
		now := time.Now().UnixMilli()
		slot, size := fmt.Sprintf("kept/%08x-%04x-7000-8000-%012x", now>>16, now&0xffff, rand.Int64N(1<<48)), 2000
		if rand.IntN(20) == 0 {
			slot, size = fmt.Sprint("day/", c.day.Load()-rand.Int64N(2), "/", rand.Int64()), 1
		}
		c.try(rand.IntN(5), proposal(slot, strings.Repeat("v", size)))
		slots = append(slots, slot)
		old := slots[rand.IntN(len(slots))]
		c.try(rand.IntN(5), []*workload.Request{proposal(old, "rival"), read(old)}[rand.IntN(2)])
	}
	return slots
}

// largestDisk returns the most bytes that any node's files take.
func (c *retained) largestDisk() (most int64) {
	for _, n := range c.Nodes {
		var size int64
		_ = filepath.Walk(n.Data, func(_ string, info fs.FileInfo, err error) error { // files come and go meanwhile
			if err == nil {
				size += info.Size()
			}
			return nil
		})
		most = max(most, size)
	}
	return most
}

func TestAShortRetentionBoundsTheDiskUnderFaultsAndNoLateRivalWins(t *testing.T) {
	const keep, rounds, round = 6 * time.Second, 15, 6 * time.Second
	c := &retained{cluster: startCluster(t), record: history.New(time.Now())}
	operator := &admin.Client{Addresses: c.Endpoints(), Cluster: c.ID(), Timeout: time.Minute}
	c.record.Close(history.Closing{Retires: true, From: func(slot string) (time.Time, bool) {
		at, length := seal.TimeOf(strings.TrimPrefix(slot, "kept/"))
		return time.UnixMilli(int64(at)).Add(keep), length > 0
	}})
	_, err := operator.SetRule(t.Context(), retention.Rule{Prefix: "kept/", KeepSeconds: int64(keep.Seconds()), Watermark: time.Now().Add(-keep)})
	c.check(err)
	c.expect(0, proposal("kept/0000-no-time", "v"), 201, "v")

	ctx, stop := context.WithCancel(t.Context())
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	slots := make([][]string, 64)
	for i := range slots {
		working.Go(func() { slots[i] = c.work(ctx) })
	}
	var sizes, written [rounds]int64
	for i := range rounds {
		fault := [][]string{{"kill"}, {"kill", "wipe"}, {"pause"}}[i%3]
		for _, step := range fault {
			c.do(step, i%5)
		}
		order, began := retention.Order{Span: stream.Span{Span: seal.Prefix(fmt.Sprint("day/", c.day.Add(1)-1, "/"))}, Retire: i%4 == 3}, time.Now()
		confirmed := c.record.Close(history.Closing{Retires: order.Retire, From: func(slot string) (time.Time, bool) { return began, order.Span.Contains(slot) }})
		operator.ChooseAgain()
		_, err := operator.Carry(ctx, order, func(retention.Progress) {})
		c.check(err)
		confirmed()
		for time.Since(began) < round/2 {
			sizes[i] = max(sizes[i], c.largestDisk())
			time.Sleep(100 * time.Millisecond)
		}
		if fault[0] == "pause" {
			c.do("resume", i%5)
		}
		c.startAll()
		time.Sleep(round - time.Since(began))
		sizes[i], written[i] = max(sizes[i], c.largestDisk()), c.written.Load()
	}
	stop()
	working.Wait()

	t.Logf("the largest disk in each round: %d; bytes decided so far: %d", sizes, written)
	// A disk swells for a moment while it rewrites its files, so only growth that lasts three rounds counts.
	grown, added := slices.Min(sizes[rounds-3:])-slices.Max(sizes[:2*rounds/3]), written[rounds-1]-written[2*rounds/3-1]
	if grown > added/5 {
		t.Errorf("in the last third of the run, %d bytes were decided, and the largest disk grew by %d", added, grown)
	}
	// One early swelling would hide that much growth, so the troughs are compared too.
	if risen := slices.Min(sizes[rounds-3:]) - slices.Min(sizes[2*rounds/3-3:2*rounds/3]); risen > added/2 {
		t.Errorf("in the last third of the run, %d bytes were decided, and the disks' least size rose by %d", added, risen)
	}
	for node := range c.targets {
		c.expect(node, read("kept/0000-no-time"), 200, "v")
		c.expect(node, proposal("day/0/late", "v"), 410, "")
		for _, own := range slots {
			c.expect(node, proposal(own[slices.IndexFunc(own, func(s string) bool { return s > "kept/" })], "rival"), 410, "")
		}
	}
	findings := c.record.Check(nil)
	for _, promise := range findings.Broken() {
		t.Errorf("%s: %+v", promise, findings[promise].Earliest)
	}
	t.Logf("%d closed slots were judged", findings[history.Final].Tested)
}
