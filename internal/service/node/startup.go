package node

import (
	"context"
	"time"
)

// While a node's port is closed, a client is refused at once and goes elsewhere. On an open one its
// handshake takes the processor from work that the whole group may be waiting for. These
// say when a node that starts should open it.

const (
	// useProbe is how long one read may take to show that the others can answer.
	useProbe = 250 * time.Millisecond
	// headStart is the most time that catching up gets to itself. A long copy goes on among the calls.
	headStart     = time.Second
	headStartPoll = 20 * time.Millisecond
)

// AwaitUse returns once the node could be of use to a client, or ctx ends: when its store
// has opened, or the other nodes have answered a read without it.
func (n *Node) AwaitUse(ctx context.Context) {
	for !n.replicas.Opened() && ctx.Err() == nil {
		try, cancel := context.WithTimeout(ctx, useProbe)
		_, err := n.decided(try, randomKey())
		cancel()
		if err == nil {
			return
		}
	}
}

// AwaitCatchUp returns once the replicas have copied what they missed, or have had their head start, or ctx ends.
func (n *Node) AwaitCatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, headStart)
	defer cancel()
	for !n.replicas.CaughtUp() && ctx.Err() == nil {
		time.Sleep(headStartPoll)
	}
}
