package port

import (
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

func TestHandshakesThatAreBegunGoFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := turnstile{free: 1}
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
		if want := []string{"begun", "new", "old"}; !slices.Equal(order, want) || gate.free != 1 {
			t.Errorf("they went in the order %v, want %v, and left %d turns free", order, want, gate.free)
		}
	})
}

func TestASilentClientHoldsNoTurnAndOneThatGetsNoneIsSentAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &turnstile{free: 1}
		hello := func() (*turnTaker, error) {
			client, server := net.Pipe()
			go client.Write([]byte{1})
			c := &turnTaker{Conn: server, turnstile: gate}
			_, err := c.Read(make([]byte, 1))
			return c, err
		}
		silent, _ := hello()
		if _, err := hello(); !errors.Is(err, errNoTurn) {
			t.Errorf("while the first computes, the second gets %v", err)
		}
		go silent.Read(make([]byte, 1))
		defer silent.Close()
		third, err := hello()
		if third.finish(); err != nil || gate.free != 1 {
			t.Errorf("while the first waits for its client, the third gets %v and leaves %d turns free", err, gate.free)
		}
	})
}
