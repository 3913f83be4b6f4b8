package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// findTrims looks for the batch that each trim has kept: see [admin.Trims]. That is most often in one of the latest segments.
func (r Restore) findTrims(ctx context.Context, report Report) (admin.Trims, error) {
	trims := admin.TrimsAmong(join(report.sound).Retired)
	note := func(d admin.Decision) error {
		trims.Note(d.Slot)
		return ctx.Err()
	}
	for _, s := range slices.Backward(report.sound) {
		if len(trims.Wanting()) == 0 {
			break
		} else if err := r.parse(ctx, &s, note); err != nil {
			return nil, foundLate(fmt.Errorf("%s: %w", s.name(), err))
		}
	}
	wanting := trims.Wanting()
	for _, t := range report.tables {
		if slices.ContainsFunc(wanting, func(slot string) bool { return topology.GroupAmong(t.Tables.Groups, slot) == t.Group }) {
			if err := r.scan(ctx, &t, note); err != nil {
				return nil, foundLate(err)
			}
		}
	}
	return trims, nil
}

// restored returns the header of all segments together, with the trims that a restore applies.
func (r Report) restored() header {
	all := join(r.sound)
	all.Retired = r.trims.Cut(all.Retired)
	return all
}

// foundLate explains damage that shows only as a file is read whole.
func foundLate(err error) error {
	if !isDamage(err) {
		return err
	}
	return fmt.Errorf("%w: %w. Copy that file again. If no copy has it, --accept-damage restores all else", ErrDamaged, err)
}
