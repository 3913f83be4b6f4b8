package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
)

// What a recovery does to the directory of a stopped node. It adds these names:
//
//	.surveyed-RANDOM      tells the directory from its copies
//	RECOVERING-OLD-NEW    a recovery from cluster OLD to cluster NEW has begun, so Open refuses the directory
//	RECOVERED-OLD-NEW     the same file, once the recovery has ended
//	unsalvaged-N.NAME/    damaged files whose records have yet to be merged
//	salvaged-N.NAME/      the same afterwards, for an operator to remove
//
// Between the first and the last step, each step can be repeated. So a recovery that was killed is simply run again.

const (
	surveyedPrefix   = ".surveyed-"
	recoveringPrefix = "RECOVERING-"
	recoveredPrefix  = "RECOVERED-"
	// oldestRecoverable is the earliest FormatVersion that this release reads.
	oldestRecoverable = 4
)

var (
	recoveryName   = regexp.MustCompile(`^RECOVER(ING|ED)-([0-9a-f]{32})-([0-9a-f]{32})$`)
	unsalvagedName = regexp.MustCompile(`^unsalvaged-\d+\.`)
)

// Owner says whose a data directory is.
type Owner struct {
	Cluster string `json:"cluster"`
	Node    uint32 `json:"id"`
	Name    string `json:"name"`
}

// Recovery is a change of a directory's cluster id.
type Recovery struct {
	From, To string
	Ended    bool
}

// State identifies what a data directory holds at one moment.
type State struct {
	// Identity differs for each directory, and for each copy of one.
	Identity string `json:"identity"`
	// Commit is the last one of the database. It is empty if there is none, or it does not open.
	Commit string `json:"commit,omitempty"`
	// SetAside is a digest of the names and sizes of the tables and logs that were set aside.
	SetAside string `json:"set_aside"`
	// Damage says what is wrong with the database, if anything is.
	Damage string `json:"damage,omitempty"`
	// Standing is what a start would find now, and Reason why.
	Standing replica.Standing `json:"standing"`
	Reason   string           `json:"reason,omitempty"`
}

// Stopped is the locked data directory of a node that is not running.
type Stopped struct {
	// Owner is zero if the directory is empty.
	Owner Owner
	// Recoveries are those that the directory has been through, or is in.
	Recoveries []Recovery

	opts  Options
	lock  io.Closer
	names []string
	live  *directory // nil if there is no database
	aside []string   // the names of the directories that hold damaged files
}

