package feed

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

const (
	// A hub surveys the cluster once in a period, which is longer where there are thousands of groups.
	leastPeriod, periodPerGroup, longestPeriod = 500 * time.Millisecond, 200 * time.Microsecond, 3 * time.Second
	// A hub knows the slots that it has given for givenLasts at least. By then every replica has stored its mark.
	givenLasts, maxGiven = 2 * time.Second, 1 << 20
	// A node that has come back is asked last for this long, since its log names all the old decisions that it copies.
	distrustLasts = time.Minute
	// cutOffAfter is how long a hub may fail to survey any group, before its watchers are told to try another node.
	cutOffAfter = 2 * time.Second
)

// hub is the upstream of all the watchers on a node. The nodes push it each decision as they tell a caller. Pushes may be
// lost, so it also surveys the cluster twice a second, and only that moves a cursor.
type hub struct {
	*Feed
	stop  context.CancelFunc
	hurry chan struct{}
	given recent

	mu       sync.Mutex
	queues   map[string]map[*queue]struct{} // by prefix
	lengths  []int                          // of those prefixes, or nil if they have changed
	surveys  int                            // begun
	reached  *point                         // the latest that the queues were sent; nil at first
	now      present                        // as of that point
	answered map[uint32]time.Time           // since when each node has answered without fail
}

// point says that the hub has given all that was chosen before a survey began, but for what was chosen before a watcher
// joined. The watcher finds those by itself, after it has joined and the hub has a first point.
type point struct {
	bookmarks bookmarks // from before that survey
	survey    int
	began     time.Time
}

func (f *Feed) newHub() *hub {
	ctx, stop := context.WithCancel(f.mesh.Ctx)
	h := &hub{Feed: f, stop: stop, hurry: make(chan struct{}, 1), given: recent{limit: maxGiven}}
	h.queues, h.answered = map[string]map[*queue]struct{}{}, map[uint32]time.Time{}
	latest := make(chan bookmarks, 1)
	go h.subscribe(ctx, latest)
	go h.follow(ctx, latest)
	return h
}

func (h *hub) prefixes() prefixes {
	h.mu.Lock()
	defer h.mu.Unlock()
	return newPrefixes(slices.Collect(maps.Keys(h.queues)))
}

// subscribe renews the hub's lease at each node in every period, and passes on their bookmarks. A node that does not
// answer keeps its last.
func (h *hub) subscribe(ctx context.Context, latest chan bookmarks) {
	defer close(latest)
	for marks, due := (bookmarks{}), (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-h.hurry:
		case <-due:
		}
		layout, was := h.cluster.Map(), marks
		period := min(max(leastPeriod, time.Duration(len(layout.Groups))*periodPerGroup), longestPeriod)
		marks, due = bookmarks{}, time.After(period)
		var ids []uint32
		for _, member := range layout.Nodes {
			ids = append(ids, member.ID)
		}
		for _, got := range h.mesh.RPC.AskEach(ctx, ids, topicSubscribe, appendStrings(wire.AppendUint(nil, uint64(h.mesh.ID)), h.prefixes())) {
			r := wire.NewReader(got.Body)
			mark := store.ReadBookmark(&r)
			answered := got.Err == nil && r.Finish() == nil
			if h.noteAnswer(got.From, answered); answered {
				marks[got.From] = mark
			} else if last, known := was[got.From]; known {
				marks[got.From] = last
			}
		}
		select {
		case <-latest:
		default:
		}
		latest <- marks
		sleep.For(ctx, period/10)
	}
}

func (h *hub) noteAnswer(id uint32, answered bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, known := h.answered[id]; !answered {
		delete(h.answered, id)
	} else if !known && h.reached != nil {
		h.answered[id] = time.Now()
	} else if !known {
		h.answered[id] = time.Time{}
	}
}

// distrust notes that a node has failed a question.
func (h *hub) distrust(id uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, known := h.answered[id]; known {
		h.answered[id] = time.Now()
	}
}

// ranks is higher for the nodes that are better to ask, and zero for those that do not answer.
func (h *hub) ranks() map[uint32]time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	rank := map[uint32]time.Duration{}
	for id, since := range h.answered {
		rank[id] = 1 + min(time.Since(since), distrustLasts)
	}
	return rank
}

