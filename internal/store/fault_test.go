package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// inject has each operation on the disk ask fault first, from the next Open.
func (n *node) inject(fault func(errorfs.Op) error) *node {
	n.wrap = func(fs vfs.FS) vfs.FS { return pebblefs.Inject(fs, errorfs.InjectorFunc(fault)) }
	return n
}

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

func TestAFailedSyncIsReportedAndNeverRetried(t *testing.T) {
	var failing atomic.Bool
	var attempts atomic.Int32
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if failing.Load() && isSync(op) && attempts.Add(1) == 1 {
			return syscall.EIO // a second sync would succeed, as it does on Linux
		}
		return nil
	}).open()
	n.join(0)
	n.decide(0, 1)
	failing.Store(true)

	for range 2 {
		if err := n.tryDecide(1, 2); !errors.Is(err, syscall.EIO) {
			t.Errorf("Commit: %v", err)
		}
	}
	if record, err := n.Group(0).Record(decision(1).Slot); err == nil {
		t.Errorf("read %+v, which was never synced", record)
	}
	if err := <-n.Failed(); !errors.Is(err, syscall.EIO) {
		t.Errorf("Failed: %v", err)
	}
	n.stop()
	if attempts.Load() != 1 {
		t.Errorf("%d syncs were tried", attempts.Load())
	}
	n.crash().open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 1)
}

// Each run fails one write of a run that has ten checkpoints and a merge, and then cuts the power.
func TestNoSingleFailedWriteLosesACommitOrEndsTheProcess(t *testing.T) {
	heavy.Skip(t)
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(failure.Error(), func(t *testing.T) {
			t.Parallel()
			step := int32(1)
			if testing.Short() {
				step = 7
			}
			for nth, reached := int32(1), true; reached; nth += step {
				reached = liveWithOneFailedWrite(t, nth, failure)
			}
		})
	}
}

func liveWithOneFailedWrite(t *testing.T, nth int32, failure error) (reached bool) {
	var writes atomic.Int32
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == nth {
			return failure
		}
		return nil
	})
	confirmed := 0
	if n.tryOpen() == nil {
		n.Shrink()
		for confirmed < 5000 && n.tryDecide(confirmed, confirmed+500) == nil {
			confirmed += 500
		}
		_ = n.MergeTables()
	}
	n.wrap = nil
	n.swap(n.disk.CrashClone(pebblefs.Crash{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(nth), 0))}))
	reached = writes.Load() >= nth
	n.open().expectEvidence(0, replica.Current)
	if got := n.Group(0).Count(); got < uint64(confirmed) || got%500 != 0 {
		t.Fatalf("after write %d failed, %d records of %d are left", nth, got, confirmed)
	}
	n.stop()
	return reached
}

// Each run fails some reads in a row, of a start and of all that reads the files afterwards.
func TestNoFailedReadCostsASoundStore(t *testing.T) {
	heavy.Skip(t)
	for _, failure := range []error{syscall.EIO, syscall.EMFILE} {
		for _, times := range []int32{1, 10} {
			t.Run(fmt.Sprint(failure, " ", times), func(t *testing.T) {
				t.Parallel()
				n := agedNode(t)
				disk := n.backup()
				step := int32(1)
				if testing.Short() {
					step = 7 * times
				}
				for nth, reached := int32(1), true; reached; nth += step {
					var reads atomic.Int32
					n.opts.CounterDir = t.TempDir() // which would know the disk for an old copy
					n.swap(disk).inject(func(op errorfs.Op) error {
						if op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Kind != errorfs.OpGetDiskUsage {
							if read := reads.Add(1); read >= nth && read < nth+times {
								return failure
							}
						}
						return nil
					})
					for err := failure; err != nil; n.stop() {
						if err = n.tryOpen(); err == nil {
							n.expectEvidence(0, replica.Unknown)
							_, unread := n.Group(0).Record(decision(0).Slot)
							err = errors.Join(unread, n.Scrub(t.Context(), 0)) // which holds every record to the count and digest
							if count := n.Group(0).Count(); count != agedSlots {
								t.Fatalf("after read %d failed, %d records are left", nth, count)
							}
						}
						if err != nil && (errors.Is(err, store.ErrDamaged) || !errors.Is(err, failure)) {
							t.Fatalf("after read %d failed: %v", nth, err)
						}
					}
					reached = reads.Load() >= nth
				}
			})
		}
	}
}

