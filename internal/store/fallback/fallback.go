// Package fallback finds a place, room and time for a database that was deleted under its running store.
//
// That is the data directory, which is made again if need be. If the node may not make it, or it is now someone else's, it is
// a directory beside the lasting counter. The node then refuses to start on an empty data directory, since that start would
// move the rollback counter on, and the saved database would count as old.
package fallback

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/pinned"
	"github.com/verdict-project/verdict/internal/vfs"
)

// within returns the fallback directory in one place of the lasting counter.
func within(stateDir string, data *datadir.Dir) *datadir.Dir {
	fallback := *data
	fallback.Path = filepath.Join(stateDir, "saved."+data.Name)
	return &fallback
}

// link returns the path of a link to the last resort, of which the next start has no other way to know.
func link(stateDir string, data *datadir.Dir) string {
	return filepath.Join(stateDir, "saved-at."+data.Name)
}

// pointTo leaves a link in each place of the lasting counter. The store is worth saving even if that fails.
func pointTo(target string, data *datadir.Dir, stateDirs []string) {
	for _, dir := range stateDirs {
		if _, err := os.Stat(dir); err != nil || !evidence.CanKeepState(data.Path, dir) {
			continue
		}
		_ = os.Remove(link(dir, data)) // there is seldom one
		if err := errors.Join(os.Symlink(target, link(dir, data)), vfs.SyncDir(vfs.Default, dir)); err != nil {
			data.Log.Error("cannot note where the store is saved; link the data directory to it before the next start", "saved_in", target, "cause", err)
		}
	}
}

// Claim locks the first of those directories that it can. It writes only to the file system that held the deleted
// database, and so never beneath the mount point of a volume that has gone.
func Claim(data *datadir.Dir, stateDirs []string, deleted *pinned.Dir) (*datadir.Dir, io.Closer, error) {
	places := []*datadir.Dir{data}
	for _, dir := range stateDirs {
		if evidence.CanKeepState(data.Path, dir) {
			places = append(places, within(dir, data))
		}
	}
	// A link to the data directory leads there again once it is made. If the link has gone too, it is the last resort.
	var failures error
	if _, err := os.Stat(deleted.Parent); deleted.Parent != "" && errors.Is(err, fs.ErrNotExist) && deleted.SharesDevice(deleted.Parent) {
		if failures = failstop.MakeDir(data.FS, deleted.Parent); failures == nil {
			target := *data
			target.Path = deleted.Parent
			places = append(places, &target)
		}
	}
	for _, place := range places {
		if !deleted.SharesDevice(place.Path) {
			failures = errors.Join(failures, fmt.Errorf("%s is on another file system", place.Path))
		} else if lock, err := place.Lock(); err != nil {
			failures = errors.Join(failures, err)
		} else {
			if place != data && place.Path == deleted.Parent {
				pointTo(place.Path, data, stateDirs)
			}
			return place, lock, nil
		}
	}
	return nil, nil, failures
}

// CheckNoneWaits fails if the data directory has no database, and its last one was saved elsewhere, by this release or an earlier one.
func CheckNoneWaits(data *datadir.Dir, stateDirs []string) error {
	names := append([]string{data.Name}, data.EarlierNames()...)
	var present, unknown bool
	for _, name := range names {
		_, err := data.FS.Stat(data.FS.PathJoin(data.Path, name))
		present, unknown = present || err == nil, unknown || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
	for _, dir := range stateDirs {
		for _, name := range names {
			saved := *data
			saved.Name = name
			switch advice := waitsIn(dir, &saved); {
			case unknown || !evidence.CanKeepState(data.Path, dir):
			case present:
				_ = os.Remove(link(dir, &saved)) // it has done its job, and is seldom there
			case advice != nil:
				return advice
			}
		}
	}
	return nil
}

// waitsIn says how to put back a database that was saved in a state directory, or to which a link there points.
func waitsIn(stateDir string, data *datadir.Dir) error {
	target, fallback := *data, within(stateDir, data)
	target.Path, _ = os.Readlink(link(stateDir, data))
	if _, err := os.Stat(target.Live()); err == nil && target.Path != "" {
		return fmt.Errorf("%s was deleted under the running node, which saved its store in %s, where that path led. Make the link again, "+
			"as with 'ln -sT %[2]s %[1]s', and start the node. If the data was meant to go, delete %[3]s", data.Path, target.Path, target.Live())
	}
	if _, err := os.Stat(fallback.Live()); err == nil {
		return fmt.Errorf("%s was deleted under the running node, which saved its store. Make that directory again if it is missing, "+
			"owned by the node's user, run 'mv %s %[1]s/', and start the node. Do not copy it, since a copy counts as a lost disk. "+
			"If the data was meant to go, delete %[3]s", data.Path, fallback.Live(), fallback.Path)
	}
	return nil
}
