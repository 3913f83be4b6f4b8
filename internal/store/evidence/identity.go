package evidence

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// A copy of a store is never judged current, whatever its rollback counter says: that may be gone, or be a copy too.
// Each Open makes a small identity file, and the store records what the file system says of it and of the logs.
// A backup holds that record, but no tool that works on files can put back what it describes:
//
//   - A file that is made anew has another inode or, if the number is reused, another time of birth.
//   - An identity file that is written over has another time of modification. If that is set back too, as by cp -a, it
//     has lost the space that was reserved beyond its end.
//   - A log that is written over has lost the block that was reserved beyond its end (truncation.go). If it was not truncated, it has lost its hole.
//   - A tool that skips unchanged files, as rsync does, sets the times of a log and leaves the identity file alone (touched.go).
//   - Files that are laid over those of a later Open bring back an identity file that was removed.
//   - A clean stop renames the identity file, so a backup of the running store brings back a name that was gone.
//   - After a kill, the progress file shows that the store had gone further (progress.go).
//   - A volume that is restored as a new device has another serial number, and a snapshot another id.
//   - Files in a lower layer of overlayfs are made anew before they are looked at (copyUp).
//
// A rename, a reboot and a remount change none of this. chown -R and its kin change the time of change, and only that,
// of the identity file and the logs alike. A mistake in either direction is bounded: a sound disk catches up, and a copy that
// passes is left to the rollback counter and to the other replicas. journal/bugs/a-copy-was-current.md has the trials.

const (
	identityPrefix = "SEAL-" // and the number of the commit that first records it
	stoppedSuffix  = ".stopped"
	identityText   = "Verdict tells its own files from copies by this one. Do not change or remove it.\n"
	// identityReserve is more than any file system gives to a file of that length unasked.
	identityReserve = 128 << 10
)

// fileFacts is what the file system says of a file. Its times are never compared with the clock.
type fileFacts struct {
	Inode             uint64 // 0 if the file is missing, or the file system does not keep inode numbers
	Born              int64  // 0 if unknown
	Subvolume         uint64 // likewise; a snapshot of Btrfs keeps the two above
	Modified, Changed int64
	Access            [3]uint32 // owner, group and mode
	Reserved          bool      // it takes up identityReserve or more
}

func (f fileFacts) sameFile(g fileFacts) bool {
	return f.Inode == g.Inode && (f.Born == g.Born || f.Born == 0 || g.Born == 0) &&
		(f.Subvolume == g.Subvolume || f.Subvolume == 0 || g.Subvolume == 0)
}

// description is the record, which is stored as JSON.
type description struct {
	Number          uint64
	File            fileFacts
	Progress        fileFacts // as it was made
	Logs            [2]fileFacts
	TruncationMarks [2]truncationMark `json:"Tripwires"` // of the logs
	Holes           [2]bool           // likewise
	Boot            string            // of the machine; empty if unknown
	// Devices has the serial numbers of the disks beneath the file system, each as KIND=VALUE.
	Devices []string
	// Earlier has the identity files with lower numbers that were still there. A crash may keep them from being removed.
	Earlier map[uint64]fileFacts

	stopped bool // File was found under the name that Close gives it
}

// Identity tells the files of one open database from copies. It is not safe for concurrent use.
type Identity struct {
	Volume *Volume // may be nil

	fs   vfs.FS
	fuse *failstop.Fuse // over fs, for the reads whose failure is the store's
	path string
	logs [2]string
	boot string
	log  *slog.Logger

	number     uint64      // of the identity file; 0 if there is none
	recorded   description // the latest
	unrecorded []byte      // a description that the next commit is to store
	progress   progressFile
	closing    bool // see ForgoHoles
}

// NewIdentity returns that of the database at path, whose write-ahead logs have the given names.
func NewIdentity(disk vfs.FS, fuse *failstop.Fuse, path string, logs [2]string, boot string, log *slog.Logger) *Identity {
	return &Identity{fs: disk, fuse: fuse, path: path, logs: logs, boot: boot, log: log}
}

func (id *Identity) pathOf(number uint64) string {
	return id.fs.PathJoin(id.path, fmt.Sprint(identityPrefix, number))
}

func (id *Identity) logPath(i int) string { return id.fs.PathJoin(id.path, id.logs[i]) }

// factsAbout returns no facts of a missing file.
func (id *Identity) factsAbout(path string) (fileFacts, error) {
	copyUp(path)
	info, err := id.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileFacts{}, nil
	} else if err != nil {
		return fileFacts{}, failstop.ExplainUnreadable(err)
	}
	return factsOf(path, info), nil
}

// factsAboutIdentity prefers the name that an identity file has while its store runs.
func (id *Identity) factsAboutIdentity(number uint64) (facts fileFacts, stopped bool, err error) {
	if facts, err = id.factsAbout(id.pathOf(number)); facts.Inode != 0 || err != nil {
		return facts, false, err
	}
	facts, err = id.factsAbout(id.pathOf(number) + stoppedSuffix)
	return facts, true, err
}

