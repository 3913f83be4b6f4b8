package edge

import (
	"cmp"
	"net"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/process"
)

// The budget cannot see what net/http and crypto/tls hold before and after a handler: half-sent
// headers, certificates, the buffers of many connections. So the process's real memory
// is also checked as input arrives, and near its limit the heaviest connections are closed. Input counts
// both beneath TLS and above it, and every read has a least weight: a client can hold back the last byte
// of a record or a request on thousands of connections, and that byte then begins all the work.
//
// A check also counts what the input that has passed earlier checks is still to take. While the collector is behind,
// Go parks each goroutine at its next allocation, so thousands would pass before the first had taken anything.

const (
	// checkBytes is how much may arrive between checks of the process's memory.
	checkBytes = 16 << 10
	// readWeight is added for each of net/http's reads. One read can complete one request, which may
	// take 400 KiB, so some 50 MiB can be taken between checks.
	readWeight = 128
	// parsedBytes is what a byte of headers may take while it is parsed, garbage included.
	parsedBytes = 64
	// connWeight is what a connection weighs for being open, in bytes received.
	connWeight = 1 << 10
	// anonymousRounds is how often only anonymous connections are closed, before anybody's are. The last takes them all.
	anonymousRounds = 3
	// unwindTime lets the goroutines of closed connections end, before memory is measured again.
	unwindTime = 20 * time.Millisecond
)

// noteArrival checks the process's memory if enough bytes have arrived since the last check. If memory is short,
// every goroutine that reads from a client blocks here until makeRoom has ended, so clients cannot allocate faster
// than the garbage collector frees. The bytes are expected to take so much memory once they have passed.
func (c *Conn) noteArrival(bytes, expected int) error {
	// Each waiter counts its bytes again, or thousands would go on together without another check.
	for c.set.unchecked.Add(int64(bytes)) >= checkBytes {
		roomMade := c.checkMemory(expected)
		if roomMade == nil {
			return nil
		}
		c.BeforeWaiting()
		select {
		case <-roomMade:
		case <-c.closed:
			return net.ErrClosed
		}
	}
	if expected > 0 {
		c.expect(expected)
	}
	return nil
}

// expect says how much net/http may allocate for the input that it has been given. That counts as taken until it reads
// again, calls a handler, or the connection is closed. Nothing waits for it, so a client that stalls net/http
// in between does no more harm than one that holds the memory.
func (c *Conn) expect(bytes int) {
	if change := int64(bytes) - c.expected.Swap(int64(bytes)); change != 0 {
		c.set.expected.Add(change)
	}
	if bytes > 0 && c.isClosed() { // nothing may follow that would take it back
		c.expect(0)
	}
}

// checkMemory returns nil if there is room, and otherwise a channel that is closed once some has been made.
func (c *Conn) checkMemory(expected int) <-chan struct{} {
	s := c.set
	s.checking.Lock()
	defer s.checking.Unlock()
	if s.roomMade == nil && s.memoryIsShort() {
		s.roomMade = make(chan struct{})
		go s.makeRoom() // not on a reader's goroutine, which holds some of the memory that may have to go
	} else if s.roomMade == nil {
		s.unchecked.Store(0)
		if expected > 0 {
			c.expect(expected) // before the next check, since unlocking may give up the processor
		}
	}
	return s.roomMade
}

func (s *connSet) makeRoom() {
	debug.FreeOSMemory() // it may only be that the collector is behind
	for round := 0; s.memoryIsShort() && s.count() > 0; round++ {
		if closed := s.closeHeaviest(round < anonymousRounds, round == anonymousRounds-1); closed > 0 {
			s.log.Warn("memory is short: closed the clients' connections that hold most", "closed", closed, "open", s.count())
			time.Sleep(unwindTime)
			debug.FreeOSMemory()
		}
	}
	s.checking.Lock()
	defer s.checking.Unlock()
	close(s.roomMade)
	s.roomMade = nil
}

// processMemoryIsShort reports whether the process would pass the runtime's limit with the expected bytes, or holds three
// quarters of it that the collector cannot free. A limit lower than a node's usual one only makes Go collect more often.
func processMemoryIsShort(expected int64) bool {
	samples := []runtimemetrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	at := func(i int) uint64 { return samples[i].Value.Uint64() }
	limit, live, mapped := max(at(0), uint64(process.Fit(process.MemoryLimit))), at(1)+at(2), at(3)-at(4)
	return mapped+uint64(max(expected, 0)) > limit || live > limit/4*3
}

// closeHeaviest closes the heaviest connections until half of the total weight is gone, or all, and returns how many it
// closed. The memory that a connection holds cannot be measured, so its weight is an estimate: what it has
// reserved or is expected to take, plus what its client has sent since it was last idle.
func (s *connSet) closeHeaviest(onlyAnonymous, all bool) (closed int) {
	type weighed struct {
		*Conn
		weight int
	}
	var candidates []weighed
	total, open := 0, s.appendAll(nil)
	for _, c := range open {
		if !onlyAnonymous || !c.identified.Load() {
			weight := connWeight + int(c.reserved.Load()+c.handshakeBytes.Load()+c.received.Load()+c.expected.Load())
			candidates, total = append(candidates, weighed{c, weight}), total+weight
		}
	}
	slices.SortFunc(candidates, func(a, b weighed) int { return cmp.Compare(b.weight, a.weight) })
	for gone := 0; 2*gone < total || all && gone < total; closed++ {
		gone += candidates[closed].weight
		candidates[closed].Close()
	}
	return closed
}
