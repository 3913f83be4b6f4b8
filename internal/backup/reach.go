package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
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
	// Heard is set if Groups are instead those that have said what they have retired of the span.
	Heard bool `json:"heard,omitempty"`
}

const reachPatience, groupsAtOnce = 2 * time.Second, 32

// ReachIn returns a [Source.Reach] that asks a cluster.
func ReachIn(cluster *admin.Client) func(context.Context, stream.Span) ([]Reach, error) {
	return func(ctx context.Context, loose stream.Span) ([]Reach, error) {
		// The feed waits meanwhile.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(reachPatience, cancel)
		defer silence.Stop()
		layout, err := cluster.Map(ctx)
		if err != nil {
			return nil, err
		}
		retired := make([][]stream.Span, len(layout.Groups))
		heard := Reach{loose, make([]byte, len(retired)), true}
		var asking errgroup.Group
		asking.SetLimit(groupsAtOnce)
		for _, group := range rand.Perm(len(retired)) {
			asking.Go(func() error {
				page, err := cluster.Export(ctx, uint32(group), loose.Prefix, loose.Prefix+string(utf8.MaxRune)) // after the decisions
				if retired[group] = page.Retired; err == nil {
					heard.Groups[group] = 1
					silence.Reset(reachPatience)
				}
				return err
			})
		}
		err = asking.Wait()
		return append(reachOf(loose, retired), heard), err
	}
}

// askReach returns what to record with some events. Until every group has answered, it takes "complete" out of them.
func (r *recorder) askReach(ctx context.Context, events []stream.Event) (reach []Reach) {
	due := false
	for _, e := range events {
		if due = due || !e.Complete.IsZero(); e.Kind == stream.RetiredEvent && e.Retired.IsLoose() {
			reach, due = append(reach, Reach{Span: *e.Retired}), true
			r.unsure = stream.SpansOf(setOf(append(r.unsure, *e.Retired)))
		}
	}
	if !due {
		return nil
	}
	r.unsure = slices.DeleteFunc(r.unsure, func(span stream.Span) bool {
		found, err := r.Reach(ctx, span)
		if reach = append(reach, found...); err != nil {
			r.Waiting(fmt.Sprintf("not every group has said whether it has retired %v", span))
		}
		return err == nil
	})
	for i := 0; i < len(events) && len(r.unsure) > 0; i++ {
		events[i].Complete = time.Time{}
	}
	return reach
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
				i, found = len(found), append(found, Reach{Span: span, Groups: make([]byte, len(retired))})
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
	return r.Heard == other.Heard && r.Span.Includes(other.Span.Span)
}

func (h *header) addReach(more ...Reach) {
	for _, r := range more {
		if !slices.ContainsFunc(h.Reach, func(known Reach) bool { return known.covers(r) }) {
			h.Reach = append(slices.DeleteFunc(h.Reach, r.covers), r)
		}
	}
}

// unasked returns the loose spans that release 0.2.0 has recorded, which asked no group.
func (h header) unasked() []stream.Span {
	return append(slices.DeleteFunc(slices.Clone(h.Retired), func(span stream.Span) bool {
		return !span.IsLoose() || slices.ContainsFunc(h.Reach, func(r Reach) bool { return r.Span.Includes(span.Span) })
	}), h.Unasked...)
}

// says reports whether a name's group was seen to have retired it or, with heard, has said what it has retired there.
func (h header) says(slot string, heard bool) bool {
	return slices.ContainsFunc(h.Reach, func(r Reach) bool {
		return r.Heard == heard && len(r.Groups) > 0 && r.Span.Contains(slot) && r.has(int(topology.GroupAmong(len(r.Groups), slot)))
	})
}

// retiredNames returns the test for a name whose decision the cluster is known to have deleted.
func (h header) retiredNames() func(slot string) bool {
	var everywhere *seal.Markers
	for _, span := range h.Retired {
		everywhere = everywhere.With(seal.Marker{Span: span.Strict(), Stage: inSet})
	}
	ordered, noted := setOf(h.Ordered), setOf(h.Retired)
	return func(slot string) bool {
		if ordered.Stage(slot) == inSet && noted.Stage(slot) == inSet { // without the feed's marker, the slot could be won again
			return true
		}
		return everywhere.Stage(slot) == inSet || h.says(slot, false)
	}
}

// doubts returns the test for a name that needs the operator's choice, unless it is retired. That is nil if no name can.
func (h header) doubts() func(slot string) error {
	unasked := h.unasked()
	hidden := slices.DeleteFunc(slices.Clone(h.Retired), func(step stream.Span) bool {
		return !step.IsLoose() || !slices.ContainsFunc(h.Sealed, func(sealed stream.Span) bool { return retention.Hides(sealed, step) })
	})
	if len(unasked)+len(hidden) == 0 {
		return nil
	}
	return func(slot string) error {
		holds := func(step stream.Span) bool { return step.Contains(slot) }
		if i := slices.IndexFunc(hidden, holds); i >= 0 {
			return admin.HiddenStep(hidden[i])
		} else if i := slices.IndexFunc(unasked, holds); i >= 0 && !h.says(slot, true) {
			return fmt.Errorf("release 0.2.0 has recorded a retention step for %v, but not which groups it reached, so %q and other names without a date may be deleted or live. "+
				"If the old cluster still runs, run 'verdict backup --until-complete' on the folder, which asks it. If not: %s", unasked[i], slot, admin.UndatedAdvice)
		}
		return nil
	}
}
