package recovery

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A group can be sound, and yet lack a seal and the decisions under it, because an earlier recovery left it so for an
// import. So a survey says which seals each group has finished.

// noteFinished sets [Holdings.Finished] and [Holdings.Begun], once s.Sealed is known.
func (s *Survey) noteFinished() {
	for group, held := range s.Groups {
		var finished, begun big.Int
		for i, span := range s.Sealed {
			if stage := held.markers.StageOf(span.Span); stage >= seal.Sealed {
				finished.SetBit(&finished, i, 1)
			} else if stage == seal.Closed {
				begun.SetBit(&begun, i, 1)
			}
		}
		held.markers, held.Finished, held.Begun = nil, append(held.Finished, finished.Bytes()...), append(held.Begun, begun.Bytes()...)
		s.Groups[group] = held
	}
}

// reached returns the seals that have come to a stage in a group, on some disk.
func reached(stage seal.Stage, group uint32, surveys []*Survey) *seal.Markers {
	var spans []stream.Span
	for _, s := range surveys {
		bits := new(big.Int).SetBytes(s.Groups[group].Finished)
		if stage == seal.Closed {
			bits.Or(bits, new(big.Int).SetBytes(s.Groups[group].Begun))
		}
		for i, span := range s.Sealed {
			if bits.Bit(i) == 1 {
				spans = append(spans, span)
			}
		}
	}
	return stream.SetOf(spans, stage)
}

// sealsShortOf returns the plan's seals that some group has brought to a stage on no disk.
func (p *Plan) sealsShortOf(stage seal.Stage, layout *topology.Map, surveys []*Survey) (short []retention.ImposedSeal) {
	lacking := map[stream.Span]*big.Int{}
	for group := range uint32(len(layout.Groups)) {
		has := reached(stage, group, surveys)
		for _, span := range spansOf(layout, group, p.Sealed) {
			if has.StageOf(span.Span) < stage {
				groups := cmp.Or(lacking[span], new(big.Int))
				lacking[span] = groups.SetBit(groups, int(group), 1)
			}
		}
	}
	for _, span := range p.Sealed {
		if groups := lacking[span]; groups != nil {
			short = append(short, retention.ImposedSeal{Span: span, Groups: groups.Bytes()})
		}
	}
	return short
}

// spansOf leaves out the single slots of other groups.
func spansOf(layout *topology.Map, group uint32, spans []stream.Span) []stream.Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s stream.Span) bool { return s.Kind == seal.KindSlot && layout.GroupOf(s.Prefix) != group })
}

// A retention step of release 0.2.0 may have reached only some groups, and the others keep the names without a date. But a replica
// may also lack the step's loose marker because it is behind. So only a majority can tell that the step has missed a group. Otherwise the operator must choose.

// findSpared returns, for each loose span, the groups that get it only if a survivor or an import passes it on.
func (p *Plan) findSpared(old *topology.Map, surveys []*Survey) (spared []retention.ImposedSeal, _ error) {
	for _, span := range p.Retired {
		if !span.IsLoose() {
			continue
		}
		reached, hasRecords, lacking := map[uint32]bool{}, map[uint32]bool{}, map[uint32]int{}
		for _, s := range surveys {
			for group, held := range s.Groups {
				hasRecords[group] = hasRecords[group] || held.Records+held.Salvaged > 0
				if slices.Contains(held.Loose, span) {
					reached[group] = reached[group] || !held.empty()
				} else if s.State.Damage == "" && !held.empty() {
					lacking[group]++
				}
			}
		}
		missed := map[uint32]bool{}
		for group := range uint32(len(old.Groups)) {
			switch {
			case reached[group]:
			case lacking[group] > len(old.Groups[group])/2, hasRecords[group] && p.Choices.Undated == admin.KeepUndated:
				missed[group] = true
			case hasRecords[group] && p.Choices.Undated == "":
				return nil, fmt.Errorf("a retention step of release 0.2.0 has deleted %v in some groups, those without a date such as 2027/01/ID included. "+
					"Too few sound disks of group %d are here to tell whether it has there. Survey every disk that is left. If these are all: %s", span, group, admin.UndatedAdvice)
			}
		}
		var groups big.Int
		for group := range uint32(len(old.Groups)) {
			if missed[group] || p.Choices.SealLater && (len(missed) > 0 || lacking[group] == 0) {
				groups.SetBit(&groups, int(group), 1)
			}
		}
		spared = append(spared, retention.ImposedSeal{Span: span, Groups: groups.Bytes()})
	}
	return spared, nil
}

// retirementsOf returns the spans that the plan retires in a group, and the loose ones of which it retires only the strict part.
func (p *Plan) retirementsOf(group uint32) (retired, loose []stream.Span) {
	for _, span := range p.Retired {
		if slices.ContainsFunc(p.Spared, func(s retention.ImposedSeal) bool {
			return s.Span == span && new(big.Int).SetBytes(s.Groups).Bit(int(group)) == 1
		}) {
			loose, span = append(loose, span), stream.Span{Span: span.Strict()}
		}
		retired = append(retired, span)
	}
	return retired, loose
}
