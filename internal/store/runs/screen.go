package runs

import "github.com/verdict-project/verdict/internal/store/codec"

// A Question is one slot of a call to [Set.Screen].
type Question struct {
	Slot       string
	Group      uint32
	MayContain bool // the answer
}

// Version changes whenever the Set's records do, and is never 0.
func (s *Set) Version() uint64 { return s.replacements.Load() + 1 }

// screenProbes is how many probes wait for memory together. Each reads one cache line, or three.
const screenProbes = 64

// Screen is [Set.MayContain] for several slots, whose waits for the filters' memory overlap. Its answers hold for as
// long as Version returns what Screen did.
func (s *Set) Screen(questions []Question) (version uint64) {
	var room [usualRuns]*file
	var pending [screenProbes]struct {
		probe
		file     *file
		question int
	}
	count := 0
	answer := func() {
		for i := range count {
			pending[i].aim()
		}
		for i := range count {
			p := &pending[i]
			if q := &questions[p.question]; p.file.mayHold(&p.probe, q.Group, q.Slot) {
				q.MayContain = true
			}
		}
		count = 0
	}

	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range questions {
		q := &questions[i]
		q.MayContain = s.current.err != nil
		hash := s.hash(q.Group, codec.BytesOf(q.Slot))
		for _, f := range s.current.covering(room[:0], q.Group, q.Slot) {
			p := &pending[count]
			p.file, p.question = f, i
			f.filter.choose(&p.probe, hash)
			if count++; count == len(pending) {
				answer()
			}
		}
	}
	answer()
	return s.Version()
}
