package evidence

// Volume is what a process has seen of a disk that was too full for its store to open. The usual cure is to replace that
// disk, and no store runs to record it. A file system that has stayed mounted meanwhile is no copy, whatever its disks are now.
type Volume struct {
	mount   uint64 // 0 if unknown
	devices []string
}

// Note keeps what it first sees of each mount. A nil Volume keeps nothing.
func (v *Volume) Note(path string) {
	if v == nil {
		return
	}
	if mount := mountOf(path); mount != v.mount {
		if devices := devicesOf(path); len(devices) > 0 && mountOf(path) == mount {
			*v = Volume{mount, devices}
		}
	}
}

// Forget follows an opening, which has recorded the disks.
func (v *Volume) Forget() {
	if v != nil {
		*v = Volume{}
	}
}

// wasOn reports whether the file system at path has been mounted ever since it was seen on some disks.
func (v *Volume) wasOn(devices []string, path string) bool {
	return v != nil && v.mount != 0 && v.mount == mountOf(path) && !otherDevices(devices, v.devices)
}
