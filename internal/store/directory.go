package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

const lockName = "verdict.lock"

// directory is a node's data directory:
//
//	verdict.lock
//	.probe                                  see probe.go
//	store-v5-CLUSTER-NODE-NAME/             the live database
//	new.store-v5-CLUSTER-NODE-NAME/         one that is being built
//	damaged-N.store-v5-CLUSTER-NODE-NAME/   files set aside, for an operator to remove
//
// Format and owner are in the name rather than in a file, where a flipped bit
// would leave a choice between refusing our own data and taking another's.
type directory struct {
	fs   vfs.FS
	path string
	name string // of the live database
	opts Options
	log  *slog.Logger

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

func (d *directory) liveDatabase() failstop.Database {
	return failstop.Database{FS: d.fs, Path: d.live()}
}

func (d *directory) damaged(n int) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("damaged-%d.%s", n, d.name))
}

// lock claims the directory. It leaves one that is not this node's untouched.
func (d *directory) lock() (io.Closer, error) {
	if err := failstop.MakeDir(d.fs, d.path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if _, err := d.survey(); err != nil {
		return nil, cmp.Or(d.checkNotRecovering(), err)
	}
	lock, err := d.fs.Lock(d.fs.PathJoin(d.path, lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): if another process is using it, stop that one or choose another directory", d.path, err)
	}
	if err := d.checkNotRecovering(); err != nil {
		return nil, errors.Join(err, lock.Close())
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
		return contents{}, fmt.Errorf("read the data directory: %w", failstop.ExplainUnreadable(err))
	}
	var found contents
	var ours bool
	var stranger string
	for _, name := range names {
		switch m := databaseName.FindStringSubmatch(name); {
		case m != nil && m[3] != d.name && m[3] != d.format4Name():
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
		return fmt.Errorf("%s holds data in format %s, and this build reads formats 4 and %d: run the release that wrote it or, if every other node is well, start on an empty directory and catch up", d.path, version, FormatVersion)
	}
	if ours := fmt.Sprintf("%x", d.opts.Cluster); m[1] != ours {
		return fmt.Errorf("%s belongs to cluster %s, not to cluster %s: use that cluster's file, or choose another directory. "+
			"A node that 'verdict recover' left out joins on an empty one", d.path, m[1], ours)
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
		if err := failstop.Note(d.fs, path, fmt.Sprintf(lineageNote, lineage)); err != nil {
			d.log.Warn("cannot leave a note with the damaged files, so a salvage after a restart may find less in their logs", "in", path)
		}
	}
}

// copyLogsAside keeps the logs of a database that ends too early. It may be an
// old copy, or its last commit may be damaged, and about to be
// overwritten. Catching up does not need them, so failure is only logged.
func (d *directory) copyLogsAside(n int) {
	d.log.Warn("copied the logs aside in case they are damaged; remove them once this node has caught up", "to", d.damaged(n), "error", d.copyLogs(n))
}

func (d *directory) copyLogs(n int) error {
	names, err := d.fs.List(d.live())
	err = errors.Join(err, failstop.MakeDir(d.fs, d.damaged(n)))
	for _, name := range names {
		if failstop.IsLog(name) || strings.HasPrefix(name, lineagePrefix) {
			err = errors.Join(err, vfs.Copy(d.fs, d.fs.PathJoin(d.live(), name), d.fs.PathJoin(d.damaged(n), name)))
		}
	}
	d.noteLineages(d.damaged(n))
	return errors.Join(err, failstop.SyncDir(d.fs, d.damaged(n)))
}

func (d *directory) rename(from, to string) error {
	if err := d.fs.Rename(from, to); err != nil {
		return err
	}
	return failstop.SyncDir(d.fs, d.path)
}
