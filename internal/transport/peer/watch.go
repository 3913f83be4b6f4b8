package peer

import (
	"cmp"
	"slices"
	"time"
)

// Beat is how often links are checked, and idle neighbours exchange a frame.
const Beat = 250 * time.Millisecond

// Links to nodes other than neighbours close when idle, or the stalest first
// when there are too many, so that a node's cost does not grow with the cluster.
const (
	maxOnDemand = 256
	idleAfter   = 30 * time.Second
)

// watch gives every link its beat.
func (n *Network) watch() {
	ticker := time.NewTicker(Beat)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		remotes := n.all()
		for _, r := range remotes {
			for _, l := range r.links {
				l.beat()
			}
		}
		n.survey(remotes)
		n.evict(remotes)
	}
}

func (n *Network) evict(remotes []*remote) {
	remotes = slices.DeleteFunc(remotes, func(r *remote) bool { return r.links[Urgent].steady.Load() })
	if len(remotes) > maxOnDemand {
		slices.SortFunc(remotes, func(a, b *remote) int { return cmp.Compare(b.used.Load(), a.used.Load()) })
	}
	for rank, r := range remotes {
		if rank >= maxOnDemand || time.Duration(n.now()-instant(r.used.Load())) > idleAfter {
			n.forget(r)
		}
	}
}

func (n *Network) forget(r *remote) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r.links[Urgent].steady.Load() {
		return // Keep came in between
	}
	delete(n.remotes, r.id)
	if r.close(); r.state() == down {
		n.reports.changed(r.id, true)
	}
}
