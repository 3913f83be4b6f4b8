// Package inventory knows which of a store's files are synced.
//
// A replica's votes rest on every file in its directory, even on files that were put there by cp, rsync or tar,
// none of which calls fsync. So a store that opens syncs the files that it finds.
//
// Syncing a clean file still costs a disk operation, and a large store has hundreds. So commits store an inventory
// of the files that are known to be synced, by their [evidence.FileID], and an opening skips those. An inventory that is
// out of date, or was copied from elsewhere, is safe: fewer files match it. journal/flushing-what-was-found.md has
// the measurements.
package inventory

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Inventory is the files and directories that a store rests on, all of them flushed.
// Only TakeRecord may be called beside another method.
type Inventory struct {
	tables map[string]evidence.FileID // by path
	others []evidence.FileID

	unrecorded atomic.Pointer[[]byte]
}

// flushesAtOnce is how many files are synced in parallel, so that the kernel can merge their requests to the
// device.
const flushesAtOnce = 64

// Found is the files that an opening will go on using.
type Found struct {
	Database       string
	Tables, Others []string
	Built          bool                     // the database is new, so only the directories above it need a sync
	Known          map[evidence.FileID]bool // see Decode
}

// Adopt syncs the files that were found, by calling flush, and the directories on the path to them.
func (inv *Inventory) Adopt(dir *datadir.Dir, found Found, flush func(path string) error) error {
	var flushes errgroup.Group
	flushes.SetLimit(flushesAtOnce)
	take := func(path string, flushed bool, flush func(string) error) evidence.FileID {
		id := evidence.Identify(dir.FS, path)
		if !flushed && (id == evidence.Unidentified || !found.Known[id]) {
			flushes.Go(func() error { return flush(path) })
		}
		return id
	}
	inv.tables = map[string]evidence.FileID{}
	for _, path := range found.Tables {
		inv.tables[path] = take(path, found.Built, flush)
	}
	for _, path := range found.Others {
		inv.others = append(inv.others, take(path, found.Built, flush))
	}
	manifest := dir.FS.PathJoin(found.Database, datadir.ManifestName)
	for _, path := range failstop.AncestorDirs(slices.Concat(found.Tables, found.Others, []string{manifest})) {
		inv.others = append(inv.others, take(path, path == found.Database, dir.FlushAncestor)) // the first checkpoint flushes that one
	}
	inv.Take(dir.FS, found.Tables)
	return flushes.Wait()
}

// Take makes a new record, with the tables at the given paths. A table that Adopt did not see was written since, and no
// table is listed before it is synced.
func (inv *Inventory) Take(disk vfs.FS, paths []string) {
	tables := make(map[string]evidence.FileID, len(paths))
	var b []byte
	for _, path := range paths {
		id, seen := inv.tables[path]
		if !seen {
			id = evidence.Identify(disk, path)
		}
		tables[path], b = id, wire.AppendWord(b, uint64(id))
	}
	for _, id := range inv.others {
		b = wire.AppendWord(b, uint64(id))
	}
	inv.tables = tables
	inv.unrecorded.Store(&b)
}

// TakeRecord returns what the next commit is to store, or nil if that is stored already.
func (inv *Inventory) TakeRecord() *[]byte { return inv.unrecorded.Swap(nil) }

// Decode returns the files that a record names.
func Decode(record []byte) (map[evidence.FileID]bool, error) {
	known := map[evidence.FileID]bool{}
	r := wire.NewReader(record)
	for r.Len() > 0 {
		known[evidence.FileID(r.Word())] = true
	}
	return known, r.Finish()
}
