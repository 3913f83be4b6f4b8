package feed

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

const (
	// A watcher is given its cursor when that first moves, and from then on after cursorGap, perCursor decisions or pageBytes.
	// It is given it after heartbeat in any case.
	cursorGap, heartbeat = 400 * time.Millisecond, time.Second
	perCursor            = 256
	// maxCaughtUp is how many slots a watcher remembers while it catches up, so as not to be given them twice.
	maxCaughtUp = 1 << 16
)

// Query says what to watch.
type Query struct {
	Prefix string
	Cursor string // empty for the beginning
	// FromNow, with no Cursor, leaves out what was decided before the first Update that has a Cursor.
	FromNow bool
	// Began, unless zero, is when an earlier connection began the watch that this one goes on with.
	Began time.Time
	// Afresh says that this connection is the one that begins such a watch.
	Afresh bool
	// Pace, unless nil, returns how long to pause after so many decisions were read from the disks for this watcher alone.
	Pace func(decisions int) time.Duration
}

// Update is some news, and then perhaps a cursor.
type Update struct {
	Decisions []replica.Entry // a record may be Conflicted
	// Retired has names whose decisions are no longer known, and may be left out.
	Retired []seal.Span

	// Cursor stands for no more than all the news so far.
	Cursor string
	// Complete, unless zero, is a time after the watch began. Every decision that a client was told before it has been given.
	// If the node's clock jumps ahead during the watch, Complete does not.
	Complete time.Time
	// Waiting, unless empty, says why the cursor does not move for some group.
	Waiting string
	// CutOff says that this node has lately reached a majority of no group. Another node may do better.
	CutOff bool
}

// Watch checks a query, and returns its updates. They end only when ctx does, or the node stops.
func (f *Feed) Watch(ctx context.Context, q Query) (iter.Seq[Update], error) {
	from, err := decodeCursor(f.cluster.Map(), q.Prefix, q.Cursor)
	if err == nil && q.Afresh {
		for _, s := range from.stamps() {
			s.at = 0 // it is from before Began, though a clock that was ahead may have given it a later time
		}
	}
	return func(yield func(Update) bool) {
		w := &watcher{Feed: f, began: time.Now(), first: q.Began, queue: f.join(q.Prefix), yield: yield, pace: q.Pace, cursor: from.clone(), fromNow: q.FromNow && q.Cursor == ""}
		defer f.leave(w.queue)
		if w.beat = time.NewTimer(heartbeat); !w.fromNow && !w.tell() {
			return
		}
		for w.follow(ctx) {
			f.lapses.Inc()
		}
	}, err
}

// watcher merges the hub's news with what it must catch up on, and keeps a cursor for both.
type watcher struct {
	*Feed
	began   time.Time
	first   time.Time // [Query.Began]
	queue   *queue
	yield   func(Update) bool
	pace    func(int) time.Duration
	cursor  cursor
	fromNow bool // and it has no cursor yet

	// retired is what it has been given of known, the node's retirements at that time.
	retired, known *seal.Markers
	complete       time.Time
	// earliest is the first catch-up that complete does not yet cover.
	earliest outset
	// hubWaits and catchUpWaits say why those make no progress.
	hubWaits, catchUpWaits string
	cutOff                 bool

	beat *time.Timer
	told time.Time // its cursor
	// untold and untoldBytes count the decisions since.
	untold, untoldBytes int
}

// outset is the order of a catch-up's stamp, and when that began. The zero outset is none.
type outset struct {
	order int
	began time.Time
}