// LockStopped locks opts.Dir, which is created if it is missing. The owner is read from the directory, not from opts.
func LockStopped(opts Options) (*Stopped, error) {
	opts.FS, opts.Logger = cmp.Or(opts.FS, vfs.Default), cmp.Or(opts.Logger, slog.Default())
	d := &Stopped{opts: opts}
	if err := failstop.MakeDir(opts.FS, opts.Dir); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	err := d.list()
	if err == nil && d.Owner == (Owner{}) && !slices.Contains(d.names, lockName) {
		_, err = newDirectory(opts).survey() // which refuses a directory of other files
	}
	if err != nil {
		return nil, err
	}
	if d.lock, err = opts.FS.Lock(d.path(lockName)); err != nil {
		return nil, fmt.Errorf("%s is in use (%w): stop its node first", opts.Dir, err)
	}
	if err := cmp.Or(d.list(), d.checkNoneNested()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// checkNoneNested refuses a directory that has another data directory inside it, as "cp -r backup DIR" leaves one.
// A recovery would pass over those records for good.
func (d *Stopped) checkNoneNested() error {
	for _, name := range d.names {
		inside, _ := d.opts.FS.List(d.path(name)) // it may be a file, or a lost+found that only root can read
		if slices.ContainsFunc(inside, databaseName.MatchString) {
			return fmt.Errorf("%s is a data directory inside %s, and its records would be left out: move it out, and survey it by itself", d.path(name), d.opts.Dir)
		}
	}
	return nil
}

// HasUnsalvaged reports whether an interrupted recovery has left damaged files to be merged.
func (d *Stopped) HasUnsalvaged() bool {
	return slices.ContainsFunc(d.aside, unsalvagedName.MatchString)
}

// Close releases the directory.
func (d *Stopped) Close() error { return d.lock.Close() }

func (d *Stopped) path(name string) string { return d.opts.FS.PathJoin(d.opts.Dir, name) }

// list reads the names in the directory.
func (d *Stopped) list() (err error) {
	if d.names, err = d.opts.FS.List(d.opts.Dir); err != nil {
		return fmt.Errorf("read the data directory: %w", err)
	}
	slices.Sort(d.names)
	d.Owner, d.Recoveries, d.live, d.aside = Owner{}, nil, nil, nil
	for _, name := range d.names {
		if m := recoveryName.FindStringSubmatch(name); m != nil {
			d.Recoveries = append(d.Recoveries, Recovery{From: m[2], To: m[3], Ended: m[1] == "ED"})
		}
		m := databaseName.FindStringSubmatch(unsalvagedName.ReplaceAllString(name, ""))
		if m == nil || m[1] == "new." {
			continue
		}
		owner, ok := parseOwner(m[5])
		if format, _ := strconv.Atoi(m[4]); !ok || format < oldestRecoverable || format > FormatVersion {
			return fmt.Errorf("%s holds data in format %s, which this build cannot read: run the release that wrote it", d.opts.Dir, m[4])
		}
		// Unsalvaged files sort last, and keep the name of the owner before the recovery.
		if d.Owner = cmp.Or(d.Owner, owner); d.Owner != owner && !unsalvagedName.MatchString(name) {
			return fmt.Errorf("%s holds the data of two nodes or clusters: move %s to a directory of its own", d.opts.Dir, name)
		}
		if name != m[3] {
			d.aside = append(d.aside, name)
			continue
		}
		if d.live != nil {
			return fmt.Errorf("%s holds two databases: move %s to a directory of its own", d.opts.Dir, name)
		}
		d.live = newDirectory(d.optionsOf(owner))
		d.live.name = name
	}
	return nil
}

func parseOwner(text string) (Owner, bool) {
	m := ownerName.FindStringSubmatch(text)
	if m == nil {
		return Owner{}, false
	}
	node, badID := strconv.ParseUint(m[2], 10, 32)
	name, badName := url.QueryUnescape(m[3])
	return Owner{m[1], uint32(node), name}, badID == nil && badName == nil
}

func (d *Stopped) optionsOf(owner Owner) Options {
	opts := d.opts
	id, _ := hex.DecodeString(owner.Cluster) // it comes from ownerName, or from a parsed map
	opts.Cluster, opts.Node, opts.NodeName = [16]byte(id), owner.Node, owner.Name
	return opts
}

// Examine returns the directory's state, and lets look read the store if that opens. Nothing is committed and no counter
// moves, so the node can afterwards start as if this had not happened. ErrDamaged from look becomes part of the state.
func (d *Stopped) Examine(look func(*Store) error) (state State, err error) {
	if state.Identity, err = d.identity(); err != nil {
		return State{}, err
	}
	if state.SetAside, err = d.digestSetAside(); err != nil || d.live == nil {
		return state, err
	}
	if err = d.examineLive(&state, look); errors.Is(err, ErrDamaged) {
		state.Damage, err = err.Error(), nil
	}
	return state, err
}

func (d *Stopped) examineLive(state *State, look func(*Store) error) (err error) {
	counters, err := d.live.openCounters()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, counters.Close()) }()
	if err := d.live.liveDatabase().ReadNotes(); err != nil {
		return err
	}
	s := newStore(d.live, d.live.live())
	finding, err := s.inspect(counters)
	if err == nil && finding.Standing != replica.Behind {
		finding, err = s.checkOriginal(finding)
	}
	if err == nil {
		state.Commit = fmt.Sprintf("%016x-%d-%016x", s.position.Lineage, s.position.Flushes, s.position.token)
		state.Standing, state.Reason = finding.Standing, finding.Reason
		err = look(s)
	}
	return cmp.Or(err, s.Close())
}

func (d *Stopped) identity() (string, error) {
	name := surveyedPrefix + rand.Text()
	if i := slices.IndexFunc(d.names, func(name string) bool { return strings.HasPrefix(name, surveyedPrefix) }); i >= 0 {
		name = d.names[i]
	} else if err := cmp.Or(failstop.Note(d.opts.FS, d.opts.Dir, name), d.list()); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s-%x", strings.TrimPrefix(name, surveyedPrefix), evidence.Identify(d.opts.FS, d.path(name))), nil
}

func (d *Stopped) digestSetAside() (string, error) {
	var listing []byte
	for _, aside := range d.aside {
		names, err := d.opts.FS.List(d.path(aside))
		if err != nil {
			return "", err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if !failstop.IsTable(name) && !failstop.IsLog(name) {
				continue
			}
			info, err := d.opts.FS.Stat(d.opts.FS.PathJoin(d.path(aside), name))
			if err != nil {
				return "", err
			}
			listing = fmt.Appendln(listing, aside, name, info.Size())
		}
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(listing)), nil
}

// Salvage hands over the records that can still be read from the files that were set aside, and from those that
// [Stopped.Reassign] would set aside for the given state. A slot may come more than once. Salvage stops at take's first
// error, and fails if a file stays unreadable but for a few bad sectors. It returns the markers in those files, by group.
func (d *Stopped) Salvage(ctx context.Context, state State, take func(group uint32, entries []replica.Entry) error) (map[uint32]*seal.Markers, error) {
	sv := newSalvager(cmp.Or(d.live, newDirectory(d.opts)))
	var paths []string
	for _, name := range d.aside {
		paths = append(paths, d.path(name))
	}
	if d.live != nil && (state.Damage != "" || state.Standing != replica.Current) {
		if paths = append(paths, d.live.live()); state.Damage == "" {
			sv.logsOnly = d.live.live()
		}
	}
	err := sv.run(paths, take)
	for end := time.Now().Add(2 * badSectorPatience); errors.Is(err, ErrUnreadable) && sv.err == nil; err = sv.run(paths, take) {
		if time.Now().After(end) {
			return nil, fmt.Errorf("%w; check the disk, or move that file away to give up its records", err)
		}
		d.opts.Logger.Warn("cannot read a damaged file; trying again", "error", err)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(badSectorPatience / 4):
		}
	}
	return sv.markers, err
}

