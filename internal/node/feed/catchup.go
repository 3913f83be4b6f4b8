package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/sleep"
)

const (
	// retryPause follows a lap in which some group could not be read.
	retryPause = 250 * time.Millisecond
	// A survey of a catch-up takes about as many groups as have surveyNames.
	firstGroups, surveyNames = 8, 1 << 16
	// A connection that has lasted for lookBackAfter is more than one page.
	lookBackAfter = 5 * time.Second
)

// step is news from a catch-up, and what that does to the cursor.
type step struct {
	decisions []replica.Entry
	reached   []position
	last      bool // every group has been caught up on

	// These are filled in as it is sent.
	newLap  bool
	tries   map[uint32]uint64 // by group, where they have changed
	next    uint32            // as in a cursor
	waited  time.Duration     // likewise
	waiting string
}

// catchUp gives one watcher all that was chosen between its cursor and now, no faster than the watcher takes it.
type catchUp struct {
	survey
	prefix string
	pace   func(int) time.Duration
	steps  chan<- step

	cursor cursor            // a copy of the watcher's, without what the hub adds
	joined *stamp            // which a group has once it is done
	width  int               // how many groups to take at once
	tries  map[uint32]uint64 // for the next step
	failed map[uint32]bool   // the nodes that have failed to give records
	// repaid is from when the connection has given enough for the names that it has last read: see maxTries.
	repaid time.Time
	// inTurn says that the steps move cursor.next, and newLap that none has been sent in this lap.
	inTurn, newLap bool
	// trouble is that of this lap's first group that could not be read. The watcher is told it, as waiting, after the lap.
	trouble, waiting string
}

func (w *watcher) catchUp(ctx context.Context, joined *stamp, given *recent) <-chan step {
	steps := make(chan step)
	c := &catchUp{prefix: w.queue.prefix, pace: w.pace, steps: steps, cursor: w.cursor.clone(), joined: joined, width: firstGroups, inTurn: true}
	if c.survey = (survey{hub: w.queue.hub, prefixes: prefixes{c.prefix}, given: given}); c.cursor.waited > 0 {
		c.doubted = time.Now().Add(-c.cursor.waited)
	}
	c.failed = map[uint32]bool{}
	go c.makeLaps(ctx)
	return steps
}

func (c *catchUp) makeLaps(ctx context.Context) {
	c.finishLap(ctx)
	for c.newLap = true; ctx.Err() == nil; {
		c.trouble = ""
		c.coverAll(ctx, c.cursor.groups())
		// Each group has had its turn. To try the stopped ones again must not change the cursor, which a backup would store each time.
		if c.inTurn, c.cursor.next = false, c.cursor.groups(); !slices.ContainsFunc(c.cursor.since, func(s *stamp) bool { return s != c.joined }) {
			c.waiting, c.doubted = "", time.Time{}
			c.send(ctx, step{last: true})
			return
		} else if c.waiting = c.trouble; c.waiting != "" {
			c.send(ctx, step{})
			sleep.For(ctx, retryPause)
		}
	}
}

// finishLap goes on with the lap of an earlier connection. If that takes long, it also catches up on the groups which that
// connection has done. They then keep up with the hub, and their change logs cannot run out meanwhile.
func (c *catchUp) finishLap(ctx context.Context) {
	began, done := time.Now(), c.cursor.next
	for group := done; group < c.cursor.groups() && ctx.Err() == nil; {
		if group = c.coverSome(ctx, group, c.cursor.groups()); time.Since(began) >= lookBackAfter {
			c.inTurn = false
			c.coverAll(ctx, done)
			c.inTurn, done = true, 0
		}
	}
}

func (c *catchUp) coverAll(ctx context.Context, end uint32) {
	for group := uint32(0); group < end && ctx.Err() == nil; {
		group = c.coverSome(ctx, group, end)
	}
}

