//go:build known

package store_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store"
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

func TestKnownIssueStrayTablesKeepAFullNodeFromStarting(t *testing.T) {
	n, other := newNode(t), newNode(t)
	other.decide(0, 100)
	must(t, other.FlushTables())
	n.join(0)
	n.crash()
	table := other.largest(".sst")
	stray := n.disk.PathJoin(n.disk.PathDir(n.largest("MANIFEST")), n.disk.PathBase(table))
	n.writeFile(stray, other.readFile(table))
	n.wrap = func(disk vfs.FS) vfs.FS { return filledBy{disk, stray} }
	broken := n.tryOpen()
	if broken != nil {
		if !errors.Is(broken, store.ErrFull) {
			t.Fatal(broken)
		}
		n.wrap = nil
		n.open()
	}
	if _, err := n.disk.Stat(stray); err == nil {
		t.Error("a start with room has kept the stray table")
	}
	known.Issue(t, broken)
}

func TestKnownIssueASalvageLosesADecisionWhoseVoteIsDamaged(t *testing.T) {
	var broken error
	if record, _ := salvageAMark(t, "the vote"); !record.Decided {
		broken = errors.New("the commit of a decision is whole, and the salvage did not find the decision")
	}
	known.Issue(t, broken)
}
