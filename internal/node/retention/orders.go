package retention

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// An order is in the ledger before any group hears of it. The node that took it then seals every group, and counts the
// decisions or retires them. Last it decides the order's receipt, and takes the order out of the ledger. If that node
// dies or gets no further, a holder of the control group does all of this again.

// Order is an administrator's command to seal some names, or to seal and retire them.
type Order struct {
	Span   stream.Span `json:"span"`
	Retire bool        `json:"retire"`
	// RetireIfEmpty, on a seal, makes it a retirement if it counts no decision. No client can overtake that count.
	// The receipt is that of a plain seal or a plain retirement.
	RetireIfEmpty bool `json:"retire_if_empty,omitzero"`
}

// Level returns the level that the map needs for every node to understand the order.
func (o Order) Level() int {
	if o.Span.IsOfChain() {
		return topology.ChainLevel
	}
	if o.Span.IsStrict() || o.RetireIfEmpty || !o.Retire && o.Span.Kind != seal.KindPrefix {
		return topology.StrictLevel
	}
	return 0
}

// outcome returns the receipt with which an order has ended, or nil.
func (k *Coordinator) outcome(ctx context.Context, o Order) (*Receipt, error) {
	if !o.RetireIfEmpty {
		return k.receipt(ctx, o, nil)
	}
	if r, err := k.receipt(ctx, Order{Span: o.Span, Retire: true}, nil); r != nil || err != nil {
		return r, err
	}
	if r, err := k.receipt(ctx, o, nil); err != nil || r != nil && r.Tally.Count > 0 {
		return r, err
	}
	return nil, nil
}

func (o Order) marker() seal.Marker {
	if o.Retire {
		return seal.Marker{Span: o.Span.Span, Stage: seal.Retired}
	}
	return seal.Marker{Span: o.Span.Span, Stage: seal.Sealed}
}

// Progress is how far an order has come.
type Progress struct {
	// Receipt is set once it is carried out.
	Receipt *Receipt `json:"receipt,omitempty"`
	// Step is "sealing", "counting" or "retiring". Done of the Groups have taken it.
	Step    string `json:"step,omitempty"`
	Done    int    `json:"groups_done,omitempty"`
	Groups  int    `json:"groups,omitempty"`
	Counted uint64 `json:"counted,omitempty"`
	// Trouble says what it waits for, if a try has failed.
	Trouble string `json:"trouble,omitempty"`
}

// job is this node's work on one order.
type job struct {
	Order
	ended chan struct{}

	mu       sync.Mutex
	progress Progress
}

func (j *job) note(change func(*Progress)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.progress)
}

func (j *job) look() Progress {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.progress
}

const (
	// answerWithin is how long Carry waits for the end of an order.
	answerWithin = time.Second
	// retryGap is the rest after a try that has failed.
	retryGap = 250 * time.Millisecond
	// clockSlack is how far the clocks of two machines may differ before a time from one is refused by the other.
	clockSlack = time.Minute
)

// CheckTime fails if the order's watermark is in the future.
func (o Order) CheckTime() error {
	if int64(o.Span.Watermark) > time.Now().Add(clockSlack).UnixMilli() {
		return fmt.Errorf("by this machine's clock, %v include future ones", o.Span)
	}
	return nil
}

// Carry gives an order if that has not been done, and says how far it has come. The caller repeats the call, at any
// node, until there is a Receipt. After a call without an error, the order is carried out even if nobody asks again.
func (k *Coordinator) Carry(ctx context.Context, o Order) (Progress, error) {
	if err := o.CheckTime(); err != nil {
		return Progress{}, Mistaken(err)
	}
	if err := k.needs(ctx, o.Level()); err != nil {
		return Progress{}, fmt.Errorf("this order cannot be taken yet: %w", err)
	}
	if o.Retire {
		k.lend(store.LoanToOrder)
	}
	if r, err := k.outcome(ctx, o); r != nil || err != nil {
		if r != nil && r.Retire {
			go k.purge(k.mesh.Ctx, o.Span) // for the nodes that were away the first time
		}
		return Progress{Receipt: r}, err
	} else if err := k.checkSeal(ctx, o); err != nil {
		return Progress{}, err
	}
	_, err := k.order(ctx, nil, func(l *Ledger) (bool, error) {
		isNew := !slices.ContainsFunc(l.UnderWay, o.is)
		l.UnderWay = append(l.UnderWay, Pending{o, now(), k.mesh.ID})
		return isNew, nil
	})
	if err != nil {
		return Progress{}, err
	}
	j := k.start(o)
	select {
	case <-j.ended:
	case <-ctx.Done():
	case <-time.After(answerWithin):
	}
	return j.look(), nil
}

