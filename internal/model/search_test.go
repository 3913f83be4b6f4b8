package model_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/check/merge"
	"github.com/verdict-project/verdict/internal/model"
)

func TestTheReplicaIsSafeUnderEachKindOfFault(t *testing.T) {
	scenarios := []model.Scenario{
		{Replicas: 3, Proposers: 2, Crashes: 1},
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1},
		{Replicas: 3, Proposers: 1, Slots: 2},
		{Replicas: 3, Proposers: 1, DiskLosses: 1},
		{Replicas: 3, Proposers: 1, Move: true},
		{Replicas: 3, Proposers: 1, Forming: true, Prompt: true},
	}
	if testing.Short() {
		scenarios = scenarios[:1]
	}
	for _, s := range scenarios {
		t.Run(s.String(), func(t *testing.T) { checktest.Safe(t, s.System()) })
	}
}

// One counter or timestamp in the replica can multiply these counts (719 and 971),
// and put the large searches out of reach.
func TestTheReplicaHasFewStates(t *testing.T) {
	system := model.Scenario{Replicas: 3, Proposers: 2}.System()
	report, err := merge.Search(t.Context(), system, merge.Options{Without: merge.Seals | merge.Covers})
	if err != nil || report.Outcome != check.Safe || report.States > 1000 || report.LocalStates > 1500 {
		t.Errorf("%v%v", report, err)
	}
}

func TestASearchThatIsStoppedSaysWhatItCovered(t *testing.T) {
	system := model.Scenario{Replicas: 5, Proposers: 5, Retries: 5}.System()
	report, err := merge.Search(t.Context(), system, merge.Options{Options: check.Options{
		Workers: 2, MemoryBytes: 32 << 20,
	}})
	if err != nil || report.Outcome != check.Incomplete || !strings.Contains(report.Stopped, "memory") || report.Frontier == 0 {
		t.Errorf("%v%v", report, err)
	}
}
