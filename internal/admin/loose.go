package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A retention step of release 0.2.0 may have reached only some groups. The others then keep the names without a date, such as
// 2027/01/ID, and an export has both those decisions and the step. So an import first retires only the strict part of a loose
// span. In the end it retires the rest if the export has no decision there, and otherwise seals it: see [seal.Markers.HalfRetired].

// UndatedNames is an operator's choice for those names, where the data cannot show what the step did to them, or the cluster cannot
// hold what it shows. Without one, such an import, restore or recovery is refused. It is a value for a flag.
type UndatedNames string

// The choices.
const (
	// KeepUndated loses no decision, and may bring back some that the step had deleted.
	KeepUndated UndatedNames = "keep"
	// RetireUndated finishes the step.
	RetireUndated UndatedNames = "retire"
)

// UndatedAdvice ends such a refusal.
const UndatedAdvice = "Give --undated-names=keep to keep every such decision that is left, or --undated-names=retire to finish the step, which deletes them"

// Set implements pflag.Value.
func (u *UndatedNames) Set(text string) error {
	if *u = UndatedNames(text); *u != KeepUndated && *u != RetireUndated {
		return errors.New("give keep or retire")
	}
	return nil
}

func (u *UndatedNames) String() string { return string(*u) }

// Type implements pflag.Value.
func (*UndatedNames) Type() string { return "keep|retire" }

// HiddenStep is the refusal of an input that has both a half-done step and a seal that covers it: see [retention.Hides].
func HiddenStep(step stream.Span) error {
	return fmt.Errorf("a retention step of release 0.2.0 has deleted only some %v, those without a date such as 2027/01/ID, and a seal covers them all. "+
		"The seal would replace the step's marker, and release 0.3.0 would call the deleted names never decided. %s", step, UndatedAdvice)
}

// strictly returns a retirement without the names that have no date.
func strictly(n Note) Note { return Note{Retired: &stream.Span{Span: n.Retired.Strict()}} }

// undated remembers, of the names in which a date runs on into a word, enough to tell whether a loose span holds any.
// In an export they may come before that span.
type undated map[seal.Span]string // by the span without its watermark: the name with the earliest date

func (u undated) note(slot string) {
	for i := range len(slot) {
		if slot[i] != '1' && slot[i] != '2' {
			continue
		}
		for _, span := range [...]seal.Span{seal.Dated(slot[:i], 0), seal.Compact(slot[:i], 0)} {
			at, loose := span.TimeOf(slot[i:])
			if loose == 0 {
				continue
			} else if _, strict := span.Strict().TimeOf(slot[i:]); strict > 0 {
				continue
			}
			if earliest, _ := span.TimeOf(cmp.Or(u[span], slot)[i:]); at <= earliest {
				u[span] = slot
			}
		}
	}
}

// ending returns the note that ends a loose retirement.
func (u undated) ending(retired stream.Span) Note {
	if retired.Contains(u[seal.Span{Kind: retired.Kind, Prefix: retired.Prefix}]) {
		return Note{Sealed: &retired}
	}
	return Note{Retired: &retired}
}

// withHalfRetired returns a page with the retirements to write. Where a loose span holds the whole prefix of an export, to retire that prefix
// would delete what other groups have kept. So the span itself is written before the first decision, and until then nothing.
// During an upgrade the replicas do not name the span, and an export that needs it fails.
func (e Exporter) withHalfRetired(ctx context.Context, at *Position, page Page) (Page, error) {
	whole := stream.Span{Span: seal.Prefix(e.Prefix)}
	if i := slices.Index(page.Retired, whole); i >= 0 && at.retired.StageOf(whole.Span) != seal.Retired && stream.MayBeHalfRetired(e.Prefix) {
		page.Retired, at.half = slices.Delete(page.Retired, i, i+1), append(at.half, whole)
	}
	at.half = stream.SpansOf(stream.SetOf(append(at.half, page.HalfRetired...), seal.Retired))
	if at.Written+len(page.Decisions)+len(page.Conflicts) == 0 {
		return page, nil
	} else if slices.Contains(at.half, whole) {
		if err := e.checkOrdered(ctx, whole); err != nil {
			return page, err
		}
	}
	page.Retired, at.half = append(page.Retired, at.half...), nil
	return page, nil
}

// checkOrdered fails unless an order retires the whole of a span. Unlike a step, that reaches every group.
func (e Exporter) checkOrdered(ctx context.Context, whole stream.Span) error {
	read, err := e.Books(ctx)
	if err != nil {
		return err
	}
	ordered := retention.Contents(read).Retirements()
	for _, pending := range read.UnderWay {
		if pending.Retire {
			ordered = append(ordered, pending.Span)
		}
	}
	if slices.ContainsFunc(ordered, func(span stream.Span) bool { return span.Includes(whole.Span) }) {
		return nil
	}
	return fmt.Errorf("only some groups have retired the %v: export a prefix that ends before the date, or wait until the upgrade has ended", whole)
}

// lastRetirements ends an export that has found no decision in its half-retired spans.
func (at *Position) lastRetirements(prefix string) (page Page) {
	for _, span := range at.half {
		if at.Skipped == 0 {
			span, _ = span.Under(prefix)
		}
		page.Retired = append(page.Retired, span)
	}
	return page
}
