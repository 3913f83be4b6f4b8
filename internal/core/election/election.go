// Package election gives numbered terms to one holder after another. journal/leaders.md has the design.
//
// An election is a chain. Each entry begins a term, confirms it or ends it, and is appended only directly after the head that its
// author has read. So a term has one holder whatever the clocks do. The head's number is what beats, in the sense of package silence.
//
// Two more promises rest on four rules. A holder leads for the lease from when it sent its last answered request, and until then its term
// is not ended or followed. And a term that anybody was told is over stays over.
//
//  1. An entry's number is beaten before it is appended, by the request that is then told that it has won.
//  2. A campaign that finds its own term appends too. A beat would not do: a rival may have found the term silent just before, and
//     this caller has no earlier lease by which to know. Now the two compete for one number.
//  3. A renewal also beats the next number, which a late copy of the campaign may yet take.
//  4. The end of a silent term is appended before anybody hears of it, since keepers forget. In a sealed election it cannot be, so nobody
//     hears of it: a look gets [ErrSealed], and the holder may go on, for no rival can come.
package election

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// The errors of this package, besides those of [Node].
var (
	ErrDeposed = errors.New("this token holds no term: it has resigned, its lease has run out, or it never won")
	ErrSealed  = errors.New("the election is sealed, and gets no more terms")
)

// Entry is the value of an entry. It is stored as JSON, and its fields must keep their meanings.
type Entry struct {
	Term    uint64 `json:"term"`
	Holder  string `json:"holder"`
	Token   string `json:"token"`
	LeaseMS int64  `json:"lease_ms"`
	Cluster string `json:"cluster"`
	// Ended says that the holder has resigned, or was silent for its lease.
	Ended bool `json:"resigned,omitzero"`
	// Attempt is the [Call.Attempt] of its author.
	Attempt string `json:"attempt,omitzero"`
}

func (e Entry) isOpen() bool            { return e.Term > 0 && !e.Ended }
func (e Entry) lease() silence.Duration { return silence.Duration(e.LeaseMS) * silence.Millisecond }

// Node is the way to one election's chain and keepers. After an error, an append or a beat may still be carried out at any later time.
type Node interface {
	// Head reads the last entry linearizably. Before the first, it returns zeros.
	Head() (_ Entry, number uint64, _ error)
	// Append adds an entry directly after a number. Of all that begin a term with one token, only one is ever added.
	Append(e Entry, after uint64, begins bool) (chain.Outcome, error)
	// Next returns the state of the slot after the head that was last read, and waits up to some time while that is undecided.
	Next(wait silence.Duration) (chain.State, error)
	// Beat returns once a majority of the keepers has heard the numbers.
	Beat(silence.Range) error
	// Judge polls the keepers.
	Judge(number uint64, limit silence.Duration) (silence.Finding, error)
	Now() silence.Time
	// Gone reports whether the caller has stopped waiting.
	Gone() bool
}

// Call is one request. It begins with its first two fields.
type Call struct {
	// Token is the same in all requests of one holder for one term.
	Token string
	// Attempt differs even between the copies of a request, so that none takes the entry of another for its own.
	Attempt string

	// Head is the latest entry that the call knows, and Won says that the call has done what it came for.
	Head Entry
	Won  bool

	number uint64
	left   silence.Duration // for how long the term is held at least, unless it is resigned
}

// Held reports whether the term of Head is held.
func (c *Call) Held() bool { return c.left > 0 }

func (c *Call) read(n Node) (err error) {
	c.left = 0
	c.Head, c.number, err = n.Head()
	return err
}

// judge finds out whether the head's term is held.
func (c *Call) judge(n Node) error {
	if !c.Head.isOpen() {
		return nil
	}
	found, err := n.Judge(c.number, c.Head.lease())
	c.left = found.Left
	return err
}

// stand judges the head, and appends the end of a term that is silent. It reports false if the head must be read again.
func (c *Call) stand(n Node) (known bool, _ error) {
	if err := c.judge(n); err != nil || c.Held() || !c.Head.isOpen() {
		return true, err
	}
	return c.amend(n, true)
}

