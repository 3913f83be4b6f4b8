package evidence

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

func identityOf(info fs.FileInfo) FileID {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Unidentified
	}
	// The device's number is left out, since a reboot may change it.
	return FileID(xxhash.Sum64(fmt.Append(nil, stat.Ino, stat.Ctim.Nano(), stat.Size)))
}

// File systems whose inode numbers outlast a remount, by their magic numbers. FUSE, FAT, SMB and 9P are among those
// that may make them up. On a remote one the times of a file are another machine's doing, and are not used.
var (
	localSystems = []uint32{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, 0x2fc12fc1, // ZFS
	}
	remoteSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC}
)

// factsOf adds to info what only the kernel can say. That is nothing for a simulated file, which counts as local.
func factsOf(path string, info fs.FileInfo) fileFacts {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return fileFacts{}
	}
	facts := fileFacts{Inode: stat.Ino}
	facts.Born, facts.Subvolume = originOf(path)
	var system unix.Statfs_t
	switch {
	case unix.Statfs(path, &system) != nil, slices.Contains(localSystems, uint32(system.Type)):
		facts.Modified, facts.Changed = stat.Mtim.Nano(), stat.Ctim.Nano()
		facts.Access, facts.Reserved = [...]uint32{stat.Uid, stat.Gid, stat.Mode}, stat.Blocks*512 >= identityReserve
	case !slices.Contains(remoteSystems, uint32(system.Type)):
		return fileFacts{}
	}
	if uint32(system.Type) == unix.BTRFS_SUPER_MAGIC { // statx tells that only since Linux 6.10
		facts.Subvolume = btrfsSubvolume(path)
	}
	return facts
}

// copyUp has overlayfs copy a file from its lower layer now, and not at the first write. That layer is a snapshot, such as
// an image, and so counts as a copy. Otherwise the snapshot would pass for the original, and the next start for a copy.
func copyUp(path string) {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || uint32(system.Type) != unix.OVERLAYFS_SUPER_MAGIC {
		return
	}
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil { // a directory cannot be opened so, and need not be
		_ = file.Close() // nothing was written
	}
}

// originOf returns 0 for what the kernel does not tell.
func originOf(path string) (born int64, subvolume uint64) {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_SUBVOL, &stat) != nil {
		return 0, 0
	}
	if stat.Mask&unix.STATX_BTIME != 0 {
		born = stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
	}
	if stat.Mask&unix.STATX_SUBVOL != 0 {
		subvolume = stat.Subvol
	}
	return born, subvolume
}

// mapExtents is FS_IOC_FIEMAP of linux/fs.h, which needs no privilege.
const mapExtents = 0xc020660b

// markSystems keep a block beyond the end of a file, and show it to mapExtents.
var markSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

// truncationMarkOf returns the first truncation mark at or after an offset, and unknownMark with any error.
func truncationMarkOf(path string, from truncationMark) (truncationMark, error) {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || !slices.Contains(markSystems, uint32(system.Type)) {
		return unknownMark, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return unknownMark, err
	}
	defer file.Close()
	request := struct {
		start, length     uint64
		_, found, room, _ uint32
		offset            uint64 // of the first extent
		_                 [48]byte
	}{start: uint64(from), length: math.MaxInt64, room: 1}
	switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), mapExtents, uintptr(unsafe.Pointer(&request))); {
	case errno == unix.EIO, errno == unix.ENOMEM, errno == unix.EINTR:
		return unknownMark, &fs.PathError{Op: "map the extents of", Path: path, Err: errno}
	case errno != 0: // a sandbox may refuse the request in many ways
		return unknownMark, nil
	case request.found == 0:
		return noMark, nil
	}
	return truncationMark(request.offset), nil
}

// KeepsHoles reports whether only a write to a hole fills it. Before Linux 6.6, XFS writes back all of a large page, and
// fills the holes in it if a copy shares the file's blocks. It may lie beneath overlayfs too.
func KeepsHoles(path string) bool {
	var system unix.Statfs_t
	var kernel unix.Utsname
	var major, minor int
	if unix.Statfs(path, &system) != nil || unix.Uname(&kernel) != nil {
		return false
	}
	_, _ = fmt.Sscanf(unix.ByteSliceToString(kernel.Release[:]), "%d.%d", &major, &minor) // or else it counts as old
	kind := uint32(system.Type)
	return kind == unix.EXT4_SUPER_MAGIC || kind == unix.BTRFS_SUPER_MAGIC || major > 6 || major == 6 && minor >= 6
}

// mountOf returns a number that no other mount has in this boot, or 0 before Linux 6.8.
func mountOf(path string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID_UNIQUE, &stat) != nil || stat.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return 0
	}
	return stat.Mnt_id
}

// devicesOf returns the serial numbers of the disks that hold path, as far as the kernel shows them.
func devicesOf(path string) []string {
	if devices := btrfsDevices(path); len(devices) > 0 {
		var serials []string
		for _, device := range devices {
			serials = append(serials, serialsOf(device)...)
		}
		return serials
	}
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return nil
	}
	return serialsOf(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev))))
}

// serialsOf takes the directory of a block device in sysfs. A device's name and number are no use, since a reboot may
// change them, and the UUID of a file system is copied with it.
func serialsOf(device string) (serials []string) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil
	}
	read := func(name string) string {
		b, _ := os.ReadFile(filepath.Join(device, name)) // each kind of device has only some
		return strings.TrimSpace(string(b))
	}
	if read("partition") != "" {
		return serialsOf(filepath.Dir(device))
	}
	for _, name := range []string{"wwid", "device/wwid"} {
		if kind, value, ok := strings.Cut(read(name), "."); ok {
			return []string{kind + "=" + value}
		}
	}
	if serial := read("serial"); serial != "" {
		return []string{"serial=" + serial}
	}
	if image := read("loop/backing_file"); image != "" {
		if born, _ := originOf(image); born != 0 {
			return []string{fmt.Sprint("image=", born)}
		}
	}
	if id, ok := strings.CutPrefix(read("dm/uuid"), "LVM-"); ok {
		serials = append(serials, volumeKind+id)
	}
	beneath, _ := os.ReadDir(filepath.Join(device, "slaves")) // of LVM, RAID or encryption
	for _, entry := range beneath {
		serials = append(serials, serialsOf(filepath.Join(device, "slaves", entry.Name()))...)
	}
	return serials
}

// Two requests of linux/btrfs.h that need no privilege.
const (
	btrfsInodeLookup = 0xd0009412
	btrfsInfo        = 0x8400941f
)

// askBtrfs reports whether path is on Btrfs, and that has filled in the argument.
func askBtrfs(path string, request uintptr, argument unsafe.Pointer) bool {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument))
	return errno == 0
}

// btrfsSubvolume returns 0 if the kernel does not tell.
func btrfsSubvolume(path string) uint64 {
	lookup := struct {
		tree, object uint64
		_            [4080]byte
	}{object: 256} // the top of the file's subvolume
	askBtrfs(path, btrfsInodeLookup, unsafe.Pointer(&lookup))
	return lookup.tree
}

// btrfsDevices returns the directories in sysfs of the disks beneath Btrfs, which makes up the device number of its files.
func btrfsDevices(path string) []string {
	var info [1024]byte
	if !askBtrfs(path, btrfsInfo, unsafe.Pointer(&info)) {
		return nil
	}
	id := info[16:32]
	devices, _ := filepath.Glob(fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x/devices/*", id[:4], id[4:6], id[6:8], id[8:10], id[10:]))
	return devices
}
