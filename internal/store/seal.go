package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy of a store is never judged current, whatever its rollback counter says: that may be gone, or be a copy too.
// Each Open makes a small file, the seal, and the store records what the file system says of it and of the logs.
// A backup holds that record, but no tool that works on files can put back what it describes:
//
//   - A file that is made anew has another inode or, if the number is reused, another time of birth.
//   - A seal that is written over has another time of modification. If that is set back too, as by cp -a, it
//     has lost the space that was reserved beyond its end.
//   - A tool that skips unchanged files, as rsync does, sets the times of a log and leaves the seal alone.
//   - Files that are laid over those of a later Open bring back a seal that was removed.
//   - A clean stop renames the seal, so a backup of the running store brings back a name that was gone.
//   - After a kill, the progress file shows that the store had gone further (progress.go).
//   - A volume that is restored as a new device has another serial number, and a snapshot another id.
//
// A rename, a reboot and a remount change none of this. chown -R and its kin change the time of change, and only that,
// of the seal and the logs alike. A mistake in either direction is bounded: a sound disk catches up, and a copy that
// passes is left to the rollback counter and to the other replicas. journal/bug-a-copy-was-current.md has the trials.

const (
	sealPrefix    = "SEAL-" // and the number of the commit that first records it
	stoppedSuffix = ".stopped"
	sealKey       = "seal"
	sealText      = "Verdict tells its own files from copies by this one. Do not change or remove it.\n"
	// sealReserve is more than any file system gives to a file of that length unasked.
	sealReserve = 128 << 10
)

// fileFacts is what the file system says of a file. Times are only ever compared for equality.
type fileFacts struct {
	Inode             uint64 // 0 if the file is missing, or the file system does not keep inode numbers
	Born              int64  // 0 if unknown
	Subvolume         uint64 // likewise; a snapshot of Btrfs keeps the two above
	Modified, Changed int64
	Access            [3]uint32 // owner, group and mode
	Reserved          bool      // it takes up sealReserve or more
}

func (f fileFacts) sameFile(g fileFacts) bool {
	return f.Inode == g.Inode && (f.Born == g.Born || f.Born == 0 || g.Born == 0) &&
		(f.Subvolume == g.Subvolume || f.Subvolume == 0 || g.Subvolume == 0)
}

// seal is the record, which is stored as JSON.
type seal struct {
	Number   uint64
	File     fileFacts
	Progress fileFacts // as it was made
	Logs     [len(walNames)]fileFacts
	// Devices has the serial numbers of the disks beneath the file system, each as KIND=VALUE.
	Devices []string
	// Earlier has the seals with lower numbers that were still there. A crash may keep them from being removed.
	Earlier map[uint64]fileFacts

	stopped bool // File was found under the name that Close gives it
}

func (s *Store) sealPath(number uint64) string {
	return s.dir.fs.PathJoin(s.path, fmt.Sprint(sealPrefix, number))
}

// factsAbout returns no facts of a missing file.
func (d *directory) factsAbout(path string) (fileFacts, error) {
	info, err := d.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileFacts{}, nil
	} else if err != nil {
		return fileFacts{}, explainUnreadable(err)
	}
	return factsOf(path, info), nil
}

// factsAboutSeal prefers the name that a seal has while its store runs.
func (s *Store) factsAboutSeal(number uint64) (facts fileFacts, stopped bool, err error) {
	if facts, err = s.dir.factsAbout(s.sealPath(number)); facts.Inode != 0 || err != nil {
		return facts, false, err
	}
	facts, err = s.dir.factsAbout(s.sealPath(number) + stoppedSuffix)
	return facts, true, err
}

// lookAtSeal describes the files as they are now.
func (s *Store) lookAtSeal(number uint64) (now seal, err error) {
	now = seal{Number: number, Devices: devicesOf(s.path), Earlier: map[uint64]fileFacts{}}
	others, err := s.sealFiles()
	for _, other := range others {
		if other.number < number && !strings.Contains(other.name, progressInfix) && err == nil {
			now.Earlier[other.number], _, err = s.factsAboutSeal(other.number)
		}
	}
	if err == nil {
		now.File, now.stopped, err = s.factsAboutSeal(number)
	}
	for i := 0; i < len(walNames) && err == nil; i++ {
		now.Logs[i], err = s.dir.factsAbout(s.dir.fs.PathJoin(s.path, walNames[i]))
	}
	return now, err
}

type sealFile struct {
	name   string
	number uint64
}

// sealFiles returns the seals in the directory, and their progress files.
func (s *Store) sealFiles() (found []sealFile, err error) {
	names, err := s.dir.fs.List(s.path)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		digits, isSeal := strings.CutPrefix(stem, sealPrefix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSeal && err == nil {
			found = append(found, sealFile{name, number})
		}
	}
	return found, explainUnreadable(err)
}

