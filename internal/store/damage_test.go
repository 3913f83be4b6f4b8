package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
)

const agedSlots = 1200

// damageSamples is how many cuts, and how many flips, are tried in each file.
var damageSamples = 12

// agedNode has lost power with a third of its records in each of two tables,
// and the rest in its log.
func agedNode(t *testing.T) *node {
	n := newNode(t)
	n.join(0)
	for i := 0; i < agedSlots; i += 20 {
		if i == agedSlots/3 || i == 2*agedSlots/3 {
			must(t, n.FlushTables())
		}
		n.decide(i, i+20)
	}
	return n.crash()
}

// largest returns the largest file whose name contains kind.
func (n *node) largest(kind string) string {
	paths := slices.DeleteFunc(n.files(dataDir), func(p string) bool { return !strings.Contains(path.Base(p), kind) })
	return slices.MaxFunc(paths, func(a, b string) int { return len(n.readFile(a)) - len(n.readFile(b)) })
}

func (n *node) logs() []string {
	return slices.DeleteFunc(n.files(dataDir), func(p string) bool { return !strings.HasSuffix(p, ".log") })
}

// logInUse returns the log that holds an aged node's last commit.
func (n *node) logInUse() string {
	logs, last := n.logs(), []byte(decision(agedSlots-1).Slot)
	return logs[slices.IndexFunc(logs, func(p string) bool { return bytes.Contains(n.readFile(p), last) })]
}

func (n *node) flip(path string, offset int, bit uint) {
	b := n.readFile(path)
	b[offset] ^= 1 << bit
	n.writeFile(path, b)
}

// expectKeptAside fails unless a file with these contents has been set aside.
func (n *node) expectKeptAside(contents []byte) {
	n.t.Helper()
	for _, path := range n.files(dataDir) {
		if strings.Contains(path, "/damaged-") && bytes.Equal(n.readFile(path), contents) {
			return
		}
	}
	n.t.Fatalf("the damaged file is gone from %v", n.files(dataDir))
}

// salvage stores what can be read from the files that were set aside.
func (n *node) salvage() *node {
	n.t.Helper()
	must(n.t, n.trySalvage())
	return n
}

func (n *node) trySalvage() error {
	return n.Salvage(func(group uint32, entries []replica.Entry) error {
		records := map[string]paxos.Record{}
		for _, e := range entries {
			records[e.Slot] = records[e.Slot].Merge(e.Record)
		}
		entries = nil
		for slot, record := range records {
			entries = append(entries, replica.Entry{Slot: slot, Record: record})
		}
		n.merge(group, entries...)
		return nil
	})
}

// audit reads every slot, and returns how many are missing.
func (n *node) audit() (missing int, err error) {
	g := n.Group(0)
	for i := 0; i < agedSlots && err == nil; i++ {
		var got paxos.Record
		if got, err = g.Record(decision(i).Slot); err == nil && got == (paxos.Record{}) {
			missing++
		} else if err == nil && got != decision(i).Record {
			n.t.Fatalf("%s holds %+v", decision(i).Slot, got)
		}
	}
	return missing, err
}

