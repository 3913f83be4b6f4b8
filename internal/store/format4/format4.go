// Package format4 reads the stores of earlier releases.
//
// Format 4 kept everything in Pebble, and its logs hold Pebble's batches. It is converted in three steps:
//
//  1. The directory is renamed, which keeps the older releases out.
//  2. Pebble's files and the logs are read, and not changed. The records go to new tables in the same directory, byte
//     for byte (paxos/format4.go), so replicas that are converted at different times still hold equal ones.
//  3. The first checkpoint writes a manifest, as at any start. Only then are Pebble's files deleted.
//
// Without a manifest the second step starts again from nothing, so a crash at any moment loses only time. The logs and
// the identity file stay where they are, so the store is judged as it would have been before.
package format4

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The first byte of a key of format 4, besides the keys of Store.values. A group is four bytes, big-endian.
const (
	markedSpace   = 'e' //              -> the last lineage whose logs have end markers
	HeaderSpace   = 'h' // group        -> flush that wrote it, replica.Header
	journalSpace  = 'j' // place        -> for each group, its id and changes
	LogSpace      = 'l' // group, seq   -> the changes up to seq
	PositionSpace = 'p' //              -> position, whose token is the sum of a number from each commit
	RecordSpace   = 'r' // group, slot  -> paxos.Record
	TallySpace    = 't' //              -> the sum of those numbers, from the commits that Pebble really has

	groupKeyLen = 1 + 4
)

// Pebble reads Pebble's files. A program that may meet format 4 must import package pebbledb, which sets it. Otherwise the
// program panics there, before it has changed a file. This keeps the store and all above it from depending on Pebble.
var Pebble interface {
	// Open changes no file.
	Open(fuse *failstop.Fuse, path string, log *slog.Logger) (Keys, error)
	// UncompressedBytes returns the size of what a table holds, or 0 if the table cannot be read. The
	// conversion will then meet that failure, and judge it.
	UncompressedBytes(disk vfs.FS, path string) uint64
	// ScanTable visits the keys of every data block of a table that can be found and passes its checksum.
	// It reports whether the list of blocks or the index was whole, so that none was missed.
	ScanTable(table, blockList []byte, visit func(key, value []byte)) (complete bool)
	// ScanCommit visits the keys of a commit from the logs.
	ScanCommit(commit []byte, visit func(key, value []byte))
}

// Keys is the content of Pebble's tables.
type Keys interface {
	// Apply lays a commit from the logs over them, in memory.
	Apply(commit []byte) error
	// Each visits the keys that begin with a byte.
	Each(space byte, visit func(key, value []byte) error) error
	io.Closer
}

func groupOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }

// FileName matches the names of Pebble's files, and of the lists of their blocks.
var FileName = regexp.MustCompile(`^(\d+\.(sst|log|blocks)|(MANIFEST|OPTIONS)-\d+|marker\..*|temporary\..*|LOCK)$`)

// Unconverted reports whether a database with these files has yet to be converted.
func Unconverted(names []string) bool {
	return !slices.Contains(names, datadir.ManifestName) && slices.ContainsFunc(names, FileName.MatchString)
}

// Rename is [datadir.Dir.RenameEarlier], unless the live database is of format 4 and there is no room to convert it.
func Rename(d *datadir.Dir) error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return failstop.ExplainUnreadable(err)
	}
	for _, name := range append([]string{d.Name}, d.EarlierNames()...) {
		if slices.Contains(names, name) {
			if err := checkRoomToConvert(d, d.FS.PathJoin(d.Path, name)); err != nil {
				return err
			}
			break
		}
	}
	return d.RenameEarlier()
}

// checkRoomToConvert refuses a database of format 4 unless there is room for a second copy of its tables, uncompressed.
func checkRoomToConvert(d *datadir.Dir, path string) error {
	names, err := d.FS.List(path)
	if err != nil || !Unconverted(names) {
		return failstop.ExplainUnreadable(err)
	}
	if err := AbandonConversion(d, path); err != nil {
		return err
	}
	var size uint64
	for _, name := range names {
		if failstop.IsTable(name) {
			size += Pebble.UncompressedBytes(d.FS, d.FS.PathJoin(path, name))
		}
	}
	if err := d.CheckRoom(datadir.OpenReserveBytes, size); err != nil {
		return fmt.Errorf("converting data of format 4 needs room for a second copy of it: %w", err)
	}
	return nil
}

// AbandonConversion deletes the tables of a conversion that has not ended.
func AbandonConversion(d *datadir.Dir, path string) error {
	names, err := d.FS.List(path)
	if err != nil || !Unconverted(names) {
		return failstop.ExplainUnreadable(err)
	}
	for _, name := range names {
		if runs.IsTable(name) {
			err = cmp.Or(err, d.FS.Remove(d.FS.PathJoin(path, name)))
		}
	}
	return err
}

