package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/service/access"
)

const (
	lookInterval = 100 * time.Millisecond
	lookPatience = time.Second
	forever      = time.Duration(math.MaxInt64)
)

// sighting is what a node said when it was asked whether it is ready.
type sighting struct {
	history.Span
	node  int
	state readiness
}

type readiness uint8

const (
	silent readiness = iota
	absent           // its machine says that nothing listens
	unready
	ready
)

// lookout watches nodes whose processes belong to somebody else.
type lookout struct {
	client access.Client
	now    func() time.Duration

	mu        sync.Mutex
	sightings []sighting // in the order of their ends
}

// look asks a node once.
func (l *lookout) look(ctx context.Context, node int, address string) readiness {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	seen := sighting{Span: history.Span{From: l.now()}, node: node}
	switch resp, err := l.client.Do(ctx, http.MethodGet, address, "/readyz", nil); {
	case errors.Is(err, syscall.ECONNREFUSED):
		seen.state = absent
	case err == nil:
		resp.Body.Close()
		if seen.state = unready; resp.StatusCode == http.StatusOK {
			seen.state = ready
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	seen.To = l.now()
	l.sightings = append(l.sightings, seen)
	return seen.state
}

// readyAfter returns how long after a time it took until each of the nodes had
// said that it is ready, or zero if one never did.
func (l *lookout) readyAfter(since time.Duration, nodes []int) (took time.Duration) {
	for _, node := range nodes {
		i := slices.IndexFunc(l.sightings, func(s sighting) bool { return s.node == node && s.state == ready && s.From >= since })
		if i < 0 {
			return 0
		}
		took = max(took, l.sightings[i].To-since)
	}
	return took
}

// judgeExits finds out a node that stops listening while it is meant to run.
func (l *lookout) judgeExits(node int, awake []history.Span, found history.Findings) {
	for _, span := range awake {
		listened, exited := false, false
		for _, s := range l.sightings {
			if s.node != node || s.From < span.From || s.To > span.To {
				continue
			}
			if listened && s.state == absent {
				found.Broke(history.StaysUp, history.Breach{At: s.To, What: fmt.Sprintf("node %d stopped listening", node)})
				exited = true
			}
			listened = s.state >= unready || listened && s.state == silent
		}
		if listened && !exited {
			found.Kept(history.StaysUp)
		}
	}
}
