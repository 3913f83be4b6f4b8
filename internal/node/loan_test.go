package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
)

func TestAFullNodeDoesNotSpendItsLoanOnWhatItMissed(t *testing.T) {
	heavy.Skip(t)
	const missed = 8
	c, full := newCluster(t, 3, 1), new(atomic.Bool)
	c.members[0].fs = atItsReserve{c.members[0].fs, full}
	c.start(c.all()...)
	c.ready(c.all()...)
	full.Store(true)
	c.decide(1, "filling/", 1)
	c.unready(0, "disk is full")
	value := strings.Repeat("v", 60<<10)
	each("old/", missed, func(slot string) { c.expect(1, propose(slot, "k", value), node.Won, value) })
	time.Sleep(time.Second) // so that it drops the decisions too

	replicas := c.members[0].Replicas()
	replicas.Lend(store.LoanToOrder)
	time.Sleep(8 * time.Second) // in which it compares itself with the others
	if copied := replicas.Status().Copied; copied >= missed/2 {
		t.Errorf("it has copied %d records", copied)
	}
	full.Store(false)
	c.holds(missed+1, 0)
}
