package client_test

import (
	"bytes"
	"net"
	"sync"
)

// gate stands between clients and a node. It remembers what clients send, and
// can hold back what goes either way.
type gate struct {
	listener net.Listener

	mu       sync.Mutex
	changed  sync.Cond
	backend  string
	held     direction
	lost     direction
	lostFrom string            // nothing is lost until a client has sent this text
	conns    map[net.Conn]bool // from clients, and whether each is stranded
	received []byte
}

type direction int

const (
	toNode direction = 1 << iota
	toClient
	neither direction = 0
)

func newGate(address, backend string) (*gate, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	g := &gate{listener: listener, backend: backend, conns: map[net.Conn]bool{}}
	g.changed.L = &g.mu
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go g.serve(conn)
		}
	}()
	return g, nil
}

func (g *gate) serve(front net.Conn) {
	defer g.change(func() { delete(g.conns, front) })
	defer front.Close()
	var backend string
	g.change(func() { g.conns[front], backend = false, g.backend })
	back, err := net.Dial("tcp", backend)
	if err != nil {
		return
	}
	go g.pass(back, front, toClient)
	g.pass(front, back, toNode)
}

func (g *gate) pass(from, to net.Conn, d direction) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		g.change(func() {
			if g.conns[from] || g.conns[to] {
				n = 0
			}
			if d == toNode {
				g.received = append(g.received, buffer[:n]...)
			}
			if g.lost&d != 0 && bytes.Contains(g.received, []byte(g.lostFrom)) {
				n = 0
			}
			for g.held&d != 0 {
				g.changed.Wait()
			}
		})
		if _, lost := to.Write(buffer[:n]); err != nil || lost != nil {
			return
		}
	}
}

func (g *gate) change(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
	g.changed.Broadcast()
}

// hold holds back the given directions, and lets the others flow.
func (g *gate) hold(d direction) { g.change(func() { g.held = d }) }

// lose drops what goes in the given directions, and lets the others flow.
func (g *gate) lose(d direction) { g.loseFrom("", d) }

// loseFrom is lose from the moment that a client sends the text.
func (g *gate) loseFrom(text string, d direction) { g.change(func() { g.lostFrom, g.lost = text, d }) }

// leadTo sends later connections to another address.
func (g *gate) leadTo(backend string) { g.change(func() { g.backend = backend }) }

// cut breaks the open connections, which loses what is held back.
func (g *gate) cut() {
	g.change(func() {
		for conn := range g.conns {
			conn.Close()
		}
	})
}

// strand leaves the open connections open, but passes nothing on them ever again.
func (g *gate) strand() {
	g.change(func() {
		for conn := range g.conns {
			g.conns[conn] = true
		}
	})
}

func (g *gate) connections() (n int) {
	g.change(func() { n = len(g.conns) })
	return n
}

// saw reports whether a client has sent the text.
func (g *gate) saw(text string) bool { return g.count(text) > 0 }

func (g *gate) count(text string) (n int) {
	g.change(func() { n = bytes.Count(g.received, []byte(text)) })
	return n
}

func (g *gate) close() {
	g.listener.Close()
	g.cut()
	g.hold(neither)
}
