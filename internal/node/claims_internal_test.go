package node

import (
	"errors"
	"strconv"
	"testing"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node/chains"
)

// narrowSlots sheds any round of over room reads, and gives each slot its own name as its value.
type narrowSlots struct {
	claim.Slots
	room int
}

func (s narrowSlots) Do(ops ...chain.Op) (found []chain.Slot, _ error) {
	if len(ops) > s.room {
		return nil, chains.ErrOverloaded
	}
	for _, op := range ops {
		found = append(found, chain.Slot{State: chain.Decided, Value: op.Slot})
	}
	return found, nil
}

func TestTheHoldersOfAPageAreReadThoughTheNodeShedsLargeRounds(t *testing.T) {
	ops := make([]chain.Op, 37)
	for i := range ops {
		ops[i].Slot = strconv.Itoa(i)
	}
	found, err := steadySlots{narrowSlots{room: 3}}.Do(ops...)
	if err != nil || len(found) != len(ops) {
		t.Fatalf("it found %d slots: %v", len(found), err)
	}
	for i, slot := range found {
		if slot.Value != ops[i].Slot {
			t.Errorf("slot %d has the value of slot %s", i, slot.Value)
		}
	}
	if _, err := (steadySlots{narrowSlots{}}).Do(ops...); !errors.Is(err, chains.ErrOverloaded) {
		t.Errorf("a node that sheds everything gives %v", err)
	}
}
