package fallback

import (
	"cmp"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/pinned"
)

// AwaitRoom waits until size bytes are free beside a directory, beyond a reserve. To give up would lose the files that are only held open.
func AwaitRoom(dir *pinned.Dir, reserve, size uint64, log *slog.Logger) {
	const poll, pollsPerLine = 100 * time.Millisecond, 100
	for polls := 0; ; polls++ {
		usage, err := dir.Usage()
		bytes := datadir.ScaleReserve(reserve, usage.TotalBytes) + size
		if err != nil || usage.TotalBytes == 0 || usage.AvailBytes >= bytes {
			return
		}
		if polls%pollsPerLine == 0 {
			log.Error("the disk is too full to save the store's deleted files; make room, and do not kill the node", "needs_bytes", bytes, "free_bytes", usage.AvailBytes)
		}
		time.Sleep(poll)
	}
}

// Copy writes a note, the logs and the files that a directory holds open into a new one.
// It closes each file once it is copied, so that the disk needs room for only one more.
func Copy(from *pinned.Dir, logs []*os.File, note string, fuse *failstop.Fuse, to string, log *slog.Logger) error {
	if err := failstop.MakeDir(fuse.FS, to); err != nil {
		return err
	}
	fuse.WaitForRoom(nil) // others may take the room that was awaited
	write := func(path string, file io.ReaderAt, info fs.FileInfo, unknown error) error {
		if unknown == nil && fuse.Err() == nil {
			AwaitRoom(from, datadir.LogReserveBytes, uint64(info.Size()), log)
		}
		return fuse.ReplaceFile(to, filepath.Base(path), io.NewSectionReader(file, 0, math.MaxInt64))
	}
	err := failstop.Note(fuse.FS, to, note)
	for _, file := range logs {
		info, unknown := file.Stat()
		err = cmp.Or(err, write(file.Name(), file, info, unknown), file.Close())
	}
	for path, file := range from.AllHeld() {
		info, unknown := file.Stat()
		err = cmp.Or(err, write(path, file, info, unknown), file.Close())
	}
	return err
}

// CopyHeld writes some deleted files again, as far as they are still open. Their readers go on in the copies,
// so that the disk needs room for only one more file.
func CopyHeld(from *pinned.Dir, paths []string, fuse *failstop.Fuse, to string, log *slog.Logger) error {
	held := from.AllHeld()
	for _, path := range paths {
		file := held[path]
		if file == nil {
			continue
		}
		if info, err := file.Stat(); err == nil && !from.HasMoved() {
			AwaitRoom(from, datadir.LogReserveBytes, uint64(info.Size()), log)
		}
		if err := fuse.ReplaceFile(to, filepath.Base(path), io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
			return err
		}
		from.Redirect(path, filepath.Join(to, filepath.Base(path)))
	}
	return nil
}
