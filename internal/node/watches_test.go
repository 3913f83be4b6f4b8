package node

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlotIsPolledOnceHoweverManyWaitAndNotAfterTheyLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		polls := map[string]int{}
		ws := newWatches(func(slot string, slots int) {
			mu.Lock()
			defer mu.Unlock()
			if polls[slot]++; slots != 1 {
				t.Errorf("%q is one of %d slots that are waited for, want 1", slot, slots)
			}
		})
		crowd := make([]waiter, 1000)
		for i := range crowd {
			crowd[i].told = make(chan Result, 1)
			ws.join("hot", crowd[i])
		}
		ws.subscribe("watched from afar", 7)
		time.Sleep(3*pollInterval + pollInterval/2)

		ws.tell("hot", Result{Outcome: Overloaded})
		ws.tell("hot", Result{Outcome: Decided, Value: "v"})
		for _, w := range crowd {
			if r := <-w.told; r.Value != "v" {
				t.Fatalf("a waiter was told %+v", r)
			}
			ws.leave("hot", w)
		}
		time.Sleep(3 * pollInterval)
		mu.Lock()
		defer mu.Unlock()
		if !maps.Equal(polls, map[string]int{"hot": 3}) || ws.any.Load() {
			t.Errorf("the polls were %v, and a watch is left: %t", polls, ws.any.Load())
		}
	})
}

func TestAnotherNodeGetsTheNewsOnlyWhileItKeepsAsking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ws := newWatches(nil)
		ws.subscribe("s", 7)
		for range 4 {
			ws.subscribe("s", 8)
			time.Sleep(pollInterval)
		}
		if awaited, others := ws.interest("s"); awaited || !slices.Equal(others, []uint32{8}) {
			t.Errorf("a read here waits: %t; the news goes to %v, want 8 alone", awaited, others)
		}
	})
}
