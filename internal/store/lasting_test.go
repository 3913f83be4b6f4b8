package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// lastingNode is a workingNode with a lasting counter. Its files cannot be told from copies.
func lastingNode(t *testing.T) *node {
	n := newNodeIn(t, t.TempDir())
	n.opts.StateDirs = []string{t.TempDir()}
	n.open().expectEvidence(0, replica.Current)
	n.join(0)
	n.decide(0, 10)
	return n
}

func TestAnEmptyDirectoryIsBehindAfterARebootThatEndedTheRollbackCounter(t *testing.T) {
	for _, dir := range []string{dataDir, "/mistyped"} {
		n := lastingNode(t)
		n.opts.Dir, n.opts.CounterDir = dir, t.TempDir()
		n.swap(pebblefs.NewCrashableMem()).open().expectEvidence(0, replica.Behind)
	}
}

func TestTheLastingCounterRaisesNoDoubtAboutASoundDisk(t *testing.T) {
	n := lastingNode(t)
	dirs := n.opts.StateDirs
	for i, meanwhile := range [][]string{dirs, nil, dirs} {
		n.opts.StateDirs = meanwhile
		n.crash().open().expectEvidence(0, replica.Current)
		n.decide(10+i, 11+i)
	}
	n.opts.CounterDir = t.TempDir()
	n.crash().open().expectEvidence(0, replica.Unknown)
}

func TestACounterDirectoryThatIsChangedAndChangedBackDoesNotVouchForABackup(t *testing.T) {
	n := lastingNode(t).crash()
	old, first := n.backup(), n.opts.CounterDir
	n.opts.CounterDir = t.TempDir()
	n.open().join(0)
	n.decide(10, 11)

	n.opts.CounterDir = first
	n.swap(old).open().expectEvidence(0, replica.Behind)
}

func TestTheLastingCounterFollowsARunningStore(t *testing.T) {
	n := lastingNode(t).crash().open()
	paths, _ := filepath.Glob(n.opts.StateDirs[0] + "/*")
	atOpen, err := os.ReadFile(paths[0])
	must(t, err)
	old := n.backup()
	n.decide(10, 11)
	later := atOpen
	for end := time.Now().Add(time.Minute); bytes.Equal(later, atOpen) && time.Now().Before(end); time.Sleep(time.Millisecond) {
		later, _ = os.ReadFile(paths[0])
	}
	n.swap(old)
	must(t, os.WriteFile(paths[0], later, 0o600)) // as if the node had been killed
	n.opts.CounterDir = t.TempDir()
	n.open().expectEvidence(0, replica.Behind)
}

func TestANodeRunsWithAnyOneOfItsStateDirectoriesButNotWithNone(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	n := newNodeIn(t, t.TempDir())
	n.opts.StateDirs = []string{file + "/impossible"}
	n.expectNoLastingCounter(n.tryOpen())
	n.opts.StateDirs = append(n.opts.StateDirs, t.TempDir())
	n.open().expectEvidence(0, replica.Current) // the refused start left no sign that the node has run
	n.join(0)
	n.crash().open().expectEvidence(0, replica.Current)
	n.opts.CounterDir = t.TempDir()
	n.swap(pebblefs.NewCrashableMem()).open().expectEvidence(0, replica.Behind)
}

func TestThereIsAStateDirectoryWithOrWithoutAHome(t *testing.T) {
	home := t.TempDir()
	t.Setenv("XDG_STATE_HOME", "")
	t.Setenv("HOME", home)
	both := evidence.StateDirs()
	if len(both) != 2 || both[0] != filepath.Join(home, ".local/state/verdict") {
		t.Fatalf("with a home: %v", both)
	}
	t.Setenv("HOME", home+"/missing")
	if dirs := evidence.StateDirs(); !slices.Equal(dirs, both[1:]) {
		t.Errorf("without: %v", dirs)
	}
	t.Setenv("XDG_STATE_HOME", home)
	if dirs := evidence.StateDirs(); !slices.Equal(dirs, []string{filepath.Join(home, "verdict")}) {
		t.Errorf("with XDG_STATE_HOME: %v", dirs)
	}
}

// boot starts the node on a disk after a reboot, which has ended its rollback counter.
func (n *node) boot(t *testing.T, disk *pebblefs.Mem) *node {
	n.opts.CounterDir = t.TempDir()
	return n.swap(disk).open()
}

// work makes more commits than a new disk has in these tests.
func (n *node) work() *node {
	for i := 100; i < 130; i++ {
		n.merge(0, decision(i))
	}
	return n
}

// manyStarts is more than an ancestry keeps.
const manyStarts = 70

