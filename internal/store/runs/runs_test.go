package runs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

func (f *fixture) read(path string) []byte {
	content, err := failstop.ReadFile(f.disk, path)
	f.must(err)
	return content
}

func (f *fixture) write(path string, content []byte) {
	file, err := f.disk.Create(path)
	f.must(err)
	_, err = file.Write(slices.Clone(content))
	f.must(errors.Join(err, file.Close()))
}

func (f *fixture) grow(checkpoints, records, groups int) {
	for range checkpoints {
		f.add(f.fresh(records, groups))
		f.must(f.MergeAllDue(f.t.Context()))
	}
}

// readsPerNewSlot returns the blocks that a look-up of an absent slot reads.
func (f *fixture) readsPerNewSlot(tries, groups int) float64 {
	before := f.Stats().Reads
	for k := range f.fresh(tries, groups) {
		f.checkSlot(f.current, f.want, k)
	}
	return float64(f.Stats().Reads-before) / float64(tries)
}

func TestANewSlotIsNearlyAlwaysKnownWithoutARead(t *testing.T) {
	f := newFixture(t, 1, 4<<10)
	f.grow(3*64+7*8+7, 130, 2) // the most runs that three levels can have
	f.must(f.reopen())
	if reads := f.readsPerNewSlot(20_000, 2); reads > 0.03 || f.Stats().Runs != 17 {
		t.Errorf("a new slot takes %.3f reads in %d runs", reads, f.Stats().Runs)
	}
	if allocations := testing.AllocsPerRun(100, func() { f.MayContain(1, "batch/8") }); allocations > 0 {
		t.Errorf("asking the filters makes %v allocations", allocations)
	}
	f.check(0, 1)
	if open := len(f.handles.open); open > maxHandles || f.Stats().Files <= maxHandles {
		t.Errorf("%d of %d files are open", open, f.Stats().Files)
	}
}

func TestAFloodOfCheckpointsDoesNotStarveTheLargeMerges(t *testing.T) {
	f := newFixture(t, 1, 8<<10)
	for range 12 * 64 {
		for f.add(f.fresh(10, 2)); f.current.debt() >= crowdedDebt; {
			_, err := f.work(t.Context(), false)
			f.must(err)
		}
		if debt := f.current.debtOf(2); debt > crowdedDebt/2 {
			t.Fatalf("%d large runs wait for a merge", debt)
		}
	}
	f.check(0, 1)
}

func TestARunThatSinksAmongTheOldestHalvesItsFilters(t *testing.T) {
	f := newFixture(t, 1, 8<<10)
	f.add(f.fresh(2000, 1))
	for range narrowRuns - 1 {
		f.add(map[key]string{{0, "slot"}: ""})
	}
	f.add(f.fresh(2000, 2))
	f.must(f.MergeAllDue(t.Context()))
	newest := f.current.stack[narrowRuns].files[0].table
	before := len(newest.filter.memory.bytes)
	f.erase("slot", "", 0)
	f.must(f.MergeAllDue(t.Context()))
	if now := len(newest.filter.memory.bytes); now > before/2 || now < before*4/10 {
		t.Errorf("its filter went from %d bytes to %d", before, now)
	}
	f.check(0, 1)
	running := f.Stats().MemoryBytes
	f.must(f.reopen())
	if reads := f.readsPerNewSlot(5000, 2); reads > 0.03 || f.Stats().MemoryBytes != running {
		t.Errorf("after a restart a new slot takes %.3f reads, with %d bytes in place of %d", reads, f.Stats().MemoryBytes, running)
	}
	f.check(0, 1)
}

