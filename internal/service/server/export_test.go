package server

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/service/node"
)

// Patterns returns every route that a server has, the slots' included.
func Patterns() []string {
	routes := New(new(node.Node), nil, nil, prometheus.NewRegistry()).routes()
	return append(slices.Collect(maps.Keys(routes)), "GET "+slotsPath+"/{name}", "PUT "+slotsPath+"/{name}")
}

// LimitConns stands in for a low limit on open files.
func (s *Server) LimitConns(n int) { s.maxConns = n }
