package server

import (
	"context"
	"fmt"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/claim"
)

// withMissingHolders adds [claim.MissingHolders] to a page of an export.
func (a *api) withMissingHolders(ctx context.Context, prefix, after string, page []admin.Decision) ([]admin.Decision, error) {
	slots := make([]string, len(page))
	for i, d := range page {
		slots[i] = d.Slot
	}
	missing, err := claim.MissingHolders(a.node.ClaimSlots(ctx, func() {}), prefix, after, slots)
	if err != nil {
		return nil, fmt.Errorf("the holders of claimed names cannot be read: %w", err)
	} else if len(missing) == 0 {
		return page, nil
	}
	var whole []admin.Decision
	for _, d := range page {
		if op, lacks := missing[d.Slot]; lacks {
			holder := d
			holder.Slot, holder.Value = op.Slot, op.Value
			whole = append(whole, holder)
		}
		whole = append(whole, d)
	}
	return whole, nil
}
