//go:build known

package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/known"
)

func TestKnownIssueAPartOfAClaimIsRestoredBesideARetirement(t *testing.T) {
	c := startTarget(t)
	f, _ := memFolder(t)
	w := ticking{start: time.Now()}.fill(t, f, 1)
	must(t, w.append(t.Context(), header{additions: additions{Retired: prefixes("late/z")}, place: w.latest().place}, nil))
	addClaim(t, w, "old", "late", false)
	_, err := c.restore(f, false)
	must(t, err)
	_, err = c.SetRestore(t.Context(), topology.Restore{Stage: topology.RestoreOpened})
	must(t, err)
	caller, err := client.New(c.Addresses, client.WithCluster(c.Cluster))
	must(t, err)
	defer caller.Close()
	rival, err := caller.Claim(t.Context(), "rival", []string{"late/y"})
	must(t, err)
	var broken error
	if owner, _ := caller.Holder(t.Context(), "late/x"); rival.Won && owner == "late" {
		broken = errors.New("a claim keeps one of its two names for ever, and a rival has the other")
	}
	known.Issue(t, broken)
}
