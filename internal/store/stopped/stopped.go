// Package stopped is what a recovery does to the directory of a stopped node. It adds these names:
//
//	.surveyed-RANDOM      tells the directory from its copies
//	RECOVERING-OLD-NEW    a recovery from cluster OLD to cluster NEW has begun, so store.Open refuses the directory
//	RECOVERED-OLD-NEW     the same file, once the recovery has ended
//	unsalvaged-N.NAME/    damaged files whose records have yet to be merged
//	salvaged-N.NAME/      the same afterwards, for an operator to remove
//
// Between the first and the last step, each step can be repeated. So a recovery that was killed is simply run again.
package stopped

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

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/salvage"
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	surveyedPrefix  = ".surveyed-"
	recoveredPrefix = "RECOVERED-"
	// oldestRecoverable is the earliest store.FormatVersion that this release reads.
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

// Dir is the locked data directory of a node that is not running.
type Dir struct {
	// Owner is zero if the directory is empty.
	Owner Owner
	// Recoveries are those that the directory has been through, or is in.
	Recoveries []Recovery
	// Nameless is as in [salvage.Salvager], for the last Salvage.
	Nameless []uint32

	opts  store.Options
	lock  io.Closer
	names []string
	live  *store.Directory // nil if there is no database
	aside []string         // the names of the directories that hold damaged files
}

