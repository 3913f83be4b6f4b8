//go:build known

package store_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/known"
)

// A table holds records of every group, and is written again before it is deleted. Here one table is the whole store.
func TestKnownIssueADiscardNeedsRoomToMakeRoom(t *testing.T) {
	const groups, groupBytes = 4, 1 << 20
	var limit atomic.Int64
	var refused atomic.Bool
	n := newNodeIn(t, t.TempDir())
	used := func(dir string) (bytes int64) {
		names, _ := n.disk.List(dir)
		for _, name := range names {
			if info, err := n.disk.Stat(n.disk.PathJoin(dir, name)); err == nil && strings.HasSuffix(name, ".sst") {
				bytes += info.Size()
			}
		}
		return bytes
	}
	n.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && limit.Load() > 0 && used(n.disk.PathDir(op.Path)) > limit.Load() {
			refused.Store(true)
			return syscall.ENOSPC
		}
		return nil
	}).open()
	for group := range uint32(groups) {
		n.join(group)
		for i := range groupBytes / 4096 {
			n.merge(group, replica.Entry{Slot: fmt.Sprint(i), Record: paxos.Decision(paxos.Proposal{Key: "k", Value: noise(4096)})})
		}
	}
	must(t, n.FlushTables())
	before := n.TableBytes()
	limit.Store(before + groupBytes)

	must(t, n.Group(0).Discard())
	var broken error
	for end := time.Now().Add(time.Minute); broken == nil && n.TableBytes() > before-groupBytes/2; time.Sleep(time.Millisecond) {
		if refused.Load() {
			broken = errors.New("discarding a quarter of the records, with as much room to spare, filled the disk and freed nothing")
		} else if time.Now().After(end) {
			t.Fatal("the discard neither freed room nor filled the disk")
		}
	}
	known.Issue(t, broken)
}
