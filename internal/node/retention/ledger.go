package retention

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Ledger is what the cluster has yet to do. Each version is whole, and is decided in a slot of its own. A finished order
// leaves the ledger, so a version stays small however many days have been sealed.
type Ledger struct {
	Version uint64 `json:"version"`
	// Cluster is the id under which this version was decided. A recovery gives the cluster another.
	Cluster  string    `json:"cluster,omitempty"`
	UnderWay []Pending `json:"under_way,omitempty"`
	Rules    []Rule    `json:"rules,omitempty"`
	// Cause says why this version was decided.
	Cause cmdtoken.Entry `json:"cause,omitzero"`
}

// Pending is an order that some group has yet to carry out.
type Pending struct {
	Order
	Since time.Time `json:"since"`
	// Node is the id of the node that took the order.
	Node uint32 `json:"node"`
}

// Receipt says that every group has carried out an order.
type Receipt struct {
	Order
	At time.Time `json:"at"`
	// Tally is that of a seal's decisions.
	Tally *stream.Tally `json:"tally,omitempty"`
	// PartlyRetired is set if some of the names were retired before they were counted. The Tally lacks their decisions.
	PartlyRetired bool `json:"partly_retired,omitzero"`
}

const (
	versionPrefix = topology.LedgerPrefix + "version/"
	receiptPrefix = topology.LedgerPrefix + "receipt/"
)

// versionSlot counts down, so that a listing begins with the newest version.
func versionSlot(version uint64) string {
	return fmt.Sprintf("%s%016x", versionPrefix, math.MaxUint64-version)
}

// receiptSlot depends on the cluster's id, so that after a recovery an order can be carried out again.
func (k *Coordinator) receiptSlot(o Order) string {
	return receiptSlotIn(k.maps.Map().Cluster.String(), o)
}

func receiptSlotIn(cluster string, o Order) string {
	return fmt.Sprintf("%s%.16x", receiptPrefix, sha256.Sum256(o.marker().Append([]byte(cluster))))
}

func (k *Coordinator) known() Ledger {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ledger
}

