package server

import (
	"runtime"
	"sync"

	"github.com/verdict-project/verdict/internal/node"
)

// intake makes one burst of the requests that arrive together on different
// connections, so that they share their packets to other nodes. It uses no timer:
// the first to come lets the goroutines that can already run go ahead of it.
type intake struct {
	mu    sync.Mutex
	queue []arrival
}

type arrival struct {
	req  node.Request
	done func(node.Result, *problem)
}

// submitInCompany is submit for a request that came alone.
func (s *Server) submitInCompany(req node.Request, done func(node.Result, *problem)) {
	in := &s.intake
	in.mu.Lock()
	in.queue = append(in.queue, arrival{req, done})
	first := len(in.queue) == 1
	in.mu.Unlock()
	if !first {
		return
	}
	runtime.Gosched()

	in.mu.Lock()
	arrivals := in.queue
	in.queue = nil
	in.mu.Unlock()
	burst := s.node.Burst()
	for _, a := range arrivals {
		s.submit(burst, a.req, a.done)
	}
	burst.End()
}
