package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// inAnOutage tells a story of a client that reaches no node.
func inAnOutage(t *testing.T, story func(t *testing.T, c *Client)) {
	withDialer(t, func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }, story)
}

// withAnswers tells a story of a client whose nodes give each request the status and the body that answer returns.
func withAnswers(t *testing.T, answer func(*http.Request) (int, string), story func(t *testing.T, c *Client)) {
	withDialer(t, func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				_, _ = io.Copy(io.Discard, r.Body)
				status, body := http.StatusNotFound, "" // as the proxy answers a ping
				if r.URL.Path != stream.Path {
					status, body = answer(r)
				}
				fmt.Fprintf(far, "HTTP/1.0 %d\r\nVerdict-Cluster: %s\r\n\r\n%s", status, strings.Repeat("1", 32), body)
			}
		}()
		return near, nil
	}, story)
}

func withDialer(t *testing.T, dial func(context.Context, string, string) (net.Conn, error), story func(t *testing.T, c *Client)) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New([]string{"a:1", "b:1"}, WithCluster(strings.Repeat("1", 32)), WithDialer(dial))
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Minute) // for the dials to end
		defer c.Close()
		story(t, c)
	})
}

func TestOnceKeepsTryingUntilItsCallersDeadline(t *testing.T) {
	inAnOutage(t, func(t *testing.T, c *Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*DefaultTimeout)
		defer cancel()
		if _, err := c.Once(ctx, "payment", nil, nil); ctx.Err() == nil {
			t.Errorf("it gave up early: %v", err)
		}
	})
}

func TestInAnOutageTheEndsOfRunsDoNotTimeOutOneAfterAnother(t *testing.T) {
	inAnOutage(t, func(t *testing.T, c *Client) {
		var ends sync.WaitGroup
		began, end := time.Now(), stream.OnceCall{Op: stream.OnceEnd, Name: "job", Body: strings.Repeat("v", 65000)}
		for range 20 {
			ends.Go(func() {
				if _, err := c.endRun(t.Context(), end); !errors.Is(err, ErrUnavailable) {
					t.Errorf("an end gives %v", err)
				}
			})
		}
		ends.Wait()
		atMost(t, "the time of all ends", time.Since(began), 2*DefaultTimeout)
	})
}

func TestAnEndThatIsShedOutlastsItsTimeoutButNotForEver(t *testing.T) {
	shed := func(*http.Request) (int, string) {
		return http.StatusTooManyRequests, `{"type":"urn:verdict:problem:overloaded"}`
	}
	withAnswers(t, shed, func(t *testing.T, c *Client) {
		began := time.Now()
		_, err := c.endRun(t.Context(), stream.OnceCall{Op: stream.OnceEnd, Name: "job"})
		if took := time.Since(began); !errors.Is(err, ErrOverloaded) || took != time.Minute {
			t.Errorf("it gave up after %v: %v", took, err)
		}
	})
}

// They take longer in all than an end's timeout, so none may go out of turn merely for having waited.
func TestEndsTakeTurnsWhileTheyAreAnswered(t *testing.T) {
	var open atomic.Int32
	withAnswers(t, func(*http.Request) (int, string) {
		if open.Add(1) > 2 {
			t.Error("over 128 KiB of ends are in flight")
		}
		time.Sleep(time.Second)
		open.Add(-1)
		return http.StatusCreated, `{"state":"succeeded","fence":1}`
	}, func(t *testing.T, c *Client) {
		var ends sync.WaitGroup
		began, end := time.Now(), stream.OnceCall{Op: stream.OnceEnd, Name: "job", Body: strings.Repeat("v", 65000)}
		for range 60 {
			ends.Go(func() {
				if _, err := c.endRun(t.Context(), end); err != nil {
					t.Error(err)
				}
			})
		}
		ends.Wait()
		atMost(t, "the time of all ends", time.Since(began), 30*time.Second)
	})
}

// Otherwise a surge's actions would run faster than their results are recorded.
func TestTheWindowOfEndsGrowsWithTheirPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, takes = 20_000, 200 * time.Millisecond
		var ends sync.WaitGroup
		w, began := new(endWindow), time.Now()
		for range count {
			ends.Go(func() {
				w.enter(t.Context(), endBytes)
				time.Sleep(takes)
				w.noteRecorded(endBytes)
				w.leave(endBytes)
			})
		}
		ends.Wait()
		atMost(t, "the time of all ends, which is 16 s in the least window", time.Since(began), 3*time.Second)
		time.Sleep(5 * time.Second)
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if !w.enter(soon, endWindowBytes) || w.enter(soon, endBytes) {
			t.Error("the window is not the least one again")
		}
	})
}

func TestACallThatHasNoRunYetSendsOneBeatAtATime(t *testing.T) {
	var beats atomic.Int32
	withAnswers(t, func(r *http.Request) (int, string) {
		if strings.HasPrefix(r.URL.Path, stream.HeartbeatsPath) {
			beats.Add(1)
		}
		time.Sleep(2 * time.Second)
		return http.StatusServiceUnavailable, `{"type":"urn:verdict:problem:not-begun"}`
	}, func(t *testing.T, c *Client) {
		_, err := c.Once(t.Context(), "job", nil, func(context.Context, int) ([]byte, error) { return nil, nil }, WithLease(3*time.Second))
		if !errors.Is(err, ErrUnavailable) {
			t.Error(err)
		}
		atMost(t, "the beats in 10 s, with their hedges", int(beats.Load()), 25)
	})
}
