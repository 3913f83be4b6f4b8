// Package store keeps all the replicas of one node in one Pebble database, so
// that they share each flush.
//
// It never takes a clean open for proof that nothing was forgotten. A tally
// shows that no commit is missing from the middle (position.go), a mark outside
// the data directory shows that none is missing from the end (evidence.go), and
// checksums cover the rest (scrub.go). After any failure it stops touching the
// disk (package files).
package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/store/files"
	"github.com/verdict-project/verdict/internal/service/store/mark"
)

var (
	// ErrDamaged reports files that are not as they were written. Close the
	// store and open it again: that sets them aside, and it comes back Behind.
	ErrDamaged = errors.New("the store is damaged")
	// ErrFull reports that Commit, SetMeta or Open found too little room on the
	// disk. Nothing was lost, and the call may be made again. If the disk filled
	// in the middle of a write, it comes from Failed too: that is like a crash,
	// and the store must be closed and opened again.
	ErrFull = files.ErrFull
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

// Options says where a store is and whose it is.
type Options struct {
	Dir      string
	Cluster  [16]byte
	Node     uint32
	NodeName string
	// FS holds Dir; nil means the real file system. The mark is always on the
	// real one, since it has to outlive whatever happens to Dir.
	FS vfs.FS
	// MarkDir holds the mark, and must never be backed up or restored. The
	// default is in memory that lasts until the machine reboots.
	MarkDir string
	// SyncMark syncs the mark at each commit, so that it is evidence after a
	// reboot too. It needs a MarkDir, best on another device.
	SyncMark bool
	Logger   *slog.Logger
}

// Store is a node's durable state. Its methods may be called concurrently.
type Store struct {
	dir  *directory
	path string // of the database
	db   *pebble.DB
	fuse *files.Fuse
	kept *files.Kept
	mark *mark.File // nil while the database is being built or inspected
	lock io.Closer  // of dir; nil likewise

	// inUse is held for reading by each call, because Pebble panics if it is
	// closed under one.
	inUse   sync.RWMutex
	closing chan struct{}
	close   func() error

	writing  sync.Mutex // guards the three below
	position position
	journal  journal
	stager   stager

	hurry  atomic.Bool // the last commit was large
	limits limits
	filter *slotFilter

	// doubts is fixed once Open has returned.
	doubts doubts

	groupsMu sync.Mutex
	groups   map[uint32]*Group
}

// currentBoot is a variable so that tests can reboot.
var currentBoot = mark.BootID

// Open opens the store in opts.Dir, or creates it. Damage is not an error: the
// damaged files are set aside, and every group's evidence is Behind.
func Open(opts Options) (*Store, error) {
	if opts.FS == nil {
		opts.FS = vfs.Default
	}
	if opts.Logger == nil {
		opts.Logger = slog.Default()
	}
	dir := newDirectory(opts)
	lock, err := dir.lock()
	if err != nil {
		return nil, files.ExplainFull(err)
	}
	marked, err := mark.Open(mark.Options{
		Dir: opts.MarkDir, Sync: opts.SyncMark, DataDir: opts.Dir, Boot: currentBoot(),
		Cluster: opts.Cluster, Node: opts.Node, NodeName: opts.NodeName, Format: FormatVersion,
	})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s, err := start(dir, marked)
	if errors.Is(err, ErrDamaged) {
		if err = dir.setAside(err); err == nil {
			s, err = start(dir, marked)
		}
	}
	if err != nil {
		err = fmt.Errorf("open the store in %s: %w", opts.Dir, files.ExplainFull(err))
		return nil, errors.Join(err, marked.Close(), lock.Close())
	}
	s.lock = lock
	s.kept.Release()
	s.fuse.WaitForRoom(s.closing)
	return s, nil
}

// start opens the database for a new life.
func start(dir *directory, marked *mark.File) (*Store, error) {
	// An attempt that runs out of room leaves files behind, and attempts are repeated.
	if err := dir.checkRoom(openReserveBytes, 0); err != nil {
		return nil, err
	}
	found, err := dir.survey()
	if err == nil && !found.live {
		err = build(dir, found.lastDamaged > 0)
	}
	if err != nil {
		return nil, err
	}
	if dir.damageNoted() {
		return nil, fmt.Errorf("%w: that was found while it last ran", ErrDamaged)
	}
	s, err := openDatabase(dir, dir.live())
	if err != nil {
		return nil, err
	}
	go s.warm()
	finding, err := s.inspect(marked)
	if err == nil {
		if found.live && finding.standing == replica.Behind {
			dir.copyLogsAside(found.lastDamaged + 1)
		}
		err = s.beginLife(marked, finding)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// build makes an empty database, under another name so that a live one is never
// half made.
func build(dir *directory, afterDamage bool) error {
	if err := dir.fs.RemoveAll(dir.unfinished()); err != nil {
		return err
	}
	s, err := openDatabase(dir, dir.unfinished())
	if err != nil {
		return err
	}
	s.kept.Release()
	if afterDamage {
		s.position.doubts.behindAt = 1
	}
	if err = errors.Join(s.write(func(*stager) {}), s.Close()); err != nil {
		return err
	}
	return dir.rename(dir.unfinished(), dir.live())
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
	if s.fuse.Err() != nil {
		err = nil
	}
	if s.lock != nil {
		err = errors.Join(err, s.mark.Close(), s.lock.Close())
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
	if err := s.checkRoom(len(value)); err != nil {
		return err
	}
	return s.write(func(st *stager) { set(st.batch, metaKey(key), value) })
}
