package host

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

var shippedDecision = paxos.Decision(paxos.Proposal{Key: "k", Value: "shipped"})

func (g *group) storeRecord(t *testing.T, slot string, record paxos.Record) {
	batch := replica.Batch{Writes: []replica.Write{{Slot: slot, Now: record}}}
	if err := g.host.store.Commit([]store.Update{{Group: g.disk, Batch: batch}}); err != nil {
		t.Fatal(err)
	}
}

// arrivedTable returns a shipment to an empty replica, with a table that holds the slot "s".
func arrivedTable(t *testing.T) (*shipment, *store.Table) {
	source, g := loneReplica(t, vfs.NewMem()), loneReplica(t, vfs.NewMem())
	source.storeRecord(t, "s", shippedDecision)
	sh := &shipment{group: g, seat: (g.replica.Header().Seat + 1) % 3}
	table := g.disk.NewTable(sh.seat, "", sh.rest)
	t.Cleanup(table.Close)
	encoded, err := source.disk.Ship("")
	piece, bad := store.OpenPiece(encoded)
	if err := errors.Join(err, bad, sh.write(table, piece)); err != nil {
		t.Fatal(err)
	}
	return sh, table
}

func TestALookUpFromBeforeATableDoesNotSayThatItsSlotIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sh, table := arrivedTable(t)
		expectNotNew := func(*mesh.Batch) {
			if record, ok := sh.replica.Record("s"); ok && record != shippedDecision {
				t.Errorf("the replica is shown %+v", record)
			}
		}
		late := sh.lookUp(expectNotNew, "s")
		ingested := make(chan error, 1)
		go func() { ingested <- sh.ingest(table) }()
		synctest.Wait()
		late.finish(sh.node.Outbox.Begin())
		if err := <-ingested; err != nil {
			t.Fatal(err)
		}
		expectNotNew(nil)
		if record, err := sh.disk.Record("s"); record != shippedDecision || sh.replica.Header().Cursors[sh.seat] != table.Next {
			t.Errorf("the table has left %+v, or the cursor has not moved: %v", record, err)
		}
	})
}

func TestATableIsRefusedIfTheDiskHasGainedARecordSinceItsRangeWasFoundEmpty(t *testing.T) {
	sh, table := arrivedTable(t)
	sh.storeRecord(t, "s", paxos.Record{Promised: paxos.Ballot{Round: 1}})
	if err := sh.ingest(table); !errors.Is(err, errNotIngested) || sh.disk.Count() != 1 {
		t.Errorf("the disk counts %d records: %v", sh.disk.Count(), err)
	}
}
