package recovery

import (
	"errors"
	"math/big"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A group can be sound, and yet lack a seal and the decisions under it, because an earlier recovery left it so for an
// import. So a survey says which seals each group has finished.

var errAwaitsImport = errors.New("the last recovery had --seal-later, and some groups still lack their seals. This plan would give them those, " +
	"and no import could then restore their lost decisions. Add --seal-later again; afterwards import your export, or run 'verdict seal'")

// noteFinished sets [Holdings.Finished], once s.Sealed is known.
func (s *Survey) noteFinished() {
	for group, held := range s.Groups {
		var bits big.Int
		for i, span := range s.Sealed {
			if held.markers.StageOf(span.Span) >= seal.Sealed {
				bits.SetBit(&bits, i, 1)
			}
		}
		if held.markers = nil; bits.Sign() > 0 {
			held.Finished = bits.Bytes()
		}
		s.Groups[group] = held
	}
}

// finished returns the seals that the directory has finished in a group.
func (s *Survey) finished(group uint32) (spans []stream.Span) {
	bits := new(big.Int).SetBytes(s.Groups[group].Finished)
	for i, span := range s.Sealed {
		if bits.Bit(i) == 1 {
			spans = append(spans, span)
		}
	}
	return spans
}

// hasUnfinishedSeals reports whether some group has finished one of the plan's seals on no disk.
func (p *Plan) hasUnfinishedSeals(layout *topology.Map, surveys []*Survey) bool {
	for group := range uint32(len(layout.Groups)) {
		var spans []stream.Span
		for _, s := range surveys {
			spans = append(spans, s.finished(group)...)
		}
		finished := stream.SetOf(spans, seal.Sealed)
		if slices.ContainsFunc(spansOf(layout, group, p.Sealed), func(s stream.Span) bool { return finished.StageOf(s.Span) < seal.Sealed }) {
			return true
		}
	}
	return false
}

// spansOf leaves out the single slots of other groups.
func spansOf(layout *topology.Map, group uint32, spans []stream.Span) []stream.Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s stream.Span) bool { return s.Kind == seal.KindSlot && layout.GroupOf(s.Prefix) != group })
}
