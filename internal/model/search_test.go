package model_test

import (
	"context"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/check/search"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/model"
)

// These searches allocate much and keep little, and would spend a quarter of their time collecting garbage.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}

func TestTheReplicaIsSafeUnderEachKindOfFault(t *testing.T) {
	heavy.Skip(t)
	scenarios := []model.Scenario{
		{Replicas: 3, Proposers: 2, Crashes: 1},
		{Replicas: 3, Proposers: 1, Reads: 1, Retries: 1},
		{Replicas: 3, Proposers: 2, Retries: 2, Crashes: 1, Prompt: true},
		{Replicas: 3, Proposers: 1, Slots: 2},
		{Replicas: 3, Proposers: 1, DiskLosses: 1},
		{Replicas: 3, Proposers: 1, Move: true, Export: true},
		{Replicas: 3, Proposers: 1, Forming: true, Prompt: true},
	}
	if testing.Short() || !heavy.On {
		scenarios = scenarios[:1]
	}
	for _, s := range scenarios {
		t.Run(s.String(), func(t *testing.T) { checktest.Safe(t, s.System()) })
	}
}

// One counter or timestamp in the replica can multiply these counts (1,020 and 971),
// and put the large searches out of reach.
func TestTheReplicaHasFewStates(t *testing.T) {
	system := model.Scenario{Replicas: 3, Proposers: 2, NoJoins: true}.System()
	report, err := search.Merge(t.Context(), system, search.Options{Without: search.Approximation | search.Covers})
	if err != nil || report.Outcome != check.Safe || report.States > 1100 || report.LocalStates > 1500 {
		t.Errorf("%v%v", report, err)
	}
}

func TestASearchThatIsStoppedSaysWhatItCovered(t *testing.T) {
	heavy.Skip(t)
	system := model.Scenario{Replicas: 5, Proposers: 5, Retries: 5}.System()
	report, err := search.Merge(t.Context(), system, search.Options{
		Workers: 2, MemoryBytes: 32 << 20,
	})
	if err != nil || report.Outcome != check.Incomplete || !strings.Contains(report.Stopped, "memory") || report.Frontier == 0 {
		t.Errorf("%v%v", report, err)
	}
}

// Views that are summarised after the stop are cut short, and once sent the search
// round in circles.
func TestASearchEndsWheneverItIsStopped(t *testing.T) {
	heavy.Skip(t)
	for limit := int64(1); limit < 80; limit += 4 {
		ctx, stop := context.WithCancel(t.Context())
		system := model.Scenario{Replicas: 3, Proposers: 2, Slots: 2, Crashes: 1}.System()
		var messages atomic.Int64
		// Noise is asked once about each new message, which makes it a clock.
		system.Noise = func(any) bool {
			if messages.Add(1) == limit {
				stop()
			}
			return false
		}
		if report, err := search.Merge(ctx, system, search.Options{}); err != nil || report.Outcome != check.Incomplete {
			t.Fatalf("%v%v", report, err)
		}
	}
}

func TestAMajorityMakesProgressFromEveryState(t *testing.T) {
	scenarios := []model.Scenario{
		{Replicas: 3, Proposers: 2},
		{Replicas: 3, Proposers: 1, DiskLosses: 1},
		{Replicas: 3, Proposers: 1, Move: true},
		{Replicas: 3, Proposers: 1, Forming: true},
	}
	if testing.Short() || !heavy.On {
		scenarios = scenarios[:1]
	}
	for _, s := range scenarios {
		s.Prompt, s.Progress = true, true
		if report, err := search.Exhaustive(t.Context(), s.System(), search.Options{}); err != nil || report.Outcome != check.Safe || report.Endings < report.States/2 {
			t.Errorf("%v%v", report, err)
		}
	}
}

func TestALearnerTakesTables(t *testing.T) {
	s := model.Scenario{Replicas: 3, Proposers: 1, Move: true, Steps: true, Paged: true, Tables: true, Prompt: true, NoJoins: true}
	report, err := search.Sample(t.Context(), s.System(), search.Options{Seed: 1, Runs: 200})
	if err != nil || report.Outcome != check.Sampled || !slices.Contains(report.Reached, "a table ingested") {
		t.Errorf("%v%v", report, err)
	}
}

func TestALearnerThatCannotCopyAMajorityOwesNoVote(t *testing.T) {
	heavy.Skip(t)
	s := model.Scenario{Replicas: 3, Proposers: 1, Move: true, Steps: true, Back: true, Seal: true, Prompt: true, NoJoins: true, Progress: true}
	if report, err := search.Sample(t.Context(), s.System(), search.Options{Seed: 1, Runs: 2000}); err != nil || report.Outcome != check.Sampled {
		t.Errorf("%v%v", report, err)
	}
}

func TestAHalfDoneVoteIsSweptThoughEachProposerHasItsOwnRetries(t *testing.T) {
	heavy.Skip(t)
	s := model.Scenario{Replicas: 3, Proposers: 1, Retries: 1, Each: true, Seal: true, Prompt: true, NoJoins: true}
	system := s.System()
	const swept = "a half-done vote swept"
	report, err := search.Sample(t.Context(), system, search.Options{Seed: 1, Runs: 500})
	if err != nil || report.Outcome != check.Sampled || !slices.Contains(report.Reached, swept) {
		t.Errorf("%v%v", report, err)
	}
}

func TestTwoSlotsNeedShareNoBatchIfEachWriteIsFlushedAtOnce(t *testing.T) {
	checktest.Safe(t, model.Scenario{Replicas: 3, Proposers: 1, Slots: 2, Prompt: true, NoJoins: true}.System())
}

func TestTheLemmasKnowThatAFloorRejectsTheHomeBallot(t *testing.T) {
	heavy.Skip(t)
	s := model.Scenario{Replicas: 5, Proposers: 2, Retries: 1, Floor: true}
	if report, err := search.Sample(t.Context(), s.System(), search.Options{Seed: 1, Runs: 20000}); err != nil || report.Outcome != check.Sampled {
		t.Errorf("%v%v", report, err)
	}
}
