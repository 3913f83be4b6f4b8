package background

import (
	"context"
	"sync"
	"time"
)

// gather is how long further items may wait, since waking a thread costs nearly as much as a step of work.
const gather = 4 * time.Millisecond

// Queue holds things that have work left, for one goroutine to do.
type Queue[T any] struct {
	mu    sync.Mutex
	items []T
	grew  chan struct{}
}

// NewQueue returns an empty one.
func NewQueue[T any]() *Queue[T] { return &Queue[T]{grew: make(chan struct{}, 1)} }

// Add never waits.
func (q *Queue[T]) Add(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	select {
	case q.grew <- struct{}{}:
	default:
	}
}

// Run calls step for each item until it returns false. It goes on until ctx ends.
func (q *Queue[T]) Run(ctx context.Context, step func(T) bool) {
	var items []T
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.grew:
		}
		q.mu.Lock()
		items, q.items = q.items, items[:0]
		q.mu.Unlock()
		for _, item := range items {
			for step(item) {
			}
		}
		time.Sleep(gather)
	}
}
