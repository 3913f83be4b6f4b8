//go:build known

package store_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/known"
)

// A group's set of markers never changes, so each seal copies it.
func TestKnownIssueManySealsCostQuadraticTime(t *testing.T) {
	allocated := func(seals int) uint64 {
		var before, after runtime.MemStats
		var set *seal.Markers
		runtime.ReadMemStats(&before)
		for i := range seals {
			set = set.With(seal.Marker{Span: seal.Prefix(fmt.Sprintf("day/%d/", i)), Stage: seal.Sealed})
		}
		runtime.ReadMemStats(&after)
		if set.Len() != seals {
			t.Fatalf("%d seals left %d markers", seals, set.Len())
		}
		return after.TotalAlloc - before.TotalAlloc
	}
	var broken error
	if few, many := allocated(500), allocated(2000); many > 8*few {
		broken = fmt.Errorf("four times as many seals allocate %d times as much: %d MiB", many/few, many>>20)
	}
	known.Issue(t, broken)
}
