package evidence

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// ancestry is the history that led to a store's present records: the last commit of each earlier lineage, and then
// the present lineage. A cursor names a commit, and counts only if that is in this history.
type ancestry struct {
	earlier []Stamp
	present uint64
}

// keptLineages bounds an ancestry. A cursor from before that many starts is not honoured, which costs only time.
const keptLineages = 64

// includes reports whether the store descends from a commit that some store has synced.
func (a *ancestry) includes(commit Stamp) bool {
	return commit.Lineage == a.present ||
		slices.ContainsFunc(a.earlier, func(last Stamp) bool { return last.Lineage == commit.Lineage && last.Flushes >= commit.Flushes })
}

// begin notes that a new lineage follows the commit that Open found.
func (a *ancestry) begin(lineage uint64, found Stamp) {
	a.earlier = append(a.earlier[max(0, len(a.earlier)+1-keptLineages):], found)
	a.present = lineage
}

// note is for the lists of commits that a counter which is out of sight may name. A counter can come back at any time, so
// none is ever dropped. Each takes about 12 bytes, and only a start that misses a counter adds one, as after a reboot.
func (a *ancestry) note(commit Stamp) {
	if i := slices.IndexFunc(a.earlier, func(last Stamp) bool { return last.Lineage == commit.Lineage }); i >= 0 {
		commit.Flushes = max(commit.Flushes, a.earlier[i].Flushes)
		a.earlier = slices.Delete(a.earlier, i, i+1)
	}
	a.earlier = append(a.earlier, commit)
}

func (a *ancestry) append(b []byte) []byte {
	for _, last := range a.earlier {
		b = last.Append(b)
	}
	return b
}

func (a *ancestry) decode(b []byte) error {
	r := wire.NewReader(b)
	for r.Len() > 0 {
		a.earlier = append(a.earlier, ReadStamp(&r))
	}
	return r.Finish()
}
