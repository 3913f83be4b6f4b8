package host

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/turn"
)

func TestOnASlowDiskAVoteSharesTheFlushThatFollowsItsPromise(t *testing.T) {
	const flush, nearby = 450 * time.Millisecond, 3 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		r := distantReplicaOn(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				time.Sleep(flush)
			}
			return nil
		})))
		slow.Store(true)
		r.hear(replica.Message{Kind: replica.Prepare, Ballot: paxos.Ballot{Round: 1}})
		r.host.tasks.Go(func() { r.host.flusher.run(t.Context()) })
		t.Cleanup(r.host.tasks.Wait)

		time.Sleep(flush / 2)
		ballot := paxos.Ballot{Round: 2}
		r.hear(replica.Message{Kind: replica.Prepare, Ballot: ballot}) // so another flush is due at once
		time.Sleep(flush/2 + nearby)
		r.hear(replica.Message{Kind: replica.Accept, Ballot: ballot})

		unflushed := func() (is bool) {
			r.event(func(*turn.Turn) { is = r.castingVote("slot") })
			return is
		}
		if time.Sleep(flush / 2); !unflushed() {
			t.Fatal("the disk is not slow")
		}
		if time.Sleep(flush); unflushed() {
			t.Error("the vote has just missed a flush, and waits for another")
		}
	})
}
