package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// The write-ahead log is two files that are overwritten alternately.
//
// Overwriting a file and syncing its data is the cheapest durable write. Creating, renaming or extending a file
// costs three times as much, since the file system must also commit its own journal. So
// these two files are never renamed, and only an erasure shortens one.
// journal/the-cheapest-flush.md has the measurements. For the same reason each is filled with zeros ahead of its
// last commit.
//
// A log that has been cut short must not read as one with fewer commits, even when no rollback counter is left to
// say so. So each file ends in an end marker, and a commit is written only in front of a marker that is durable.
// Earlier markers are overwritten as the commits reach them. Hence a crash leaves a marker in each file, and a cut
// that takes a byte of any commit leaves none.

var walNames = [2]string{"a.log", "b.log"}

// keptLogBytes bounds the buffer that is kept from one commit to the next.
const keptLogBytes = 1 << 20

// wal writes the commits of one lineage. It is not safe for concurrent use, and
// is of no more use after an error.
type wal struct {
	fs      vfs.FS
	dir     string
	lineage uint64

	file     vfs.File
	current  int      // which of names that is
	written  int64    // where its next commit goes
	size     [2]int64 // of each file, up to the end of its last marker
	syncTook time.Duration
	buffer   []byte
	filling  []byte // zeros, and then an end marker
}

// beginWAL starts the log of a new lineage in dir, and gives both files its end marker. The commits that are there
// must reach the tables, and dir must be synced, before the first append.
//
// That syncs both files. If they were restored in place, a loss of power could otherwise bring back later commits
// of another lineage, which read as damage.
func beginWAL(disk vfs.FS, dir string, lineage uint64) (*wal, error) {
	l := &wal{fs: disk, dir: dir, lineage: lineage, current: 1, size: [2]int64{-1, -1}}
	if err := l.rewind(); err != nil {
		return nil, err
	}
	return l, l.switchFile()
}

// rewind opens the current file at its start, and leaves it its length. It adds an end marker unless the file ends
// in the last one that it was given, as it does not if it was removed or cut meanwhile.
func (l *wal) rewind() (err error) {
	path := l.fs.PathJoin(l.dir, walNames[l.current])
	if l.file, err = l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	l.written = 0
	info, err := l.fs.Stat(path)
	if err == nil && info.Size() != l.size[l.current] {
		err = l.extendDurably(info.Size(), max(0, firstStep-info.Size()))
	}
	if err != nil {
		err = errors.Join(err, l.Close())
	}
	return err
}

// switchFile goes on in the other file, whose commits must all be in the tables.
func (l *wal) switchFile() error {
	if err := l.Close(); err != nil {
		return err
	}
	l.current = 1 - l.current
	return l.rewind()
}

// idleLog is the file that the log is not being written to.
type idleLog struct {
	fs      vfs.FS
	path    string
	index   int
	lineage uint64
	bytes   int64 // before its last end marker
}

func (l *wal) idle() idleLog {
	i := 1 - l.current
	return idleLog{l.fs, l.fs.PathJoin(l.dir, walNames[i]), i, l.lineage, l.size[i] - markerBytes}
}

