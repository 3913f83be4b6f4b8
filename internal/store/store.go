// Package store keeps all the replicas of one node in one Pebble database, so
// that they share each flush. It does three things:
//
//   - It holds records. Start with commit.go, the only way to the disk, and replay.go;
//     lookup.go reads them back, filter.go spares it that for new slots, and keys.go shows the layout.
//   - It tells what another replica lacks (changes.go), from a log of each group's
//     changes (changelog.go, journal.go) and a sketch of its records (summary.go).
//   - It never takes a clean open for proof that nothing was forgotten (open.go). A tally
//     shows that no commit is missing from the middle (position.go), a rollback counter outside the
//     data directory that none is missing from the end (evidence.go), and checksums cover
//     the rest (scrub.go). After any failure it stops touching the disk (package files).
//     Nor does it take what it finds to be on the disk already (adopt.go).
package store

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

var (
	// ErrDamaged reports files that are not as they were written. Close the
	// store and open it again: that sets them aside, and it comes back Behind.
	ErrDamaged = errors.New("the store is damaged")
	// ErrFull reports that Commit, SetMeta or Open found too little room on the
	// disk. Nothing was lost, and the call may be made again. If the disk filled
	// in the middle of a write, it comes from Failed too: that is like a crash,
	// and the store must be closed and opened again.
	ErrFull = errNoRoom
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

// Store is a node's durable state. Its methods may be called concurrently.
type Store struct {
	dir     *directory
	path    string // of the database
	db      *pebble.DB
	fuse    *Fuse
	kept    *KeptFiles
	counter *RollbackCounter // nil while the database is being built or inspected
	lock    io.Closer        // of dir; nil likewise

	// inUse is held for reading by each call, because Pebble panics if it is
	// closed under one.
	inUse   sync.RWMutex
	closing chan struct{}
	close   func() error

	writing  sync.Mutex // guards the four below
	log      *WAL       // nil until a lineage has begun
	position position
	journal  journal
	stager   stager

	tablesGrew atomic.Bool  // since the log was last told
	scrubbed   atomic.Bool  // a scrub has begun since Open
	committed  atomic.Int64 // bytes, since Open
	limits     limits
	filter     slotFilter

	compactions *compactions
	inventory   inventory

	// doubts is fixed once Open has returned.
	doubts doubts

	groupsMu sync.Mutex
	groups   map[uint32]*Group
}

// Failed delivers the first failure, whether a call met it or it was found in
// the background. From then on every call returns it.
func (s *Store) Failed() <-chan error { return s.fuse.Blown() }

// Close waits for calls in progress and releases the directory. It reports no
// failure that Failed has, and may be called more than once.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() error {
	close(s.closing)
	s.inUse.Lock()
	defer s.inUse.Unlock()
	err := s.db.Close()
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	if s.fuse.Err() != nil {
		err = nil
	}
	if s.lock != nil {
		err = errors.Join(err, s.counter.Close(), s.lock.Close())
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
		s.fuse.Blow(classify(err))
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