// Reassign begins or resumes a recovery, and returns the store under its new owner. State is what Examine found before
// the recovery began. No node starts on the directory until the caller has closed the store and called EndRecovery.
func (d *Stopped) Reassign(from string, to Owner, state State) (*Store, error) {
	if err := d.checkFirst(to); err != nil {
		return nil, err
	}
	dir, note := newDirectory(d.optionsOf(to)), recoveringPrefix+from+"-"+to.Cluster
	if err := failstop.Note(dir.fs, dir.path, note); err != nil {
		return nil, err
	}
	if err := d.clearWay(note, to, state); err != nil {
		return nil, err
	}
	if d.live != nil && d.live.name != dir.name {
		if err := dir.rename(d.live.live(), dir.live()); err != nil {
			return nil, err
		}
	}
	counters, err := dir.openCounters()
	if err != nil {
		return nil, err
	}
	s, err := start(dir, counters)
	if err != nil {
		return nil, errors.Join(failstop.ExplainFull(err), counters.Close())
	}
	s.lock = io.NopCloser(nil) // the lock stays with d
	if err := d.list(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// checkFirst refuses a snapshot from before or during a recovery that has ended since. The original may have voted
// under the new id, and the snapshot would pass for current without those votes.
func (d *Stopped) checkFirst(to Owner) error {
	dir := newDirectory(d.optionsOf(to))
	counters, err := dir.openCounters()
	if err != nil {
		return err
	}
	if err := counters.Close(); err != nil || len(dir.counted) == 0 {
		return err
	}
	if d.live != nil && d.Owner == to {
		var state State
		if err := d.examineLive(&state, func(*Store) error { return nil }); err != nil || state.Standing != replica.Behind {
			return err
		}
	}
	return fmt.Errorf("this plan has been applied for node %s before, and %s has been put back since: start the node on an empty directory", to.Name, d.opts.Dir)
}

// clearWay removes what an interrupted step or an abandoned recovery has left, and renames all that is to be salvaged.
func (d *Stopped) clearWay(note string, to Owner, state State) error {
	for _, name := range d.names {
		m := databaseName.FindStringSubmatch(name)
		if m != nil && m[1] == "new." || strings.HasPrefix(name, recoveringPrefix) && name != note {
			if err := d.opts.FS.RemoveAll(d.path(name)); err != nil {
				return err
			}
		}
	}
	if err := d.markUnsalvaged(d.aside...); err != nil {
		return err
	}
	switch {
	case d.live == nil || d.Owner == to:
	case state.Damage != "":
		d.live.noteLineages(d.live.live())
		return d.markUnsalvaged(d.live.name)
	case state.Standing != replica.Current:
		// A damaged commit looks like the end of the log, and the commits after it are about to be overwritten.
		if err := cmp.Or(d.live.copyLogs(1), d.list()); err != nil {
			return err
		}
		return d.markUnsalvaged(d.aside...)
	}
	return nil
}

func (d *Stopped) markUnsalvaged(names ...string) error {
	for _, name := range slices.DeleteFunc(slices.Clone(names), unsalvagedName.MatchString) {
		if err := d.renameAs(name, "unsalvaged"); err != nil {
			return err
		}
	}
	return nil
}

// renameAs gives a directory of damaged files the first free name of a kind.
func (d *Stopped) renameAs(name, kind string) error {
	database := databaseName.FindStringSubmatch(unsalvagedName.ReplaceAllString(name, ""))[3]
	for n := 1; ; n++ {
		if free := fmt.Sprintf("%s-%d.%s", kind, n, database); !slices.Contains(d.names, free) {
			return d.rename(name, free)
		}
	}
}

func (d *Stopped) rename(from, to string) error {
	return cmp.Or(newDirectory(d.opts).rename(d.path(from), d.path(to)), d.list())
}

// EndRecovery follows the last commit of a recovery, which must include all that Salvage gave.
func (d *Stopped) EndRecovery(from string) error {
	for _, name := range slices.Clone(d.aside) {
		if err := d.renameAs(name, "salvaged"); err != nil {
			return err
		}
	}
	ids := from + "-" + d.Owner.Cluster
	return d.rename(recoveringPrefix+ids, recoveredPrefix+ids)
}

// checkNotRecovering keeps a node from starting on a directory that is between two clusters.
func (d *directory) checkNotRecovering() error {
	names, err := d.fs.List(d.path)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, recoveringPrefix) }) {
		return fmt.Errorf("the recovery of %s was interrupted: run 'verdict recover apply' again", d.path)
	}
	return failstop.ExplainUnreadable(err)
}
