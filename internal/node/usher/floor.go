package usher

import (
	"context"
	"sync"
	"time"
)

const (
	// stay is how long a claim holds up others if it does not leave. On the slowest disks that are allowed, it has won by then.
	stay = 1100 * time.Millisecond
	// maxNames bounds the memory. Further claims go on without being noted.
	maxNames = 1 << 17
)

// floor has the claims that are at work. Claims and names are hashes.
type floor struct {
	mu      sync.Mutex
	byClaim map[uint64]*party
	byName  map[uint64]*party
	queue   []*party // all that have entered within stay, in that order
}

type party struct {
	claim uint64
	names []uint64
	until time.Time
	left  chan struct{}
}

// enter notes a claim on all its names, or returns a claim that it must wait for, and the index of a name that both have.
// Copies of one claim do not wait for each other.
func (f *floor) enter(claim uint64, names []uint64, now time.Time) (ahead uint64, shared int, must bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.queue) > 0 && !now.Before(f.queue[0].until) {
		f.remove(f.queue[0])
		f.queue[0], f.queue = nil, f.queue[1:]
	}
	if f.byClaim[claim] != nil {
		return 0, 0, false
	}
	for i, name := range names {
		if p := f.byName[name]; p != nil {
			return p.claim, i, true
		}
	}
	if len(f.byName)+len(names) > maxNames || len(f.queue) >= maxNames {
		return 0, 0, false
	} else if f.byClaim == nil {
		f.byClaim, f.byName = map[uint64]*party{}, map[uint64]*party{}
	}
	p := &party{claim, names, now.Add(stay), make(chan struct{})}
	f.byClaim[claim], f.queue = p, append(f.queue, p)
	for _, name := range names {
		f.byName[name] = p
	}
	return 0, 0, false
}

func (f *floor) leave(claim uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.byClaim[claim]; p != nil {
		f.remove(p)
	}
}

func (f *floor) remove(p *party) {
	if f.byClaim[p.claim] != p {
		return
	}
	delete(f.byClaim, p.claim)
	for _, name := range p.names {
		delete(f.byName, name)
	}
	p.names = nil
	close(p.left)
}

// wait returns once a claim has left, or its time is up.
func (f *floor) wait(ctx context.Context, claim uint64) {
	f.mu.Lock()
	p := f.byClaim[claim]
	f.mu.Unlock()
	if p != nil {
		select {
		case <-p.left:
		case <-time.After(time.Until(p.until)):
		case <-ctx.Done():
		}
	}
}
