package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// The manifest is one file with all that a checkpoint stores besides records and changes:
//
//	position, markers, tables, files of the change log, values, groups, room for tagged fields, checksum of all those
//
// Each checkpoint writes it anew, and renames it into place. So it is whole or it is damaged, and the store is exactly
// the manifest and the commits that follow its position in the log.
const nextManifestName = datadir.ManifestName + failstop.NextSuffix

// nextEdition is called within an edit of the tables, of which there is one at a time.
func (s *Store) nextEdition(manifest []byte) frame.TableList {
	s.listed = frame.TableList{Edition: s.listed.Edition + 1}
	return frame.TableList{Edition: s.listed.Edition, Manifest: manifest}
}

// noteTables takes in the list of a commit, which matters only in a replay.
func (s *Store) noteTables(list frame.TableList) {
	if s.tables == nil && list.Edition > s.listed.Edition {
		s.listed = list
	}
}

// commitTables makes the result of a merge durable.
func (s *Store) commitTables(manifest []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.write(func(f *draft) { f.Tables(s.nextEdition(manifest)) })
}

// encodeHead returns the manifest up to its first group.
func (c *checkpoint) encodeHead(tables frame.TableList, changes []*changelog.File) []byte {
	b := codec.AppendBytes(c.position.Append(nil), c.store.marked.encoded)
	b = wire.AppendUint(tables.Append(b), uint64(len(changes)))
	for _, file := range changes {
		b = file.Append(b)
	}
	b = wire.AppendUint(b, uint64(len(c.values)))
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		b = codec.AppendBytes(wire.AppendString(b, key), c.values[key])
	}
	return wire.AppendUint(b, uint64(len(c.groups)))
}

func (c *checkpoint) appendGroup(b []byte, i int) []byte {
	g := c.groups[i]
	for _, n := range [...]uint64{uint64(g.group.id), g.flush, g.shipped, g.floor, g.count, g.saved.flush} {
		b = wire.AppendUint(b, n)
	}
	g.group.mu.Lock()
	defer g.group.mu.Unlock()
	return g.sums.Append(codec.AppendBytes(g.conflicts.Append(g.head.Append(b)), g.saved.Append(nil)))
}

// saveManifest also makes the name of the new file of changes durable.
func (c *checkpoint) saveManifest(tables frame.TableList, changes []*changelog.File, pause func()) error {
	if err := c.encodeMarkers(); err != nil {
		return err
	}
	s, manifest := c.store, datadir.NewManifest(c.encodeHead(tables, changes), len(c.groups), c.appendGroup, pause)
	defer func() { s.planCheckpoint(manifest.Size) }()
	return s.fuse.ReplaceFile(s.path, datadir.ManifestName, manifest)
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
	return s.fuse.ReplaceFile(s.path, datadir.MarkersName, bytes.NewReader(bytes.Clone(s.marked.encoded)))
}

// loadManifest gives an empty Store the contents of a manifest.
func (s *Store) loadManifest(b []byte) (err error) {
	position, r, whole := datadir.OpenManifest(b)
	if !whole {
		return fmt.Errorf("%w: its manifest is missing or empty, or fails its checksum", ErrDamaged)
	}
	marked := r.Bytes()
	s.position, s.listed = position, frame.ReadTableList(&r)
	s.changes.Load(&r)
	for range r.Count() {
		key := r.Text()
		s.values[key] = bytes.Clone(r.Bytes())
	}
	for range r.Count() {
		id := r.Uint32()
		state := groupState{flush: r.Uint(), shipped: r.Uint(), floor: r.Uint(), count: r.Uint(), saved: savedHeader{flush: r.Uint()}, head: changelog.ReadPoint(&r), conflicts: sums.ReadNames(&r)}
		if state.saved.Header, err = replica.DecodeHeader(r.Bytes()); err != nil {
			return err
		}
		s.addGroup(id, state, sums.Read(&r))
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
