package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/books"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A retention step of release 0.2.0 may have reached only some groups. The others then keep the names without a date, such as
// 2027/01/ID, and an export has both those decisions and the step. So an import first retires only the strict part of a loose
// span. In the end it retires the rest if the export has no decision there, and otherwise seals it: see [seal.Markers.HalfRetired].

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

// checkNoneIn fails if a step that reaches beyond its export was half done. To end it would shut out what it has kept under other prefixes.
func (u undated) checkNoneIn(cut []stream.Span) error {
	for _, span := range cut {
		if u.ending(span).Sealed != nil {
			return fmt.Errorf("a half-done retention step of release 0.2.0 has kept some %v, and the export covers only a part of those. "+
				"To close the names now would shut out the rest. Import an export of all of %q; "+
				"or join the exports of all the parts that you want, as with cat, and import that file with --wider-retirements=close. "+
				"Until then let no client in, since names that the step deleted can be won", span, span.Prefix)
		}
	}
	return nil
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
	ordered := books.Contents(read).Retirements()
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
