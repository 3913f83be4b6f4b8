package store

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/background"
	"github.com/verdict-project/verdict/internal/store/cursor"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/recent"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/salvage"
	"github.com/verdict-project/verdict/internal/store/wal"
)

func init() { recent.Poison = true }

// Shrink makes checkpoints, change logs and pages so short that a few writes overflow them.
func (s *Store) Shrink() {
	s.setLimits(func(l *limits) {
		*l = limits{checkpointBytes: 1000, logChanges: 6, changeLife: l.changeLife, pageEntries: 2, pageBytes: 1000, searchChanges: 5, siftRecords: 3, shipRecords: 8}
	})
}

// DivideCheckpoints makes them so many times smaller.
func (s *Store) DivideCheckpoints(by int64) {
	s.setLimits(func(l *limits) { l.checkpointBytes, l.rushBytes = l.checkpointBytes/by, l.rushBytes/by })
}

// OutwaitChanges keeps no part of the change log for being young.
func (s *Store) OutwaitChanges() { s.setLimits(func(l *limits) { l.changeLife = 0 }) }

func (s *Store) setLimits(change func(*limits)) {
	if s.takeTurn() == nil {
		defer s.checkpoints.endTurn()
		change(&s.limits)
		s.planCheckpoint(0)
	}
}

// Digest returns the sum of the group's hashes.
func (g *Group) Digest() iblt.Digest {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.settle().Digest
}

// ChangesAround is Changes, with something happening after the summary is compared.
func (g *Group) ChangesAround(after replica.Cursor, have replica.Summary, meanwhile func()) (replica.Changes, error) {
	p := g.beginPage(after, have, func() {})
	meanwhile()
	return p.finish(false)
}

// FlushTables makes a checkpoint.
func (s *Store) FlushTables() error {
	if err := s.BeginFlushingTables(); err != nil {
		return err
	}
	s.AwaitCheckpoint()
	return s.fuse.Err()
}

// AwaitCheckpoint waits for the one in progress, if any.
func (s *Store) AwaitCheckpoint() {
	s.checkpoints.waiting.Add(1)
	defer s.checkpoints.waiting.Add(-1)
	s.checkpoints.turn <- struct{}{}
	s.checkpoints.endTurn()
}

// MergeTables does all the merges that are due.
func (s *Store) MergeTables() error {
	return s.use(func() error { return s.tables.MergeAllDue(s.running) })
}

// TableBytes returns the size of the live tables.
func (s *Store) TableBytes() int64 { return s.tables.Stats().Bytes }

// Reboot changes the kernel's boot id for the rest of a test that is not parallel.
func Reboot(t *testing.T) {
	was := currentBoot
	currentBoot = func() string { return was() + " again" }
	t.Cleanup(func() { currentBoot = was })
}

// BeginFlushingTables is FlushTables in the background.
func (s *Store) BeginFlushingTables() error { return s.forceCheckpoint() }

// SayACheckpointIsDue is as if that much had been committed.
func (s *Store) SayACheckpointIsDue() { s.checkpoints.weight.Add(s.checkpoints.latest.Load()) }

// SayCheckpointsAreFarBehind has the next commit wait for the checkpoint in progress, and begin another.
func (s *Store) SayCheckpointsAreFarBehind() {
	s.checkpoints.weight.Add(s.checkpoints.due.Load() + backlogBytes)
}

// PauseOfACheckpoint returns that of one which has just begun, while the young writes weigh some percent of what makes the next due.
func (s *Store) PauseOfACheckpoint(percent int64) func() {
	s.checkpoints.weight.Store(s.checkpoints.due.Load() * percent / 100)
	s.checkpoints.writes.Store(0)
	return (&checkpoint{store: s}).pacer()
}

// Runs returns how many runs of tables a look-up may have to ask.
func (s *Store) Runs() int { return s.tables.Stats().Runs }

// MergePause is how long a merge waits after Open.
const MergePause = background.MergePause

// MakeDir creates a directory so that it survives a loss of power.
var MakeDir = failstop.MakeDir

// OutwaitBadSectors lets the time pass for which a salvage waits for the sectors that it could not read.
func (s *Store) OutwaitBadSectors() {
	was := s.salvager().Now
	s.salvager().Now = func() time.Time { return was().Add(salvage.BadSectorPatience) }
}

// FrameOf returns a log's entry that commits a record of group 0.
func FrameOf(lineage uint64, e replica.Entry) []byte {
	var f frame.Writer
	f.Begin(&frame.Position{})
	f.Group(0, 0)
	f.Insert(&replica.Write{Slot: e.Slot, Now: e.Record})
	return wal.Entry{Lineage: lineage, Number: 1, Batch: f.Bytes}.Append(nil)
}

// EndMarkerOf returns the bytes in which a log of some lineage ends.
func EndMarkerOf(lineage uint64) []byte { return wal.EndMarker(lineage).Append(nil) }

// WithoutOrigin returns a cursor as release 0.1.0 would have stored it.
func WithoutOrigin(encoded replica.Cursor) replica.Cursor {
	c := cursor.Decode(encoded)
	return cursor.Cursor{Point: c.Point, Width: c.Width}.Encode()
}

// salvagers has the salvage of each store that has begun one, and not ended it.
var salvagers sync.Map

func (s *Store) salvager() *salvage.Salvager {
	sv, _ := salvagers.LoadOrStore(s, salvage.New(s.dir.Dir))
	return sv.(*salvage.Salvager)
}

// Salvage is one of the attempts that Stopped.Salvage makes, on the files that an open store has set aside.
func (s *Store) Salvage(take func(uint32, []replica.Entry) error) error {
	found, err := s.dir.Survey()
	if err != nil {
		return errors.Join(ErrUnreadable, err)
	}
	var paths []string
	for n := range found.LastDamaged {
		paths = append(paths, s.dir.Damaged(n+1))
	}
	if err = s.salvager().Run(paths, take); !errors.Is(err, ErrUnreadable) {
		salvagers.Delete(s)
	}
	return err
}

// SetPieceBytes sets the size of a page, and of a piece of a shipment.
func (s *Store) SetPieceBytes(size int) { s.setLimits(func(l *limits) { l.pageBytes = size }) }

// CutGroups takes the first two steps of an erasure. It is for a fake clock, on which it ends before eraseQuiet.
func (s *Store) CutGroups() error { return s.cutGroups() }

// EraseChangesAround is the step of an erasure that blanks names, for bounds that span a prefix.
func (s *Store) EraseChangesAround(prefix string, meanwhile func()) error {
	e := s.erasureOfChanges(&runs.Erasure{Within: []runs.Bounds{{From: prefix, To: prefix + "\xff"}}, Pause: func() {}})
	meanwhile()
	return s.changes.Erase(e)
}

// ChangedSlots returns the names in the change log, as a page reads them.
func (g *Group) ChangedSlots() (slots []string) {
	for _, changes := g.block(0); len(changes) > 0; _, changes = g.block(uint64(len(slots))) {
		for _, c := range changes {
			slots = append(slots, c.Slot)
		}
	}
	return slots
}
