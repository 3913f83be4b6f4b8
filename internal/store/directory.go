package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Directory is a data directory, and the options for a store in it.
type Directory struct {
	*datadir.Dir
	opts Options
}

// NewDirectory touches no file.
func NewDirectory(opts Options) *Directory {
	owner := datadir.Owner{Cluster: opts.Cluster, Node: opts.Node, NodeName: opts.NodeName}
	return &Directory{datadir.New(opts.FS, opts.Dir, owner, opts.Logger), opts}
}

// HasDamagedFiles reports whether any files have been set aside.
func (s *Store) HasDamagedFiles() bool {
	found, err := s.dir.Survey()
	return err != nil || found.LastDamaged > 0
}

// DamagedFiles returns the paths of the tables, their lists and the two kinds of log that were set aside in a node's directory, whether or not
// its store is open. They may be removed, but their directories must stay until the node has caught up: without a
// live database, only those show that an empty one is not new.
func DamagedFiles(opts Options) (paths []string, err error) {
	opts.FS = cmp.Or(opts.FS, vfs.Default)
	return NewDirectory(opts).DamagedFiles()
}

// DamagePredatesRetirement reports whether something has been retired that the files which were set aside had not erased.
func (s *Store) DamagePredatesRetirement() bool {
	retired := map[seal.Digest]*seal.Markers{}
	for _, g := range s.allGroups() {
		if set := g.Markers().Retired(); set != nil {
			retired[set.Digest()] = set
		}
	}
	if len(retired) == 0 {
		return false
	}
	found, _ := s.dir.Survey() // if that fails, the files are kept
	for n := found.LastDamaged; n > 0; n-- {
		known, ok := s.erasedAside.Load(n)
		if !ok {
			known = s.dir.erasedFrom(s.dir.Damaged(n))
			s.erasedAside.Store(n, known)
		}
		for _, set := range retired {
			if erased, _ := known.(*seal.Markers); erased.Merge(set) != erased {
				return true
			}
		}
	}
	return false
}

// erasedFrom returns the retired spans whose records are known to be in no file of a database that was set aside.
func (d *Directory) erasedFrom(path string) (erased *seal.Markers) {
	s := newStore(d, path)
	defer s.stop()
	manifest, _ := failstop.ReadFile(d.FS, d.FS.PathJoin(path, datadir.ManifestName)) // which then fails its checksum
	if s.loadManifest(manifest) != nil || len(s.erasing()) > 0 {
		return nil
	}
	for _, g := range s.allGroups() {
		erased = erased.Merge(g.deleted)
	}
	return erased
}

// noteOwnLineage is made durable by the lineage's first commit. Like any failure, one here is left in the fuse.
func (s *Store) noteOwnLineage() {
	note, _ := s.fuse.Create(s.fuse.PathJoin(s.path, fmt.Sprintf(datadir.LineageNote, s.position.Lineage)))
	_ = note.Close()
}

// removeOtherLineageNotes follows that commit. A note that stays does no harm.
func (s *Store) removeOtherLineageNotes() {
	names, _ := s.dir.FS.List(s.path)
	for _, name := range names {
		if strings.HasPrefix(name, datadir.LineagePrefix) && name != fmt.Sprintf(datadir.LineageNote, s.position.Lineage) {
			_ = s.fuse.Remove(s.fuse.PathJoin(s.path, name))
		}
	}
}

// The three methods below are for a caller who has locked the directory.

// Inspect shows look the live database, its last commit, and what a start would find. Nothing is committed, and no counter moves.
func (d *Directory) Inspect(look func(*Store, frame.Position, evidence.Finding) error) (err error) {
	counters, err := d.openCounters()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, counters.Close()) }()
	if err := d.LiveDatabase().ReadNotes(); err != nil {
		return err
	}
	s := newStore(d, d.Live())
	finding, err := s.inspectFully(counters)
	if err == nil {
		err = look(s, s.position, finding)
	}
	return cmp.Or(err, s.Close())
}

// OpenLocked is Open, except that damage is an error. The lock stays with the caller.
func (d *Directory) OpenLocked() (*Store, error) {
	counters, err := d.openCounters()
	if err != nil {
		return nil, err
	}
	s, err := start(d, counters)
	if err != nil {
		return nil, errors.Join(failstop.ExplainFull(err), counters.Close())
	}
	s.lock = io.NopCloser(nil)
	return s, nil
}

// WasOpened reports whether the counters show that a store of this owner has been opened.
func (d *Directory) WasOpened() (bool, error) {
	counters, err := d.openCounters()
	if err != nil {
		return false, err
	}
	return len(d.Counted) > 0, counters.Close()
}
