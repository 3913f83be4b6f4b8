package client

import (
	"errors"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Only the client knows that a claim's action has not run, or what it has given. If it told nobody, the name would stay in
// progress for ever. So a withdrawal, or an end whose caller has stopped waiting, is a debt, which the client tries to pay for as
// long as it lives. None is dropped. Memory is bounded at the other end: while the client owes too much, it claims nothing more.
const (
	// A debt weighs debtBytes more than its body. Those in flight weigh at most endWindowBytes.
	debtBytes    = 2 << 10
	maxOwedBytes = 64 << 20
	// debtPause follows a try that has failed.
	debtPause = time.Second
)

var errOwesTooMuch = errors.New("this client has too many results and withdrawals still to record, so it has claimed nothing")

type debt struct {
	call  stream.OnceCall
	letGo func() // ends the run's heartbeat, which keeps rivals from taking over work that is done
}

func (d debt) weight() int { return debtBytes + len(d.call.Body) }

// debts are paid in order. One whose try fails goes to the back, so that a stopped group keeps out no other.
type debts struct {
	mu     sync.Mutex
	queue  []debt
	owed   int // in weight, with those in flight
	flying int // the weight in flight
}

func (ds *debts) areTooMany() bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.owed >= maxOwedBytes
}

// mayPassLater reports whether a request has got no answer, or was refused for a credential that may yet be renewed.
func mayPassLater(err error) bool {
	return (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrDenied) || errors.Is(err, ErrWrongCluster)) && !errors.Is(err, ErrClosed)
}

func (c *Client) owe(d debt) {
	ds := &c.debts
	c.claims.add()
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.queue, ds.owed = append(ds.queue, d), ds.owed+d.weight()
	c.payDebts()
}

// payDebts begins the tries for which there is room. It needs the lock of the debts.
func (c *Client) payDebts() {
	for ds := &c.debts; len(ds.queue) > 0 && ds.flying+ds.queue[0].weight() <= endWindowBytes; {
		d := ds.queue[0]
		ds.queue[0], ds.queue, ds.flying = debt{}, ds.queue[1:], ds.flying+d.weight()
		go c.pay(d)
	}
}

func (c *Client) pay(d debt) {
	_, err := c.RelayOnce(c.open, d.call)
	unpaid := mayPassLater(err) && c.open.Err() == nil
	if !unpaid || errors.Is(err, ErrDenied) {
		d.letGo()
	}
	if unpaid {
		sleep.For(c.open, debtPause)
	}
	ds := &c.debts
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.flying -= d.weight(); unpaid {
		ds.queue = append(ds.queue, d)
	} else {
		ds.owed -= d.weight()
		c.claims.end()
	}
	c.payDebts()
}
