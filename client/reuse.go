package client

import "github.com/verdict-project/verdict/internal/transport/stream"

// A call is two thirds of what a proposal would leave to the caller's collector, so its memory is used again. If anything still
// pointed to it, a late reply could answer another call. So that is done only in the plainest case: its first attempt was answered,
// and its caller was waiting for nothing else. Then
//
//   - the reply has taken that attempt out of its link's pending and watched attempts, and its sending out of the queue;
//   - the call's end has taken it out of the timeouts, and has cut its other attempts loose, which have memory of their own;
//   - its beginning has taken it out of the arrivals;
//   - it has never been in a list that keeps calls after their end (call.listed).
//
// Every other call is left to the collector. journal/a-call-leaves-little-garbage.md has the gain.

// newCall returns a call that belongs to its caller until release.
func (c *lane) newCall(request stream.Call) *call {
	spare, _ := c.spares.Get().(*call)
	if spare == nil {
		spare = new(blankCall(make(signal, 1)))
	}
	spare.client, spare.request = c, request
	return spare
}

// release is the caller's last use of a call. It clears a reusable one without the lock, so the race detector reports any other user.
func (call *call) release() {
	if c := call.client; call.reusable {
		*call = blankCall(call.done)
		c.spares.Put(call)
	}
}

func blankCall(done signal) call { return call{done: done} }
