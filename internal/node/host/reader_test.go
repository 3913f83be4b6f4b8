package host

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// delay is a task whose read takes so long.
type delay time.Duration

func (d delay) read()            { time.Sleep(time.Duration(d)) }
func (delay) finish(*mesh.Batch) {}

func TestALongQueueIsTurnedAwaySoonOnlyIfTheDiskIsWhatItWaitsFor(t *testing.T) {
	h := loneReplica(t, vfs.Default).host
	for _, c := range []struct {
		disk   string
		read   time.Duration
		behind bool
	}{{"quick", quickRead / 2, false}, {"slow", 5 * quickRead, true}, {"hung", time.Minute, true}} {
		synctest.Test(t, func(t *testing.T) {
			const backlog = 2 * mesh.Deadline
			r := newReader(h, 2, recordPatience)
			r.lastRead = time.Now()
			for range 2*backlog/c.read + 3 {
				r.add(delay(c.read), false)
			}
			time.Sleep(2 * recordPatience)
			if got := r.behind(); got != c.behind {
				t.Errorf("after half a second, behind is %v for a %s disk", got, c.disk)
			}
			if time.Sleep(mesh.Deadline); !r.behind() {
				t.Errorf("a %s disk takes on more, though its queue is older than any call", c.disk)
			}
			time.Sleep(time.Hour)
		})
	}
}

func TestAPrepareWaitsBehindSlowReadsIfTheGroupNeedsThisReplica(t *testing.T) {
	g, b, c := loneVoter(t)
	vote, _ := paxos.Record{}.Accept(paxos.Ballot{Round: 1}, paxos.Proposal{Key: "key", Value: strings.Repeat("only on the disk", 2<<10)})
	keep(t, g, "slot", vote)
	forgetRecords(t, g)
	synctest.Test(t, func(t *testing.T) { // in which no time passes
		r := g.host.records
		kept := func(behindBy time.Duration) bool {
			r.workers, r.queue = r.limit, []queued{{delay(0), time.Now().Add(-behindBy)}}
			g.receive(g.node.Outbox.Begin(), &replica.Message{Kind: replica.Prepare, Epoch: *g.replica.Epoch(), Slot: "slot"})
			return len(r.queue) > 1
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
