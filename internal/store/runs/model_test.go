package runs

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

type key struct {
	group uint32
	slot  string
}

func sortedKeys(records map[key]string) []key {
	return slices.SortedFunc(maps.Keys(records), func(a, b key) int {
		if a.group != b.group {
			return int(int64(a.group) - int64(b.group))
		}
		return strings.Compare(a.slot, b.slot)
	})
}

// fixture is a Set on a disk in memory, and the records that it should hold.
type fixture struct {
	*Set
	t        testing.TB
	disk     *pebblefs.Mem
	options  Options
	manifest []byte
	want     map[key]string
	random   *rand.Rand
}

func newFixture(t testing.TB, seed uint64, fileBytes int) *fixture {
	f := &fixture{t: t, disk: pebblefs.NewCrashableMem(), want: map[key]string{}, random: rand.New(rand.NewPCG(seed, 0))}
	f.options = Options{Dir: "/data", FileBytes: fileBytes, Logger: slog.New(slog.DiscardHandler), Save: func(manifest []byte) error {
		f.manifest = manifest
		return nil
	}}
	f.must(failstop.MakeDir(f.disk, f.options.Dir))
	f.must(f.reopen())
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) must(err error) {
	if err != nil {
		f.t.Helper()
		f.t.Fatal(err)
	}
}

func (f *fixture) reopen() error {
	f.options.FS = f.disk
	set, err := Open(f.options, f.manifest)
	if err == nil {
		if f.Set != nil {
			f.Close()
		}
		f.Set = set
	}
	return err
}

func (f *fixture) fill(w *Writer, records map[key]string) *Writer {
	for _, k := range sortedKeys(records) {
		f.must(w.Append(k.group, []byte(k.slot), []byte(records[k])))
	}
	return w
}

func (f *fixture) add(records map[key]string) {
	f.must(f.Add(f.fill(f.NewWriter(), records), nil))
	maps.Copy(f.want, records)
}

// between is all the names within some bounds.
type between Bounds

func (b between) Covers(slot string) bool           { return Bounds(b).Has(slot) }
func (b between) CoversAll(first, last string) bool { return b.Covers(first) && b.Covers(last) }

func erasureOf(from, to string, groups ...uint32) *Erasure {
	e := &Erasure{Within: []Bounds{{from, to}}, Groups: map[uint32]Names{}, Pause: func() {}}
	for _, group := range groups {
		e.Groups[group] = between{from, to}
	}
	return e
}

func (f *fixture) erase(from, to string, groups ...uint32) {
	f.must(f.Erase(f.t.Context(), erasureOf(from, to, groups...)))
	maps.DeleteFunc(f.want, func(k key, _ string) bool { return slices.Contains(groups, k.group) && Bounds{from, to}.Has(k.slot) })
}

// fresh returns records of about 60 bytes with random names.
func (f *fixture) fresh(count, groups int) map[key]string {
	records := map[key]string{}
	for range count {
		records[key{uint32(f.random.IntN(groups)), fmt.Sprintf("batch/%016x", f.random.Uint64())}] = fmt.Sprintf("%040d", f.random.Uint32())
	}
	return records
}

func (f *fixture) checkSlot(v *View, want map[key]string, k key) {
	got, found := "", false
	f.must(v.Get(k.group, k.slot, func(value []byte) error {
		got, found = string(value), true
		return nil
	}))
	if value, stored := want[k]; found != stored || got != value {
		f.t.Fatalf("%v has %.40q (found: %v), and should have %.40q (stored: %v)", k, got, found, value, stored)
	}
}

// checkView scans each group from a name on, and looks some of its slots up.
func (f *fixture) checkView(v *View, want map[key]string, groups []uint32, from string) {
	keys := slices.DeleteFunc(sortedKeys(want), func(k key) bool { return k.slot < from })
	for _, group := range groups {
		it := v.Iterate(group, from)
		for ; it.Next(); keys = keys[1:] {
			if k := (key{group, string(it.Slot())}); len(keys) == 0 || k != keys[0] || string(it.Value()) != want[k] {
				f.t.Fatalf("a scan gives %v = %.40q, and should give %v", k, it.Value(), keys[:min(1, len(keys))])
			} else if f.random.IntN(8) == 0 {
				f.checkSlot(v, want, k)
			}
		}
		f.must(it.Close())
	}
	if len(keys) > 0 {
		f.t.Fatalf("scans leave out %d records, first %v", len(keys), keys[0])
	}
}

func (f *fixture) check(groups ...uint32) {
	v := f.View()
	defer v.Release()
	f.checkView(v, f.want, groups, "")
	var questions []Question
	for k := range f.want {
		if !f.MayContain(k.group, k.slot) {
			f.t.Fatalf("%v is stored, and is called new", k)
		}
		questions = append(questions, Question{Group: k.group, Slot: k.slot}, Question{Group: k.group, Slot: k.slot + "a", MayContain: true})
	}
	questions = questions[:min(len(questions), 200)]
	f.Screen(questions)
	for _, q := range questions {
		if q.MayContain != f.MayContain(q.Group, q.Slot) {
			f.t.Fatalf("%+v has another answer by itself", q)
		}
	}
}