func TestTheNewestRecordsKeepWideFiltersAsFarAsMemoryAllows(t *testing.T) {
	const records = 50_000
	f := newFixture(t, 1, 8<<10)
	for run := range 4 {
		w := f.NewWriter()
		for i := range records {
			f.must(w.Append(0, fmt.Appendf(nil, "%06d/%d", i, run), nil))
		}
		f.must(f.Add(w, nil))
	}
	for _, c := range []struct {
		wide, memory int64
		halved       int
	}{{0, 0, 4}, {2 * records, 0, 2}, {4 * records, 0, 0}, {4 * records, 8 * records, 3}} {
		f.options.WideRecords, f.options.Memory = c.wide, c.memory
		f.must(f.reopen())
		for i, r := range f.current.stack {
			if filter := &r.files[0].filter; !filter.loaded() || filter.halved != (i < c.halved) {
				t.Errorf("%+v: run %d has a filter: %t, which is halved: %t", c, i, filter.loaded(), filter.halved)
			}
		}
	}
}

func TestALargeTableTakesLittleMemory(t *testing.T) {
	f := newFixture(t, 1, 0)
	w, value := f.NewBaseWriter(), make([]byte, 50)
	for i := range uint64(150_000) {
		f.must(w.Append(1, fmt.Appendf(nil, "batch/%016x", i<<46|f.random.Uint64()>>18), value))
	}
	f.must(f.Ingest(w, nil))
	if stats := f.Stats(); float64(stats.MemoryBytes) > 1.4*float64(stats.Records) {
		t.Errorf("%d records take %d bytes of memory", stats.Records, stats.MemoryBytes)
	}
}

func TestBeyondItsBudgetASetReadsOnceASlotAndSaysSo(t *testing.T) {
	var log bytes.Buffer
	f := newFixture(t, 1, 64<<10)
	f.options.Memory, f.options.Logger = 16_000, slog.New(slog.NewTextHandler(&log, nil))
	f.must(f.reopen())
	f.grow(60, 300, 2)
	stats, reads := f.Stats(), f.readsPerNewSlot(1000, 2)
	if stats.MemoryBytes > f.options.Memory || stats.WantedBytes < 2*f.options.Memory || stats.Unfiltered == 0 || reads > 1.1 {
		t.Errorf("a new slot takes %.2f reads, with %+v", reads, stats)
	}
	if strings.Count(log.String(), "no longer fit") != 1 {
		t.Errorf("the log should say once that the filters do not fit:\n%s", &log)
	}
	f.check(0, 1)
}

func TestAnErasureDeletesWholeTablesAndRewritesOnlyTheEdges(t *testing.T) {
	f := newFixture(t, 1, 16<<10)
	f.grow(64, 300, 3)
	f.add(map[key]string{{1, "batch/5"}: "a card number", {1, "batch/f"}: "kept"})
	before := f.Stats()
	e := erasureOf("batch/4", "batch/c", 0, 1, 2)
	for dropped, err := int64(1), error(nil); dropped > 0; f.must(err) {
		dropped, err = f.dropSome(t.Context(), e)
	}
	if now := f.Stats(); now.Bytes > before.Bytes*6/10 || now.WrittenBytes != before.WrittenBytes {
		t.Errorf("deleting the tables within half of the names leaves %+v of %+v", now, before)
	}
	f.erase("batch/4", "batch/c", 0, 1, 2)
	if now := f.Stats(); now.Records != int64(len(f.want)) || now.WrittenBytes-before.WrittenBytes > before.Bytes/10 {
		t.Errorf("rewriting the edges leaves %+v of %+v, for %d records", now, before, len(f.want))
	}
	names, _ := f.disk.List("/data")
	for _, name := range names {
		if bytes.Contains(f.read("/data/"+name), []byte("a card number")) {
			t.Errorf("%s still holds a value that was erased", name)
		}
	}
	f.check(0, 1, 2)
}

func TestDroppingGroupsWritesAtMostThriceWhatItFrees(t *testing.T) {
	f := newFixture(t, 1, 64<<10)
	f.grow(8, 2000, 20)
	before := f.Stats()
	for group := range uint32(20) {
		f.must(errors.Join(f.DropGroup(group, nil), f.MergeAllDue(t.Context())))
		now := f.Stats()
		if written, freed := now.WrittenBytes-before.WrittenBytes, before.Bytes-now.Bytes; written > freed*31/10 || now.Bytes > before.Bytes*int64(19-group)/13 {
			t.Fatalf("after %d of 20 groups, %d of %d bytes are left, and %d were written", group+1, now.Bytes, before.Bytes, written)
		}
	}
}