// Remove deletes Pebble's files. It follows the first manifest, and must be durable before the next commit. If that manifest were lost
// while Pebble's files are there, later tables would pass for those of a conversion that has not ended.
func Remove(fuse *failstop.Fuse, path string) error {
	names, err := fuse.List(path)
	names = slices.DeleteFunc(names, func(name string) bool { return !FileName.MatchString(name) })
	for _, name := range names {
		err = cmp.Or(err, fuse.Remove(fuse.PathJoin(path, name)))
	}
	if len(names) == 0 || err != nil {
		return cmp.Or(fuse.Err(), err)
	}
	err = vfs.SyncDir(fuse, path)
	return cmp.Or(fuse.Err(), err)
}

// Database is an open database of format 4.
type Database struct {
	// Load sets these.
	Position frame.Position
	Values   map[string][]byte
	Groups   map[uint32]Group

	fuse *failstop.Fuse
	path string
	Keys
}

// Group is what the database has of a group, besides its records.
type Group struct {
	Header replica.Header
	Flush  uint64 // the commit that wrote the header; 0 if none did
	Last   Change
}

// Change is an entry of a group's change log. It says what the group's records must add up to.
type Change struct {
	Seq    uint64
	Digest iblt.Digest
	Count  uint64
}

// Open changes no file.
func Open(fuse *failstop.Fuse, path string, log *slog.Logger) (*Database, error) {
	keys, err := Pebble.Open(fuse, path, log)
	if err != nil {
		return nil, err
	}
	return &Database{Values: map[string][]byte{}, Groups: map[uint32]Group{}, fuse: fuse, path: path, Keys: keys}, nil
}

// Load replays the logs, and reads the groups and the values whose keys begin with some letters.
func (c *Database) Load(letters []string) (err error) {
	for _, step := range []func() error{c.replay, func() error { return c.readValues(letters) }, c.readGroups} {
		if err == nil {
			err = cmp.Or(step(), c.fuse.Err())
		}
	}
	return err
}

// Records follows Load, and visits every record in order of group and slot. The bytes are valid until visit returns.
func (c *Database) Records(visit func(group uint32, slot, record []byte) error) error {
	return c.Each(RecordSpace, func(key, value []byte) error { return visit(groupOf(key), key[groupKeyLen:], value) })
}

// readPosition fails if a commit before the position is missing, as after a cut of Pebble's manifest.
func (c *Database) readPosition() error {
	var sum uint64
	err := cmp.Or(
		c.Each(PositionSpace, func(_, value []byte) error { return c.Position.Decode(value) }),
		c.Each(TallySpace, func(_, value []byte) error {
			r := wire.NewReader(value)
			sum = r.Word()
			return r.Finish()
		}))
	if err == nil && (c.Position.Flushes == 0 || sum != c.Position.Token) {
		return fmt.Errorf("%w: commits are missing from its logs or its manifest", failstop.ErrDamaged)
	}
	return err
}

func (c *Database) replay() error {
	if err := c.readPosition(); err != nil {
		return err
	}
	marked := false
	err := c.Each(markedSpace, func(_, value []byte) error {
		r := wire.NewReader(value)
		marked = r.Word() == c.Position.Lineage
		return r.Finish()
	})
	if err != nil {
		return err
	}
	commits, err := wal.LaterCommits(c.fuse, c.path, c.Position.Lineage, c.Position.Flushes, marked)
	if err != nil {
		return err
	}
	for _, commit := range commits {
		if err := c.Apply(commit.Batch); err != nil {
			return err
		}
	}
	return c.readPosition()
}

func (c *Database) readValues(letters []string) (err error) {
	for _, prefix := range letters {
		err = cmp.Or(err, c.Each(prefix[0], func(key, value []byte) error {
			c.Values[string(key)] = bytes.Clone(value)
			return nil
		}))
	}
	return err
}

func (c *Database) readGroups() error {
	return cmp.Or(
		c.Each(HeaderSpace, func(key, value []byte) (err error) {
			if len(value) < codec.WordBytes {
				return wire.ErrMalformed
			}
			g := c.Groups[groupOf(key)]
			g.Flush = binary.LittleEndian.Uint64(value)
			g.Header, err = replica.DecodeHeader(value[codec.WordBytes:])
			c.Groups[groupOf(key)] = g
			return err
		}),
		c.Each(LogSpace, func(key, value []byte) error { return c.noteChanges(groupOf(key), value) }),
		c.Each(journalSpace, func(_, value []byte) (err error) {
			r := wire.NewReader(value)
			for r.Len() > 0 && err == nil {
				err = c.noteChanges(r.Uint32(), r.Bytes())
			}
			return cmp.Or(err, r.Finish())
		}))
}

// noteChanges finds a group's last change.
func (c *Database) noteChanges(id uint32, encoded []byte) error {
	r, g := wire.NewReader(encoded), c.Groups[id]
	for r.Len() > 0 {
		if change := (Change{r.Uint(), iblt.ReadDigest(&r), r.Uint()}); change.Seq > g.Last.Seq {
			g.Last = change
		}
		_, _ = r.Bytes(), iblt.ReadDigest(&r) // the slot, and its record's hash
	}
	c.Groups[id] = g
	return r.Finish()
}
