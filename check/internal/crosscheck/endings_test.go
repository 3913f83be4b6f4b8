package crosscheck

import (
	"maps"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/exhaust"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// requireEndingsEverywhere fails unless an ending is played from just those states of
// the nodes that the plain search reaches.
func requireEndingsEverywhere(t *testing.T, sys *check.System, want outcomes) {
	t.Helper()
	if len(want.broken) > 0 {
		return
	}
	ended, watched := map[string]bool{}, *sys
	watched.Endings = []check.Ending{{Name: "look", Play: func(run *check.Run, _ func(string)) *check.Violation {
		ended[snapshot.Key(run.Nodes)] = true
		return nil
	}}}
	if _, err := exhaust.Search(t.Context(), &watched, check.Options{Workers: 1}); err != nil || !maps.Equal(ended, want.nodes) {
		t.Fatalf("%s: endings were played from %d states, want %d: %v", sys.Name, len(ended), len(want.nodes), err)
	}
}
