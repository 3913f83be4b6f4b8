package peer

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A resolver takes 5 s to pass over each name server that is silent, which is longer than a dial may take, and
// longer than a healed cut may stay unnoticed. So a look-up runs apart from the dial that began it, and a dial that
// gets no prompt answer uses the last one. An address that is out of date is harmless: the hellos show who is there.
const (
	lookUpTimeout = time.Minute
	// lookUpPatience is how long a look-up is waited for if there is an earlier answer.
	lookUpPatience = 100 * time.Millisecond
	// nextAddressAfter is the head start that each of a host's addresses has over the next.
	nextAddressAfter = 200 * time.Millisecond
	// For eagerFor after a neighbour has fallen silent, it is tried afresh in every eagerGap. TCP would repeat a lost SYN only after a
	// second, and a leader with a short lease has less than that once a cut has healed. A frozen node is spared, since its kernel answers.
	eagerFor, eagerGap = 10 * time.Second, 50 * time.Millisecond
)

var errSlowLookUp = errors.New("no name server has answered for its host name yet")

// hostName is what is known of one name.
type hostName struct {
	mu      sync.Mutex
	host    string
	ips     []string      // the last answer
	err     error         // of the last look-up
	began   time.Time     // of the latest look-up
	running chan struct{} // closed at its end, and nil afterwards
}

// resolve returns the addresses of a host.
func (n *Network) resolve(host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	name := n.names.of(host)
	name.mu.Lock()
	if name.running == nil {
		name.began, name.running = time.Now(), make(chan struct{})
		n.running.Go(func() { name.lookUp(n.ctx, n.config.LookUp) })
	}
	ended, wait := name.running, dialTimeout
	if len(name.ips) > 0 {
		wait = lookUpPatience - time.Since(name.began)
	}
	name.mu.Unlock()

	select {
	case <-ended:
	case <-time.After(wait):
	}
	name.mu.Lock()
	defer name.mu.Unlock()
	if len(name.ips) == 0 {
		return nil, cmp.Or(name.err, errSlowLookUp)
	}
	return name.ips, nil
}

func (name *hostName) lookUp(ctx context.Context, lookUpHost func(context.Context, string) ([]string, error)) {
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	ips, err := lookUpHost(ctx, name.host)
	name.mu.Lock()
	defer name.mu.Unlock()
	if name.err = err; err == nil {
		name.ips = ips
	}
	close(name.running)
	name.running = nil
}

// hostNames outlasts the remotes, so that a link on demand need not wait for a name server each time.
type hostNames struct{ sync.Map }

func (names *hostNames) of(host string) *hostName {
	name, _ := names.LoadOrStore(host, &hostName{host: host})
	return name.(*hostName)
}

// connect opens a TCP connection to whichever of a host's addresses answers first.
func (n *Network) connect(address string, eager bool) (net.Conn, error) {
	if n.config.Dial != nil {
		return n.config.Dial(address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := n.resolve(host)
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, ip string) (net.Conn, error) {
		return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	}
	if len(ips) > 1 {
		return firstToAnswer(n.ctx, ips, nextAddressAfter, dial)
	} else if eager {
		return knock(n.ctx, ips[0], dial)
	}
	return dial(n.ctx, ips[0])
}

// knock dials one address in every eagerGap, for as long as one dial would take. A refusal ends that at once.
func knock(ctx context.Context, ip string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return firstToAnswer(ctx, slices.Repeat([]string{ip}, int(dialTimeout/eagerGap)), eagerGap, func(ctx context.Context, ip string) (net.Conn, error) {
		conn, err := dial(ctx, ip)
		if err != nil {
			cancel()
		}
		return conn, err
	})
}

// firstToAnswer gives each address a head start over the next. If none answers, it returns the first error.
func firstToAnswer(ctx context.Context, ips []string, headStart time.Duration, dial func(context.Context, string) (net.Conn, error)) (first net.Conn, err error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan attempt)
	for pending := 0; ; {
		if len(ips) > 0 && (ctx.Err() == nil || pending == 0 && first == nil && err == nil) {
			go func(ip string) {
				conn, err := dial(ctx, ip)
				ended <- attempt{conn, err}
			}(ips[0])
			ips, pending = ips[1:], pending+1
		} else if pending == 0 {
			return first, err
		}
		select {
		case <-time.After(headStart):
		case a := <-ended:
			switch pending--; {
			case first == nil && a.err == nil:
				first, err = a.conn, nil
				cancel()
			case first == nil:
				err = cmp.Or(err, a.err)
			case a.err == nil:
				a.conn.Close()
			}
		}
	}
}
