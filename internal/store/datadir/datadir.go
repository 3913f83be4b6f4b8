// Package datadir knows the names in a node's data directory. It locks the directory, and sets damaged files aside.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// FormatVersion covers the log, the manifest, the tables and the change log. It is part of the
// database's name, so an unknown version is refused before anything is opened.
//
// Format 6 is format 5 with more kinds of marker, which release 0.2.0 would take for damage. Format 7 adds stamps, the logs' holes and
// parity, and Bloom filters, none of which release 0.3.0 knows. So a database of format 5 or 6 needs only its new name. Package format4 converts one of format 4.
const FormatVersion = 7

// earlierFormats are those that this build opens too, the latest first.
var earlierFormats = [...]int{6, 5, 4}

const (
	// LockName is the file that a running node has locked.
	LockName = "verdict.lock"
	// RecoveringPrefix begins the name of a file that is there during a recovery.
	RecoveringPrefix = "RECOVERING-"
)

// Dir is a node's data directory:
//
//	verdict.lock
//	.probe                                  see package probe
//	store-v7-CLUSTER-NODE-NAME/             the live database
//	new.store-v7-CLUSTER-NODE-NAME/         one that is being built
//	damaged-N.store-v7-CLUSTER-NODE-NAME/   files set aside, for an operator to remove
//
// Format and owner are in the name rather than in a file, where a flipped bit
// would leave a choice between refusing our own data and taking another's.
type Dir struct {
	FS    vfs.FS
	Path  string
	Name  string // of the live database
	owner Owner
	Log   *slog.Logger

	Counted []uint64 // the lineages that Open found in the counters, for a salvage
}

// The parts of a database's name, and of the owner in it.
var (
	DatabaseName = regexp.MustCompile(`^(new\.|damaged-(\d+)\.)?(store-v(\d+)-(.*))$`)
	OwnerName    = regexp.MustCompile(`^([0-9a-f]{32})-(\d+)-(.*)$`)
)

// Owner is the node that a directory is for.
type Owner struct {
	Cluster  [16]byte
	Node     uint32
	NodeName string
}

// New touches no file.
func New(disk vfs.FS, path string, owner Owner, log *slog.Logger) *Dir {
	name := fmt.Sprintf("store-v%d-%x-%d-%s", FormatVersion, owner.Cluster, owner.Node, url.QueryEscape(owner.NodeName))
	return &Dir{FS: disk, Path: path, Name: name, owner: owner, Log: log}
}

// Live returns the path of the live database.
func (d *Dir) Live() string { return d.FS.PathJoin(d.Path, d.Name) }

// Unfinished returns the path at which a database is built.
func (d *Dir) Unfinished() string { return d.FS.PathJoin(d.Path, "new."+d.Name) }

// LiveDatabase returns where failures are noted for the next start.
func (d *Dir) LiveDatabase() failstop.Database {
	return failstop.Database{FS: d.FS, Path: d.Live()}
}

// Damaged returns the path of the files that were the nth to be set aside.
func (d *Dir) Damaged(n int) string {
	return d.FS.PathJoin(d.Path, fmt.Sprintf("damaged-%d.%s", n, d.Name))
}

