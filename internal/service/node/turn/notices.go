package turn

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxNoticeDelay is how long a notice may wait for a write that will carry it. It is
	// well under the least time after which a replica that has voted asks again.
	maxNoticeDelay = 2 * time.Millisecond
	// quietGap between notices shows traffic so light that no such write would come.
	quietGap = 5 * time.Millisecond
)

// notices keeps track of the peers for which nothing but notices is queued. A notice tells
// the other seats a decision that its proposer has heard already. It is a third of all
// messages, and on a busy node the next request to that peer is a millisecond away.
type notices struct {
	mu      sync.Mutex
	last    time.Duration // when a turn last had any
	waiting []uint32
	timer   *time.Timer // runs while any peer waits
}

// postpone takes t's notices, or on a quiet node has them written with the rest.
func (n *notices) postpone(t *Turn, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	quiet := now-n.last > quietGap
	n.last = now
	if quiet {
		t.peers = union(t.peers, t.notified...)
		return
	}
	if len(n.waiting) == 0 {
		n.timer.Reset(maxNoticeDelay)
	}
	n.waiting = union(n.waiting, t.notified...)
}

// carried says that all that is queued for some peers is about to be written.
func (n *notices) carried(peers []uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.waiting) == 0 {
		return
	}
	if n.waiting = slices.DeleteFunc(n.waiting, func(to uint32) bool { return slices.Contains(peers, to) }); len(n.waiting) == 0 {
		n.timer.Stop()
	}
}

// takeOverdue has t write to the peers that still wait.
func (n *notices) takeOverdue(t *Turn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	t.peers, n.waiting = union(t.peers, n.waiting...), n.waiting[:0]
}

// union adds to a small set of peers.
func union(set []uint32, peers ...uint32) []uint32 {
	for _, peer := range peers {
		if !slices.Contains(set, peer) {
			set = append(set, peer)
		}
	}
	return set
}
