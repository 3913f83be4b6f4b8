package client

import (
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// windowSize is how many attempts may be on their way to one node. It is enough
// for 17,000 a second over a round trip of 60 ms.
const windowSize = 1024

// window keeps an overload in the client. What is written cannot be withdrawn,
// so a node behind a long queue would spend itself on calls whose callers have
// given up. Here those cost nothing.
//
// Only attempts that are to be answered promptly count: a read that waits may
// stay for seconds, and a probe must reach a node whose window is stuck.
type window struct {
	used  int
	queue []*attempt
}

// enqueue writes the attempt, or keeps it until there is room. A scout does not
// queue, or a node that froze during an overload would never be overtaken.
func (l *link) enqueue(a *attempt) {
	if a.prompt && !a.scout && l.window.used >= windowSize {
		l.window.queue = append(l.window.queue, a)
	} else {
		l.write(a)
	}
}

// refill writes queued attempts, oldest first, while there is room. It turns away
// those with too little time left, which in a lasting overload the oldest have.
func (l *link) refill() {
	for w := &l.window; w.used < windowSize && len(w.queue) > 0; {
		a := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		switch {
		case a.events == nil:
		case !a.deadline.IsZero() && time.Until(a.deadline) < l.hedgeDelay():
			a.end(stream.Reply{}, ErrOverloaded)
		default:
			l.write(a)
		}
	}
}
