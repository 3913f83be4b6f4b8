package evidence

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

func TestOnOverlayfsOnlyALowerLayerIsACopy(t *testing.T) {
	base := layOut(t, "mkdir -p empty first/db second first.work second.work merged; touch first/db/a.log first/db/b.log")
	merged, logs := filepath.Join(base, "merged"), [...]string{"a.log", "b.log"}
	path := filepath.Join(merged, "db")
	var record []byte
	var number uint64
	// run mounts two layers, and does to the files what a store does.
	run := func(lower, upper string) (sign string) {
		if err := unix.Mount("overlay", merged, "overlay", 0, fmt.Sprintf("lowerdir=%s/%s,upperdir=%[1]s/%[3]s,workdir=%[1]s/%[3]s.work", base, lower, upper)); err != nil {
			t.Skip("cannot mount an overlay:", err)
		}
		id := NewIdentity(vfs.Default, failstop.NewFuse(vfs.Default, path, func(err error) error { return err }), path, logs, "", slog.New(slog.DiscardHandler))
		sign, err := id.SignOfCopy(record, nil, 0, true)
		number++
		err = errors.Join(err, id.Renew(number), id.Recorded(number))
		record = id.TakeRecord()
		for _, log := range logs {
			file, unopened := os.OpenFile(filepath.Join(path, log), os.O_WRONLY, 0) // a commit truncates nothing
			_, unwritten := file.WriteString("a commit")
			err = errors.Join(err, unopened, unwritten, file.Close())
		}
		id.Close()
		if err = errors.Join(err, unix.Unmount(merged, unix.MNT_DETACH)); err != nil {
			t.Fatal(err)
		}
		return sign
	}
	if born, _ := originOf(base); born == 0 {
		t.Skip("this file system keeps no time of birth")
	}
	if sign := run("empty", "first") + run("empty", "first"); sign != "" {
		t.Errorf("after a remount, %s", sign)
	}
	// Times of birth are only as fine as the kernel's tick.
	for then, _ := originOf(t.TempDir()); ; time.Sleep(time.Millisecond) {
		if now, _ := originOf(t.TempDir()); now != then {
			break
		}
	}
	if run("first", "second") == "" {
		t.Error("a lower layer, which any number of containers can start from, passes for the original")
	}
	if sign := run("first", "second"); sign != "" {
		t.Errorf("at the next start, %s", sign)
	}
}
