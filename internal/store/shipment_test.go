package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// shipper is an aged node that ships its records in about ten pieces.
func shipper(t *testing.T) *node {
	source := agedNode(t).open()
	source.SetPieceBytes(4 << 10)
	return source
}

func (n *node) piece(after replica.Cursor) []byte {
	n.t.Helper()
	piece, err := n.Group(0).Ship(nil, after, "", func() {})
	must(n.t, err)
	return piece
}

func addPiece(table *store.Table, encoded []byte) error {
	piece, err := store.OpenPiece(encoded)
	if err != nil {
		return err
	}
	return table.Add(piece)
}

// tryShipTable ingests a table of up to three pieces.
func (n *node) tryShipTable(source *node, after replica.Cursor) (replica.Cursor, error) {
	table := n.Group(0).NewTable(0, after, func() {})
	defer table.Close()
	for i := 0; i < 3 && store.Scanning(table.Next); i++ {
		if err := addPiece(table, source.piece(table.Next)); err != nil {
			return after, err
		}
	}
	if err := table.Sync(); err != nil {
		return after, err
	}
	return table.Next, table.Ingest()
}

func (n *node) ship(source *node, after replica.Cursor) replica.Cursor {
	n.t.Helper()
	for store.Scanning(after) {
		var err error
		after, err = n.tryShipTable(source, after)
		must(n.t, err)
	}
	return after
}

func TestAShipmentGoesOnAfterBothEndsRestartAndLeavesOnlyWhatWasWrittenMeanwhile(t *testing.T) {
	source, n := shipper(t), newNode(t)
	conflict := paxos.Decision(paxos.Proposal{Key: "a"}).Merge(paxos.Decision(paxos.Proposal{Key: "b"}))
	odd := append(votesFor([]replica.Entry{decision(agedSlots)}), replica.Entry{Slot: "disputed", Record: conflict})
	source.merge(0, odd...)
	cursor, err := n.tryShipTable(source, "")
	must(t, err)

	source.crash().open().merge(0, replica.Entry{Slot: "behind the scan", Record: decision(0).Record})
	from, _ := store.WorthShipping(cursor)
	count := n.crash().open().Group(0).Count()
	if ahead, err := n.Group(0).ReadRange(cursor, 0, func() {}); ahead.Last != "" || count == 0 || err != nil {
		t.Fatalf("%d records are left, and the range ahead holds %q: %v", count, ahead.Last, err)
	}
	if all, _ := n.Group(0).ReadRange("", 0, func() {}); all.Last <= "disputed" || all.Last >= from {
		t.Errorf("the last slot before %q is said to be %q", from, all.Last)
	}
	if _, sent := n.pull(source, n.ship(source, cursor)); sent != 1 {
		t.Errorf("the last pass took %d entries", sent)
	}
	for range 2 {
		n.expectDecided(0, agedSlots)
		n.expectHeld(odd)
		undecided := 0
		must(t, n.Group(0).ScanUndecided("", func(replica.Entry) bool { undecided++; return true }))
		if undecided != 1 || n.Group(0).Conflicts() != 1 || !source.pullPage(n, "", true).End {
			t.Errorf("the copy's totals differ from its source's: %d undecided, %d conflicts", undecided, n.Group(0).Conflicts())
		}
		must(t, n.Scrub(t.Context(), 0))
		n.crash().open()
	}
}

// A table is in no change log.
func TestWhoeverFollowedAReplicasLogStillFindsWhatWasShippedToIt(t *testing.T) {
	source, n, follower := shipper(t), newNode(t), newNode(t)
	n.merge(0, replica.Entry{Slot: "a", Record: decision(0).Record})
	cursor, _ := follower.pull(n, "")
	n.ship(source, "")
	follower.pull(n, cursor)
	follower.expectDecided(0, agedSlots)
}

