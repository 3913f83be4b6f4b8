// Package store keeps all the replicas of one node in one Pebble database, so
// that they share each fsync. It does three things:
//
//   - It holds records. Start with commit.go, the only path to the disk, and wal.go, the write-ahead log.
//     pending.go passes commits on to Pebble, lookup.go reads records back, and this file shows the layout of the keys.
//   - It works out which records another replica lacks (changes.go), from a log of each group's changes
//     (changelog.go) and a sketch of its records: an invertible Bloom lookup table (package iblt).
//   - It detects lost writes, even if Pebble opens without an error (open.go). A running sum shows that no commit
//     is missing from the middle of its history (position.go), package evidence that none is missing from the
//     end, and checksums cover the rest (scrub.go). It syncs the files that it finds at a start (adopt.go).
//     Package failstop ends all writing after any failure, and tells a failed call from lost data.
package store

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
)

var (
	// ErrDamaged reports files that are not as they were written. Close the
	// store and open it again: that sets them aside, and it comes back Behind.
	ErrDamaged = failstop.ErrDamaged
	// ErrUnreadable reports a read of the disk that failed. Close the store, and open it again a little later:
	// that shows whether anything was lost.
	ErrUnreadable = failstop.ErrUnreadable
	// ErrFull reports that Commit, SetMeta or Open found too little room on the
	// disk. Nothing was lost, and the call may be made again. If the disk filled
	// in the middle of a write, it comes from Failed too: that is like a crash,
	// and the store must be closed and opened again.
	ErrFull = failstop.ErrFull
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

// Store is a node's durable state. Its methods may be called concurrently.
type Store struct {
	dir      *directory
	path     string // of the database
	db       *pebble.DB
	fuse     *failstop.Fuse
	deletes  *failstop.DeferredDeletes
	counters *evidence.Counters // nil while the database is being built or inspected
	lock     io.Closer          // of dir; nil likewise

	// inUse is held for reading by each call, because Pebble panics if it is
	// closed under one.
	inUse   sync.RWMutex
	closing chan struct{}
	close   func() error

	writing  sync.Mutex // guards the five below
	log      *wal       // nil until a lineage has begun
	position position
	journal  journal
	stager   stager
	identity *evidence.Identity

	pending pending

	tablesGrew atomic.Bool  // since the log was last told
	scrubbed   atomic.Bool  // a scrub has begun since Open
	committed  atomic.Int64 // bytes, since Open
	limits     limits
	filter     slotFilter

	compactions *compactions
	inventory   inventory

	history evidence.History // fixed once Open has returned

	groupsMu sync.Mutex
	groups   map[uint32]*Group
}

// Failed delivers the first failure, whether a call met it or it was found in
// the background. From then on every call returns it.
func (s *Store) Failed() <-chan error { return s.fuse.Failed() }

// Close waits for calls in progress, moves what is only in the log to the tables, and releases the directory.
// It reports no failure that Failed has, and may be called more than once.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() error {
	close(s.closing)
	s.inUse.Lock()
	defer s.inUse.Unlock()
	if s.lock != nil {
		s.flushLog()
		s.identity.MarkStopped()
	}
	err := s.db.Close()
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	s.identity.Close()
	if s.fuse.Err() != nil {
		err = nil
	}
	if s.lock != nil {
		err = errors.Join(err, s.counters.Close(), s.lock.Close())
	}
	return err
}

// use runs f, which may use the database. Its result counts only if the store
// has not failed by the time it ends, and any error that it returns is a failure.
func (s *Store) use(f func() error) error {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if err := s.usable(); err != nil {
		return err
	}
	if err := f(); err != nil {
		s.fuse.Blow(failstop.Classify(err))
	}
	return s.fuse.Err()
}

func (s *Store) usable() error {
	select {
	case <-s.closing:
		return ErrClosed
	default:
		return s.fuse.Err()
	}
}

// FormatVersion covers the log, the keys below and their values. It is part of the
// database's name, so an unknown version is refused before anything is opened. format4.go converts the last one.
const FormatVersion = 5

// The first byte of a key. Numbers in keys are big-endian, so that they sort.
const (
	ancestrySpace = 'a' //              -> the last commit of each earlier lineage
	countersSpace = 'b' //              -> values of lasting counters that are accounted for
	conflictSpace = 'c' // group, slot  -> nothing; the slot's record is Conflicted
	markedSpace   = 'e' //              -> the last lineage whose logs have end markers
	flushedSpace  = 'f' //              -> the identities of files that are flushed
	headerSpace   = 'h' // group        -> flush that wrote it, replica.Header
	journalSpace  = 'j' // place        -> for each group, its id and changes
	logSpace      = 'l' // group, seq   -> the changes up to seq
	metaSpace     = 'm' // name         -> value
	slotListSpace = 'n' // group, seq   -> the slots that are new up to seq
	partingsSpace = 'o' //              -> the last commit of each lineage whose rollback counter went out of use
	positionSpace = 'p' //              -> position
	setHashSpace  = 'q' // group        -> a point, and the iblt.SetHash of the records there
	recordSpace   = 'r' // group, slot  -> paxos.Record
	sketchSpace   = 's' // group        -> a point, and the sketch of the records there
	tallySpace    = 't' //              -> sum of every commit's token
	_             = 'u' //              -> nothing that is read; format 4 may have left a value
)

const groupKeyLen = 1 + 4

var (
	inventoryKey = []byte{flushedSpace}
	markedKey    = []byte{markedSpace}
	// historyKeys hold the parts of an evidence.History.
	historyKeys = [...][]byte{{ancestrySpace}, {countersSpace}, {partingsSpace}}
	positionKey = []byte{positionSpace}
	tallyKey    = []byte{tallySpace}
)

func metaKey(name string) []byte { return append([]byte{metaSpace}, name...) }

func journalKey(place uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{journalSpace}, place)
}

func groupKey(to []byte, space byte, group uint32) []byte {
	return binary.BigEndian.AppendUint32(append(to, space), group)
}

func recordKey(to []byte, group uint32, slot string) []byte {
	return append(groupKey(to, recordSpace, group), slot...)
}

func conflictKey(group uint32, slot string) []byte {
	return append(groupKey(nil, conflictSpace, group), slot...)
}

func logKey(to []byte, group uint32, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(to, logSpace, group), seq)
}

func slotListKey(to []byte, group uint32, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(groupKey(to, slotListSpace, group), seq)
}

func groupOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }
func slotOf(key []byte) string  { return string(key[groupKeyLen:]) }
func seqOf(key []byte) uint64   { return binary.BigEndian.Uint64(key[groupKeyLen:]) }

func spaceBounds(space byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}}
}

func groupBounds(space byte, group uint32) *pebble.IterOptions {
	bounds := spaceBounds(space)
	bounds.LowerBound = groupKey(nil, space, group)
	if next := group + 1; next != 0 {
		bounds.UpperBound = groupKey(nil, space, next)
	}
	return bounds
}

// Meta returns what SetMeta stored under key, or nil.
func (s *Store) Meta(key string) (value []byte, err error) {
	err = s.use(func() error {
		return s.get(metaKey(key), func(b []byte) error {
			value = append([]byte{}, b...)
			return nil
		})
	})
	return value, err
}

// SetMeta durably stores a small value that belongs to the node, not to a group.
func (s *Store) SetMeta(key string, value []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(openReserveBytes, len(value)); err != nil {
		return err
	}
	return s.write(func(st *stager) { set(st.batch, metaKey(key), value) })
}
