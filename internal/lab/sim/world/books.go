package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// closings is what the operator has done to close the books.
type closings struct {
	ordered, confirmed *seal.Markers
	seals              []retention.Receipt
	underWay           int
	rules              int // in force for the prefix dated
}

const dated = "dated/"

// closeSome seals or retires some names, while callers race for them. In half of the cases the command dies as soon as
// the cluster has taken the order, which must end all the same.
func (a action) closeSome() {
	s, prefix := a.newSlot(), pick(a.r, prefixes...)
	m := seal.Marker{Span: seal.Prefix(prefix), Stage: pick(a.r, seal.Sealed, seal.Retired, seal.Retired)}
	if m.Stage == seal.Retired {
		m.Span = pick(a.r, m.Span, m.Span, seal.Before(prefix, prefix+"/4"), seal.Slot(pick(a.r, a.slots...).name))
	}
	a.say(a.nodes[:1], "close", m)
	began, dies := time.Now(), a.r.IntN(2) == 0
	confirmed := a.record.History().Close(history.Closing{Retires: m.Stage == seal.Retired, From: func(slot string) (time.Time, bool) { return began, m.Span.Contains(slot) }})
	a.call(func() { a.ask(a.anyone(), s, s.first) })
	a.crowd(6, 16*(a.setup.Latency+a.setup.Sync), a.visit)
	a.carry(m, dies, func(receipt retention.Receipt) {
		if confirmed(); !receipt.Retire {
			a.books.seals = append(a.books.seals, receipt)
		}
	})
}

// carry begins an order, and repeats it until it has a receipt.
func (w *world) carry(m seal.Marker, dies bool, ended func(retention.Receipt)) {
	order := retention.Order{Span: stream.Span{Span: m.Span}, Retire: m.Stage == seal.Retired}
	w.books.ordered = w.books.ordered.With(m)
	w.books.underWay++
	w.kernel(func() {
		ctx, die := context.WithCancel(context.Background())
		defer die()
		var pause time.Duration
		receipt := w.receiptOf(order)
		for ; receipt == nil; receipt = w.receiptOf(order) {
			time.Sleep(pause)
			pause = 300 * time.Millisecond
			_, _ = w.admin().Carry(ctx, order, func(retention.Progress) { // the receipt shows how it ended
				if dies {
					die()
				}
			})
		}
		ended(*receipt)
		w.books.confirmed = w.books.confirmed.With(m)
		w.books.underWay--
	})
}

// closeBeside seals or retires a prefix that callers of once, of claims or of an election are at work on, unless that has been ordered.
func (w *world) closeBeside(r *rand.Rand, prefix string, ordered func(retires bool) (confirmed func())) {
	m := seal.Marker{Span: seal.Prefix(prefix), Stage: pick(r, seal.Sealed, seal.Sealed, seal.Retired)}
	if prefix == "" || w.mending || w.books.ordered.StageOf(m.Span) >= m.Stage {
		return
	}
	w.log.Warn("STEP close", "marker", m)
	w.result.Faults["close-beside-recipes"]++
	confirmed := ordered(m.Stage == seal.Retired)
	w.carry(m, r.IntN(4) == 0, func(retention.Receipt) { confirmed() })
}

// checkTallies requires that each seal has counted just the decisions that were read back.
func (w *world) checkTallies() {
	for _, receipt := range w.books.seals {
		tally, whole := stream.Tally{}, true
		for _, s := range w.slots {
			if receipt.Span.Contains(s.name) && s.told {
				tally.Add(s.name, s.value)
			}
			whole = whole && (!receipt.Span.Contains(s.name) || w.books.ordered.Stage(s.name) != seal.Retired)
		}
		if whole && !hook.Starved { // a starved node may have refused to say how an open slot ended
			w.judge(history.Final, tally == *receipt.Tally, "", "the seal of %v has %v, and callers were told %v", receipt.Span, receipt.Tally, tally)
		}
	}
}

func (w *world) receiptOf(order retention.Order) *retention.Receipt {
	all, _ := w.admin().Books(context.Background())
	for _, receipt := range all.Receipts {
		if receipt.Order == order {
			return &receipt
		}
	}
	return nil
}

// retainBriefly has a retention rule in force for some seconds, in which some new slots get a date. The simulated clock
// starts at a midnight, so the period is chosen to end yesterday's names in a few seconds.
func (a action) retainBriefly() {
	keep := time.Duration(time.Now().Unix()%(24*3600)+1+a.r.Int64N(3)) * time.Second
	a.say(a.nodes[:1], "retention", keep)
	a.record.History().Close(history.Closing{Retires: true, From: func(slot string) (time.Time, bool) {
		at, length := seal.TimeOf(strings.TrimPrefix(slot, dated))
		return time.UnixMilli(int64(at)).Add(keep), length > 0
	}})
	a.books.ordered = a.books.ordered.With(seal.Marker{Span: seal.Prefix(dated), Stage: seal.Retired})
	a.books.underWay, a.books.rules = a.books.underWay+1, a.books.rules+1
	a.kernel(func() {
		ctx, rule := context.Background(), retention.Rule{Prefix: dated, KeepSeconds: int64(keep / time.Second), Watermark: time.Now().Add(-keep)}
		allowedByAll := rule.Watermark.Add(-a.mostSkew)
		for _, err := a.admin().SetRule(ctx, rule); err != nil; _, err = a.admin().SetRule(ctx, rule) {
			if strings.Contains(err.Error(), "clocks") { // those that are behind rightly refuse the true time
				rule.Watermark = allowedByAll
			}
			time.Sleep(300 * time.Millisecond)
		}
		for err := error(context.Canceled); err != nil; _, err = a.admin().UnsetRule(ctx, dated) {
			time.Sleep(8 * time.Second)
		}
		a.books.underWay, a.books.rules = a.books.underWay-1, a.books.rules-1
	})
}

func datedName(number int) string {
	return fmt.Sprintf("%s%s/%d;", dated, time.Now().UTC().AddDate(0, 0, -number%3).Format(time.DateOnly), number)
}

// takeMarkers notes the markers that a replica's disk holds, and forgets the records that they retire.
func (s *shadow) takeMarkers(markers *seal.Markers) {
	s.markers = markers
	for slot := range s.records {
		if s.retired(slot) {
			delete(s.records, slot)
		}
	}
}

func (s *shadow) retired(slot string) bool { return s.markers.Stage(slot) == seal.Retired }

// lacksMarker names a marker of a set that a replica should hold, and does not.
func (w *world) lacksMarker(s *shadow, set *seal.Markers) (_ seal.Marker, lacks bool) {
	for m := range set.All {
		if s.markers.StageOf(m.Span) < m.Stage && (m.Span.Kind != seal.KindSlot || w.layout.GroupOf(m.Span.Prefix) == s.group) {
			return m, true
		}
	}
	return seal.Marker{}, false
}
