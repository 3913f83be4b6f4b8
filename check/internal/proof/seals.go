package proof

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// checkSeal checks that the views of a seal begin where those of the box do, that
// they have no exits and hold all their own messages, and that the monitor accepts
// their events in any order.
func (p *Proof) checkSeal(id uint32, seal []uint32) *Flaw {
	if _, f := p.spare(seal); f != nil {
		return f
	}
	var others []local.Output
	for node, view := range seal {
		v := p.Views[view]
		if own := p.Views[p.views(id)[node]]; !slices.Equal(v.Roots, own.Roots) || !own.Inbox.Within(v.Inbox) || len(v.Exits) > 0 {
			return flaw(nil, "the seal of state %d does not cover %s", id, p.Graph.System.Nodes[node])
		}
		for _, o := range v.Muted {
			if info := p.Graph.Output(o); info.Kind != local.Message {
				others = append(others, o)
			} else if to := seal[info.Message.To]; !p.Views[to].Inbox.Has(uint32(info.Input)) {
				return flaw([]uint32{to}, "the seal of state %d leaves out the message after %s", id, p.describe(o))
			}
		}
	}
	const mostMonitors = 1000
	monitors := []local.Monitor{p.monitor(id)}
	for at := 0; at < len(monitors); at++ {
		for _, o := range others {
			next, violation := p.Graph.Judge(monitors[at], o)
			if violation != nil {
				return flaw(nil, "a step in the seal of state %d breaks %v", id, violation)
			} else if at == mostMonitors {
				return flaw(nil, "the monitor has too many states in the seal of state %d", id)
			} else if !slices.Contains(monitors, next) {
				monitors = append(monitors, next)
			}
		}
	}
	return nil
}
