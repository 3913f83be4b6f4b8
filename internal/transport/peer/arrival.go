package peer

import (
	"errors"
	"sync"
	"time"
)

// A node turns a second process of a neighbour away only while it has a link with the first (linkedToNamesake). One
// whose link has just broken cannot tell an old machine from a restart, but the others still can. So a process takes
// its first link with a neighbour only while no other neighbour turns it away, or else when it is dialled, which shows
// that it is at its node's address.

// rebuffLasts is how long the word of a neighbour counts that has turned this process away, and has not answered since.
const rebuffLasts = time.Minute

// arrival is what the neighbours have said to a process that has had no link with any of them.
type arrival struct {
	mu      sync.Mutex
	ended   bool
	awaited map[uint32]bool // the neighbours whose first dial has yet to end
	heard   chan struct{}   // closed and nil once there are none
	rebuffs map[uint32]rebuff
}

type rebuff struct {
	cause error
	at    time.Time
}

// expect names the neighbours that are about to be dialled. Only the first call that names any has an effect.
func (a *arrival) expect(neighbours []uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || a.awaited != nil || len(neighbours) == 0 {
		return
	}
	a.awaited, a.heard, a.rebuffs = map[uint32]bool{}, make(chan struct{}), map[uint32]rebuff{}
	for _, node := range neighbours {
		a.awaited[node] = true
	}
}

// hear notes how a dial of a neighbour has ended. If others have yet to answer, it returns a channel that tells when they have.
func (a *arrival) hear(node uint32, err error) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended {
		return nil
	}
	if _, taken := errors.AsType[linkTaken](err); taken {
		a.rebuffs[node] = rebuff{err, time.Now()}
	} else if err == nil {
		delete(a.rebuffs, node)
	}
	if delete(a.awaited, node); len(a.awaited) == 0 {
		a.awaitNobody()
	}
	return a.heard
}

// judge takes the outcome of a dial of a neighbour, and says why the connection must not be used.
// It gives the neighbours that were dialled at the same time a Beat to answer.
func (a *arrival) judge(node uint32, err error) error {
	heard := a.hear(node, err)
	if err != nil {
		return err
	}
	if heard != nil {
		select {
		case <-heard:
		case <-time.After(Beat):
		}
	}
	if err := a.objection(); err != nil {
		return err
	}
	a.end()
	return nil
}

// objection returns the latest rebuff, if that still counts.
func (a *arrival) objection() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	latest := rebuff{at: time.Now().Add(-rebuffLasts)}
	for _, r := range a.rebuffs {
		if r.at.After(latest.at) {
			latest = r
		}
	}
	return latest.cause
}

// end lets the process take every link from now on.
func (a *arrival) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ended, a.rebuffs = true, nil
	a.awaitNobody()
}

func (a *arrival) awaitNobody() {
	if a.heard != nil {
		close(a.heard)
		a.heard = nil
	}
}
