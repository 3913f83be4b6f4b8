package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/tables"
)

// Format 4 kept everything in Pebble, and its logs hold Pebble's batches. It is converted in three steps:
//
//  1. The directory is renamed, which keeps the older releases out.
//  2. Pebble's files and the logs are read, and not changed. The records go to new tables in the same directory, byte
//     for byte (paxos/format4.go), so replicas that are converted at different times still hold equal ones.
//  3. The first checkpoint writes a manifest, as at any start. Only then are Pebble's files deleted.
//
// Without a manifest the second step starts again from nothing, so a crash at any moment loses only time. The logs and
// the identity file stay where they are, so the store is judged as it would have been before.

// The first byte of a key of format 4, besides the keys of Store.values. A group is four bytes, big-endian.
const (
	markedSpace   = 'e' //              -> the last lineage whose logs have end markers
	headerSpace   = 'h' // group        -> flush that wrote it, replica.Header
	journalSpace  = 'j' // place        -> for each group, its id and changes
	logSpace      = 'l' // group, seq   -> the changes up to seq
	positionSpace = 'p' //              -> position, whose token is the sum of a number from each commit
	recordSpace   = 'r' // group, slot  -> paxos.Record
	tallySpace    = 't' //              -> the sum of those numbers, from the commits that Pebble really has

	groupKeyLen = 1 + 4
)

func groupOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }

// format4File matches the names of Pebble's files, and of the lists of their blocks.
var format4File = regexp.MustCompile(`^(\d+\.(sst|log|blocks)|(MANIFEST|OPTIONS)-\d+|marker\..*|temporary\..*|LOCK)$`)

// isFormat4 reports whether a database with these files has yet to be converted.
func isFormat4(names []string) bool {
	return !slices.Contains(names, manifestName) && slices.ContainsFunc(names, format4File.MatchString)
}

const format4Prefix = "store-v4-"

// format4Name returns what this node's live database was called in format 4.
func (d *directory) format4Name() string {
	return format4Prefix + strings.TrimPrefix(d.name, "store-v"+strconv.Itoa(FormatVersion)+"-")
}

// convert renames this node's databases of format 4, damaged ones too. The caller holds the directory's lock.
// After a crash, the next call renames the rest.
func (d *directory) convert() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return failstop.ExplainUnreadable(err)
	}
	for _, name := range []string{d.name, d.format4Name()} {
		if slices.Contains(names, name) {
			if err := d.checkRoomToConvert(d.fs.PathJoin(d.path, name)); err != nil {
				return err
			}
			break
		}
	}
	slices.Sort(names)
	for _, name := range names {
		role, old := strings.CutSuffix(name, d.format4Name())
		if !old || !databaseName.MatchString(name) {
			continue
		}
		to := d.fs.PathJoin(d.path, role+d.name)
		if slices.Contains(names, role+d.name) {
			// A backup from before the upgrade was unpacked here. The converted database is the later of the two.
			found, err := d.survey()
			if err != nil {
				return err
			}
			to = d.damaged(found.lastDamaged + 1)
			d.log.Warn("setting aside data of format 4 that lies beside its conversion; remove it", "to", to)
		} else {
			d.log.Info("converting data of format 4; earlier releases can no longer open it", "to", to)
		}
		if err := d.rename(d.fs.PathJoin(d.path, name), to); err != nil {
			return err
		}
	}
	return nil
}

// checkRoomToConvert refuses a database of format 4 unless there is room for a second copy of its tables, uncompressed.
func (d *directory) checkRoomToConvert(path string) error {
	names, err := d.fs.List(path)
	if err != nil || !isFormat4(names) {
		return failstop.ExplainUnreadable(err)
	}
	if err := d.abandonConversion(path); err != nil {
		return err
	}
	var size uint64
	for _, name := range names {
		if failstop.IsTable(name) {
			size += d.uncompressedBytes(d.fs.PathJoin(path, name))
		}
	}
	if err := d.checkRoom(openReserveBytes, size); err != nil {
		return fmt.Errorf("converting data of format 4 needs room for a second copy of it: %w", err)
	}
	return nil
}

