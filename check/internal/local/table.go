package local

import (
	"context"
	"hash/maphash"
	"iter"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
)

// These are the containers of a parallel search. They name things by small numbers instead of
// pointers, which halves their size and spares the garbage collector, and they are safe for
// concurrent use.

// chunkBits sets how many rows are allocated at once. Even the smallest search pays for one chunk of each table.
const chunkBits = 8

// Rows is an array of rows of one width, which grows without moving them.
type Rows[T any] struct {
	// Width is the number of elements in a row; 0 means 1.
	Width int

	len    atomic.Uint64
	chunks atomic.Pointer[[][]T]
	grow   sync.Mutex
}

// Len returns the number of rows.
func (r *Rows[T]) Len() int { return int(r.len.Load()) }

// Add appends n zero rows, and returns the number of the first.
func (r *Rows[T]) Add(n int) uint32 {
	end := r.len.Add(uint64(n))
	if end >= math.MaxUint32 {
		panic("check: more than 2^32 rows; set a memory limit")
	}
	if chunks := r.chunks.Load(); chunks == nil || uint64(len(*chunks))<<chunkBits < end {
		r.extend(end)
	}
	return uint32(end) - uint32(n)
}

func (r *Rows[T]) extend(rows uint64) {
	r.grow.Lock()
	defer r.grow.Unlock()
	var chunks [][]T
	if old := r.chunks.Load(); old != nil {
		chunks = *old
	}
	for uint64(len(chunks))<<chunkBits < rows {
		chunks = append(chunks, make([]T, max(r.Width, 1)<<chunkBits))
	}
	r.chunks.Store(&chunks)
}

// Row returns row i.
func (r *Rows[T]) Row(i uint32) []T {
	at := int(i%(1<<chunkBits)) * r.Width
	return (*r.chunks.Load())[i>>chunkBits][at : at+r.Width]
}

// At returns element i of an array of width one.
func (r *Rows[T]) At(i uint32) *T { return &(*r.chunks.Load())[i>>chunkBits][i%(1<<chunkBits)] }

// Index numbers values in the order in which their keys are first seen.
type Index[K comparable, T any] struct {
	Rows[T]
	shards [256]struct {
		sync.Mutex
		ids map[K]uint32
		_   [48]byte // a cache line each
	}
}

var shardSeed = maphash.MakeSeed()

// Intern returns the number of the value with that key. If there was none, fill
// sets it up before anyone else can find it, and must not use the index.
func (x *Index[K, T]) Intern(key K, fill func(id uint32, value *T)) uint32 {
	shard := &x.shards[uint8(maphash.Comparable(shardSeed, key))]
	shard.Lock()
	defer shard.Unlock()
	id, ok := shard.ids[key]
	if !ok {
		if shard.ids == nil {
			shard.ids = map[K]uint32{}
		}
		id = x.Add(1)
		fill(id, x.At(id))
		shard.ids[key] = id
	}
	return id
}

// Find returns the number of the value with that key, if there is one.
func (x *Index[K, T]) Find(key K) (uint32, bool) {
	shard := &x.shards[uint8(maphash.Comparable(shardSeed, key))]
	shard.Lock()
	defer shard.Unlock()
	id, ok := shard.ids[key]
	return id, ok
}

// Memo remembers a few results of a function. Reading takes no lock.
type Memo[K comparable, V any] struct {
	entries atomic.Pointer[[]memoEntry[K, V]]
}

type memoEntry[K comparable, V any] struct {
	key   K
	value V
}

// Get returns the value for key. Several goroutines may compute it at once.
func (m *Memo[K, V]) Get(key K, compute func() V) V {
	var value V
	for computed := false; ; computed = true {
		var known []memoEntry[K, V]
		old := m.entries.Load()
		if old != nil {
			known = *old
		}
		for i := range known {
			if known[i].key == key {
				return known[i].value
			}
		}
		if !computed {
			value = compute()
		}
		grown := append(append(make([]memoEntry[K, V], 0, len(known)+1), known...), memoEntry[K, V]{key, value})
		if m.entries.CompareAndSwap(old, &grown) {
			return value
		}
	}
}

// Peek returns the value for key, or the zero value if there is none yet.
func (m *Memo[K, V]) Peek(key K) (value V) {
	for k, v := range m.All() {
		if k == key {
			return v
		}
	}
	return value
}

// All yields the results so far.
func (m *Memo[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		if entries := m.entries.Load(); entries != nil {
			for _, e := range *entries {
				if !yield(e.key, e.value) {
					return
				}
			}
		}
	}
}

// Parallel calls work for each number from start up to end, until ctx ends. Each
// of the workers (0 means one for each core) gets its work from newWorker, and
// so can have scratch space of its own.
func Parallel(ctx context.Context, workers, start, end int, newWorker func() (work func(i uint32))) {
	if workers <= 0 {
		workers = runtime.GOMAXPROCS(0)
	}
	share := min(max((end-start)/(workers*16), 1), 128)
	var taken atomic.Int64
	var group sync.WaitGroup
	for range min(workers, end-start) {
		group.Go(func() {
			work := newWorker()
			for ctx.Err() == nil {
				first := start + int(taken.Add(int64(share))) - share
				if first >= end {
					return
				}
				for i := first; i < min(first+share, end) && ctx.Err() == nil; i++ {
					work(uint32(i))
				}
			}
		})
	}
	group.Wait()
}

// AddName puts a name in a set that mostly has it already.
func AddName(names *sync.Map, name string) {
	if _, known := names.Load(name); !known {
		names.Store(name, true)
	}
}

// Names returns the names that were added to a set.
func Names(names *sync.Map) map[string]bool {
	all := map[string]bool{}
	for name := range names.Range {
		all[name.(string)] = true
	}
	return all
}
