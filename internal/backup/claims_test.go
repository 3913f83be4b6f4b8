package backup

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
)

// claimed has the slots of claims that have met no rival.
type claimed map[string]string

func (c claimed) Await(string) error                 { return nil }
func (c claimed) Queue(string, []string) (int, bool) { return 0, false }
func (c claimed) Leave()                             {}
func (c claimed) Do(ops ...chain.Op) (found []chain.Slot, _ error) {
	for _, op := range ops {
		if op.Value != "" {
			c[op.Slot] = op.Value
		}
		found = append(found, map[bool]chain.Slot{true: {State: chain.Decided, Value: c[op.Slot]}}[c[op.Slot] != ""])
	}
	return found, nil
}

// addClaim adds a segment with those slots of a cluster's claim on OWNER/x and OWNER/y that are under the second name, or with the others.
func addClaim(t *testing.T, w *writer, cluster, owner string, second bool) {
	slots, lines, count := claimed{}, []byte(nil), 0
	_, err := claim.Claim{Key: "k", Owner: owner, Names: []string{owner + "/x", owner + "/y"}, Shares: true, SHA256: sha256.Sum256}.Settle(slots)
	must(t, err)
	for _, slot := range slices.Sorted(maps.Keys(slots)) {
		if strings.HasPrefix(slot, owner+"/y") == second {
			line, err := json.Marshal(admin.Decision{Slot: slot, Proposal: paxos.Proposal{Key: node.ClaimKey(cluster), Value: slots[slot]}})
			must(t, err)
			lines, count = append(append(lines, line...), '\n'), count+1
		}
	}
	must(t, w.append(t.Context(), header{Decisions: count, place: w.latest().place}, lines))
}

func TestARestoreLeavesOutOnlyALateClaimOfWhichItHasAPart(t *testing.T) {
	t.Parallel()
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	for _, owner := range []string{"whole", "late", "completed", "retired"} {
		addClaim(t, w, "old", owner, false)
	}
	addClaim(t, w, "older", "inherited", false)
	addClaim(t, w, "old", "whole", true)
	must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("retired/y")}, place: w.latest().place}, nil))
	_, err := c.restore(f, false)
	must(t, err)
	addClaim(t, w, "old", "completed", true) // as if the backup were still running
	_, err = c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)

	caller, err := client.New(c.Addresses, client.WithCluster(c.Cluster))
	must(t, err)
	defer caller.Close()
	for _, name := range []string{"whole/x", "whole/y", "completed/x", "completed/y", "retired/x", "inherited/x"} {
		if owner, err := caller.Holder(t.Context(), name); err != nil || !strings.HasPrefix(name, owner+"/") {
			t.Errorf("%s is held by %q: %v", name, owner, err)
		}
	}
	for _, name := range []string{"late/y", "late/x"} {
		if got, err := caller.Claim(t.Context(), "rival", []string{name}); err != nil || !got.Won {
			t.Errorf("a rival for %s gets %v, %v", name, got, err)
		}
	}
	if got, err := caller.Claim(t.Context(), "late", []string{"late/x", "late/y"}, client.WithKey("k")); err != nil || got.Owner != "rival" {
		t.Errorf("the retry gets %v, %v", got, err)
	}
}