func TestAFileThatStaysUnreadableIsDamage(t *testing.T) {
	for _, kind := range []string{".sst", ".log", "MANIFEST"} {
		n := agedNode(t)
		file := n.largest(kind)
		var moved atomic.Bool
		n.inject(func(op errorfs.Op) error {
			if !moved.Load() && op.Path == file && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return syscall.EIO
			}
			if op.Kind == errorfs.OpRename && op.Path == path.Dir(file) {
				moved.Store(true) // a new file of that name is on other sectors
			}
			return nil
		})
		if err := n.tryOpen(); !errors.Is(err, store.ErrUnreadable) {
			t.Fatalf("Open with a bad sector in %s: %v", file, err)
		}
		n.open().expectEvidence(0, replica.Behind)
	}
}

func TestOneFailedReadCostsASalvageNothing(t *testing.T) {
	n := agedNode(t)
	n.writeFile(n.largest("MANIFEST"), nil)
	var failed sync.Map
	n.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "damaged-") {
			if _, again := failed.LoadOrStore(op.Path, true); !again {
				return syscall.EMFILE
			}
		}
		return nil
	}).open().salvage().expectDecided(0, agedSlots)
}

// roomFS is a disk of 10 GiB with as much room as the test says.
type roomFS struct {
	vfs.FS
	free *atomic.Uint64
}

func (fs roomFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free.Load(), TotalBytes: 10 << 30}, nil
}

func TestANearlyFullDiskRefusesWritesUntilThereIsRoom(t *testing.T) {
	var free atomic.Uint64
	free.Store(1 << 30)
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(fs vfs.FS) vfs.FS { return roomFS{fs, &free} }
	n.open().decide(0, 10)

	free.Store(100 << 20)
	for range 2 { // also after a restart
		if err := n.tryDecide(10, 20); !errors.Is(err, store.ErrFull) {
			t.Fatalf("Commit: %v", err)
		}
		n.expectDecided(0, 10)
		if got := n.Group(0).Count(); got != 10 {
			t.Errorf("%d records", got)
		}
		n.crash().open()
	}

	free.Store(1 << 30)
	n.decide(10, 20)
	must(t, n.Scrub(t.Context(), 0))
}

func TestBackgroundWorkWaitsOutADiskThatOthersFilled(t *testing.T) {
	var full atomic.Bool
	refused := make(chan time.Time, 1000)
	n := newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			refused <- time.Now()
			return syscall.ENOSPC
		}
		return nil
	}).open()
	n.decide(0, 10)
	full.Store(true)
	flushed := make(chan error)
	go func() { flushed <- n.FlushTables() }()

	if first, second := <-refused, <-refused; second.Sub(first) < 50*time.Millisecond {
		t.Errorf("retried after %v", second.Sub(first))
	}
	if err := n.tryDecide(10, 20); !errors.Is(err, store.ErrFull) {
		t.Errorf("Commit: %v", err)
	}
	full.Store(false)
	must(t, <-flushed)
	n.decide(10, 20)
	n.crash().open().expectDecided(0, 20)
}

func TestADiskThatFillsDuringACommitFailsAsFullAndOpensAgain(t *testing.T) {
	var full atomic.Bool
	n := workingNode(t).crash().inject(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}).open()
	full.Store(true)
	if err := n.tryDecide(10, 20); !errors.Is(err, store.ErrFull) {
		t.Errorf("Commit: %v", err)
	}
	if err := <-n.Failed(); !errors.Is(err, store.ErrFull) {
		t.Errorf("Failed: %v", err)
	}
	n.stop()

	full.Store(false)
	n.open().expectEvidence(0, replica.Current)
	n.decide(10, 20)
	n.expectDecided(0, 20)
}

