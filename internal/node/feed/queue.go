package feed

import "github.com/verdict-project/verdict/internal/core/replica"

const (
	// queuedBytes is divided among the prefixes that are watched. The watchers of one prefix share its items.
	queuedBytes, leastQueueBytes = 64 << 20, 32 << 10
	// takenBytes is about the most that a watcher takes at once.
	takenBytes = 256 << 10
)

// item is some decisions, or else a point. It is never changed.
type item struct {
	decisions []replica.Entry
	reached   *point
	now       present
	waiting   string
	cutOff    bool
	bytes     int
}

// queue holds what the hub has for one watcher. The hub never waits for it: a queue that grows too long lapses, and its
// watcher then catches up from its own cursor. It is guarded by hub.mu.
type queue struct {
	hub    *hub
	prefix string
	ready  chan struct{}

	items  []*item
	bytes  int
	lapsed bool
}

// join returns a queue that must leave, and starts the hub if need be.
func (f *Feed) join(prefix string) *queue {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.hub == nil {
		f.hub = f.newHub()
	}
	h := f.hub
	q := &queue{hub: h, prefix: prefix, ready: make(chan struct{}, 1)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.queues[prefix] == nil {
		h.queues[prefix], h.lengths = map[*queue]struct{}{}, nil
	}
	h.queues[prefix][q] = struct{}{}
	f.watchers.Inc()
	return q
}

func (f *Feed) leave(q *queue) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h := q.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if delete(h.queues[q.prefix], q); len(h.queues[q.prefix]) == 0 {
		delete(h.queues, q.prefix)
		h.lengths = nil
	}
	if f.watchers.Dec(); len(h.queues) == 0 {
		h.stop()
		f.hub = nil
	}
}

// restart begins the queue anew, with the hub's latest point if it has one. It returns how many surveys have begun.
func (q *queue) restart() (surveys int) {
	h := q.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if q.items, q.bytes, q.lapsed = nil, 0, false; h.reached != nil {
		q.items = []*item{{reached: h.reached, now: h.now}}
		signal(q.ready)
	}
	signal(h.hurry)
	return h.surveys
}

// send needs h.mu.
func (h *hub) send(prefix string, news *item) {
	for q := range h.queues[prefix] {
		if q.bytes > max(queuedBytes/len(h.queues), leastQueueBytes) {
			q.lapse()
		} else if !q.lapsed {
			q.items, q.bytes = append(q.items, news), q.bytes+news.bytes
			signal(q.ready)
		}
	}
}

func (q *queue) lapse() {
	q.items, q.bytes, q.lapsed = nil, 0, true
	signal(q.ready)
}

func (h *hub) lapseAll() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, queues := range h.queues {
		for q := range queues {
			q.lapse()
		}
	}
}

// take returns the first items as one: their decisions, which the caller may change, and then their last point, if any.
func (q *queue) take() (sum item, lapsed bool) {
	q.hub.mu.Lock()
	count := 0
	for ; count < len(q.items) && sum.bytes < takenBytes; count++ {
		sum.bytes += q.items[count].bytes
	}
	taken := q.items[:count]
	if q.items, q.bytes, lapsed = q.items[count:], q.bytes-sum.bytes, q.lapsed; len(q.items) > 0 {
		signal(q.ready)
	}
	q.hub.mu.Unlock()
	for _, news := range taken {
		if sum.decisions = append(sum.decisions, news.decisions...); news.reached != nil {
			sum.reached, sum.now, sum.waiting, sum.cutOff = news.reached, news.now, news.waiting, news.cutOff
		}
	}
	clear(taken)
	return sum, lapsed
}
