package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// memory is write-once slots for the clock of testing/synctest.
type memory struct {
	mu      sync.Mutex
	winners map[string]stream.Call
	sealed  string // a prefix, unless it is empty
	retired string // likewise
	mute    string // proposals for this slot are decided, but its winner gets no answer

	shedUntil time.Time
}

func (m *memory) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *memory) serve(call stream.Call) (_ stream.Outcome, value string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	winner, decided := m.winners[call.Slot]
	switch {
	case time.Now().Before(m.shedUntil):
		return stream.Overloaded, ""
	case m.retired != "" && strings.HasPrefix(call.Slot, m.retired):
		return stream.Retired, ""
	case decided:
	case m.sealed != "" && strings.HasPrefix(call.Slot, m.sealed):
		return stream.Sealed, ""
	case call.Kind == stream.Read:
		return stream.Undecided, ""
	default:
		winner, m.winners[call.Slot] = call, call
	}
	switch {
	case winner.Key != call.Key:
		return stream.Decided, winner.Value
	case call.Slot == m.mute:
		return stream.Unavailable, ""
	}
	return stream.Won, winner.Value
}

type memoryConn struct {
	*simulatedConn
	slots *memory
}

func (c memoryConn) Send(call stream.Call) {
	if call.Kind != stream.Propose && call.Kind != stream.Read {
		if call.Kind != stream.Cancel {
			c.simulatedConn.Send(call)
		}
		return
	}
	go func() {
		reply := stream.Reply{ID: call.ID, Outcome: stream.Undecided}
		for end := time.Now().Add(call.Wait); reply.Outcome == stream.Undecided && !time.Now().After(end); {
			select {
			case <-time.After(5 * time.Millisecond):
				reply.Outcome, reply.Value = c.slots.serve(call)
			case <-c.open.Done():
				return
			}
		}
		select {
		case c.replies <- reply:
		case <-c.open.Done():
		}
	}()
}

func inMemory(t *testing.T, story func(t *testing.T, c *Client, m *memory)) {
	synctest.Test(t, func(t *testing.T) {
		s, m := simulate(t, 3), &memory{winners: map[string]stream.Call{}}
		s.balanceTo(t, 0)
		s.dial = func(ctx context.Context, _ string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, "0")
			if err != nil {
				return nil, binding, err
			}
			return memoryConn{conn.(*simulatedConn), m}, binding, nil
		}
		story(t, s.Client, m)
	})
}

func lasting(d time.Duration) Action {
	return func(_ context.Context, fence int) ([]byte, error) {
		time.Sleep(d)
		return fmt.Append(nil, "run ", fence), nil
	}
}

func dying(context.Context, int) ([]byte, error) { return nil, ErrAbandoned }

func forbidden(t *testing.T) Action {
	return func(context.Context, int) ([]byte, error) {
		t.Error("the action ran")
		return nil, nil
	}
}

func gives(t *testing.T, fence int, ran bool) func(Result, error) {
	return func(got Result, err error) {
		t.Helper()
		if err != nil || string(got.Value) != fmt.Sprint("run ", fence) || got.Fence != fence || got.Ran != ran {
			t.Errorf("got %+v and the error %v; want run %d, ran %t", got, err, fence, ran)
		}
	}
}

func failsWith[E error](t *testing.T) func(Result, error) E {
	return func(_ Result, err error) E {
		t.Helper()
		e, ok := errors.AsType[E](err)
		if !ok || isGone(err) {
			t.Fatalf("got the error %v, want a %T", err, e)
		}
		return e
	}
}

func TestATakeoverIsDueAfterTheLongerOfTwoTimes(t *testing.T) {
	for _, times := range [][3]time.Duration{{0, 20, 20}, {30, 20, 30}, {10, 20, 20}} {
		inMemory(t, func(t *testing.T, c *Client, _ *memory) {
			var owners []OnceOption
			if times[0] > 0 {
				owners = append(owners, TakeOverAfter(times[0]*time.Second))
			}
			began, due := time.Now(), times[2]*time.Second
			if _, err := c.Once(t.Context(), "job", nil, dying, owners...); !errors.Is(err, ErrAbandoned) {
				t.Fatal(err)
			}
			// No single call waits for long enough.
			for time.Since(began) < due-3*time.Second {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_ = failsWith[*InProgressError](t)(c.Once(ctx, "job", nil, forbidden(t), TakeOverAfter(times[1]*time.Second)))
				cancel()
			}
			gives(t, 2, true)(c.Once(t.Context(), "job", nil, lasting(0), TakeOverAfter(times[1]*time.Second)))
			if took := time.Since(began); took < due || took > due+time.Second {
				t.Errorf("with %d s for the owner and %d s for the caller, the takeover came after %v", times[0], times[1], took)
			}
		})
	}
}

func TestAClaimWithNoUsableTimeIsTimedFromWhenItIsSeen(t *testing.T) {
	for _, body := range []string{"somebody", "somebody at noon", "somebody at 2999-01-01T00:00:00Z"} {
		inMemory(t, func(t *testing.T, c *Client, m *memory) {
			m.winners["job/once/0"] = stream.Call{Key: "k", Value: fmt.Sprintf("once/2 claim %x 1\n%s", sha256.Sum256(nil), body)}
			began := time.Now()
			gives(t, 2, true)(c.Once(t.Context(), "job", nil, lasting(0), TakeOverAfter(5*time.Second)))
			if took := time.Since(began); took < 5*time.Second || took > 6*time.Second {
				t.Errorf("%q was taken over after %v", body, took)
			}
		})
	}
}

