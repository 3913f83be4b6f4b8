package evidence

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The identity file stays as it is while the store runs, so a tool that restores only what differs leaves it alone, and a chown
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
// Neither change is synced. Each follows a commit that is durable, so a crash can only leave the file behind the store,
// and on Btrfs without its reserve (renameExplainsLostReserve).

const (
	progressInfix    = ".at-" // between the name of the identity file and the number
	progressNameLife = 10 * time.Second
)

type progressFile struct {
	file  vfs.File // nil if there is no identity file
	path  string
	named time.Time
}

func encodeProgress(flush uint64) []byte {
	b := binary.LittleEndian.AppendUint64(nil, flush)
	return binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b))
}

func (id *Identity) progressPath(flush uint64) string {
	return fmt.Sprint(id.pathOf(id.number), progressInfix, flush)
}

// makeProgressFile leaves the directory for its caller to sync.
func (id *Identity) makeProgressFile() (err error) {
	p := &id.progress
	p.path, p.named = id.progressPath(0), time.Now()
	p.file, err = id.createWithReserve(p.path, encodeProgress(0), 2*identityReserve) // a rewritten block may count for less
	return err
}

// NoteProgress follows each commit, before it is confirmed. A failure only leaves the file behind the store.
func (id *Identity) NoteProgress(flushes uint64, now time.Time) {
	p := &id.progress
	if p.file == nil {
		return
	}
	if now.Sub(p.named) >= progressNameLife {
		if path := id.progressPath(flushes); id.fs.Rename(p.path, path) == nil {
			p.path = path
		}
		p.named = now
	}
	_, _ = p.file.WriteAt(encodeProgress(flushes), 0)
}

// signInProgress says what the progress file shows of a restore, and adds that file to now. A loss of power may leave it under two names.
func (id *Identity) signInProgress(was description, now *description, flushes uint64) (string, error) {
	if was.Progress.Inode == 0 {
		return "", nil
	}
	names, err := id.fs.List(id.path)
	if err != nil {
		return "", failstop.ExplainUnreadable(err)
	}
	sign := "its progress file is missing"
	for _, name := range names {
		digits, ours := strings.CutPrefix(name, fmt.Sprint(identityPrefix, was.Number, progressInfix))
		flush, malformed := strconv.ParseUint(digits, 10, 64)
		if !ours || malformed != nil {
			continue
		}
		path, renamed := id.fs.PathJoin(id.path, name), flush != 0
		facts, err := id.factsAbout(path)
		if err != nil {
			return "", err
		}
		content, err := failstop.ReadFile(id.fuse, path)
		if err != nil {
			id.fuse.Blow(failstop.Classify(err))
			return "", id.fuse.Err()
		}
		if len(content) >= 8 && string(content) == string(encodeProgress(binary.LittleEndian.Uint64(content))) {
			flush = max(flush, binary.LittleEndian.Uint64(content))
		}
		now.Progress = facts
		switch sign = ""; {
		case !was.Progress.sameFile(facts):
			return "older files have been laid over its own", nil
		case flush > flushes:
			return fmt.Sprintf("it ends at flush %d, and its progress file says %d", flushes, flush), nil
		case renamed && was.renameExplainsLostReserve(*now):
		case was.Progress.Reserved && !facts.Reserved && now.File.Reserved: // a file system that drops reserves drops both
			return "its files have been written over", nil
		}
	}
	return sign, nil
}

// renameExplainsLostReserve reports whether the reserve of a renamed progress file is to be ignored. Btrfs may log a rename
// without the file's extents, and then frees the reserve when it replays that log after a loss of power. A sync would come too late
// for a loss just after the rename. The logs are never renamed, and their truncation marks show any tool that truncates what it restores.
func (was description) renameExplainsLostReserve(now description) bool {
	onBtrfs := was.Progress.Subvolume != 0
	return onBtrfs && slices.ContainsFunc(was.TruncationMarks[:], truncationMark.isLaid) && !slices.Contains(now.TruncationMarks[:], unknownMark)
}