// smallDisk reports what its files leave of a size.
type smallDisk struct {
	vfs.FS
	size, peak uint64
}

func (d *smallDisk) GetDiskUsage(dir string) (usage vfs.DiskUsage, err error) {
	names, err := d.List(dir)
	for _, name := range names {
		info, _ := d.Stat(d.PathJoin(dir, name))
		usage.UsedBytes += uint64(info.Size())
	}
	usage.TotalBytes = d.size
	usage.AvailBytes, d.peak = d.size-min(d.size, usage.UsedBytes), max(d.peak, usage.UsedBytes)
	return usage, err
}

func TestAMergeNeedsRoomForOnlyAFewTables(t *testing.T) {
	const fileBytes = 8 << 10
	f := newFixture(t, 1, fileBytes)
	f.grow(255, 60, 2)
	f.add(f.fresh(60, 2))
	disk := &smallDisk{FS: f.disk, size: uint64(f.Stats().Bytes)}
	f.opts.FS = disk
	if f.must(f.MergeAllDue(t.Context())); f.Stats().Runs != 18 {
		t.Fatalf("a full disk is left with %d runs", f.Stats().Runs)
	}
	disk.size += 20 * fileBytes
	if f.must(f.MergeAllDue(t.Context())); f.Stats().Runs != 1 || disk.peak > disk.size || disk.size < 100*fileBytes {
		t.Errorf("%d runs are left, and the disk of %d bytes held %d", f.Stats().Runs, disk.size, disk.peak)
	}
	f.check(0, 1)
}

func TestAMergeOfCheckpointsBeginsOnlyIfItCanEnd(t *testing.T) {
	f := newFixture(t, 1, 8<<10)
	for range smallFanIn {
		f.add(f.fresh(400, 2))
	}
	before := f.Stats().Bytes
	room := before * 3 / 2
	f.opts.CanSpare = func(bytes int64) bool { return f.Stats().Bytes+bytes <= room }
	if f.must(f.MergeAllDue(t.Context())); f.Stats().Bytes != before {
		t.Errorf("%d bytes have become %d", before, f.Stats().Bytes)
	}
	room += before
	if f.must(f.MergeAllDue(t.Context())); f.Stats().Runs != 1 {
		t.Errorf("with room, %d runs are left", f.Stats().Runs)
	}
}

// everyName is a set of slots.
type everyName struct{}

func (everyName) Covers(string) bool         { return true }
func (everyName) CoversAll(_, _ string) bool { return true }

func TestAnErasureNeedsRoomOnlyForWhatItKeeps(t *testing.T) {
	f, large := newFixture(t, 1, 0), strings.Repeat("v", 50<<10)
	f.add(map[key]string{{0, "doomed"}: "small", {1, "kept"}: large})
	f.add(map[key]string{{0, "doomed too"}: large + large, {1, "kept too"}: "small"})
	before := f.Stats().Bytes
	f.opts.FS = &smallDisk{FS: f.disk, size: uint64(before) + 20<<10}
	e := &Erasure{Within: []Bounds{{}}, Groups: map[uint32]Names{0: everyName{}}, Pause: func() {}}
	if err := f.Erase(t.Context(), e); !errors.Is(err, failstop.ErrFull) || f.Stats().Bytes > before/2 {
		t.Fatalf("the first attempt leaves %d of %d bytes: %v", f.Stats().Bytes, before, err)
	}
	if f.must(f.Erase(t.Context(), e)); f.Stats().Records != 2 {
		t.Errorf("%d records are left", f.Stats().Records)
	}
}

