// Package pebbledb reads the files that Pebble wrote for disk format 4. To import it sets [format4.Pebble].
package pebbledb

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func init() { format4.Pebble = reader{} }

type reader struct{}

func (reader) Open(fuse *failstop.Fuse, path string, log *slog.Logger) (format4.Keys, error) {
	db, err := pebble.Open(path, &pebble.Options{
		FS: pebblefs.For(fuse), ReadOnly: true, ErrorIfNotExists: true, DisableWAL: true, Merger: TallyMerger, Logger: logger{fuse, log},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			fuse.Blow(fmt.Errorf("%w: %s: %w", failstop.ErrDamaged, info.Path, info.Details))
		}},
	})
	if err != nil {
		return nil, err
	}
	return keys{db, db.NewIndexedBatch()}, nil
}

func (reader) UncompressedBytes(disk vfs.FS, path string) uint64 {
	file, err := pebblefs.For(disk).Open(path)
	if err != nil {
		return 0
	}
	var opened io.Closer = file
	defer func() { _ = opened.Close() }()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0
	}
	opts := &pebble.Options{Merger: TallyMerger}
	opts.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, opts.MakeReaderOptions())
	if err != nil {
		return 0
	}
	opened = table
	properties, _ := table.ReadPropertiesBlock(context.Background(), nil)
	return properties.RawKeySize + properties.RawValueSize
}

func (reader) ScanCommit(commit []byte, visit func(key, value []byte)) {
	for writes := batchrepr.Read(commit); ; {
		_, key, value, ok, _ := writes.Next()
		if !ok {
			return
		}
		visit(key, value)
	}
}

type keys struct {
	db  *pebble.DB
	all *pebble.Batch // the tables, beneath the commits that were only in the logs
}

func (k keys) Apply(commit []byte) error {
	var batch pebble.Batch
	return cmp.Or(batch.SetRepr(commit), k.all.Apply(&batch, nil))
}

func (k keys) Each(space byte, visit func(key, value []byte) error) error {
	it, err := k.all.NewIter(&pebble.IterOptions{LowerBound: []byte{space}, UpperBound: []byte{space + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return cmp.Or(it.Close(), err)
}

func (k keys) Close() error { return cmp.Or(k.all.Close(), k.db.Close()) }

// tally adds up the numbers under format4.TallySpace for Pebble.
type tally uint64

// TallyMerger is the merger that the tables name.
var TallyMerger = &pebble.Merger{
	Name: "verdict.tally",
	Merge: func(_, token []byte) (pebble.ValueMerger, error) {
		sum := new(tally)
		return sum, sum.MergeNewer(token)
	},
}

func (t *tally) MergeNewer(token []byte) error {
	if len(token) != codec.WordBytes {
		return wire.ErrMalformed
	}
	*t += tally(binary.LittleEndian.Uint64(token))
	return nil
}

func (t *tally) MergeOlder(token []byte) error { return t.MergeNewer(token) }

func (t *tally) Finish(bool) ([]byte, io.Closer, error) {
	return wire.AppendWord(nil, uint64(*t)), nil, nil
}

// logger passes on what Pebble says.
type logger struct {
	fuse *failstop.Fuse
	log  *slog.Logger
}

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

// Fatalf is called for a broken invariant. Pebble then expects the process to end: if the call
// returned, Pebble might hang or loop with its locks held. So Fatalf notes the damage for the next start, and exits.
//
// It returns only if the fuse had blown already, since the store is then being closed, and neither writes nor believes
// anything. For example, Pebble reports a table of the wrong size as a background error, and then again here.
func (l logger) Fatalf(format string, args ...any) {
	if l.fuse.Err() != nil {
		return
	}
	l.fuse.Blow(fmt.Errorf("%w: %s", failstop.ErrDamaged, fmt.Sprintf(format, args...)))
	pebble.DefaultLogger.Fatalf("%v; start the node again", l.fuse.Err())
}
