package host

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

var shippedDecision = paxos.Decision(paxos.Proposal{Key: "k", Value: "shipped"})

func (g *group) storeRecord(t *testing.T, slot string, record paxos.Record) {
	batch := replica.Batch{Writes: []replica.Write{{Slot: slot, Now: record}}}
	if err := g.host.store.Commit([]store.Update{{Group: g.disk, Batch: batch}}); err != nil {
		t.Fatal(err)
	}
}

// arrivedTable returns an empty replica, and a table for it that holds the slot "s".
func arrivedTable(t *testing.T) (*group, *store.Table) {
	source, g := loneReplica(t, pebblefs.NewMem()), loneReplica(t, pebblefs.NewMem())
	source.storeRecord(t, "s", shippedDecision)
	table := g.disk.NewTable((g.replica.Header().Seat+1)%3, "", func() {})
	t.Cleanup(table.Close)
	encoded, err := source.disk.Ship(nil, "", "", func() {})
	piece, bad := store.OpenPiece(encoded)
	if err := errors.Join(err, bad, table.Add(piece)); err != nil {
		t.Fatal(err)
	}
	return g, table
}

func TestALookUpFromBeforeATableDoesNotSayThatItsSlotIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, table := arrivedTable(t)
		expectNotNew := func(*mesh.Batch) {
			if record, ok := g.replica.Record("s"); ok && record != shippedDecision {
				t.Errorf("the replica is shown %+v", record)
			}
		}
		late := g.lookUp(expectNotNew, "s")
		ingested := make(chan error, 1)
		go func() { ingested <- g.Ingest(table, 0) }()
		synctest.Wait()
		late.Finish(g.node.Outbox.Begin())
		if err := <-ingested; err != nil {
			t.Fatal(err)
		}
		expectNotNew(nil)
		if record, err := g.disk.Record("s"); record != shippedDecision || g.replica.Header().Cursors[(g.replica.Header().Seat+1)%3] != table.Next {
			t.Errorf("the table has left %+v, or the cursor has not moved: %v", record, err)
		}
	})
}

func TestATableIsRefusedIfTheDiskHasGainedARecordSinceItsRangeWasFoundEmpty(t *testing.T) {
	g, table := arrivedTable(t)
	g.storeRecord(t, "s", paxos.Record{Promised: paxos.Ballot{Round: 1}})
	if err := g.Ingest(table, 0); !errors.Is(err, errNotIngested) || g.disk.Count() != 1 {
		t.Errorf("the disk counts %d records: %v", g.disk.Count(), err)
	}
}
