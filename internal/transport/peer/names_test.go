package peer_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
)

// named starts node 1, which knows the others only by a host name that lookUp resolves.
func named(t *testing.T, b *book, lookUp func(ctx context.Context) ([]string, error)) *station {
	return start(t, b, 1, func(c *peer.Config) {
		c.LookUp = func(ctx context.Context, _ string) ([]string, error) { return lookUp(ctx) }
		c.Address = func(node uint32) (string, bool) {
			address, ok := b.address(node)
			return strings.Replace(address, "127.0.0.1", "node.invalid", 1), ok
		}
	})
}

func TestASlowNameServerKeepsNoLinkDown(t *testing.T) {
	t.Parallel()
	b := new(book)
	var answered atomic.Bool
	one := named(t, b, func(ctx context.Context) ([]string, error) {
		var answer <-chan time.Time
		if !answered.Load() { // the first answer takes longer than a dial may, and no other ever comes
			answer = time.After(1500 * time.Millisecond)
		}
		select {
		case <-answer:
			answered.Store(true)
			return []string{"127.0.0.1"}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	two := start(t, b, 2)
	one.Keep([]uint32{2})
	one.sees(t, 2, true)
	two.Close()
	one.sees(t, 2, false)
	start(t, b, 2)
	one.sees(t, 2, true)
}

func TestAHostsNewAddressIsFound(t *testing.T) {
	t.Parallel()
	b := new(book)
	var moved atomic.Bool
	one := named(t, b, func(context.Context) ([]string, error) {
		return map[bool][]string{false: {"::1"}, true: {"127.0.0.1"}}[moved.Load()], nil
	})
	start(t, b, 2)
	one.Keep([]uint32{2})
	one.sees(t, 2, false)
	moved.Store(true)
	one.sees(t, 2, true)
}

func TestAHostIsReachedAtAnyOfItsAddresses(t *testing.T) {
	t.Parallel()
	b := new(book)
	one := named(t, b, func(context.Context) ([]string, error) {
		return []string{net.IPv6loopback.String(), "127.0.0.1", "127.0.0.1"}, nil
	})
	start(t, b, 2)
	one.Keep([]uint32{2})
	one.sees(t, 2, true)
}
