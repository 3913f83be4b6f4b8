package store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

// tableOf returns a table of format 4 with a decision of each of the values, in order of their slots, and its list of blocks.
func tableOf(t *testing.T, prefix string, values []string) (table, list []byte) {
	n := nodeWith(t, prefix, values)
	return n.readFile(n.largest(".sst")), n.readFile(store.BlockListOf(n.largest(".sst")))
}

func nodeWith(t *testing.T, prefix string, values []string) *node {
	n := newNode(t)
	var entries []replica.Entry
	for i, value := range values {
		entries = append(entries, replica.Entry{Slot: fmt.Sprintf("%s/%06d", prefix, i), Record: paxos.Decision(paxos.Proposal{Key: "k", Value: value})})
	}
	n.merge(0, entries...)
	must(t, n.CloseAsFormat4(true))
	return n
}

// slotsIn returns the slots that a salvage finds in a table.
func slotsIn(table, list []byte) (slots []string) {
	store.ScanTable(table, list, func(key, _ []byte) {
		if key[0] == 'r' {
			slots = append(slots, string(key[5:]))
		}
	})
	return slots
}

func noise(size int) string {
	b := make([]byte, size)
	rand.Read(b)
	return string(b)
}

func TestDamageCostsASalvageOnlyTheBlocksThatItTouches(t *testing.T) {
	heavy.Skip(t)
	for name, c := range map[string]struct {
		count, perBlock int
		value           func(i int) string
	}{
		"compressed":     {20_000, 200, func(i int) string { return fmt.Sprint("a value of some length ", i) }},
		"not compressed": {5000, 20, func(int) string { return noise(300) }},
		"large":          {40, 1, func(int) string { return noise(64 << 10) }},
		"mixed":          {400, 4, func(i int) string { return noise(i%3*2000) + strings.Repeat("v", i%2*70_000/2) + noise(1000) }},
	} {
		values := make([]string, c.count)
		for i := range values {
			values[i] = c.value(i)
		}
		whole, list := tableOf(t, "slot", values)
		size := len(whole)
		for how, spoil := range map[string]struct {
			blocks int
			do     func(b []byte) []byte
		}{
			"nothing":                   {0, func(b []byte) []byte { return b }},
			"the footer":                {0, func(b []byte) []byte { b[size-30] ^= 1; return b }},
			"a cut":                     {0, func(b []byte) []byte { return b[:size-700] }},
			"two bits":                  {2, func(b []byte) []byte { b[size/2] ^= 1; b[size*3/4] ^= 1; return b }},
			"two bits and the footer":   {2, func(b []byte) []byte { b[size/2] ^= 1; b[size/2+size/50] ^= 1; b[size-30] ^= 1; return b }},
			"the first and last sector": {1, func(b []byte) []byte { clear(b[:512]); clear(b[size-512:]); return b }},
			"a sector and the footer":   {2, func(b []byte) []byte { clear(b[size*2/3:][:512]); b[size-30] ^= 1; return b }},
		} {
			if lost := c.count - len(slotsIn(spoil.do(bytes.Clone(whole)), list)); lost < 0 || lost > spoil.blocks*c.perBlock {
				t.Errorf("%s values: %s cost %d of %d records", name, how, lost, c.count)
			}
		}
	}
}

func TestBlocksInsideAClientsValueAreNotSalvaged(t *testing.T) {
	values := make([]string, 1000)
	for i := range values {
		values[i] = noise(300)
	}
	forged, _ := tableOf(t, "victim", values[:20])
	values[500] = noise(20_000) + string(forged) + noise(20_000)
	table, list := tableOf(t, "slot", values)
	at := bytes.Index(table, forged)
	if at < 0 {
		t.Fatal("the value was compressed")
	}
	for _, spoilt := range []int{at - 100, len(table) - 30} { // its block, and then the footer too
		table[spoilt] ^= 1
		slots := slotsIn(table, list)
		if len(slots) < 980 || slices.ContainsFunc(slots, func(slot string) bool { return strings.HasPrefix(slot, "victim") }) {
			t.Errorf("found %d slots, up to %q", len(slots), slices.Max(slots))
		}
	}
}

