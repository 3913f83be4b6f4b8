package merge

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// detour is a way to take an exit: legs that end in its roots, with its effect.
type detour struct {
	legs []leg
	to   uint32
}

// detour looks for other exits that a node can take first, and still end in the
// same roots. It has then sent more and lost nothing, so the direct way is not needed.
func (s *search) detour(view uint32, index int) *detour {
	return s.views.At(view).detours.Get(index, func() *detour {
		direct := s.views.At(view).exits[index]
		target := s.views.At(direct.to)
		legs, muted := []leg{{view, direct}}, slices.Clone(target.muted)
		for s.uses(Detours) && !s.stopped() {
			first, then, ok := s.split(legs[len(legs)-1])
			if !ok {
				break
			}
			legs = append(legs[:len(legs)-1], first, then)
			for _, o := range s.graph.Outputs(first.exit.effect) {
				if s.graph.Output(o).Kind == local.Message {
					muted = append(muted, o)
				}
			}
		}
		s.resolve(direct.to) // the verifier needs it
		return &detour{legs, s.resolve(s.intern(target.core, sortedSet(muted)))}
	})
}

// split looks for two legs that do all that one does, and send more.
func (s *search) split(l leg) (first, then leg, ok bool) {
	place := s.coreOf(l.exit.to).place
	for _, x := range s.views.At(l.view).exits {
		if !x.sendsOnly || x.effect == l.exit.effect || !x.spent.Within(l.exit.spent) {
			continue
		}
		between := s.resolve(x.to)
		for _, y := range s.views.At(between).exits {
			if y.effect == l.exit.effect && s.coreOf(y.to).place == place {
				return leg{l.view, x}, leg{between, y}, true
			}
		}
	}
	return first, then, false
}
