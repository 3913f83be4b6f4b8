package evidence

import (
	"errors"
	"math/rand/v2"

	"github.com/verdict-project/verdict/internal/store/wal"
)

// A commit syncs only its log. So after a loss of power a recent backup may differ from the store in nothing but a log,
// and the log itself must show that it was written over. Its times cannot: cp leaves them as a commit does, and chown -R hides them.
//
// So each log has a truncation mark: one block that is reserved far beyond its end, at a random offset that the store records.
// cp, tar and rsync truncate a file that they write over, which frees that block, and no backup holds it. chmod and chown leave it.
//
// A new truncation mark lies at a new offset, so a start that lays one and is then killed has not hidden the loss of the last.
//
// A tool that truncates nothing, such as dd conv=notrunc, leaves that block. But it writes the zeros that it read from the
// log's hole, which the store never writes (wal/hole.go). A start makes the hole again only after it has stored its finding.

// truncationMark is the offset of that block, or one of the two values below.
type truncationMark int64

const (
	noMark      truncationMark = 0
	unknownMark truncationMark = -1 // the file system does not tell, or the store is about to truncate the log
)

const (
	firstMark    = 64 << 30 // no log grows so long
	markPlaces   = 1 << 20
	largestBlock = 64 << 10
)

func (t truncationMark) isLaid() bool { return t > noMark }

// logsWereTruncated reports whether a log has lost the truncation mark that was recorded.
func (was description) logsWereTruncated(now description) bool {
	if was.File.Reserved && !now.File.Reserved {
		return false // a file system that drops reserves drops them all
	}
	for i, found := range now.TruncationMarks {
		if was.TruncationMarks[i].isLaid() && found != unknownMark && found != was.TruncationMarks[i] {
			return true
		}
	}
	return false
}

// holesWereFilled reports whether a log has lost the hole that was recorded.
func (was description) holesWereFilled(now description) bool {
	for i, found := range now.Holes {
		if was.Holes[i] && !found && now.TruncationMarks[i] != unknownMark {
			return true
		}
	}
	return false
}

// ForgoHoles has the next Accept record no holes. It is for the checkpoint of a clean stop, after which the logs hold nothing
// that a restore could take. A tool that preallocates or deduplicates may then fill them while the node is down.
func (id *Identity) ForgoHoles() { id.closing = true }

// hasHole reports whether a log has its hole, on a file system that shows that.
func hasHole(path string) (bool, error) {
	next, err := truncationMarkOf(path, wal.HoleStart)
	return next >= wal.HoleEnd && next < firstMark, err
}

// layTruncationMarks gives one to each log that has none, and returns those that may be recorded.
func (id *Identity) layTruncationMarks() (laid [2]truncationMark) {
	for i := range laid {
		path := id.logPath(i)
		if laid[i], _ = truncationMarkOf(path, firstMark); laid[i] == noMark && id.layTruncationMark(path) == nil { // not every file system can
			laid[i], _ = truncationMarkOf(path, firstMark)
		}
	}
	return laid
}

func (id *Identity) layTruncationMark(path string) error {
	file, err := id.fs.OpenReadWrite(path)
	if err != nil {
		return err
	}
	if err = file.Preallocate(firstMark+rand.Int64N(markPlaces)*largestBlock, 1); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Disarm reports whether a log has a truncation mark. If so, the next commit records that it may go, and the next Accept lays another.
func (id *Identity) Disarm(log int) bool {
	d := id.recorded
	if !d.TruncationMarks[log].isLaid() {
		return false
	}
	d.TruncationMarks[log] = unknownMark
	return id.setRecord(d) == nil
}