func TestASalvageThatMetErrorsHasNotEnded(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead, errorfs.OpList} {
		for _, kind := range []string{".sst", ".log", "-a"} {
			n := agedNode(t)
			n.writeFile(n.largest("MANIFEST"), nil)
			var out, met atomic.Bool
			n.inject(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt {
					op.Kind = errorfs.OpFileRead
				}
				if out.Load() && op.Kind == failing && strings.Contains(op.Path, "damaged-") && strings.HasSuffix(op.Path, kind) {
					met.Store(true)
					return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
				}
				return nil
			}).open()
			out.Store(true)
			for range 3 {
				if err := n.trySalvage(); !met.Load() {
					break
				} else if !errors.Is(err, store.ErrUnreadable) {
					t.Fatalf("with failing calls of kind %d on *%s: %v", failing, kind, err)
				}
				n.OutwaitBadSectors()
			}
			out.Store(false)
			n.salvage().expectDecided(0, agedSlots)
			n.stop()
		}
	}
}

// 'verdict recover apply' refuses a directory that gives fewer records than it did at its survey.
func TestASalvageThatHadToTryAgainHandsOverAsManyRecordsAsOneThatDidNot(t *testing.T) {
	for _, kind := range []string{".sst", "a.log", "b.log"} {
		n := agedNode(t)
		n.writeFile(n.largest("MANIFEST"), nil)
		var out atomic.Bool
		n.inject(func(op errorfs.Op) error {
			if out.Load() && op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "damaged-") && strings.HasSuffix(op.Path, kind) {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		var counts [2]int
		for i := range counts {
			count := func(_ uint32, entries []replica.Entry) error { counts[i] += len(entries); return nil }
			n.open()
			if out.Store(i == 1); i == 1 && !errors.Is(n.Salvage(count), store.ErrUnreadable) {
				t.Fatalf("no read of *%s has failed", kind)
			}
			out.Store(false)
			must(t, n.Salvage(count))
			n.stop()
		}
		if counts[0] == 0 || counts[1] != counts[0] {
			t.Errorf("a salvage gives %d records, and %d after *%s could not be read", counts[0], counts[1], kind)
		}
	}
}

func TestASalvageDoesWithoutASectorThatStaysBadAndReadsTheRest(t *testing.T) {
	n := agedNode(t)
	table := n.largest(".sst")
	bad := int64(len(n.readFile(table))*3/4) &^ 511
	n.writeFile(n.largest("MANIFEST"), nil)
	n.wrap = func(disk vfs.FS) vfs.FS { return badSectors{disk, n.disk.PathBase(table), bad, bad + 1} }
	n.open()
	for range 2 {
		if err := n.trySalvage(); !errors.Is(err, store.ErrUnreadable) {
			t.Fatalf("Salvage: %v", err)
		}
	}
	n.OutwaitBadSectors()
	if missing, err := n.salvage().audit(); err != nil || missing > agedSlots/5 {
		t.Errorf("one bad sector cost %d records (%v)", missing, err)
	}
}

// The rest of such a file may come from the page cache, or from another disk of the volume.
func TestASalvageWaitsForALargePartOfAFileHoweverLongItIsOutOfReach(t *testing.T) {
	const slots = 20_000
	n := newNode(t)
	n.decide(0, slots)
	n.stop()
	table := n.largest(".sst")
	for _, log := range n.logs() {
		must(t, n.disk.Remove(log))
	}
	disk := &badSectors{n.disk, n.disk.PathBase(table), 4096, int64(len(n.readFile(table)))}
	n.wrap = func(vfs.FS) vfs.FS { return disk }
	n.open()
	for range 3 {
		if err := n.trySalvage(); !errors.Is(err, store.ErrUnreadable) {
			t.Fatalf("with all but the first page of a table unreadable, Salvage returns %v", err)
		}
		n.OutwaitBadSectors()
	}
	disk.to = disk.from
	n.salvage().expectDecided(0, slots)
}

// badSectors is a disk on which a part of a file that was set aside cannot be read.
type badSectors struct {
	vfs.FS
	name     string
	from, to int64
}

func (d badSectors) Open(path string) (vfs.File, error) {
	file, err := d.FS.Open(path)
	if err == nil && strings.Contains(path, "damaged-") && strings.HasSuffix(path, d.name) && d.from < d.to {
		file = badFile{file, d.from, d.to}
	}
	return file, err
}

type badFile struct {
	vfs.File
	from, to int64
}

func (f badFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badFile) ReadAt(b []byte, offset int64) (int, error) {
	if offset < f.to && f.from < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

// forgedSlots returns the slots that a salvage hands over, and that nobody proposed for.
func (n *node) forgedSlots() (forged []string) {
	must(n.t, n.Salvage(func(_ uint32, entries []replica.Entry) error {
		for _, e := range entries {
			if strings.Contains(e.Slot, "victim") {
				forged = append(forged, e.Slot)
			}
		}
		return nil
	}))
	return forged
}

// The forged slots sort next to the one whose value holds them, and so contradict no block around it.
func TestNoDamageToATableMakesASalvageTakeARecordFromInsideAValue(t *testing.T) {
	values := make([]string, 1000)
	for i := range values {
		values[i] = noise(300)
	}
	forged, _ := tableOf(t, "slot/000500/victim", values[:100])
	forged = forged[bytes.Index(forged, []byte(values[30])):bytes.Index(forged, []byte(values[70]))] // blocks of records alone
	values[500] = noise(20_000) + string(forged) + noise(20_000)
	for _, listLost := range []bool{false, true} {
		n := nodeWith(t, "slot", values)
		n.stop()
		table := n.largest(".sst")
		n.flip(table, bytes.Index(n.readFile(table), forged)-100, 0)
		n.flip(table, len(n.readFile(table))-30, 0)
		n.writeFile(n.largest("MANIFEST"), nil)
		for _, log := range n.logs() {
			n.writeFile(log, nil)
		}
		want := uint64(980)
		if listLost {
			want = 480
			_ = n.disk.Remove(store.BlockListOf(table))
		}
		if forged := n.open().forgedSlots(); len(forged) > 0 {
			t.Errorf("without the list of blocks: %t. The salvage took %q", listLost, forged)
		}
		if got := n.salvage().Group(0).Count(); got < want {
			t.Errorf("without the list of blocks: %t. The salvage found %d records", listLost, got)
		}
	}
}

// Everything that says where records are is lost: the manifest, the logs, and each table's index.
func TestASalvageFindsEveryRecordOfMergedTablesAndNoneInsideAValue(t *testing.T) {
	const runs, each = 11, 200
	forger, n := newNode(t), newNode(t)
	forger.merge(0, replica.Entry{Slot: "victim", Record: decision(0).Record})
	must(t, forger.FlushTables())
	n.merge(0, replica.Entry{Slot: "slot", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: string(forger.readFile(forger.largest(".sst")))})})
	for run := range runs {
		n.decide(run*each, (run+1)*each)
		must(t, n.FlushTables())
	}
	if must(t, n.MergeTables()); n.Runs() >= runs {
		t.Fatal("nothing was merged")
	}
	n.stop()
	for _, path := range n.files(dataDir) {
		if content := n.readFile(path); strings.HasSuffix(path, ".sst") {
			n.writeFile(path, content[:len(content)-200])
		} else {
			n.writeFile(path, nil)
		}
	}
	if forged := n.open().forgedSlots(); len(forged) > 0 {
		t.Errorf("the salvage took %q", forged)
	}
	n.salvage().expectDecided(0, runs*each)
}

// With the counter gone, only the store's own checks can tell.
func TestAMissingShortOrSwappedTableNeverPassesForASoundStore(t *testing.T) {
	for name, spoil := range map[string]func(n *node, one, other string){
		"missing": func(n *node, one, _ string) { must(t, n.disk.Remove(one)) },
		"short":   func(n *node, one, _ string) { n.writeFile(one, n.readFile(one)[:len(n.readFile(one))-1]) },
		"swapped": func(n *node, one, other string) {
			must(t, errors.Join(n.disk.Rename(one, "/spare"), n.disk.Rename(other, one), n.disk.Rename("/spare", other)))
		},
	} {
		n := newNode(t)
		n.join(0)
		for _, from := range []int{100, 200} { // so that the two tables have the same size
			n.decide(from, from+100)
			must(t, n.FlushTables())
		}
		n.stop()
		tables := slices.DeleteFunc(n.files(dataDir), func(path string) bool { return !strings.HasSuffix(path, ".sst") })
		spoil(n, tables[0], tables[1])
		n.opts.CounterDir = t.TempDir()
		if n.open().expectEvidence(0, replica.Behind); !n.HasDamagedFiles() {
			t.Errorf("%s: nothing was set aside", name)
		}
		if n.salvage().expectDecided(200, 300); name != "missing" {
			n.expectDecided(100, 200)
		}
	}
}

// Flash that has been erased reads as ones.
func TestNoDamageToALogMakesASalvageTakeARecordFromInsideAValue(t *testing.T) {
	victim := replica.Entry{Slot: "victim", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: "forged"})}
	n := newNode(t)
	n.decide(0, 100)
	n.merge(0, replica.Entry{Slot: "slot", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: string(store.FrameOf(1<<64-1, victim))})})
	n.crash()
	for _, log := range n.logs() {
		b := n.readFile(log)
		copy(b, bytes.Repeat([]byte{0xff}, 512))
		n.writeFile(log, b)
	}
	if forged := n.open().forgedSlots(); len(forged) > 0 {
		t.Errorf("the salvage took %q", forged)
	}
	if n.salvage().record(0, "slot") == (paxos.Record{}) {
		t.Error("the commit after the damage was not salvaged")
	}
}

