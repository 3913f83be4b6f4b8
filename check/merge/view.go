package merge

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// view is a set of states of one node: those that a core's roots lead to by
// silent steps. A step is silent if all its outputs are muted, which they are
// when nobody else would notice them.
type view struct {
	core uint32
	// muted is sorted. Goals and noise are muted without being listed.
	muted []local.Output

	once sync.Once
	*summary
	// same is the view without those of muted that never occur.
	same uint32

	viewLinks
}

// viewLinks is how a view relates to others in one attempt.
type viewLinks struct {
	// used is set once a box with this view has been expanded.
	used atomic.Bool

	plus  table.Memo[local.Input, uint32]
	quiet table.Memo[uint64, uint32]
	// detours holds, by the index of an exit, the way to take it that sends the most.
	detours table.Memo[int, *detour]
	// holds says whether other views lie within this one, and covers lists those
	// for which a covered box relies on it.
	holds  table.Memo[uint32, bool]
	covers table.Memo[uint32, struct{}]
}

// intern returns the number of a view, without doing any work on it.
func (s *search) intern(core uint32, muted []local.Output) uint32 {
	list := s.muteds.Intern(string(local.AppendKey(make([]byte, 0, 64), muted)), func(_ uint32, stored *[]local.Output) { *stored = muted })
	return s.views.Intern([2]uint32{core, list}, func(_ uint32, v *view) { v.core, v.muted = core, *s.muteds.At(list) })
}

// resolve summarises a view, and returns the number of its canonical form.
func (s *search) resolve(id uint32) uint32 {
	v := s.views.At(id)
	v.once.Do(func() {
		most, work := int64(math.MaxInt64), &s.walked
		if s.cores.At(v.core).open {
			most, work = s.sealCredit(), &s.sealing
		}
		w := s.walkUpTo(v, most)
		defer w.release()
		work.Add(int64(len(w.reached.Points)))
		v.summary, v.same = w.summarise(), id
		if occurring := v.occurring(v.muted); len(occurring) < len(v.muted) {
			v.same = s.intern(v.core, occurring)
			same := s.views.At(v.same)
			same.once.Do(func() { same.summary, same.same = v.summary, v.same })
		}
	})
	return v.same
}

// receive returns a view with one more message in its inbox.
func (s *search) receive(id uint32, message *local.OutputInfo) uint32 {
	v := s.views.At(id)
	return v.plus.Get(message.Input, func() uint32 { return s.intern(s.arrive(v.core, message).core, v.muted) })
}

// hush mutes those of a view's loud outputs that are not news, and then those
// that this brings within reach. It returns a canonical view.
func (s *search) hush(id uint32, left local.Spent, isNews func(local.Output) bool) uint32 {
	const word = 48 // outputs to a key, the rest of which is their offset
	id = s.resolve(id)
	for from := 0; s.uses(Fold) && from < len(s.views.At(id).loud) && !s.stopped(); {
		v := s.views.At(id)
		loud := v.loud[from:min(from+word, len(v.loud))]
		var stale uint64
		for i, c := range loud {
			if c.spent.Within(left) && !isNews(c.output) {
				stale |= 1 << i
			}
		}
		if stale == 0 {
			from += word
			continue
		}
		id, from = v.quiet.Get(stale|uint64(from/word)<<word, func() uint32 {
			muted := slices.Clone(v.muted)
			for i := range (table.Bits{stale}).All() {
				muted = append(muted, loud[i].output)
			}
			return s.resolve(s.intern(v.core, sortedSet(muted)))
		}), 0
	}
	return id
}

func sortedSet(outputs []local.Output) []local.Output {
	slices.Sort(outputs)
	return slices.Compact(outputs)
}