// answering returns those of a group's holders that have a rank, the best first.
func (h *hub) answering(group uint32, rank map[uint32]time.Duration) []uint32 {
	ids := slices.DeleteFunc(h.cluster.Holders(group), func(id uint32) bool { return rank[id] == 0 })
	slices.SortStableFunc(ids, func(a, b uint32) int { return cmp.Compare(rank[b], rank[a]) })
	return ids
}

// follow makes a survey after each set of bookmarks. Each group has a point of its own, so that one without a majority does
// not have the others read from ever further back.
func (h *hub) follow(ctx context.Context, latest <-chan bookmarks) {
	var points []*point
	s, aged, advanced := &survey{hub: h, given: &h.given}, time.Now(), time.Now()
	for marks := range latest {
		if points == nil {
			points = slices.Repeat([]*point{{bookmarks: marks}}, len(h.cluster.Map().Groups))
			h.publish(&item{reached: points[0], now: h.presentAt(points[0])})
		}
		h.mu.Lock()
		h.surveys++
		next := &point{marks, h.surveys, time.Now()}
		h.mu.Unlock()
		tasks := make([]*task, len(points))
		for group, at := range points {
			tasks[group] = &task{group: uint32(group), since: at.bookmarks}
		}
		s.prefixes = h.prefixes()
		if s.run(ctx, tasks); !slices.ContainsFunc(tasks, (*task).lacksLogs) {
			s.doubted = time.Time{}
		}

		reached, now, waiting, gap := next, h.presentAt(next), "", false
		for _, t := range tasks {
			// A hub that began in an outage lacks the bookmarks of the nodes that were down, which its watchers' cursors may have.
			if complete := t.complete(); complete || t.needsScan || t.logEnded > 0 && len(t.since) < len(marks) {
				points[t.group], gap, advanced = next, gap || !complete, next.began
			} else if now.stopped = append(now.stopped, t.group); points[t.group].survey < reached.survey {
				reached, waiting = points[t.group], t.trouble()
			}
		}
		if gap { // a scan may be long, so each watcher catches up by itself, at its own pace
			h.lapseAll()
		}
		h.publish(&item{reached: reached, now: now, waiting: waiting, cutOff: next.began.Sub(advanced) >= cutOffAfter})
		if time.Since(aged) >= givenLasts && (reached == next || time.Since(aged) >= distrustLasts) {
			h.given.age()
			aged = time.Now()
		}
	}
}

func (f *Feed) hearPush(message []byte) ([]byte, error) {
	f.mu.Lock()
	h := f.hub
	f.mu.Unlock()
	if r := wire.NewReader(message); h != nil {
		if decisions := readEntries(&r); r.Finish() == nil {
			h.give(decisions)
		}
	}
	return nil, nil
}

// give queues news for the watchers of its prefixes. A slot counts as given only under the lock, so that no point overtakes it.
func (h *hub) give(decisions []replica.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lengths == nil {
		for prefix := range h.queues {
			h.lengths = append(h.lengths, len(prefix))
		}
		slices.Sort(h.lengths)
		h.lengths = slices.Compact(h.lengths)
	}
	shares, decisions := map[string][]replica.Entry{}, h.given.admit(decisions)
	if len(h.queues) == 1 && len(decisions) > 0 {
		for prefix := range h.queues {
			shares[prefix] = decisions[:0] // which spares the usual case a copy
		}
	}
	for _, e := range decisions {
		for _, length := range h.lengths {
			if length <= len(e.Slot) && h.queues[e.Slot[:length]] != nil {
				shares[e.Slot[:length]] = append(shares[e.Slot[:length]], e)
			}
		}
	}
	for prefix, decisions := range shares {
		h.send(prefix, &item{decisions: decisions, bytes: sizeOfAll(decisions)})
	}
}

func (h *hub) publish(news *item) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reached, h.now = news.reached, news.now
	news.bytes = 256 + len(news.reached.bookmarks) // the bookmarks are shared by all queues
	for prefix := range h.queues {
		h.send(prefix, news)
	}
}
