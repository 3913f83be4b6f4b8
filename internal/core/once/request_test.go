package once

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// hungUp is a node whose caller has gone, so that each wait ends at once.
type hungUp struct {
	*replay
	waits int
}

func (h *hungUp) Gone() bool { return h.waits > 0 }

func (h *hungUp) Wait(string, silence.Duration) (chain.Slot, error) {
	if h.waits++; h.waits > 1 {
		return chain.Slot{}, errWaits
	}
	return chain.Slot{}, nil
}

func TestAWaitEndsWhenItsCallerHasGone(t *testing.T) {
	w := &world{slots: map[int]string{0: Record{Kind: Claim, Digest: mine, Fence: 1}.Encode()}}
	for _, op := range []Op{Look, Begin} {
		c := Call{Log: Log{Name: name}, ID: "caller0"}
		if a, err := c.Serve(&hungUp{replay: &replay{request: &request{}, world: w, live: true}}, Request{Op: op, Wait: 1000}); err != nil || a.State != Running {
			t.Errorf("got %+v, %v", a, err)
		}
	}
}
