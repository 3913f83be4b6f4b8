package host

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// While a majority needs a starved node, a stand-in that has yet to earn its turn keeps new proposals back for a moment. In two phases and single
// messages they would be more than that node can follow, and the copy that earns the turn would queue behind them.

const (
	// Proposals are kept back until longestDeferral after the turn, and tried again in every deferralStep.
	longestDeferral, deferralStep = mesh.Patience, 10 * time.Millisecond
)

// deferred is the proposals that are kept back. Each holds a place of its node's admission, which bounds them.
type deferred struct {
	mu    sync.Mutex
	asks  []Ask
	timer mesh.Timer
}

// defers reports whether a request that has joined no run is kept back. The group must be entered.
func (g *group) defers(a *Ask) bool {
	if !a.Propose || !g.hasStarvedHolder() || !g.replica.CatchingUp() || time.Since(g.host.began)-g.standIns.turnedAt >= longestDeferral {
		return false
	}
	order := g.replica.Order(a.Slot)
	if home, _ := g.replica.Turns().Home(&order); home != g.replica.Seat() || !g.needsStarved() {
		return false
	}
	d := &g.host.deferred
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.asks = append(d.asks, *a); len(d.asks) == 1 {
		g.node.Timers.Set(&d.timer, deferralStep)
	}
	return true
}

// needsStarved reports whether the group has no majority without its starved holders.
func (g *group) needsStarved() bool {
	epoch, sound := g.replica.Epoch(), 0
	for _, incarnation := range epoch[:epoch.Size()] {
		if g.node.couldVote(incarnation.Holder) && !g.node.replicas.IsStarved(incarnation.Holder) {
			sound++
		}
	}
	return sound < paxos.Majority(epoch.Size())
}

func (h *host) askDeferred(out *mesh.Batch) {
	h.deferred.mu.Lock()
	asks := h.deferred.asks
	h.deferred.asks = nil
	h.deferred.mu.Unlock()
	h.node.replicas.AskAll(out, asks)
}