func TestOpenOnAFullDiskSaysSoAndSetsNothingAside(t *testing.T) {
	n := workingNode(t).crash().inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := n.tryOpen(); !errors.Is(err, store.ErrFull) {
		t.Fatalf("Open: %v", err)
	}
	n.wrap = nil
	n.open().expectEvidence(0, replica.Current)
	n.expectDecided(0, 10)
}

// A node confirms writes, dies at any write of Open or Commit, reboots, and is
// given any disk that it ever had. The model is the last thing confirmed.
func TestADiskThatLacksAConfirmedWriteIsNeverCurrent(t *testing.T) {
	heavy.Skip(t)
	base := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		var writesLeft atomic.Int32
		n := newNodeIn(t, "").inject(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writesLeft.Add(-1) < 0 {
				return syscall.EROFS
			}
			return nil
		})
		reboot := func() {
			var err error
			n.opts.CounterDir, err = os.MkdirTemp(base, "")
			must(t, err)
		}
		reboot()
		disks := []*pebblefs.Mem{n.backup()}
		confirmed, attempts, blameless := 0, 0, true
		t.Repeat(map[string]func(*rapid.T){
			"live": func(t *rapid.T) {
				writesLeft.Store(rapid.Int32Range(0, 120).Draw(t, "writes until the crash"))
				if rapid.Bool().Draw(t, "no crash") {
					writesLeft.Store(1 << 30)
				}
				defer func() { disks = append(disks, n.crash().backup()) }()
				if n.tryOpen() != nil {
					return
				}
				header, evidence := n.Group(0).Saved()
				last, err := n.Group(0).Record(fmt.Sprint(confirmed))
				if errors.Is(err, syscall.EROFS) {
					return // it died in the background
				}
				if header.Joined && evidence == replica.Current && confirmed > 0 && last != decision(0).Record {
					t.Fatalf("current without write %d", confirmed)
				}
				if blameless && evidence != replica.Current {
					t.Fatalf("%v after nothing but crashes", evidence)
				}
				for range rapid.IntRange(0, 3).Draw(t, "commits") {
					disks = append(disks, n.backup())
					attempts++
					// Like a replica that has caught up, it writes what it may lack.
					update, err := merging(n.Group(0), []replica.Entry{
						{Slot: fmt.Sprint(confirmed), Record: decision(0).Record}, {Slot: fmt.Sprint(attempts), Record: decision(0).Record},
					})
					update.Batch.Header = &replica.Header{Joined: true}
					if err == nil && n.Commit([]store.Update{update}) == nil {
						confirmed, blameless = attempts, true
					}
				}
			},
			"restore": func(t *rapid.T) {
				n.swap(disks[rapid.IntRange(0, len(disks)-1).Draw(t, "disk")])
				blameless = false
			},
			"reboot": func(*rapid.T) { reboot(); blameless = false },
		})
	})
}

// stuckMerges returns a node whose merges hang at their first read, and then fail. It counts them.
func stuckMerges(t *testing.T) (n *node, begun *atomic.Int32, fail func()) {
	failed := make(chan struct{})
	begun, fail = new(atomic.Int32), sync.OnceFunc(func() { close(failed) })
	n = newNodeIn(t, t.TempDir()).inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			begun.Add(1)
			<-failed
			return syscall.EIO
		}
		return nil
	}).open()
	t.Cleanup(fail)
	return n, begun, fail
}