// Lock locks opts.Dir, which is created if it is missing. The owner is read from the directory, not from opts.
func Lock(opts store.Options) (*Dir, error) {
	opts.FS, opts.Logger = cmp.Or(opts.FS, vfs.Default), cmp.Or(opts.Logger, slog.Default())
	d := &Dir{opts: opts}
	if err := failstop.MakeDir(opts.FS, opts.Dir); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	err := d.list()
	if err == nil && d.Owner == (Owner{}) && !slices.Contains(d.names, datadir.LockName) {
		_, err = store.NewDirectory(opts).Survey() // which refuses a directory of other files
	}
	if err != nil {
		return nil, err
	}
	if d.lock, err = opts.FS.Lock(d.path(datadir.LockName)); err != nil {
		return nil, fmt.Errorf("%s is in use (%w): stop its node first", opts.Dir, err)
	}
	if err := cmp.Or(d.list(), d.checkNoneNested()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// checkNoneNested refuses a directory that has another data directory inside it, as "cp -r backup DIR" leaves one.
// A recovery would pass over those records for good.
func (d *Dir) checkNoneNested() error {
	for _, name := range d.names {
		inside, _ := d.opts.FS.List(d.path(name)) // it may be a file, or a lost+found that only root can read
		if slices.ContainsFunc(inside, datadir.DatabaseName.MatchString) {
			return fmt.Errorf("%s is a data directory inside %s, and its records would be left out: move it out, and survey it by itself", d.path(name), d.opts.Dir)
		}
	}
	return nil
}

// HasUnsalvaged reports whether an interrupted recovery has left damaged files to be merged.
func (d *Dir) HasUnsalvaged() bool {
	return slices.ContainsFunc(d.aside, unsalvagedName.MatchString)
}

// Witnesses is [evidence.Witnesses] for the directory's machine.
func (d *Dir) Witnesses() ([]string, error) {
	return evidence.Witnesses(evidence.Options{DataDir: d.opts.Dir, CounterDir: d.opts.CounterDir, Sync: d.opts.SyncCounter, Boot: evidence.BootID()})
}

// Close releases the directory.
func (d *Dir) Close() error { return d.lock.Close() }

func (d *Dir) path(name string) string { return d.opts.FS.PathJoin(d.opts.Dir, name) }

// list reads the names in the directory.
func (d *Dir) list() (err error) {
	if d.names, err = d.opts.FS.List(d.opts.Dir); err != nil {
		return fmt.Errorf("read the data directory: %w", err)
	}
	slices.Sort(d.names)
	d.Owner, d.Recoveries, d.live, d.aside = Owner{}, nil, nil, nil
	for _, name := range d.names {
		if m := recoveryName.FindStringSubmatch(name); m != nil {
			d.Recoveries = append(d.Recoveries, Recovery{From: m[2], To: m[3], Ended: m[1] == "ED"})
		}
		m := datadir.DatabaseName.FindStringSubmatch(unsalvagedName.ReplaceAllString(name, ""))
		if m == nil || m[1] == "new." {
			continue
		}
		owner, ok := parseOwner(m[5])
		if format, _ := strconv.Atoi(m[4]); !ok || format < oldestRecoverable || format > store.FormatVersion {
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
		d.live = store.NewDirectory(d.optionsOf(owner))
		d.live.Name = name
	}
	return nil
}

func parseOwner(text string) (Owner, bool) {
	m := datadir.OwnerName.FindStringSubmatch(text)
	if m == nil {
		return Owner{}, false
	}
	node, badID := strconv.ParseUint(m[2], 10, 32)
	name, badName := url.QueryUnescape(m[3])
	return Owner{m[1], uint32(node), name}, badID == nil && badName == nil
}

func (d *Dir) optionsOf(owner Owner) store.Options {
	opts := d.opts
	id, _ := hex.DecodeString(owner.Cluster) // it comes from ownerName, or from a parsed map
	opts.Cluster, opts.Node, opts.NodeName = [16]byte(id), owner.Node, owner.Name
	return opts
}

// Examine returns the directory's state, and lets look read the store if that opens. Nothing is committed and no counter
// moves, so the node can afterwards start as if this had not happened. store.ErrDamaged from look becomes part of the state.
func (d *Dir) Examine(look func(*store.Store) error) (state State, err error) {
	if state.Identity, err = d.identity(); err != nil {
		return State{}, err
	}
	if state.SetAside, err = d.digestSetAside(); err != nil || d.live == nil {
		return state, err
	}
	if err = d.examineLive(&state, look); errors.Is(err, store.ErrDamaged) {
		state.Damage, err = err.Error(), nil
	}
	return state, err
}

func (d *Dir) examineLive(state *State, look func(*store.Store) error) error {
	return d.live.Inspect(func(s *store.Store, at frame.Position, finding evidence.Finding) error {
		state.Commit = fmt.Sprintf("%016x-%d-%016x", at.Lineage, at.Flushes, at.Token)
		state.Standing, state.Reason = finding.Standing, finding.Reason
		return look(s)
	})
}

func (d *Dir) identity() (string, error) {
	name := surveyedPrefix + rand.Text()
	if i := slices.IndexFunc(d.names, func(name string) bool { return strings.HasPrefix(name, surveyedPrefix) }); i >= 0 {
		name = d.names[i]
	} else if err := cmp.Or(failstop.Note(d.opts.FS, d.opts.Dir, name), d.list()); err != nil {
		return "", err
	}
	return fmt.Sprintf("%s-%x", strings.TrimPrefix(name, surveyedPrefix), evidence.Identify(d.opts.FS, d.path(name))), nil
}

func (d *Dir) digestSetAside() (string, error) {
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
// [Dir.Reassign] would set aside for the given state. A slot may come more than once. Salvage stops at take's first
// error, and fails if a file stays unreadable but for a few bad sectors. It returns the markers in those files, by group.
func (d *Dir) Salvage(ctx context.Context, state State, take func(group uint32, entries []replica.Entry) error) (map[uint32]*seal.Markers, error) {
	sv := salvage.New(cmp.Or(d.live, store.NewDirectory(d.opts)).Dir)
	var paths []string
	for _, name := range d.aside {
		paths = append(paths, d.path(name))
	}
	if d.live != nil && (state.Damage != "" || state.Standing != replica.Current) {
		if paths = append(paths, d.live.Live()); state.Damage == "" {
			sv.LogsOnly = d.live.Live()
		}
	}
	err := sv.Run(paths, take)
	for end := time.Now().Add(2 * salvage.BadSectorPatience); errors.Is(err, store.ErrUnreadable) && sv.Err == nil; err = sv.Run(paths, take) {
		if time.Now().After(end) {
			return nil, fmt.Errorf("%w; check the disk, or move that file away to give up its records", err)
		}
		d.opts.Logger.Warn("cannot read a damaged file; trying again", "error", err)
		if !sleep.For(ctx, salvage.BadSectorPatience/4) {
			return nil, ctx.Err()
		}
	}
	d.Nameless = sv.Nameless
	return sv.Markers, err
}

// Reassign begins or resumes a recovery, and returns the store under its new owner. State is what Examine found before
// the recovery began. No node starts on the directory until the caller has closed the store and called EndRecovery.
func (d *Dir) Reassign(from string, to Owner, state State) (*store.Store, error) {
	if err := d.checkFirst(to); err != nil {
		return nil, err
	}
	dir, note := store.NewDirectory(d.optionsOf(to)), datadir.RecoveringPrefix+from+"-"+to.Cluster
	if err := failstop.Note(dir.FS, dir.Path, note); err != nil {
		return nil, err
	}
	if err := d.clearWay(note, to, state); err != nil {
		return nil, err
	}
	if d.live != nil && d.live.Name != dir.Name {
		if err := dir.Rename(d.live.Live(), dir.Live()); err != nil {
			return nil, err
		}
	}
	s, err := dir.OpenLocked()
	if err != nil {
		return nil, err
	}
	if err := d.list(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// checkFirst refuses a snapshot from before or during a recovery that has ended since. The original may have voted
// under the new id, and the snapshot would pass for current without those votes.
func (d *Dir) checkFirst(to Owner) error {
	if opened, err := store.NewDirectory(d.optionsOf(to)).WasOpened(); err != nil || !opened {
		return err
	}
	if d.live != nil && d.Owner == to {
		var state State
		if err := d.examineLive(&state, func(*store.Store) error { return nil }); err != nil || state.Standing != replica.Behind {
			return err
		}
	}
	return fmt.Errorf("this plan has been applied for node %s before, and %s has been put back since: start the node on an empty directory", to.Name, d.opts.Dir)
}

// clearWay removes what an interrupted step or an abandoned recovery has left, and renames all that is to be salvaged.
func (d *Dir) clearWay(note string, to Owner, state State) error {
	for _, name := range d.names {
		m := datadir.DatabaseName.FindStringSubmatch(name)
		if m != nil && m[1] == "new." || strings.HasPrefix(name, datadir.RecoveringPrefix) && name != note {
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
		d.live.NoteLineages(d.live.Live())
		return d.markUnsalvaged(d.live.Name)
	case state.Standing != replica.Current:
		// A damaged commit looks like the end of the log, and the commits after it are about to be overwritten.
		if err := cmp.Or(d.live.CopyLogs(1), d.list()); err != nil {
			return err
		}
		return d.markUnsalvaged(d.aside...)
	}
	return nil
}

func (d *Dir) markUnsalvaged(names ...string) error {
	for _, name := range slices.DeleteFunc(slices.Clone(names), unsalvagedName.MatchString) {
		if err := d.renameAs(name, "unsalvaged"); err != nil {
			return err
		}
	}
	return nil
}

// renameAs gives a directory of damaged files the first free name of a kind.
func (d *Dir) renameAs(name, kind string) error {
	database := datadir.DatabaseName.FindStringSubmatch(unsalvagedName.ReplaceAllString(name, ""))[3]
	for n := 1; ; n++ {
		if free := fmt.Sprintf("%s-%d.%s", kind, n, database); !slices.Contains(d.names, free) {
			return d.rename(name, free)
		}
	}
}

func (d *Dir) rename(from, to string) error {
	return cmp.Or(store.NewDirectory(d.opts).Rename(d.path(from), d.path(to)), d.list())
}

// EndRecovery follows the last commit of a recovery, which must include all that Salvage gave.
func (d *Dir) EndRecovery(from string) error {
	for _, name := range slices.Clone(d.aside) {
		if err := d.renameAs(name, "salvaged"); err != nil {
			return err
		}
	}
	ids := from + "-" + d.Owner.Cluster
	return d.rename(datadir.RecoveringPrefix+ids, recoveredPrefix+ids)
}
