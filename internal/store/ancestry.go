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

// keptCounters bounds the commits that a store remembers because a counter which is out of sight may name them.
const keptCounters = 1024

// note is for lists of such commits. It makes this one the last to be dropped.
func (a *ancestry) note(commit stamp) {
	if i := slices.IndexFunc(a.earlier, func(last stamp) bool { return last.lineage == commit.lineage }); i >= 0 {
		commit.flushes = max(commit.flushes, a.earlier[i].flushes)
		a.earlier = slices.Delete(a.earlier, i, i+1)
	}
	a.earlier = append(a.earlier[max(0, len(a.earlier)+1-keptCounters):], commit)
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

// loadDowngrade finds the last commit before a run of release 0.1.0, which no ancestry has. Counters may name it.
func (s *Store) loadDowngrade() error {
	return s.get(ownCommitKey, func(b []byte) error {
		r := wire.NewReader(b)
		if last := readStamp(&r); last.lineage != s.position.lineage {
			s.partings.note(last)
			s.accounted.note(last)
		}
		return r.Finish()
	})
}

func (s stamp) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendWord(b, s.lineage), s.flushes)
}

func readStamp(r *wire.Reader) stamp { return stamp{r.Word(), r.Uint()} }
