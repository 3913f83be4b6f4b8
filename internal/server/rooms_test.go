package server

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node"
)

// RecipePatterns is for the tests that walk that table.
var RecipePatterns = recipePatterns

func TestLargeCallsAreBoundedAndKeepOutNoSmallOne(t *testing.T) {
	rs := newRooms()
	seats := make([]seat, largeRoom*node.Scale()/claim.MaxNames)
	for i := range seats {
		if seats[i] = rs.seatFor(claim.MaxNames); !seats[i].take(t.Context(), 0) {
			t.Fatal("no room for call", i)
		}
	}
	large, small := rs.seatFor(smallCall+1), rs.seatFor(smallCall)
	if large.take(t.Context(), time.Millisecond) || !small.take(t.Context(), 0) {
		t.Errorf("beside a full room, a large call got in: %t, and a small one: %t", large.taken, small.taken)
	}
	large.leave() // which it had not entered
	if seats[0].leave(); !large.take(t.Context(), 0) {
		t.Error("the seat that was left is not free")
	}
}