func TestAnOldDiskIsBehindOnceAnotherHasVotedAtItsPath(t *testing.T) {
	n := lastingNode(t).work()
	old := n.backup()
	n.boot(t, pebblefs.NewCrashableMem()).join(0)
	current := n.backup()
	n.boot(t, old).expectEvidence(0, replica.Behind)
	n.boot(t, n.backup()).expectEvidence(0, replica.Behind)
	n.boot(t, current).expectEvidence(0, replica.Unknown)
}

func TestStartsThatNeverVoteLeaveTheLastVoterInTheLastingCounter(t *testing.T) {
	for _, dir := range []string{dataDir, "/mistyped"} {
		n := lastingNode(t)
		old := n.backup()
		n.crash().open().decide(10, 11)
		current := n.backup()

		n.opts.Dir = dir
		n.boot(t, pebblefs.NewCrashableMem()).work()
		n.boot(t, n.backup()).expectEvidence(0, replica.Behind)
		n.opts.Dir = dataDir
		n.boot(t, pebblefs.NewCrashableMem())
		n.boot(t, old).expectEvidence(0, replica.Behind)
		n.boot(t, pebblefs.NewCrashableMem()).work()
		n.boot(t, current).expectEvidence(0, replica.Unknown)
	}
}

func TestTheLastingCounterNamesAVoterBeforeItCanVote(t *testing.T) {
	n := lastingNode(t).work()
	old := n.backup()
	paths, _ := filepath.Glob(n.opts.StateDirs[0] + "/*")
	n.boot(t, pebblefs.NewCrashableMem()).decide(0, 1) // so that a write in the background would have to pause
	n.join(0)
	atVote, err := os.ReadFile(paths[0])
	must(t, err)
	n.stop()
	must(t, os.WriteFile(paths[0], atVote, 0o600)) // as if the node had been killed
	n.boot(t, old).expectEvidence(0, replica.Behind)
}

func TestADiskThatWasReplacedWhileOneLastingCounterWasOutOfSightIsNotBehindAgain(t *testing.T) {
	n := newNodeIn(t, t.TempDir())
	both := []string{t.TempDir(), t.TempDir()}
	n.opts.StateDirs = both
	n.open().join(0)
	old := n.work().backup()
	n.opts.StateDirs = both[1:]
	n.boot(t, pebblefs.NewCrashableMem()).join(0)
	current := n.backup()
	n.opts.StateDirs = both
	n.boot(t, old).expectEvidence(0, replica.Behind)
	n.boot(t, current).expectEvidence(0, replica.Unknown)
}

func TestALastingCounterThatIsOlderThanTheAncestryRaisesNoDoubt(t *testing.T) {
	for _, why := range []string{"out of sight", "not written"} {
		n := lastingNode(t)
		n.stop()
		dirs := n.opts.StateDirs
		paths, _ := filepath.Glob(dirs[0] + "/*")
		stale, err := os.ReadFile(paths[0])
		must(t, err)
		if why == "out of sight" {
			n.opts.StateDirs = []string{t.TempDir()}
		}
		for range manyStarts {
			n.open().stop()
			must(t, os.WriteFile(paths[0], stale, 0o600))
		}
		n.opts.StateDirs = dirs
		n.open().expectEvidence(0, replica.Current)
	}
}

// runWithoutTheMount starts the node many times while its state directory leads elsewhere. Unless kept, what it
// writes there is lost each time.
func (n *node) runWithoutTheMount(starts int, kept bool) *node {
	n.stop()
	dir := n.opts.StateDirs[0]
	must(n.t, os.Rename(dir, dir+".real"))
	for range starts {
		n.open().stop()
		if !kept {
			must(n.t, os.RemoveAll(dir))
		}
	}
	must(n.t, os.RemoveAll(dir))
	must(n.t, os.Rename(dir+".real", dir))
	return n
}

func TestALastingCounterWhoseMountWasMissingRaisesNoDoubt(t *testing.T) {
	for _, kept := range []bool{true, false} {
		lastingNode(t).runWithoutTheMount(manyStarts, kept).open().expectEvidence(0, replica.Current)
	}
}

func TestALastingCounterWhoseMountWasMissingStillExposesAnOldCopy(t *testing.T) {
	n := lastingNode(t)
	old := n.backup()
	n.work().swap(old)
	n.opts.CounterDir = t.TempDir()
	n.runWithoutTheMount(manyStarts, true).open().expectEvidence(0, replica.Behind)
}

