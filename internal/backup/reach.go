package backup

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A retention step of release 0.2.0 may have reached only some groups, and the others keep the names without a date, such as
// 2027/01/ID. The feed does not say which, and a backup holds the decisions from before the step too. So for each loose span
// the backup asks the groups. Such a name is left out of a restore only if its own group was seen to have retired it.

// Reach says which groups were seen to have retired a span.
type Reach struct {
	Span stream.Span `json:"span"`
	// Groups has a byte for each of the cluster's groups, which is 1 for those.
	Groups []byte `json:"groups"`
}

const reachPatience, groupsAtOnce = 2 * time.Second, 32

// ReachIn returns a [Source.Reach] that asks a cluster.
func ReachIn(cluster *admin.Client) func(context.Context, stream.Span) []Reach {
	return func(ctx context.Context, loose stream.Span) []Reach {
		// The feed waits meanwhile. A stopped group is asked again when the feed next connects.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(reachPatience, cancel)
		defer silence.Stop()
		layout, err := cluster.Map(ctx)
		if err != nil {
			return nil
		}
		retired := make([][]stream.Span, len(layout.Groups))
		var asking errgroup.Group
		asking.SetLimit(groupsAtOnce)
		for _, group := range rand.Perm(len(retired)) {
			asking.Go(func() error {
				page, err := cluster.Export(ctx, uint32(group), loose.Prefix, loose.Prefix+string(utf8.MaxRune)) // after the decisions
				if retired[group] = page.Retired; err == nil {
					silence.Reset(reachPatience)
				}
				return err
			})
		}
		_ = asking.Wait() // a silent group shows nothing
		return reachOf(loose, retired)
	}
}

// reachOf takes what each group has retired. It keeps all that the loose span hides in a set, and its strict part does not.
func reachOf(loose stream.Span, retired [][]stream.Span) (found []Reach) {
	for group, spans := range retired {
		for _, span := range spans {
			if !loose.Includes(span.Span) || loose.Strict().Includes(span.Span) {
				continue
			}
			i := slices.IndexFunc(found, func(r Reach) bool { return r.Span == span })
			if i < 0 {
				i, found = len(found), append(found, Reach{span, make([]byte, len(retired))})
			}
			found[i].Groups[group] = 1
		}
	}
	return found
}

func (r Reach) has(group int) bool { return group < len(r.Groups) && r.Groups[group] == 1 }

func (r Reach) covers(other Reach) bool {
	for group := range other.Groups {
		if other.has(group) && !r.has(group) {
			return false
		}
	}
	return r.Span.Includes(other.Span.Span)
}

func (h *header) addReach(more ...Reach) {
	for _, r := range more {
		if !slices.ContainsFunc(h.Reach, func(known Reach) bool { return known.covers(r) }) {
			h.Reach = append(slices.DeleteFunc(h.Reach, r.covers), r)
		}
	}
}

// retiredNames returns the test for a name whose decision the cluster has deleted. A span that only release 0.2.0 has recorded has no
// Reach, and counts for all groups.
func (h header) retiredNames() func(slot string) bool {
	var everywhere *seal.Markers
	for _, span := range h.Retired {
		if slices.ContainsFunc(h.Reach, func(r Reach) bool { return r.Span == span }) {
			span.Span = span.Strict()
		}
		everywhere = everywhere.With(seal.Marker{Span: span.Span, Stage: inSet})
	}
	return func(slot string) bool {
		return everywhere.Stage(slot) == inSet || slices.ContainsFunc(h.Reach, func(r Reach) bool {
			return len(r.Groups) > 0 && r.Span.Contains(slot) && r.has(int(topology.GroupAmong(len(r.Groups), slot)))
		})
	}
}
