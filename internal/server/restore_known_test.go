//go:build known

package server_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The import stands for the restore of a backup that has recorded the claim in the group of x, and not yet in that of z.
func TestKnownIssueARestoreLeavesAWonClaimWithSomeOfItsNames(t *testing.T) {
	old, _, _ := startCluster(t)
	old.claim("A", "x", "z").is(201, wonBy("A"))
	eventually(t, "the holder is stored", func() bool { return old.get("/v1/decisions?prefix=x").says(`x\u001fc"`) })
	a, _, _ := startCluster(t)
	a.askInHTTP1("POST", "/v1/import", old.decisionsUnder("x")).has(`"conflicts":[]`)
	var broken error
	if a.claim("B", "z").says(wonBy("B")) && a.get("/v1/claims/x").says(`"owner":"A"`) {
		a.claim("A", "x", "z").isProblem(410, "retired")
		a.claim("C", "x").is(200, lostTo("x", "A"))
		broken = errors.New("a claim keeps one of its two names for ever, a rival has the other, and its retry gets 410")
	}
	known.Issue(t, broken)
}