func TestOnlyALongScanIsWorthShipping(t *testing.T) {
	source, n := newNode(t), newNode(t)
	worth := func(after replica.Cursor) bool {
		_, worth := store.WorthShipping(n.pullPage(source, after, true).Next)
		return worth
	}
	if source.decide(0, 100); worth("") {
		t.Error("a hundred records are")
	}
	cursor, _ := n.pull(source, "")
	if source.decide(100, 5000); !worth("") || worth(cursor) {
		t.Errorf("thousands are without a cursor: %t; and with one in the log: %t", worth(""), worth(cursor))
	}
}

func TestAPieceThatIsDamagedOrOutOfPlaceIsRefusedAndSpoilsNothing(t *testing.T) {
	source, n := shipper(t), newNode(t)
	source.merge(1, decision(0))
	table := n.Group(0).NewTable(0, "", func() {})
	defer table.Close()
	first := source.piece("")
	opened, err := store.OpenPiece(first)
	must(t, err)
	otherGroup, err := source.Group(1).Ship(nil, "", "", func() {})
	must(t, err)
	// resealed is damage from before the checksum was made.
	resealed := func(old, now string) []byte {
		b := bytes.Replace(first[:len(first)-8], []byte(old), []byte(now), 1)
		return wire.AppendWord(b, xxhash.Sum64(b))
	}
	bad := [][]byte{
		otherGroup, source.piece(opened.Next),
		resealed(decision(5).Slot, decision(4).Slot), resealed(decision(5).Slot, decision(9).Slot), resealed("\x06value5", "\x07value5"),
	}
	for i := 0; i < len(first); i += 7 {
		flipped := bytes.Clone(first)
		flipped[i] ^= 1 << (i % 8)
		bad = append(bad, flipped, first[:i])
	}
	for i, piece := range bad {
		if err := addPiece(table, piece); !errors.Is(err, store.ErrBadPiece) || table.Records != 0 {
			t.Fatalf("piece %d brought %d records: %v", i, table.Records, err)
		}
	}
	must(t, addPiece(table, first))
	if err := addPiece(table, shipper(t).piece(table.Next)); !errors.Is(err, store.ErrBadPiece) {
		t.Errorf("a piece from another disk: %v", err)
	}
	must(t, table.Ingest())
	n.pull(source, n.ship(source, table.Next))
	n.expectDecided(0, agedSlots)
	must(t, n.Scrub(t.Context(), 0))
}

// Each run fails one write of a shipment, and then cuts the power.
func TestALossOfPowerLeavesEachShippedTableWholeOrAbsent(t *testing.T) {
	source := shipper(t)
	for nth, reached := int32(1), true; reached; nth++ {
		var writes atomic.Int32
		var armed atomic.Bool
		n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
			if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) >= nth {
				return syscall.EIO
			}
			return nil
		}).open()
		n.join(0)
		armed.Store(true)
		var cursor replica.Cursor
		confirmed := uint64(0)
		for reached = false; store.Scanning(cursor) && !reached; {
			next, err := n.tryShipTable(source, cursor)
			if reached = err != nil; !reached {
				cursor, confirmed = next, n.Group(0).Count()
			}
		}
		left := n.disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(nth), 0))})
		armed.Store(false)
		n.swap(left).open().expectEvidence(0, replica.Current)
		count := n.Group(0).Count()
		if missing, err := n.audit(); count < confirmed || missing != agedSlots-int(count) || err != nil {
			t.Fatalf("after write %d failed, %d records of %d are counted, and %d are missing: %v", nth, count, confirmed, missing, err)
		}
		must(t, n.Scrub(t.Context(), 0))
		n.pull(source, cursor)
		n.expectDecided(0, agedSlots)
		n.stop()
	}
}

