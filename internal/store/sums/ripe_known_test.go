//go:build known

package sums_test

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/sums"
)

// Replicas copy from each other whatever their ripe records differ in.
func TestKnownIssueReplicasWhoseClocksDifferSeeADifferenceInTheSameRecords(t *testing.T) {
	const now = 1_800_000_000
	ripeAt := func(clock int64) uint64 {
		s, record := sums.New(), paxos.Decision(paxos.Proposal{Value: "v", At: now * 1000})
		s.AddRecent("slot", record.Append(nil), codec.TraitsOf(&record), iblt.Digest{}, iblt.Hash("slot", record.Append(nil)), changelog.Point{}, clock)
		return s.PartBefore(now-sums.RipeSeconds, 0, 1, changelog.Point{}).Count
	}
	if ripeAt(now) != ripeAt(now+1) {
		t.Error("even clocks that are a second apart make a difference")
	}
	var broken error
	if ripeAt(now) != ripeAt(now+600) {
		broken = errors.New("two replicas with the same decision compare different records")
	}
	known.Issue(t, broken)
}
