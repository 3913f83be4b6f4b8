package feed

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
)

const (
	// retryPause follows a failure to read a group.
	retryPause = 250 * time.Millisecond
	// A survey of a catch-up takes about as many groups as have surveyNames, so that the cursor moves now and then.
	firstGroups, surveyNames = 8, 1 << 16
	// The first pages of up to scansAhead groups are listed at once, if they are likely to take under bytesAhead.
	scansAhead, bytesAhead = 8, 1 << 20
)

// step is news from a catch-up, or how far it has come, or why it waits.
type step struct {
	decisions []replica.Entry
	reached   *position
	waiting   string
	waited    time.Duration // as in a cursor
}

// catchUp gives one watcher all that was chosen between its cursor and now, no faster than the watcher takes it.
type catchUp struct {
	survey
	prefix string
	steps  chan<- step
}

// catchUp returns the steps. The last has reached the end of the groups.
func (w *watcher) catchUp(ctx context.Context, given *recent) <-chan step {
	steps, from := make(chan step), w.cursor
	c := &catchUp{survey{hub: w.queue.hub, prefixes: prefixes{w.queue.prefix}, given: given}, w.queue.prefix, steps}
	if from.waited > 0 {
		c.doubted = time.Now().Add(-from.waited)
	}
	c.give = func(found []replica.Entry) {
		if c.send(ctx, step{decisions: given.admit(found)}); w.pace != nil && len(found) > 0 {
			sleep(ctx, w.pace(len(found)))
		}
	}
	go func() {
		// First the part that is ahead, which from then on keeps up with the hub however long the rest takes.
		ahead := from.at.group
		if from.at.after != "" {
			ahead++
		}
		c.cover(ctx, position{}, ahead, from.ahead, func(position) { c.send(ctx, step{}) })
		c.cover(ctx, from.at, uint32(len(w.cluster.Map().Groups)), from.behind, func(at position) { c.send(ctx, step{reached: &at}) })
	}()
	return steps
}

func (c *catchUp) send(ctx context.Context, s step) {
	if ctx.Err() == nil { // or a step could follow one that was dropped
		select {
		case c.steps <- s:
		case <-ctx.Done():
		}
	}
}

// cover gives what the bookmarks do not cover, from a position up to the group end. It returns early only if ctx ends.
func (c *catchUp) cover(ctx context.Context, at position, end uint32, since bookmarks, reach func(position)) {
	for width := uint32(firstGroups); at.group < end && ctx.Err() == nil; {
		var tasks []*task
		for group := at.group; group < min(at.group+width, end); group++ {
			tasks = append(tasks, &task{group: group, since: since})
		}
		if c.names = 0; len(since) > 0 {
			c.run(ctx, tasks)
		}
		var scans []uint32
		done := at.group
		for _, t := range tasks {
			if len(since) == 0 || t.needsScan {
				scans = append(scans, t.group)
			} else if !t.complete() {
				break
			}
			done++
		}
		if len(since) > 0 {
			c.hub.scans.Add(float64(len(scans)))
		}
		c.scan(ctx, scans, at, reach)
		stuck := tasks[done-at.group:]
		if done > at.group {
			at = position{group: done}
			reach(at)
		}
		switch {
		case len(stuck) > 0:
			c.pause(ctx, stuck[0].trouble())
			width = 1
		case len(since) > 0 && len(scans) > 0: // a replica that comes back may yet spare the later groups theirs
			width = scansAhead
		case c.names < surveyNames/4:
			width = min(4*width, end)
		case c.names > 2*surveyNames:
			width = max(width/2, 1)
		}
	}
}

func (c *catchUp) pause(ctx context.Context, why string) {
	s := step{waiting: why}
	if !c.doubted.IsZero() {
		s.waited = min(time.Since(c.doubted), scanPatience)
	}
	c.send(ctx, s)
	sleep(ctx, retryPause)
}

// listed is a page of a scan.
type listed struct {
	Listing
	err error
}

func (c *catchUp) list(ctx context.Context, at position) <-chan listed {
	result := make(chan listed, 1)
	go func() {
		c.hub.listing <- struct{}{}
		defer func() { <-c.hub.listing }()
		l := listed{err: ctx.Err()}
		if l.err == nil {
			l.Listing, l.err = c.hub.cluster.List(ctx, at.group, c.prefix, at.after)
		}
		result <- l
	}()
	return result
}

// scan gives all the decisions of some groups, but for those before a position. The groups between them are done already.
func (c *catchUp) scan(ctx context.Context, groups []uint32, from position, reach func(position)) {
	startOf := func(group uint32) position {
		if group == from.group {
			return from
		}
		return position{group: group}
	}
	firsts, ahead := []<-chan listed(nil), 1
	for i, group := range groups {
		for len(firsts) < min(i+ahead, len(groups)) {
			firsts = append(firsts, c.list(ctx, startOf(groups[len(firsts)])))
		}
		for at, pending := startOf(group), firsts[i]; at.group == group; {
			switch page := <-pending; {
			case ctx.Err() != nil:
				return
			case page.err != nil:
				c.pause(ctx, page.err.Error())
				pending = c.list(ctx, at)
			default:
				if at.after = page.Next; at.after == "" {
					at.group++
				} else {
					pending = c.list(ctx, at)
				}
				ahead = min(2*ahead, scansAhead, 1+bytesAhead/(1+sizeOfAll(page.Decisions)))
				c.hub.source.retired.add(page.Retired)
				c.give(page.Decisions)
				reach(at)
			}
		}
	}
}
