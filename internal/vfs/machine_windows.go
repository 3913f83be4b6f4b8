package vfs

import (
	"io"
	"os"

	"golang.org/x/sys/windows"
)

// Lock opens the file, and shares it with nobody.
func (machine) Lock(name string) (io.Closer, error) {
	path, err := windows.UTF16PtrFromString(name)
	if err != nil {
		return nil, err
	}
	handle, err := windows.CreateFile(path, windows.GENERIC_READ|windows.GENERIC_WRITE, 0, nil, windows.CREATE_ALWAYS, windows.FILE_ATTRIBUTE_NORMAL, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(handle), name), nil
}

func (machine) GetDiskUsage(name string) (usage DiskUsage, err error) {
	path, err := windows.UTF16PtrFromString(name)
	if err != nil {
		return usage, err
	}
	var free uint64
	err = windows.GetDiskFreeSpaceEx(path, &usage.AvailBytes, &usage.TotalBytes, &free)
	usage.UsedBytes = usage.TotalBytes - free
	return usage, err
}
