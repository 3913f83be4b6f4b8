package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// drive runs the test peak on a store that takes 100 ms for a call, under a fake clock.
func drive(t *testing.T, put putFunc) (r run) {
	synctest.Test(t, func(t *testing.T) {
		r = newDriver(func(ctx context.Context, name string, value []byte) ([]byte, error) {
			time.Sleep(100 * time.Millisecond)
			return put(ctx, name, value)
		}, trial{Test: testPeak}, 50*time.Millisecond, 200*time.Millisecond).run(t.Context())
	})
	return r
}

func TestASoundStorePasses(t *testing.T) {
	var slots sync.Map
	r := drive(t, func(_ context.Context, name string, value []byte) ([]byte, error) {
		winner, _ := slots.LoadOrStore(name, value)
		return winner.([]byte), nil
	})
	if r.Wrong != 0 || r.Missed != 0 || r.PerSecond != 10*callers || r.P99 != 100 {
		t.Errorf("%+v", r)
	}
}

func TestAStoreThatLetsAllWinIsCaught(t *testing.T) {
	r := drive(t, func(_ context.Context, _ string, value []byte) ([]byte, error) { return value, nil })
	if want := int64(3*callers + auditRaces); r.Wrong != want {
		t.Errorf("%d wrong answers, want %d", r.Wrong, want)
	}
}

func TestAStallCountsFromWhenEachCallWasDue(t *testing.T) {
	d := newDriver(nil, trial{testLatency, 100}, 0, time.Second)
	d.began = d.began.Add(-time.Second) // so that every name is due
	var all []outcome
	for next, n := d.paced(), 0; n < 100; n++ {
		o, _ := next()
		o.done = 2 * time.Second
		all = append(all, o)
	}
	if r := d.summarise(all); r.P50 != 1500 || r.Longest != 2000 || r.Gap != 2000 || r.PerSecond != 0 {
		t.Errorf("%+v", r)
	}
}

type fakeSender struct{ err error }

func (f fakeSender) send(context.Context, []*call) error { return f.err }
func (fakeSender) close()                                {}

func TestAPoolReplacesABrokenConnection(t *testing.T) {
	conns := []fakeSender{{io.EOF}, {}}
	put := pool(t.Context(), 1, 1, func() (next sender, _ error) { next, conns = conns[0], conns[1:]; return next, nil })
	for _, want := range []error{io.EOF, nil} {
		if _, err := put(t.Context(), "name", nil); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestValkeyAnswersOnlyAfterThreeFlushes(t *testing.T) {
	const won, lost, three, two = "$-1\r\n", "$3\r\nold\r\n", ":2\r\n*2\r\n:1\r\n:2\r\n", ":2\r\n*2\r\n:1\r\n:1\r\n"
	for replies, want := range map[string]string{
		won + three: "new", won + two: "", won: "", "-LOADING\r\n": "",
		lost + three + "+OK\r\n" + three: "old", lost + three + "+OK\r\n" + two: "",
	} {
		one := &call{name: "name", value: []byte("new")}
		err := newValkeyConn(struct {
			io.ReadCloser
			io.Writer
		}{io.NopCloser(strings.NewReader(replies)), io.Discard}).send(t.Context(), []*call{one})
		if (err != nil) != (want == "") || err == nil && !slices.Equal(one.winner, []byte(want)) {
			t.Errorf("after %q the winner is %q, with %v; want %q", replies, one.winner, err, want)
		}
	}
}