func (o Order) is(p Pending) bool { return p.Order == o }

func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// start returns this node's job for an order that is in the ledger, and begins it if there is none.
func (k *Coordinator) start(o Order) *job {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.jobs[o] == nil {
		k.jobs[o] = &job{Order: o, ended: make(chan struct{})}
		go k.work(k.mesh.Ctx, k.jobs[o])
	}
	return k.jobs[o]
}

// step is one thing that every group must do. A try returns the groups that have not done it, and why.
type step struct {
	name string
	try  func(ctx context.Context, groups []uint32) (left []uint32, _ error)
}

// work ends once the order has a receipt, which another node may have written.
func (k *Coordinator) work(ctx context.Context, j *job) {
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.jobs, j.Order)
		close(j.ended)
	}()
	counting := k.newCounting(j)
	steps := []step{{"sealing", k.newAdvance(j.Span, seal.Sealed).try}, {"counting", counting.try}}
	retiring := step{"retiring", k.newAdvance(j.Span, seal.Retired).try}
	if j.Retire {
		steps[1] = retiring
	}
	var receipt *Receipt
	for _, s := range steps {
		if receipt = k.take(ctx, j, s); receipt != nil || ctx.Err() != nil {
			break
		}
	}
	own := Receipt{Order: Order{Span: j.Span, Retire: j.Retire}}
	if j.RetireIfEmpty && receipt == nil && ctx.Err() == nil && counting.total.Count == 0 {
		own.Retire, receipt = true, k.take(ctx, j, retiring)
	}
	if own.At = now(); !own.Retire {
		own.Tally, own.PartlyRetired = &counting.total, counting.partlyRetired
	}
	for ; ctx.Err() == nil; sleep.For(ctx, retryGap) {
		var err error
		if receipt == nil {
			receipt, err = k.receipt(ctx, own.Order, encode(own))
		}
		if err == nil {
			err = k.strikeOut(ctx, j.Order)
		}
		if err == nil {
			j.note(func(p *Progress) { *p = Progress{Receipt: receipt} })
			k.mesh.Log.Info("an order is carried out", "now", receipt.marker().String())
			if receipt.Retire {
				go k.purge(ctx, j.Span)
			}
			return
		}
		j.note(func(p *Progress) { p.Trouble = err.Error() })
	}
}

// take has every group take a step. It gives up only when ctx ends, or when it finds the order's receipt.
func (k *Coordinator) take(ctx context.Context, j *job, s step) *Receipt {
	left := k.groupsOf(j.Span)
	j.note(func(p *Progress) { *p = Progress{Step: s.name, Groups: len(left)} })
	for {
		var err error
		if left, err = s.try(ctx, left); len(left) == 0 {
			return nil
		}
		j.note(func(p *Progress) { p.Done, p.Trouble = p.Groups-len(left), err.Error() })
		if receipt, _ := k.outcome(ctx, j.Order); receipt != nil || !sleep.For(ctx, retryGap) {
			return receipt
		}
	}
}

func (k *Coordinator) strikeOut(ctx context.Context, o Order) error {
	_, err := k.update(ctx, func(l *Ledger) (bool, error) {
		before := len(l.UnderWay)
		l.UnderWay = slices.DeleteFunc(l.UnderWay, o.is)
		return len(l.UnderWay) < before, nil
	})
	return err
}

const topicJobs = "orders in hand"

// answerJobs returns the orders on which this node is working without trouble.
func (k *Coordinator) answerJobs(nothing) (orders []Order, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for o, j := range k.jobs {
		if j.look().Trouble == "" {
			orders = append(orders, o)
		}
	}
	return orders, nil
}

// adoptOrphans starts each order that neither the node which took it, nor a coordinator in an earlier seat, has in hand.
// To ask only spares work, such as counting a day's decisions five times.
func (k *Coordinator) adoptOrphans(ctx context.Context, own paxos.Seat) {
	inHand := map[uint32][]Order{}
	for _, pending := range k.known().UnderWay {
		nodes := []uint32{pending.Node}
		for _, seat := range k.maps.Map().Groups[topology.ControlGroup][:own] {
			nodes = append(nodes, seat.Node)
		}
		if !slices.ContainsFunc(nodes, func(id uint32) bool {
			if _, asked := inHand[id]; !asked {
				inHand[id], _ = ask[[]Order](ctx, k, id, topicJobs, nothing{}, mesh.RPCTimeout) // a silent node has none
			}
			return slices.Contains(inHand[id], pending.Order)
		}) {
			k.start(pending.Order)
		}
	}
}
