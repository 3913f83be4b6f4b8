// Package retention seals and retires names in the whole cluster. Package replica has the rules for one group, and package
// retention the rule for a watermark. This package takes every group through them.
//
//   - ledger.go: the orders that are under way, the retention rules, and a receipt for each finished order
//   - orders.go: an order is recorded, and seen through
//   - groups.go: bringing every group to a stage
//   - tally.go: the estimate before an order, and a seal's final count and digest
//   - rules.go: the rules, and their watermarks
//   - steps.go: retiring what the rules make due, and finishing a step that was cut short
//   - full.go: how a retirement reaches a node whose disk is full
//   - claims.go: how imports and seals keep clear of a restore's tables
//   - report.go: what the status shows
//
// The ledger is in slots of the control group, and not in the map, which every node holds and spreads. Markers reach a
// node that was away with the records that it copies. Every step may be repeated, and by several nodes at once.
package retention

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// ErrMistaken marks a request that can never be carried out.
var ErrMistaken = errors.New("nothing was done")

// Mistaken returns an ErrMistaken with its reason.
func Mistaken(reason error) error { return fmt.Errorf("%w; %w", reason, ErrMistaken) }

// Slots is the node's way to the slots of any group.
type Slots struct {
	Decide gossip.Decider
	// List returns a group's first decisions with a prefix, after a slot, as a majority holds them.
	List func(ctx context.Context, group uint32, prefix, after string) (Listing, error)
	// WithHolders adds the holders of claims that a seal has overtaken to such decisions, as a client's listing does.
	WithHolders func(ctx context.Context, after string, page []replica.Entry, next string) ([]replica.Entry, error)
	// Holders returns the nodes that may vote in a group, with those that are down last.
	Holders func(group uint32) []uint32
	// AwaitsUpgrade reports whether some member is silent, or runs an older release.
	AwaitsUpgrade func(context.Context) bool
}

// Listing is as in package node.
type Listing struct {
	Decisions   []replica.Entry
	Next        string
	Retired     *seal.Markers
	HalfRetired []stream.Span
}

// Coordinator is one node's part in sealing and retiring.
type Coordinator struct {
	mesh     *mesh.Mesh
	maps     *gossip.Keeper
	replicas *host.Replicas
	slots    Slots

	writing    chan struct{} // held while this node proposes a version of the ledger
	space      space
	watermarks watermarks
	overdue    atomic.Int64 // the questions of lastPatience that it is answering
	claimed    sync.Map     // the classes that this node has claimed

	mu     sync.Mutex
	ledger Ledger // the newest known
	heard  uint64 // the newest version that another node has spoken of
	jobs   map[Order]*job
}

// New returns a Coordinator, which answers the other nodes' questions from now on.
func New(m *mesh.Mesh, maps *gossip.Keeper, replicas *host.Replicas, slots Slots) *Coordinator {
	k := &Coordinator{mesh: m, maps: maps, replicas: replicas, slots: slots, writing: make(chan struct{}, 1), jobs: map[Order]*job{}}
	k.watermarks.init()
	handle(k, topicVersion, k.answerVersion)
	handle(k, topicJobs, k.answerJobs)
	handle(k, topicAdvance, k.answerAdvance)
	handle(k, topicLend, k.answerLend)
	handle(k, topicPurge, k.answerPurge)
	handle(k, topicEstimate, k.answerEstimate)
	handle(k, topicTally, k.answerTally)
	handle(k, topicOffers, k.answerOffers)
	handle(k, topicSurvey, k.answerSurvey)
	handle(k, topicRetired, k.answerRetired)
	return k
}

// needs is [topology.Map.Needs]. Its error is worth a retry only if the level is about to rise by itself.
func (k *Coordinator) needs(ctx context.Context, level int) error {
	err := k.maps.Map().Needs(level)
	if err == nil || !k.slots.AwaitsUpgrade(ctx) {
		return err
	}
	latest, unsure := k.maps.LatestMap(ctx) // this node may have missed the raise, or be the one that is cut off
	if err = latest.Needs(level); err == nil || unsure != nil {
		return err
	}
	return Mistaken(err)
}

// coordinatorPoll is how often a holder of the control group looks for work.
const coordinatorPoll = time.Second

// Run does a coordinator's work whenever this node holds a seat of the control group, until ctx ends. Until the first order
// or rule, that is one look-up a second on its own replica.
func (k *Coordinator) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { k.purgeDiscarded(ctx) })
	tasks.Go(func() { k.finishSteps(ctx) })
	tasks.Go(func() { k.finishImposed(ctx) })
	tasks.Go(func() { k.catchUpWhileFull(ctx) })
	defer tasks.Wait()
	for sleep.For(ctx, coordinatorPoll) {
		seat, coordinator := k.maps.Map().SeatOf(topology.ControlGroup, k.mesh.ID)
		if !coordinator || k.maps.CannotAsk() != nil {
			continue
		}
		if k.mayBeBehind() {
			if _, err := k.Latest(ctx); err != nil {
				continue
			}
		}
		k.adoptOrphans(ctx, seat)
		k.retain(ctx, seat)
	}
}

// The questions of this package, and their answers, are JSON.

type nothing struct{}

func handle[Q, A any](k *Coordinator, topic string, answer func(Q) (A, error)) {
	k.mesh.RPC.Handle(topic, func(text []byte) ([]byte, error) {
		var question Q
		if err := json.Unmarshal(text, &question); err != nil {
			return nil, err
		}
		a, err := answer(question)
		return encode(a), err
	})
}

func ask[A any](ctx context.Context, k *Coordinator, to uint32, topic string, question any, patience time.Duration) (answer A, _ error) {
	body, err := k.mesh.RPC.AskWhile(ctx, to, topic, encode(question), func(waited time.Duration) bool { return waited < patience })
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	return answer, err
}

func (k *Coordinator) tell(nodes []uint32, topic string, question any) {
	out := k.mesh.Outbox.Begin()
	defer out.End()
	for _, id := range nodes {
		if id != k.mesh.ID {
			k.mesh.RPC.Tell(out, id, topic, encode(question))
		}
	}
}

func encode(v any) []byte {
	text, _ := json.Marshal(v) // this package's types always encode
	return text
}

func (k *Coordinator) nameOf(id uint32) string {
	other, _ := k.maps.Map().Node(id)
	return other.Name
}
