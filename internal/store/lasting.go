package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// The lasting counter is a second rollback counter, on the machine's own disk, so that it outlasts a reboot. It shows
// that an empty data directory is not a new node's, as when a volume was not mounted, and that one which was put back
// block for block is old. Its count is written in the background, so it may lag and can never show a store to be current.
//
// It names the last lineage that may have voted, or the last of all until one has. Two rules keep it so:
//
//   - A lineage syncs its name there before it commits a header that lets it vote.
//   - Until then it leaves the name of an earlier voter alone.
//
// A store that does not descend from the commit named is behind, at whatever path. The counter is never ahead of its
// store, and a store is judged only once by each value (accounted), so one that is out of date does no harm.

// lastingPause is the least time between two writes of the lasting counter.
const lastingPause = 50 * time.Millisecond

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

type lastingCounter struct {
	paths []string
	found map[string]*counterValue // by path
	own   counterValue
	log   *slog.Logger
	voted bool // guarded by store.writing
	// wanted is set if there are places for a counter, even if none is fit.
	wanted bool

	flushes          atomic.Uint64
	moved, stop, end chan struct{} // stop is nil unless follow runs
}

// readLastingCounter writes no counter, so an Open that fails leaves no sign that the node has run.
func readLastingCounter(opts Options) (*lastingCounter, error) {
	dataDir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return nil, err
	}
	c := &lastingCounter{found: map[string]*counterValue{}, own: counterValue{format: FormatVersion, dataDir: hashOf(dataDir)}, log: opts.Logger, wanted: len(opts.StateDirs) > 0}
	for _, dir := range opts.StateDirs {
		if checkApart(dataDir, dir) != nil {
			continue
		}
		if strings.HasPrefix(dir, sharedState) && (makeDir(vfs.Default, dir) != nil || checkPrivate(dir) != nil) {
			continue
		}
		// The file's name must never change, or an upgraded node would miss it.
		path := filepath.Join(dir, fmt.Sprintf("%x-%d.last", opts.Cluster, opts.Node))
		b, err := readFile(vfs.Default, path)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, fmt.Errorf("cannot read the file that shows whether this node has run before: %w", explainUnreadable(err))
		}
		c.paths, c.found[path] = append(c.paths, path), decodeCounter(b)
	}
	if c.wanted && len(c.paths) == 0 {
		c.warn(fmt.Errorf("%v is inside the data directory, or open to other users", opts.StateDirs))
	}
	return c, nil
}