// A value may be full of end markers, and one fault can cut both logs at the end of a block.
func TestNoCutOfTheLogsMakesASalvageTakeARecordFromInsideAValue(t *testing.T) {
	const lineage, block = 1<<64 - 1, 4096
	victim := replica.Entry{Slot: "victim", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: "forged"})}
	marker := store.EndMarkerOf(lineage)
	for _, erased := range []int{0, 512} {
		n := newNode(t)
		n.decide(0, 100)
		must(t, n.FlushTables()) // so that the value is the first commit of a log
		value := noise(1000) + string(store.FrameOf(lineage, victim)) + strings.Repeat(string(marker), 1000)
		n.merge(0, replica.Entry{Slot: "one", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: value})})
		must(t, n.FlushTables())
		n.merge(0, replica.Entry{Slot: "two", Record: paxos.Decision(paxos.Proposal{Key: "k", Value: value})})
		n.crash()
		for _, log := range n.logs() {
			b := n.readFile(log)
			at := bytes.Index(b[block:], marker)
			if at < 0 {
				t.Fatalf("%s does not hold the value", log)
			}
			copy(b, bytes.Repeat([]byte{0xff}, erased))
			n.writeFile(log, b[:block+at+len(marker)]) // a client can pad its value so that a block ends there
		}
		if forged := n.open().forgedSlots(); len(forged) > 0 {
			t.Errorf("with %d bytes erased, the salvage took %q", erased, forged)
		}
	}
}

