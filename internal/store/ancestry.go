package store

import (
	"cmp"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// ancestry is the history that led to a store's present records: the last commit of each earlier lineage, and then
// the present lineage. A cursor names a commit, and counts only if that is in this history.
type ancestry struct {
	earlier []stamp
	lineage uint64
}

// keptLineages bounds an ancestry. A cursor from before that many starts is not honoured, which costs only time.
const keptLineages = 64

// includes reports whether the store descends from a commit that some store has synced.
func (a *ancestry) includes(commit stamp) bool {
	return commit.lineage == a.lineage ||
		slices.ContainsFunc(a.earlier, func(last stamp) bool { return last.lineage == commit.lineage && last.flushes >= commit.flushes })
}

// begin notes that a new lineage follows the commit that Open found.
func (a *ancestry) begin(lineage uint64, found stamp) {
	a.earlier = append(a.earlier[max(0, len(a.earlier)+1-keptLineages):], found)
	a.lineage = lineage
}

func (a *ancestry) append(b []byte) []byte {
	for _, last := range a.earlier {
		b = last.append(b)
	}
	return b
}

func (a *ancestry) decode(b []byte) error {
	r := wire.NewReader(b)
	for r.Len() > 0 {
		a.earlier = append(a.earlier, readStamp(&r))
	}
	return r.Finish()
}

func (s *Store) loadAncestry() error {
	return cmp.Or(s.get(ancestryKey, s.ancestry.decode), s.get(partingsKey, s.partings.decode))
}

func (s stamp) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendWord(b, s.lineage), s.flushes)
}

func readStamp(r *wire.Reader) stamp { return stamp{r.Word(), r.Uint()} }
