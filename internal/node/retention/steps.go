package retention

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A step seals and retires the names before the watermarks of all rules that have moved. It may be cut short: a group is
// stopped or out of the coordinator's reach, or the coordinator dies. No later step need follow, since the rule may be unset or
// get a longer period. Yet an export, a backup and a recovery take one group's marker for that of the whole cluster.
//
// So the markers themselves are the record of a step. Every coordinator surveys them, and takes a watermark that any replica
// has retired to all the groups. One that is only sealed must delete nothing, but callers have been told of it. So it becomes an
// order to seal, whose receipt takes it into exports and backups.

const (
	// spansAtOnce bounds the work of one event at a replica, and the size of its pulls.
	spansAtOnce = 32
	topicSurvey = "dated markers"
	surveyGap   = 3 * time.Second
)

// beginStep reports false if the last step has not ended. One that fails is followed by a rest.
func (k *Coordinator) beginStep(ctx context.Context, rules []Rule, rest time.Duration) bool {
	if !k.watermarks.stepping.TryLock() {
		return false
	}
	go func() {
		defer k.watermarks.stepping.Unlock()
		if err := k.step(ctx, rules); err != nil && ctx.Err() == nil {
			k.mesh.Log.Warn("a retention rule is held up", "error", err)
			sleep.For(ctx, rest)
		}
	}()
	return true
}

// step first makes sure that each rule was still in force after its watermark was agreed.
func (k *Coordinator) step(ctx context.Context, rules []Rule) error {
	w := &k.watermarks
	rules = slices.DeleteFunc(rules, func(r Rule) bool { return r.Span().Watermark == 0 || w.retired.StageOf(r.Span().Span) == seal.Retired })
	if len(rules) == 0 {
		return nil
	}
	k.lend(store.LoanToRule)
	ledger, err := k.Latest(ctx)
	if err != nil {
		return err
	}
	var due *seal.Markers
	for _, rule := range rules {
		if i, found := ledger.ruleFor(rule.Prefix); found && ledger.Rules[i].ID == rule.ID && !ledger.Rules[i].Paused {
			due = due.With(seal.Marker{Span: rule.Span().Span, Stage: seal.Retired})
		}
	}
	if err = k.retire(ctx, due, k.groupsOf(rules[0].Span())); err == nil {
		w.retired = w.retired.Merge(due)
	}
	return err
}

// retire seals and then retires the markers' spans. A group that has stopped keeps its own records, and holds up no other.
func (k *Coordinator) retire(ctx context.Context, markers *seal.Markers, groups []uint32) (err error) {
	for some := range slices.Chunk(stream.SpansOf(markers), spansAtOnce) {
		for _, stage := range []seal.Stage{seal.Sealed, seal.Retired} {
			advance := k.newAdvance(some[0], stage, some[1:]...)
			advance.question.Patience = lastPatience / 2
			left, failure := advance.try(ctx, groups)
			err, groups = cmp.Or(err, failure), slices.DeleteFunc(groups, func(g uint32) bool { _, failed := slices.BinarySearch(left, g); return failed })
		}
	}
	return err
}

// alike is some replicas of one node that have the same dated markers.
type alike struct {
	Markers []byte
	Groups  []uint32
}

type surveyQuestion struct {
	// Voters leaves out the replicas that have not caught up, and so may lack their group's markers.
	Voters bool
}

func (k *Coordinator) answerSurvey(q surveyQuestion) (answer []*alike, _ error) {
	byAll, byDated := map[seal.Digest]*alike{}, map[seal.Digest]*alike{}
	for group, markers := range k.held {
		if q.Voters {
			var err error
			if markers, err = k.replicas.AttestedMarkers(group); err != nil {
				continue
			}
		}
		if byAll[markers.Digest()] == nil {
			var dated *seal.Markers
			dated = dated.With(slices.DeleteFunc(markers.List(), func(m seal.Marker) bool { return !m.Span.IsDated() })...)
			if byDated[dated.Digest()] == nil {
				byDated[dated.Digest()] = &alike{Markers: dated.Append(nil)}
				answer = append(answer, byDated[dated.Digest()])
			}
			byAll[markers.Digest()] = byDated[dated.Digest()]
		}
		same := byAll[markers.Digest()]
		same.Groups = append(same.Groups, group)
	}
	return answer, nil
}

// groupMarkers has, for each group, the dated markers of those holders that have answered. Equal sets are one pointer.
type groupMarkers [][]*seal.Markers

