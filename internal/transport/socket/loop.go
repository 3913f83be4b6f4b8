package socket

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A Loop reads many quiet connections on one goroutine, in rounds: it calls the reader of each that has input.
//
// The readers are ordinary code, and may wait. But one that is about to must first leave the loop ([Conn.Leave]), as Read
// does by itself. It then keeps the goroutine, and the loop goes on at once on a new one. So no connection holds up another.
//
// Waking up costs a node more than a request does. So a loop that is woken often begins a round once in a tick, and no packet
// wakes it between them. journal/quiet-connections.md and journal/rounds-on-time.md have the measurements.
type Loop struct {
	endBatch func()
	rhythm   *Rhythm // may be nil
	poller   poller
	alarm    *Alarm
	runs     atomic.Int64 // goroutines that it has had

	mu    sync.Mutex
	conns []*Conn // those that the poller has, by descriptor

	// Only the loop's goroutine uses these.
	polled, emptied time.Time // when this round began, and the last one before it that took all the input
	full            bool      // this round has left some out
	// lap is the least time for which a connection of the last round had not been read, and nextLap that of this round.
	lap, nextLap time.Duration
	counted      time.Time
	inputs       int // since counted, without the guests'
	ticking      bool
}

const (
	// roundConns is how many connections are read for each pass through the run queue.
	roundConns = 64
	// Tick is how far apart a loop's rounds begin, if it ticks. A proposal waits for three rounds.
	Tick = time.Millisecond
	// A loop ticks for as long as it has had tickingInputs in each tickingSpan.
	tickingInputs = 150
	tickingSpan   = 100 * time.Millisecond
)

// NewLoop starts a loop, which calls endBatch after each round, and when a reader leaves. It may lead a rhythm, unless that is nil.
// It returns nil unless this is Linux, and the process has descriptors to spare.
func NewLoop(endBatch func(), rhythm *Rhythm) *Loop {
	now := time.Now()
	l := &Loop{endBatch: endBatch, rhythm: rhythm, polled: now, counted: now}
	if !l.poller.open() {
		return nil
	}
	var err error
	if l.alarm, err = NewAlarm(); err != nil {
		l.poller.close()
		return nil
	}
	go l.run()
	return l
}

// Close ends a loop whose connections have all been closed.
func (l *Loop) Close() {
	l.poller.close()
	l.alarm.Close()
}

// Behind returns how long the input of this round can have waited at most. It is for the readers.
func (l *Loop) Behind(now time.Time) time.Duration { return now.Sub(l.emptied) }

// Queued returns about how long the input of this round has waited behind that of other connections. It is for the readers.
func (l *Loop) Queued() time.Duration {
	if !l.full {
		return 0
	}
	return min(l.lap, l.Behind(l.polled))
}

func (l *Loop) run() {
	run := l.runs.Load()
	var ready [roundConns]int32
	var conns [roundConns]*Conn
	for {
		n, open := l.poller.collect(&ready, !l.ticking)
		if !open {
			l.rhythm.resign()
			return
		}
		l.beginRound(n)
		for _, c := range l.warm(ready[:n], conns[:0]) {
			if l.read(c); l.runs.Load() != run {
				return // the poller will tell the next goroutine of the others again
			}
		}
		clear(conns[:n])
		if pause := l.endRound(); l.full {
			runtime.Gosched()
		} else if l.ticking && l.alarm.Sleep(pause) != nil {
			time.Sleep(pause)
		}
	}
}

func (l *Loop) beginRound(inputs int) {
	if !l.full {
		l.emptied = l.polled
	}
	l.polled, l.full = time.Now(), inputs == roundConns
	l.lap, l.nextLap = l.nextLap, math.MaxInt64
	if span := l.polled.Sub(l.counted); span >= tickingSpan {
		l.ticking = time.Duration(l.inputs)*tickingSpan >= tickingInputs*span
		l.counted, l.inputs = l.polled, 0
		if l.ticking && !l.full && l.rhythm != nil {
			l.rhythm.lead(l)
		}
	}
	if l.full || !l.ticking {
		l.rhythm.resign()
	}
}

// endRound returns how long a loop that ticks is to sleep.
func (l *Loop) endRound() time.Duration {
	if l.endBatch(); l.rhythm.Leads() {
		if pause := l.rhythm.Beat(); pause > 0 {
			return pause
		}
	}
	return pauseAfter(time.Since(l.polled))
}

// pauseAfter returns the rest of the tick after a round that took so long. But the pause is as long as the round, up to a whole
// tick, so a node whose core is filling up makes fewer rounds, and cheaper ones for each request.
func pauseAfter(round time.Duration) time.Duration { return max(Tick-round, min(round, Tick)) }

// warm appends the connections that have these descriptors, and brings their footprints into the cache.
func (l *Loop) warm(ready []int32, conns []*Conn) []*Conn {
	l.mu.Lock()
	for _, fd := range ready {
		if c := l.conns[fd]; c != nil {
			conns = append(conns, c)
		}
	}
	l.mu.Unlock()
	for _, c := range conns {
		c.footprint.touch()
	}
	return conns
}

func (l *Loop) read(c *Conn) {
	l.nextLap, c.polled = min(l.nextLap, l.polled.Sub(c.polled)), l.polled
	c.mu.Lock()
	onInput := c.onInput
	if c.onInput = nil; !c.guest {
		l.inputs++
	}
	if c.mu.Unlock(); onInput != nil {
		c.host = l
		onInput()
	}
}

// Rest has onInput called once, at the latest when a Read would not wait, and reports whether it could arrange that. It is for the
// connection's reader, which must then return. onInput is the next reader, and must in turn end with Rest or Leave. A connection
// keeps to one loop.
func (c *Conn) Rest(in *Loop, onInput func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.watcher == nil && !c.watch(in) {
		return false
	}
	c.host, c.onInput = nil, onInput
	return true
}

// Host returns the loop on whose goroutine the reader runs, or nil. It is for that reader.
func (c *Conn) Host() *Loop { return c.host }

// Leave gives the connection's reader the goroutine for itself, if it has been a loop's.
func (c *Conn) Leave() {
	l := c.host
	if l == nil {
		return
	}
	c.mu.Lock()
	c.host = nil
	c.unwatch()
	c.mu.Unlock()
	l.endRound()
	l.full = true
	l.runs.Add(1)
	go l.run()
}

func (c *Conn) watch(in *Loop) bool {
	if c.file != nil && c.writes.mu.TryLock() { // a writer that waits needs Go's poller
		if fd, ok := duplicate(c.fd); ok { // only closing takes a descriptor out of that
			_ = c.file.Close()
			c.fd, c.file, c.raw = fd, nil, nil
		}
		c.writes.mu.Unlock()
	}
	in.note(c.fd, c)
	if c.watcher = in; !in.poller.add(c.fd) {
		c.unwatch()
	}
	return c.watcher != nil
}

func (c *Conn) unwatch() {
	if l := c.watcher; l != nil {
		c.watcher = nil
		l.poller.remove(c.fd)
		l.note(c.fd, nil)
	}
}

func (l *Loop) note(fd uintptr, c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, make([]*Conn, max(int(fd)+1-len(l.conns), 0))...)
	l.conns[fd] = c
}
