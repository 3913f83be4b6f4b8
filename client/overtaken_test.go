package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The caller of the proxy is told that another is at work, so it has nothing to withdraw.
func TestACopyThatCouldStillClaimIsCancelledOnceAnotherHasLost(t *testing.T) {
	for answer, call := range map[string]func(*Client) error{
		`202 {"state":"in progress","fence":1}`: func(c *Client) error {
			_, err := c.RelayOnce(context.Background(), stream.OnceCall{Op: stream.OnceBegin, Name: "pay", Token: strings.Repeat("t", 32)})
			return err
		},
		`200 {"term":1,"held":true,"holder":"other"}`: func(c *Client) error {
			_, err := c.RelayLeader(context.Background(), stream.LeaderCall{Op: stream.LeaderCampaign, Name: "shard", Holder: "me", Token: strings.Repeat("t", 32), Lease: time.Hour})
			return err
		},
	} {
		var copies, held atomic.Int32
		withDialer(t, func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				r, err := http.ReadRequest(bufio.NewReader(far))
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				status, body, _ := strings.Cut(answer, " ")
				if r.URL.Path == stream.Path {
					status, body = "404", ""
				} else if copies.Add(1) == 1 {
					held.Add(1)
					defer held.Add(-1)
					_, _ = io.Copy(io.Discard, far)
				}
				fmt.Fprintf(far, "HTTP/1.0 %s\r\nVerdict-Cluster: %s\r\n\r\n%s", status, strings.Repeat("1", 32), body)
			}()
			return near, nil
		}, func(t *testing.T, c *Client) {
			began := time.Now()
			err := call(c)
			if synctest.Wait(); err != nil || held.Load() > 0 || time.Since(began) > 2*time.Second {
				t.Errorf("after %v, %s: %v, and %d of %d copies are still held", time.Since(began), answer, err, held.Load(), copies.Load())
			}
		})
	}
}

func TestARelayedBeginMayClaimOnlyTheRunThatComesNext(t *testing.T) {
	answers := map[string]string{"1": `{"state":"released","fence":2}`, "3": `{"state":"in progress","fence":3,"overdue":true}`, "4": `{"state":"in progress","fence":4}`}
	var bounds []string
	withAnswers(t, func(r *http.Request) (int, string) {
		bounds = append(bounds, r.Header.Get(stream.LastFenceHeader))
		return http.StatusOK, answers[r.Header.Get(stream.LastFenceHeader)]
	}, func(t *testing.T, c *Client) {
		answer, err := c.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceBegin, Name: "pay", Token: strings.Repeat("t", 32), TakeOverAfter: time.Minute})
		if err != nil || answer.Fence != 4 || strings.Join(bounds, " ") != "1 3 4" {
			t.Errorf("got %+v and %v, after copies for the runs %q", answer, err, bounds)
		}
	})
}

func TestARelayedBeginThatIsDeniedInDoubtHasAnUnknownOutcome(t *testing.T) {
	var copies atomic.Int32
	withAnswers(t, func(*http.Request) (int, string) {
		if copies.Add(1) == 1 {
			return http.StatusServiceUnavailable, `{"type":"urn:verdict:problem:unavailable"}`
		}
		return http.StatusForbidden, `{"type":"urn:verdict:problem:forbidden"}`
	}, func(t *testing.T, c *Client) {
		for _, want := range []bool{true, false} {
			_, err := c.RelayOnce(t.Context(), stream.OnceCall{Op: stream.OnceBegin, Name: "pay", Token: strings.Repeat("t", 32)})
			if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown != want || !errors.Is(err, ErrDenied) {
				t.Errorf("after %d copies: %v", copies.Load(), err)
			}
		}
	})
}

func TestACampaignMayWinOnlyTheTermThatComesNext(t *testing.T) {
	answers := map[string]string{"1": `{"term":2,"held":false}`, "3": `{"term":3,"held":false}`, "4": `{"term":4,"held":true,"token":"won"}`}
	for way, campaign := range map[string]func(context.Context, *Client) error{
		"relayed": func(ctx context.Context, c *Client) error {
			_, err := c.RelayLeader(ctx, stream.LeaderCall{Op: stream.LeaderCampaign, Name: "shard", Holder: "me", Token: strings.Repeat("t", 32), Lease: time.Hour})
			return err
		},
		"own": func(ctx context.Context, c *Client) error {
			_, err := c.Election("shard").Campaign(ctx, "me", time.Hour)
			return err
		},
	} {
		var bounds []string
		withAnswers(t, func(r *http.Request) (int, string) {
			if r.Method != http.MethodPost {
				return http.StatusNotFound, ""
			}
			bounds = append(bounds, r.Header.Get("Verdict-Before-Term"))
			return http.StatusOK, cmp.Or(answers[r.Header.Get("Verdict-Before-Term")], answers["4"])
		}, func(t *testing.T, c *Client) {
			if err := campaign(t.Context(), c); err != nil || strings.Join(bounds, " ") != "1 3 4" {
				t.Errorf("%s: got %v, after copies for the terms %q", way, err, bounds)
			}
		})
	}
}