// coverSome gives what the watcher lacks of the first groups in a range, and returns the group with which to go on. It passes
// over those that cannot be read.
func (c *catchUp) coverSome(ctx context.Context, group, end uint32) uint32 {
	var tasks []*task
	for layout, rank := c.hub.cluster.Map(), c.hub.ranks(); group < end && len(tasks) < c.width; group++ {
		if c.cursor.since[group] == c.joined {
			continue
		}
		t := &task{group: group, since: c.cursor.since[group].bookmarks}
		if t.needsScan = len(t.since) == 0 || c.cursor.parts[group].tries == maxTries; len(c.hub.answering(group, rank)) >= paxos.Majority(len(layout.Groups[group])) {
			tasks = append(tasks, t)
		} else if c.trouble == "" {
			c.trouble = t.trouble()
		}
	}
	lacks := &backlog{shared: &c.hub.setBytes}
	defer lacks.release()
	if read := c.readNames(ctx, tasks, lacks); read < len(tasks) {
		group, tasks, c.width = tasks[read].group, tasks[:read], read
	} else if slices.ContainsFunc(tasks, func(t *task) bool { return t.needsScan && len(t.since) > 0 }) {
		c.width = scansAhead // a replica that comes back may yet spare the later groups their scans
	} else if c.names < surveyNames/4 {
		c.width = min(4*c.width, len(c.cursor.since))
	}
	for began := time.Now(); len(tasks) > 0 && ctx.Err() == nil; {
		if time.Since(began) >= lookBackAfter && tasks[0].needsScan {
			return tasks[0].group
		}
		alike := 1
		for alike < len(tasks) && tasks[alike].needsScan == tasks[0].needsScan && tasks[alike].complete() == tasks[0].complete() {
			alike++
		}
		switch {
		case tasks[0].needsScan:
			alike = min(alike, 4*scansAhead)
			c.scan(ctx, tasks[:alike])
		case tasks[0].complete():
			if next, ok := c.fetchInOrder(ctx, tasks[:alike], lacks); !ok {
				return next
			}
		default:
			c.passOver(ctx, tasks[alike-1].group, tasks[0].trouble())
		}
		tasks = tasks[alike:]
	}
	return group
}

// passOver ends the turn of a group that cannot be read now.
func (c *catchUp) passOver(ctx context.Context, group uint32, why string) {
	if c.trouble = cmp.Or(c.trouble, why); c.inTurn {
		c.cursor.next = group + 1
		c.send(ctx, step{})
	}
}

// give sends decisions together with the positions that they lead to, so that no pause comes between them.
func (c *catchUp) give(ctx context.Context, decisions []replica.Entry, reached ...position) {
	if len(decisions)+len(reached) == 0 {
		return
	}
	for _, at := range reached {
		if c.cursor.reach(at, c.joined); c.inTurn && at.after == "" {
			c.cursor.next = at.group + 1
		} else if c.inTurn {
			c.cursor.next = at.group
		}
		c.waiting = ""
	}
	if c.send(ctx, step{decisions: decisions, reached: reached}); c.pace != nil && len(decisions) > 0 {
		sleep.For(ctx, c.pace(len(decisions)))
	}
}

// setTries has the next step change a group's tries in the watcher's cursor.
func (c *catchUp) setTries(group uint32, tries uint64) {
	if c.tries == nil {
		c.tries = map[uint32]uint64{}
	}
	c.tries[group] = tries
}

func (c *catchUp) send(ctx context.Context, s step) {
	s.newLap, s.tries, s.next, s.waiting = c.newLap, c.tries, c.cursor.next, c.waiting
	c.newLap, c.tries = false, nil
	if !c.doubted.IsZero() {
		s.waited = min(time.Since(c.doubted), scanPatience)
	}
	if ctx.Err() == nil { // or a step could follow one that was dropped
		select {
		case c.steps <- s:
		case <-ctx.Done():
		}
	}
}
