package host

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/node/reading"
)

// hang is a task whose read outlasts every call.
type hang struct{}

func (hang) Read()              { time.Sleep(time.Minute) }
func (hang) Finish(*mesh.Batch) {}

func TestAPrepareWaitsBehindSlowReadsIfTheGroupNeedsThisReplica(t *testing.T) {
	g, b, c := loneVoter(t)
	vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1}, paxos.Proposal{Key: "key", Value: strings.Repeat("only on the disk", 2<<10)})
	keep(t, g, "slot", vote)
	forgetRecords(t, g)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the workers to end
		defer g.close()
		pin := g.pin("slot")
		kept := func(behindBy time.Duration) bool {
			g.host.records = reading.NewPool(g.node.Outbox, g.host.metrics.readsRefused, 1, recordPatience)
			for range 2 {
				g.host.records.Add(hang{}, false)
			}
			time.Sleep(behindBy)
			before := pin.users
			g.receive(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Prepare, Epoch: *g.replica.Epoch(), Slot: "slot"})
			return pin.users > before
		}
		g.pageFrom(b, replica.PullReply{Joined: true})
		if !kept(2 * recordPatience) {
			t.Error("it drops a request that no other replica can answer")
		}
		if kept(2 * mesh.Deadline) {
			t.Error("it keeps one that no call would live to see answered")
		}
		if g.pageFrom(c, replica.PullReply{Joined: true}); kept(2 * recordPatience) {
			t.Error("it keeps one that the others will answer sooner")
		}
	})
}
