package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node"
)

// RecipePatterns is for the tests that walk that table.
var RecipePatterns = recipePatterns

// CloseRooms leaves the servers that start before the test's end no room for a run. The test must not be parallel.
func CloseRooms(t *testing.T) {
	before := mostSeats
	t.Cleanup(func() { mostSeats = before })
	mostSeats[runsAndTerms] = 0
}

func never() bool { return false }

func TestLargeCallsAreBoundedWhileTheNodesAreBusyAndKeepOutNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spare atomic.Bool
		rs := newRooms(signs{busy: func() bool { return !spare.Load() }, lined: never})
		fill := func() (seats []*seat) {
			for i := range mostSeats[largeClaims] * node.Scale() / claim.MaxNames {
				if seats = append(seats, rs.seatFor(largeClaims, claim.MaxNames)); !seats[i].take(t.Context(), roomWait) {
					t.Fatal("no room for call", i)
				}
			}
			return seats
		}
		seats, large, small := fill(), rs.seatFor(largeClaims, smallClaim+1), rs.seatFor(smallClaims, smallClaim)
		if large.take(t.Context(), time.Second) || large.isTaken() || !small.take(t.Context(), 0) {
			t.Error("beside a full room a large call has got in, or a small one has not")
		}
		if seats[0].leave(); !large.take(t.Context(), 0) {
			t.Error("the seat that was left is not free")
		}
		spare.Store(true) // so those that are left only wait, as for a slow disk
		fill()
		time.Sleep(time.Second)
	})
}

// serveAll has as many of 1,000 calls as get in at once take some time, and returns how many those were.
func serveAll(t *testing.T, rs *rooms, lasting time.Duration) int {
	var seats []*seat
	for range 1000 {
		if s := rs.seatFor(runsAndTerms, 1); s.take(t.Context(), 0) {
			seats = append(seats, s)
		}
	}
	time.Sleep(lasting)
	for _, s := range seats {
		s.end(node.Won)
	}
	return len(seats)
}

func TestARoomShrinksByLateCallsInAnOverloadAndOpensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busy, lined atomic.Bool
		rs := newRooms(signs{busy.Load, lined.Load})
		serveAll(t, rs, time.Second) // as on slow disks
		busy.Store(true)
		if serveAll(t, rs, lateAfter/2); serveAll(t, rs, time.Second) != 1000 {
			t.Error("the room has shrunk by calls that only waited, or were prompt")
		}
		lined.Store(true)
		if got := serveAll(t, rs, time.Second); got != busySeats*node.Scale() {
			t.Errorf("%d calls have got in after all were late at a busy node", got)
		}
		if got := serveAll(t, rs, time.Millisecond); got != leastSeats {
			t.Errorf("%d calls have got in after all were late", got)
		}
		for range 7 {
			serveAll(t, rs, time.Millisecond)
		}
		if got := serveAll(t, rs, time.Millisecond); got != 1000 {
			t.Errorf("only %d calls get in after the overload", got)
		}
	})
}
