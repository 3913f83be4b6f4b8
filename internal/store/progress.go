package store

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The seal stays as it is while the store runs, so a tool that restores only what differs leaves it alone, and a chown
// afterwards hides what that tool did to the logs. So a second file, the progress file, differs after every commit: it
// holds the commit's number. A restore of an earlier moment must do one of these with it:
//
//   - Leave it alone. It then names a commit that the store lacks.
//   - Make it anew, with another inode.
//   - Write over it. That ends with truncating it, which frees the space that was reserved beyond its end.
//
// Some file systems reserve nothing, and a tool need not truncate. So the file's name ends in a commit's number too,
// and a backup brings back a name that was gone. That changes only now and then, since a file that vanishes
// fails every program that is walking the directory.
//
// Neither change is synced. Each follows a commit that is durable, so a crash can only leave the file behind the store.

const (
	progressInfix    = ".at-" // between the name of the seal and the number
	progressNameLife = 10 * time.Second
)

type progressFile struct {
	file  vfs.File // nil if there is no seal
	path  string
	named time.Time
}

func encodeProgress(flush uint64) []byte {
	b := walOrder.AppendUint64(nil, flush)
	return walOrder.AppendUint64(b, xxhash.Sum64(b))
}

func (s *Store) progressPath(flush uint64) string {
	return fmt.Sprint(s.sealPath(s.sealNumber), progressInfix, flush)
}

// makeProgressFile leaves the directory for its caller to sync.
func (s *Store) makeProgressFile() (err error) {
	p := &s.progress
	p.path, p.named = s.progressPath(0), time.Now()
	p.file, err = s.dir.createWithReserve(p.path, encodeProgress(0), 2*sealReserve) // a rewritten block may count for less
	return err
}

// noteProgress follows each commit, before it is confirmed. A failure only leaves the file behind the store.
func (s *Store) noteProgress() {
	p := &s.progress
	if p.file == nil {
		return
	}
	_, _ = p.file.WriteAt(encodeProgress(s.position.flushes), 0)
	if time.Since(p.named) >= progressNameLife {
		if path := s.progressPath(s.position.flushes); s.dir.fs.Rename(p.path, path) == nil {
			p.path = path
		}
		p.named = time.Now()
	}
}

// signInProgress says what the progress file shows of a restore. A loss of power may leave it under two names.
func (s *Store) signInProgress(was, now seal) (string, error) {
	if was.Progress.Inode == 0 {
		return "", nil
	}
	names, err := s.dir.fs.List(s.path)
	if err != nil {
		return "", explainUnreadable(err)
	}
	sign := "its progress file is missing"
	for _, name := range names {
		digits, ours := strings.CutPrefix(name, fmt.Sprint(sealPrefix, was.Number, progressInfix))
		flush, malformed := strconv.ParseUint(digits, 10, 64)
		if !ours || malformed != nil {
			continue
		}
		path := s.dir.fs.PathJoin(s.path, name)
		facts, err := s.dir.factsAbout(path)
		if err != nil {
			return "", err
		}
		var content []byte
		if err := s.use(func() (err error) { content, err = readFile(s.fuse, path); return err }); err != nil {
			return "", err
		}
		if len(content) >= wordBytes && string(content) == string(encodeProgress(walOrder.Uint64(content))) {
			flush = max(flush, walOrder.Uint64(content))
		}
		switch sign = ""; {
		case !was.Progress.sameFile(facts):
			return "older files have been laid over its own", nil
		case flush > s.position.flushes:
			return fmt.Sprintf("it ends at flush %d, and its progress file says %d", s.position.flushes, flush), nil
		case was.Progress.Reserved && !facts.Reserved && now.File.Reserved: // a file system that drops reserves drops both
			return "its files have been written over", nil
		}
	}
	return sign, nil
}
