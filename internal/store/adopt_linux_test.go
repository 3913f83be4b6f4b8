package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// These use the real file system, since the one in memory has no inodes and no links.

// realNode is stopped, and has tables in dir.
func realNode(t *testing.T, dir string) *node {
	n := newNodeIn(t, t.TempDir())
	n.opts.Dir, n.wrap = dir, func(vfs.FS) vfs.FS { return vfs.Default }
	n.open()
	for i := range 3 {
		must(t, n.FlushTables())
		n.decide(i, i+1)
	}
	n.stop()
	return n
}

// restart starts and stops the node, and returns those of paths that it flushed.
func (n *node) restart(paths []string) (flushed []string) {
	var mu sync.Mutex
	n.wrap = func(vfs.FS) vfs.FS {
		return pebblefs.Inject(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			path := op.Path
			if dir, err := os.Readlink(filepath.Dir(path)); err == nil && strings.HasPrefix(path, "/proc/") { // see package pinned
				path = filepath.Join(dir, filepath.Base(path))
			}
			if isSync(op) && slices.Contains(paths, path) {
				flushed = append(flushed, path)
			}
			return nil
		}))
	}
	n.open().join(0)
	n.stop()
	slices.Sort(flushed)
	return slices.Compact(flushed)
}

func tablesIn(t *testing.T, dir string) []string {
	tables, err := filepath.Glob(filepath.Join(dir, "*", "*.sst"))
	if err != nil || len(tables) < 3 {
		t.Fatalf("the tables are %v (%v)", tables, err)
	}
	return tables
}

func TestAStartFlushesOnlyTheTablesThatSomeoneElseWrote(t *testing.T) {
	dir := t.TempDir()
	n := realNode(t, dir)
	tables := tablesIn(t, dir)
	tables = tables[:len(tables)-1] // Close wrote the last, and no commit has followed to list it
	if flushed := n.restart(tables); len(flushed) > 0 {
		t.Errorf("flushed its own %v", flushed)
	}

	// This is how rsync -a replaces a file.
	table := tables[0]
	info, err := os.Stat(table)
	must(t, err)
	must(t, vfs.Copy(vfs.Default, table, table+".new"))
	must(t, os.Chtimes(table+".new", info.ModTime(), info.ModTime()))
	must(t, os.Rename(table+".new", table))
	if flushed := n.restart(tables); !slices.Equal(flushed, []string{table}) {
		t.Errorf("flushed %v, want %s", flushed, table)
	}
	if flushed := n.restart(tables); len(flushed) > 0 {
		t.Errorf("flushed %v again", flushed)
	}
}

func TestTheInventoryOfACopyVouchesForNothing(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	n := realNode(t, dir)
	n.restart(nil)
	must(t, os.CopyFS(copied, os.DirFS(dir)))

	n.opts.Dir = copied
	tables := tablesIn(t, copied)
	if flushed := n.restart(tables); !slices.Equal(flushed, tables) {
		t.Errorf("flushed %v of %v", flushed, tables)
	}
}

func TestTheWayToAMovedDirectoryIsFlushedThroughEachLink(t *testing.T) {
	base, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	in := func(path string) string { return filepath.Join(base, path) }
	n := realNode(t, in("data"))
	way := []string{base, in("links"), in("mnt"), in("mnt/disk")}
	for _, dir := range way {
		must(t, os.MkdirAll(dir, 0o700))
	}
	must(t, os.Rename(in("data"), in("mnt/disk/data")))
	must(t, os.Symlink("../mnt/disk/data", in("links/data")))
	must(t, os.Symlink(in("links/data"), in("data")))

	// The last change to base may be within the tick of the one before, and so is not asked for.
	if flushed := n.restart(way[1:]); !slices.Equal(flushed, way[1:]) {
		t.Errorf("flushed %v of %v", flushed, way[1:])
	}
}
