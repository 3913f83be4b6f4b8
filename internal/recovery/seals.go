package recovery

import (
	"cmp"
	"errors"
	"math/big"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/books"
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

// unfinishedSeals returns the plan's seals that some group has finished on no disk.
func (p *Plan) unfinishedSeals(layout *topology.Map, surveys []*Survey) (unfinished []books.ImposedSeal) {
	lacking := map[stream.Span]*big.Int{}
	for group := range uint32(len(layout.Groups)) {
		var spans []stream.Span
		for _, s := range surveys {
			spans = append(spans, s.finished(group)...)
		}
		finished := stream.SetOf(spans, seal.Sealed)
		for _, span := range spansOf(layout, group, p.Sealed) {
			if finished.StageOf(span.Span) < seal.Sealed {
				groups := cmp.Or(lacking[span], new(big.Int))
				lacking[span] = groups.SetBit(groups, int(group), 1)
			}
		}
	}
	for _, span := range p.Sealed {
		if groups := lacking[span]; groups != nil {
			unfinished = append(unfinished, books.ImposedSeal{Span: span, Groups: groups.Bytes()})
		}
	}
	return unfinished
}

// imposedSeals returns those of all surveys, each once.
func imposedSeals(surveys []*Survey) (all []books.ImposedSeal) {
	for _, s := range surveys {
		for _, imposed := range s.Imposed {
			if !slices.ContainsFunc(all, func(o books.ImposedSeal) bool {
				return o.Span == imposed.Span && slices.Equal(o.Groups, imposed.Groups)
			}) {
				all = append(all, imposed)
			}
		}
	}
	return all
}

// withdrawnFrom returns the seals that the plan takes back in a group.
func (p *Plan) withdrawnFrom(group uint32) (seals *seal.Markers) {
	for _, imposed := range p.Withdrawn {
		if imposed.In(group) {
			seals = seals.With(seal.Marker{Span: imposed.Span.Span, Stage: seal.Sealed})
		}
	}
	return seals
}

// spansOf leaves out the single slots of other groups.
func spansOf(layout *topology.Map, group uint32, spans []stream.Span) []stream.Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s stream.Span) bool { return s.Kind == seal.KindSlot && layout.GroupOf(s.Prefix) != group })
}

// retirementsOf returns the spans that the plan retires in a group, and the loose ones of which it retires only the strict part.
// A retention step of release 0.2.0 may have reached only some groups, and the others keep the names without a date. An undamaged
// survivor knows which its group is, and passes that on with its markers. With SealLater, so does the import.
func (p *Plan) retirementsOf(group uint32) (retired, loose []stream.Span) {
	knows := slices.ContainsFunc(p.Disks, func(d Disk) bool { return d.State.Damage == "" && slices.Contains(d.Groups, group) })
	for _, span := range p.Retired {
		if span.IsLoose() && (knows || p.Choices.SealLater) {
			loose, span = append(loose, span), stream.Span{Span: span.Strict()}
		}
		retired = append(retired, span)
	}
	return retired, loose
}