// learn takes in a decided version. A recovery pauses every rule, since it may have lost the version that ended one. It also
// drops the seals that were under way, which would call a lost decision void before an import could restore it. And it drops the trims,
// since it may have lost the batch that one was to keep.
func (k *Coordinator) learn(text []byte) error {
	var l Ledger
	if err := json.Unmarshal(text, &l); err != nil {
		return fmt.Errorf("the ledger of seals cannot be read: %w", err)
	}
	if l.Cluster != k.maps.Map().Cluster.String() {
		for i := range l.Rules {
			l.Rules[i].Paused = true
		}
		l.UnderWay = slices.DeleteFunc(l.UnderWay, func(p Pending) bool { return !p.Retire || chain.IsTrim(p.Span.Span) })
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if l.Version > k.ledger.Version {
		k.ledger = l
	}
	return nil
}

// Latest returns a version that was the newest at some time during the call.
func (k *Coordinator) Latest(ctx context.Context) (Ledger, error) {
	for followed := 0; ; followed++ {
		if k.known().Version == 0 || followed == 3 { // it may be thousands of versions behind
			listing, err := k.slots.List(ctx, topology.ControlGroup, versionPrefix, "")
			if found := listing.Decisions; err == nil && len(found) > 0 && !found[0].Record.Conflicted() {
				err = k.learn([]byte(found[0].Record.Proposal.Value))
			}
			if err != nil {
				return Ledger{}, err
			}
		}
		l := k.known()
		next, err := k.slots.Decide(ctx, versionSlot(l.Version+1), nil)
		if next == nil {
			return l, err
		}
		if err := k.learn(next); err != nil {
			return l, err
		}
	}
}

// version returns a version that has been decided.
func (k *Coordinator) version(ctx context.Context, version uint64) (l Ledger, _ error) {
	if known := k.known(); known.Version == version {
		return known, nil
	}
	text, err := k.slots.Decide(ctx, versionSlot(version), nil)
	if text != nil {
		err = json.Unmarshal(text, &l)
	}
	return l, err
}

// order is update for an operator's order about some subjects: see package cmdtoken. It also finds an order that an earlier request got decided.
func (k *Coordinator) order(ctx context.Context, subjects []string, change func(*Ledger) (bool, error)) (takenIn uint64, _ error) {
	id, _ := cmdtoken.ID(ctx)
	decided, err := k.update(ctx, func(l *Ledger) (changed bool, err error) {
		var objection error
		takenIn, objection = cmdtoken.Review(ctx, l.Version-1, subjects, func(version uint64) (cmdtoken.Entry, error) {
			earlier, err := k.version(ctx, version)
			return earlier.Cause, err
		})
		if takenIn > 0 {
			return false, nil
		}
		if changed, err = change(l); !changed || err != nil {
			return false, err
		}
		l.Cause = cmdtoken.Entry{Order: id, Subjects: subjects}
		return true, objection
	})
	return max(takenIn, decided), err
}

// Settle decides a version that changes nothing. The order of a command that has ended is then in the ledger, or never will be.
func (k *Coordinator) Settle(ctx context.Context) error {
	_, err := k.order(ctx, nil, func(*Ledger) (bool, error) { return true, nil })
	return err
}

// update decides the version that change makes of the newest, and returns its number. Change reports whether there is anything to decide.
func (k *Coordinator) update(ctx context.Context, change func(*Ledger) (bool, error)) (version uint64, _ error) {
	select {
	case k.writing <- struct{}{}:
		defer func() { <-k.writing }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for {
		l, err := k.Latest(ctx)
		if err != nil {
			return 0, err
		}
		l = Ledger{l.Version + 1, k.maps.Map().Cluster.String(), slices.Clone(l.UnderWay), slices.Clone(l.Rules), cmdtoken.Entry{Routine: true}}
		if changed, err := change(&l); !changed || err != nil {
			return 0, err
		}
		proposed := encode(l)
		if len(proposed) > topology.MaxValue {
			return 0, errors.New("too many seals and retirements are under way; ask again when some have ended")
		}
		decided, err := k.slots.Decide(ctx, versionSlot(l.Version), proposed)
		if err == nil {
			err = k.learn(decided)
		}
		if err != nil {
			return 0, err
		}
		if slices.Equal(decided, proposed) {
			k.tell(k.slots.Holders(topology.ControlGroup), topicVersion, l.Version)
			return l.Version, nil
		}
	}
}

const topicVersion = "ledger version"

func (k *Coordinator) answerVersion(version uint64) (nothing, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.heard = max(k.heard, version)
	return nothing{}, nil
}

// mayBeBehind asks no other node. A newer version has votes on a majority of the coordinators, even if its proposer has died.
func (k *Coordinator) mayBeBehind() bool {
	k.mu.Lock()
	version, heard := k.ledger.Version, k.heard
	k.mu.Unlock()
	record, _, err := k.replicas.Record(topology.ControlGroup, versionSlot(version+1))
	return heard > version || err == nil && (record.Decided || record.HasVote())
}

// receipt returns an order's receipt, or nil. Given one, it first proposes that.
func (k *Coordinator) receipt(ctx context.Context, o Order, proposed []byte) (r *Receipt, _ error) {
	text, err := k.slots.Decide(ctx, k.receiptSlot(o), proposed)
	if text != nil {
		err = json.Unmarshal(text, &r)
	}
	return r, err
}

// Receipts returns those of all the orders that were finished before the call, the oldest first.
// It leaves out the seals that a recovery has not kept (see [Handover]), and the trims from before one, which it may have taken back.
func (k *Coordinator) Receipts(ctx context.Context) ([]Receipt, error) {
	unsealed, err := handedOver[bool](ctx, k, unsealedPart)
	if err != nil {
		return nil, err
	}
	receipts := []Receipt{}
	err = eachUnder(ctx, k, receiptPrefix, func(slot string, r Receipt) {
		if (len(unsealed) == 0 || r.Retire) && !chain.IsTrim(r.Span.Span) || slot == k.receiptSlot(r.Order) {
			receipts = append(receipts, r)
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(receipts, func(a, b Receipt) int { return a.At.Compare(b.At) })
	return receipts, nil
}