// describe describes the files as they are now. It looks for each truncation mark where it was laid, since a log may have several:
// when ext4 replays its fast commits, it may bring back one that the store had truncated away.
func (id *Identity) describe(number uint64, laid [2]truncationMark) (now description, err error) {
	now = description{Number: number, Boot: id.boot, Devices: devicesOf(id.path), Earlier: map[uint64]fileFacts{}}
	others, err := id.identityFiles()
	for _, other := range others {
		if other.number < number && !strings.Contains(other.name, progressInfix) && err == nil {
			now.Earlier[other.number], _, err = id.factsAboutIdentity(other.number)
		}
	}
	if err == nil {
		now.File, now.stopped, err = id.factsAboutIdentity(number)
	}
	for i := 0; i < len(id.logs) && err == nil; i++ {
		if now.Logs[i], err = id.factsAbout(id.logPath(i)); err == nil {
			now.TruncationMarks[i], err = truncationMarkOf(id.logPath(i), max(laid[i], firstMark))
			if err == nil {
				now.Holes[i], err = hasHole(id.logPath(i))
			}
			err = failstop.ExplainUnreadable(err)
		}
	}
	return now, err
}

type identityFile struct {
	name   string
	number uint64
}

// identityFiles returns the identity files in the directory, and their progress files.
func (id *Identity) identityFiles() (found []identityFile, err error) {
	names, err := id.fs.List(id.path)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		digits, ours := strings.CutPrefix(stem, identityPrefix)
		if number, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
			found = append(found, identityFile{name, number})
		}
	}
	return found, failstop.ExplainUnreadable(err)
}

// SignOfCopy says what shows the files to be a copy, if anything does.
// Stored is the last record that the store has committed, and inventory the files that it knows to be synced.
// Counted says that the rollback counter shows the store to be current.
func (id *Identity) SignOfCopy(stored []byte, inventory map[FileID]bool, flushes uint64, counted bool) (string, error) {
	if stored == nil {
		return id.signWithoutIdentity(inventory)
	}
	var was description
	if err := json.Unmarshal(stored, &was); err != nil {
		return "", fmt.Errorf("%w: the record of its identity file: %w", failstop.ErrDamaged, err)
	}
	now, err := id.describe(was.Number, was.TruncationMarks)
	if err != nil {
		return "", err
	}
	if id.Volume.wentFrom(was.Devices, now.Devices) {
		now.Devices = was.Devices
	}
	if sign := was.differs(now); sign != "" {
		return sign + id.emptied(), nil
	}
	if sign, err := id.signInProgress(was, &now, flushes); err != nil {
		return "", err
	} else if sign != "" {
		return sign + id.emptied(), nil
	}
	if was.logsWereTruncated(now) || !counted && was.holesWereFilled(now) && KeepsHoles(id.path) || was.logsLookRestored(now) && !(counted && was.progressSpeaksForLogs(now)) {
		return "its logs have been written over", nil
	}
	return "", nil
}

// emptied adds to a sign that a file is empty, as no restore leaves it. The store still cannot show itself to be the original.
func (id *Identity) emptied() string {
	files, _ := id.identityFiles() // the sign stands without
	for _, file := range files {
		if info, err := id.fs.Stat(id.fs.PathJoin(id.path, file.name)); err == nil && info.Size() == 0 {
			return ", or else " + file.name + " was emptied by mistake"
		}
	}
	return ""
}

// signWithoutIdentity is for a store of release 0.1.0, which has no identity file. But its inventory has Pebble's format
// marker, which is written once. If that no longer matches, it was either copied or met chown or its kin. It was copied if
// nothing has changed it since it was written, or if the options, which each Open writes, are dated before their birth.
func (id *Identity) signWithoutIdentity(known map[FileID]bool) (sign string, err error) {
	if len(known) == 0 {
		return "", nil // it has just been built
	}
	names, err := id.fs.List(id.path)
	if err != nil {
		return "", failstop.ExplainUnreadable(err)
	}
	var changed, madeAnew bool
	for _, name := range names {
		isMarker, path := strings.HasPrefix(name, "marker.format-version."), id.fs.PathJoin(id.path, name)
		if !isMarker && !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		switch file, err := id.factsAbout(path); {
		case err != nil:
			return "", err
		case file.Changed == 0: // this file system's times are not used
		case isMarker:
			changed, madeAnew = !known[Identify(id.fs, path)], madeAnew || file.Changed == file.Modified
		default:
			madeAnew = madeAnew || file.Born > file.Modified
		}
	}
	if changed && madeAnew {
		sign = "its files are not the ones that release 0.1.0 wrote"
	}
	return sign, nil
}

