package node_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// narrow is a connection that falls silent for good at its first large packet, either way.
type narrow struct {
	net.Conn
	stuck *atomic.Bool
}

const largestPacket = 1400

func (c narrow) Write(b []byte) (int, error) {
	if c.stuck.CompareAndSwap(false, len(b) > largestPacket); c.stuck.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c narrow) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if c.stuck.CompareAndSwap(false, n > largestPacket); err != nil || !c.stuck.Load() {
			return n, err
		}
	}
}

func TestALinkThatDropsLargePacketsHoldsUpNoCatchUp(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 3, 200)
	c.decide(0, "s", 400)
	c.stop(1, 2)
	for from, to := range map[int]int{1: 2, 2: 1} {
		c.members[from].dial = func(address string) (net.Conn, error) {
			conn, err := net.Dial("tcp", address)
			if err == nil && address == c.layout.Nodes[to].PeerAddress() {
				conn = narrow{conn, new(atomic.Bool)}
			}
			return conn, err
		}
	}
	c.start(1, 2)
	c.ready(c.all()...)
	c.stop(0)
	c.reboot(0)
	c.start(0)
	c.ready(0)
	c.challenge(0, "s", 400)
}