func TestALiveOwnerKeepsItsClaimBeyondItsContext(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		var rivals sync.WaitGroup
		for _, delay := range []time.Duration{time.Second, 9 * time.Second} {
			rivals.Go(func() {
				time.Sleep(delay)
				gives(t, 1, false)(c.Once(t.Context(), "job", nil, forbidden(t), TakeOverAfter(minLease)))
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		gives(t, 1, true)(c.Once(ctx, "job", nil, lasting(10*time.Second), TakeOverAfter(time.Second)))
		rivals.Wait()
	})
}

func TestARenewalThatWonUnansweredDoesNotCostTheResult(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		m.mute = "job/once/1"
		gives(t, 1, true)(c.Once(t.Context(), "job", nil, lasting(time.Second), TakeOverAfter(time.Second)))
		gives(t, 1, false)(c.Once(t.Context(), "job", nil, nil))
	})
}

func TestAnOwnerThatRenewsIsStillFencedByATakeover(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		var successor sync.WaitGroup
		successor.Go(func() {
			time.Sleep(2 * time.Second)
			gives(t, 2, true)(c.TakeOver(t.Context(), "job", nil, 1, lasting(5*time.Second), TakeOverAfter(time.Second)))
		})
		gives(t, 2, false)(c.Once(t.Context(), "job", nil, lasting(4*time.Second), TakeOverAfter(time.Second)))
		successor.Wait()
	})
}

func TestAPanicEndsTheRenewals(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		func() {
			defer func() { _ = recover() }()
			_, _ = c.Once(t.Context(), "job", nil, func(context.Context, int) ([]byte, error) { panic("as planned") }, TakeOverAfter(time.Second))
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		gives(t, 2, true)(c.Once(ctx, "job", nil, lasting(0), TakeOverAfter(time.Second)))
		if _, err := c.Once(ctx, "other", nil, forbidden(t), TakeOverAfter(30)); !errors.Is(err, ErrInvalid) {
			t.Errorf("30 ns gave %v", err)
		}
	})
}

func TestOnceRunsNothingWhileASealHasReachedOnlySomeOfItsSlots(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		m.sealed = "job/once/7"
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := c.Once(ctx, "job", nil, forbidden(t)); !errors.Is(err, ErrUnavailable) || isGone(err) {
			t.Errorf("got %v, though a claim could still win", err)
		}
		time.AfterFunc(time.Second, func() { m.change(func() { m.sealed = "job" }) })
		if _, err := c.Once(t.Context(), "job", nil, forbidden(t)); !errors.Is(err, ErrSealed) {
			t.Error(err)
		}
	})
}

func TestARunThatASealOvertakesIsNeverSaidNotToHaveHappened(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		time.AfterFunc(2*time.Second, func() { m.change(func() { m.sealed = "job" }) })
		if e := failsWith[*NotRecordedError](t)(c.Once(t.Context(), "job", nil, lasting(4*time.Second), TakeOverAfter(time.Second))); string(e.Value) != "run 1" {
			t.Errorf("the owner was given %q", e.Value)
		}
		_ = failsWith[*UnfinishedError](t)(c.Once(t.Context(), "job", nil, forbidden(t), TakeOverAfter(time.Second)))
		_ = failsWith[*UnfinishedError](t)(c.TakeOver(t.Context(), "job", nil, 1, forbidden(t)))

		_, err := c.Once(t.Context(), "outer", nil, func(ctx context.Context, _ int) ([]byte, error) { return c.Read(ctx, "job/receipt") })
		if !errors.Is(err, ErrAbandoned) || isGone(err) {
			t.Errorf("an action that met a seal gave %v", err)
		}
		m.change(func() { m.retired = "job" })
		if _, err := c.Once(t.Context(), "job", nil, forbidden(t)); !errors.Is(err, ErrRetired) {
			t.Error(err)
		}
	})
}

func TestASealedNameSaysThatNothingHappenedOnlyIfEveryRunHasRecordedThat(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		idle := func(context.Context, int) ([]byte, error) { return nil, NothingHappened(nil) }
		for name, first := range map[string]Action{"day/paid": dying, "day/idle": idle} {
			_, _ = c.Once(t.Context(), name, nil, first)
			_ = failsWith[*ReleasedError](t)(c.TakeOver(t.Context(), name, nil, 1, idle))
		}
		m.change(func() { m.sealed = "day/" })
		if e := failsWith[*UnfinishedError](t)(c.Once(t.Context(), "day/paid", nil, forbidden(t))); e.Fence != 1 || !strings.HasPrefix(e.Owner, "process ") {
			t.Errorf("got %v", e)
		}
		if _, err := c.Once(t.Context(), "day/idle", nil, forbidden(t)); !errors.Is(err, ErrSealed) {
			t.Errorf("got %v", err)
		}
	})
}
