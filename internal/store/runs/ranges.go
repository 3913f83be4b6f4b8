package runs

import (
	"slices"
	"sort"
	"strings"
)

// ranges finds the file of every run that a slot falls into, with one search and not one for each run.
//
// It cuts the names wherever a run begins or a file ends. Say that one run has the files a-f and g-z, and another has
// c-k. The ranges then begin at a, at c, after f, after k and after z, and the second has the files a-f and c-k.
type ranges struct {
	starts []string // in order
	// The files of range i, the newest first, are those with the indexes chosen[rows[i]:rows[i+1]].
	rows, chosen []int32
	files        []file
}

func rangesOf(stack []run) (x ranges) {
	// From a cut's name on, a run's slots are in one file, or in none if that is -1.
	type cut struct {
		name      string
		run, file int32
	}
	var cuts []cut
	for i, r := range stack {
		if r.files = r.files[r.seek(r.from):]; len(r.files) == 0 {
			continue
		}
		from := max(r.from, r.files[0].first)
		for _, f := range r.files {
			cuts, x.files = append(cuts, cut{from, int32(i), int32(len(x.files))}), append(x.files, f)
			from = f.last + "\x00"
		}
		cuts = append(cuts, cut{from, int32(i), -1})
	}
	slices.SortFunc(cuts, func(a, b cut) int { return strings.Compare(a.name, b.name) })

	x.starts, x.rows, x.chosen = make([]string, len(cuts)), make([]int32, len(cuts)+1), make([]int32, 0, len(cuts)*len(stack))
	current := slices.Repeat([]int32{-1}, len(stack))
	for i, c := range cuts {
		current[c.run] = c.file
		for _, f := range slices.Backward(current) {
			if f >= 0 {
				x.chosen = append(x.chosen, f)
			}
		}
		x.starts[i], x.rows[i+1] = c.name, int32(len(x.chosen))
	}
	return x
}

// appendFiles appends the only file of each run that can hold a slot, the newest first.
func (x *ranges) appendFiles(to []*file, slot string) []*file {
	if next := sort.Search(len(x.starts), func(i int) bool { return x.starts[i] > slot }); next > 0 {
		for _, f := range x.chosen[x.rows[next-1]:x.rows[next]] {
			to = append(to, &x.files[f])
		}
	}
	return to
}
