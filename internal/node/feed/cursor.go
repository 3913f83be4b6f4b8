package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store"
)

// bookmarks has a bookmark for some nodes, by their ids. It is never changed.
type bookmarks map[uint32]store.Bookmark

func (marks bookmarks) append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(len(marks)))
	for _, id := range slices.Sorted(maps.Keys(marks)) {
		b = marks[id].Append(wire.AppendUint(b, uint64(id)))
	}
	return b
}

func readBookmarks(r *wire.Reader) bookmarks {
	marks := bookmarks{}
	for range r.Count() {
		id := r.Uint32()
		marks[id] = store.ReadBookmark(r)
	}
	return marks
}

// over returns the bookmarks, with the older ones for the members that they lack.
func (marks bookmarks) over(older bookmarks, layout *topology.Map) bookmarks {
	if len(marks) >= len(layout.Nodes) {
		return marks
	}
	both := maps.Clone(marks)
	for id, mark := range older {
		if _, member := layout.Node(id); member && both[id] == (store.Bookmark{}) {
			both[id] = mark
		}
	}
	return both
}

// stamp is bookmarks in a cursor. It holds for some slots if the watcher has all of those that were chosen before a moment
// after the bookmarks. A stamp of a lower order was taken earlier, and so holds wherever one of a higher order does.
type stamp struct {
	bookmarks
	order int
	lap   int   // in which a group last got it
	at    int64 // no later than that moment, in Unix milliseconds by the clock of some node, or 0
}

// cursor says what a watcher has been given, for each group by itself. So a group that has stopped holds back no other.
//
// A catch-up goes through the groups in laps, and through a group in the order of its slots. A new connection goes on with
// the lap. So every group gets its turn, however short the connections are, and whatever is decided between them.
type cursor struct {
	since []*stamp        // by group; each holds for the whole group
	parts map[uint32]part // of the groups that are half done
	lap   int
	next  uint32 // the group whose turn it is, or between laps the number of groups
	// waited is how much of scanPatience it has used. A client that leaves each node that waits would otherwise wait for ever.
	waited time.Duration
	// stamped is the order of the newest stamp that was made, which may not be in use yet.
	stamped int
}

// part says that a later stamp holds for a group's slots up to after.
type part struct {
	stamp *stamp // nil if after is empty
	after string
	// tries counts the connections in a row that have read the group's change logs for long, and ended before they got far.
	tries uint64
}

// newCursor returns a cursor with the same bookmarks for every group. With none it is the beginning.
func newCursor(layout *topology.Map, marks bookmarks) cursor {
	return cursor{since: slices.Repeat([]*stamp{{bookmarks: marks}}, len(layout.Groups)), parts: map[uint32]part{}, next: uint32(len(layout.Groups))}
}

func (c *cursor) clone() cursor {
	return cursor{slices.Clone(c.since), maps.Clone(c.parts), c.lap, c.next, c.waited, c.stamped}
}

func (c *cursor) groups() uint32 { return uint32(len(c.since)) }

// stamps returns those that are in use, the oldest first.
func (c *cursor) stamps() (all []*stamp) {
	add := func(s *stamp) {
		if s != nil && !slices.Contains(all, s) {
			all = append(all, s)
		}
	}
	for _, s := range c.since {
		add(s)
	}
	for _, p := range c.parts {
		add(p.stamp)
	}
	slices.SortFunc(all, func(a, b *stamp) int { return a.order - b.order })
	return all
}

// newStamp returns the stamp of bookmarks that a hub has now, for a watch that began at some time.
func (c *cursor) newStamp(layout *topology.Map, marks bookmarks, began time.Time) *stamp {
	all := c.stamps()
	newest := all[len(all)-1]
	c.stamped = max(c.stamped, newest.order) + 1
	return &stamp{marks.over(newest.bookmarks, layout), c.stamped, c.lap, began.UnixMilli()}
}

// position is a group's slots up to after, or all of them if that is empty.
type position struct {
	group uint32
	after string
}

// reach notes that a catch-up, which began after a stamp was taken, has gone on to a position. A group that an earlier
// catch-up has begun keeps the stamp of that one, since more may have been decided among its first slots.
func (c *cursor) reach(at position, began *stamp) {
	s := c.parts[at.group].stamp
	if s == nil {
		s = began
	}
	if at.after != "" {
		c.parts[at.group] = part{stamp: s, after: at.after, tries: c.parts[at.group].tries}
		return
	}
	c.since[at.group] = s
	delete(c.parts, at.group)
}

func (c *cursor) setTries(group uint32, tries uint64) {
	p := c.parts[group]
	if p.tries = tries; p == (part{}) {
		delete(c.parts, group)
	} else {
		c.parts[group] = p
	}
}

// keepUp gives a stamp to all that has been caught up on since another was taken, but for some groups, which are sorted.
func (c *cursor) keepUp(joined, now *stamp, stopped []uint32) {
	follows := func(group uint32, s *stamp) bool {
		_, left := slices.BinarySearch(stopped, group)
		return !left && s != nil && s.order >= joined.order
	}
	for group, s := range c.since {
		if follows(uint32(group), s) {
			c.since[group] = now
		}
	}
	for group, p := range c.parts {
		if follows(group, p.stamp) {
			c.parts[group] = part{now, p.after, p.tries}
		}
	}
}