func TestASmallDroppedGroupIsFreedOnceTheDiskRunsShort(t *testing.T) {
	const fileBytes = 16 << 10
	f := newFixture(t, 1, fileBytes)
	f.grow(8, 800, 10)
	before := f.Stats().Bytes
	disk := &smallDisk{FS: f.disk, size: uint64(2 * before)}
	f.opts.FS = disk
	f.must(errors.Join(f.DropGroup(0, nil), f.MergeAllDue(t.Context())))
	if f.Stats().Bytes != before {
		t.Error("tables were rewritten on a disk with plenty of room")
	}
	disk.size = uint64(before + 3*fileBytes)
	if f.must(f.MergeAllDue(t.Context())); f.Stats().Bytes > before*96/100 || disk.peak > disk.size {
		t.Errorf("%d of %d bytes are left, and the disk of %d held %d", f.Stats().Bytes, before, disk.size, disk.peak)
	}
}

func TestAMissingShortOrSwappedTableIsDamage(t *testing.T) {
	for name, spoil := range map[string]func(f *fixture, path, twin string){
		"missing": func(f *fixture, path, _ string) { f.must(f.disk.Remove(path)) },
		"empty":   func(f *fixture, path, _ string) { f.write(path, nil) },
		"short":   func(f *fixture, path, _ string) { f.write(path, f.read(path)[:len(f.read(path))-1]) },
		"long":    func(f *fixture, path, _ string) { f.write(path, append(f.read(path), 0)) },
		"zeroed":  func(f *fixture, path, _ string) { f.write(path, make([]byte, len(f.read(path)))) },
		"swapped": func(f *fixture, path, twin string) { f.write(path, f.read(twin)) },
	} {
		f := newFixture(t, 1, 0)
		f.add(map[key]string{{1, "slot"}: "vote"})
		f.add(map[key]string{{1, "slot"}: "done"})
		f.check(1)
		spoil(f, f.Files()[0], f.Files()[1])
		if running, starting := f.scrub(), f.reopen(); !errors.Is(running, failstop.ErrDamaged) || !errors.Is(starting, failstop.ErrDamaged) {
			t.Errorf("%s: the scrub returns %v, and Open %v", name, running, starting)
		}
	}
}

func TestAnyFlippedBitIsFoundAndGivesNoWrongAnswer(t *testing.T) {
	f := newFixture(t, 1, 4<<10)
	f.add(f.fresh(12, 3))
	path, manifest := f.Files()[0], f.manifest
	sound := f.read(path)
	for at := range sound {
		spoilt := slices.Clone(sound)
		spoilt[at] ^= 1 << f.random.IntN(8)
		f.write(path, spoilt)
		err := f.reopen()
		if err == nil {
			for k, want := range f.want {
				var got string
				if err := f.Get(k.group, k.slot, func(value []byte) error { got = string(value); return nil }); got != want && !errors.Is(err, failstop.ErrDamaged) {
					t.Fatalf("with a bad byte at %d, %v has %q, and the error is %v", at, k, got, err)
				}
			}
			err = f.scrub()
		}
		if !errors.Is(err, failstop.ErrDamaged) {
			t.Fatalf("a bad byte at %d of %d gives %v", at, len(sound), err)
		}
	}
	f.write(path, sound)
	for at := range manifest {
		f.manifest = slices.Clone(manifest)
		if f.manifest[at] ^= 1; !errors.Is(f.reopen(), failstop.ErrDamaged) {
			t.Fatalf("a bad byte at %d of the manifest is not found", at)
		}
	}
}

func TestTheScrubFindsAFilterOrIndexThatChangedInMemory(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.add(f.fresh(100, 3))
	for _, spoil := range []func(*table){
		func(t *table) { clear(t.filter.bloom) },
		func(t *table) { t.entries[3]++ },
	} {
		f.must(f.reopen())
		if spoil(f.current.stack[0].files[0].table); !errors.Is(f.scrub(), failstop.ErrDamaged) {
			t.Error("the scrub passes")
		}
	}
}

