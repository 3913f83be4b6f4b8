package local

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the ephemeral range, or an outgoing connection could
// take a node's port while the node is down. On some systems it begins at 16384.
const (
	lowestPort  = 9000
	highestPort = 16384
)

// Ports is a run of loopback TCP ports that Reserve gives to nobody else, in
// any process, whether or not something listens on them.
//
// The reservation is a UDP socket on each of the same numbers: it does not get
// in TCP's way, and the kernel frees it however its holder ends.
type Ports struct {
	First int
	held  []io.Closer
}

// Reserve finds count consecutive free ports.
func Reserve(count int) (*Ports, error) {
	var err error
	for range 1000 {
		p := &Ports{First: lowestPort + rand.IntN(highestPort-lowestPort-count)}
		for port := p.First; port < p.First+count; port++ {
			if err = p.hold(port); err != nil {
				break
			}
		}
		if err == nil {
			return p, nil
		}
		p.Release()
	}
	return nil, fmt.Errorf("found no %d free ports from %d to %d: %w", count, lowestPort, highestPort, err)
}

func (p *Ports) hold(port int) error {
	reservation, err := net.ListenPacket("udp", loopback(port))
	if err != nil {
		return err
	}
	p.held = append(p.held, reservation)
	// Dial rather than listen: a child forked meanwhile would hold a listener
	// open until it has called exec.
	if conn, err := net.Dial("tcp", loopback(port)); err == nil {
		conn.Close()
		return fmt.Errorf("port %d is in use", port)
	}
	return nil
}

// Addr returns the address of the first port.
func (p *Ports) Addr() string { return loopback(p.First) }

// Release gives the ports up. It does nothing on nil.
func (p *Ports) Release() {
	if p == nil {
		return
	}
	for _, reservation := range p.held {
		reservation.Close()
	}
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
