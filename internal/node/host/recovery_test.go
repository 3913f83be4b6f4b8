package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

func TestAMergeNotesTheFirstPageOfAReplicaThatMayHaveVoted(t *testing.T) {
	g := loneReplica(t, vfs.Default)
	for _, remains := range []replica.Remains{replica.OwnRemains, replica.AllRemains} {
		g.node.RPC.Handle(topicSurvivor, func([]byte) ([]byte, error) {
			page := wire.AppendBool(wire.AppendString(wire.AppendUint(nil, uint64(remains)), "next"), false)
			return paxos.Decision(paxos.Proposal{Key: "k"}).Append(wire.AppendString(page, "slot")), nil
		})
		if _, err := (merger{g, map[uint32]replica.Cursor{}}).mergePage(t.Context(), g.node.ID); err != nil {
			t.Fatal(err)
		}
		note, err := g.host.store.Meta(NewRecordsKey(g.node.Map().Cluster.String(), g.id))
		if err != nil || (note != nil) != (remains == replica.AllRemains) {
			t.Errorf("after a page with remains %d, the note is %v: %v", remains, note, err)
		}
	}
}
