package load

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestRequestsBeyondTheLimitBeginInOrderAsSoonAsOthersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, origin := newCaller(Config{Policy: Policy{InFlight: 2}}), time.Now()
		var began [5]time.Duration
		for i, takes := range []time.Duration{10, 3, 4, 5, 1} {
			go c.inTurn(func() {
				began[i] = time.Since(origin)
				time.Sleep(takes)
			})
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if synctest.Wait(); !slices.Equal(began[:], []time.Duration{0, 0, 3, 7, 10}) {
			t.Errorf("they began after %v", began)
		}
	})
}

// answering is a Target that gives one outcome at once.
type answering Outcome

func (a answering) Ask(context.Context, *workload.Request) Answer { return Answer{Outcome: Outcome(a)} }

func TestAPersistentCallerPausesAfterARefusalButNotBesideADeadNode(t *testing.T) {
	for first, want := range map[Outcome]time.Duration{Silent: 0, Refused: roundPause} {
		synctest.Test(t, func(t *testing.T) {
			c, began := newCaller(Config{Policy: Callers["persistent"], Targets: []Target{answering(first), answering(Won)}}), time.Now()
			if a := c.call(&workload.Request{}, began); a.Outcome != Won || time.Since(began) != want {
				t.Errorf("after outcome %d, the call ends as %d in %v, want %v", first, a.Outcome, time.Since(began), want)
			}
		})
	}
}

func TestAPersistentCallerDoesNotSpinWhileEveryNodeIsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCaller(Config{Policy: Callers["persistent"], Targets: slices.Repeat([]Target{answering(Silent)}, 5)})
		c.call(&workload.Request{}, time.Now())
		if got, most := c.retries.Load(), int64(5*(c.Timeout/roundPause+1)); got > most {
			t.Errorf("it asked again %d times, want at most %d", got, most)
		}
	})
}

func TestCountsAreSummedOverTheirSeries(t *testing.T) {
	got, err := ParseCounts(strings.NewReader(`# HELP verdict_requests_total Requests.
verdict_requests_total{operation="propose",outcome="won"} 5
verdict_requests_total{operation="propose",outcome="overloaded"} 2
verdict_requests_total{operation="read",outcome="unavailable"} 1e+03
verdict_peer_sent_messages_total{lane="bulk"} 7
verdict_peer_sent_messages_total{lane="urgent"} 9
verdict_ballots_total 3
`))
	if want := (Counts{Calls: 1007, Won: 5, Refused: 1002, Messages: 9, Ballots: 3}); got != want || err != nil {
		t.Errorf("got %+v and the error %v, want %+v", got, err, want)
	}
}
