package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/recent"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// Group is one replica's part of the store. What every write touches comes first: see groupFront.
type Group struct {
	store *Store
	id    uint32

	// encoded is how many of the group's writes are in the frame of the commit encodedFor. Guarded by store.writing.
	encoded    int
	encodedFor uint64

	// mu guards the rest. Only a holder of store.writing changes groupState, young, or young's index.
	mu    sync.Mutex
	young *recent.Table // the writes since the last checkpoint began
	older *recent.Table // the writes that it took
	// frozen is set until the tables have all that older has.
	frozen *frozenGroup
	queued bool // in store.toSum
	groupState
	absent  absence
	sums    *sums.Sums // apart, so that all the groups lie in a few pages
	watches []*watch
	tables  []*Table // that are being written, the oldest first
	cuts    int      // since Open

	// editing is held while the tables may lag behind a restatement. It is locked before mu.
	editing sync.Mutex
}

var _ replica.Disk = (*Group)(nil)

// groupState is what a checkpoint stores of a group, besides its sums and its records.
type groupState struct {
	head      changelog.Point
	flush     uint64 // the commit that wrote the head
	count     uint64
	conflicts sums.Names
	saved     savedHeader
	shipped   uint64 // the last commit that added records which the change log does not name
	floor     uint64 // no point before this seq is honoured
	markers   *seal.Markers
	deleted   *seal.Markers // the retired ones, as far as count and the sums leave their records out: see cut.go
}

type savedHeader struct {
	replica.Header
	flush uint64 // the commit that wrote it; 0 if none did
}

// Group returns the group with the given id, which may hold nothing yet.
func (s *Store) Group(id uint32) *Group {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groups[id]
	if g == nil { // Open has loaded all that hold anything
		g = s.addGroup(id, groupState{}, sums.New())
	}
	return g
}

func (s *Store) addGroup(id uint32, state groupState, summed sums.Sums) *Group {
	g := &Group{store: s, id: id, groupState: state, sums: &summed, young: recent.New(state.head), older: recent.New(state.head)}
	s.groups[id] = g
	return g
}

// Groups returns the ids of the groups that have a header, in order.
func (s *Store) Groups() (ids []uint32) {
	for _, g := range s.allGroups() {
		if g.header().flush != 0 {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// allGroups returns them in order.
func (s *Store) allGroups() []*Group {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.groups), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

func (g *Group) header() savedHeader {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.saved
}

// Saved returns the last header committed, or the zero Header, and the worst standing that any Open has found for
// the disk since that commit. Committing a header resets that evidence, so the new header must include it.
func (g *Group) Saved() (h replica.Header, evidence replica.Standing) {
	saved := g.header()
	return saved.Header, g.store.position.Standing(saved.flush)
}

// Count returns the number of records held.
func (g *Group) Count() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.count
}

// Discard deletes the records of a group that no replica is using. The header
// stays, and from then on says that this disk has forgotten. Of the markers only the retired ones stay, since a seal
// speaks of the records beside it. The space comes back in the background.
func (g *Group) Discard() error {
	drop := func(save func([]byte) error) error { return g.store.tables.DropGroup(g.id, save) }
	err := g.editTables(datadir.LogReserveBytes, drop, func() error { return nil }, func(r *frame.Restatement) {
		was := g.header()
		header := replica.Header{Seat: was.Seat, Term: was.Term, Epoch: was.Epoch, Standing: replica.Behind}
		*r = frame.Restatement{Forget: true, Sums: sums.New(), Deleted: r.Deleted, Header: &header}
	})
	if err != nil {
		return err
	}
	return g.purgeUnheard()
}

// editTables makes one commit of an edit of the tables, and of what restate does to a copy of the group's totals.
// No other commit comes between that copy and this commit.
// Just before the commit, check may refuse it with an error that is no failure.
func (g *Group) editTables(reserve uint64, edit func(save func([]byte) error) error, check func() error, restate func(*frame.Restatement)) error {
	s := g.store
	if err := s.checkRoom(reserve, 0); err != nil {
		return err
	}
	if err := s.takeTurn(); err != nil { // a checkpoint in progress would add records from before the edit
		return err
	}
	defer s.checkpoints.endTurn()
	g.editing.Lock()
	defer g.editing.Unlock()
	var refusal error
	commit := func(manifest []byte) error {
		s.writing.Lock()
		defer s.writing.Unlock()
		if refusal = check(); refusal != nil {
			return refusal
		}
		return s.write(func(f *draft) {
			f.Tables(s.nextEdition(manifest))
			r := g.totals()
			restate(r)
			f.enter(g)
			if f.Restate(r); r.Header != nil {
				s.fuse.Blow(s.counters.BeforeHeader(*r.Header))
				f.Header(r.Header)
			}
		})
	}
	err := s.use(func() error {
		defer s.takeInventory()
		if err := edit(commit); refusal == nil {
			return err
		}
		return nil
	})
	return cmp.Or(err, refusal)
}

// totals returns a restatement that changes nothing, and shares no memory with the group.
func (g *Group) totals() *frame.Restatement {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := wire.NewReader((&frame.Restatement{Count: g.count, Sums: *g.settle(), Conflicts: g.conflicts, Deleted: g.deleted}).Append(nil))
	return frame.ReadRestatement(&r)
}

func (g *Group) applyRestatement(f *frame.Reader) {
	g.settle() // the new sums have all that was written before
	r := f.Restated
	if r.Forget {
		g.young.Forget()
	}
	g.older = recent.New(g.young.Start()) // the tables have its records, or have been rid of them
	if g.noteStep(); !r.Forget {          // the count cannot tell, since a replay lacks the cuts that came before
		g.shipped = f.Position.Flushes
	}
	g.young.AddBlank(f.Position.Mark())
	g.head, g.floor, g.flush = f.Head(), f.Seq, f.Position.Flushes
	g.count, *g.sums, g.conflicts = r.Count, r.Sums, r.Conflicts
	if g.deleted = r.Deleted; r.Forget {
		g.markers = g.markers.Retired()
	}
}

func (g *Group) applyMarkers(added *seal.Markers) {
	g.markers = markers.Shared(g.markers.Merge(added), g.markers)
	if added.Retired() != nil {
		g.store.wakeEraser()
	}
}
