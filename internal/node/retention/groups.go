package retention

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A span has reached a stage in a group once the attestations of that stage are replica.Conclusive. Each node is asked
// once for all its groups, so that they share their flushes.

const (
	topicAdvance = "advance"
	// A node answers after firstPatience for those of its groups that are done. Each further try waits twice as long.
	firstPatience, lastPatience = time.Second, 8 * time.Second
	// maxOverdue bounds the questions of lastPatience that a node answers at once. Orders that wait for a stopped group
	// would otherwise take all the places of the topic, and leave none for orders that can be carried out.
	maxOverdue = 128
	// groupGap spreads out a node's groups. All at once they take a core for so long that every call of that time queues.
	groupGap = 3 * time.Millisecond
	// maxAsked is how many nodes are asked at once, since each may cost a handshake.
	maxAsked = 128
)

// groupsOf returns the groups that may hold a span's names.
func (k *Coordinator) groupsOf(span stream.Span) (groups []uint32) {
	if span.Kind == seal.KindSlot {
		return []uint32{k.maps.Map().GroupOf(span.Prefix)}
	}
	for group := range uint32(len(k.maps.Map().Groups)) {
		groups = append(groups, group)
	}
	return groups
}

type advanceQuestion struct {
	Span     stream.Span
	Stage    seal.Stage
	Groups   []uint32
	Patience time.Duration
	// More has further spans. It needs topology.StrictLevel, since a node of release 0.2.0 would attest the first alone.
	More []stream.Span `json:",omitempty"`
}

// attested is one replica's encoded attestation, or why it gives none.
type attested struct {
	Attestation []byte `json:",omitempty"`
	Failure     string `json:",omitempty"`
}

func (k *Coordinator) answerAdvance(q advanceQuestion) ([]attested, error) {
	if q.Patience >= lastPatience {
		defer k.overdue.Add(-1)
		if k.overdue.Add(1) > maxOverdue {
			return nil, mesh.ErrDropped
		}
	}
	ctx, cancel := context.WithTimeout(k.mesh.Ctx, min(q.Patience, lastPatience))
	defer cancel()
	answers := make([]attested, len(q.Groups))
	goals := []seal.Marker{{Span: q.Span.Span, Stage: q.Stage}}
	for _, span := range q.More {
		goals = append(goals, seal.Marker{Span: span.Span, Stage: q.Stage})
	}
	var advancing sync.WaitGroup
	for i, group := range q.Groups {
		advancing.Go(func() {
			sleep.For(ctx, time.Duration(i)*min(groupGap, firstPatience*3/4/time.Duration(len(q.Groups))))
			switch attestation, stage, err := k.replicas.Advance(ctx, group, goals...); {
			case err != nil:
				answers[i].Failure = err.Error()
			case stage < q.Stage:
				answers[i].Failure = "it has only " + stage.String() + " them"
			default:
				answers[i].Attestation = attestation.Append(nil)
			}
		})
	}
	advancing.Wait()
	return answers, nil
}

// witnesses has the latest answer of each holder of one group.
type witnesses map[uint32]attested

func (w witnesses) conclusive() bool {
	var attestations []replica.Attestation
	for _, answer := range w {
		r := wire.NewReader(answer.Attestation)
		if a := replica.ReadAttestation(&r); answer.Attestation != nil && r.Finish() == nil {
			attestations = append(attestations, a)
		}
	}
	return len(attestations) > 0 && replica.Conclusive(attestations)
}

// advance brings some spans to one stage.
type advance struct {
	*Coordinator
	question advanceQuestion
}

func (k *Coordinator) newAdvance(span stream.Span, stage seal.Stage, more ...stream.Span) *advance {
	return &advance{k, advanceQuestion{Span: span, Stage: stage, Patience: firstPatience, More: more}}
}

// try returns as soon as every group has a majority, so it waits for no node that is slow or down.
func (a *advance) try(ctx context.Context, groups []uint32) (left []uint32, _ error) {
	open, byNode := map[uint32]witnesses{}, map[uint32][]uint32{}
	for _, group := range groups {
		open[group] = witnesses{}
		for _, id := range a.slots.Holders(group) {
			byNode[id] = append(byNode[id], group)
		}
	}
	replies := make(chan advanceReply, len(byNode))
	go a.askEach(ctx, a.question, byNode, replies)
	a.question.Patience = min(2*a.question.Patience, lastPatience)
	for range byNode {
		reply := <-replies
		for i, group := range byNode[reply.from] {
			if w := open[group]; w != nil {
				if w[reply.from] = reply.answers[i]; w.conclusive() {
					delete(open, group)
				}
			}
		}
		if len(open) == 0 {
			break
		}
	}
	if left = slices.Sorted(maps.Keys(open)); len(left) == 0 {
		return nil, nil
	}
	var failures string
	for _, id := range slices.Sorted(maps.Keys(open[left[0]])) {
		if failure := open[left[0]][id].Failure; failure != "" {
			failures += fmt.Sprintf("; node %s: %s", a.nameOf(id), failure)
		}
	}
	return left, fmt.Errorf("group %d has no majority that has %s them%s", left[0], a.question.Stage, failures)
}

// advanceReply has an answer for each group of which a node was asked.
type advanceReply struct {
	from    uint32
	answers []attested
}

func (k *Coordinator) askEach(ctx context.Context, q advanceQuestion, byNode map[uint32][]uint32, replies chan<- advanceReply) {
	var asking errgroup.Group
	asking.SetLimit(maxAsked)
	for id, groups := range byNode {
		q := advanceQuestion{q.Span, q.Stage, groups, q.Patience, q.More}
		asking.Go(func() error {
			answers, err := ask[[]attested](ctx, k, id, topicAdvance, q, q.Patience+mesh.RPCTimeout)
			if err != nil || len(answers) != len(groups) {
				answers = slices.Repeat([]attested{{Failure: fmt.Sprint(err)}}, len(groups))
			}
			replies <- advanceReply{id, answers}
			return nil
		})
	}
}

const topicPurge = "purge"

// purge has every running node erase a retired span from what is left in its files of groups that it has given up.
func (k *Coordinator) purge(ctx context.Context, span stream.Span) {
	k.mesh.RPC.AskEach(ctx, append(k.maps.OtherMembers(), k.mesh.ID), topicPurge, encode(span))
}

func (k *Coordinator) answerPurge(span stream.Span) (nothing, error) {
	return nothing{}, k.replicas.Purge(span.Span)
}

// purgePoll is how often a node looks whether it has discarded a seat.
const purgePoll = 10 * time.Second

// purgeDiscarded erases the single slots that were retired from seats which this node discards later. Only a slot's own
// group gets its marker, so the store cannot know of them, as it does of wider spans.
func (k *Coordinator) purgeDiscarded(ctx context.Context) {
	for sleep.For(ctx, purgePoll) {
		k.replicas.Discarded(func(groups []uint32) error {
			if err := k.maps.CannotAsk(); err != nil {
				return err
			}
			receipts, err := k.Receipts(ctx)
			for _, r := range receipts {
				if span := r.Span.Span; span.Kind == seal.KindSlot && err == nil && r.Retire && slices.Contains(groups, k.maps.Map().GroupOf(span.Prefix)) {
					err = k.replicas.Purge(span)
				}
			}
			return err
		})
	}
}
