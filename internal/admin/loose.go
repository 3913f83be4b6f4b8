package admin

import (
	"cmp"

	"github.com/verdict-project/verdict/internal/core/seal"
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
