package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/turn"
)

func TestANodeGoesByItsNeighboursStrainWhileMostOfThemTellOfIt(t *testing.T) {
	const strain = time.Minute // more than any of its own counts for
	c := newCluster(t, 3, 1)
	first, second := c.standIn(2), c.standIn(3)
	c.start(0)
	complaint := wire.AppendUint([]byte{turn.TagStrain}, uint64(strain.Milliseconds()))

	if first.settle(c, 0, complaint); c.members[0].Strain() == strain {
		t.Error("one neighbour of two was enough")
	}
	c.eventually(func() error {
		first.tell(0, complaint)
		if second.settle(c, 0, complaint); c.members[0].Strain() != strain {
			return errors.New("both neighbours have complained in vain")
		}
		return nil
	})
	c.eventually(func() error {
		if c.members[0].Strain() == strain {
			return errors.New("the complaints have not lapsed")
		}
		return nil
	})
}
