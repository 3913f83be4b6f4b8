package datadir

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/vfs"
)

type measuredDisk struct {
	vfs.FS
	free  uint64
	looks int
}

func (d *measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.looks++
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1 << 40}, nil
}

func TestPlentyOfRoomIsRememberedBrieflyAndOnlyForSmallWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, plenty := &measuredDisk{free: ReserveBytes + plentyBytes}, Plenty{}
		dir := &Dir{FS: disk}
		if !plenty.Has(dir, 1000) || !plenty.Has(dir, 2000) || disk.looks != 1 {
			t.Errorf("two small writes to a large disk took %d looks, or were not let through", disk.looks)
		}
		if plenty.Has(dir, plentyBytes/2) {
			t.Error("a large write needs no check")
		}
		disk.free--
		if time.Sleep(plentyLasts + 1); plenty.Has(dir, 1000) || plenty.Has(dir, 2000) {
			t.Error("a write to a disk that has filled needs no check")
		}
	})
}
