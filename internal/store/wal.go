package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The write-ahead log is two files that are overwritten alternately.
//
// Overwriting a file and syncing its data is the cheapest durable write. Creating, renaming or extending a file
// costs three times as much, since the file system must also commit its own journal. Pebble's log does that
// whenever a memtable fills, and starts small after every restart. These two files are never renamed or truncated.
// journal/the-cheapest-flush.md has the measurements.

var walNames = [2]string{"a.log", "b.log"}

// keptLogBytes bounds the buffer that is kept from one commit to the next.
const keptLogBytes = 1 << 20

// wal writes the commits of one lineage. It is not safe for concurrent use, and
// is of no more use after an error.
type wal struct {
	fs      vfs.FS
	dir     string
	lineage uint64

	file    vfs.File
	current int       // which of names that is
	last    [2]uint64 // the number of the last commit in each file
	buffer  []byte
}

// beginWAL starts the log of a new lineage in dir. It overwrites the commits that are
// there, so they must all be in the tables, and dir must have been synced.
func beginWAL(disk vfs.FS, dir string, lineage uint64) (*wal, error) {
	l := &wal{fs: disk, dir: dir, lineage: lineage, current: 1}
	created := slices.ContainsFunc(walNames[:], func(name string) bool {
		_, err := disk.Stat(disk.PathJoin(dir, name))
		return err != nil
	})
	if err := l.rewind(); err != nil {
		return nil, err
	}
	// Both files are synced. If they were restored in place, a loss of power could
	// otherwise bring back later commits of another lineage, which read as damage.
	err := errors.Join(l.file.SyncData(), l.switchFile())
	if err != nil {
		return nil, err
	}
	if err = l.file.SyncData(); err == nil && created {
		err = syncDir(disk, dir) // so that a later turn need not
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// rewind opens the current file at its start, and leaves it its length.
func (l *wal) rewind() (err error) {
	l.file, err = l.fs.OpenReadWrite(l.fs.PathJoin(l.dir, walNames[l.current]), vfs.WriteCategoryUnspecified)
	return err
}

// switchFile goes on in the other file.
func (l *wal) switchFile() error {
	if err := l.file.Close(); err != nil {
		return err
	}
	l.current = 1 - l.current
	return l.rewind()
}

// append makes a commit durable, with one write and one sync. Numbers must rise.
func (l *wal) append(number uint64, batch []byte) error {
	frame := walEntry{l.lineage, number, batch}.append(l.buffer[:0])
	if cap(frame) <= keptLogBytes {
		l.buffer = frame
	}
	l.last[l.current] = number
	if _, err := l.file.Write(frame); err != nil {
		return err
	}
	return l.file.SyncData()
}

// release says that the commits up to a number are in the tables. If the other file
// holds no later one, the log goes on there; if it does, this one grows, and no commit waits.
func (l *wal) release(upTo uint64) error {
	if l.last[1-l.current] > upTo {
		return nil
	}
	return l.switchFile()
}

// Close writes nothing: a log ends where its last whole commit does.
func (l *wal) Close() error { return l.file.Close() }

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
)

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

// readWAL returns the whole commits in dir, by number. They are those of the given lineages
// and of any that a file begins with. After an error it returns what it could read.
func readWAL(disk vfs.FS, dir string, lineages ...uint64) (commits []walEntry, err error) {
	var contents [][]byte
	lineages = slices.Compact(slices.Sorted(slices.Values(lineages)))
	for _, name := range walNames {
		b, failure := readFile(disk, disk.PathJoin(dir, name))
		contents, err = append(contents, b), cmp.Or(err, failure)
		if len(b) >= wordBytes && !slices.Contains(lineages, walOrder.Uint64(b)) {
			lineages = append(lineages, walOrder.Uint64(b))
		}
	}
	for _, b := range contents {
		for _, lineage := range lineages {
			commits = appendCommits(commits, b, lineage)
		}
	}
	slices.SortFunc(commits, func(a, b walEntry) int { return cmp.Compare(a.number, b.number) })
	return commits, err
}

// appendCommits adds those of one lineage that b holds. No log has lineage 0.
func appendCommits(commits []walEntry, b []byte, lineage uint64) []walEntry {
	start := walOrder.AppendUint64(nil, lineage)
	for i := bytes.Index(b, start); i >= 0 && lineage != 0; i = bytes.Index(b, start) {
		commit, size := decodeWALEntry(b[i:])
		if size > 0 {
			commits = append(commits, commit)
		}
		b = b[i+max(size, 1):]
	}
	return commits
}

// readFile reads with one call, so that a disk is asked for large pieces. A missing file is empty.
func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	b := make([]byte, info.Size())
	n, err := io.ReadFull(file, b)
	return b[:n], err
}

// Pebble's own write-ahead log is disabled. A commit is durable once it is in the store's log, and is later applied
// to Pebble (pending.go), which moves whole commits to its tables, the oldest first. So the position that is stored in the
// tables says which commits Open must replay, and which the log may overwrite.

// persist makes the commit at s.position durable, and visible to reads.
func (s *Store) persist(batch *pebble.Batch) error {
	if s.log == nil {
		// The first commit of a lineage goes to the tables, and all that was replayed
		// with it. The log can then start afresh, with no torn commit of its lineage in it.
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		return s.db.Flush()
	}
	if err := s.appendToLog(batch); err != nil {
		return err
	}
	return s.pending.add(batch.Repr())
}

// appendToLog is the part of a commit that waits for the disk.
func (s *Store) appendToLog(batch *pebble.Batch) error {
	if s.tablesGrew.Swap(false) {
		if err := s.releaseLog(); err != nil {
			return err
		}
	}
	return s.log.append(s.position.flushes, batch.Repr())
}

// beginLog follows the first commit of a lineage.
func (s *Store) beginLog() error {
	log, err := beginWAL(s.fuse, s.path, s.position.lineage)
	if err == nil {
		s.log = log
		s.tablesGrew.Store(false)
	}
	return err
}

// releaseLog tells the log how far the tables go.
func (s *Store) releaseLog() error {
	var stored position
	err := s.iterate(&pebble.IterOptions{OnlyReadGuaranteedDurable: true}, func(it *pebble.Iterator) error {
		if !it.SeekPrefixGE(positionKey) {
			return errors.New("its tables hold no position")
		}
		return stored.decode(it.Value())
	})
	if err != nil {
		return err
	}
	return s.log.release(stored.flushes)
}

// replay applies the commits that follow the tables' last, and loads the position after them.
// Each was synced before the next was written, so only the last can be torn, and a gap is
// damage. Whether that last one had been confirmed is for the rollback counter to say.
func (s *Store) replay() error {
	if err := s.loadPosition(); err != nil {
		return err
	}
	commits, err := readWAL(s.fuse, s.path, s.position.lineage)
	if err != nil {
		return err
	}
	commits = slices.DeleteFunc(commits, func(c walEntry) bool { return c.number <= s.position.flushes })
	for i, c := range commits {
		if next := s.position.flushes + 1 + uint64(i); c.number != next || c.lineage != s.position.lineage {
			return fmt.Errorf("%w: commit %d is in neither its tables nor its logs", ErrDamaged, next)
		}
	}
	for _, c := range commits {
		if err = s.pending.add(c.batch); err == nil && s.pending.size() >= pendingBytes {
			err = s.applyPending()
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(s.applyPending(), s.loadPosition())
}
