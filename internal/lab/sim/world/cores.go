package main

import "time"

// In most runs work takes no time. In an overload each node has one core, on which every branch of the product and every
// packet has a price. As in Go's scheduler, a goroutine queues for that core when its connection gets input, and when it has
// used up its time slice. It gets the core once all earlier work is paid for.

// prices is what work costs a node.
type prices struct{ Branch, Packet time.Duration }

// timeSlice is how much a goroutine may compute before it has to queue again.
const timeSlice = 10 * time.Millisecond

// core is the processor of one process.
type core struct {
	queue   chan struct{} // holds an element while a goroutine is the next to run
	free    time.Time     // when all that has been charged is done
	charged time.Duration
}

// used returns the processor time that the node has had.
func (c *core) used() time.Duration { return c.charged - max(time.Until(c.free), 0) }

// compute charges a node for some work. woken says that the goroutine has just waited for input.
func (p *process) compute(cost time.Duration, woken bool) {
	c := &p.core
	if p.machine == nil || p.inspector || cost == 0 {
		return
	}
	queues := p.checking == 0 && (woken || time.Until(c.free) > timeSlice)
	if queues {
		c.queue <- struct{}{}
		defer func() { <-c.queue }()
	}
	c.free, c.charged = time.Now().Add(max(time.Until(c.free), 0)+cost), c.charged+cost
	for queues && time.Now().Before(c.free) {
		time.Sleep(time.Until(c.free))
	}
}
