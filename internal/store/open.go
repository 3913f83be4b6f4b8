package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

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
	// It is off by default: see --sync-rollback-counter in cmd/verdict/serve.go, and journal/bug-waiting-after-reboots.md.
	SyncCounter bool
	// StateDirs each hold a lasting counter (lasting.go). With none, there is no such counter.
	StateDirs []string
	Logger    *slog.Logger
	// Backlogged, if set, reports whether callers need all of the processor just now. Compactions then wait for a while.
	Backlogged func() bool
}

// currentBoot is a variable so that tests can reboot.
var currentBoot = bootID

// Open opens the store in opts.Dir, or creates it. Damage is not an error: the damaged files are set aside, and
// every group's evidence is Behind. After ErrFull or ErrUnreadable, call it again later.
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
		return nil, explainFull(err)
	}
	if dir.lasting, err = readLastingCounter(opts); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	counter, err := openRollbackCounter(RollbackOptions{
		Dir: opts.CounterDir, Sync: opts.SyncCounter, DataDir: opts.Dir, Boot: currentBoot(),
		Cluster: opts.Cluster, Node: opts.Node, NodeName: opts.NodeName, Format: FormatVersion,
	})
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	for _, found := range append(slices.Collect(maps.Values(dir.lasting.found)), counter.found) {
		if found != nil {
			dir.counted = append(dir.counted, found.lineage)
		}
	}
	s, err := start(dir, counter)
	if errors.Is(err, ErrDamaged) {
		if err = dir.setAside(err); err == nil {
			s, err = start(dir, counter)
		}
	}
	if err != nil {
		err = fmt.Errorf("open the store in %s: %w", opts.Dir, explainFull(err))
		return nil, errors.Join(err, counter.Close(), lock.Close())
	}
	s.lock = lock
	dir.lasting.open(s)
	s.deletes.release()
	s.fuse.waitForRoom(s.closing)
	return s, nil
}

// start opens the database, judges it, makes it durable, and begins a new lineage in it.
func start(dir *directory, counter *rollbackCounter) (*Store, error) {
	// An attempt that runs out of room leaves files behind, and attempts are repeated.
	if err := dir.checkRoom(openReserveBytes, 0); err != nil {
		return nil, err
	}
	found, err := dir.survey()
	if err == nil && !found.live {
		err = build(dir, found.lastDamaged > 0)
	}
	if err == nil {
		err = dir.readNotes()
	}
	if err != nil {
		return nil, err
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
	if err == nil && finding.standing != replica.Behind {
		finding, err = s.checkOriginal(finding)
	}
	if err == nil {
		err = s.flushFoundFiles(!found.live)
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
	s.deletes.release()
	if afterDamage {
		s.position.doubts.behindAt = 1
	}
	if err = errors.Join(s.write(func(*stager) {}), s.Close()); err != nil {
		return err
	}
	return dir.rename(dir.unfinished(), dir.live())
}

const (
	lockName = "verdict.lock"
	// damageNote, inside a database, records damage that was found while running.
	damageNote = "DAMAGED"
)

// directory is a node's data directory:
//
//	verdict.lock
//	.probe                                  see probe.go
//	store-v4-CLUSTER-NODE-NAME/             the live database
//	new.store-v4-CLUSTER-NODE-NAME/         one that is being built
//	damaged-N.store-v4-CLUSTER-NODE-NAME/   files set aside, for an operator to remove
//
// Format and owner are in the name rather than in a file, where a flipped bit
// would leave a choice between refusing our own data and taking another's.
type directory struct {
	fs   vfs.FS
	path string
	name string // of the live database
	opts Options
	log  *slog.Logger

	lasting *lastingCounter
	counted []uint64 // the lineages that Open found in the counters, for a salvage
}

var (
	databaseName = regexp.MustCompile(`^(new\.|damaged-(\d+)\.)?(store-v(\d+)-(.*))$`)
	ownerName    = regexp.MustCompile(`^([0-9a-f]{32})-(\d+)-(.*)$`)
)

func newDirectory(opts Options) *directory {
	name := fmt.Sprintf("store-v%d-%x-%d-%s", FormatVersion, opts.Cluster, opts.Node, url.QueryEscape(opts.NodeName))
	return &directory{fs: opts.FS, path: opts.Dir, name: name, opts: opts, log: opts.Logger}
}

func (d *directory) live() string       { return d.fs.PathJoin(d.path, d.name) }
func (d *directory) unfinished() string { return d.fs.PathJoin(d.path, "new."+d.name) }

func (d *directory) damaged(n int) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("damaged-%d.%s", n, d.name))
}

