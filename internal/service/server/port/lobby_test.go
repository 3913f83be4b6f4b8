package port

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// crowdAfterAFreeze fills a lobby whose turnstile has just found that it was frozen, and has no room.
func crowdAfterAFreeze(stopping context.Context, size int) (l *lobby, admitted, sent chan net.Conn) {
	admitted, sent = make(chan net.Conn, size), make(chan net.Conn, size)
	l = &lobby{turnstile: newTurnstile(1), sendAway: func(conn net.Conn) { sent <- conn }}
	l.admit = func(conn net.Conn) {
		l.turnstile.underWay.Add(1)
		admitted <- conn
	}
	l.turnstile.observe(time.Minute)
	l.turnstile.underWay.Store(2 * shortQueue)
	for range size {
		if l.add(nil) {
			go l.disperse(stopping)
		}
	}
	return l, admitted, sent
}

func TestACrowdLeavesAtAnEvenPaceAndIsGoneWhenTheSpellEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, parts = 12_000, 4
		_, _, sent := crowdAfterAFreeze(t.Context(), size)
		for part := 1; part <= parts; part++ {
			time.Sleep(maxSpell / parts)
			synctest.Wait()
			if got, want := len(sent), size*part/parts; got > want || got < want*99/100 || part == parts && got != size {
				t.Errorf("after %d parts of %d, %d were sent away, want %d", part, parts, got, want)
			}
		}
	})
}

func TestALobbyServesAsManyAsThereIsRoomForAndEmptiesWhenTheNodeStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 12_000
		stopping, stop := context.WithCancel(t.Context())
		l, admitted, sent := crowdAfterAFreeze(stopping, size)
		l.turnstile.underWay.Store(1)
		time.Sleep(time.Second)
		stop()
		time.Sleep(2 * lobbyStep)
		if len(admitted) != shortQueue || len(sent) != size-shortQueue {
			t.Errorf("%d were admitted and %d sent away, want %d and the rest of %d", len(admitted), len(sent), shortQueue, size)
		}
	})
}
