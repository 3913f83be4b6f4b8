package chaos

import (
	"context"
	"os"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

const watchInterval = 50 * time.Millisecond

// every calls do, with a pause after each call, until ctx ends.
func every(ctx context.Context, pause time.Duration, do func()) {
	for ctx.Err() == nil {
		do()
		sleep(ctx, pause)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// watchNode notes when a node has caught up, and when it exits unasked.
func (r *run) watchNode(ctx context.Context, node int) {
	every(ctx, watchInterval, func() {
		s, version := r.chronicle.current()
		if s.catchingUp(node) && r.cluster.Nodes[node].Ready(ctx) == nil {
			r.chronicle.recovered(node, version)
		}
		if r.striking.TryLock() {
			defer r.striking.Unlock()
			r.noticeExit(node)
		}
	})
}

// noticeExit needs r.striking, or it could take a kill for a crash.
func (r *run) noticeExit(node int) {
	n := r.cluster.Nodes[node]
	if s, _ := r.chronicle.current(); s.awake(node) && !n.Running() {
		r.broke(history.StaysUp, "", "node "+n.Name+" exited"+n.LogTail())
		r.chronicle.begin(workload.Fault{Do: "kill", Nodes: workload.Nodes{Numbers: []int{node}}})
		r.chronicle.end()
	}
}

// watchDeadlines tells the log of missed deadlines while the run goes on. The
// report does not rest on it.
func (r *run) watchDeadlines(ctx context.Context) {
	const interval = 10 * time.Second
	for ctx.Err() == nil {
		sleep(ctx, interval)
		now := r.now()
		recent := r.chronicle.since(now - interval - clientPatience - history.Settling)
		last, _ := recent.current()
		// If the machine is being held up, that is noted only afterwards.
		for _, spell := range r.history.Missed(recent.reach(now, last.everyNode()), now-history.Patience) {
			r.say("BROKEN: %s", spell)
		}
	}
}

// watchMachine notes when this machine fails to run a process, or to flush a
// file, within a quarter of a second. The nodes share its processors and its
// disk, so they were not up then in any sense that a promise could rest on.
// It asks no node, so a node that is merely slow gets no excuse from it.
func (r *run) watchMachine(ctx context.Context, scratch *os.File) {
	const limit = 250 * time.Millisecond
	last := r.now()
	every(ctx, watchInterval, func() {
		_, _ = scratch.WriteAt([]byte{1}, 0) // only the time that it takes matters
		_ = scratch.Sync()
		now := r.now()
		if now-last > watchInterval+limit {
			r.chronicle.hiccup(history.Span{From: last, To: now})
		}
		last = now
	})
}
