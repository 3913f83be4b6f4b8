package gossip

import (
	"context"
	"fmt"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/cmdtoken"
)

// Decider proposes a value for a slot or, given nil, reads the slot. It returns the decided value, or nil if there is none.
type Decider func(ctx context.Context, slot string, value []byte) ([]byte, error)

// LatestMap returns a map that was the newest at some time during the call.
// With an error, it returns the newest that this node knows.
func (k *Keeper) LatestMap(ctx context.Context) (*topology.Map, error) {
	for {
		layout := k.Map()
		if newer, err := k.askNext(ctx, layout, nil); !newer {
			return layout, err
		}
	}
}

// Propose proposes what follows a map, and learns whatever is decided. A map that takes no steps is raised instead, so
// the caller finds that its decision has lost.
func (k *Keeper) Propose(ctx context.Context, layout *topology.Map, d topology.Decision) error {
	value := d.Marshal()
	if !layout.TakesSteps() {
		raised := layout.Raised()
		raised.Level = max(raised.Level, int(d.Level))
		value = raised.Marshal()
	} else if _, err := layout.Follow(value); err != nil {
		return fmt.Errorf("%w: %w", topology.ErrMistaken, err) // a decision that nobody could follow would be the last
	}
	_, err := k.askNext(ctx, layout, value)
	return err
}

// Review is [cmdtoken.Review] for an order that is to follow a map.
func (k *Keeper) Review(ctx context.Context, layout *topology.Map, rivals []string) (taken bool, _ error) {
	takenIn, err := cmdtoken.Review(ctx, uint64(layout.Version), rivals, func(version uint64) (cmdtoken.Entry, error) {
		value, err := k.decide(ctx, fmt.Sprint(topology.DecisionPrefix, version), nil)
		if value == nil { // without an error, that version was decided whole
			return cmdtoken.Entry{}, err
		}
		d, err := topology.ParseDecision(value)
		onlySteps := len(value) == len(topology.Decision{Steps: d.Steps}.Marshal())
		return cmdtoken.Entry{Order: d.Order, Subjects: d.Subjects, Routine: onlySteps}, err
	})
	return takenIn > 0, err
}

// askNext learns the version that follows a map, and reports whether one is decided.
func (k *Keeper) askNext(ctx context.Context, layout *topology.Map, proposed []byte) (decided bool, err error) {
	if err := k.Unconfirmed(); err != nil {
		return false, err
	}
	if layout != k.Map() {
		return true, nil // it may be the cluster file, which nothing follows
	}
	value, err := k.decide(ctx, layout.NextSlot(), proposed)
	if value == nil {
		return false, err
	}
	if layout.TakesSteps() {
		err = k.follow(layout.Version+1, value)
	} else {
		err = k.learn(value)
	}
	return err == nil, err
}

// A node keeps maxRecent of the latest decisions, to send in place of the whole map. A decision of more than
// maxRecentBytes would save little, and is not kept.
const (
	maxRecent      = 32
	maxRecentBytes = 16 << 10
)

// follow applies the decision of a version, if the node has the version before it.
func (k *Keeper) follow(version uint32, decision []byte) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err := k.Unconfirmed(); err != nil || version <= k.Map().Version {
		return err
	}
	if version > k.Map().Version+1 {
		return fmt.Errorf("this node lacks version %d of the map", version-1)
	}
	next, err := k.Map().Follow(decision)
	if err != nil {
		return fmt.Errorf("this node cannot follow version %d of the map; check the addresses in its cluster file: %w", version, err)
	}
	recent := append(k.recent[max(0, len(k.recent)+1-maxRecent):], string(decision))
	if k.adopt(next.WithAddressesOf(k.file)); len(decision) <= maxRecentBytes {
		k.recent = recent
	}
	return nil
}
