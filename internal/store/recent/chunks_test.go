package recent

import (
	"testing"

	"github.com/verdict-project/verdict/internal/store/changelog"
)

func TestATableUsesTheChunksOfAnEarlierOne(t *testing.T) {
	const count = 2000 // in over a dozen chunks
	table, record := New(changelog.Point{}), make([]byte, 120)
	allocations := testing.AllocsPerRun(10, func() {
		for range count {
			table.extend()
			table.keep(record)
		}
		table = table.Recycle(changelog.Point{}, count)
	})
	if allocations > 10 {
		t.Errorf("a table allocates %v times", allocations)
	}
}
