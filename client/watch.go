package client

import (
	"errors"
	"time"
)

const (
	// A node that owes a reply and has been quiet for quietLimit is probed. Nodes
	// answer within two seconds, so at silenceLimit another connection is sought:
	// after a long cut, TCP's own back-off would take minutes to mend it.
	quietLimit   = time.Second
	silenceLimit = quietLimit + 2*time.Second

	idleLimit = time.Minute
)

var errSilent = errors.New("the node has fallen silent")

// watch is a link's one timer, which notices late attempts, silence and idleness.
//
// It reports at most one attempt as late in each hedge delay. That one scouts:
// if another replica overtakes it, the node is convicted and all its calls move
// at once. If not, the others are as slow, and hedging more would only add load.
type watch struct {
	timer *time.Timer
	due   time.Time

	cursor uint64 // no attempt before this id is left to report
	first  uint64 // no attempt before this id is waited for

	heard    bool      // a reply has come since the timer last fired
	owedFrom time.Time // since when a reply is owed and none has come; zero if none is
	usedAt   time.Time
	answers  uint64 // the client's count when the timer last fired
}

func (l *link) startWatch() {
	now := time.Now()
	l.watch = watch{timer: time.AfterFunc(idleLimit, l.look), due: now.Add(idleLimit), cursor: l.lastID + 1, first: l.lastID + 1, usedAt: now}
}

// watchAttempt makes sure that the timer fires in time for a new attempt.
func (l *link) watchAttempt(a *attempt) {
	w := &l.watch
	w.usedAt = a.sentAt
	l.noteOldest()
	if w.owedFrom.IsZero() {
		w.owedFrom = a.sentAt
	}
	patience := quietLimit
	if a.prompt {
		patience = l.hedgeDelay()
	}
	if due := a.sentAt.Add(patience); due.Before(w.due) {
		w.due = due
		w.timer.Reset(patience)
	}
}

// look runs when the timer fires.
func (l *link) look() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return
	}
	w, now := &l.watch, time.Now()
	if w.heard {
		w.heard, w.owedFrom = false, time.Time{}
		if len(l.pending) > 0 {
			w.owedFrom = now
		}
	}
	next, answers := idleLimit, l.client.answers.Load()
	switch quiet := now.Sub(w.owedFrom); {
	case w.owedFrom.IsZero() && now.Sub(w.usedAt) >= idleLimit:
		l.close(nil)
		return
	case w.owedFrom.IsZero():
	case quiet >= silenceLimit:
		l.shelve()
		return
	case quiet >= quietLimit:
		l.probe("")
		// Silence while others answer is no mere slowness, whatever the scouts found.
		next = min(quietLimit, l.reportLate(now, answers > w.answers))
	default:
		next = min(quietLimit, l.reportLate(now, false))
	}
	w.due, w.answers = now.Add(next), answers
	w.timer.Reset(next)
}

// reportLate reports the oldest attempt that is late, or all of them, and returns
// when to look again.
func (l *link) reportLate(now time.Time, all bool) time.Duration {
	delay := l.hedgeDelay()
	for w := &l.watch; w.cursor <= l.lastID; w.cursor++ {
		a := l.pending[w.cursor]
		if a == nil || !a.prompt || a.events == nil {
			continue
		}
		if age := now.Sub(a.sentAt); age < delay {
			return delay - age
		}
		if !all && l.client.links.heldUp(a, now) {
			return delay / 2
		}
		a.reported = true
		a.events <- event{attempt: a, late: true}
		if !all {
			w.cursor++
			return delay
		}
	}
	return quietLimit
}

// noteOldest lets the other links know since when this one has kept a caller waiting.
func (l *link) noteOldest() {
	for w := &l.watch; w.first <= l.lastID; w.first++ {
		if a := l.pending[w.first]; a != nil && a.prompt && a.events != nil {
			l.oldest.Store(int64(a.sentAt.Sub(l.client.born)))
			return
		}
	}
	l.oldest.Store(0)
}

// heldUp reports whether most replicas of a late attempt's slot have kept callers waiting
// for half as long, as when all disks have suddenly grown slow. No decision can do without
// them, and a scout would only undo the round that is on its way.
func (ls *links) heldUp(a *attempt, now time.Time) bool {
	m, age := ls.layout.Load(), now.Sub(a.sentAt)
	if m == nil || age >= quietLimit {
		return false
	}
	holders, slow := m.holders[m.Locate(a.request.Slot).Group], 0
	for _, l := range holders {
		if since := l.oldest.Load(); since != 0 && now.Sub(ls.client.born)-time.Duration(since) > age/2 && !l.health.suspect.Load() {
			slow++
		}
	}
	return slow > len(holders)/2
}
