package client

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Only the client knows that a claim's action has not run, or what it has given. If it told nobody, the name would stay in
// progress for ever. So a withdrawal, or an end whose caller has stopped waiting, is a debt, which the client tries to pay for as
// long as it lives. None is dropped. Memory is bounded at the other end: see mayClaim.
const (
	// A debt weighs debtBytes more than its body. Those in flight weigh at most endWindowBytes.
	debtBytes     = 2 << 10
	muchOwedBytes = 64 << 20
	maxOwedBytes  = 4 * muchOwedBytes
	// debtPause follows a try that has failed.
	debtPause = time.Second
)

var errOwesTooMuch = errors.New("this client has too many results and withdrawals still to record, so it has claimed nothing")

type debt struct {
	call  stream.OnceCall
	letGo func() // ends the run's heartbeat, which keeps rivals from taking over work that is done
}

func (d debt) weight() int { return debtBytes + len(d.call.Body) }

// debts are tried newest first, and one whose try fails goes to the back. So those of a stopped group keep out no other.
type debts struct {
	mu     sync.Mutex
	queue  list.List // of debt
	owed   int       // in weight, with those in flight
	flying int       // the weight in flight
}

func (ds *debts) reach(weight int) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.owed >= weight
}

// mayClaim returns why a name must not be claimed now, if so. A client that owes much first looks at the name, which needs nearly
// the same groups as a claim and leaves no debt. So the names that a stopped group holds up do not lock out the others.
func (c *Client) mayClaim(ctx context.Context, name string) error {
	if c.debts.reach(maxOwedBytes) {
		return because(ErrUnavailable, errOwesTooMuch)
	} else if !c.debts.reach(muchOwedBytes) {
		return nil
	}
	if _, err := c.RelayOnce(ctx, stream.OnceCall{Op: stream.OnceLook, Name: name}); mayPassLater(err) {
		return fmt.Errorf("%w: %w", errOwesTooMuch, err)
	}
	return nil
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
	ds.queue.PushFront(d)
	ds.owed += d.weight()
	c.payDebts()
}

// payDebts begins the tries for which there is room. It needs the lock of the debts.
func (c *Client) payDebts() {
	for ds := &c.debts; ds.queue.Len() > 0 && ds.flying+ds.queue.Front().Value.(debt).weight() <= endWindowBytes; {
		d := ds.queue.Remove(ds.queue.Front()).(debt)
		ds.flying += d.weight()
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
		ds.queue.PushBack(d)
	} else {
		ds.owed -= d.weight()
		c.claims.end()
	}
	c.payDebts()
}