// signOfCopy says what shows the files to be a copy, if anything does.
func (s *Store) signOfCopy() (string, error) {
	stored, err := s.Meta(sealKey)
	if err != nil {
		return "", err
	} else if stored == nil {
		return s.signOfUnsealedCopy()
	}
	var was seal
	if err := json.Unmarshal(stored, &was); err != nil {
		return "", fmt.Errorf("%w: the record of its seal: %w", ErrDamaged, err)
	}
	now, err := s.lookAtSeal(was.Number)
	if err != nil {
		return "", err
	}
	if sign := was.differs(now); sign != "" {
		return sign, nil
	}
	return s.signInProgress(was, now)
}

// signOfUnsealedCopy is for a store of release 0.1.0, which has no seal. But its inventory (adopt.go) has Pebble's format
// marker, which is written once. If that no longer matches, it was either copied or met chown or its kin. It was copied if
// nothing has changed it since it was written, or if the options, which each Open writes, are dated before their birth.
func (s *Store) signOfUnsealedCopy() (sign string, err error) {
	var known map[fileIdentity]bool
	if err := s.use(func() (err error) { known, err = s.loadInventory(); return err }); err != nil || len(known) == 0 {
		return "", err // it has just been built
	}
	names, err := s.dir.fs.List(s.path)
	if err != nil {
		return "", explainUnreadable(err)
	}
	var changed, madeAnew bool
	for _, name := range names {
		isMarker, path := strings.HasPrefix(name, "marker.format-version."), s.dir.fs.PathJoin(s.path, name)
		if !isMarker && !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		switch file, err := s.dir.factsAbout(path); {
		case err != nil:
			return "", err
		case file.Changed == 0: // this file system's times are not used
		case isMarker:
			changed, madeAnew = !known[identify(s.dir.fs, path)], madeAnew || file.Changed == file.Modified
		default:
			madeAnew = madeAnew || file.Born > file.Modified
		}
	}
	if changed && madeAnew {
		sign = "its files are not the ones that release 0.1.0 wrote"
	}
	return sign, nil
}

func (was seal) differs(now seal) string {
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
		switch then := was.Logs[i]; {
		case then.Inode == 0:
		case !then.sameFile(log):
			return "its logs are not the ones that it wrote"
		case !touched && log.Access == then.Access && log.Changed != then.Changed && log.Changed != log.Modified:
			return "its logs have been written over" // a write of the store's own leaves the two times equal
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

// makeSeal makes a new seal durable, and has the next commit record it.
func (s *Store) makeSeal(number uint64) error {
	if facts, err := s.dir.factsAbout(s.path); err != nil {
		return err
	} else if facts.Inode == 0 {
		s.dir.log.Warn("this file system cannot tell files from their copies, so a restored backup may pass for the original; never restore one", "dir", s.dir.path)
		s.unrecorded = []byte("{}")
		return nil
	}
	file, err := s.dir.createWithReserve(s.sealPath(number), []byte(sealText), sealReserve)
	if err != nil {
		return err
	}
	s.sealNumber = number
	if err := errors.Join(file.Close(), s.makeProgressFile(), syncDir(s.dir.fs, s.path)); err != nil {
		return err
	}
	return s.recordSeal(number)
}

// createWithReserve returns a new file that is synced, and has space reserved beyond its end.
func (d *directory) createWithReserve(path string, content []byte, reserve int64) (vfs.File, error) {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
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

// markStopped renames the seal. Either name is right for the next Open, so that needs no sync, and may fail.
func (s *Store) markStopped() {
	if path := s.sealPath(s.sealNumber); s.sealNumber != 0 && s.fuse.Err() == nil {
		_ = s.dir.fs.Rename(path, path+stoppedSuffix)
	}
}

// removeOtherSeals follows the commit that first records a seal. The next record omits them, so it is durable.
func (s *Store) removeOtherSeals(number uint64) error {
	others, err := s.sealFiles()
	others = slices.DeleteFunc(others, func(f sealFile) bool {
		path := s.dir.fs.PathJoin(s.path, f.name)
		return path == s.sealPath(number) || path == s.progress.path
	})
	for _, other := range others {
		err = errors.Join(err, s.dir.fs.Remove(s.dir.fs.PathJoin(s.path, other.name)))
	}
	if len(others) == 0 || err != nil {
		return err
	}
	return syncDir(s.dir.fs, s.path)
}

// recordSeal has the next commit record the files as they are now.
func (s *Store) recordSeal(number uint64) error {
	now, err := s.lookAtSeal(number)
	if err == nil && s.progress.file != nil {
		now.Progress, err = s.dir.factsAbout(s.progress.path)
	}
	if err == nil && now.File.Inode != 0 {
		s.unrecorded, err = json.Marshal(now)
	}
	return err
}

func (st *stager) stageSeal() {
	if s := st.store; s.unrecorded != nil {
		set(st.batch, metaKey(sealKey), s.unrecorded)
		s.unrecorded = nil
	}
}
