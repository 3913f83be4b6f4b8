package store

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/format4/pebbledb"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// CloseAsFormat4 leaves what the store holds as an earlier release would have, if that was killed. Without an identity
// it leaves no identity file and no record of one, like release 0.1.0. For those releases' own files, see test/upgrade.
func (s *Store) CloseAsFormat4(identity bool) error {
	disk := s.dir.FS
	db, err := pebble.Open(s.path, &pebble.Options{
		FS: pebblefs.For(disk), FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true, MemTableSize: 64 << 20,
		Merger: pebbledb.TallyMerger, Logger: quietLogger{pebble.DefaultLogger}, TargetFileSizes: [7]int64{16 << 20},
	})
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	set := func(key string, value []byte) { err = errors.Join(err, batch.Set([]byte(key), value, nil)) }
	for _, g := range s.allGroups() {
		id := string(binary.BigEndian.AppendUint32(nil, g.id))
		if g.saved.flush != 0 {
			set(string(format4.HeaderSpace)+id, g.saved.Append(wire.AppendWord(nil, g.saved.flush)))
		}
		failure := g.iterate("", func(r *records) error {
			for r.Next() {
				set(string(format4.RecordSpace)+id+string(r.Slot()), r.Value())
			}
			last := wire.AppendUint(r.digest.Append(wire.AppendUint(nil, r.head.Seq)), r.count)
			set(string(format4.LogSpace)+id, r.digest.Append(wire.AppendString(last, "")))
			return nil
		})
		err = errors.Join(err, failure)
	}
	s.identity.Close()
	s.identity = evidence.NewIdentity(disk, s.fuse, s.path, wal.Names, currentBoot(), s.dir.Log) // which knows of no file to rename
	err = errors.Join(err, s.Close())

	names, failure := disk.List(s.path)
	s.values[inventoryKey] = nil
	for _, name := range names {
		if path := disk.PathJoin(s.path, name); name == datadir.ManifestName || runs.IsTable(name) || strings.HasSuffix(name, changelog.Suffix) ||
			!identity && strings.HasPrefix(name, "SEAL-") {
			err = errors.Join(err, disk.Remove(path))
		} else {
			s.values[inventoryKey] = wire.AppendWord(s.values[inventoryKey], uint64(evidence.Identify(disk, path)))
		}
	}
	for key, value := range s.values {
		if identity || key != metaKey(identityKey) {
			set(key, value)
		}
	}
	set(string(format4.PositionSpace), s.position.Append(nil))
	set(string(format4.TallySpace), wire.AppendWord(nil, s.position.Token))
	return errors.Join(err, failure, batch.Commit(pebble.NoSync), db.Flush(), db.Close(), writeBlockLists(disk, s.path), vfs.SyncDir(disk, s.path),
		s.dir.Rename(s.path, disk.PathJoin(s.dir.Path, s.dir.NameIn(4))))
}

// quietLogger passes on only what goes wrong.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// writeBlockLists puts a list of its blocks beside each table.
func writeBlockLists(disk vfs.FS, dir string) error {
	names, err := disk.List(dir)
	for _, name := range names {
		if failstop.IsTable(name) {
			err = errors.Join(err, writeBlockList(disk, disk.PathJoin(dir, name)))
		}
	}
	return err
}

func writeBlockList(disk vfs.FS, path string) error {
	content, unread := failstop.ReadFile(disk, path)
	opts := &pebble.Options{Merger: pebbledb.TallyMerger}
	opts.EnsureDefaults()
	table, err := sstable.NewMemReader(content, opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(unread, err)
	}
	blocks, unread := pebbledb.DataBlocks(table)
	var list []byte
	for _, b := range append(blocks, block.Handle{}) {
		list = wire.AppendWord(wire.AppendWord(list, b.Offset), b.Length)
		list = wire.AppendWord(list, xxhash.Sum64(list[len(list)-2*8:]))
	}
	file, err := disk.Create(datadir.BlockListOf(path))
	if err == nil {
		_, err = file.Write(list)
		err = errors.Join(err, file.Close())
	}
	return errors.Join(unread, err, table.Close())
}

// ScanTable visits what a salvage reads of a table of format 4.
var ScanTable = format4.Pebble.ScanTable

// BlockListOf returns the path of such a table's list of blocks.
var BlockListOf = datadir.BlockListOf
