package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A seal that is under way has answered clients in some groups, while others may still decide. So a backup can neither
// record it, nor claim to have all seals. It says that its seals are as of the last reading before that order appeared.
// The same goes for a retirement and a retention step, which seal first.

const booksEvery = 2 * time.Second

// reading is the cluster's finished seals and its rules at some time.
type reading struct {
	began  time.Time
	sealed []stream.Span
	rules  []admin.Retention
	plain  bool // see place.PlainText
	// retired has the spans that every group has retired on an order.
	retired *seal.Markers
	// underWay has, for each unfinished order, when the last reading without it began. That is zero if this run has had none.
	underWay map[retention.Order]time.Time
}

// complete returns a time of this run such that the reading has every seal which a client met before it, or else zero.
func (read *reading) complete() time.Time {
	earliest := read.began
	for _, absent := range read.underWay {
		if absent.Before(earliest) {
			earliest = absent
		}
	}
	return earliest
}

// lastWithout returns when the last reading up to this one began that lacked an order, and all that it may have replaced.
func (read *reading) lastWithout(order retention.Order) time.Time {
	if read == nil {
		return time.Time{}
	}
	earliest := read.began
	for pending, absent := range read.underWay {
		if order.Span.Includes(pending.Span.Span) && absent.Before(earliest) {
			earliest = absent
		}
	}
	return earliest
}

func (r *recorder) readBooks(ctx context.Context) error {
	earlier, read := r.books.Load(), &reading{began: time.Now().UTC(), underWay: map[retention.Order]time.Time{}}
	ordered, err := r.Books(ctx)
	if _, passing := errors.AsType[admin.UnavailableError](err); ctx.Err() != nil {
		return nil
	} else if err != nil && (passing || earlier != nil) { // if a right has ended, the feed says so too
		r.Waiting(fmt.Sprint("the seals cannot be read: ", err))
		return nil
	} else if err != nil {
		return err
	}
	read.plain, read.retired = ordered.PlainText, setOf(retention.Contents(ordered).Retirements())
	for _, note := range ordered.Notes("") {
		if note.Sealed != nil {
			read.sealed = append(read.sealed, *note.Sealed)
		} else if note.Retention != nil {
			read.rules = append(read.rules, *note.Retention)
		}
	}
	for _, pending := range ordered.UnderWay {
		if pending.Retire || pending.Span.Span != seal.Prefix("") { // the seal of the whole cluster is never restored
			read.underWay[pending.Order] = earlier.lastWithout(pending.Order)
		}
	}
	for _, step := range ordered.Steps {
		order := retention.Order{Span: step} // which it becomes if it is cut short
		read.underWay[order] = earlier.lastWithout(order)
	}
	if ordered.Unheard != nil { // such a group may have begun any step since the last whole reading
		read.began = earlier.lastWithout(retention.Order{Span: stream.Span{Span: seal.Prefix("")}})
	}
	if r.books.Store(read); ordered.Unheard != nil {
		r.Waiting(fmt.Sprintf("group %d has no majority that has confirmed its seals", ordered.Unheard[0]))
	} else if read.complete().IsZero() {
		r.Waiting("a seal or a retirement is under way: see 'verdict books'")
	}
	return nil
}
