package evidence

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Volume is what a node has seen of a disk that is too full, or too faulty, for its store to record anything. The usual cure is to
// replace that disk. A file system that has stayed mounted meanwhile is no copy, whatever its disks are now.
//
// It is kept beside the counters until the store opens. If it is lost, a sound disk catches up.
type Volume struct {
	Boot  string
	Mount uint64 // 0 if unknown
	// First has the disks on which the file system was first seen, and Last those that have replaced them while it was mounted.
	First, Last []string
}

// see takes in where the file system at path is now.
func (v *Volume) see(path, boot string) {
	mount, devices := mountOf(path), devicesOf(path)
	switch {
	case boot == "" || mount == 0 || len(devices) == 0 || mountOf(path) != mount:
		return
	case v.Mount == mount && v.Boot == boot:
		if otherDevices(v.Last, devices) { // as in Identity.Accept
			v.Last = devices
		}
	case !sharesADisk(v.Last, devices):
		v.First, v.Last = devices, devices
	}
	v.Boot, v.Mount = boot, mount
}

// wentFrom reports whether the file system is known to have gone from some disks to others.
func (v *Volume) wentFrom(was, now []string) bool {
	return v != nil && otherDevices(v.First, v.Last) && sharesADisk(was, v.First) && sharesADisk(v.Last, now)
}

func sharesADisk(was, now []string) bool {
	return !otherDevices(was, now) && slices.ContainsFunc(was, func(id string) bool { return slices.Contains(now, id) })
}

func (c *Counters) volumePaths() []string {
	paths := []string{c.rollback.path + volumeSuffix}
	for _, place := range c.lasting.places {
		paths = append(paths, place.path+volumeSuffix)
	}
	return paths
}

const volumeSuffix = ".volume"

// SeeVolume looks at the file system of the database at path, and returns all that has been seen of it, or nil.
func (c *Counters) SeeVolume(path string) *Volume {
	if mountOf(path) == 0 {
		return nil
	}
	for _, kept := range c.volumePaths() {
		if b, err := os.ReadFile(kept); err == nil && c.volume.Mount == 0 && json.Unmarshal(b, &c.volume) != nil {
			c.volume = Volume{}
		}
	}
	c.volume.see(path, c.opts.Boot)
	return &c.volume
}

// KeepVolume looks once more, and keeps the result for the next opening.
func (c *Counters) KeepVolume(path string) (err error) {
	if c.SeeVolume(path) == nil || c.volume.Mount == 0 {
		return nil
	}
	b, _ := json.Marshal(c.volume) // it cannot fail
	for _, kept := range c.volumePaths() {
		if was, _ := os.ReadFile(kept); !bytes.Equal(was, b) {
			disk := failstop.NewFuse(vfs.Default, kept, func(err error) error { return err })
			err = errors.Join(err, disk.ReplaceFile(filepath.Dir(kept), filepath.Base(kept), bytes.NewReader(bytes.Clone(b))))
		}
	}
	return err
}

// ForgetVolume follows an opening, which has recorded the disks.
func (c *Counters) ForgetVolume() {
	if c.volume.Mount == 0 {
		return
	}
	c.volume.First = c.volume.Last
	for _, kept := range c.volumePaths() {
		_ = os.Remove(kept) // one that stays names disks that the store has left
	}
}