// uncompressedBytes returns the size of what one of Pebble's tables holds, or 0 if the table cannot be read. The
// conversion will then meet that failure, and judge it.
func (d *directory) uncompressedBytes(path string) uint64 {
	file, err := d.fs.Open(path)
	if err != nil {
		return 0
	}
	var opened io.Closer = file
	defer func() { _ = opened.Close() }()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0
	}
	opts := &pebble.Options{FS: d.fs, Merger: tallyMerger}
	opts.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, opts.MakeReaderOptions())
	if err != nil {
		return 0
	}
	opened = table
	properties, _ := table.ReadPropertiesBlock(context.Background(), nil)
	return properties.RawKeySize + properties.RawValueSize
}

// abandonConversion deletes the tables of a conversion that has not ended.
func (d *directory) abandonConversion(path string) error {
	names, err := d.fs.List(path)
	if err != nil || !isFormat4(names) {
		return failstop.ExplainUnreadable(err)
	}
	for _, name := range names {
		if runs.IsTable(name) {
			err = cmp.Or(err, d.fs.Remove(d.fs.PathJoin(path, name)))
		}
	}
	return err
}

// removeFormat4 follows the first manifest, and must be durable before the next commit. If that manifest were lost
// while Pebble's files are there, later tables would pass for those of a conversion that has not ended.
func (s *Store) removeFormat4() error {
	names, err := s.fuse.List(s.path)
	names = slices.DeleteFunc(names, func(name string) bool { return !format4File.MatchString(name) })
	for _, name := range names {
		err = cmp.Or(err, s.fuse.Remove(s.fuse.PathJoin(s.path, name)))
	}
	if len(names) == 0 || err != nil {
		return cmp.Or(s.fuse.Err(), err)
	}
	err = failstop.SyncDir(s.fuse, s.path)
	return cmp.Or(s.fuse.Err(), err)
}

// conversion reads a database of format 4 into an empty Store.
type conversion struct {
	*Store
	old *pebble.Batch // Pebble's tables, beneath the commits that were only in the logs
	// last has each group's last change, which says what its records must add up to.
	last map[uint32]format4Change
}

type format4Change struct {
	seq    uint64
	digest iblt.Digest
	count  uint64
}

// loadFormat4 is the second step.
func (s *Store) loadFormat4() error {
	db, err := pebble.Open(s.path, &pebble.Options{
		FS: s.fuse, ReadOnly: true, ErrorIfNotExists: true, DisableWAL: true, Merger: tallyMerger, Logger: pebbleLogger{s.fuse, s.dir.log},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			s.fuse.Blow(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
		}},
	})
	if err != nil {
		return err
	}
	c := conversion{s, db.NewIndexedBatch(), map[uint32]format4Change{}}
	s.converted = true
	for _, step := range []func() error{c.replay, c.readValues, c.readGroups, s.openTables, c.copyRecords, c.check} {
		if err == nil {
			err = cmp.Or(step(), s.fuse.Err())
		}
	}
	return cmp.Or(err, c.old.Close(), db.Close())
}

