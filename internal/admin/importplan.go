package admin

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// importPlan gathers what an import must do besides proposing the decisions of its input.
type importPlan struct {
	wider   Wider
	undated UndatedNames
	omit    func(slot string) bool

	retirements             []Note // that are still to be applied, before any further decision
	trims                   []Note // which follow the decisions, since a node can compare a chain with its own only before that is trimmed
	seals                   []Note // and rules
	retired, skipped, loose []stream.Span
	kept                    undated
	logs                    oncelog.LongLogs
	exporters               map[string]bool
}

func (im Importer) newPlan() *importPlan {
	return &importPlan{wider: im.Wider, undated: im.Undated, omit: im.Omit, kept: undated{}, logs: oncelog.LongLogs{}, exporters: map[string]bool{}}
}

// decisions yields those to propose that follow the first skip lines, and takes all else into the plan.
func (p *importPlan) decisions(from io.Reader, skip int) iter.Seq2[Line, error] {
	noteSkipped := func(text []byte) { noteSkippedLog(p.logs, text) }
	return func(yield func(Line, error) bool) {
		for l, err := range readLines(from, skip, noteSkipped, func(cluster string) { p.exporters[cluster] = true }) {
			if err == nil && l.note != nil {
				err = p.addNote(l)
			}
			if err != nil {
				yield(l, err)
				return
			} else if l.note != nil || p.omit != nil && p.omit(l.Slot) {
				continue
			}
			p.kept.note(l.Slot)
			if p.logs.Note(l.Slot, paxos.Decision(l.Proposal)); !yield(l, nil) {
				return
			}
		}
	}
}

func (p *importPlan) addNote(l Line) error {
	span := l.note.Retired
	switch {
	case span == nil:
		p.seals = append(p.seals, *l.note)
	case span.Kind == seal.KindSlot && strings.Contains(span.Prefix, chain.ClaimTag): // no order can name it, so its name's retirement has overtaken a reader
		p.retired = append(p.retired, *span)
	case l.reachesBeyond() && p.wider == SkipWider:
		p.skipped = append(p.skipped, *span)
	case l.reachesBeyond() && p.wider == "":
		return l.widerError()
	case !span.IsLoose() || p.undated == RetireUndated:
		p.retirements, p.retired = append(p.retirements, *l.note), append(p.retired, *span)
	case l.reachesBeyond() && p.wider != CloseWider: // even if this part has no such name, and looks like that of a finished step
		return fmt.Errorf("line %d: release 0.2.0 may have retired only some %v, and to close them all would shut out the decisions that this input lacks. "+
			"Import an export of all of %q; or give the exports of all the parts that you want at once, with --wider-retirements=close", l.Number, span, span.Prefix)
	default:
		p.retirements, p.retired, p.loose = append(p.retirements, strictly(*l.note)), append(p.retired, *span), append(p.loose, *span)
	}
	return nil
}

func (l Line) widerError() error {
	if !l.exported {
		return fmt.Errorf("line %d would retire all %v, and without a header that may be more than was exported. %s", l.Number, l.note.Retired, widerAdvice)
	}
	return fmt.Errorf("line %d: the export is of %q, and would retire all %v, since a watermark cannot be cut inside a time. %s",
		l.Number, l.prefix, l.note.Retired, widerAdvice)
}

// closing returns the notes that follow the last decision.
func (p *importPlan) closing() ([]Note, error) {
	notes := withoutSealsOf(p.skipped, slices.Clone(p.seals))
	for _, span := range p.loose {
		end := p.kept.ending(span)
		hidden := end.Sealed != nil && slices.ContainsFunc(notes, func(n Note) bool { return n.Sealed != nil && retention.Hides(*n.Sealed, span) })
		if !hidden {
			notes = append(notes, end)
		} else if p.undated != KeepUndated {
			return nil, HiddenStep(span)
		}
	}
	return notes, nil
}

// Wider says what to do with a retirement that reaches beyond its export's prefix. No span holds just the names under
// batch/2025-0 that a watermark of batch/ has retired, so their export has the whole watermark. To apply that retires
// names which were not exported, and to skip it lets retired slots be won again. So only an operator can choose.
type Wider string

// The choices. Without one, such an import fails.
const (
	ApplyWider Wider = "apply"
	SkipWider  Wider = "skip"
	// CloseWider is ApplyWider, and also says that no export with other decisions that a half-done step has kept is still to come.
	CloseWider Wider = "close"
)

const widerAdvice = "Give --wider-retirements=apply to retire them all here, or --wider-retirements=skip to retire and seal none of them, so that they can be won again"

// reachesBeyond reports whether a line's retirement may cover more than was exported, which only the header says.
func (l Line) reachesBeyond() bool {
	return !l.exported && l.note.Retired.Kind != seal.KindPrefix || !strings.HasPrefix(l.note.Retired.Prefix, l.prefix)
}

// withoutSealsOf drops the seals that may hold names whose retirement was skipped. The export lacks those decisions,
// and a seal would call them never decided.
func withoutSealsOf(skipped []stream.Span, notes []Note) []Note {
	return slices.DeleteFunc(notes, func(n Note) bool {
		return n.Sealed != nil && slices.ContainsFunc(skipped, func(retired stream.Span) bool {
			_, some := stream.Span{Span: retired.Loose()}.Under(n.Sealed.Prefix) // see stream.MayHaveBeenDeleted
			return some
		})
	})
}
