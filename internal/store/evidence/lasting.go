package evidence

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The lasting counter is a second rollback counter, on the machine's own disk, so that it outlasts a reboot. It shows
// that an empty data directory is not a new node's, as when a volume was not mounted, and that one which was put back
// block for block is old. Its count is written and synced in the background, so it may lag and can never show a store to be current.
//
// It names the last lineage that may have voted, or the last of all until one has. Two rules keep it so:
//
//   - A lineage syncs its name there before it commits a header that lets it vote.
//   - Until then it leaves the name of an earlier voter alone.
//
// A store that does not descend from the commit named is behind, at whatever path. The counter is never ahead of its
// store, and a store is judged only once by each value (accounted), so one that is out of date does no harm.
//
// A node that can write no lasting counter does not start, and stops if that happens later. Otherwise it could reboot
// without its volume, and vote on an empty directory. After the next reboot the old volume would pass for current.

// hasVoted takes the place of a rollback counter's boot, once the store may have voted.
const hasVoted = 1

// sharedState is for users who have no home.
const sharedState = "/var/tmp/verdict-"

// StateDirs returns the usual places for the lasting counter: $XDG_STATE_HOME/verdict or, if that is not set, both
// ~/.local/state/verdict and /var/tmp/verdict-UID. The home may be missing at one start, or be on the data's volume.
func StateDirs() (dirs []string) {
	if base := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(base) {
		return []string{filepath.Join(base, "verdict")}
	}
	if home, err := os.UserHomeDir(); err == nil {
		if _, err := os.Stat(home); err == nil {
			dirs = append(dirs, filepath.Join(home, ".local", "state", "verdict"))
		}
	}
	return append(dirs, fmt.Sprint(sharedState, os.Getuid()))
}

// CanKeepState reports whether one of those places is apart from the data, and safe from other users.
func CanKeepState(dataDir, dir string) bool {
	return checkApart(dataDir, dir) == nil &&
		(!strings.HasPrefix(dir, sharedState) || failstop.MakeDir(vfs.Default, dir) == nil && checkPrivate(dir) == nil)
}

// lastingFile is the lasting counter in one of its places. One place that works is enough.
type lastingFile struct {
	path  string
	found *counterValue // nil if Open found no intact one
}

type lastingCounter struct {
	places []lastingFile
	voted  bool // guarded by the store's lock on writing

	// These belong to syncIfDue and its caller.
	unsynced bool
	nextSync time.Time

	mu    sync.Mutex
	own   counterValue
	files []openFile // the places that follow the store
}

type openFile struct {
	vfs.File
	path string
}

// readLastingCounter writes no counter, so an Open that fails leaves no sign that the node has run.
func readLastingCounter(opts Options) (*lastingCounter, error) {
	c := &lastingCounter{own: counterValue{format: counterFormat, dataDir: hashOf(opts.DataDir)}}
	for _, dir := range opts.StateDirs {
		if !CanKeepState(opts.DataDir, dir) {
			continue
		}
		// The file's name must never change, or an upgraded node would miss it.
		path := filepath.Join(dir, fmt.Sprintf("%x-%d.last", opts.Cluster, opts.Node))
		b, err := failstop.ReadFile(vfs.Default, path)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, fmt.Errorf("cannot read the file that shows whether this node has run before: %w", failstop.ExplainUnreadable(err))
		}
		c.places = append(c.places, lastingFile{path, decodeCounter(b)})
	}
	return c, nil
}

// signOfLoss says what shows that a store lacks commits, if anything does.
func (f *facts) signOfLoss() string {
	p, blank, past, known := f.position, f.blank, &f.history.ancestry, &f.history.accounted
	for _, place := range f.lasting {
		path, found := place.path, place.found
		if found == nil {
			continue
		}
		here, same := found.dataDir == f.dataDir, found.Lineage == p.Lineage
		switch short := (here || same) && p.Flushes < found.Flushes; {
		case blank && (short || !here):
			return fmt.Sprintf("it is empty, and %s shows that this node has run before: check --data, and that its volume is mounted", path)
		case past.includes(found.Stamp) || known.includes(found.Stamp):
		case !same && found.isVoter():
			return fmt.Sprintf("%s shows that this node has since voted in another directory or on another disk: check --data, and which volume is mounted", path)
		case short:
			return fmt.Sprintf("it ends at flush %d, and %s says %d", p.Flushes, path, found.Flushes)
		}
	}
	return ""
}

// accounted holds values of lasting counters that are no news to a store, and that its ancestry lacks or may come to
// drop. Each is of the store's own past, or was stored in the same commit as the doubt that it raised.
type accounted struct {
	places uint64 // hashOf the paths of the counters at the last Open
	ancestry
}

// account notes the counters by which Open has judged a store that ends at last.
func (c *lastingCounter) account(known *accounted, last Stamp) {
	var paths []string
	for _, place := range c.places {
		paths = append(paths, place.path)
	}
	places := hashOf(strings.Join(paths, "\x00"))
	parted := places != known.places
	known.places = places
	for _, place := range c.places {
		found := place.found
		parted = parted || found == nil || found.Lineage != last.Lineage // a path may lead to another file than it did
		if found != nil && (found.Lineage != last.Lineage || found.Flushes > last.Flushes) {
			known.note(found.Stamp)
		}
	}
	if parted {
		known.note(last) // a counter that is now out of sight may come back after more starts than the ancestry keeps
	}
}

