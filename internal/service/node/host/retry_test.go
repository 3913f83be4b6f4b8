package host

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

func TestARoundAsksAgainAsSoonAsANewEpochIsFlushed(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	g.node.Pace = pace.New(func() time.Duration { return 0 })
	header := g.replica.Header()
	header.Joined, header.Standing = true, replica.Current
	g.replica = replica.Start(replica.Config{Self: g.node.ID, Boot: 1, Seat: header.Seat}, g.memory, header, replica.Current)
	preparesAfterFlush := func() bool {
		g.replica.Effects()
		g.beginFlush()
		g.endFlush()
		return slices.ContainsFunc(g.replica.Effects().Messages, func(m replica.Message) bool { return m.Kind == replica.Prepare })
	}

	g.pin("slot").known = true // as empty, which spares the test a reader
	g.ask(&Request{Slot: "slot", Propose: true}, nil)
	if preparesAfterFlush() {
		t.Error("a round asks again, though it has lost nothing")
	}

	other := (header.Seat + 1) % 3
	header.Epoch[other].Count++
	g.replica.Receive(&replica.Message{Kind: replica.NoVote, Seat: other, Epoch: header.Epoch})
	if !preparesAfterFlush() {
		t.Error("a round waits for its timer, though another seat has begun a new life")
	}
}