// lock claims the directory. It leaves one that is not this node's untouched.
func (d *directory) lock() (io.Closer, error) {
	if err := makeDir(d.fs, d.path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if _, err := d.survey(); err != nil {
		return nil, err
	}
	lock, err := d.fs.Lock(d.fs.PathJoin(d.path, lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): if another process is using it, stop that one or choose another directory", d.path, err)
	}
	return lock, nil
}

// contents is what a directory holds of this node's.
type contents struct {
	live        bool
	lastDamaged int // 0 if nothing was ever set aside
}

// survey lists the directory, and fails if it belongs to someone else.
func (d *directory) survey() (contents, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return contents{}, fmt.Errorf("read the data directory: %w", explainUnreadable(err))
	}
	var found contents
	var ours bool
	var stranger string
	for _, name := range names {
		switch m := databaseName.FindStringSubmatch(name); {
		case m != nil && m[3] != d.name:
			return contents{}, d.refuse(m[4], m[5])
		case m != nil:
			n, _ := strconv.Atoi(m[2])
			ours, found.live, found.lastDamaged = true, found.live || m[1] == "", max(found.lastDamaged, n)
		case name == lockName:
			ours = true
		case name != "lost+found" && !strings.HasPrefix(name, "."):
			stranger = name
		}
	}
	if stranger != "" && !ours {
		return contents{}, fmt.Errorf("%s is not a Verdict data directory, and is not empty (it holds %q): choose an empty or new one", d.path, stranger)
	}
	return found, nil
}

// refuse explains why a database of the given version and owner is not ours.
func (d *directory) refuse(version, owner string) error {
	m := ownerName.FindStringSubmatch(owner)
	if version != strconv.Itoa(FormatVersion) || m == nil {
		return fmt.Errorf("%s holds data in format %s, and this build reads format %d: run the release that wrote it or, if every other node is well, start on an empty directory and catch up", d.path, version, FormatVersion)
	}
	if ours := fmt.Sprintf("%x", d.opts.Cluster); m[1] != ours {
		return fmt.Errorf("%s belongs to cluster %s, not to cluster %s: use that cluster's file, or choose another directory", d.path, m[1], ours)
	}
	return fmt.Errorf("%s belongs to node %q (id %s), not to node %q (id %d): start that node on it, or choose another directory", d.path, m[3], m[2], d.opts.NodeName, d.opts.Node)
}

// setAside moves the live database out of the way.
func (d *directory) setAside(cause error) error {
	found, err := d.survey()
	if err != nil || !found.live {
		return errors.Join(cause, err)
	}
	aside := d.damaged(found.lastDamaged + 1)
	d.log.Error("setting damaged files aside; remove them once this node has caught up", "to", aside, "cause", cause)
	d.noteLineages(d.live())
	return d.rename(d.live(), aside)
}

// noteLineages keeps what the counters name with files that are set aside, since the counters move on to a new lineage.
// Few salvages need it, so failure is only logged.
func (d *directory) noteLineages(path string) {
	for _, lineage := range slices.Compact(slices.Sorted(slices.Values(d.counted))) {
		if err := d.note(path, fmt.Sprintf(lineageNote, lineage)); err != nil {
			d.log.Warn("cannot leave a note with the damaged files, so a salvage after a restart may find less in their logs", "in", path)
		}
	}
}

// copyLogsAside keeps the logs of a database that ends too early. It may be an
// old copy, or its last commit may be damaged, and about to be
// overwritten. Catching up does not need them, so failure is only logged.
func (d *directory) copyLogsAside(n int) {
	names, err := d.fs.List(d.live())
	err = errors.Join(err, makeDir(d.fs, d.damaged(n)))
	for _, name := range names {
		if isLog(name) || strings.HasPrefix(name, lineagePrefix) {
			err = errors.Join(err, vfs.Copy(d.fs, d.fs.PathJoin(d.live(), name), d.fs.PathJoin(d.damaged(n), name)))
		}
	}
	d.noteLineages(d.damaged(n))
	d.log.Warn("copied the logs aside in case they are damaged; remove them once this node has caught up",
		"to", d.damaged(n), "error", errors.Join(err, syncDir(d.fs, d.damaged(n))))
}

// note leaves an empty file in the database at path, for the next Open.
func (d *directory) note(path, name string) error {
	note, err := d.fs.Create(d.fs.PathJoin(path, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(note.Sync(), note.Close(), syncDir(d.fs, path))
}

func (d *directory) rename(from, to string) error {
	if err := d.fs.Rename(from, to); err != nil {
		return err
	}
	return syncDir(d.fs, d.path)
}
