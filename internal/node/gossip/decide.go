package gossip

import (
	"context"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// Decider proposes the file of a map for a slot or, given nil, reads the slot. It returns the decided file, or nil if there is none.
type Decider func(ctx context.Context, slot string, file []byte) ([]byte, error)

// ChangePoll is how often a node that takes seats over sees whether all have.
const ChangePoll = 200 * time.Millisecond

// Slot names the slot that decides a version. No client can name it, as it
// starts with a control character.
func Slot(version uint32) string { return fmt.Sprint(SlotPrefix, version) }

const SlotPrefix = "\x00map/"

// LatestMap returns a map that was the newest at some time during the call.
// With an error, it returns the newest that this node knows.
func (k *Keeper) LatestMap(ctx context.Context) (*topology.Map, error) {
	for {
		layout := k.Map()
		if newer, err := k.askMap(ctx, Slot(layout.Version+1), nil); !newer {
			return layout, err
		}
	}
}

// ProposeMap proposes a version, and learns whichever is decided. A decided map that nobody could read would be the last.
func (k *Keeper) ProposeMap(ctx context.Context, next *topology.Map) error {
	file := next.Marshal()
	if _, err := topology.Parse(file); err != nil {
		return fmt.Errorf("%w: version %d could not be read back: %w", topology.ErrMistaken, next.Version, err)
	}
	_, err := k.askMap(ctx, Slot(next.Version), file)
	return err
}

// askMap learns the map that a slot has decided, and reports whether there is one.
func (k *Keeper) askMap(ctx context.Context, slot string, proposed []byte) (decided bool, err error) {
	file, err := k.decide(ctx, slot, proposed)
	if file == nil {
		return false, err
	}
	err = k.learn(file)
	return err == nil, err
}