// spoilt calls try for each of many ways to spoil each file of an aged node.
func spoilt(t *testing.T, try func(t *testing.T, n *node)) {
	aged, samples := agedNode(t), damageSamples
	if testing.Short() {
		samples = 2
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for _, file := range aged.files(dataDir) {
		whole := aged.readFile(file)
		ways := map[string]func(*node){"deleted": func(n *node) { must(n.t, n.disk.Remove(file)) }}
		for i := 0; i < min(len(whole), samples); i++ {
			cut, offset, bit := i*len(whole)/min(len(whole), samples), rng.IntN(len(whole)), rng.UintN(8)
			ways[fmt.Sprint("cut to ", cut)] = func(n *node) { n.writeFile(file, whole[:cut]) }
			ways[fmt.Sprint("flipped at ", offset, ".", bit)] = func(n *node) { n.flip(file, offset, bit) }
		}
		for way, spoil := range ways {
			t.Run(path.Base(file)+" "+way, func(t *testing.T) {
				t.Parallel()
				n := newNodeIn(t, t.TempDir()).swap(aged.disk)
				must(t, os.CopyFS(n.opts.CounterDir, os.DirFS(aged.opts.CounterDir)))
				spoil(n)
				try(t, n)
			})
		}
	}
}

func TestADamagedStoreNeverPassesForCurrentWithRecordsMissing(t *testing.T) {
	heavy.Skip(t)
	spoilt(t, func(t *testing.T, n *node) {
		missing, err := n.open().audit()
		if err == nil && missing > 0 {
			n.expectEvidence(0, replica.Behind)
		}
		if err == nil {
			err = n.Scrub(t.Context(), 0)
		}
		if errors.Is(err, store.ErrDamaged) {
			n.crash().open().expectEvidence(0, replica.Behind)
			_, err = n.salvage().audit()
		}
		must(t, err)
		n.decide(agedSlots, agedSlots+1)
		must(t, n.Scrub(t.Context(), 0))
	})
}

func TestAManifestThatLosesTablesIsNoticedWithoutACounter(t *testing.T) {
	heavy.Skip(t)
	aged := agedNode(t)
	// A log that waits to be overwritten would make up for the table that it became.
	for _, log := range aged.logs() {
		if log != aged.logInUse() {
			aged.writeFile(log, nil)
		}
	}
	manifest := aged.largest("MANIFEST")
	whole := aged.readFile(manifest)
	for cut, step := 0, 13; cut < len(whole); cut += step {
		if !heavy.On {
			step = max(step, (cut-400)/4) // most of it is a sketch
		}
		n := newNodeIn(t, t.TempDir()).swap(aged.disk)
		n.writeFile(manifest, whole[:cut])

		n.open().expectEvidence(0, replica.Behind)
		n.expectKeptAside(aged.readFile(aged.largest(".sst")))
		n.salvage().expectDecided(0, agedSlots)
		n.stop()
	}
}

func TestALogThatEndsEarlyIsKept(t *testing.T) {
	n := agedNode(t)
	log := n.logInUse()
	cut := n.readFile(log)[:1000]
	n.writeFile(log, cut)

	n.open().expectEvidence(0, replica.Behind)
	n.expectKeptAside(cut)
}

func TestRotInTheMiddleOfALogIsNoticedWithoutACounterAndCostsOneCommit(t *testing.T) {
	aged := agedNode(t)
	log := aged.logInUse()
	n := newNodeIn(t, t.TempDir()).swap(aged.disk)
	n.flip(log, bytes.Index(n.readFile(log), []byte(decision(agedSlots-100).Slot)), 0)

	n.open().expectEvidence(0, replica.Behind)
	if missing, err := n.salvage().audit(); err != nil || missing != 20 {
		t.Errorf("%d records are missing (%v)", missing, err)
	}
}

func TestRotInTheFirstWordOfALogCostsOneCommitToo(t *testing.T) {
	n := workingNode(t).crash().open()
	for i := 10; i < 20; i++ {
		n.decide(i, i+1)
	}
	n.crash()
	for _, log := range n.logs() {
		if len(n.readFile(log)) > 0 {
			n.flip(log, 0, 0)
		}
	}

	n.open().expectEvidence(0, replica.Behind)
	n.salvage().expectDecided(11, 20)
}

func TestScrubFindsRotThatTheCacheHides(t *testing.T) {
	n := newNode(t)
	n.join(0)
	n.decide(0, agedSlots)
	must(t, n.FlushTables())
	n.expectDecided(0, agedSlots)
	table := n.largest(".sst")
	n.flip(table, len(n.readFile(table))*3/4, 0)
	rotten := n.readFile(table)
	n.expectDecided(0, agedSlots)

	if err := n.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("Scrub: %v", err)
	}
	if err := <-n.Failed(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("Failed: %v", err)
	}
	if err := n.tryDecide(agedSlots, agedSlots+1); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("Commit: %v", err)
	}

	n.crash().open().expectEvidence(0, replica.Behind)
	n.expectKeptAside(rotten)
	if missing, err := n.salvage().audit(); err != nil || missing > agedSlots/5 {
		t.Errorf("one bad block cost %d records (%v)", missing, err)
	}
	if header, _ := n.Group(0).Saved(); header != (replica.Header{}) {
		t.Errorf("the header, with its cursors, was salvaged: %+v", header)
	}
}

func TestRecordsThatContradictTheirDigestAreNotSalvaged(t *testing.T) {
	n := newNode(t)
	n.merge(1, decision(1))
	n.decide(0, 10)
	n.decide(9, 10) // claims to replace nothing, so the digest counts it twice

	if err := n.Scrub(t.Context(), 0); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("Scrub: %v", err)
	}
	n.crash().open().salvage()
	if bad, good := n.Group(0).Count(), n.Group(1).Count(); bad != 0 || good != 1 {
		t.Errorf("salvaged %d records of the unsound group and %d of the other", bad, good)
	}
}

func TestCloseEndsASlowScrub(t *testing.T) {
	n := agedNode(t).open()
	ended := make(chan error)
	go func() { ended <- n.Scrub(t.Context(), 1) }()
	n.decide(agedSlots, agedSlots+1)
	n.stop()
	if err := <-ended; !errors.Is(err, store.ErrClosed) {
		t.Errorf("Scrub: %v", err)
	}
}