// No manifest names the lineage then, so only the log's first word, its note or a counter does.
func TestABadFirstCommitCostsASalvageNoOtherWhenTheTablesAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		at, cut   int
		needsName bool
	}{
		"lineage": {0, 0, true}, "number": {8, 0, false}, "length": {17, 0, true}, "batch": {30, 0, false},
		"lineage, in logs with no end markers,": {0, 1, true}, "batch, in logs with no end markers,": {30, 1, false},
	} {
		for _, left := range []string{"the rollback counter", "the lasting counter", "its note", "no counter"} {
			if n := spoilFirstCommit(t, c.at, c.cut, left); (left != "no counter" || !c.needsName) && !n.salvagesLaterCommits() {
				t.Errorf("with %s left, a wrong bit in the first commit's %s cost the later commits", left, name)
			}
		}
	}
}

// By then the counters name the lineage of the new store.
func TestASalvageAfterARestartFindsALogWhoseFirstBytesAreBad(t *testing.T) {
	for _, at := range []int{0, 17} {
		for _, left := range []string{"the rollback counter", "the lasting counter", "its note"} {
			if !spoilFirstCommit(t, at, 0, left).open().crash().salvagesLaterCommits() {
				t.Errorf("with %s left, a wrong bit in byte %d cost the later commits", left, at)
			}
		}
	}
}

// spoilFirstCommit returns a stopped node that has lost its tables and manifest, a bit and some last bytes of each log, and all but one of the
// counters and the note that name their lineage.
func spoilFirstCommit(t *testing.T, at, cut int, left string) *node {
	n := newNodeIn(t, t.TempDir())
	n.opts.StateDirs = []string{t.TempDir()}
	n.open().decide(0, 100)
	for _, slot := range []string{"one", "two"} {
		n.merge(0, replica.Entry{Slot: slot, Record: paxos.Decision(paxos.Proposal{Key: "k", Value: "v"})})
	}
	n.crash()
	for _, path := range n.files(dataDir) {
		if strings.HasSuffix(path, ".sst") || strings.HasSuffix(path, "MANIFEST") {
			n.writeFile(path, nil)
		}
	}
	for _, log := range n.logs() {
		if b := n.readFile(log); len(b) > at {
			b[at] ^= 1
			n.writeFile(log, b[:len(b)-cut])
		}
	}
	for _, path := range n.files(dataDir) {
		if strings.Contains(path, "LINEAGE-") && left != "its note" {
			must(t, n.disk.Remove(path))
		}
	}
	if left != "the rollback counter" {
		n.opts.CounterDir = t.TempDir()
	}
	if left != "the lasting counter" {
		n.opts.StateDirs = nil
	}
	return n
}

func (n *node) salvagesLaterCommits() bool {
	n.open().salvage()
	return n.record(0, "one") != paxos.Record{} && n.record(0, "two") != paxos.Record{}
}
