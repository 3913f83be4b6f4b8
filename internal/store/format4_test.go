package store_test

import (
	"archive/zip"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// recordedNode returns a stopped node with the files that a release left when it was killed.
func recordedNode(t *testing.T, release string) *node {
	files, err := zip.OpenReader("../../test/upgrade/testdata/" + release + "/killed.zip")
	must(t, err)
	defer func() { must(t, files.Close()) }()
	names, err := fs.Glob(files, "a/data/store-v4-*/*")
	must(t, err)
	n := newNodeIn(t, t.TempDir())
	_, err = hex.Decode(n.opts.Cluster[:], []byte(strings.Split(names[0], "-")[2]))
	must(t, err)
	must(t, store.MakeDir(n.disk, dataDir+"/"+path.Base(path.Dir(names[0]))))
	for _, name := range names {
		b, err := fs.ReadFile(files, name)
		must(t, err)
		n.writeFile(dataDir+strings.TrimPrefix(name, "a/data"), b)
	}
	return n
}

// contents returns every header and record.
func (n *node) contents() (all []string) {
	for _, id := range n.Groups() {
		header, _ := n.Group(id).Saved()
		all = append(all, fmt.Sprint(id, header))
		must(n.t, n.Group(id).Scan("", "", func(e replica.Entry) bool { all = append(all, fmt.Sprint(e)); return true }))
	}
	return all
}

func TestAConversionSurvivesAKillOrALossOfPowerAtEachOfItsWrites(t *testing.T) {
	heavy.Skip(t)
	for _, release := range []string{"21d62ee", "d01b7dfa"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			n := recordedNode(t, release)
			old := n.backup()
			want := n.open().contents()
			if len(want) <= len(n.Groups()) || n.HasDamagedFiles() {
				t.Fatalf("the store holds only %q", want)
			}
			for nth, cut := int32(1), true; cut; nth++ {
				for _, kept := range []int{0, 50, 100} {
					var writes atomic.Int32
					n.opts.CounterDir = t.TempDir()
					cut = n.swap(old).inject(func(op errorfs.Op) error {
						if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) >= nth {
							return syscall.EROFS
						}
						return nil
					}).tryOpen() != nil
					n.wrap = nil
					n.swap(n.disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(uint64(nth), 0))}))
					if names, _ := n.disk.List(dataDir); len(slices.DeleteFunc(names, func(name string) bool { return name == "verdict.lock" })) == 2 {
						// This disk can keep half of a rename. The old name would be set aside, as a backup is.
						must(t, n.disk.RemoveAll(dataDir+"/"+min(names[0], names[1])))
					}
					if got := n.open().contents(); !slices.Equal(got, want) || n.HasDamagedFiles() {
						t.Fatalf("cut at write %d, with %d%% of the unsynced data kept, it holds %d of %d, in %q", nth, kept, len(got), len(want), n.files(dataDir))
					}
					must(t, n.Scrub(t.Context(), 0))
					if left := strings.Join(n.files(dataDir), " "); strings.Count(left, ".sst") != 1 || strings.Contains(left, "marker.") {
						t.Fatalf("cut at write %d, it has left %s", nth, left)
					}
				}
			}
		})
	}
}

func TestAConversionWithoutRoomChangesNothing(t *testing.T) {
	var free atomic.Uint64
	free.Store(32<<20 + 1000) // enough for any other start
	n := recordedNode(t, "d01b7dfa")
	n.wrap = func(fs vfs.FS) vfs.FS { return roomFS{fs, &free} }
	before := n.files(dataDir)
	if err := n.tryOpen(); !errors.Is(err, store.ErrFull) || !strings.Contains(err.Error(), "second copy") {
		t.Fatalf("Open: %v", err)
	}
	if after := n.files(dataDir); !slices.Equal(after, append(before, dataDir+"/verdict.lock")) {
		t.Errorf("the files were %q, and are %q", before, after)
	}
	free.Store(1 << 30)
	n.open()
}

func TestAConversionAsksForTheRoomThatCompressedRecordsWillTake(t *testing.T) {
	var free atomic.Uint64
	free.Store(32<<20 + 500<<10)
	n := newNode(t)
	for i := range 20 {
		e := decision(i)
		e.Record.Proposal.Value = strings.Repeat("v", 64<<10)
		n.merge(0, e)
	}
	must(t, n.CloseAsFormat4(true))
	n.wrap = func(fs vfs.FS) vfs.FS { return roomFS{fs, &free} }
	if err := n.tryOpen(); !errors.Is(err, store.ErrFull) {
		t.Fatalf("Open: %v", err)
	}
}

func TestAConversionIndexesTheUndecidedSlotsAndTheConflicts(t *testing.T) {
	n, held := workingNode(t), records{}
	rival := decision(3)
	rival.Record.Proposal.Value = "rival"
	n.merge(0, rival, voteFor(10, 1))
	n.decide(11, 1000)
	for i := range 1000 {
		held[decision(i).Slot] = n.record(0, decision(i).Slot)
	}
	must(t, n.CloseAsFormat4(true))
	for range 2 {
		n.crash().open().expectEvidence(0, replica.Current)
		n.expectHolds(0, held)
	}
}