func TestARollbackCounterThatComesBackAfterManyRebootsIsNoEvidence(t *testing.T) {
	n := lastingNode(t)
	first := n.opts.CounterDir
	for range manyStarts {
		n.boot(t, n.backup())
	}
	n.opts.CounterDir = first
	n.crash().open().expectEvidence(0, replica.Unknown)
}

func TestTheLastingCounterFollowsAVoterThatHasGivenUpItsSeats(t *testing.T) {
	n := lastingNode(t)
	must(t, n.Group(0).Discard())
	for range manyStarts {
		n.crash().open().expectEvidence(1, replica.Current)
	}
	old := n.backup()
	n.work().boot(t, old).expectEvidence(1, replica.Behind)
}

// blockState puts a file in the place of the state directory, and returns what undoes that.
func (n *node) blockState() (unblock func()) {
	dir := n.opts.StateDirs[0]
	must(n.t, os.Rename(dir, dir+".real"))
	for os.WriteFile(dir, nil, 0o600) != nil { // a running node may have restored it
		_ = os.RemoveAll(dir)
	}
	return func() { must(n.t, errors.Join(os.Remove(dir), os.Rename(dir+".real", dir))) }
}

func (n *node) expectNoLastingCounter(err error) {
	n.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "XDG_STATE_HOME") || errors.Is(err, store.ErrDamaged) {
		n.t.Fatalf("want an error that says where to put the lasting counter, got %v", err)
	}
}

// It would come to vote unrecorded, and after a reboot the disk that it replaces would pass for current.
func TestADiskThatReplacesAnotherDoesNotOpenUntilALastingCounterCanBeWritten(t *testing.T) {
	for _, reboot := range []bool{false, true} {
		n := lastingNode(t)
		old := n.backup()
		if n.swap(pebblefs.NewCrashableMem()); reboot {
			n.opts.CounterDir = t.TempDir() // so nothing tells the next start from a first one
		}
		unblock := n.blockState()
		for range 2 {
			n.expectNoLastingCounter(n.tryOpen())
		}
		unblock()
		n.open().join(0)
		n.boot(t, old).expectEvidence(0, replica.Behind)
	}
}

func TestAStartThatIsRefusedForWantOfALastingCounterLeavesTheRealDiskCurrent(t *testing.T) {
	n := lastingNode(t)
	n.stop()
	real, unblock := n.disk, n.blockState()
	n.expectNoLastingCounter(n.tryOpen())
	n.expectNoLastingCounter(n.swap(pebblefs.NewCrashableMem()).tryOpen())
	unblock()
	n.swap(real).open().expectEvidence(0, replica.Current)
}

func TestADiskThatWasRefusedForWantOfALastingCounterIsStillBehindAfterAReboot(t *testing.T) {
	n := lastingNode(t)
	old := n.backup()
	n.decide(10, 20)
	n.swap(old).blockState()
	n.expectNoLastingCounter(n.tryOpen())
	n.opts.StateDirs = []string{t.TempDir()}
	n.boot(t, n.disk).expectEvidence(0, replica.Behind)
}

func TestADiskDoesNotComeToVoteUnlessTheLastingCounterSaysSo(t *testing.T) {
	n := lastingNode(t).boot(t, pebblefs.NewCrashableMem())
	unblock := n.blockState()
	n.expectNoLastingCounter(n.Commit([]store.Update{{Group: n.Group(0), Batch: replica.Batch{Header: &replica.Header{Joined: true}}}}))
	n.stop()
	unblock()
	if header, _ := n.open().Group(0).Saved(); header.Joined {
		t.Error("the header was committed")
	}
}

func TestARunningStoreFailsOnceItsLastingCounterCannotBeKept(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	n := lastingNode(t)
	n.blockState()
	select {
	case err := <-n.Failed():
		n.expectNoLastingCounter(err)
	case <-time.After(time.Minute):
		t.Error("it runs on")
	}
}

func TestCountersThatAreDeletedUnderARunningStoreComeBack(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	n := lastingNode(t)
	old := n.backup()
	n.decide(10, 11)
	for _, pattern := range []string{n.opts.StateDirs[0] + "/*.last", n.opts.CounterDir + "/*.mark"} {
		must(t, os.Rename(filepath.Dir(pattern), filepath.Dir(pattern)+".gone"))
		var paths []string
		for end := time.Now().Add(time.Minute); len(paths) == 0 && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			paths, _ = filepath.Glob(pattern)
		}
	}
	n.stop()
	current, counter := n.disk, n.opts.CounterDir
	n.boot(t, old).expectEvidence(0, replica.Behind)
	n.opts.CounterDir = counter
	n.swap(current).open().expectEvidence(0, replica.Current)
}
