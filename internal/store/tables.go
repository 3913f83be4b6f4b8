package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's tables as plain files, for those who flush, warm, scrub or salvage them.

// tables returns the paths of the live tables.
func (s *Store) tables() (paths []string, err error) {
	levels, err := s.db.SSTables()
	for _, level := range levels {
		for _, table := range level {
			paths = append(paths, s.pathOf(table))
		}
	}
	return paths, err
}

func (s *Store) pathOf(table pebble.SSTableInfo) string {
	return s.dir.fs.PathJoin(s.path, table.BackingSSTNum.String()+".sst")
}

// readTable opens a table file apart from the database and its cache.
func (s *Store) readTable(path string, pace func(bytes int) bool, read func(*sstable.Reader) error) error {
	file, err := s.dir.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{file, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, pebbleOptions(s.fuse, s.dir.log).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(table), table.Close())
}

// pacedFile is read with pauses. At one go, a large table would take a core for a tenth of a second.
type pacedFile struct {
	vfs.File
	pace func(bytes int) bool
}

func (f pacedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.pace(len(b)) // once that says to stop, the rest of the table is read without a pause
	return f.File.ReadAt(b, offset)
}
