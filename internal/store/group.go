package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/replica"
	"github.com/verdict-project/verdict/internal/wire"
)

// recentPoints is how many commits back a caller's digest is recognised.
const recentPoints = 128

// Group is one replica's part of the store.
type Group struct {
	store  *Store
	id     uint32
	filter *slotFilter // nil unless the group was empty when it was loaded

	// staged runs ahead of synced during a commit. Guarded by store.writing.
	staged groupState

	mu      sync.Mutex
	synced  groupState
	recent  []point // where the last commits ended, oldest first
	written writeCache
}

var _ replica.Disk = (*Group)(nil)

type groupState struct {
	head        change
	header      replica.Header
	headerFlush uint64 // the commit that wrote header; 0 if none did
}

// Group returns the group with the given id, which may hold nothing yet.
func (s *Store) Group(id uint32) (*Group, error) {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	if g := s.groups[id]; g != nil {
		return g, nil
	}
	g := &Group{store: s, id: id}
	if err := s.use(g.load); err != nil {
		return nil, err
	}
	if g.Count() == 0 {
		if s.filter == nil {
			s.filter = new(slotFilter)
		}
		g.filter = s.filter
	}
	s.groups[id] = g
	return g, nil
}

// Groups returns the ids of the groups that have a header, in order.
func (s *Store) Groups() []uint32 {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	var ids []uint32
	for id, g := range s.groups {
		if g.state().headerFlush != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// loadGroups loads each group that has a header or a record.
func (s *Store) loadGroups() error {
	for _, space := range []byte{headerSpace, logSpace} {
		ids, err := s.groupsIn(space)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if _, err := s.Group(id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) groupsIn(space byte) (ids []uint32, err error) {
	err = s.use(func() error {
		return s.iterate(spaceBounds(space), func(it *pebble.Iterator) error {
			for ok := it.First(); ok; ok = it.SeekGE(groupBounds(space, ids[len(ids)-1]).UpperBound) {
				ids = append(ids, groupOf(it.Key()))
			}
			return nil
		})
	})
	return ids, err
}

func (g *Group) load() error {
	if err := g.store.get(groupKey(nil, headerSpace, g.id), g.staged.decodeHeader); err != nil {
		return err
	}
	err := g.store.iterate(groupBounds(logSpace, g.id), func(it *pebble.Iterator) (err error) {
		g.staged.head, err = lastChange(it)
		return err
	})
	g.publish()
	return err
}

func (s *groupState) appendHeader(b []byte) []byte {
	return s.header.Append(wire.AppendWord(b, s.headerFlush))
}

func (s *groupState) decodeHeader(b []byte) (err error) {
	if len(b) < 8 {
		return wire.ErrMalformed
	}
	s.headerFlush = binary.LittleEndian.Uint64(b)
	s.header, err = replica.DecodeHeader(b[8:])
	return err
}

// remember caches writes that are synced. All of a commit's must be cached
// before it is published, or a page could name it and hold an older record.
func (g *Group) remember(writes []replica.Write) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range writes {
		g.written.put(&writes[i])
	}
}

// publish shows what was staged, once it is synced.
func (g *Group) publish() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if head := g.staged.head.point; head != g.synced.head.point {
		if len(g.recent) == recentPoints {
			g.recent = slices.Delete(g.recent, 0, 1)
		}
		g.recent = append(g.recent, head)
	}
	g.synced = g.staged
}

func (g *Group) state() groupState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.synced
}

// Saved returns the last header committed, or the zero Header, and the worst
// evidence that any Open has found since. Committing a header clears the
// evidence, so that header must take it into account.
func (g *Group) Saved() (h replica.Header, evidence replica.Standing) {
	state := g.state()
	return state.header, g.store.doubts.about(state.headerFlush)
}

// Count returns the number of records held.
func (g *Group) Count() uint64 { return g.state().head.count }

// Digest identifies the records held as of the last commit.
func (g *Group) Digest() replica.Digest { return g.state().head.digest }
