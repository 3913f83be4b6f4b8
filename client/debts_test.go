package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestAClientThatOwesTooMuchClaimsNothingAndDropsNothing(t *testing.T) {
	var isBack atomic.Bool
	var recorded sync.Map
	withAnswers(t, func(r *http.Request) (int, string) {
		if !isBack.Load() {
			return http.StatusServiceUnavailable, `{"type":"urn:verdict:problem:unavailable"}`
		}
		recorded.Store(r.URL.Path, true)
		return http.StatusCreated, `{"state":"succeeded","fence":1}`
	}, func(t *testing.T, c *Client) {
		body, owed := strings.Repeat("v", 65000), 0
		var letGo atomic.Int64
		for ; !c.debts.reach(muchOwedBytes); owed++ {
			c.owe(debt{stream.OnceCall{Op: stream.OnceEnd, Name: fmt.Sprint(owed), Body: body}, func() { letGo.Add(1) }})
		}
		time.Sleep(5 * time.Minute)
		action := func(context.Context, int) ([]byte, error) { return nil, nil }
		if _, err := c.Once(t.Context(), "more", nil, action); !errors.Is(err, errOwesTooMuch) || !errors.Is(err, ErrUnavailable) || letGo.Load() > 0 {
			t.Errorf("a new call gives %v, and %d heartbeats have ended", err, letGo.Load())
		}
		isBack.Store(true)
		time.Sleep(time.Minute)
		for i := range owed {
			if _, paid := recorded.Load(fmt.Sprint(stream.OncePath, i)); !paid {
				t.Fatalf("result %d of %d was dropped", i, owed)
			}
		}
		if c.debts.reach(muchOwedBytes) || letGo.Load() != int64(owed) {
			t.Errorf("%d of %d heartbeats have ended", letGo.Load(), owed)
		}
	})
}

// withAStoppedGroup tells a story in which the names that begin with "stopped" get no answer. It counts the claims of those.
func withAStoppedGroup(t *testing.T, story func(t *testing.T, c *Client, claims *atomic.Int64)) {
	var claims atomic.Int64
	withAnswers(t, func(r *http.Request) (int, string) {
		switch {
		case strings.HasPrefix(r.URL.Path, stream.OncePath+"stopped"):
			if r.Method == http.MethodPost {
				claims.Add(1)
			}
			return http.StatusServiceUnavailable, `{"type":"urn:verdict:problem:unavailable"}`
		case r.Method == http.MethodGet:
			return http.StatusNotFound, `{"type":"urn:verdict:problem:undecided"}`
		case r.Method == http.MethodPost:
			return http.StatusCreated, `{"state":"claimed","fence":1,"run":"0.0123456789abcdef"}`
		}
		return http.StatusCreated, `{"state":"succeeded","fence":1}`
	}, func(t *testing.T, c *Client) { story(t, c, &claims) })
}

func (c *Client) oweAStoppedGroup(weight int) {
	for body := strings.Repeat("v", 60000); !c.debts.reach(weight); {
		c.owe(debt{stream.OnceCall{Op: stream.OnceEnd, Name: "stopped", Body: body}, func() {}})
	}
}

func TestTheDebtsOfAStoppedGroupLockOutNoOtherName(t *testing.T) {
	withAStoppedGroup(t, func(t *testing.T, c *Client, claims *atomic.Int64) {
		action := func(context.Context, int) ([]byte, error) { return nil, nil }
		c.oweAStoppedGroup(muchOwedBytes)
		if result, err := c.Once(t.Context(), "sound", nil, action); err != nil || !result.Ran {
			t.Errorf("a name of sound groups gives %+v, %v", result, err)
		}
		if _, err := c.Once(t.Context(), "stopped too", nil, action); !errors.Is(err, ErrUnavailable) || claims.Load() > 0 {
			t.Errorf("a name of the stopped group gives %v, after %d claims", err, claims.Load())
		}
		var paid atomic.Bool
		c.owe(debt{stream.OnceCall{Op: stream.OnceEnd, Name: "sound"}, func() { paid.Store(true) }})
		if time.Sleep(2 * (DefaultTimeout + debtPause)); !paid.Load() {
			t.Error("a result for sound groups waits behind the others")
		}
		c.oweAStoppedGroup(maxOwedBytes)
		if _, err := c.Once(t.Context(), "sound too", nil, action); !errors.Is(err, errOwesTooMuch) {
			t.Errorf("at the bound of the debts, a call gives %v", err)
		}
	})
}

func TestNoErrorHoldsATokenOrAKey(t *testing.T) {
	const secret = "0123456789abcdefSECRET"
	inAnOutage(t, func(t *testing.T, c *Client) {
		_, end := c.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceEnd, Name: "job", Run: "0." + secret})
		_, renewal := c.RelayLeader(t.Context(), stream.LeaderCall{Op: stream.LeaderRenew, Name: "shard", Token: secret})
		beat := c.RelayBeat(t.Context(), secret, stream.Numbers{}.With(1))
		for _, err := range []error{end, renewal, beat, &UnknownOutcomeError{"slot", secret, end}} {
			if err == nil || strings.Contains(err.Error(), secret) {
				t.Errorf("the error is %v", err)
			}
		}
	})
}

func TestATermThatLapsesInASuspensionEndsOnWaking(t *testing.T) {
	won := func(*http.Request) (int, string) {
		return http.StatusOK, `{"term":1,"held":true,"holder":"me","token":"t"}`
	}
	withAnswers(t, won, func(t *testing.T, c *Client) {
		var slept atomic.Int64
		c.suspensions.read = func() time.Duration { return time.Duration(slept.Load()) }
		var terms [3]*Term
		for i, lease := range []time.Duration{time.Minute, time.Minute, time.Hour} {
			var err error
			if terms[i], err = c.Election("shard").Campaign(t.Context(), "me", lease); err != nil {
				t.Fatal(err)
			}
		}
		if slept.Store(int64(time.Minute)); terms[0].Held() {
			t.Error("a lapsed term is held")
		}
		if time.Sleep(2 * wakeCheck); terms[1].Context().Err() == nil || !terms[2].Held() {
			t.Errorf("a lapsed term's context has ended with %v, and a longer one's with %v", terms[1].Context().Err(), terms[2].Context().Err())
		}
	})
}
