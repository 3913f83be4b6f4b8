package store_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
)

// slowPace reads one of the bulky votes in a second.
const slowPace = 1000

// voteBulky writes votes of a kilobyte for the even slots before some number.
func (n *node) voteBulky(group uint32, slots int) {
	var entries []replica.Entry
	for i := 0; i < slots; i += 2 {
		e := voteFor(i, 1)
		e.Record.Proposal.Value = strings.Repeat("v", slowPace)
		entries = append(entries, e)
	}
	n.merge(group, entries...)
	must(n.t, n.FlushTables())
}

func TestAScrubGoesOnWhereItWasAfterEachRestart(t *testing.T) {
	heavy.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		const groups = 20
		n := newNode(t)
		for group := range uint32(groups) {
			n.voteBulky(group, 200)
		}
		twice := store.Update{Group: n.Group(groups - 1), Batch: replica.Batch{Writes: []replica.Write{{Slot: decision(0).Slot, Now: decision(0).Record}}}}
		must(t, n.Commit([]store.Update{twice})) // claims to replace nothing, so the last group's digest is wrong
		for starts := 1; ; starts++ {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // for about five groups
			err := n.crash().open().Scrub(ctx, slowPace)
			if cancel(); errors.Is(err, store.ErrDamaged) && starts >= 3 {
				return
			} else if !errors.Is(err, context.DeadlineExceeded) || starts == 6 {
				t.Fatalf("at start %d the scrub returns %v", starts, err)
			}
		}
	})
}

func TestAScrubThatHasEndedIsFollowedByAWholeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.voteBulky(0, 400)
		must(t, n.Scrub(t.Context(), slowPace))
		n.flip(n.largest(".sst"), len(n.readFile(n.largest(".sst")))-1, 0)
		if err := n.Scrub(t.Context(), slowPace); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("Scrub: %v", err)
		}
	})
}

func TestAScrubOfAStoreThatIsLargeForItsPaceEndsInTwoDays(t *testing.T) {
	heavy.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.voteBulky(0, 2000)
		must(t, n.Scrub(t.Context(), slowPace))
		began := time.Now()
		if must(t, n.Scrub(t.Context(), 1)); time.Since(began) < 40*time.Hour || time.Since(began) > 54*time.Hour {
			t.Errorf("it takes %v", time.Since(began))
		}
	})
}

func TestAScrubAmidWritesFindsNoFaultAndKeepsNoDeadTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slots = 1000
		n, random, ended := newNode(t), rand.New(rand.NewPCG(1, 1)), make(chan error, 1)
		n.Shrink()
		n.voteBulky(0, slots)
		first := n.largest(".sst")
		go func() { ended <- n.Scrub(t.Context(), slowPace) }()
		time.Sleep(time.Minute) // by which it is reading the group
		for step := 0; len(ended) == 0; step++ {
			n.merge(0, decision(random.IntN(slots)))
			n.merge(0, voteFor(random.IntN(slots), uint64(2+step)))
			time.Sleep(time.Second)
			if _, err := n.disk.Stat(first); err == nil && (step >= 150 || len(ended) > 0) {
				t.Fatalf("after %d s the scrub still keeps a table that has been merged", step)
			}
		}
		must(t, <-ended)
	})
}
