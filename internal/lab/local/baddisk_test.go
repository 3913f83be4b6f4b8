package local_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/vfs"
)

type bench struct {
	*testing.T
	dir  string
	disk *local.Disk
	log  vfs.File
}

// onDisk runs a story about one log file, on a clock that is not real.
func onDisk(t *testing.T, story func(bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := bench{T: t, dir: t.TempDir(), disk: local.WrapDisk(vfs.Default)}
		t.Cleanup(func() { time.Sleep(2 * local.DiskLag) }) // lets the watcher end
		b.disk.Watch(t.Context(), filepath.Join(b.dir, "control"))
		var err error
		b.log, err = b.disk.Create(filepath.Join(b.dir, "1.log"))
		b.must(err)
		defer b.log.Close()
		story(b)
	})
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b bench) set(c local.DiskCondition) {
	b.must(local.SetDisk(filepath.Join(b.dir, "control"), c))
	time.Sleep(2 * local.DiskLag)
}

func (b bench) write(text string) error {
	_, err := b.log.Write([]byte(text))
	return err
}

func (b bench) holds(want string) {
	b.Helper()
	if got, _ := os.ReadFile(filepath.Join(b.dir, "1.log")); string(got) != want {
		b.Errorf("the file holds %q, want %q", got, want)
	}
}

func TestAFullDiskSaysSoUntilThereIsRoom(t *testing.T) {
	onDisk(t, func(b bench) {
		b.set(local.DiskCondition{Full: true})
		usage, _ := b.disk.GetDiskUsage(b.dir)
		if err := b.write("lost"); !errors.Is(err, syscall.ENOSPC) || usage.AvailBytes != 0 {
			b.Errorf("a write gave %v, with %d bytes free", err, usage.AvailBytes)
		}
		b.set(local.DiskCondition{})
		b.must(b.write("kept"))
		b.holds("kept")
	})
}

func TestAStalledDiskFinishesItsWriteLater(t *testing.T) {
	onDisk(t, func(b bench) {
		b.set(local.DiskCondition{Stalled: true})
		done := make(chan error)
		go func() { done <- b.write("late") }()
		time.Sleep(10 * time.Second)
		b.holds("")
		b.set(local.DiskCondition{})
		b.must(<-done)
		b.holds("late")
	})
}

func TestAVolatileDiskKeepsOnlyWhatASlowFlushHasFinished(t *testing.T) {
	onDisk(t, func(b bench) {
		b.set(local.DiskCondition{Volatile: true, Flush: time.Second})
		b.must(b.write("vote"))
		done := make(chan error)
		go func() { done <- b.log.SyncData() }()
		time.Sleep(time.Second - time.Millisecond)
		b.holds("")
		b.must(<-done)
		b.holds("vote")
	})
}