// wipe overwrites the file with zeros. Its commits must all be in the tables, and the log must not switch meanwhile.
// It syncs each step, since the syncs of commits queue behind these.
func (l idleLog) wipe(pause func()) error {
	file, err := l.fs.OpenReadWrite(l.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for at := int64(0); at < l.bytes && err == nil; at += quickStep {
		_, err = file.WriteAt(make([]byte, min(quickStep, l.bytes-at)), at)
		err = cmp.Or(err, file.SyncData())
		pause()
	}
	return errors.Join(err, file.Close())
}

// shrink shortens a wiped file. Its new end marker is durable first, so a crash finds a marker at either length.
func (l idleLog) shrink(to int64, failure func() error) error {
	file, err := l.fs.OpenReadWrite(l.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(endMarker(l.lineage).append(nil), to)
	if err = cmp.Or(err, file.SyncData(), failure()); err == nil {
		failstop.TryTruncate(file, to+markerBytes)
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// append makes a commit durable, with one write and one sync unless the file must grow. Numbers must rise.
func (l *wal) append(number uint64, batch []byte) error {
	frame := walEntry{l.lineage, number, batch}.append(l.buffer[:0])
	if cap(frame) <= keptLogBytes {
		l.buffer = frame
	}
	l.written += int64(len(frame))
	var err error
	switch size, step := l.size[l.current], l.growth(int64(len(frame))); {
	case l.written > size-markerBytes:
		err = l.extendDurably(max(size, l.written), step)
	case step > 0:
		err = l.extend(size, step)
	}
	if err != nil {
		return err
	}
	if _, err := l.file.Write(frame); err != nil {
		return err
	}
	return l.sync()
}

func (l *wal) sync() error {
	defer func(began time.Time) { l.syncTook = time.Since(began) }(time.Now())
	return l.file.SyncData()
}

const (
	// slowSync is the duration of a sync that suggests a disk at its limit of operations a second.
	slowSync = 50 * time.Millisecond
	// firstStep is the length of a new log.
	firstStep = 32 << 10
	// The most that a log grows by at once, on a quick disk and on a slow one.
	quickStep = 512 << 10
	slowStep  = 4 << 20
)

// growth returns how many zeros to append with a commit of some size. While syncs are quick, the log is kept half
// as long again as what was written, so that it seldom needs to grow if the disk turns slow. While they are slow,
// it grows only when the next commits may not fit, and in large steps.
func (l *wal) growth(commit int64) int64 {
	spare, wanted := l.size[l.current]-markerBytes-l.written, max(4*commit, firstStep/2)
	switch slow := l.syncTook > slowSync; {
	case slow && spare < min(wanted, slowStep):
		return min(16*l.written, slowStep)
	case !slow && spare < max(l.written/2, wanted):
		return min(4*l.written, max(quickStep, wanted), slowStep)
	}
	return 0
}

// extend writes zeros and an end marker at an offset of the current file, which is at its end or beyond.
func (l *wal) extend(at, zeros int64) error {
	tail := l.filling
	if int64(len(tail)) < zeros+markerBytes {
		tail = endMarker(l.lineage).append(make([]byte, zeros, zeros+markerBytes))
	}
	if len(tail) <= keptLogBytes {
		l.filling = tail
	}
	tail = tail[int64(len(tail))-zeros-markerBytes:]
	l.size[l.current] = at + int64(len(tail))
	_, err := l.file.WriteAt(tail, at)
	return err
}

func (l *wal) extendDurably(at, zeros int64) error {
	if err := l.extend(at, zeros); err != nil {
		return err
	}
	return l.sync()
}

// Close writes nothing: a log ends where its last whole commit does.
func (l *wal) Close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// walEntry is one entry of a log. It is framed as four words around the batch:
//
//	lineage, number, length, batch, checksum of all those
//
// A file also holds zeros, the remains of older commits, and perhaps a torn one. So a
// reader looks for the lineage, which is random and never leaves the node: no value that
// a client chose can pass for a frame, and a damaged frame does not hide those after it.
type walEntry struct {
	lineage, number uint64
	batch           []byte
}

const (
	wordBytes   = 8
	headerBytes = 3 * wordBytes
	markerBytes = headerBytes + wordBytes
)

// endMarker is an entry with no number and no batch, which release 0.1.0 passes over.
func endMarker(lineage uint64) walEntry { return walEntry{lineage: lineage} }

var walOrder = binary.LittleEndian

func (c walEntry) append(b []byte) []byte {
	start := len(b)
	for _, word := range [...]uint64{c.lineage, c.number, uint64(len(c.batch))} {
		b = walOrder.AppendUint64(b, word)
	}
	b = append(b, c.batch...)
	return walOrder.AppendUint64(b, xxhash.Sum64(b[start:]))
}

// decodeWALEntry returns the commit that b starts with, and its size, which is 0 unless it is whole.
func decodeWALEntry(b []byte) (c walEntry, size int) {
	if len(b) < headerBytes+wordBytes {
		return walEntry{}, 0
	}
	length := walOrder.Uint64(b[2*wordBytes:])
	if length > uint64(len(b)-headerBytes-wordBytes) {
		return walEntry{}, 0
	}
	end := headerBytes + int(length)
	if walOrder.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return walEntry{}, 0
	}
	return walEntry{walOrder.Uint64(b), walOrder.Uint64(b[wordBytes:]), b[headerBytes:end]}, end + wordBytes
}

// commitsIn returns the whole commits of some lineages in the contents of the logs, by number.
func commitsIn(contents [2][]byte, lineages ...uint64) (commits []walEntry) {
	lineages = slices.Compact(slices.Sorted(slices.Values(lineages)))
	for _, b := range contents {
		for _, lineage := range lineages {
			commits = appendCommits(commits, b, lineage)
		}
	}
	slices.SortFunc(commits, func(a, b walEntry) int { return cmp.Compare(a.number, b.number) })
	return commits
}

// appendCommits adds those of one lineage that b holds. No log has lineage 0.
func appendCommits(commits []walEntry, b []byte, lineage uint64) []walEntry {
	start := walOrder.AppendUint64(nil, lineage)
	for i := bytes.Index(b, start); i >= 0 && lineage != 0; i = bytes.Index(b, start) {
		commit, size := decodeWALEntry(b[i:])
		if size > 0 && commit.number > 0 {
			commits = append(commits, commit)
		}
		b = b[i+max(size, 1):]
	}
	return commits
}

// readLogs returns the contents of the logs, and fails if one is missing or cut short. They are marked unless release
// 0.1.0 wrote them, which wrote no end markers, and made its logs only after its first lineage had begun.
func (s *Store) readLogs(marked bool) (contents [2][]byte, err error) {
	lineage := s.position.Lineage
	for i, name := range walNames {
		b, err := failstop.ReadFile(s.fuse, s.fuse.PathJoin(s.path, name))
		switch contents[i] = b; {
		case err != nil:
			return contents, err
		case b == nil && (marked || lineage != 0):
			return contents, fmt.Errorf("%w: its log %s is missing", ErrDamaged, name)
		case marked && !bytes.Contains(b, endMarker(lineage).append(nil)), lineage != 0 && i == 0 && len(b) == 0:
			return contents, fmt.Errorf("%w: its log %s has lost its end", ErrDamaged, name)
		}
	}
	return contents, nil
}

// laterCommits returns the commits that follow s.position.
// Each was synced before the next was written, so only the last can be torn, and a gap is
// damage. Whether that last one had been confirmed is for the rollback counter to say.
func (s *Store) laterCommits(marked bool) ([]walEntry, error) {
	contents, err := s.readLogs(marked)
	if err != nil {
		return nil, err
	}
	lineages := []uint64{s.position.Lineage}
	for _, b := range contents {
		if len(b) >= wordBytes {
			lineages = append(lineages, walOrder.Uint64(b)) // a later commit of another lineage shows that tables are lost
		}
	}
	commits := commitsIn(contents, lineages...)
	commits = slices.DeleteFunc(commits, func(c walEntry) bool { return c.number <= s.position.Flushes })
	for i, c := range commits {
		if next := s.position.Flushes + 1 + uint64(i); c.number != next || c.lineage != s.position.Lineage {
			return nil, fmt.Errorf("%w: commit %d is in neither its tables nor its logs", ErrDamaged, next)
		}
	}
	return commits, nil
}