// Lock claims the directory. It leaves one that is not this node's untouched.
func (d *Dir) Lock() (io.Closer, error) {
	if err := failstop.MakeDir(d.FS, d.Path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if _, err := d.Survey(); err != nil {
		return nil, cmp.Or(d.checkNotRecovering(), err)
	}
	lock, err := d.FS.Lock(d.FS.PathJoin(d.Path, LockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): if another process is using it, stop that one or choose another directory", d.Path, err)
	}
	if err := d.checkNotRecovering(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// Contents is what a directory holds of this node's.
type Contents struct {
	Live        bool
	LastDamaged int // 0 if nothing was ever set aside
}

// Survey lists the directory, and fails if it belongs to someone else.
func (d *Dir) Survey() (Contents, error) {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return Contents{}, fmt.Errorf("read the data directory: %w", failstop.ExplainUnreadable(err))
	}
	var found Contents
	var ours bool
	var foreign string
	for _, name := range names {
		switch m := DatabaseName.FindStringSubmatch(name); {
		case m != nil && m[3] != d.Name && !slices.Contains(d.EarlierNames(), m[3]):
			return Contents{}, d.refuse(m[4], m[5])
		case m != nil:
			n, _ := strconv.Atoi(m[2])
			ours, found.Live, found.LastDamaged = true, found.Live || m[1] == "", max(found.LastDamaged, n)
		case name == LockName:
			ours = true
		case isForeign(name):
			foreign = name
		}
	}
	if foreign != "" && !ours {
		return Contents{}, fmt.Errorf("%s is not a Verdict data directory, and is not empty (it holds %q): choose an empty or new one", d.Path, foreign)
	}
	return found, nil
}

// refuse explains why a database of the given version and owner is not ours.
func (d *Dir) refuse(version, owner string) error {
	m := OwnerName.FindStringSubmatch(owner)
	if n, _ := strconv.Atoi(version); n != FormatVersion && !slices.Contains(earlierFormats[:], n) || m == nil {
		return fmt.Errorf("%s holds data in format %s, and this build reads formats 4, 5, 6 and %d: run the release that wrote it or, if every other node is well, start on an empty directory and catch up", d.Path, version, FormatVersion)
	}
	if ours := fmt.Sprintf("%x", d.owner.Cluster); m[1] != ours {
		return fmt.Errorf("%s belongs to cluster %s, not to cluster %s: use that cluster's file, or choose another directory. "+
			"A node that 'verdict recover' left out joins on an empty one", d.Path, m[1], ours)
	}
	return fmt.Errorf("%s belongs to node %q (id %s), not to node %q (id %d): start that node on it, or choose another directory", d.Path, m[3], m[2], d.owner.NodeName, d.owner.Node)
}

// SetAside moves the live database out of the way.
func (d *Dir) SetAside(cause error) error {
	found, err := d.Survey()
	if err != nil || !found.Live {
		return errors.Join(cause, err)
	}
	aside := d.Damaged(found.LastDamaged + 1)
	d.Log.Error("setting damaged files aside; remove them once this node has caught up", "to", aside, "cause", cause)
	d.NoteLineages(d.Live())
	return d.Rename(d.Live(), aside)
}

// DamagedFiles returns the paths of the files that were set aside, and may hold records or their names.
func (d *Dir) DamagedFiles() (paths []string, err error) {
	found, err := d.Survey()
	for n := found.LastDamaged; n > 0; n-- {
		names, failure := d.FS.List(d.Damaged(n))
		if !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
		for _, name := range names {
			if failstop.IsTable(name) || failstop.IsLog(name) || strings.HasSuffix(name, blockListSuffix) || strings.HasSuffix(name, changelog.Suffix) {
				paths = append(paths, d.FS.PathJoin(d.Damaged(n), name))
			}
		}
	}
	return paths, err
}

// NoteLineages keeps what the counters name with files that are set aside, since the counters move on to a new lineage.
// Few salvages need it, so failure is only logged.
func (d *Dir) NoteLineages(path string) {
	for _, lineage := range slices.Compact(slices.Sorted(slices.Values(d.Counted))) {
		if err := failstop.Note(d.FS, path, fmt.Sprintf(LineageNote, lineage)); err != nil {
			d.Log.Warn("cannot leave a note with the damaged files, so a salvage after a restart may find less in their logs", "in", path)
		}
	}
}

// CopyLogsAside keeps the logs of a database that ends too early. It may be an
// old copy, or its last commit may be damaged, and about to be
// overwritten. Catching up does not need them, so failure is only logged.
func (d *Dir) CopyLogsAside(n int) {
	d.Log.Warn("copied the logs aside in case they are damaged; remove them once this node has caught up", "to", d.Damaged(n), "error", d.CopyLogs(n))
}

// CopyLogs copies the live logs to Damaged(n).
func (d *Dir) CopyLogs(n int) error {
	names, err := d.FS.List(d.Live())
	err = errors.Join(err, failstop.MakeDir(d.FS, d.Damaged(n)))
	for _, name := range names {
		if failstop.IsLog(name) || strings.HasPrefix(name, LineagePrefix) {
			err = errors.Join(err, vfs.Copy(d.FS, d.FS.PathJoin(d.Live(), name), d.FS.PathJoin(d.Damaged(n), name)))
		}
	}
	d.NoteLineages(d.Damaged(n))
	return errors.Join(err, vfs.SyncDir(d.FS, d.Damaged(n)))
}

// MoveStraysAside moves some tables of the live database to Damaged(n).
func (d *Dir) MoveStraysAside(strays []string, n int) (err error) {
	disk, aside := d.FS, d.Damaged(n)
	d.Log.Warn("setting aside tables that the manifest does not name; remove them once this node has caught up", "to", aside, "tables", len(strays))
	if err := failstop.MakeDir(disk, aside); err != nil {
		return err
	}
	for _, name := range strays {
		from, to := disk.PathJoin(d.Live(), name), disk.PathJoin(aside, name)
		failure := disk.Rename(from, to)
		if errors.Is(failure, syscall.EXDEV) { // the database is a volume of its own
			failure = vfs.Copy(disk, from, to)
		}
		err = errors.Join(err, failure)
	}
	return errors.Join(err, vfs.SyncDir(disk, aside))
}

// Rename durably renames an entry of the directory.
func (d *Dir) Rename(from, to string) error {
	if err := d.FS.Rename(from, to); err != nil {
		return err
	}
	return vfs.SyncDir(d.FS, d.Path)
}

// checkNotRecovering keeps a node from starting on a directory that is between two clusters.
func (d *Dir) checkNotRecovering() error {
	names, err := d.FS.List(d.Path)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, RecoveringPrefix) }) {
		return fmt.Errorf("the recovery of %s was interrupted: run 'verdict recover apply' again", d.Path)
	}
	return failstop.ExplainUnreadable(err)
}

// FlushAncestor passes over a directory that is not ours to flush, such as a container's root.
func (d *Dir) FlushAncestor(path string) error {
	err := vfs.SyncDir(d.FS, path)
	for _, notOurs := range []error{fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, notOurs) {
			d.Log.Info("cannot flush a directory above the data; if that was just moved there, run sync", "dir", path, "cause", err)
			return nil
		}
	}
	return err
}