// amend appends an entry that confirms the head's term or ends it. It reports false if another has come first.
func (c *Call) amend(n Node, end bool) (bool, error) {
	e := c.Head
	e.Ended = end
	switch outcome, err := c.append(n, e, false); {
	case err != nil || outcome == chain.Appended || outcome == chain.NotHead:
		return err == nil && outcome == chain.Appended, err
	case outcome == chain.Forgotten:
		return false, chain.ErrRetired
	}
	return false, chain.ErrDamaged
}

func (c *Call) append(n Node, e Entry, begins bool) (chain.Outcome, error) {
	e.Attempt = c.Attempt
	outcome, err := n.Append(e, c.number, begins)
	if outcome == chain.Appended {
		c.Head, c.number = e, c.number+1
	} else if outcome == chain.Sealed {
		err = ErrSealed
	}
	return outcome, err
}

// Bid is what a campaign offers.
type Bid struct {
	Holder  string
	LeaseMS int64
	// Cluster is the id of the node's cluster, and Restored says that this began as a copy of another.
	Cluster  string
	Restored bool
	// Leap is above every term that an earlier cluster has given. A term jumps to it if later ones than the head's may have been lost.
	Leap uint64
}

// Campaign wins the next term if none is held, or confirms the token's own.
func (c *Call) Campaign(n Node, bid Bid) error {
	for spent := false; !c.Won; {
		if err := c.read(n); err != nil {
			return err
		} else if c.Head.Token == c.Token {
			if err := c.confirm(n); err != nil {
				return err
			}
			continue
		} else if err := c.judge(n); err != nil || c.Held() {
			return err
		} else if spent {
			return ErrDeposed
		} else if err := n.Beat(silence.Range{First: c.number + 1, Last: c.number + 1}); err != nil {
			return err
		}
		next := Entry{Term: c.Head.Term + 1, Holder: bid.Holder, Token: c.Token, LeaseMS: bid.LeaseMS, Cluster: bid.Cluster}
		if c.Head.Cluster != bid.Cluster && (c.number > 0 || bid.Restored) {
			next.Term = max(next.Term, bid.Leap)
		}
		outcome, err := c.append(n, next, true)
		if err != nil {
			return err
		}
		c.Won, spent = outcome == chain.Appended, outcome != chain.NotHead
	}
	c.left = c.Head.lease()
	return nil
}

// confirm sets Won, unless the head must be read again.
func (c *Call) confirm(n Node) (err error) {
	if known, err := c.renew(n); err != nil || !known {
		return err
	}
	if c.Won, err = c.amend(n, false); err == ErrSealed { // so no rival can win either
		c.Won, err = true, nil
	}
	return err
}

// Renew has the lease of the token's term begin again.
func (c *Call) Renew(n Node) error {
	for {
		if err := c.read(n); err != nil {
			return err
		} else if c.Head.Token != c.Token {
			return ErrDeposed
		} else if known, err := c.renew(n); err != nil || known {
			return err
		}
	}
}

// renew beats for the head, if that is held. It reports false if the head must be read again.
func (c *Call) renew(n Node) (known bool, _ error) {
	if known, err := c.stand(n); err == ErrSealed {
		c.left = c.Head.lease()
	} else if err != nil || !known {
		return false, err
	} else if !c.Held() {
		return true, ErrDeposed
	}
	return true, n.Beat(silence.Range{First: c.number, Last: c.number + 1})
}

// Resign ends the token's term, if that is open.
func (c *Call) Resign(n Node) error {
	for known := false; !known; {
		err := c.read(n)
		if err == nil && c.Head.Token == c.Token && c.Head.isOpen() {
			c.Won, err = c.amend(n, true)
			known = c.Won
		} else if err == nil {
			known, err = c.stand(n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Look finds out how the election stands. While it has some term, held or not, Look waits up to some time for a change.
func (c *Call) Look(n Node, term uint64, held bool, wait silence.Duration) error {
	for began := n.Now(); ; {
		if err := c.read(n); err != nil {
			return err
		} else if known, err := c.stand(n); err != nil {
			return err
		} else if !known {
			continue
		}
		left := wait - n.Now().Since(began)
		if left <= 0 || c.Head.Term != term || c.Held() != held {
			return nil
		} else if c.Held() {
			left = min(left, c.left)
		}
		switch next, err := n.Next(left); {
		case err != nil || n.Gone():
			return err
		case next == chain.Void:
			return ErrSealed
		}
	}
}
