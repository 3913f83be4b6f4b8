package peer

import (
	"sync/atomic"
	"time"
)

// A late echo may mean a queue, which fewer calls would shorten, or a stall, which they would not: TCP is repeating a packet, and all
// behind it waits. The sender cannot tell which. The receiver can, since a stall is a silence: the stamps show that the other
// node went on sending, and nothing came. A node that is frozen or behind stamps its frames when they leave, and so shows none.
//
// Two other things look like that. The receiver may have been too busy to read, so a silence counts only if it had time to spare.
// A slow link is silent while a large frame crosses it, so only a small frame counts. A link can also be both lossy and full, so one that
// stalls is still judged by the bytes that it holds (mesh/load.go).
//
// Every packet may be the next to be lost. So a link that stalls sends few: it holds small frames back, and joins them.
// journal/links-that-stall.md has what each part gains.
const (
	// leastSilence is well under the 200 ms that TCP waits, and above the turn of a connection that shares a slow card.
	leastSilence = 150 * time.Millisecond
	// smallFrame crosses any usable link in less than that.
	smallFrame = 4 << 10
	// busyLasts is how long after a busy moment a silence may still be the node's own doing.
	busyLasts = time.Second
	// stallingGap is the least time between two small frames on a link that stalls. A single stall costs that for firstHold only.
	stallingGap = 20 * time.Millisecond
	firstHold   = time.Second
)

// leisure is what the network has been told of its own process.
type leisure struct {
	busyAt atomic.Int64 // the instant when it last had no time to spare
	nextBy atomic.Int64 // the instant by which it will say again, unless it is held up
}

// NoteLeisure says whether the process has had time to spare since the last call, and how soon the next will come if that lasts.
// Without these calls no link counts as stalling.
func (n *Network) NoteLeisure(spare bool, next time.Duration) {
	now := n.now()
	if !spare {
		n.leisure.busyAt.Store(int64(now))
	}
	n.leisure.nextBy.Store(int64(now + instant(next)))
}

// showsSilence reports whether a frame was sent in the middle of a silence. It must be called before receive.
//
// A silence ends with a frame that has taken much longer on its way than the one before, though its size does not explain that. But a machine that
// pauses holds up its last frames too. So it takes a further one to show that the other node went on sending.
func (p *pulse) showsSilence(s stamps, size int, now instant) bool {
	if !s.asks() || p.theirs == 0 {
		return false
	}
	const margin = instant(leastSilence / 6)
	within := p.silentFrom+margin < s.Sent && s.Sent < p.silentUntil-margin
	if longer := (now - p.arrived) - (s.Sent - p.theirs); size <= smallFrame && time.Duration(longer) > leastSilence {
		p.silentFrom, p.silentUntil = s.Sent, s.Sent+longer
	}
	return within
}

// stalls reports whether the link has lately fallen silent, while this node had time to read it.
func (l *link) stalls(now instant) bool {
	own := &l.network.leisure
	return l.silenceEnded != 0 && time.Duration(now-l.silenceEnded) < LossyFor &&
		time.Duration(l.silenceEnded-instant(own.busyAt.Load())) > busyLasts && now <= instant(own.nextBy.Load())
}

// holdsBack reports whether the next frame must wait, and if so has it written later.
func (l *link) holdsBack(now instant) bool {
	if !l.stalls(now) || len(l.queue.bytes) >= echoEvery || time.Duration(now-l.silenceEnded) > firstHold && !l.remote.detector.isLossy(now) {
		return false
	}
	due := l.conn.pulse.asked + instant(stallingGap)
	if now < due && !l.holding {
		l.holding = true
		time.AfterFunc(time.Duration(due-now), l.release)
	}
	return now < due
}

func (l *link) release() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.holding = false; l.due {
		l.write()
	}
}
