package client

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// A suspect gets calls when all the others are suspects too, and no scout can then
// convict it again. Those calls must not wait for the connection to be given up.
func TestAllCallsLeaveANodeThatIsSilentWhileOthersAnswer(t *testing.T) {
	const calls = 100
	for othersAnswer, want := range map[bool]int{true: calls, false: 1} {
		c, froze, events := &Client{born: time.Now().Add(-time.Hour)}, time.Now().Add(-quietLimit), make(chan event, calls)
		c.links = newLinks(c, nil)
		l := &link{client: c, conn: new(stream.ClientEnd), pending: map[uint64]*attempt{}, lastID: calls}
		l.watch = watch{timer: time.NewTimer(time.Hour), cursor: 1, owedFrom: froze}
		l.health.probing = true
		for id := range uint64(calls) {
			l.pending[id+1] = &attempt{prompt: true, events: events, sentAt: froze}
		}
		if othersAnswer {
			c.observe("slot", stream.Won, time.Millisecond)
		}
		if l.look(); len(events) != want {
			t.Errorf("others answer: %v; %d calls were told to try elsewhere, want %d", othersAnswer, len(events), want)
		}
	}
}

// On slow disks every call that is moved needs two phases, and duels with the round that it left.
func TestANodeThatHasWonALaterCallIsNotConvictedForOneSlowSlot(t *testing.T) {
	l := &link{client: new(Client), health: health{lastWon: 2}}
	slow := new(attempt)
	slow.request.ID = 1
	if l.convict(slow); l.health.suspect.Load() {
		t.Error("it is a suspect")
	}
	slow.request.ID = 3
	if l.convict(slow); !l.health.suspect.Load() {
		t.Error("it is no suspect, although it has won nothing since")
	}
}
