package client

import (
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

const (
	// usualWindow is how many attempts may be on their way to one node. It is enough
	// for 17,000 a second over a round trip of 60 ms.
	usualWindow = 1024
	// maxWindow is for the backlog of an outage between distant replicas, which the
	// usual window would not clear in the time that is promised.
	maxWindow = 8192
	// returnWindow is for a node that is back. It has other clients' backlogs too, and
	// their handshakes, so the window opens only as fast as it answers.
	returnWindow = 64
	// minWindow is the fewest. If a node sheds even those, the cause lies elsewhere.
	minWindow = 16
	// windowGrowth is by how much the window opens in one round trip.
	windowGrowth = 4
	// For waryFor after a node has shed, even a narrow window opens only while that adds no more than
	// warySlack to the wait. A backlog let go at once would bring on the overload that has just ended.
	waryFor   = 5 * time.Second
	warySlack = 25 * time.Millisecond
	// soundingGap is how often a node is probed while calls queue for it.
	soundingGap = 50 * time.Millisecond
	// promptProbe is an answer that has not queued for a processor.
	promptProbe = 15 * time.Millisecond
	// maxQueued is how long an attempt waits for one node while another replica has room.
	// That one needs a round more, so a short wait is the better bargain.
	maxQueued = 250 * time.Millisecond
)

var errCrowded = errors.New("calls queue for it, and not for other replicas")

// window keeps an overload in the client. What is written cannot be withdrawn,
// so a node behind a long queue would spend itself on calls whose callers have
// given up. Here those cost nothing.
//
// It narrows when the node sheds and opens while it answers, as TCP's does. So
// any number of callers keep a node just full, and are served in their order.
//
// Only attempts that are to be answered promptly count: a read that waits may
// stay for seconds, and a probe must reach a node whose window is stuck.
type window struct {
	size  float64
	used  int
	queue []*attempt
	// narrowedAt is the last id written before the window last narrowed. What was
	// then in flight says nothing about the new size.
	narrowedAt uint64
	// servedAt is when the node last did not shed, and shedAt when it last did.
	servedAt, shedAt time.Time
	soundedAt        time.Time
	// wait is the mean of recent answers, and usualWait what it last was within usualWindow.
	wait, usualWait time.Duration
}

func (w *window) full() bool { return w.used >= int(w.size) }

// enqueue writes the attempt, or keeps it until there is room. A scout does not
// queue, or a node that froze during an overload would never be overtaken.
func (l *link) enqueue(a *attempt) {
	if a.madeAt = time.Now(); a.prompt && !a.scout && l.window.full() {
		l.window.queue = append(l.window.queue, a)
		l.soundIfDue(a)
	} else {
		l.write(a)
	}
}

// soundIfDue probes a node for which calls queue, although it sheds none.
func (l *link) soundIfDue(a *attempt) {
	if w := &l.window; a.madeAt.Sub(w.shedAt) > quietLimit && a.madeAt.Sub(w.soundedAt) > soundingGap {
		w.soundedAt = a.madeAt
		l.probe(a.request.Slot)
	}
}

// sounded takes note of a probe's answer, and opens the window if any node has lately reported
// a slow disk. Calls then wait for flushes, which take any number at once, so more do no harm.
// A node that is short of processor time finds its disk slow too, but is slow to say so.
func (l *link) sounded(reply stream.Reply, took time.Duration, now time.Time) {
	if took >= promptProbe {
		return
	}
	if reply.Value == stream.SlowDisk {
		l.client.slowDiskAt.Store(&now)
	}
	w, slowAt := &l.window, l.client.slowDiskAt.Load()
	if slowAt != nil && now.Sub(*slowAt) < quietLimit && len(w.queue) > 0 && now.Sub(w.shedAt) > quietLimit {
		w.size = min(2*w.size, maxWindow)
		l.refill(nil, now)
	}
}

// release makes room for another attempt, and reports whether this one is to be
// sent again. It is if a working node shed it for this client's own crowding. It
// then does best to wait here, since any replica but a slot's home needs a round more.
func (l *link) release(a *attempt, shed bool, now time.Time) (again bool) {
	w := &l.window
	w.used--
	if !shed {
		w.servedAt = now
		w.adapt(a, now)
		return false
	}
	w.shedAt = now
	if a.request.ID > w.narrowedAt {
		w.size, w.narrowedAt = max(float64(a.among)*3/4, minWindow), l.lastID
	}
	crowded := a.among > minWindow && now.Sub(w.servedAt) < quietLimit
	return crowded && a.events != nil && !a.reported
}

// adapt takes note of an answer. While calls queue here and the node has room for more,
// the window opens by half in each round trip. It has room if it sheds nothing, and
// more attempts at once do not make each much slower.
func (w *window) adapt(a *attempt, now time.Time) {
	w.wait += (now.Sub(a.sentAt) - w.wait) / 128
	calm := now.Sub(w.shedAt)
	wary := quietLimit < calm && calm < waryFor
	if a.among <= usualWindow && !wary {
		w.usualWait = w.wait
	}
	tolerable := w.usualWait * 5 / 4
	if wary {
		tolerable += warySlack
	}
	room := calm > quietLimit && w.wait <= tolerable
	switch {
	case len(w.queue) > 0 && room:
		w.size = min(w.size+0.5, maxWindow)
	case w.size < usualWindow:
		w.size += windowGrowth / w.size
	default:
		w.size = max(w.size-0.5, usualWindow)
	}
}

// refill writes the attempts that are to go again and then those queued, while there is
// room. It turns away any with too little time left, as the oldest have in a lasting
// overload, and any that have long waited for this node alone.
func (l *link) refill(again []*attempt, now time.Time) {
	w := &l.window
	if len(again) > 0 {
		w.queue = slices.Concat(again, w.queue)
	}
	for len(w.queue) > 0 {
		switch a := w.queue[0]; {
		case a.events == nil:
		case w.full() && now.Sub(a.madeAt) > maxQueued && l.client.links.anyRoomFor(a.request.Slot):
			a.end(stream.Reply{}, errCrowded)
		case w.full():
			return
		case !a.deadline.IsZero() && a.deadline.Sub(now) < l.hedgeDelay():
			a.end(stream.Reply{}, ErrOverloaded)
		default:
			l.write(a)
		}
		w.queue[0], w.queue = nil, w.queue[1:]
	}
}

// noteRoom lets the other links know whether this one could take calls from them.
func (l *link) noteRoom() {
	w := &l.window
	l.crowded.Store(len(w.queue) > 0 || w.size < usualWindow || w.used > usualWindow/2)
}

// anyRoomFor reports whether a replica of the slot is well, and far from full.
func (ls *links) anyRoomFor(slot string) bool {
	m := ls.layout.Load()
	return m != nil && slices.ContainsFunc(m.holders[m.Locate(slot).Group], func(l *link) bool {
		return l.open.Load() && !l.crowded.Load() && !l.health.suspect.Load()
	})
}
