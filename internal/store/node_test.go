package store_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// failer is what testing.T and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// node is a store on a disk in memory that a test can crash, copy and spoil.
type node struct {
	*store.Store
	t    failer
	disk *pebblefs.Mem
	wrap func(vfs.FS) vfs.FS // puts faults between the store and the disk
	opts store.Options
}

const dataDir = "/var/data"

func newNode(t *testing.T) *node { return newNodeIn(t, t.TempDir()).open() }

func newNodeIn(t failer, counterDir string) *node {
	n := &node{t: t, disk: pebblefs.NewCrashableMem(), opts: store.Options{
		Dir: dataDir, Cluster: [16]byte{1}, Node: 1, NodeName: "a",
		CounterDir: counterDir, Logger: slog.New(slog.DiscardHandler),
	}}
	t.Cleanup(func() {
		n.stop()
		*n = node{} // a parent keeps its subtests' clean-ups, and thousands of stores would fill the memory
	})
	return n
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func (n *node) tryOpen() (err error) {
	n.opts.FS = n.disk
	if n.wrap != nil {
		n.opts.FS = n.wrap(n.disk)
	}
	n.Store, err = store.Open(n.opts)
	return err
}

func (n *node) open() *node {
	n.t.Helper()
	must(n.t, n.tryOpen())
	return n
}

func (n *node) stop() {
	n.t.Helper()
	if n.Store != nil {
		must(n.t, n.Close())
	}
}

// backup returns what a power loss would leave of the disk now.
func (n *node) backup() *pebblefs.Mem { return n.disk.CrashClone(pebblefs.Crash{}) }

// swap stops the node and gives it a copy of disk.
func (n *node) swap(disk *pebblefs.Mem) *node {
	n.t.Helper()
	n.stop()
	n.disk = disk.CrashClone(pebblefs.Crash{})
	return n
}

func (n *node) crash() *node { return n.swap(n.backup()) }

func (n *node) record(group uint32, slot string) paxos.Record {
	n.t.Helper()
	r, err := n.Group(group).Record(slot)
	must(n.t, err)
	return r
}

// merging returns the update with which a replica would take in entries.
func merging(g *store.Group, entries []replica.Entry) (store.Update, error) {
	u := store.Update{Group: g}
	for _, e := range entries {
		was, err := g.Record(e.Slot)
		if err != nil {
			return u, err
		}
		u.Batch.Writes = append(u.Batch.Writes, replica.Write{Slot: e.Slot, Was: was, Now: was.Merge(e.Record)})
	}
	return u, nil
}

func (n *node) merge(group uint32, entries ...replica.Entry) {
	n.t.Helper()
	update, err := merging(n.Group(group), entries)
	must(n.t, err)
	must(n.t, n.Commit([]store.Update{update}))
}

// decision is the i-th slot of a test, with its record.
func decision(i int) replica.Entry {
	return replica.Entry{
		Slot:   fmt.Sprintf("orders/%06d", i),
		Record: paxos.Decision(paxos.Proposal{Key: fmt.Sprint("key", i), Value: fmt.Sprint("value", i)}),
	}
}

// tryDecide commits the new slots from from up to to in group 0.
func (n *node) tryDecide(from, to int) error {
	var batch replica.Batch
	for i := from; i < to; i++ {
		e := decision(i)
		batch.Writes = append(batch.Writes, replica.Write{Slot: e.Slot, Now: e.Record})
	}
	return n.Commit([]store.Update{{Group: n.Group(0), Batch: batch}})
}

func (n *node) decide(from, to int) {
	n.t.Helper()
	must(n.t, n.tryDecide(from, to))
}

func (n *node) expectDecided(from, to int) {
	n.t.Helper()
	for i := from; i < to; i++ {
		if e := decision(i); n.record(0, e.Slot) != e.Record {
			n.t.Fatalf("%s holds %+v, want %+v", e.Slot, n.record(0, e.Slot), e.Record)
		}
	}
}

// join commits a header, as a replica does when it has taken note of the evidence.
func (n *node) join(group uint32) {
	n.t.Helper()
	must(n.t, n.Commit([]store.Update{{Group: n.Group(group), Batch: replica.Batch{Header: &replica.Header{Joined: true}}}}))
}

func (n *node) evidence(group uint32) replica.Standing {
	n.t.Helper()
	_, evidence := n.Group(group).Saved()
	return evidence
}

func (n *node) expectEvidence(group uint32, want replica.Standing) {
	n.t.Helper()
	if got := n.evidence(group); got != want {
		n.t.Fatalf("group %d is %v, want %v", group, got, want)
	}
}

// files returns the paths of all files under dir, in order.
func (n *node) files(dir string) (paths []string) {
	n.t.Helper()
	names, err := n.disk.List(dir)
	must(n.t, err)
	slices.Sort(names)
	for _, name := range names {
		path := n.disk.PathJoin(dir, name)
		info, err := n.disk.Stat(path)
		must(n.t, err)
		if info.IsDir() {
			paths = append(paths, n.files(path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func (n *node) readFile(path string) []byte {
	n.t.Helper()
	f, err := n.disk.Open(path)
	must(n.t, err)
	defer f.Close()
	b, err := io.ReadAll(f)
	must(n.t, err)
	return b
}

func (n *node) writeFile(path string, b []byte) {
	n.t.Helper()
	must(n.t, n.disk.MkdirAll(n.disk.PathDir(path), 0o700))
	f, err := n.disk.Create(path)
	must(n.t, err)
	_, err = f.Write(slices.Clone(b))
	must(n.t, err)
	must(n.t, f.Sync())
	must(n.t, f.Close())
	dir, err := n.disk.OpenDir(n.disk.PathDir(path))
	must(n.t, err)
	must(n.t, errors.Join(dir.Sync(), dir.Close()))
}