func TestACommitThatWaitsForTheOneMergeEndsWhenTheStoreFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, begun, fail := stuckMerges(t)
		ended := make(chan error, 1)
		go func() {
			var err error
			for i := 0; err == nil && i < 100; i++ {
				n.SayCheckpointsAreFarBehind()
				err = n.tryDecide(100*i, 100*(i+1))
			}
			ended <- err
		}()
		time.Sleep(time.Minute)
		if runs := n.Runs(); runs > 65 || len(ended) > 0 {
			t.Fatalf("commits went on until there were %d runs", runs)
		}
		if begun.Load() != 1 {
			t.Errorf("%d merges share the room for one", begun.Load())
		}
		fail()
		select {
		case err := <-ended:
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("Commit: %v", err)
			}
		case <-time.After(30 * time.Second):
			n.Store = nil // Close would hang too
			t.Fatal("the commit still waits")
		}
	})
}

// What was just written is read back from a cache, of the kernel or of the device.
func TestADiskThatFailsEveryReadOfItsMediumCondemnsNoStore(t *testing.T) {
	n := agedNode(t)
	stored := n.files(dataDir)
	n.writeFile(path.Dir(n.largest(".sst"))+"/999999.sst", []byte("a table that was begun as the reads failed"))
	n.inject(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && slices.Contains(stored, op.Path) {
			return syscall.EIO
		}
		return nil
	})
	for range 5 {
		if err := n.tryOpen(); !errors.Is(err, store.ErrUnreadable) {
			t.Fatalf("Open: %v", err)
		}
	}
	n.wrap = nil
	n.open().expectEvidence(0, replica.Current)
	n.expectDecided(0, agedSlots)
}

// flakyDisk fails each page of a read by chance, so that long reads nearly always fail and short ones seldom.
type flakyDisk struct {
	vfs.FS
	fails func() bool
}

func (d flakyDisk) Open(path string) (vfs.File, error) {
	file, err := d.FS.Open(path)
	return flakyFile{file, d.fails}, err
}

type flakyFile struct {
	vfs.File
	fails func() bool
}

func (f flakyFile) read(b []byte, read func() (int, error)) (int, error) {
	for range slices.Chunk(b, 4096) {
		if f.fails() {
			return 0, syscall.EIO
		}
	}
	return read()
}

func (f flakyFile) Read(b []byte) (int, error) {
	return f.read(b, func() (int, error) { return f.File.Read(b) })
}

func (f flakyFile) ReadAt(b []byte, offset int64) (int, error) {
	return f.read(b, func() (int, error) { return f.File.ReadAt(b, offset) })
}

func TestReadsThatFailAtRandomCondemnNoStore(t *testing.T) {
	for _, percent := range []int{5, 10, 30, 50, 80} {
		n := newNode(t)
		n.join(0)
		n.voteBulky(1, 1000)
		n.decide(0, 10)
		var mu sync.Mutex
		chance := rand.New(rand.NewPCG(1, 2))
		n.crash().wrap = func(fs vfs.FS) vfs.FS {
			return flakyDisk{fs, func() bool {
				mu.Lock()
				defer mu.Unlock()
				return chance.IntN(100) < percent
			}}
		}
		for range 50 {
			if err := n.tryOpen(); err != nil && !errors.Is(err, store.ErrUnreadable) {
				t.Fatalf("Open, as %d%% of reads fail: %v", percent, err)
			}
			n.stop()
		}
		n.wrap = nil
		n.open().expectEvidence(0, replica.Current)
		n.expectDecided(0, 10)
	}
}

// sizelessFS reports what ramfs does.
type sizelessFS struct{ vfs.FS }

func (sizelessFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestAFileSystemWithoutASizeIsNotFull(t *testing.T) {
	n := newNodeIn(t, t.TempDir())
	n.wrap = func(fs vfs.FS) vfs.FS { return sizelessFS{fs} }
	n.open()
	for i := range 8 {
		n.decide(i, i+1)
		must(t, n.FlushTables())
	}
	if must(t, n.MergeTables()); n.Runs() != 1 {
		t.Errorf("%d runs are left unmerged", n.Runs())
	}
}
