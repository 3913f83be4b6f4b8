package load

import (
	"fmt"
	"strings"
	"testing"
)

func TestASecondShowsItsCollectionsAndItsSlowestSync(t *testing.T) {
	read := func(collections, within1, within2, within4, all int) reading {
		r, err := parseReading(strings.NewReader(fmt.Sprintf(`go_gc_duration_seconds_sum 0.25
go_gc_duration_seconds_count %d
verdict_flush_seconds_bucket{le="0.001"} %d
verdict_flush_seconds_bucket{le="0.002"} %d
verdict_flush_seconds_bucket{le="0.004"} %d
verdict_flush_seconds_bucket{le="+Inf"} %d
`, collections, within1, within2, within4, all)))
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	first := read(3, 10, 10, 11, 11)
	for _, c := range []struct {
		why         string
		from, to    reading
		collections float64
		slowest     Millis
	}{
		{"a new process", reading{}, first, 3, 4},
		{"an idle second", first, first, 0, 0},
		{"an earlier second's slow sync does not count", first, read(4, 20, 21, 22, 22), 1, 2},
		{"a sync beyond the last bucket", first, read(5, 20, 20, 21, 22), 2, 8},
	} {
		var counts Counts
		counts.Add(c.from.Counts, c.to.Counts)
		if slowest := c.to.syncs.slowestSince(c.from.syncs); counts.Collections != c.collections || slowest != c.slowest {
			t.Errorf("%s: %v collections and syncs within %v ms, want %v and %v", c.why, counts.Collections, slowest, c.collections, c.slowest)
		}
	}
}
