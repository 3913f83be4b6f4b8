package copying

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// fill begins as many fetches as the ration allows, up to 100.
func (r *ration) fill(now time.Time, roundTrip time.Duration) (begun []*fetch) {
	for len(begun) < 100 && r.allows(now, roundTrip) {
		begun = append(begun, &fetch{asked: now})
		r.begin(begun[len(begun)-1])
	}
	return begun
}

func TestANodeWithCallersFetchesOneFullPageAtATime(t *testing.T) {
	r, now := &ration{line: []*Group{{}}}, time.Now()
	expect := func(when string, roundTrip time.Duration, want int) []*fetch {
		t.Helper()
		begun := r.fill(now, roundTrip)
		if len(begun) != want {
			t.Fatalf("%s, %d fetches began, and not %d", when, len(begun), want)
		}
		return begun
	}
	r.noteCaller()
	first := expect("at first", 0, 1)
	now = now.Add(pageWork)
	r.end(first[0], 256, now, 0)
	expect("just after a full page", 0, 0)
	now = now.Add(pageWork)
	expect("after a rest", 0, 1)
	now = now.Add(busyTick + time.Millisecond)
	r.end(expect("beside a fetch that is overdue", 0, 1)[0], 3, now, 0)
	two := expect("after a small page", 0, 2)
	r.end(two[0], 256, now, 0)
	expect("after a full page, with another fetch out", 0, 0)
	expect("from a distant source", 10*pageWork, 10)
	r.spareCores = 3
	expect("with three more cores", 10*pageWork, 3)
	now = now.Add(callersLinger)
	expect("once the callers have gone", 0, 100)
}

func TestGroupsFetchInTheOrderInWhichTheyBeganToWait(t *testing.T) {
	repair := New(nil, nil, nil)
	r, first, second := &repair.ration, &Group{repair: repair}, &Group{repair: repair}
	for _, g := range []*Group{first, second, first} {
		g.joinLine(&g.seats[0])
	}
	if r.end(&fetch{}, 256, time.Now(), 0); len(r.freed) != 1 {
		t.Error("the end of a fetch does not wake the line")
	}
	if r.next() != first || r.next() != second || r.next() != nil {
		t.Error("the line does not have each group once, in order")
	}
}

// exhaust has the ration allow nothing for an hour.
func (r *ration) exhaust() {
	r.rested = time.Now().Add(time.Hour)
	r.askedAt = r.rested
}

// hearOfDifference hands a replica a page of another seat that is not the last.
func (g *Group) hearOfDifference(seat paxos.Seat, standing replica.Standing) {
	page := &replica.PullReply{Joined: true, Standing: standing}
	g.TakePage(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Page, Seat: seat, Epoch: g.replica.Header().Epoch, Page: page})
}

func TestAGroupThatHasToWaitAgainKeepsItsPlaceInTheLine(t *testing.T) {
	first, b, _ := loneVoter(t)
	r, second := &first.repair.ration, &Group{repair: first.repair}
	r.exhaust()
	first.hearOfDifference(b, replica.Current)
	second.joinLine(&second.seats[0])
	first.repair.serveLine()
	if r.next() != first || r.next() != second || r.next() != nil {
		t.Error("the line does not have each group once, in order")
	}
}

// Calls are refused while too few seats are known to vote, and the news that one does may be lost.
func TestAGroupInLineStillProbesASeatThatDidNotVote(t *testing.T) {
	g, b, c := loneVoter(t)
	g.repair.ration.exhaust()
	g.pull(b, time.Now())
	g.pull(c, time.Now())
	g.hearOfDifference(b, replica.Current)
	g.hearOfDifference(c, replica.Behind)
	later := time.Now().Add(unsettledInterval)
	g.tickSource(b, later)
	g.tickSource(c, later)
	if voter, other := g.seats[b].asked.Equal(later), g.seats[c].asked.Equal(later); voter || !other {
		t.Errorf("it probes the seat that votes: %t; the seat that did not: %t", voter, other)
	}
}
