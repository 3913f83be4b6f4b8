package port

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesThatAreBegunGoFirstAndThenTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile(1)
		gate.enter(false)
		var order []string
		for _, name := range []string{"old", "begun", "new"} {
			go func() {
				gate.enter(name == "begun")
				order = append(order, name)
				gate.leave()
			}()
			synctest.Wait()
		}
		gate.leave()
		synctest.Wait()
		if want := []string{"begun", "old", "new"}; !slices.Equal(order, want) || gate.free != 1 {
			t.Errorf("they went in the order %v, want %v, and left %d turns free", order, want, gate.free)
		}
	})
}

func TestASilentClientHoldsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile(1)
		client, server := net.Pipe()
		defer client.Close()
		c := newTurnTaker(server, gate)
		go client.Write([]byte{handshakeRecord})
		if _, err := c.Read(make([]byte, 1)); err != nil || gate.free != 0 {
			t.Fatalf("a flight was read with %v, and left %d turns free", err, gate.free)
		}
		go c.Read(make([]byte, 1))
		if !gate.enter(false) {
			t.Error("the next client got no turn")
		}
	})
}

// burst has so many clients say hello at once, to a machine that takes that long for each.
// It returns how many were sent away, and when the last of those was.
func burst(gate *turnstile, clients int, cost time.Duration) (sentAway int, last time.Duration) {
	began, outcomes := time.Now(), make(chan error)
	for range clients {
		client, server := net.Pipe()
		go client.Write([]byte{handshakeRecord})
		go func() {
			c := newTurnTaker(server, gate)
			_, err := c.Read(make([]byte, 1))
			if err == nil {
				time.Sleep(cost)
			}
			c.finish()
			outcomes <- err
		}()
	}
	for range clients {
		if <-outcomes != nil {
			sentAway, last = sentAway+1, time.Since(began)
		}
	}
	return sentAway, last
}

func TestACrowdIsSentAwayOnlyOnceOneOfItIsLateAndThenAllAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile(1)
		const cost, inTime = time.Millisecond, int(patience / time.Millisecond)
		if sentAway, _ := burst(gate, inTime, cost); sentAway != 0 {
			t.Errorf("of a crowd that could be served in time, %d were sent away", sentAway)
		}
		if sentAway, last := burst(gate, 4*inTime, cost); sentAway < inTime-shortQueue || last != patience {
			t.Errorf("of four times as many, %d were sent away, the last after %v", sentAway, last)
		}
	})
}

func TestTheLastOfACrowdDoNotBeginAnotherSpell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := newTurnstile(1)
		gate.observe(time.Minute)
		time.Sleep(Grace + time.Millisecond)
		gate.observe(patience)
		if _, spell := gate.outlook(); spell != 0 {
			t.Errorf("one that came during the last spell began another, of %v", spell)
		}
		time.Sleep(patience)
		gate.observe(patience)
		if _, spell := gate.outlook(); spell != patience {
			t.Errorf("one that came after it began a spell of %v, want %v", spell, patience)
		}
	})
}

func TestALongQueueGetsMoreTurnsOnlyWhileItShrinks(t *testing.T) {
	gate := newTurnstile(1)
	arrive := func(clients int) {
		for range clients {
			gate.join(false)
		}
	}
	computing := func() int { return gate.turns - gate.free }
	depart := func(clients int) {
		for range clients {
			gate.leave()
		}
	}
	arrive(8 * shortQueue)
	if depart(1); computing() != 1 {
		t.Errorf("%d compute when the queue has hardly begun to shrink", computing())
	}
	if depart(shortQueue); computing() != 2 {
		t.Errorf("%d compute while it shrinks", computing())
	}
	arrive(2 * shortQueue)
	if depart(1); computing() != 1 {
		t.Errorf("%d compute when it has grown again", computing())
	}
	if depart(gate.fresh.Len() + 1); computing() != 0 {
		t.Errorf("%d compute when all have left", computing())
	}
}
