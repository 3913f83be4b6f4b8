package host

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/vfs"
)

// merge hands the replica a record, in a page from another seat.
func (g *group) merge(slot string, record paxos.Record) {
	header := g.replica.Header()
	seat := (header.Seat + 1) % 3
	g.replica.Receive(&replica.Message{
		Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
		Pull: replica.PullRequest{Boot: header.Epoch[header.Seat].Boot, Doubts: replica.NoDoubts},
		Page: &replica.PullReply{Changes: replica.Changes{Entries: []replica.Entry{{Slot: slot, Record: record}}}},
	})
}

// keep has the replica merge a record, and flushes it.
func keep(t *testing.T, g *group, slot string, record paxos.Record) {
	g.withRecords(func() { g.merge(slot, record) }, slot)
	if err := g.host.flusher.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// forgetRecords leaves every stored record only on the disk.
func forgetRecords(t *testing.T, g *group) {
	for range 2 {
		if err := g.host.store.Checkpoint(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAReadThatAFlushOvertakesDoesNotBringBackTheOlderRecord(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	proposal := paxos.Proposal{Key: "key", Value: strings.Repeat("v", 32<<10)}
	vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1}, proposal)
	keep(t, g, "slot", vote)
	forgetRecords(t, g)

	var seen paxos.Record
	slow := g.lookUp(func(*mesh.Batch) { seen, _ = g.replica.Record("slot") }, "slot")
	slow.Read()
	if len(slow.cold) != 1 || slow.cold[0].record != vote {
		t.Fatal("the vote was not read from the disk")
	}
	keep(t, g, "slot", paxos.Decision(proposal))
	slow.Finish(g.node.Outbox.Begin())

	if !seen.Decided {
		t.Error("the event did not see the decision")
	}
	if g.memory.pins.Len() > 0 {
		t.Error("the record is kept in memory for ever")
	}
}

// Its records may have been discarded before it was read, while its header still vouches for them.
func TestAPageIsNotSentOnceItsReplicaHasStopped(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	sent := func() (did bool) {
		defer func() { did = recover() != nil }() // the outbox has no network
		page := blankPage{group: g, Message: replica.Message{Kind: replica.Page, Page: &replica.PullReply{}}}
		page.Read()
		page.Finish(mesh.NewOutbox().Begin())
		return false
	}
	if !sent() {
		t.Fatal("a running replica's page was not sent")
	}
	if g.close(); sent() {
		t.Error("a stopped replica's page was sent")
	}
}