// follow serves the watcher until its queue lapses, and returns false if the watch ends first.
func (w *watcher) follow(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	surveys, given := w.queue.restart(), &recent{limit: maxCaughtUp, shared: &w.setBytes}
	defer given.release()
	var live item             // with the hub's latest point
	var joined, latest *stamp // of the first point and of that one
	var steps <-chan step     // nil unless it is catching up
	behind := !w.fromNow      // it lacks more than its queue will bring
	var present outset
	moved := false // the catch-up has taken a step

	for ok := true; ok; {
		due := false
		select {
		case <-ctx.Done():
			return false
		case <-w.mesh.Ctx.Done():
			return false
		case <-w.beat.C:
			ok = w.fromNow || w.tell()
			continue
		case <-w.queue.ready:
			news, lapsed := w.queue.take()
			if lapsed {
				return true
			}
			if w.fromNow && news.reached != nil && !w.begin(ctx, news.now) {
				return false
			} else if w.fromNow { // with a decision and no cursor, it would begin from a later "now" after a failure
				behind = behind || len(news.decisions) > 0
				continue
			}
			if given != nil {
				news.decisions = given.admit(news.decisions)
			}
			if ok = w.give(news.decisions); news.reached == nil {
				continue
			}
			news.decisions = nil
			live, w.hubWaits, w.cutOff = news, news.waiting, news.cutOff
			if w.cursor.next == w.cursor.groups() {
				w.cursor.lap++
			}
			if latest = w.cursor.newStamp(w.cluster.Map(), news.now.bookmarks, w.began); joined != nil {
				break
			}
			if joined = latest; behind {
				if present = (outset{joined.order, time.Now()}); w.earliest == (outset{}) {
					w.earliest = present
				}
				steps = w.catchUp(ctx, joined, given)
			} else {
				w.cursor.since = slices.Repeat([]*stamp{joined}, len(w.cursor.since))
			}
		case s := <-steps:
			ok = w.give(given.admit(s.decisions))
			if w.take(&s, joined); s.last {
				steps = nil
			}
			joined.lap, latest.lap = w.cursor.lap, w.cursor.lap
			due, moved = w.completeAcrossLapses(present) || !moved, true
		}
		due = due || w.untold >= perCursor || w.untoldBytes >= pageBytes || time.Since(w.told) >= cursorGap
		if w.cursor.keepUp(joined, latest, live.now.stopped); steps == nil && live.reached.survey > surveys {
			if given != nil {
				given.release()
			}
			w.complete, w.earliest, due, given = w.steady(live.reached.began), outset{}, due || given != nil, nil
		}
		ok = ok && (!due || w.tell())
	}
	return false
}

// take moves the cursor by a step, whose decisions have been given.
func (w *watcher) take(s *step, joined *stamp) {
	c := &w.cursor
	if s.newLap {
		c.lap++
	}
	for group, tries := range s.tries {
		c.setTries(group, tries)
	}
	for _, at := range s.reached {
		c.reach(at, joined)
	}
	c.next, c.waited, w.catchUpWaits = s.next, s.waited, s.waiting
}

// completeAcrossLapses moves complete to the start of an earlier catch-up, once that and the later ones have together read every group.
// A watcher that is slower than the cluster lapses again and again, and may end none of them.
func (w *watcher) completeAcrossLapses(present outset) (moved bool) {
	if w.earliest == present || slices.ContainsFunc(w.cursor.since, func(s *stamp) bool { return s.order < w.earliest.order }) {
		return false
	}
	w.complete, w.earliest = w.steady(w.earliest.began), present
	return true
}

// completeByLaps returns how far several connections together have brought every group, if that is past the start of the first.
func (w *watcher) completeByLaps() time.Time {
	if w.first.IsZero() {
		return time.Time{}
	}
	if oldest := slices.MinFunc(w.cursor.since, func(a, b *stamp) int { return cmp.Compare(a.at, b.at) }); oldest.at >= w.first.UnixMilli() && oldest.at != w.began.UnixMilli() {
		return time.UnixMilli(min(oldest.at, w.began.UnixMilli())) // an earlier connection began no later than this one
	}
	return time.Time{}
}

// steady returns a time without any jump ahead that the wall clock has made since the watch began.
func (w *watcher) steady(t time.Time) time.Time {
	return w.began.Add(min(t.Sub(w.began), t.Round(0).Sub(w.began)))
}

// give is the only way by which decisions reach the watcher. It drops those that are retired, which a queue or a replica
// with a bad disk may still hold. The next cursor comes with that retirement.
func (w *watcher) give(decisions []replica.Entry) bool {
	if retired := w.source.retired.everywhere(); retired != nil {
		decisions = slices.DeleteFunc(decisions, func(e replica.Entry) bool { return retired.Stage(e.Slot) == seal.Retired })
	}
	if len(decisions) == 0 {
		return true
	}
	w.untold, w.untoldBytes = w.untold+len(decisions), w.untoldBytes+sizeOfAll(decisions)
	return w.yield(Update{Decisions: decisions})
}

func (w *watcher) tell() bool {
	w.told, w.untold, w.untoldBytes = time.Now(), 0, 0
	w.beat.Reset(heartbeat)
	cursor := w.cursor.encode(w.cluster.Map(), w.queue.prefix)
	return w.yield(Update{Retired: w.retiredNews(), Cursor: cursor, Complete: cmp.Or(w.complete, w.completeByLaps()), Waiting: cmp.Or(w.catchUpWaits, w.hubWaits), CutOff: w.cutOff})
}
