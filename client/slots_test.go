package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
)

// connect returns a client of the shared cluster, unless an option names another.
func connect(t *testing.T, endpoints []string, opts ...client.Option) *client.Client {
	t.Helper()
	c, err := client.New(endpoints, append([]client.Option{client.WithCluster(clusterID)}, opts...)...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func within(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func freshSlot() string { return "test/" + rand.Text() }

// mustWin has a slot decide its own name.
func mustWin(t *testing.T, c *client.Client, slot string, opts ...client.ProposeOption) {
	t.Helper()
	if got, err := c.Propose(within(t, patience), slot, []byte(slot), opts...); err != nil || !got.Won || string(got.Value) != slot {
		t.Errorf("proposing for %s: got %q, won %t, error %v", slot, got.Value, got.Won, err)
	}
}

// expectError checks that err is of the wanted kind and of no other.
func expectError(t *testing.T, err, want error) {
	t.Helper()
	for _, kind := range []error{client.ErrInvalid, client.ErrUndecided, client.ErrUnavailable} {
		if errors.Is(err, kind) != (kind == want) {
			t.Errorf("got the error %v, want only %v", err, want)
		}
	}
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); unknown {
		t.Errorf("got an unknown outcome (%v), want %v", err, want)
	}
}

func expectUnknown(t *testing.T, err error) *client.UnknownOutcomeError {
	t.Helper()
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok || errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("got the error %v, want only an unknown outcome", err)
	}
	return unknown
}

func TestValuesAndKeysAreAnyBytes(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints)
	for _, value := range [][]byte{{}, {0, 0xff, '\n'}, bytes.Repeat([]byte{0xfe}, 64<<10)} {
		slot, key := strings.Repeat("é", 240)+freshSlot(), strings.Repeat("\xff", 128)
		if got, err := c.Propose(within(t, patience), slot, value, client.WithKey(key)); err != nil || !got.Won || !bytes.Equal(got.Value, value) {
			t.Errorf("proposing %d bytes: got %d, won %t, error %v", len(value), len(got.Value), got.Won, err)
		}
		if got, err := c.Read(within(t, patience), slot); err != nil || !bytes.Equal(got, value) {
			t.Errorf("reading %d bytes: got %d, error %v", len(value), len(got), err)
		}
	}
}

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	c, ctx, slot := connect(t, endpoints), within(t, patience), freshSlot()
	for _, name := range []string{"", "a\nb", "\xff", strings.Repeat("x", 513)} {
		_, err := c.Propose(ctx, name, nil)
		expectError(t, err, client.ErrInvalid)
		_, err = c.Wait(ctx, name)
		expectError(t, err, client.ErrInvalid)
	}
	_, err := c.Propose(ctx, slot, make([]byte, 64<<10+1))
	expectError(t, err, client.ErrInvalid)
	_, err = c.Propose(ctx, slot, nil, client.WithKey(strings.Repeat("k", 129)))
	expectError(t, err, client.ErrInvalid)
	_, err = c.Read(ctx, slot)
	expectError(t, err, client.ErrUndecided)

	for _, list := range [][]string{nil, {"localhost"}, {"http://localhost:7400"}} {
		_, err = client.New(list, client.WithCluster(clusterID))
		expectError(t, err, client.ErrInvalid)
	}
}

func TestOneOfFortyRivalsWins(t *testing.T) {
	t.Parallel()
	slot := freshSlot()
	var rivals sync.WaitGroup
	var winners atomic.Int32
	var told [40]string
	for i := range told {
		c := connect(t, endpoints)
		rivals.Go(func() {
			got, err := c.Propose(within(t, patience), slot, []byte(strconv.Itoa(i%2)))
			if told[i] = string(got.Value); err != nil {
				t.Error(err)
			} else if got.Won {
				winners.Add(1)
			}
		})
	}
	rivals.Wait()
	if all := strings.Join(told[:], ""); winners.Load() != 1 || all != strings.Repeat(told[0], len(told)) {
		t.Errorf("%d rivals won, and they were told %s", winners.Load(), all)
	}
}

func TestConcurrentCallersEachGetTheirOwnAnswer(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints)
	var callers sync.WaitGroup
	for range 500 {
		callers.Go(func() { mustWin(t, c, freshSlot()) })
	}
	callers.Wait()
}

func TestWaitEndsWithTheDecisionOrItsContext(t *testing.T) {
	t.Parallel()
	c, slot := connect(t, endpoints), freshSlot()
	told := make(chan string)
	go func() {
		value, err := c.Wait(within(t, patience), slot)
		if err != nil {
			t.Error(err)
		}
		told <- string(value)
	}()

	// A wait too short for even one read cannot say that the slot is undecided.
	var err error
	for limit := 100 * time.Millisecond; limit < patience; limit *= 2 {
		if _, err = c.Wait(within(t, limit), slot); !errors.Is(err, client.ErrUnavailable) {
			break
		}
	}
	if expectError(t, err, client.ErrUndecided); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v does not wrap the context's error", err)
	}

	mustWin(t, c, slot)
	if got := <-told; got != slot {
		t.Errorf("the waiter was told %q", got)
	}
}

func TestCloseEndsCalls(t *testing.T) {
	t.Parallel()
	c := connect(t, endpoints)
	mustWin(t, c, freshSlot())
	time.AfterFunc(50*time.Millisecond, func() { c.Close() })
	if _, err := c.Wait(within(t, patience), freshSlot()); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a wait ended with %v", err)
	}
	_, err := c.Propose(within(t, patience), freshSlot(), nil)
	expectError(t, err, client.ErrUnavailable)
}
