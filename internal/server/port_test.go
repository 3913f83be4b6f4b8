package server_test

import (
	"context"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server"
)

// startWithRoomFor starts m with a limit on its connections.
func (m *member) startWithRoomFor(conns int) {
	clients, err := net.Listen("tcp", m.addr)
	must(m.t, err)
	m.cfg.Node.PeerListener, err = net.Listen("tcp", "127.0.0.1:0")
	must(m.t, err)
	n, err := node.Start(m.cfg.Node)
	must(m.t, err)
	s := server.Server{Node: n, Registry: prometheus.NewRegistry(), Log: m.cfg.Node.Logger, MaxConns: conns}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() {
		s.Serve(ctx, clients)
		stopped <- n.Close()
	}()
	m.t.Cleanup(func() {
		stop()
		must(m.t, <-stopped)
	})
}

func TestConnectionsBeyondTheLimitAreShedUntilOthersClose(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	a.startWithRoomFor(4)
	scraper := a.dial()
	connections := func(count string) func() bool {
		return func() bool {
			return scraper.send(head("GET", "/metrics")).receive().says("verdict_client_connections " + count + "\n")
		}
	}
	silent, plain, other := a.dial(), a.dial().send(head("GET", "/v1/slots/s?wait=1h")), a.dial().send(head("GET", "/readyz"))
	eventually(t, "all four are counted", connections("4"))
	a.dial().receive().isProblem(429, "overloaded")

	silent.Close()
	plain.Close()
	other.Close()
	eventually(t, "three have made room", connections("1"))
	a.get("/readyz").isProblem(503, "not-ready")
}
