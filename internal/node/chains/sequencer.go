package chains

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// maxRound bounds the appends of one round, and so the calls that it makes at once.
const maxRound = 256

// job is an append that waits for a round at this node.
type job struct {
	chain.Append
	from uint32 // the node that waits for it
	ctx  context.Context
	done chan<- result // which has room
}

type result struct {
	chain.Answer
	err error
}

// enqueue gives an append to its chain's sequencer, and starts that if need be.
func (k *Keeper) enqueue(name string, j *job) {
	k.mu.Lock()
	defer k.mu.Unlock()
	queue, running := k.queues[name]
	if k.queues[name] = append(queue, j); !running {
		go k.sequence(name)
	}
}

// take returns the jobs of the next round, the oldest first. If there are none, the sequencer must end.
func (k *Keeper) take(name string, left []*job) []*job {
	var waiting []uint32
	defer func() { k.reassure(waiting, name) }()
	k.mu.Lock()
	defer k.mu.Unlock()
	queue := slices.DeleteFunc(append(left, k.queues[name]...), func(j *job) bool { return j.ctx.Err() != nil })
	count := 0
	for size := 0; count < min(len(queue), maxRound) && size < chain.MaxBatch; count++ {
		size += queue[count].Size()
	}
	if k.queues[name] = queue[count:]; count == 0 {
		delete(k.queues, name)
	}
	if count < len(queue) || len(left) > 0 {
		waiting = k.senders(queue)
	}
	return queue[:count:count]
}

func (k *Keeper) sequence(name string) {
	for jobs := k.take(name, nil); len(jobs) > 0; jobs = k.take(name, jobs) {
		k.rounds.Inc()
		_ = k.With(k.cfg.Mesh.Ctx, name, func(c *chain.Chain, slots chain.Slots) error { // the jobs are told any error
			var err error
			if jobs, err = playRound(c, slots, jobs); err != nil {
				return err
			}
			// The callers that were answered come back meanwhile, and so all get into the next batch.
			return c.Record(slots)
		})
	}
}

// playRound returns the jobs that need another round.
func playRound(c *chain.Chain, slots chain.Slots, jobs []*job) (left []*job, _ error) {
	appends := make([]chain.Append, len(jobs))
	for i, j := range jobs {
		appends[i] = j.Append
	}
	answers, err := c.Append(slots, appends)
	for i, j := range jobs {
		switch {
		case answers[i].Outcome != chain.Open:
			j.done <- result{Answer: answers[i]}
		case err == chain.ErrRetired:
			j.done <- result{Answer: chain.Answer{Outcome: chain.Forgotten}}
		case err != nil:
			j.done <- result{err: err}
		default:
			left = append(left, j)
		}
	}
	return left, err
}
