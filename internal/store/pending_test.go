package store

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

func TestPendingCommitsReadAsIfEachWereAppliedAtOnce(t *testing.T) {
	// Some keys differ only beyond the prefix that is compared first, and some only in their length.
	keys := rapid.SampledFrom([]string{"a", "a\x00", "b", "long key 1", "long key 2", "long key 3", "z"})
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		var lazy, eager Store
		for _, s := range []*Store{&lazy, &eager} {
			var err error
			s.db, err = pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Merger: tallyMerger, DisableWAL: true})
			check(err)
			defer func() { _ = s.db.Close() }()
		}
		batch := eager.db.NewBatch()
		key := func(t *rapid.T) []byte { return []byte(keys.Draw(t, "key")) }
		word := func(t *rapid.T) []byte { return wire.AppendWord(nil, rapid.Uint64().Draw(t, "value")) }
		same := func(read func(s *Store, seen *string) error) {
			var got, want string
			if check(errors.Join(read(&lazy, &got), read(&eager, &want))); got != want {
				t.Fatalf("read %q, and not %q", got, want)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set":    func(t *rapid.T) { set(batch, key(t), word(t)) },
			"merge":  func(t *rapid.T) { check(batch.Merge(key(t), word(t), nil)) },
			"delete": func(t *rapid.T) { check(batch.Delete(key(t), nil)) },
			"delete a range": func(t *rapid.T) {
				if from, to := key(t), key(t); string(from) < string(to) {
					check(batch.DeleteRange(from, to, nil))
				}
			},
			"commit": func(*rapid.T) {
				check(cmp.Or(lazy.pending.add(batch.Repr()), batch.Commit(pebble.NoSync)))
				batch.Reset()
			},
			"get": func(t *rapid.T) {
				key, get := key(t), rapid.SampledFrom([]func(*Store, []byte, func([]byte) error) error{(*Store).get, (*Store).getUnlikely}).Draw(t, "how")
				same(func(s *Store, seen *string) error {
					return get(s, key, func(value []byte) error { *seen = string(value); return nil })
				})
			},
			"scan": func(*rapid.T) {
				same(func(s *Store, seen *string) error {
					return s.iterate(nil, func(it *pebble.Iterator) error {
						for ok := it.First(); ok; ok = it.Next() {
							*seen += fmt.Sprintf("%q=%x ", it.Key(), it.Value())
						}
						return nil
					})
				})
			},
		})
	})
}

func TestTheCacheOfWritesIsNeverStale(t *testing.T) {
	slots := rapid.SampledFrom([]string{"", "a", "b", "c", "d", "e", "f", "g"})
	rapid.Check(t, func(t *rapid.T) {
		var cache writeCache
		latest := map[string]paxos.Record{}
		for i := range rapid.IntRange(1, 200).Draw(t, "writes") {
			value := string(make([]byte, rapid.SampledFrom([]int{0, 1, 900, maxCachedBytes}).Draw(t, "bytes")))
			w := replica.Write{Slot: slots.Draw(t, "slot"), Now: paxos.Decision(paxos.Proposal{Value: value, At: uint64(i)})}
			cache.put(&w, rapid.IntRange(1, 4).Draw(t, "size"))
			latest[w.Slot] = w.Now
			for slot, want := range latest {
				got, ok := cache.get(slot)
				if ok && got != want || !ok && slot == w.Slot && len(value) < maxCachedBytes {
					t.Fatalf("%q is recalled as %+v, %v, and is %+v", slot, got, ok, want)
				}
			}
		}
	})
}
