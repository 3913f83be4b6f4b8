package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// When a call gives up.

const (
	// minorityDeadline replaces pace.Deadline where no majority is known to vote. That is when every
	// client connects at once, and a request may have spent a second in the port already.
	minorityDeadline = 500 * time.Millisecond
	// slowDiskDeadline replaces it while flushes do end, but are too slow for two phases by then.
	// The answer is most likely on its way, and worth nearly all of the time that is promised.
	slowDiskDeadline     = 1850 * time.Millisecond
	slowFlush, hungFlush = 350 * time.Millisecond, time.Second
)

// outlook is what a node knows of a call's chances.
type outlook struct {
	member   bool               // the node runs a replica of the call's group
	own      host.ReplicaStatus // of that replica
	size     int                // of the group
	opened   bool               // the node's store is
	flush    time.Duration      // of the node's disk
	triedAll bool
}

func (c *call) outlook() outlook {
	replicas := c.node.replicas
	o := outlook{size: c.route.Size, opened: replicas.Opened(), flush: replicas.FlushTime()}
	o.own, o.member = replicas.StatusOf(c.route.Group)
	c.mu.Lock()
	defer c.mu.Unlock()
	o.triedAll = c.lapped
	return o
}

// hopeless reports whether the call has had its time, and if so tells the door.
func (c *call) hopeless(now time.Time) bool {
	age := now.Sub(c.began)
	if age < minorityDeadline {
		return false
	}
	o := c.outlook()
	if age < o.deadline() {
		return false
	}
	if o.deadline() == minorityDeadline {
		c.node.unserved.add(1)
	}
	c.node.door.TimedOut(o.votes())
	return true
}

// deadline returns the age at which the call is given up.
func (o outlook) deadline() time.Duration {
	switch {
	case o.inMinority() && (o.member || o.triedAll):
		return minorityDeadline
	case o.votes() && slowFlush < o.flush && o.flush < hungFlush:
		return slowDiskDeadline
	}
	return pace.Deadline
}

// votes reports whether the node's replica votes with a majority. If not, its disk tells nothing of the call.
func (o outlook) votes() bool { return o.member && o.own.Trouble == "" }

// inMinority reports whether the node should know of a majority, and does not. That leaves
// out an heir, which may not have heard from the others yet, and a node outside the group.
func (o outlook) inMinority() bool {
	if !o.member {
		return !o.opened
	}
	return !o.own.Heir && o.own.Voters < paxos.Majority(o.size)
}
