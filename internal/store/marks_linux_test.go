package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

func TestALargeDecisionRestsOnItsVoteForOnlyTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ballot, proposal := newMachine(t, t.TempDir()), paxos.Ballot{Round: 1}, paxos.Proposal{Key: "k", Value: padding}
		m.merge(0, replica.Entry{Slot: "marked", Record: paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}})
		m.merge(0, inALargeCommit(replica.Entry{Slot: "marked", Record: paxos.Decision(proposal)})...)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		m.AwaitCheckpoint()
		must(t, m.CloseWithoutAWrite())
		m.sh("env true; for log in live/data/store-*/*.log; do dd if=/dev/zero of=$log bs=32k count=8 conv=notrunc; done")
		if record := m.open().salvage().record(0, "marked"); !record.Decided || record.Proposal != proposal {
			t.Error("the decision was lost with its vote")
		}
	})
}

func TestAMarkCausesOneCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, ballot, proposal := newMachine(t, t.TempDir()), paxos.Ballot{Round: 1}, paxos.Proposal{Key: "k", Value: padding}
		defer m.stop()
		checkpoints := func() bool {
			paths, _ := filepath.Glob(m.opts.Dir + "/store-*/MANIFEST")
			before, err := os.ReadFile(paths[0])
			must(t, err)
			time.Sleep(2 * time.Second)
			synctest.Wait()
			m.AwaitCheckpoint()
			after, err := os.ReadFile(paths[0])
			must(t, err)
			return !bytes.Equal(before, after)
		}
		for i, slot := range []string{"first", "second"} {
			m.merge(uint32(i), replica.Entry{Slot: slot, Record: paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}})
			m.merge(uint32(i), inALargeCommit(replica.Entry{Slot: slot, Record: paxos.Decision(proposal)})...)
			if !checkpoints() {
				t.Errorf("no checkpoint followed the %s mark", slot)
			}
			if checkpoints() {
				t.Errorf("checkpoints go on after the %s mark", slot)
			}
		}
	})
}
