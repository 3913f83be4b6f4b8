package store_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
)

// filledBy is a disk that has no room while one file exists.
type filledBy struct {
	vfs.FS
	path string
}

func (d filledBy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, err := d.Stat(d.path); err == nil {
		return vfs.DiskUsage{TotalBytes: 10 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 10 << 30}, nil
}

func TestAFullNodeDeletesItsStrayTablesAndStarts(t *testing.T) {
	n, other := newNode(t), newNode(t)
	other.decide(0, 100)
	must(t, other.FlushTables())
	n.join(0)
	n.crash()
	table := other.largest(".sst")
	stray := n.disk.PathJoin(n.disk.PathDir(n.largest("MANIFEST")), n.disk.PathBase(table))
	n.writeFile(stray, other.readFile(table))
	n.wrap = func(disk vfs.FS) vfs.FS { return filledBy{disk, stray} }
	if n.open().evidence(0) != replica.Current {
		t.Error("the disk is no longer current")
	}
	if _, err := n.disk.Stat(stray); err == nil {
		t.Error("the start has kept the stray table")
	}
}

func TestAStartThatFindsNoRoomDeletesNothingThatIsNeeded(t *testing.T) {
	n := newNode(t)
	n.join(0)
	n.decide(0, 100)
	must(t, n.FlushTables())
	n.crash()
	table := n.largest(".sst")
	n.wrap = func(disk vfs.FS) vfs.FS { return filledBy{disk, table} }
	if err := n.tryOpen(); !errors.Is(err, store.ErrFull) {
		t.Fatalf("a start on a full disk gives %v", err)
	}
	n.wrap = nil
	if n.open().evidence(0) != replica.Current || n.Group(0).Count() != 100 {
		t.Errorf("the disk is %v, with %d of 100 records", n.evidence(0), n.Group(0).Count())
	}
}

func TestAStoreThatIsBehindKeepsTheTablesThatItsManifestLacks(t *testing.T) {
	for _, full := range []bool{false, true} {
		n := newNode(t)
		n.join(0)
		old := n.backup()
		n.decide(0, 100)
		must(t, n.FlushTables())
		table := n.largest(".sst")
		content := n.readFile(table)
		if n.swap(old).writeFile(table, content); full {
			n.wrap = func(disk vfs.FS) vfs.FS { return filledBy{disk, table} }
		}
		n.open().crash().open().salvage().expectDecided(0, 100)
	}
}