func (a *accounted) append(b []byte) []byte { return a.ancestry.append(wire.AppendWord(b, a.places)) }

func (a *accounted) decode(b []byte) error {
	if len(b) < 8 {
		return wire.ErrMalformed
	}
	r := wire.NewReader(b[:8])
	a.places = r.Word()
	return a.ancestry.decode(b[8:])
}

// MayVote reports whether a replica with that header, on a disk of that standing, may have voted or come to.
func MayVote(h replica.Header, disk replica.Standing) bool {
	return h.Joined && max(h.Standing, disk) != replica.Behind
}

func (m *counterValue) isVoter() bool { return m != nil && m.boot == hasVoted }

func lastingError(cause error) error {
	return fmt.Errorf("cannot keep the lasting counter, which shows after a reboot on which disk this node last voted (%w): "+
		"set XDG_STATE_HOME to a writable directory that lasts, outside the data's volume", cause)
}

// checkWritable fails if no counter could name the store once it votes. It changes no counter's value.
func (c *lastingCounter) checkWritable(dirs []string) error {
	if len(c.places) == 0 {
		return lastingError(fmt.Errorf("%s is inside the data directory, open to other users or cannot be made", strings.Join(dirs, " and ")))
	}
	var failure error
	for _, place := range c.places {
		err := place.tryWrite()
		if err == nil {
			return nil
		}
		failure = errors.Join(failure, err)
	}
	return lastingError(failure)
}

func (f lastingFile) tryWrite() error {
	file, err := openWithParents(f.path)
	if err != nil {
		return err
	}
	if f.found == nil {
		_, err = file.WriteAt([]byte{0}, 0) // which takes its room on the disk, and is no counter
	}
	return errors.Join(err, file.Close())
}

func openWithParents(path string) (vfs.File, error) {
	if err := failstop.MakeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return nil, err
	}
	return vfs.Default.OpenReadWrite(path)
}

// begin makes a commit durable in each place that is to follow the store.
func (c *lastingCounter) begin(at Stamp) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeFiles()
	if c.own.Stamp = at; c.voted {
		c.own.boot = hasVoted
	}
	for _, place := range c.places {
		if !c.voted && place.found.isVoter() {
			continue
		}
		c.files = append(c.files, openFile{path: place.path})
	}
	return c.eachFile(c.create)
}

// follow writes the number of a commit that is durable.
func (c *lastingCounter) follow(flushes uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.own.Flushes = max(c.own.Flushes, flushes)
	return c.eachFile(func(f *openFile) error {
		if f.File != nil && c.write(f) == nil {
			return nil
		}
		return c.create(f)
	})
}

// syncIfDue follows follow. A failure only leaves the counter behind the store.
func (c *lastingCounter) syncIfDue() {
	began := time.Now()
	if c.unsynced = began.Before(c.nextSync); c.unsynced {
		return
	}
	c.sync()
	c.nextSync = began.Add(syncPause(time.Since(began)))
}

// syncPause returns the time from the start of one sync to the next.
func syncPause(took time.Duration) time.Duration { return min(syncShare*took, longestUnsynced) }

func (c *lastingCounter) sync() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.files {
		if f.File != nil {
			_ = f.SyncData()
		}
	}
}

// restore writes the counter anew where it has gone, as when /var/tmp is cleaned.
func (c *lastingCounter) restore() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.eachFile(func(f *openFile) error {
		if _, err := vfs.Default.Stat(f.path); err == nil && f.File != nil {
			return nil
		}
		return c.create(f)
	})
}

// eachFile fails if the store may vote, and do fails for every file.
func (c *lastingCounter) eachFile(do func(*openFile) error) error {
	var failures []error
	for i := range c.files {
		if err := do(&c.files[i]); err != nil {
			failures = append(failures, err)
		}
	}
	if !c.own.isVoter() || len(failures) == 0 || len(failures) < len(c.files) {
		return nil
	}
	return lastingError(errors.Join(failures...))
}

// create opens a file afresh, and makes the counter durable in it.
func (c *lastingCounter) create(f *openFile) error {
	f.release()
	file, err := openWithParents(f.path)
	if err != nil {
		return err
	}
	if err := errors.Join(c.write(file), file.Sync(), vfs.SyncDir(vfs.Default, filepath.Dir(f.path))); err != nil {
		return errors.Join(err, file.Close())
	}
	f.File = file
	return nil
}

func (c *lastingCounter) write(file vfs.File) error {
	_, err := file.WriteAt(c.own.append(nil), 0)
	return err
}

func (c *lastingCounter) closeFiles() {
	for i := range c.files {
		c.files[i].release()
	}
	c.files = nil
}

func (f *openFile) release() {
	if f.File != nil {
		_ = f.Close() // all that must be durable was synced
		f.File = nil
	}
}
