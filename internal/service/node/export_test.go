package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node/admission"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// Waiting returns how many reads wait.
func (n *Node) Waiting() int {
	n.watches.mu.Lock()
	defer n.watches.mu.Unlock()
	return n.watches.waiting
}

// Crowd stands in for many reads that wait, without the cost of their goroutines.
func (n *Node) Crowd(reads int) {
	n.watches.mu.Lock()
	defer n.watches.mu.Unlock()
	n.watches.waiting += reads
}

// Reaches reports whether the link to another node is up.
func (n *Node) Reaches(id uint32) bool { return n.up(id) }

// SuspectsAny reports whether calls try some node last, for having let one down.
func (n *Node) SuspectsAny() bool {
	for range n.suspected.Range {
		return true
	}
	return false
}

// Excuse makes it seem that the calls in flight are held up, together with a later proposal.
func (n *Node) Excuse() { n.pace.Wait(true, time.Now()) }

// PretendTLS makes the node think that its clients' connections are dear.
func (n *Node) PretendTLS() { n.cfg.Guard = new(access.Guard) }

// PretendServed makes the node think that one of its groups answers all the time.
func (n *Node) PretendServed() { n.unserved.servedAt.Store(int64(pace.Now() + time.Hour)) }

// HasRoomFor reports whether the door would let so many more calls in.
func (n *Node) HasRoomFor(calls int) bool {
	for range calls {
		if !n.door.Admit(admission.Call{}, time.Now()) {
			return false
		}
		defer n.door.Release(admission.Call{}, 0)
	}
	return true
}

// Candidates returns the nodes that a read of the slot would ask, in one lap.
func (n *Node) Candidates(slot string) (ids []uint32) {
	c := &call{node: n, route: n.Map().Locate(slot)}
	for id, ok := c.choose(); ok; id, ok = c.choose() {
		ids = append(ids, id)
	}
	return ids
}

// FillDoor has the node shed every call, until the function that it returns is called.
func (n *Node) FillDoor() (empty func()) {
	for range 1 << 14 {
		n.door.TimedOut(true) // or strain might end the filling, and then pass
	}
	calls := 0
	for n.door.Admit(admission.Call{}, time.Now()) {
		calls++
	}
	return func() {
		n.door.TimedOut(false)
		for range calls {
			n.door.Release(admission.Call{}, 0)
		}
	}
}

// Strain returns what the door goes by.
func (n *Node) Strain() time.Duration { return n.strain() }
