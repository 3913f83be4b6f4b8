package cases

import (
	"hash/maphash"

	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/local"
)

var seed = maphash.MakeSeed()

// alike numbers the vertices of some paths from 0, so that those from which the
// same steps can follow share a number. Merging them about halves the work of every
// later split. It can only add paths, so the verifier need not do it.
func alike(p *deduce.Paths) (classes []uint32) {
	type signature struct {
		spent local.Spent
		final bool
		arcs  uint64
	}
	classes, numbers := make([]uint32, len(p.Vertices)), map[signature]uint32{}
	for count := -1; len(numbers) > count; {
		count = len(numbers)
		clear(numbers)
		finer := make([]uint32, len(classes))
		for v, vertex := range p.Vertices {
			s := signature{spent: vertex.Spent, final: vertex.Final}
			for _, arc := range p.Arcs(uint32(v)) {
				s.arcs += maphash.Comparable(seed, [4]uint32{classes[arc.To], uint32(arc.Input), uint32(arc.Effect), uint32(arc.Turn)})
			}
			if _, known := numbers[s]; !known {
				numbers[s] = uint32(len(numbers))
			}
			finer[v] = numbers[s]
		}
		classes = finer
	}
	return classes
}
