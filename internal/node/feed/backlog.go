package feed

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Each replica's change log has an order of its own. So a catch-up first reads all the names that it lacks of a group, and then
// gives their decisions in the order of the slots. One slot then says how far it has come, at any node and with any majority.

const (
	// A backlog keeps its first names, in maxLackedBytes at most, or in leastLackedBytes while the watchers have used up sharedSetBytes.
	maxLackedBytes, leastLackedBytes, bytesPerName = 16 << 20, 128 << 10, 48
	// After readFor, a catch-up reads the names of no more groups than it needs to move the cursor.
	readFor = 500 * time.Millisecond
	// A group is scanned once maxTries connections in a row have been too short to read its names, and then to give decisions for one
	// part in givingShare of that time. A scan gets on with every page.
	maxTries, givingShare = 3, 4
)

// knowledge is what a replica has of a slot, the most first.
type knowledge uint8

const (
	knowsConflict knowledge = iota
	knowsDecision
	knowsVote
)

// lacked is a slot that a watcher may lack, and the node from which to fetch it.
type lacked struct {
	name
	from  uint32
	knows knowledge
}

func (n name) compare(other name) int {
	if n.group != other.group {
		return cmp.Compare(n.group, other.group)
	}
	return strings.Compare(n.slot, other.slot)
}

// backlog is the first of the names that a watcher lacks.
type backlog struct {
	names []lacked
	last  *name // unless nil, later names have been left out

	shared         *atomic.Int64 // as in a recent
	bytes, charged int64
}

func (b *backlog) add(l lacked) {
	if b.last == nil || l.compare(*b.last) <= 0 {
		l.slot = strings.Clone(l.slot) // or it would keep its whole page
		b.names, b.bytes = append(b.names, l), b.bytes+bytesPerName+int64(len(l.slot))
	}
}

// fit leaves out the later names if there are too many.
func (b *backlog) fit() {
	room := min(max(sharedSetBytes-b.shared.Load()+b.charged, leastLackedBytes), maxLackedBytes)
	if b.bytes > room {
		b.sort()
		kept := 0
		for b.bytes = 0; kept < len(b.names) && b.bytes < room/2; kept++ {
			b.bytes += bytesPerName + int64(len(b.names[kept].slot))
		}
		if kept < len(b.names) {
			b.last = new(b.names[kept-1].name)
		}
		b.names = slices.Clone(b.names[:kept])
	}
	b.shared.Add(b.bytes - b.charged)
	b.charged = b.bytes
}

func (b *backlog) release() { b.shared.Add(-b.charged) }

// sort keeps each slot once, with a node that knows the most of it.
func (b *backlog) sort() {
	turn := func(l lacked) uint32 { return (l.from ^ l.group ^ uint32(l.slot[len(l.slot)-1])) * 0x9e3779b1 } // the nodes share the reads
	slices.SortFunc(b.names, func(x, y lacked) int {
		if order := x.compare(y.name); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(x.knows, y.knows), cmp.Compare(turn(x), turn(y)))
	})
	b.names = slices.CompactFunc(b.names, func(x, y lacked) bool { return x.name == y.name })
}

// of returns those of the sorted names that are of some tasks in a row.
func (b *backlog) of(tasks []*task) []lacked {
	startOf := func(group uint32) int {
		i, _ := slices.BinarySearchFunc(b.names, group, func(l lacked, group uint32) int { return cmp.Compare(l.group, group) })
		return i
	}
	return b.names[startOf(tasks[0].group):startOf(tasks[len(tasks)-1].group+1)]
}

// readNames fills and sorts a backlog for the first of some tasks, and returns for how many. That is one at least.
func (c *catchUp) readNames(ctx context.Context, tasks []*task, b *backlog) int {
	c.names, c.repaid = 0, time.Time{}
	c.begin(slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.needsScan }))
	began, tried := time.Now(), false
	for len(c.queues) > 0 && ctx.Err() == nil {
		long := false // the first group's logs take more than a page
		c.readOn(ctx, func(pages []*page) {
			for _, p := range pages {
				for i := 0; i < len(p.excerpts) && p.err == nil; i++ {
					t := c.queues[p.node][i].task
					c.collect(b, t, p.node, &p.excerpts[i])
					long = long || t == tasks[0] && !p.excerpts[i].ends()
				}
				b.fit()
			}
		})
		kept := len(tasks)
		if b.last != nil && b.last.group < tasks[kept-1].group {
			kept = slices.Index(tasks, b.last.task) + 1
		}
		if unread := slices.IndexFunc(tasks[:kept], func(t *task) bool { return t.reading > 0 }); unread >= 0 && time.Since(began) >= readFor {
			if kept = max(unread, 1); long && !tried {
				tried = true
				c.beginLong(ctx, tasks[0].group)
			}
		}
		c.drop(tasks[kept:])
		tasks = tasks[:kept]
	}
	c.planScans(tasks)
	if b.sort(); tried {
		c.repaid = time.Now().Add(time.Since(began) / givingShare)
	}
	return len(tasks)
}

