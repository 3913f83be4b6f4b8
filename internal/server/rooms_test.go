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

func TestLargeCallsAreBoundedWhileTheNodesAreBusyAndKeepOutNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spare atomic.Bool
		rs := newRooms(func() bool { return !spare.Load() })
		fill := func() (seats []*seat) {
			for i := range largeRoom * node.Scale() / claim.MaxNames {
				if seats = append(seats, rs.seatFor(claim.MaxNames)); !seats[i].take(t.Context(), roomWait) {
					t.Fatal("no room for call", i)
				}
			}
			return seats
		}
		seats, large, small := fill(), rs.seatFor(smallCall+1), rs.seatFor(smallCall)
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
