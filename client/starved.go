package client

import (
	"slices"
	"time"
)

// A starved node has hardly the time to vote, and every majority needs its vote. It could tell each client so, but the handshakes and
// pings of a crowd would be too much already. So the other nodes say it, and the client then sends that node nothing, not even a dial.

// hearOfStarved takes in the addresses that the link's node says are starved, in place of those that it said before.
func (l *link) hearOfStarved(addresses []string) {
	c := l.client
	for _, address := range l.saysStarved {
		if c.starved[address] = slices.DeleteFunc(c.starved[address], func(other *link) bool { return other == l }); len(c.starved[address]) == 0 {
			delete(c.starved, address)
		}
	}
	l.saysStarved = addresses
	for _, address := range addresses {
		if c.starved == nil {
			c.starved = map[string][]*link{}
		}
		c.starved[address] = append(c.starved[address], l)
		if other := c.links[address]; other != nil && other.dialling {
			other.stopDial()
		}
	}
}

// isStarved reports whether a node says so that still answers. One that is called starved itself is sent nothing, so its word grows stale.
func (l *link) isStarved() bool {
	starved := l.client.starved
	return len(starved) > 0 && slices.ContainsFunc(starved[l.address], func(by *link) bool {
		return by.responds() && !slices.ContainsFunc(starved[by.address], (*link).responds)
	})
}

func (l *link) responds() bool { return l.connected() && l.muteFor() < maxHedgeDelay }

// keepsRefusing leaves out a brief stall of the starved node, which is no reason for a crowd to dial it.
func (l *link) keepsRefusing() bool {
	return !l.refusingSince.IsZero() && time.Since(l.refusingSince) >= time.Second
}

// sparesStarved reports whether the call leaves starved nodes alone. It does unless it has found no other way,
// or every replica is called starved, which only stale words can add up to.
func (call *call) sparesStarved(replicas []*link) bool {
	return len(call.client.starved) > 0 && slices.ContainsFunc(replicas, func(l *link) bool {
		return (!call.stranded || l.takesCalls()) && !l.isStarved()
	})
}

func (l *link) takesCalls() bool { return l.responds() && !l.keepsRefusing() }

func (l *link) isShortOfTime() bool { return l.aside || l.isStarved() }