// survey waits for no further node once enough holders of each group have answered.
func (k *Coordinator) survey(ctx context.Context, q surveyQuestion, enough int) groupMarkers {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	layout := k.maps.Map()
	found, sets := make(groupMarkers, len(layout.Groups)), map[string]*seal.Markers{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxAsked)
	for _, id := range append(k.maps.OtherMembers(), k.mesh.ID) {
		asking.Go(func() error {
			answer, err := ask[[]alike](ctx, k, id, topicSurvey, q, mesh.RPCTimeout)
			mu.Lock()
			defer mu.Unlock()
			for _, same := range answer {
				markers := sets[string(same.Markers)]
				if markers == nil {
					markers = decodeMarkers(same.Markers)
					sets[string(same.Markers)] = markers
				}
				for _, group := range same.Groups {
					found[group] = append(found[group], markers)
				}
			}
			if !slices.ContainsFunc(found, func(holders []*seal.Markers) bool { return len(holders) < enough }) {
				cancel()
			}
			return err
		})
	}
	_ = asking.Wait() // a silent node shows nothing
	return found
}

// begun returns the retirements that every group must have. A loose one of release 0.2.0 must delete no more names without a date.
func (s groupMarkers) begun() (begun *seal.Markers) {
	seen := map[*seal.Markers]bool{}
	for _, markers := range slices.Concat(s...) {
		if seen[markers] {
			continue
		}
		seen[markers] = true
		for m := range markers.All {
			if m.Stage == seal.Retired {
				begun = begun.With(seal.Marker{Span: m.Span.Strict(), Stage: seal.Retired})
			}
		}
	}
	return begun
}

// onlySealed returns the watermarks that some replica has closed or sealed, and none has retired.
func (s groupMarkers) onlySealed() *seal.Markers {
	all := s.merged()
	return stream.SetOf(stream.SpansOf(all.Since(all.Retired())), seal.Sealed)
}

func (s groupMarkers) merged() (all *seal.Markers) {
	seen := map[*seal.Markers]bool{}
	for _, markers := range slices.Concat(s...) {
		if !seen[markers] {
			all, seen[markers] = all.Merge(markers), true
		}
	}
	return all
}

// recordSeals orders those of the seals that no rule or order is about to finish. It returns the ones that need no further look.
func (k *Coordinator) recordSeals(ctx context.Context, seals *seal.Markers) (settled *seal.Markers, _ error) {
	ledger, err := k.Latest(ctx)
	if err != nil {
		return nil, err
	}
	deferred, err := handedOver[stream.Span](ctx, k, deferredPart)
	if err != nil {
		return nil, err
	}
	rules := k.watermarks.latest(ledger.active())
	for m := range seals.All {
		if slices.ContainsFunc(rules, func(r Rule) bool { return r.Span().Includes(m.Span) }) ||
			slices.ContainsFunc(ledger.UnderWay, func(p Pending) bool { return p.Span.Includes(m.Span) }) {
			continue
		}
		if span := (stream.Span{Span: m.Span}); !slices.Contains(deferred, span) {
			if _, err := k.Carry(ctx, Order{Span: span}); err != nil {
				return settled, err
			}
		}
		settled = settled.With(m)
	}
	return settled, nil
}

// behind returns the groups with a majority in reach but none that has all the markers, and what they lack.
func (s groupMarkers) behind(markers *seal.Markers, majority int) (groups []uint32, lacking *seal.Markers) {
	lacks := map[*seal.Markers]*seal.Markers{}
	for group, replicas := range s {
		var missing *seal.Markers
		done := 0
		for _, has := range replicas {
			if _, known := lacks[has]; !known {
				lacks[has] = markers.Since(has)
			}
			if missing = missing.Merge(lacks[has]); lacks[has] == nil {
				done++
			}
		}
		if len(replicas) >= majority && done < majority {
			groups, lacking = append(groups, uint32(group)), lacking.Merge(missing)
		}
	}
	return groups, lacking
}

// finishSteps is a coordinator's survey. It acts only on what the survey before has found, and so leaves a step time to end by itself.
func (k *Coordinator) finishSteps(ctx context.Context) {
	var begun, sealed, settled *seal.Markers
	for sleep.For(ctx, surveyGap) {
		layout, ledger := k.maps.Map(), k.known()
		if _, coordinator := layout.SeatOf(topology.ControlGroup, k.mesh.ID); !coordinator || ledger.Version == 0 || layout.Level < topology.StrictLevel || k.maps.CannotAsk() != nil {
			continue
		}
		found, majority := k.survey(ctx, surveyQuestion{}, math.MaxInt), paxos.Majority(len(layout.Groups[topology.ControlGroup]))
		groups, lacking := found.behind(begun, majority)
		if len(groups) > 0 {
			k.lend(store.LoanToRule)
			if err := k.retire(ctx, lacking, groups); err != nil && ctx.Err() == nil {
				k.mesh.Log.Warn("a retention rule is held up", "error", err)
			}
		}
		earlier := sealed
		begun, sealed = found.begun(), found.onlySealed().Since(settled)
		if lasting := sealed.Since(sealed.Since(earlier)); lasting != nil {
			more, err := k.recordSeals(ctx, lasting)
			if settled = settled.Merge(more); err != nil && ctx.Err() == nil {
				k.mesh.Log.Warn("the seal of a retention step cannot be recorded yet", "error", err)
			}
		}
	}
}
