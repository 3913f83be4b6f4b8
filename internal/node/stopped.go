package node

import "github.com/verdict-project/verdict/internal/core/paxos"

// A call for a group that has stopped may keep its place until its deadline, hundreds of times as long as any other. It cannot
// be refused on suspicion: silent nodes may wake, and another replica may reach them. So all such calls share stoppedCalls
// places, and the rest of them wait in a line of their own, where they hold up no call for a sound group.

// stoppedCalls is for every two threads.
const stoppedCalls = max(maxCalls/8, 1)

// seemsStopped reports whether the last survey left the call's group without a majority.
func (a *admission) seemsStopped(c *call) bool {
	missing, _ := a.missing.Load().(map[uint32]bool)
	if missing == nil {
		return false
	}
	left := 0
	for _, seat := range c.node.Map().Groups[c.route.Group] {
		if seat.Moving() || !missing[seat.Node] {
			left++
		}
	}
	return left < paxos.Majority(c.route.Size)
}

// stoppedRoom returns what is left of those calls' share. It grows by those that were answered after all, in about the
// last answersLast surveys.
func (a *admission) stoppedRoom() int {
	return stoppedCalls*a.scale + int(a.stoppedAnswered.Load()-a.stoppedWeight.Load())
}

const answersLast = 32

// countAsStopped charges a call that has a place to that share, until it ends.
func (a *admission) countAsStopped(c *call) {
	c.stopped = true
	a.stoppedWeight.Add(int64(c.weight()))
}

// setAside takes a call out of another line. It needs the lock.
func (a *admission) setAside(from *line, i int) {
	a.aside.add(from.calls[i])
	from.remove(i)
}

// reconsider takes in a survey. A call that was set aside comes back if its group seems sound again, or the share has room.
func (a *admission) reconsider(missing map[uint32]bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.missing.Store(missing)
	a.stoppedAnswered.Add(-(a.stoppedAnswered.Load() + answersLast - 1) / answersLast)
	l, room := &a.aside, a.stoppedRoom()
	for i := l.first; i < len(l.calls); i++ {
		c := &l.calls[i]
		if c.caller == nil {
			continue
		}
		if a.seemsStopped(c) {
			if room <= 0 {
				continue
			}
			room -= c.weight()
		}
		if c.req.Large() {
			a.held.add(*c)
			a.holding.Store(true)
		} else {
			a.queue.add(*c)
		}
		l.remove(i)
	}
}
