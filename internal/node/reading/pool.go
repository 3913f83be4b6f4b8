// Package reading runs the reads of a disk that may be slow or hung, on goroutines that nothing else waits for.
package reading

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/node/mesh"
)

const (
	// quickRead is the longest that a read takes on a healthy disk. If reads are that quick, a queue is waiting
	// for the processor.
	quickRead = 10 * time.Millisecond
	// maxFinished bounds how many tasks that have been read are collected into one output batch.
	maxFinished = 32
	// linger is how long an idle worker waits for more work before it exits.
	linger = time.Second
)

// A Task is work that needs the disk.
type Task interface {
	// Read is called with no lock held, and may take for ever.
	Read()
	// Finish acts on what was read, and does not block.
	Finish(out *mesh.Batch)
}

// Pool runs tasks on a pool of goroutines. One worker does as many as it can, and finishes them in one output
// batch. But before each read it makes sure that another worker has been started for the rest of the queue, so
// that a slow read delays only its own task.
type Pool struct {
	outbox   *mesh.Outbox
	refused  prometheus.Counter
	limit    int // of workers
	patience time.Duration
	recall   chan struct{}

	mu       sync.Mutex
	queue    []queued
	finished []Task
	workers  int
	summoned bool // one of the workers has yet to look at the queue
	// slowLately counts up with each read that is not quick and down with each that is, from 0 to limit.
	slowLately int
	lastRead   time.Time // when one last ended
	reading    int       // how many are at the disk
	busySince  time.Time // when that last rose from 0
}

type queued struct {
	Task
	since time.Time
}

// NewPool returns a pool of up to limit workers, whose queue may wait for patience. It counts the tasks that it refuses.
func NewPool(outbox *mesh.Outbox, refused prometheus.Counter, limit int, patience time.Duration) *Pool {
	return &Pool{outbox: outbox, refused: refused, limit: limit, patience: patience, recall: make(chan struct{})}
}

// Add queues a task, unless the disk is too far behind. That also bounds the memory that piles up behind a hung
// disk. A task that is needed may queue for as long as a call lasts.
func (r *Pool) Add(e Task, needed bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.behindLocked() && (!needed || time.Since(r.queue[0].since) > mesh.Deadline) {
		r.refused.Inc()
		return false
	}
	r.queue = append(r.queue, queued{e, time.Now()})
	r.summon()
	return true
}

// Behind reports whether Add would refuse a task.
func (r *Pool) Behind() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.behindLocked()
}

// behindLocked lets the queue wait up to Deadline while most reads are quick. The cause is then a busy processor,
// as it probably is on the other replicas, and a refusal would only send the caller round them all.
func (r *Pool) behindLocked() bool {
	if r.workers < r.limit || len(r.queue) == 0 {
		return false
	}
	now := time.Now()
	diskIsSlow := r.slowLately > r.limit/2 || now.Sub(r.lastRead) > r.patience
	waited := now.Sub(r.queue[0].since)
	return waited > r.patience && (diskIsSlow || waited > mesh.Deadline)
}

// StuckFor returns how long reads have been at the disk without any of them ending.
func (r *Pool) StuckFor() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reading == 0 {
		return 0
	}
	return min(time.Since(r.busySince), time.Since(r.lastRead))
}

func (r *Pool) summon() {
	if !r.summoned && r.workers < r.limit {
		r.summoned = true
		r.workers++
		select {
		case r.recall <- struct{}{}:
		default:
			go r.serve()
		}
	}
}

// serve is a worker. It waits a while for more work before it exits, because a read needs a deep stack, and
// growing that on a new goroutine costs as much as the read.
func (r *Pool) serve() {
	for {
		r.work()
		select {
		case <-r.recall:
		case <-time.After(linger):
			return
		}
	}
}

func (r *Pool) work() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.summoned = false; len(r.queue)+len(r.finished) > 0; {
		last := r.workers == r.limit // the pool is full, so no other worker would finish what this one leaves
		if len(r.queue) == 0 || len(r.finished) >= maxFinished || last && len(r.finished) > 0 {
			r.finishAll()
		} else {
			r.readNext()
		}
	}
	r.workers--
}

// readNext lets go of the lock meanwhile, as does finishAll.
func (r *Pool) readNext() {
	e := r.queue[0].Task
	r.queue[0], r.queue = queued{}, r.queue[1:]
	if len(r.queue)+len(r.finished) > 0 {
		r.summon()
	}
	began := time.Now()
	if r.reading++; r.reading == 1 {
		r.busySince = began
	}
	r.mu.Unlock()
	e.Read()
	ended := time.Now()
	r.mu.Lock()
	r.reading--
	if r.lastRead = ended; ended.Sub(began) > quickRead {
		r.slowLately = min(r.slowLately+1, r.limit)
	} else {
		r.slowLately = max(r.slowLately-1, 0)
	}
	r.finished = append(r.finished, e)
}

func (r *Pool) finishAll() {
	finished := r.finished
	r.finished = nil
	r.mu.Unlock()
	defer r.mu.Lock()
	out := r.outbox.Begin()
	defer out.End()
	for _, e := range finished {
		e.Finish(out)
	}
}
