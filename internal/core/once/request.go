package once

import (
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// Node is the way to the cluster, and to what its nodes keep in memory.
type Node interface {
	Slots
	// Wait reads a slot, and waits up to some time while that is undecided.
	Wait(slot string, wait silence.Duration) (chain.Slot, error)
	Now() silence.Time
	// Gone reports whether the caller has stopped waiting.
	Gone() bool
	// Owner describes the caller, for its claim.
	Owner() Owner

	// Announce tells some nodes that the claim in a slot has won.
	Announce(slot string)
	// MadeHere reports whether a slot's decided claim is known to have been made in this cluster. No gap can follow it then.
	MadeHere(slot, claim string) bool
	// Age returns a time for which that claim has stood, by [silence.Sightings]. It need not look for more than enough.
	Age(slot string, enough silence.Duration) silence.Duration
	// Judge polls the keepers of an [Owner.Heartbeat].
	Judge(heartbeat string, limit silence.Duration) (silence.Finding, error)
	// Barred returns a time for which the author of that claim has had no right to end its run at any node, or 0.
	Barred(slot string) silence.Duration
}

// Op is what a request does.
type Op uint8

// A look changes nothing.
const (
	Look Op = iota
	Begin
	End
	Withdraw
)

// Request is what a caller asks of a name.
type Request struct {
	Op Op
	// Wait is for how long a begin or a look waits while a run is in progress.
	Wait silence.Duration
	// A begin takes over from the run with the fencing number TakeOver, or from one whose owner has been silent for TakeOverAfter
	// and for its lease. A look then stops waiting.
	TakeOver      int
	TakeOverAfter silence.Duration
	// An end has the slot of its run's claim, and what to record.
	Claim int
	Kind  Kind
	Body  string
}

// Answer is how a name stands. That to a withdrawal has only Won, which says that the log alone keeps the call from claiming.
type Answer struct {
	// Won says that Record is the caller's own. If that is a claim, it stands in the slot Claim, and the caller is to run the action.
	Won    bool
	State  State
	Record Record
	Claim  int
	// Overdue and LastBeat are about another's run that is in progress, if that has a lease or the request a TakeOverAfter.
	Overdue  bool
	LastBeat silence.Report
}

const (
	// judgeAgain is when the keepers are next asked, if too few have answered. Meanwhile the owner lives.
	judgeAgain = 500 * silence.Millisecond
	// sealPatience is how long a begin waits for a seal, which has reached some of the name's slots, to reach the next.
	sealPatience = 500 * silence.Millisecond
)

// Serve carries out a request. The Call must be new.
func (c *Call) Serve(n Node, r Request) (Answer, error) {
	var err error
	began := n.Now()
	switch r.Op {
	case Withdraw:
		c.Digest = "" // whatever the request was
		err = c.withdraw(n, withdrawn)
		return Answer{Won: c.spent || c.sealed || c.Last.Kind.IsFinal()}, err
	case End:
		if end, recorded, err := c.end(n, r.Claim, r.Kind, r.Body); recorded || err != nil {
			return Answer{Won: recorded, Record: end}, err
		}
		// If the run was taken over, the name may become free. A late copy of its begin must not claim it then.
		if err = c.find(n); err == nil && c.Next > r.Claim+1 && !c.Last.Kind.IsFinal() && !c.spent && !c.sealing {
			err = c.withdraw(n, superseded)
		}
	case Begin:
		err = c.find(readingAlong{n, c})
	case Look:
		err = c.find(n)
	}
	if err != nil {
		return Answer{}, err
	} else if r.TakeOver > c.reached {
		return Answer{}, ErrNoFence
	} else if c.Digest == "" && r.TakeOver == c.Last.Fence { // whoever names the run may not know its request
		c.Digest = c.Last.Digest
	}
	return c.follow(n, r, began)
}

// follow claims the name if the request is a begin, and may. While a run is in progress, it waits for as long as the request allows.
func (c *Call) follow(n Node, r Request, began silence.Time) (Answer, error) {
	for {
		var owner judgement
		isDue := func() bool {
			if owner.next != c.Next {
				owner = c.judge(n, r)
			}
			return owner.overdue && r.TakeOverAfter > 0
		}
		if r.Op == Begin {
			if run, err := c.claim(n, func() bool { return c.Last.Fence == r.TakeOver || isDue() }); run || err != nil {
				return Answer{Won: run, State: Running, Record: c.Last, Claim: c.Next - 1}, err
			}
		}
		if void, err := c.claimIsVoid(n); void || err != nil {
			return Answer{State: Free, Record: c.voidRelease()}, err
		}
		state, last := c.state()
		left := r.Wait - n.Now().Since(began)
		switch {
		case state == Free && r.Op == Begin && c.spent && last.Kind == "":
			return Answer{}, ErrWithdrawn
		case state == Free && r.Op == Begin && c.sealing: // the next slot will soon say whether another caller has won it
			if left = max(r.Wait, sealPatience) - n.Now().Since(began); left <= 0 || n.Gone() {
				return Answer{}, ErrPartlySealed
			}
		case state != Running:
			return Answer{State: state, Record: last}, nil
		case r.Op == Look && !c.sealing && !n.Gone() && isDue(), left <= 0, n.Gone():
			return Answer{State: state, Record: last, Overdue: owner.overdue && owner.next == c.Next, LastBeat: owner.LastBeat}, nil
		case r.TakeOverAfter > 0 && owner.Left > 0:
			left = min(left, owner.Left)
		}
		found, err := n.Wait(c.nextSlot(), left)
		if c.early, c.cleared = nil, false; err == nil {
			err = c.advance(found)
		}
		if err != nil {
			return Answer{}, err
		}
	}
}

// judgement is about the owner of a claim.
type judgement struct {
	silence.Finding
	next    int // the slot after that claim
	overdue bool
}

// judge says whether the owner of the last record, which is a claim, has been silent for both its lease and the request's time.
// The claim counts as a beat, and beats do not count once the owner has lost its right.
func (c *Call) judge(n Node, r Request) judgement {
	owner, slot, j := c.Last.Owner(), Slot(c.Name, c.Next-1), judgement{next: c.Next}
	limit := max(r.TakeOverAfter, silence.Duration(owner.Lease)*silence.Millisecond)
	if limit == 0 {
		return j
	}
	young := max(limit-n.Age(slot, limit), 0)
	if owner.Heartbeat != "" && (young == 0 || r.Op == Look && r.Wait == 0) {
		var err error
		if j.Finding, err = n.Judge(owner.Heartbeat, limit); err != nil {
			j.Left = judgeAgain
		} else if young == 0 && j.Left > 0 {
			j.Left = min(j.Left, max(limit-n.Barred(slot), 0))
		}
	}
	j.Left = max(j.Left, young)
	j.overdue = j.Left == 0
	return j
}
