package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestOnlyACallThatHasMetNoOutageGetsItsGrace(t *testing.T) {
	const soon, extra, slow = 1500 * time.Millisecond, 350 * time.Millisecond, 1700 * time.Millisecond
	for name, story := range map[string]struct {
		first, then behaviour // of all nodes; they change after a second
		ends        time.Duration
		won         bool
	}{
		"slow disks":          {behaviour{sync: slow}, behaviour{sync: slow}, slow, true},
		"hung disks":          {behaviour{sync: time.Minute}, behaviour{sync: time.Minute}, soon + extra, false},
		"no majority":         {behaviour{refusal: stream.Unavailable}, behaviour{refusal: stream.Unavailable}, soon, false},
		"an outage that ends": {behaviour{refusal: stream.Unavailable}, behaviour{sync: time.Minute}, soon, false},
		"frozen nodes":        {ends: soon},
	} {
		synctest.Test(t, func(t *testing.T) {
			if story.first == (behaviour{}) {
				story.first.thaw = make(chan struct{})
				story.then = story.first
			}
			s := simulate(t, 5)
			s.set(story.first)
			time.AfterFunc(time.Second, func() { s.set(story.then) })
			ctx, cancel := context.WithTimeout(t.Context(), soon)
			defer cancel()
			began := time.Now()
			decision, err := s.Propose(stream.Grace{Context: ctx, Extra: extra}, "slot", nil)
			if took := time.Since(began); took != story.ends || decision.Won != story.won {
				t.Errorf("%s: the call ended after %v, with %+v and %v", name, took, decision, err)
			}
		})
	}
}