func TestASalvageLosesOnlyTheBadBlocksAndBelievesNoValue(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.add(map[key]string{{0, "forged"}: "by a client"})
	records := f.fresh(2000, 2)
	records[key{0, ""}] = string(f.read(f.Files()[0]))
	f.add(records)
	name, sound := f.disk.PathBase(f.Files()[0]), f.read(f.Files()[0])
	lost := func(name string, content []byte) int {
		missing := maps.Clone(records)
		Salvage(name, content, func(group uint32, slot, value []byte) {
			k := key{group, string(slot)}
			if delete(missing, k); records[k] != string(value) {
				t.Fatalf("%v = %q was never stored", k, value)
			}
		})
		return len(missing)
	}
	if n := lost(name, sound) + lost(f.disk.PathBase(f.Files()[1]), sound); n > 0 {
		t.Errorf("%d records of a sound table are lost, under its own name and another", n)
	}
	for at := 0; at < len(sound); at += 5 * failstop.SectorBytes {
		spoilt := slices.Clone(sound[:len(sound)-failstop.SectorBytes]) // without its index
		clear(spoilt[min(at, len(spoilt)):min(at+headerBytes, len(spoilt))])
		if n := lost(name, spoilt); n > 2*blockBytes/50 {
			t.Errorf("%d records are lost to bad bytes at %d", n, at)
		}
	}
}

func TestRecordsOutOfOrderAreRefusedAndLeaveNoFile(t *testing.T) {
	f := newFixture(t, 1, 0)
	for _, second := range []key{{2, "bb"}, {2, "b"}, {2, "ba"}, {1, "c"}} {
		w := f.fill(f.NewWriter(), map[key]string{{2, "bb"}: ""})
		if err := w.Append(second.group, []byte(second.slot), nil); !errors.Is(err, ErrOrder) || !errors.Is(f.Add(w, nil), ErrOrder) {
			t.Errorf("appending %v returns %v", second, err)
		}
		w.Abort()
	}
	if names, _ := f.disk.List("/data"); len(names) > 0 {
		t.Errorf("%v are left", names)
	}
}

func TestReadersSeeEveryRecordWhileMergesRunAndPushBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, 8<<10)
		f.opts.Hold = func() bool { return true }
		f.add(f.fresh(50, 2))
		first, changed := maps.Clone(f.want), make(chan struct{}, 1)
		f.opts.Save = func([]byte) error {
			select {
			case changed <- struct{}{}:
			default:
			}
			return nil
		}
		var background sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		background.Go(func() {
			defer close(changed)
			if err := f.Maintain(ctx); err != nil {
				t.Error(err)
			}
		})
		background.Go(func() {
			for range changed {
				for k, want := range first {
					var got string
					if err := f.Get(k.group, k.slot, func(value []byte) error { got = string(value); return nil }); got != want || !f.MayContain(k.group, k.slot) {
						t.Errorf("%v has %q, and the error is %v", k, got, err)
					}
				}
			}
		})
		synctest.Wait()
		for range 200 {
			f.must(f.AwaitMerges(ctx))
			if f.add(f.fresh(50, 2)); f.Stats().Runs > 8+8+4+crowdedDebt+1 {
				t.Errorf("%d runs have piled up", f.Stats().Runs)
			}
		}
		stop()
		background.Wait()
		f.check(0, 1)
		if f.Close(); !f.MayContain(0, "any") || !errors.Is(f.Get(0, "any", nil), ErrClosed) {
			t.Error("a closed set calls a slot new")
		}
	})
}

func TestASetSaysThatItLoadsFiltersUntilThoseThatFitAreLoaded(t *testing.T) {
	for _, memory := range []int64{0, 16_000} {
		f := newFixture(t, 1, 64<<10)
		f.options.Memory = memory
		f.grow(60, 300, 2)
		f.must(f.reopen())
		for file := range f.current.files() {
			file.setFilter(filter{}) // as Open leaves those of a large set
		}
		if !f.LoadsFilters() {
			t.Errorf("with a budget of %d, it opens with %+v", memory, f.Stats())
		}
		if f.must(f.MergeAllDue(t.Context())); f.LoadsFilters() {
			t.Errorf("with a budget of %d, it still loads filters: %+v", memory, f.Stats())
		}
	}
}