// signOfLoss says what shows that a store lacks commits, if anything does.
func (c *lastingCounter) signOfLoss(p position, past *ancestry, known *accounted, blank bool) string {
	for _, path := range c.paths {
		found := c.found[path]
		if found == nil {
			continue
		}
		here, same := found.dataDir == c.own.dataDir, found.lineage == p.lineage
		switch short := (here || same) && p.flushes < found.flushes; {
		case blank && (short || !here):
			return fmt.Sprintf("it is empty, and %s shows that this node has run before: check --data, and that its volume is mounted", path)
		case past.includes(found.stamp) || known.includes(found.stamp):
		case !same && found.isVoter():
			return fmt.Sprintf("%s shows that this node has since voted in another directory or on another disk: check --data, and which volume is mounted", path)
		case short:
			return fmt.Sprintf("it ends at flush %d, and %s says %d", p.flushes, path, found.flushes)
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
func (c *lastingCounter) account(known *accounted, last stamp) {
	places := hashOf(strings.Join(c.paths, "\x00"))
	parted := places != known.places
	known.places = places
	for _, path := range c.paths {
		found := c.found[path]
		parted = parted || found == nil || found.lineage != last.lineage // a path may lead to another file than it did
		if found != nil && (found.lineage != last.lineage || found.flushes > last.flushes) {
			known.note(found.stamp)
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

func (s *Store) loadAccounted() error { return s.get(accountedKey, s.accounted.decode) }

// open has the counter follow a store that Open has judged.
func (c *lastingCounter) open(s *Store) {
	for _, g := range s.groups {
		c.voted = c.voted || mayVote(g.Saved())
	}
	for _, found := range c.found { // a voter that has given up its seats is still followed
		c.voted = c.voted || found.isVoter() && s.ancestry.includes(found.stamp) && s.doubts.behindAt <= found.flushes
	}
	c.begin(s.position.stamp)
}

// checkRecordable is for a store that is behind, and refuses it if no counter could name it once it votes. The disk that
// it replaces would pass for current after a reboot. It changes no counter's value.
func (c *lastingCounter) checkRecordable() error {
	if !c.wanted || slices.ContainsFunc(c.paths, c.canWrite) {
		return nil
	}
	return errors.New("it is behind, and this node cannot note outside the data directory that it replaces an earlier disk; " +
		"check --data, and set XDG_STATE_HOME to a writable directory that lasts")
}

func (c *lastingCounter) canWrite(path string) bool {
	if makeDir(vfs.Default, filepath.Dir(path)) != nil {
		return false
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	if c.found[path] == nil {
		_, err = file.WriteAt([]byte{0}, 0) // which takes its room on the disk, and is no counter
	}
	return errors.Join(err, file.Close()) == nil
}

func mayVote(h replica.Header, evidence replica.Standing) bool {
	return h.Joined && max(h.Standing, evidence) != replica.Behind
}

func (m *counterValue) isVoter() bool { return m != nil && m.boot == hasVoted }

// noteHeader precedes the commit of a header. It waits for the counter's disk at most once in a lineage.
func (c *lastingCounter) noteHeader(h replica.Header) {
	if c != nil && !c.voted && mayVote(h, replica.Current) {
		c.close()
		c.voted = true
		c.begin(stamp{c.own.lineage, c.flushes.Load()})
	}
}

// begin makes a commit durable in the counter, which then follows the store until close.
// A node runs on without one, but see checkRecordable.
func (c *lastingCounter) begin(at stamp) {
	c.own.stamp = at
	c.flushes.Store(at.flushes)
	if c.voted {
		c.own.boot = hasVoted
	}
	var files []vfs.File
	var failure error
	for _, path := range c.paths {
		if !c.voted && c.found[path].isVoter() {
			continue
		}
		file, err := c.create(path)
		if failure = errors.Join(failure, err); err == nil {
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		c.warn(failure)
		return
	}
	c.moved, c.stop, c.end = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go c.follow(files)
}

func (c *lastingCounter) create(path string) (vfs.File, error) {
	if err := makeDir(vfs.Default, filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.write(file), file.Sync(), syncDir(vfs.Default, filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (c *lastingCounter) write(file vfs.File) error {
	_, err := file.WriteAt(c.own.append(nil), 0)
	return err
}

func (c *lastingCounter) warn(err error) {
	if err != nil {
		c.log.Warn("cannot note outside the data directory that this node has run, so after a reboot an empty one may pass for new; set XDG_STATE_HOME to a writable directory that lasts", "error", err)
	}
}

// advance follows a commit that is durable. It never waits.
func (c *lastingCounter) advance(flushes uint64) {
	c.flushes.Store(flushes)
	select {
	case c.moved <- struct{}{}:
	default:
	}
}

func (c *lastingCounter) follow(files []vfs.File) {
	defer close(c.end)
	for stopping := false; !stopping; {
		select {
		case <-c.moved:
		case <-c.stop:
			stopping = true
		}
		c.own.flushes = c.flushes.Load()
		for _, file := range files {
			_ = c.write(file) // it may lag
		}
		select {
		case <-time.After(lastingPause):
		case <-c.stop:
		}
	}
	for _, file := range files {
		_ = file.Close() // the kernel saves it soon, and before a reboot
	}
}

func (c *lastingCounter) close() {
	if c != nil && c.stop != nil {
		close(c.stop)
		<-c.end
		c.stop = nil
	}
}