func (f *fixture) scrub() (err error) {
	for at := uint64(0); ; {
		if at, err = f.Scrub(at, true, func(int) bool { return true }); at == 0 || err != nil {
			return err
		}
	}
}

var modelGroups = []uint32{0, 1, 2, 7, 1<<32 - 1}

// oddName returns one of a few thousand names, many of which are prefixes of others.
func (f *fixture) oddName() string {
	name := [...]string{"", "a/", strings.Repeat("long/", 40)}[f.random.IntN(3)]
	for range f.random.IntN(7) {
		name += [...]string{"\x00", "a", "b", "\xff"}[f.random.IntN(4)]
	}
	return name
}

func (f *fixture) oddRecords(groups []uint32) map[key]string {
	records := map[key]string{}
	for range f.random.IntN(120) {
		size := f.random.IntN(1 << f.random.IntN(9))
		if f.random.IntN(200) == 0 {
			size = largeBlockBytes
		}
		records[key{groups[f.random.IntN(len(groups))], f.oddName()}] = strings.Repeat(string(rune('A'+f.random.IntN(50))), size)
	}
	return records
}

// Each seed is a random history of edits, steps of merges, edits in the middle of a step, and losses of power.
func TestTheTablesHoldWhatAMapWouldWhateverHappens(t *testing.T) {
	var interrupted, overtaken int
	for seed := range uint64(modelSeeds) {
		f := newFixture(t, seed, 4<<10<<(seed%4))
		f.options.Memory = int64(seed%3) * 4000
		pinned, pinnedRecords := f.View(), map[key]string{}
		for range 200 {
			switch f.random.IntN(16) {
			default:
				f.edit()
			case 0, 1, 2, 3, 4:
				for range 1 + f.random.IntN(4) {
					_, err := f.work(t.Context(), false)
					f.must(err)
				}
			case 5, 6:
				v := f.View()
				if next := [...]*step{v.nextMerge(), v.nextRewrite(1 << 40)}[f.random.IntN(2)]; next != nil {
					f.edit()
					f.must(v.take(t.Context(), next, func() {}))
					overtaken++
				}
				v.Release()
			case 7:
				f.checkView(pinned, pinnedRecords, modelGroups, f.oddName())
				pinned.Release()
				if f.losePower(); slices.Contains(f.current.merging(), true) {
					interrupted++
				}
				f.check(modelGroups...)
				pinned, pinnedRecords = f.View(), maps.Clone(f.want)
			}
			f.checkSlot(f.current, f.want, key{modelGroups[f.random.IntN(len(modelGroups))], f.oddName()})
		}
		pinned.Release()
		f.must(errors.Join(f.MergeAllDue(t.Context()), f.scrub()))
		f.check(modelGroups...)
		if names, _ := f.disk.List("/data"); len(names) != len(f.Files()) {
			t.Fatalf("seed %d: the disk has %d files, of which %d are in use", seed, len(names), len(f.Files()))
		}
	}
	if interrupted == 0 || overtaken == 0 {
		t.Errorf("%d merges were interrupted and %d overtaken by an edit; the test needs both", interrupted, overtaken)
	}
}

func (f *fixture) edit() {
	switch group := modelGroups[f.random.IntN(len(modelGroups))]; f.random.IntN(20) {
	default:
		f.add(f.oddRecords(modelGroups))
	case 0:
		f.must(f.DropGroup(group, nil))
		maps.DeleteFunc(f.want, func(k key, _ string) bool { return k.group == group })
	case 1:
		from := f.oddName()
		to := [...]string{from + "b", from + "\xff", f.oddName()}[f.random.IntN(3)]
		f.erase(from, to, [][]uint32{{group}, modelGroups}[f.random.IntN(2)]...)
	case 2, 3:
		records := f.oddRecords([][]uint32{{group}, modelGroups}[f.random.IntN(2)])
		f.must(f.Ingest(f.fill(f.NewBaseWriter(), records), nil))
		maps.Copy(records, f.want)
		f.want = records
	}
}

// losePower cuts the power while the next manifest is being saved. That manifest may or may not survive.
func (f *fixture) losePower() {
	records, lost, disk := f.oddRecords(modelGroups), errors.New("no power"), f.disk
	f.opts.Save = func(manifest []byte) error {
		if f.disk = disk.CrashClone(pebblefs.Crash{}); f.random.IntN(2) == 0 {
			f.manifest = manifest
		}
		return lost
	}
	if _, err := f.work(f.t.Context(), false); !errors.Is(err, lost) {
		f.must(err)
		before, w := f.manifest, f.fill(f.NewWriter(), records)
		if err := f.Add(w, nil); !errors.Is(err, lost) {
			f.t.Fatalf("Add returns %v although its manifest was not saved", err)
		}
		if w.Abort(); !slices.Equal(before, f.manifest) {
			maps.Copy(f.want, records)
		}
	}
	if f.random.IntN(2) == 0 { // the process outlived the failure, and must have deleted nothing that either manifest lists
		f.disk = disk
	}
	f.must(f.reopen())
	f.must(f.RemoveStrays())
}
