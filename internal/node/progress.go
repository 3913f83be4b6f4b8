package node

import (
	"time"
)

// reportInterval is how often the progress of catching up is logged.
const reportInterval = 2 * time.Second

// reporter logs how catching up is going, until it is done.
type reporter struct {
	host    *host
	last    time.Time
	waiting bool
}

func (r *reporter) update(now time.Time) {
	if now.Sub(r.last) < reportInterval {
		return
	}
	first, log := r.last.IsZero(), r.host.node.Log
	r.last = now
	groups, waiting := r.host.all(), []*group(nil)
	for _, g := range groups {
		if g.enter() {
			if !g.replica.Voting() && !g.replica.Retired() {
				waiting = append(waiting, g)
			}
			g.mu.Unlock()
		}
	}
	copied := r.host.repair.copied.Load()
	if len(waiting) > 0 && !first {
		s, _ := waiting[0].status()
		log.Warn("catching up", "voting", len(groups)-len(waiting), "replicas", len(groups),
			"records_copied", copied, "group", s.Group, "because", s.Trouble)
	} else if len(waiting) == 0 && r.waiting {
		log.Info("every replica votes", "replicas", len(groups), "records_copied", copied)
	}
	r.waiting = len(waiting) > 0
}
