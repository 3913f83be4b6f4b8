package copying

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/store"
)

// A replica that has to scan its source says with each pull what it holds of the next names, so that it is sent only the
// rest (store/ranges.go). It has to read its disk for that, which is the first half of such a fetch.

// comparesRanges reports whether a fetch from a seat begins so.
func (g *Group) comparesRanges(seat paxos.Seat) bool {
	return g.disk.Count() > 0 && store.HasBegunScan(g.replica.Header().Cursors[seat])
}

// putsScanOff reports whether a voter should wait before it scans a seat that has only just caught up. That seat counts
// all that it was shipped as ripe, so for some seconds it seems to hold decisions that this replica lacks.
func (g *Group) putsScanOff(seat paxos.Seat, now time.Time) bool {
	s := &g.seats[seat]
	return now.Sub(s.behind) < store.Ripening+unsettledInterval && g.rationed(s) && store.HasBegunScan(g.replica.Header().Cursors[seat])
}

// pullWithRange reads the range, and then pulls, unless the fetch has been given up meanwhile. The group must be entered.
func (g *Group) pullWithRange(seat paxos.Seat, now time.Time) {
	ctx, cancel := context.WithCancel(g.node.Ctx)
	s, after := &g.seats[seat], g.replica.Header().Cursors[seat]
	s.asked, s.cancel = now, cancel
	expected := s.density
	g.repair.host.Go(func() {
		defer cancel()
		var held *store.Range
		err := g.repair.turns.take(func(pause func()) (err error) {
			if err = ctx.Err(); err == nil {
				held, err = g.disk.ReadRange(after, expected, pause)
			}
			return err
		})
		out := g.node.Outbox.Begin()
		defer out.End()
		if !g.owner.Enter() {
			return
		}
		defer g.owner.Leave(out)
		if ctx.Err() != nil {
			return
		}
		if err != nil || !g.replica.Copies(seat) { // a failure of the store reaches the host by itself
			s.endPull()
			return
		}
		now := time.Now()
		if s.density != expected || g.replica.Header().Cursors[seat] != after { // a late page has outdated the range
			s.endPull()
			g.fetchNext(now)
			return
		}
		g.shipping.last = max(g.shipping.last, held.Last)
		s.cancel, s.held, s.lastOut = nil, held, held
		s.fetch = s.fetch.timed(now) // the stream is not slow for the time that the read took
		g.sendFetch(seat, now)
	})
}
