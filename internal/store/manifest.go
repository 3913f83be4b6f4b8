package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/markers"
)

// The manifest is one file with all that a checkpoint stores besides records and changes:
//
//	position, markers, tables, files of the change log, values, groups, room for tagged fields, checksum of all those
//
// Each checkpoint writes it anew, and renames it into place. So it is whole or it is damaged, and the store is exactly
// the manifest and the commits that follow its position in the log.
const (
	manifestName     = "MANIFEST"
	nextSuffix       = ".next"
	nextManifestName = manifestName + nextSuffix
	// markersName is a second copy of the manifest's markers, which only a salvage reads. The records of a retired span are
	// gone, so without its marker a recovery would let those slots be decided again.
	markersName = "MARKERS"
)

// tableList is the manifest of package runs. A checkpoint stores one, and so does the commit of each merge or other
// edit. A checkpoint's list may be later than that of a commit after its position, so the highest edition counts.
type tableList struct {
	edition  uint64
	manifest []byte
}

func (l tableList) append(b []byte) []byte {
	return appendBytes(wire.AppendUint(b, l.edition), l.manifest)
}

func readTableList(r *wire.Reader) tableList { return tableList{r.Uint(), r.Bytes()} }

// nextEdition is called within an edit of the tables, of which there is one at a time.
func (s *Store) nextEdition(manifest []byte) tableList {
	s.listed = tableList{edition: s.listed.edition + 1}
	return tableList{s.listed.edition, manifest}
}

// noteTables takes in the list of a commit, which matters only in a replay.
func (s *Store) noteTables(list tableList) {
	if s.tables == nil && list.edition > s.listed.edition {
		s.listed = list
	}
}

// commitTables makes the result of a merge durable.
func (s *Store) commitTables(manifest []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(func(f *frame) { f.tables(s.nextEdition(manifest)) })
}

// spareBuffers keeps buffers from one checkpoint to the next, for as long as the node is busy. With 200 groups the sums
// and the manifest take 3 MB each, which would be a quarter of all the node's garbage.
type spareBuffers struct{ pool sync.Pool }

var spareManifests, spareSums spareBuffers

// get returns an empty buffer with room for size bytes.
func (s *spareBuffers) get(size int) (b []byte) {
	if spare, ok := s.pool.Get().(*[]byte); ok {
		b = (*spare)[:0]
	}
	return slices.Grow(b, size)
}

func (s *spareBuffers) put(b []byte) { s.pool.Put(&b) }

func (c *checkpoint) encode(tables tableList, changes []*changeFile) []byte {
	size := len(tables.manifest) + len(c.store.marked.encoded)
	for _, g := range c.groups {
		size += len(g.sums) + 512
	}
	b := appendBytes(c.position.append(spareManifests.get(size)), c.store.marked.encoded)
	b = wire.AppendUint(tables.append(b), uint64(len(changes)))
	for _, file := range changes {
		b = file.append(b)
	}
	b = wire.AppendUint(b, uint64(len(c.values)))
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		b = appendBytes(wire.AppendString(b, key), c.values[key])
	}
	b = wire.AppendUint(b, uint64(len(c.groups)))
	for _, g := range c.groups {
		for _, n := range [...]uint64{uint64(g.group.id), g.flush, g.shipped, g.floor, g.count, g.saved.flush} {
			b = wire.AppendUint(b, n)
		}
		b = append(appendBytes(g.conflicts.append(g.head.append(b)), g.saved.Append(nil)), g.sums...)
	}
	return wire.AppendWord(b, xxhash.Sum64(b))
}

// saveManifest also makes the name of the new file of changes durable.
func (c *checkpoint) saveManifest(tables tableList, changes []*changeFile) error {
	if err := c.encodeMarkers(); err != nil {
		return err
	}
	s, b := c.store, c.encode(tables, changes)
	defer spareManifests.put(b)
	s.planCheckpoint(len(b))
	return s.replaceFile(manifestName, b)
}

// storedMarkers is the markers of the last manifest. It is guarded by the turn of checkpoints.
type storedMarkers struct {
	groups  []markers.Group
	encoded []byte // empty if there are none
}

// encodeMarkers does nothing unless they have changed.
func (c *checkpoint) encodeMarkers() error {
	var groups []markers.Group
	for _, g := range c.groups {
		if g.markers != nil {
			groups = append(groups, markers.Group{ID: g.group.id, All: g.markers, Deleted: g.deleted})
		}
	}
	s := c.store
	if slices.Equal(groups, s.marked.groups) {
		return nil
	}
	s.marked = storedMarkers{groups, markers.Encode(groups)}
	return s.replaceFile(markersName, bytes.Clone(s.marked.encoded))
}

// replaceFile durably gives a file new content, all of it or none. Like vfs.File.Write, it may spoil b.
func (s *Store) replaceFile(name string, b []byte) error {
	next := s.fuse.PathJoin(s.path, name+nextSuffix)
	file, err := s.fuse.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(b)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return cmp.Or(s.fuse.Rename(next, s.fuse.PathJoin(s.path, name)), failstop.SyncDir(s.fuse, s.path), s.fuse.Err())
}

// openManifest returns a manifest's position and a reader of the rest, or false unless it passes its checksum.
func openManifest(b []byte) (p position, rest wire.Reader, whole bool) {
	end := len(b) - wordBytes
	if end <= 0 || walOrder.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return p, rest, false
	}
	rest = wire.NewReader(b[:end])
	p.read(&rest)
	return p, rest, true
}

// loadManifest gives an empty Store the contents of a manifest.
func (s *Store) loadManifest(b []byte) (err error) {
	position, r, whole := openManifest(b)
	if !whole {
		return fmt.Errorf("%w: its manifest is missing, or fails its checksum", ErrDamaged)
	}
	marked := r.Bytes()
	s.position, s.listed = position, readTableList(&r)
	for range r.Count() {
		s.changes.files = append(s.changes.files, readChangeFile(&r))
	}
	for range r.Count() {
		key := r.Text()
		s.values[key] = bytes.Clone(r.Bytes())
	}
	for range r.Count() {
		id := r.Uint32()
		state := groupState{flush: r.Uint(), shipped: r.Uint(), floor: r.Uint(), count: r.Uint(), saved: savedHeader{flush: r.Uint()}, head: readPoint(&r), conflicts: readNames(&r)}
		if state.saved.Header, err = replica.DecodeHeader(r.Bytes()); err != nil {
			return err
		}
		s.addGroup(id, state, readSums(&r))
	}
	return cmp.Or(s.loadMarkers(marked), r.SkipFields())
}

func (s *Store) loadMarkers(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	groups, err := markers.Decode(encoded)
	for _, stored := range groups {
		g := s.Group(stored.ID)
		g.markers, g.deleted = stored.All, stored.Deleted
	}
	return err
}
