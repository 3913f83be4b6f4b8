package store

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Group is one replica's part of the store.
type Group struct {
	store *Store
	id    uint32
	// filtered is set once the store's filter has all of this group's slots.
	filtered atomic.Bool
	opened   slotListTotal // what the slot lists must add up to, as of the sketch that Open found
	// lastStaged is the seq of the last change that Pebble may show.
	lastStaged atomic.Uint64

	// Guarded by store.writing.
	staged    groupState  // runs ahead of synced
	journaled int         // how many bytes of the log's tail the journal has
	pruned    uint64      // the seq below which the log has been pruned since Open
	sketched  uint64      // the seq of the stored sketch
	newSlots  []byte      // the fingerprints of the slots that are new since then
	edits     []iblt.Edit // those staged
	rebuilt   []byte      // a set hash that Open has made from the records, and has yet to store

	mu      sync.Mutex
	synced  groupState
	sketch  *iblt.Live // of the synced records
	written writeCache
	readers readers
}

var _ replica.Disk = (*Group)(nil)

type groupState struct {
	log       changeLog
	flush     uint64       // the commit that wrote the log's head; 0 if that was before Open
	saved     *savedHeader // never nil, never changed
	conflicts int          // see commit.go
}

type savedHeader struct {
	replica.Header
	flush uint64 // the commit that wrote it; 0 if none did
}

func (h *savedHeader) append(b []byte) []byte { return h.Append(wire.AppendWord(b, h.flush)) }

func (h *savedHeader) decode(b []byte) (err error) {
	if len(b) < 8 {
		return wire.ErrMalformed
	}
	h.flush = binary.LittleEndian.Uint64(b)
	h.Header, err = replica.DecodeHeader(b[8:])
	return err
}

// Group returns the group with the given id, which may hold nothing yet.
func (s *Store) Group(id uint32) *Group {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	if s.groups[id] == nil { // Open has loaded all that hold anything
		s.addGroup(id, groupState{saved: &savedHeader{}})
	}
	return s.groups[id]
}

func (s *Store) addGroup(id uint32, state groupState) *Group {
	g := &Group{store: s, id: id, staged: state, sketch: iblt.Empty()}
	g.lastStaged.Store(state.log.head.seq)
	g.filtered.Store(state.log.head.count == 0)
	g.publish()
	s.groups[id] = g
	return g
}

// Groups returns the ids of the groups that have a header, in order.
func (s *Store) Groups() (ids []uint32) {
	for _, g := range s.allGroups() {
		if g.state().saved.flush != 0 {
			ids = append(ids, g.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *Store) allGroups() []*Group {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	return slices.Collect(maps.Values(s.groups))
}

// loadGroups loads each group that has a header or a record.
func (s *Store) loadGroups() error {
	journaled, err := s.readJournal()
	if err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(journaled))
	for _, space := range []byte{headerSpace, logSpace} {
		err := s.iterate(spaceBounds(space), func(it *pebble.Iterator) error {
			for ok := it.First(); ok; ok = it.SeekGE(groupBounds(space, ids[len(ids)-1]).UpperBound) {
				ids = append(ids, groupOf(it.Key()))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if err := s.loadGroup(id, journaled[id]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadGroup(id uint32, journaled []change) (err error) {
	state := groupState{saved: &savedHeader{}}
	if err := s.get(groupKey(nil, headerSpace, id), state.saved.decode); err != nil {
		return err
	}
	if state.log, err = s.loadChangeLog(id); err != nil {
		return err
	}
	if err := state.log.recoverTail(journaled); err != nil {
		return err
	}
	if state.conflicts, err = s.countConflicts(id); err != nil {
		return err
	}
	return s.addGroup(id, state).loadSketch()
}

// remember caches writes that are synced. All the writes of a commit must be cached before the commit is
// published. Otherwise a page of Changes could pair the new cursor with an older record from the cache.
func (g *Group) remember(writes []replica.Write, cacheSize int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range writes {
		g.written.put(&writes[i], cacheSize)
	}
}

// keptEdits bounds the memory that a group keeps for its next commit.
const keptEdits = 64

// publish shows what was staged, once it is synced.
func (g *Group) publish() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, e := range g.edits {
		g.sketch.Apply(e)
	}
	if g.edits = g.edits[:0]; cap(g.edits) > keptEdits {
		g.edits = nil
	}
	g.synced = g.staged
}

func (g *Group) state() groupState {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.synced
}

// Saved returns the last header committed, or the zero Header, and the worst standing that any Open has found for
// the disk since that commit. Committing a header resets that evidence, so the new header must include it.
func (g *Group) Saved() (h replica.Header, evidence replica.Standing) {
	saved := g.state().saved
	return saved.Header, g.store.position.Standing(saved.flush)
}

// Count returns the number of records held.
func (g *Group) Count() uint64 { return g.state().log.head.count }

// Discard deletes the records of a group that no replica is using. The header
// stays, and from then on says that this disk has forgotten.
//
// This is the one place where records do not grow, so the change log starts
// afresh too, and no cursor from before is honoured.
func (g *Group) Discard() error {
	s := g.store
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(openReserveBytes, 0); err != nil {
		return err
	}
	empty := iblt.Empty()
	err := s.write(func(st *stager) {
		for _, space := range []byte{recordSpace, logSpace, slotListSpace, conflictSpace} {
			bounds := groupBounds(space, g.id)
			_ = st.batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil) // as for set
		}
		// The seq is not reset, so that Open ignores the group's older changes that are still in the journal.
		log := &g.staged.log
		log.tail = nil
		log.add(change{point: point{seq: log.head.seq + 1}})
		st.chunk(g)
		g.newSlots, g.staged.conflicts, g.staged.flush = nil, 0, s.position.Flushes
		st.storeSlotList(g, 0, log.head.seq)
		st.storeSketch(g, log.head.point, empty)
		g.lastStaged.Store(log.head.seq)

		header := g.staged.saved.Header
		st.stageHeader(g, replica.Header{Seat: header.Seat, Term: header.Term, Epoch: header.Epoch, Standing: replica.Behind})
	})
	if err != nil {
		return err
	}
	g.mu.Lock()
	g.synced, g.sketch, g.written = g.staged, empty, writeCache{}
	g.mu.Unlock()
	go s.compact(groupBounds(recordSpace, g.id))
	return nil
}

// compact frees the space of deleted keys, which Pebble would leave until enough
// else is written. It ends early with Close, and the fuse hears of any real failure.
func (s *Store) compact(keys *pebble.IterOptions) {
	defer s.compactions.need()()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-s.closing:
			s.compactions.end() // Pebble panics if it is told to start one that it picked before it was cancelled
			cancel()
		case <-ctx.Done():
		}
	}()
	_ = s.use(func() error {
		if err := s.applyPending(); err != nil { // or Pebble would not know of the deletion yet
			return err
		}
		_ = s.db.Compact(ctx, keys.LowerBound, keys.UpperBound, false)
		return nil
	})
}
