package copying

import (
	"time"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// Pages are also how a replica learns which other seats vote.

// Said is what a seat's latest page said about the seat itself.
type Said struct {
	Heard    bool // there has been such a page
	Joined   bool
	Standing replica.Standing
	// Unwitnessed is set if its disk was parked, and the seat has not voted since.
	Unwitnessed bool
	// Withheld is set if it has yet to show its claim: see replica/reticence.go.
	Withheld bool
	// Inheriting is set if it has claimed the seat from an earlier holder, and has yet to vote.
	Inheriting bool
	Succession *replica.Succession
}

// Said returns that for another seat. HeardFrom tells whether it still holds.
func (g *Group) Said(seat paxos.Seat) Said {
	s := &g.seats[seat]
	return Said{!s.heard.IsZero(), s.joined, s.standing, s.unwitnessed, s.withheld, s.inheriting, &s.succession}
}

// Votes reports whether another seat has said that it votes.
func (g *Group) Votes(seat paxos.Seat) bool { return g.seats[seat].voting() }

// MayVote is like Votes, but also true if nothing is known of the seat.
func (g *Group) MayVote(seat paxos.Seat) bool {
	s := &g.seats[seat]
	return s.heard.IsZero() || s.voting()
}

// Warm prefetches what MayVote reads. The group need not be entered.
func (g *Group) Warm() {
	for seat := range g.seats {
		prefetch.Start(&g.seats[seat].heard, unsafe.Sizeof(time.Time{})+2)
	}
}
