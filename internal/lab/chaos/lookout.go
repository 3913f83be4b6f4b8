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

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/history"
)

const (
	lookInterval = 250 * time.Millisecond
	lookPatience = loadPatience
	forever      = time.Duration(math.MaxInt64)
)

// sighting is what a node said when it was asked whether it is ready.
type sighting struct {
	history.Span
	Node  int
	State readiness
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
	seen := sighting{Span: history.Span{From: l.now()}, Node: node}
	switch resp, err := l.client.Do(ctx, http.MethodGet, address, "/readyz", nil); {
	case errors.Is(err, context.Canceled):
		return silent // the run has ended, which says nothing about the node
	case errors.Is(err, syscall.ECONNREFUSED):
		seen.State = absent
	case err == nil:
		resp.Body.Close()
		if seen.State = unready; resp.StatusCode == http.StatusOK {
			seen.State = ready
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	seen.To = l.now()
	l.sightings = append(l.sightings, seen)
	return seen.State
}

// readyAfter returns how long after a time it took until each of the nodes had
// said that it is ready, or zero if one never did.
func (l *lookout) readyAfter(since time.Duration, nodes []int) (took time.Duration) {
	for _, node := range nodes {
		i := slices.IndexFunc(l.sightings, func(s sighting) bool { return s.Node == node && s.State == ready && s.From >= since })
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
			if s.Node != node || s.From < span.From || s.To > span.To {
				continue
			}
			if listened && s.State == absent {
				found.Broke(history.StaysUp, history.Breach{At: s.To, What: fmt.Sprintf("node %d stopped listening", node)})
				exited = true
			}
			listened = s.State >= unready || listened && s.State == silent
		}
		if listened && !exited {
			found.Kept(history.StaysUp)
		}
	}
}

// judgeReadiness requires a node to be ready once it has had to vote for five seconds, and not
// to be after two in a minority. reaches has its Reach in each of the groups that it holds.
func (l *lookout) judgeReadiness(node int, reaches []history.Reach, found history.Findings) {
	for _, s := range l.sightings {
		if s.Node != node || len(reaches) == 0 {
			continue
		}
		voting, stranded := true, true
		for _, r := range reaches {
			voting = voting && history.Covered(r.Voting, s.From-history.Settling, s.From+history.Patience)
			stranded = stranded && history.Covered(r.Stranded, s.From-history.Patience, s.To)
		}
		switch {
		case voting && s.State != ready:
			found.Broke(history.Readiness, history.Breach{At: s.From, What: fmt.Sprintf("node %d is not ready, though it must vote", node)})
		case stranded && s.State == ready:
			found.Broke(history.Readiness, history.Breach{At: s.From, What: fmt.Sprintf("node %d is ready, though it hears no majority", node)})
		case voting || stranded:
			found.Kept(history.Readiness)
		}
	}
}