// beginLong notes in the cursor that the connection may end before a group's names have been read.
func (c *catchUp) beginLong(ctx context.Context, group uint32) {
	if c.inTurn {
		c.cursor.next, c.tries = group, map[uint32]uint64{group: c.cursor.parts[group].tries + 1}
		c.send(ctx, step{})
		c.tries = map[uint32]uint64{group: 0}
	}
}

// endTriesIfRepaid comes before a step within a group.
func (c *catchUp) endTriesIfRepaid(group uint32) {
	if delete(c.tries, group); !time.Now().Before(c.repaid) {
		c.setTries(group, 0)
		c.cursor.setTries(group, 0)
	}
}

func (c *catchUp) collect(b *backlog, t *task, from uint32, e *excerpt) {
	done := c.cursor.parts[t.group].after
	// A conflict is news even if a decision was given.
	for knows, slots := range [...][]string{knowsConflict: e.conflicts, knowsDecision: c.given.lacking(e.decided), knowsVote: c.given.lacking(e.votes)} {
		for _, slot := range slots {
			if slot > done {
				b.add(lacked{name{t, slot}, from, knowledge(knows)})
			}
		}
	}
}

// supplies has the entries that have come from each node, for the first of the names that are still to be fetched from it.
type supplies map[uint32][]replica.Entry

// fetchInOrder gives the backlog of some complete tasks, in steps of about pageBytes. If that does not finish them, it returns
// the group with which to go on.
func (c *catchUp) fetchInOrder(ctx context.Context, tasks []*task, b *backlog) (next uint32, finished bool) {
	for names, supplied := b.of(tasks), (supplies{}); len(tasks) > 0; {
		if retry, err := c.resupply(ctx, supplied, names); retry {
			return tasks[0].group, false
		} else if err != nil {
			c.refuse(names[0].task, names[0].from, err.Error())
			names[0].attested = nil
		}
		found, taken := c.takeSupplied(ctx, supplied, names)
		var reached []position
		for ; len(tasks) > 0 && tasks[0].complete(); tasks = tasks[1:] {
			t := tasks[0]
			if more := taken < len(names) && names[taken].task == t || b.last != nil && b.last.task == t; !more {
				reached = append(reached, position{group: t.group})
				continue
			} else if taken > 0 && names[taken-1].task == t {
				reached = append(reached, position{t.group, names[taken-1].slot})
				c.endTriesIfRepaid(t.group)
			}
			break
		}
		c.give(ctx, found, reached...)
		switch names = names[taken:]; {
		case len(tasks) == 0:
		case !tasks[0].complete():
			c.passOver(ctx, tasks[0].group, tasks[0].trouble())
			return tasks[0].group + 1, false
		case len(names) == 0 || ctx.Err() != nil: // the group has more names than there was room for
			return tasks[0].group, false
		}
	}
	return 0, true
}

// resupply asks the nodes of the first names for more entries, once the very first has none. It returns the error of that
// name's node. If a node fails for the first time, the names are worth reading again, since it is then asked last.
func (c *catchUp) resupply(ctx context.Context, supplied supplies, names []lacked) (retry bool, first error) {
	if len(names) == 0 || len(supplied[names[0].from]) > 0 {
		return false, nil
	}
	wanted := map[uint32][]name{}
	for _, l := range names[:min(len(names), 2*perQuestion)] {
		if len(wanted) < nodesAtOnce || wanted[l.from] != nil {
			wanted[l.from] = append(wanted[l.from], l.name)
		}
	}
	for id, all := range wanted {
		if have := supplied[id]; len(have) < len(all) && sizeOfAll(have) < pageBytes {
			wanted[id] = all[len(have):]
		} else {
			delete(wanted, id)
		}
	}
	var mu sync.Mutex
	each(slices.Sorted(maps.Keys(wanted)), nodesAtOnce, func(id uint32) {
		entries, err := c.askRecords(ctx, id, wanted[id])
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			supplied[id] = slices.Concat(supplied[id], entries)
		} else if ctx.Err() == nil {
			c.hub.distrust(id)
			retry, c.failed[id] = retry || !c.failed[id], true
		}
		if id == names[0].from {
			first = err
		}
	})
	return retry, first
}

// takeSupplied returns the decisions of the first names, and how many names those are.
func (c *catchUp) takeSupplied(ctx context.Context, supplied supplies, names []lacked) (found []replica.Entry, taken int) {
	var votes []name
	for size, retired := 0, c.hub.source.retired.everywhere(); taken < len(names) && size < pageBytes && len(votes) < votesAtOnce; taken++ {
		l := names[taken]
		entries := supplied[l.from]
		if len(entries) == 0 {
			break
		} else if supplied[l.from] = entries[1:]; entries[0].Record.Decided {
			found, size = append(found, entries[0]), size+sizeOf(&entries[0])
		} else if retired.Stage(l.slot) != seal.Retired {
			votes = append(votes, l.name)
		}
	}
	var mu sync.Mutex
	c.resolve(ctx, votes, func(decisions []replica.Entry) {
		mu.Lock()
		defer mu.Unlock()
		found = append(found, decisions...)
	})
	return found, taken
}
