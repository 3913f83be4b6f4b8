package server

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// checkImportedChains refuses the slots of a chain that has gone another way in this cluster. To leave out only those in conflict
// would put the end of one chain after the beginning of another. An export has the batches in order, so the import stops before that end.
func (a *api) checkImportedChains(ctx context.Context, decisions []admin.Decision) *problem.Problem {
	layout, byChain, some := a.node.Map(), map[string][]admin.Decision{}, false
	for _, d := range decisions {
		if name, ofChain := chain.Of(d.Slot); ofChain {
			if some = true; !strings.Contains(d.Slot, chain.ClaimTag) { // a name's holder is one slot, which no import overwrites
				byChain[name] = append(byChain[name], d)
			}
		}
	}
	if err := layout.Needs(topology.ChainLevel); err != nil && some {
		return problem.Unavailable.Because("a slot is one of a chain or of a claim, so nothing in this batch was proposed: %v", err)
	} else if layout.Restore.Stage == topology.RestoreLoading { // one backup, into a cluster that no client has reached
		return nil
	}
	checking, ctx := errgroup.WithContext(ctx)
	checking.SetLimit(maxImporting)
	for name, slots := range byChain {
		checking.Go(func() error {
			here, err := a.node.Chains().Find(ctx, name)
			if err != nil && !errors.Is(err, chain.ErrRetired) && !errors.Is(err, chain.ErrDamaged) { // a restore applies its trims first
				return problem.Unavailable.Because("chain %q: %v; it is safe to send the same decisions again", name, err)
			} else if slices.ContainsFunc(slots, func(d admin.Decision) bool { return !here.Fits(d.Slot, d.Value) }) {
				return problem.BadRequest.Because("the chain %q has other entries in this cluster, or its lines are damaged, so numbers could repeat; "+
					"take that chain's lines, and the export's header and trailer, out of the input. Nothing in this batch was proposed", name)
			}
			return nil
		})
	}
	p, _ := errors.AsType[*problem.Problem](checking.Wait())
	return p
}