// each visits the keys that begin with a byte.
func (c *conversion) each(space byte, visit func(key, value []byte) error) error {
	it, err := c.old.NewIter(&pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return cmp.Or(it.Close(), err)
}

// readPosition fails if a commit before the position is missing, as after a cut of Pebble's manifest.
func (c *conversion) readPosition() error {
	var sum tally
	err := cmp.Or(
		c.each(positionSpace, func(_, value []byte) error { return c.position.decode(value) }),
		c.each(tallySpace, func(_, value []byte) error { return sum.MergeNewer(value) }))
	if err == nil && (c.position.Flushes == 0 || uint64(sum) != c.position.token) {
		return fmt.Errorf("%w: commits are missing from its logs or its manifest", ErrDamaged)
	}
	return err
}

func (c *conversion) replay() error {
	if err := c.readPosition(); err != nil {
		return err
	}
	marked := false
	err := c.each(markedSpace, func(_, value []byte) error {
		r := wire.NewReader(value)
		marked = r.Word() == c.position.Lineage
		return r.Finish()
	})
	if err != nil {
		return err
	}
	commits, err := c.laterCommits(marked)
	if err != nil {
		return err
	}
	for _, commit := range commits {
		var batch pebble.Batch
		if err := cmp.Or(batch.SetRepr(commit.batch), c.old.Apply(&batch, nil)); err != nil {
			return err
		}
	}
	return c.readPosition()
}

func (c *conversion) readValues() (err error) {
	for _, prefix := range append(historyKeys[:], inventoryKey, metaPrefix) {
		err = cmp.Or(err, c.each(prefix[0], func(key, value []byte) error {
			c.values[string(key)] = bytes.Clone(value)
			return nil
		}))
	}
	return err
}

func (c *conversion) readGroups() error {
	return cmp.Or(
		c.each(headerSpace, func(key, value []byte) (err error) {
			if len(value) < wordBytes {
				return wire.ErrMalformed
			}
			saved := &c.Group(groupOf(key)).saved
			saved.flush = binary.LittleEndian.Uint64(value)
			saved.Header, err = replica.DecodeHeader(value[wordBytes:])
			return err
		}),
		c.each(logSpace, func(key, value []byte) error { return c.noteChanges(groupOf(key), value) }),
		c.each(journalSpace, func(_, value []byte) (err error) {
			r := wire.NewReader(value)
			for r.Len() > 0 && err == nil {
				err = c.noteChanges(r.Uint32(), r.Bytes())
			}
			return cmp.Or(err, r.Finish())
		}))
}

// noteChanges finds a group's last change. The change log itself starts afresh there.
func (c *conversion) noteChanges(id uint32, encoded []byte) error {
	r, last := wire.NewReader(encoded), c.last[id]
	for r.Len() > 0 {
		if change := (format4Change{r.Uint(), iblt.ReadDigest(&r), r.Uint()}); change.seq > last.seq {
			last = change
		}
		_, _ = r.Bytes(), iblt.ReadDigest(&r) // the slot, and its record's hash
	}
	g := c.Group(id)
	c.last[id], g.head, g.floor = last, point{last.seq, c.position.mark()}, last.seq
	g.young.base, g.older.base = g.head, g.head
	return r.Finish()
}

func (c *conversion) copyRecords() error {
	run := c.tables.NewBaseWriter()
	defer run.Abort()
	var g *Group
	copied, reported := 0, time.Now()
	err := c.each(recordSpace, func(key, value []byte) error {
		if g == nil || g.id != groupOf(key) {
			g = c.Group(groupOf(key))
		}
		// These strings are parts of Pebble's buffers, and none is kept.
		slot, r := key[groupKeyLen:], wire.NewSharingReader(value, textOf(value))
		record := paxos.ReadRecord(&r)
		g.count++
		g.sums.add(textOf(slot), value, traitsOf(&record), iblt.Digest{})
		g.conflicts.set(textOf(slot), record.Conflicted())
		if copied++; copied%4096 == 0 && time.Since(reported) > 10*time.Second {
			c.dir.log.Info("still converting data of format 4", "records", copied)
			reported = time.Now()
		}
		return cmp.Or(r.Finish(), run.Append(g.id, slot, value), c.fuse.Err())
	})
	if err != nil {
		return err
	}
	return c.tables.Ingest(run, func([]byte) error { return c.fuse.Err() })
}

func (c *conversion) check() error {
	for _, g := range c.allGroups() {
		if want := c.last[g.id]; g.count != want.count || g.sums.digest != want.digest {
			return g.unsound(g.count, g.sums.digest, want.count, want.digest)
		}
	}
	return nil
}

// tally adds up the numbers under tallySpace for Pebble.
type tally uint64

var tallyMerger = &pebble.Merger{
	Name: tables.MergerName,
	Merge: func(_, token []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(token)
	},
}

func (t *tally) MergeNewer(token []byte) error {
	if len(token) != wordBytes {
		return wire.ErrMalformed
	}
	*t += tally(binary.LittleEndian.Uint64(token))
	return nil
}

func (t *tally) MergeOlder(token []byte) error { return t.MergeNewer(token) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return wire.AppendWord(nil, uint64(*t)), nil, nil
}

// pebbleLogger passes on what Pebble says.
type pebbleLogger struct {
	fuse *failstop.Fuse
	log  *slog.Logger
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.fuse.Fatalf(format, args...) }
