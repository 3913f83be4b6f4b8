package peer

import (
	"cmp"
	"errors"
	"sync"
	"time"
)

// A node turns a second process of a neighbour away only while it has a link with the first (linkedToNamesake). One
// whose link has just broken cannot tell an old machine from a restart, but the others still can. So while any neighbour
// turns a process away, that process opens no link with another. It still takes those that dial it, as all do if it is at its
// node's address. No link proves more than that, since old machines may dial each other.

// The word of a neighbour that has fallen silent counts for as long as it had been repeated, within these bounds. So it soon
// lapses for a node that has restarted, and has only met its own last connection.
const shortestRebuff, longestRebuff = 2 * time.Second, time.Minute

// arrival is what the neighbours have said to this process's dials.
type arrival struct {
	mu      sync.Mutex
	dialled bool            // by anybody, so that a neighbour may have its link already
	awaited map[uint32]bool // the neighbours whose first dial has yet to end
	heard   chan struct{}   // closed and nil once there are none
	rebuffs map[uint32]rebuff
}

type rebuff struct {
	cause       error
	first, last time.Time
}

func (r rebuff) counts() bool {
	return time.Since(r.last) < min(max(r.last.Sub(r.first), shortestRebuff), longestRebuff)
}

// expect names the neighbours that are about to be dialled. Only the first call that names any has an effect.
func (a *arrival) expect(neighbours []uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.awaited != nil || len(neighbours) == 0 {
		return
	}
	a.awaited, a.rebuffs = map[uint32]bool{}, map[uint32]rebuff{}
	if !a.dialled {
		a.heard = make(chan struct{})
	}
	for _, node := range neighbours {
		a.awaited[node] = true
	}
}

// hear notes how a dial of a neighbour has ended. If others have yet to answer, it returns a channel that tells when they have.
func (a *arrival) hear(node uint32, err error) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, taken := errors.AsType[linkTaken](err); taken {
		a.rebuffs[node] = rebuff{err, cmp.Or(a.rebuffs[node].first, time.Now()), time.Now()}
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
	return a.objection()
}

// objection ends the wait for first answers, and returns any rebuff that still counts.
func (a *arrival) objection() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaitNobody()
	for _, r := range a.rebuffs {
		if r.counts() {
			return r.cause
		}
	}
	return nil
}

// dialledBy notes that a node has dialled this process, and so turns it away no more.
func (a *arrival) dialledBy(node uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dialled = true
	delete(a.rebuffs, node)
	a.awaitNobody()
}

func (a *arrival) awaitNobody() {
	if a.heard != nil {
		close(a.heard)
		a.heard = nil
	}
}