// A filter that wrongly said "new" would give two winners.
func TestRotInAShippedTableNeverMakesASlotNew(t *testing.T) {
	filled := newNode(t)
	filled.join(0)
	filled.ship(shipper(t), "")
	disk, file := filled.backup(), filled.largest(".sst")
	size := len(filled.readFile(file))
	for offset := 0; offset < size; offset += max(1, (size-offset)/8) { // most densely in the index, the filter and the footer
		n := newNodeIn(t, t.TempDir()).swap(disk)
		n.flip(file, offset, uint(offset%8))
		if n.tryOpen() == nil && n.evidence(0) != replica.Behind {
			if missing, err := n.audit(); missing > 0 {
				t.Fatalf("with byte %d of %d flipped, %d slots are new: %v", offset, size, missing, err)
			}
			if err := n.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("with byte %d of %d flipped, the scrub says: %v", offset, size, err)
			}
		}
		n.stop()
	}
}

// The piece ends the scan, and has none of the records that the backup brings back.
func TestAPieceThatMetADiscardDoesNotStandForTheDiscardedRecords(t *testing.T) {
	source, n := shipper(t), newNode(t)
	table := n.Group(0).NewTable(0, "", func() {})
	defer table.Close()
	must(t, addPiece(table, source.piece("")))
	source.decide(agedSlots, agedSlots+1)
	source.stop()
	backup, discards := source.backup(), new(atomic.Bool)
	source.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".changes") && discards.Swap(false) { // as the cursor is looked up
			must(t, source.Group(0).Discard())
		}
		return nil
	}).open()
	discards.Store(true)
	err := addPiece(table, source.piece(table.Next))
	if discards.Load() || err != nil && !errors.Is(err, store.ErrBadPiece) {
		t.Fatalf("the piece has met no discard, or has failed: %v", err)
	}
	must(t, errors.Join(table.Sync(), table.Ingest()))
	n.pull(source.swap(backup).open(), table.Next)
	n.expectDecided(0, agedSlots+1)
}

func TestATableKeepsNoPartOfAPiecesBuffer(t *testing.T) {
	source, n := newNode(t), newNode(t)
	source.SetPieceBytes(1 << 10)
	source.decide(0, 200)
	source.merge(0, replica.Entry{Slot: "open", Record: paxos.Record{Promised: paxos.Ballot{Round: 1}, Voted: paxos.Ballot{Round: 1}, Proposal: paxos.Proposal{Value: "v"}}})
	table, buffer := n.Group(0).NewTable(0, "", func() {}), make([]byte, 4<<10)
	defer table.Close()
	for store.Scanning(table.Next) {
		piece, err := source.Group(0).Ship(buffer, table.Next, "", func() {})
		must(t, errors.Join(err, addPiece(table, piece)))
		if &piece[0] != &buffer[0] {
			t.Fatal("the piece is not in the buffer")
		}
		clear(buffer)
	}
	must(t, table.Ingest())
	n.expectDecided(0, 200)
	must(t, n.Scrub(t.Context(), 0))
	if votes := n.Group(0).Votes(2); len(votes) != 1 || votes[0] != "open" || n.record(0, table.First) == (paxos.Record{}) || n.record(0, table.Last) == (paxos.Record{}) {
		t.Errorf("it has votes in %q, and a table from %q to %q", votes, table.First, table.Last)
	}
}

func TestOnlyARecordThatATableMayHoldTooIsInItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, n := newNode(t), newNode(t)
		source.decide(0, 400)
		begin := func() *store.Table {
			table := n.Group(0).NewTable(0, "", func() {})
			must(t, addPiece(table, source.piece("")))
			return table
		}
		expect := func(table *store.Table, beside string, wantCount uint64, wantEmpty bool) {
			if count, empty, err := table.RangeIsEmpty(); count != wantCount || empty != wantEmpty || err != nil {
				t.Errorf("beside %s it counts %d, and finds the range empty: %t, %v", beside, count, empty, err)
			}
		}
		table := begin()
		defer table.Close()
		n.merge(0, replica.Entry{Slot: "a", Record: decision(0).Record})
		expect(table, "a lesser slot", 1, true)
		n.merge(0, decision(151))
		expect(table, "one of its slots", 2, false)
		n.mark(seal.Retired, few, 0)
		expect(table, "one of its slots that was retired meanwhile", 2, false)
		later := begin()
		defer later.Close()
		expect(later, "a slot that it leaves out", 2, true)
	})
}
