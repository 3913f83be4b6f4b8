package node

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// recordReaders is how many look-ups the disk may be given at once. If all are
	// taken and one more has waited for recordPatience, the other replicas will be quicker.
	recordReaders  = 32
	recordPatience = 250 * time.Millisecond
	// quickRead shows that the disk is not what a queue waits for.
	quickRead = 10 * time.Millisecond
	// pageReaders are fewer, since a page takes more of the processor and no caller waits.
	pageReaders = 4
	// maxFinished bounds how many errands that have been read wait for company.
	maxFinished = 32
	// linger is how long a worker with nothing to do waits to be recalled.
	linger = time.Second
)

// An errand is work that needs the disk.
type errand interface {
	// read is called with no lock held, and may take for ever.
	read()
	// finish acts on what was read, and does not block.
	finish(out *OutputBatch)
}

// reader runs errands on goroutines that nobody waits for. One goroutine does as many
// as it can, and finishes them in one output batch. But before each read it makes sure that another
// is on its way to what is left, so that a slow read holds up nothing but its own errand.
type reader struct {
	outbox     *Outbox
	turnedAway prometheus.Counter
	limit      int // of workers
	patience   time.Duration
	recall     chan struct{}

	mu       sync.Mutex
	queue    []queued
	finished []errand
	workers  int
	summoned bool // one of the workers has yet to look at the queue
	// slowLately counts up with each read that is not quick and down with each that is, from 0 to limit.
	slowLately int
	lastRead   time.Time // when one last ended
}

type queued struct {
	errand
	since time.Time
}

func newReader(h *host, limit int, patience time.Duration) *reader {
	return &reader{outbox: h.node.Outbox, turnedAway: h.metrics.turnedAway, limit: limit, patience: patience, recall: make(chan struct{})}
}

// add takes an errand, unless the disk is too far behind. That also bounds the memory
// behind a disk that hangs.
func (r *reader) add(e errand) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.behindLocked() {
		r.turnedAway.Inc()
		return false
	}
	r.queue = append(r.queue, queued{e, time.Now()})
	r.summon()
	return true
}

// behind reports whether an errand would be turned away.
func (r *reader) behind() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.behindLocked()
}

// behindLocked gives a queue longer while most reads are quick. It then waits for the processor,
// as those of the other replicas do, and a refusal would only send its caller round them all.
func (r *reader) behindLocked() bool {
	if r.workers < r.limit || len(r.queue) == 0 {
		return false
	}
	now := time.Now()
	diskIsSlow := r.slowLately > r.limit/2 || now.Sub(r.lastRead) > r.patience
	waited := now.Sub(r.queue[0].since)
	return waited > r.patience && (diskIsSlow || waited > Deadline)
}

func (r *reader) summon() {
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

// serve lingers after its work, because a read needs a deep stack, and to grow one costs as much again.
func (r *reader) serve() {
	for {
		r.work()
		select {
		case <-r.recall:
		case <-time.After(linger):
			return
		}
	}
}

func (r *reader) work() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.summoned = false; len(r.queue)+len(r.finished) > 0; {
		last := r.workers == r.limit // so no other would come for what this one leaves
		if len(r.queue) == 0 || len(r.finished) >= maxFinished || last && len(r.finished) > 0 {
			r.finishAll()
		} else {
			r.readNext()
		}
	}
	r.workers--
}

// readNext lets go of the lock meanwhile, as does finishAll.
func (r *reader) readNext() {
	e := r.queue[0].errand
	r.queue[0], r.queue = queued{}, r.queue[1:]
	if len(r.queue)+len(r.finished) > 0 {
		r.summon()
	}
	r.mu.Unlock()
	began := time.Now()
	e.read()
	ended := time.Now()
	r.mu.Lock()
	if r.lastRead = ended; ended.Sub(began) > quickRead {
		r.slowLately = min(r.slowLately+1, r.limit)
	} else {
		r.slowLately = max(r.slowLately-1, 0)
	}
	r.finished = append(r.finished, e)
}

func (r *reader) finishAll() {
	finished := r.finished
	r.finished = nil
	r.mu.Unlock()
	defer r.mu.Lock()
	out := r.outbox.Begin()
	defer out.End()
	for _, e := range finished {
		e.finish(out)
	}
}
