package backup

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
)

// findLateClaims looks for the claims of which the backup has only a part. Its time is later than every table, so they were won in segments.
// A damaged backup may lack a part of any claim, and keeps all that it has.
func (r Restore) findLateClaims(ctx context.Context, report Report) (late admin.LateClaims, _ error) {
	if report.broken {
		return late, nil
	}
	var parts claim.Parts
	var mu sync.Mutex
	pass := func(tables []table, visit func(d admin.Decision, place int)) error {
		locked := func(d admin.Decision, place int) {
			mu.Lock()
			defer mu.Unlock()
			visit(d, place)
		}
		reading, ctx := errgroup.WithContext(ctx)
		reading.SetLimit(tablesAtOnce())
		for i, s := range report.sound {
			if s.hasClaims || s.checked {
				reading.Go(func() error { return r.claimsIn(ctx, &s, func(d admin.Decision) { locked(d, i) }) })
			}
		}
		for _, t := range tables {
			reading.Go(func() error {
				return r.scan(ctx, &t, func(d admin.Decision) error {
					if isOfClaim(d.Slot) {
						locked(d, 0)
					}
					return ctx.Err()
				})
			})
		}
		return foundLate(reading.Wait())
	}
	if err := pass(nil, func(d admin.Decision, _ int) { parts.Count(d.Slot, d.Value) }); err != nil || !parts.InDoubt() {
		return late, err
	}
	err := pass(report.tables, func(d admin.Decision, place int) {
		parts.Gather(d.Slot, d.Value, admin.OriginOf(d, report.Cluster, "", place))
	})
	return admin.LateClaimsAmong(&parts, join(report.sound).Retired), err
}

func isOfClaim(slot string) bool { return strings.Contains(slot, chain.ClaimTag) }

func (f Folder) claimsIn(ctx context.Context, s *segment, visit func(admin.Decision)) error {
	err := f.readLines(ctx, s, func(from io.Reader) error {
		lines := bufio.NewScanner(from)
		for lines.Buffer(nil, admin.MaxBatchBytes); lines.Scan(); {
			if d, may := admin.ClaimIn(lines.Bytes()); may {
				visit(d)
			}
		}
		return lines.Err()
	})
	if err != nil {
		return fmt.Errorf("%s: %w", s.name(), err)
	}
	return nil
}

// settled returns how many segments a later run need not load again. That run may have the rest of a claim which this one leaves out.
func (r Report) settled() int {
	count := r.unbroken
	for _, part := range r.late.Parts {
		count = min(count, part.Place)
	}
	return count
}
