package crosscheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/dpor"
	"github.com/verdict-project/verdict/check/exhaust"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/merge"
)

type search struct {
	name string
	full bool // with all its reductions
	run  func(context.Context, *check.System) (check.Report, error)
}

// everySearch returns each complete search under each mix of its reductions.
func everySearch() (searches []search) {
	options := check.Options{Workers: 2}
	for without := range dpor.AllReductions + 1 {
		searches = append(searches, search{fmt.Sprintf("dpor without %03b", without), without == 0, func(ctx context.Context, sys *check.System) (check.Report, error) {
			return dpor.Search(ctx, sys, dpor.Options{Options: options, Without: without})
		}})
	}
	for without := range merge.AllReductions + 1 {
		if needFold := merge.Detours | merge.Seals; without&merge.Fold != 0 && without&needFold != needFold {
			continue
		}
		searches = append(searches, search{fmt.Sprintf("merge without %08b", without), without == 0, func(ctx context.Context, sys *check.System) (check.Report, error) {
			return merge.Search(ctx, sys, merge.Options{Options: options, Without: without})
		}})
	}
	return append(searches, search{"exhaust", true, func(ctx context.Context, sys *check.System) (check.Report, error) {
		return exhaust.Search(ctx, sys, options)
	}})
}

// turnOf returns the searches that use all their reductions, and one in stride of
// the others. There are too many mixes to run each on every program.
func turnOf(program, stride int) (searches []search) {
	for i, s := range everySearch() {
		if s.full || (i+program)%stride == 0 {
			searches = append(searches, s)
		}
	}
	return searches
}

// requireAgreement fails unless each search finds just what the plain one does.
//
// A search reports only its first violation, and comparing verdicts would be
// weak. So each state of the monitor is in turn made the one that is forbidden.
func requireAgreement(t *testing.T, sys *check.System, want outcomes, searches []search) {
	t.Helper()
	for _, s := range searches {
		if len(want.broken) > 0 {
			s.mustFind(t, sys, want.broken)
			continue
		}
		s.mustPass(t, forbid(sys, func(key string) bool { return want.monitors[key] == nil }), want.goals)
		for target := range want.monitors {
			if target != snapshot.Key(sys.Start().Monitor) {
				s.mustFind(t, forbid(sys, func(key string) bool { return key == target }), map[string]bool{"forbidden": true})
			}
		}
	}
}

func (s search) mustPass(t *testing.T, sys *check.System, goals map[string]bool) {
	t.Helper()
	report, err := s.run(t.Context(), sys)
	if err != nil || report.Outcome != check.Safe && report.Outcome != check.Vacuous {
		t.Fatalf("%s: the plain search finds nothing wrong, but: %v\n%v", s.name, err, report)
	}
	got, want := slices.Sorted(slices.Values(report.Reached)), slices.Sorted(maps.Keys(goals))
	if !slices.Equal(got, want) {
		t.Fatalf("%s on %s: reached %q, want %q", s.name, sys.Name, got, want)
	}
}

// mustFind also requires the violation's steps to repeat it in a plain run.
func (s search) mustFind(t *testing.T, sys *check.System, properties map[string]bool) {
	t.Helper()
	report, err := s.run(t.Context(), sys)
	if err != nil || report.Outcome != check.Violated || !properties[report.Violation.Property] {
		t.Fatalf("%s: the plain search breaks %v, but: %v\n%v", s.name, properties, err, report)
	}
	run := sys.Start()
	for i, step := range report.Violation.Steps {
		if _, err = run.Do(step); err != nil && i < len(report.Violation.Steps)-1 {
			t.Fatalf("%s on %s: step %d of %v: %v", s.name, sys.Name, i+1, report.Violation.Steps, err)
		}
	}
	if again, ok := errors.AsType[*check.Violation](err); !ok || again.Property != report.Violation.Property {
		t.Fatalf("%s on %s: %v ends in %v, not in %v", s.name, sys.Name, report.Violation.Steps, err, report.Violation)
	}
}

// forbid returns sys with a monitor that also objects to some of its own states.
func forbid(sys *check.System, forbidden func(key string) bool) *check.System {
	strict := *sys
	if sys.NewMonitor != nil {
		strict.NewMonitor = func() check.Monitor { return &forbidding{sys.NewMonitor(), forbidden} }
	}
	return &strict
}

type forbidding struct {
	inner     check.Monitor
	forbidden func(key string) bool `check:"-"`
}

func (m *forbidding) Observe(node int, event any) error {
	if err := m.inner.Observe(node, event); err != nil {
		return err
	}
	if m.forbidden(snapshot.Key(m.inner)) {
		return &check.Violation{Property: "forbidden", Detail: fmt.Sprintf("%+v", m.inner)}
	}
	return nil
}

func fullyReduced() []search {
	return slices.DeleteFunc(everySearch(), func(s search) bool { return !s.full })
}
