package runs

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

const benchGroups, checkpointRecords = 200, 150_000

// sortedRandom yields a checkpoint of random names of 38 bytes, with values of 64.
func sortedRandom(yield func(group uint32, slot, value []byte)) {
	const each = checkpointRecords / benchGroups
	slot, value, raw := []byte("batch/"), make([]byte, 64), make([]byte, 16)
	for group := range uint32(benchGroups) {
		for i := range uint64(each) {
			binary.BigEndian.PutUint64(raw, i*(math.MaxUint64/each)+rand.Uint64N(math.MaxUint64/each))
			binary.BigEndian.PutUint64(raw[8:], rand.Uint64())
			slot = hex.AppendEncode(slot[:6], raw)
			yield(group, slot, value)
		}
	}
}

// BenchmarkFill adds b.N records with their merges, and then times look-ups. Give the size: -benchtime 100000000x.
func BenchmarkFill(b *testing.B) {
	f := &fixture{t: b}
	set, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), Save: func([]byte) error { return nil }}, nil)
	f.must(err)
	defer set.Close()
	var stored, absent []key
	for added := 0; added < b.N; added += checkpointRecords {
		w := set.NewWriter()
		sortedRandom(func(group uint32, slot, value []byte) {
			if f.must(w.Append(group, slot, value)); rand.IntN(b.N) < 100_000 {
				stored = append(stored, key{group, string(slot)})
			}
		})
		f.must(errors.Join(set.Add(w, nil), set.MergeAllDue(b.Context())))
	}
	b.StopTimer()
	sortedRandom(func(group uint32, slot, _ []byte) { absent = append(absent, key{group, string(slot)}) })
	each := func(keys []key, unit string, ask func(key)) {
		rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		for i := range keys {
			keys[i].slot = string([]byte(keys[i].slot)) // a caller has just touched the name
		}
		start := time.Now()
		for _, k := range keys {
			ask(k)
		}
		b.ReportMetric(float64(time.Since(start))/float64(len(keys)), unit)
	}
	stats, passed := set.Stats(), 0
	each(absent, "ns/new", func(k key) {
		if set.MayContain(k.group, k.slot) {
			passed++
		}
	})
	each(stored, "ns/old", func(k key) { f.must(set.Get(k.group, k.slot, func([]byte) error { return nil })) })
	b.ReportMetric(float64(passed)/float64(len(absent)), "reads/new")
	b.ReportMetric(float64(stats.MemoryBytes)/float64(stats.Records), "memory-B/op")
	b.ReportMetric(float64(stats.WrittenBytes)/float64(stats.Records), "written-B/op")
	b.ReportMetric(float64(stats.Runs), "runs")
}

// BenchmarkFormat writes a checkpoint and reads it back, as a merge does. Pebble's table has no filter and no compression.
func BenchmarkFormat(b *testing.B) {
	b.Run("runs", func(b *testing.B) {
		f := &fixture{t: b}
		set, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), Save: func([]byte) error { return nil }}, nil)
		f.must(err)
		defer set.Close()
		for added := 0; added < b.N; added += checkpointRecords {
			w := set.NewWriter()
			sortedRandom(func(group uint32, slot, value []byte) { f.must(w.Append(group, slot, value)) })
			f.must(set.Add(w, nil))
			for group := range uint32(benchGroups) {
				it := set.current.Iterate(group, "")
				for it.Next() {
				}
				f.must(it.Close())
			}
			f.must(set.delete(nil, func(*file) fate { return emptied }))
		}
	})
	b.Run("pebble", func(b *testing.B) {
		f, path := &fixture{t: b}, filepath.Join(b.TempDir(), "table")
		for added := 0; added < b.N; added += checkpointRecords {
			file, err := pebblefs.For(vfs.Default).Create(path, "")
			f.must(err)
			w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{Compression: sstable.NoCompression, TableFormat: sstable.TableFormatPebblev2})
			var k []byte
			sortedRandom(func(group uint32, slot, value []byte) {
				k = append(binary.BigEndian.AppendUint32(k[:0], group), slot...)
				f.must(w.Set(k, value))
			})
			f.must(w.Close())
			file, err = pebblefs.For(vfs.Default).Open(path)
			f.must(err)
			readable, err := sstable.NewSimpleReadable(file)
			f.must(err)
			table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
			f.must(err)
			it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			f.must(err)
			for record := it.First(); record != nil; record = it.Next() {
			}
			f.must(errors.Join(it.Close(), table.Close()))
		}
	})
}
