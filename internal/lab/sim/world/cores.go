package main

import "time"

// In most runs work takes no time. In an overload each node has one core, on which every branch of the product and every
// packet has a price. A goroutine whose connection has input queues for that core, as in Go's scheduler, and gets it once all
// earlier work is paid for. Timers and flushes are charged too, but do not queue.

// prices is what work costs a node.
type prices struct{ Branch, Packet time.Duration }

// timeSlice is how much a goroutine may compute before it has to queue again.
const timeSlice = 10 * time.Millisecond

// core is the processor of one process.
type core struct {
	queue chan struct{} // holds an element while a goroutine is the next to run
	free  time.Time     // when all that has been charged is done
}

func (p *process) charge(cost time.Duration) {
	if p.machine != nil && !p.inspector && cost > 0 {
		p.core.free = time.Now().Add(max(time.Until(p.core.free), 0) + cost)
	}
}

// awaitCore comes before a read that will find input. woken says that the reader has had to wait for it.
func (w *world) awaitCore(p *process, woken bool) {
	c := &p.core
	if p.machine == nil || w.prices.Packet == 0 || !woken && time.Until(c.free) < timeSlice {
		p.charge(w.prices.Packet)
		return
	}
	c.queue <- struct{}{}
	for p.charge(w.prices.Packet); time.Now().Before(c.free); {
		time.Sleep(time.Until(c.free))
	}
	<-c.queue
}
