package copying

import (
	"errors"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/store/background"
)

// A refill, or a comparison of ranges, goes through whole stores, which could take every core of both nodes for many minutes. So that work is
// done in turns of a few milliseconds, and callers decide how many turns go on at once:
//
//	a node without callers       one on each core
//	with callers                 one on every second core, so that a call always finds a core free
//	busy, or with only one core  one, which rests for longer than it works
//
// journal/shipping-tables.md has the measurements.

const (
	// restPercent is how long a turn rests, if it must, as a share of the time that it works.
	restPercent = 160
	// A turn that has not paused for lendAfter is waiting for the disk, and lends its core. Up to mostLent more turns may then
	// begin, so that slow reads overlap, and one that hangs holds up no other.
	lendAfter = 5 * time.Millisecond
	mostLent  = 8
)

// turns shares out the cores that a node's callers leave.
type turns struct {
	cores int
	// callers reports whether the node has any, and whether many of their calls are at work.
	callers func() (some, busy bool)

	mu                  sync.Mutex
	changed             sync.Cond
	asked, begun, ended int                 // turns, which begin in the order of asking
	working, reclaiming int                 // those of them that have a core, and that want theirs back
	idle                []*background.Share // each remembers the rest that its last turn still owes
}

func newTurns(cores int, callers func() (some, busy bool)) *turns {
	t := &turns{cores: cores, callers: callers}
	t.changed.L = &t.mu
	return t
}

// allowance returns how many turns may go on just now, and whether they rest.
func (t *turns) allowance() (count int, rest bool) {
	switch some, busy := t.callers(); {
	case busy || some && t.cores == 1:
		return 1, true
	case some:
		return t.cores / 2, false
	}
	return t.cores, false
}

// take waits for a turn, and does some work in it. That must call pause every few dozen microseconds, and must not wait for
// another node.
func (t *turns) take(work func(pause func()) error) error {
	share, rest := t.begin()
	lend := time.AfterFunc(lendAfter, t.lend)
	keep := func() {
		if !lend.Stop() {
			t.reclaim()
			share.Resume()
		}
	}
	defer t.end(share)
	defer keep()
	share.Resume()
	return work(func() {
		if keep(); rest {
			share.Rest()
		} else {
			share.Yield()
		}
		lend.Reset(lendAfter)
	})
}

func (t *turns) begin() (share *background.Share, rest bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	number := t.asked
	t.asked++
	count, rest := t.allowance()
	for ; t.begun < number || t.working+t.reclaiming >= count || t.begun-t.ended >= count+mostLent; count, rest = t.allowance() {
		t.changed.Wait()
	}
	t.begun, t.working = t.begun+1, t.working+1
	t.changed.Broadcast()
	if len(t.idle) == 0 {
		return new(background.NewShare(restPercent)), rest
	}
	share, t.idle = t.idle[len(t.idle)-1], t.idle[:len(t.idle)-1]
	return share, rest
}

// lend leaves a turn's core to others, until reclaim.
func (t *turns) lend() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.working--
	t.changed.Broadcast()
}

// reclaim waits for a core, ahead of the turns that have not begun.
func (t *turns) reclaim() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reclaiming++
	for count, _ := t.allowance(); t.working >= count; count, _ = t.allowance() {
		t.changed.Wait()
	}
	t.reclaiming, t.working = t.reclaiming-1, t.working+1
}

func (t *turns) end(share *background.Share) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended, t.working, t.idle = t.ended+1, t.working-1, append(t.idle, share)
	t.changed.Broadcast()
}

// maxReading bounds the reads for other nodes that wait for a turn. Behind a disk that hangs, they would pile up.
const maxReading = 64

// ReadInTurn reads a piece or a range for another node, unless too many wait.
func (r *Repair) ReadInTurn(read func(pause func()) error) error {
	defer r.reading.Add(-1)
	if r.reading.Add(1) > maxReading {
		return errors.New("its disk is behind")
	}
	return r.turns.take(read)
}

// callers is that of the node's turns.
func (r *Repair) callers() (some, busy bool) { return r.ration.hasCallers(time.Now()), r.host.Busy() }
