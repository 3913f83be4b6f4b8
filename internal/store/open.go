package store

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
)

// Options says where a store is and whose it is.
type Options struct {
	Dir      string
	Cluster  [16]byte
	Node     uint32
	NodeName string
	// FS holds Dir; nil means the real file system. The rollback counter is always on the
	// real one, since it has to outlive whatever happens to Dir.
	FS vfs.FS
	// CounterDir holds the rollback counter, and must never be backed up or restored. The
	// default is in memory that lasts until the machine reboots.
	CounterDir string
	// SyncCounter syncs the rollback counter at each commit, so that it is evidence after a
	// reboot too. It needs a CounterDir, best on another device.
	SyncCounter bool
	Logger      *slog.Logger
}

// currentBoot is a variable so that tests can reboot.
var currentBoot = BootID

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
		return nil, ExplainFull(err)
	}
	counter, err := OpenRollbackCounter(RollbackOptions{
		Dir: opts.CounterDir, Sync: opts.SyncCounter, DataDir: opts.Dir, Boot: currentBoot(),
		Cluster: opts.Cluster, Node: opts.Node, NodeName: opts.NodeName, Format: FormatVersion,
	})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	s, err := start(dir, counter)
	if errors.Is(err, ErrDamaged) {
		if err = dir.setAside(err); err == nil {
			s, err = start(dir, counter)
		}
	}
	if err != nil {
		err = fmt.Errorf("open the store in %s: %w", opts.Dir, ExplainFull(err))
		return nil, errors.Join(err, counter.Close(), lock.Close())
	}
	s.lock = lock
	s.kept.Release()
	s.fuse.WaitForRoom(s.closing)
	return s, nil
}

// start opens the database, judges it, makes it durable, and begins a new lineage in it.
func start(dir *directory, counter *RollbackCounter) (*Store, error) {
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
	if !found.live {
		s.compactions.resume() // none was cut short
	}
	go s.warm()
	finding, err := s.inspect(counter)
	if err == nil && found.live && finding.standing == replica.Behind {
		dir.copyLogsAside(found.lastDamaged + 1)
	}
	if err == nil {
		err = s.adopt(!found.live)
	}
	if err == nil {
		err = s.beginLineage(counter, finding)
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
