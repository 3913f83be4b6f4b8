package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// outlastsACut reports whether a term outlasts an outage that begins with a renewal. Once that is over, the nodes take some time to link again.
func outlastsACut(t *testing.T, lease, outage, linking time.Duration) (held bool) {
	var backAt atomic.Pointer[time.Time]
	withAnswers(t, func(r *http.Request) (int, string) {
		if r.Method == http.MethodPut {
			if backAt.CompareAndSwap(nil, new(time.Now().Add(outage+linking))); time.Now().Before(*backAt.Load()) {
				return http.StatusServiceUnavailable, `{"type":"urn:verdict:problem:unavailable"}`
			}
		}
		return http.StatusOK, `{"term":1,"held":true,"holder":"me","token":"t"}`
	}, func(t *testing.T, c *Client) {
		term, err := c.Election("shard").Campaign(t.Context(), "me", lease)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(lease)
		held = term.Held()
	})
	return held
}

func TestATermOutlastsACutOfThreeFifthsOfItsLease(t *testing.T) {
	for _, lease := range []time.Duration{10 * time.Second, 30 * time.Second} {
		for less := time.Duration(0); less < time.Second; less += 100 * time.Millisecond { // so that one ends just after a try
			if outage := lease/5*3 - less; !outlastsACut(t, lease, outage, time.Second) {
				t.Errorf("an outage of %v has ended a term with a lease of %v", outage, lease)
			}
		}
	}
	if outlastsACut(t, 10*time.Second, 7*time.Second, time.Second) {
		t.Error("a term has lasted beyond four fifths of its lease")
	}
}

func TestAShortTermOutlastsACutIfTheNodesLinkPromptly(t *testing.T) {
	for _, lease := range []time.Duration{3 * time.Second, 5 * time.Second, 9 * time.Second} {
		for less := time.Duration(0); less < 300*time.Millisecond; less += 25 * time.Millisecond {
			if outage := lease/5*3 - less; !outlastsACut(t, lease, outage, 100*time.Millisecond) {
				t.Errorf("an outage of %v has ended a term with a lease of %v", outage, lease)
			}
		}
	}
}
