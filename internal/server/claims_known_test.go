//go:build known

package server_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// In these tests an import stands for a claim that has come only so far. One with fateUnderZ is of release 0.4.0.

func TestKnownIssueADeadClaimWhoseLastNameIsRetiredBlocksItsOtherNames(t *testing.T) {
	a, _, _ := startCluster(t)
	a.importSlots("x\x1fc00000000", fateUnderZ+"A")
	a.finishOrder("retire", "z")
	eventually(t, "it is retired", func() bool { return a.get("/v1/claims/z").says("problem:retired") })
	var broken error
	if got := a.claim("B", "x"); !got.says(wonBy("B")) {
		got.isProblem(410, "retired")
		broken = errors.New("a name that nobody holds or has retired gets 410")
	}
	known.Issue(t, broken)
}

func TestKnownIssueASealedNameOfAFailedClaimIsLaterCalledRetired(t *testing.T) {
	a, _, _ := startCluster(t)
	a.importSlots("x\x1fc00000000", fateUnderZ+"A")
	a.finishOrder("seal", "x")
	a.get("/v1/claims/x").isProblem(410, "sealed")
	a.finishOrder("retire", "z")
	eventually(t, "it is retired", func() bool { return a.get("/v1/claims/z").says("problem:retired") })
	var broken error
	if got := a.get("/v1/claims/x"); !got.says("problem:sealed") {
		got.isProblem(410, "retired")
		broken = errors.New("a name that was sealed without a holder is now called retired")
	}
	known.Issue(t, broken)
}

func TestKnownIssueAListingLacksAHolderThatASealOvertook(t *testing.T) {
	a, _, _ := startCluster(t)
	a.importSlots("day/1\x1fc00000000", fateUnderZ+"A", fateUnderZ, winOf("A"))
	a.finishOrder("seal", "day/")
	a.get("/v1/claims/day/1").has(`"owner":"A"`)
	listing := a.get("/v1/decisions?prefix=day/")
	listing.has(`day/1\u001fc00000000"`)
	var broken error
	if !listing.says(`day/1\u001fc"`) {
		broken = errors.New("the listing of a sealed prefix has only the intent of a name that is held")
	}
	known.Issue(t, broken)
}