func (was description) differs(now description) string {
	touched := now.File.Changed != was.File.Changed
	switch {
	case !was.File.sameFile(now.File):
		return "its files are not the ones that it wrote"
	case now.File.Modified != was.File.Modified, touched && !now.stopped && was.File.Reserved && !now.File.Reserved:
		return "its files have been written over"
	case otherDevices(was.Devices, now.Devices):
		return fmt.Sprintf("it was on the device %v, and is on %v", was.Devices, now.Devices)
	}
	for number, file := range now.Earlier {
		if !was.Earlier[number].sameFile(file) {
			return "older files have been laid over its own"
		}
	}
	for i, log := range now.Logs {
		if then := was.Logs[i]; then.Inode != 0 && !then.sameFile(log) {
			return "its logs are not the ones that it wrote"
		}
	}
	return ""
}

// volumeKind marks the id of a logical volume among the serial numbers. The topmost comes first.
const volumeKind = "lvm="

// otherDevices reports whether two sets of serial numbers name other volumes, as a snapshot on the same disks has,
// or else can be compared, and have no disk in common. One disk of a mirror may be replaced, and another kernel may
// name the same disk by another kind of number.
func otherDevices(was, now []string) (comparable bool) {
	isVolume := func(id string) bool { return strings.HasPrefix(id, volumeKind) }
	if i := slices.IndexFunc(was, isVolume); i >= 0 && slices.ContainsFunc(now, isVolume) && !slices.Contains(now, was[i]) {
		return true
	}
	was = slices.DeleteFunc(slices.Clone(was), isVolume)
	for _, old := range was {
		kind, _, _ := strings.Cut(old, "=")
		if slices.Contains(now, old) {
			return false
		}
		comparable = comparable || slices.ContainsFunc(now, func(id string) bool { return strings.HasPrefix(id, kind+"=") })
	}
	return comparable
}

// Renew makes a new identity file durable, and has the next commit record it.
func (id *Identity) Renew(number uint64) error {
	if facts, err := id.factsAbout(id.path); err != nil {
		return err
	} else if facts.Inode == 0 {
		id.log.Warn("this file system cannot tell files from their copies, so a restored backup may pass for the original; never restore one", "dir", id.path)
		id.unrecorded = []byte("{}")
		return nil
	}
	file, err := id.createWithReserve(id.pathOf(number), []byte(identityText), identityReserve)
	if err != nil {
		return err
	}
	id.number = number
	if err := errors.Join(file.Close(), id.makeProgressFile(), vfs.SyncDir(id.fs, id.path)); err != nil {
		return err
	}
	return id.record(number)
}

// createWithReserve returns a new file that is synced, and has space reserved beyond its end.
func (id *Identity) createWithReserve(path string, content []byte, reserve int64) (vfs.File, error) {
	file, err := id.fs.Create(path)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(content); err == nil {
		_ = file.Preallocate(0, reserve) // not every file system can
		err = file.Sync()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// MarkStopped renames the identity file. Either name is right for the next Open, so that needs no sync, and may fail.
func (id *Identity) MarkStopped() {
	if path := id.pathOf(id.number); id.number != 0 && id.fuse.Err() == nil {
		_ = id.fs.Rename(path, path+stoppedSuffix)
	}
}

// Recorded follows the commit that first records the identity file of a number.
func (id *Identity) Recorded(number uint64) error {
	if err := id.removeOthers(number); err != nil {
		return err
	}
	return id.record(number) // again, without the files that were removed
}

// removeOthers is durable, since the next record omits what it removes.
func (id *Identity) removeOthers(number uint64) error {
	others, err := id.identityFiles()
	others = slices.DeleteFunc(others, func(f identityFile) bool {
		path := id.fs.PathJoin(id.path, f.name)
		return path == id.pathOf(number) || path == id.progress.path
	})
	for _, other := range others {
		err = errors.Join(err, id.fs.Remove(id.fs.PathJoin(id.path, other.name)))
	}
	if len(others) == 0 || err != nil {
		return err
	}
	return vfs.SyncDir(id.fs, id.path)
}

// record has the next commit record the files as they are now.
func (id *Identity) record(number uint64) error {
	laid := id.layTruncationMarks()
	now, err := id.describe(number, laid)
	now.TruncationMarks = laid
	if err == nil && id.progress.file != nil {
		now.Progress, err = id.factsAbout(id.progress.path)
	}
	if err == nil && now.File.Inode != 0 {
		err = id.setRecord(now)
	}
	return err
}

func (id *Identity) setRecord(d description) (err error) {
	id.recorded = d
	id.unrecorded, err = json.Marshal(d)
	return err
}

// TakeRecord returns what the next commit must store for SignOfCopy, or nil if that is stored already.
func (id *Identity) TakeRecord() (record []byte) {
	record, id.unrecorded = id.unrecorded, nil
	return record
}

// Files returns the paths of the files without which the next Open would take the store for a copy.
func (id *Identity) Files() []string {
	if id.number == 0 {
		return nil
	}
	return []string{id.pathOf(id.number), id.progress.path}
}

// Close releases the progress file.
func (id *Identity) Close() {
	if id.progress.file != nil {
		_ = id.progress.file.Close() // it may lag
	}
}
