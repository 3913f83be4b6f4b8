package model

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// The record of the founding has each node's first disk. Any disk that replaces it has another id.
const (
	recordedDisk replica.DiskID = 1
	laterDisk    replica.DiskID = 2
)

func (im *image) id() replica.DiskID {
	if im.replacement {
		return laterDisk
	}
	return recordedDisk
}

// permitAtStart gives every process a permit at once, even on a disk that was wiped. That is more than "verdict bootstrap"
// does, and must be harmless while some disk remembers the group. It also spares a search the states without permits.
func (n *node) permitAtStart() {
	if g := n.group; !g.AllEmptied || !g.Forming && !n.disk.durable.replacement {
		n.replica.Permit(recordedDisk)
	}
}

// offerFounding lets "verdict bootstrap" run at any moment, as often as it likes. Each machine may
// also be replaced by a new one, on which nothing shows that the node has run.
func (n *node) offerFounding(offer offer) {
	if !n.group.AllEmptied {
		return
	}
	if !n.replica.Header().Joined && !n.replica.Permitted() {
		offer("take the permit for the recorded disk", "", func(*check.Env) { n.replica.Permit(recordedDisk) })
	}
	if !n.disk.durable.replacement {
		offer("move to a new machine, with an empty disk", newMachines, func(env *check.Env) {
			env.Observe(doomed{})
			n.disk.durable = image{replacement: true}
			n.restart(replica.Current)
		})
	}
}
