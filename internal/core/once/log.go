// Package once lets one caller run a named action, and gives every other its result. journal/once-in-the-server.md has the design.
//
//   - record.go: a name's log is the slots NAME/once/0, NAME/once/1 and so on, with a record in each
//   - log.go: finding the last record
//   - call.go: beginning and ending a run
//   - withdrawal.go: a call that will run nothing more
//   - request.go: the four requests, with their waits and takeovers
//
// Nodes share nothing but the slots, so any number may work on one name, and on one caller's requests, at once.
package once

import (
	"errors"
	"strings"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// Slots is the way to the cluster. After an error, a proposal may still win at any later time.
type Slots interface {
	// Read reads some slots at once, and each linearizably. The function that it returns waits for the result of one.
	Read(slots []string) func(i int) (chain.Slot, error)
	// Propose returns the slot as it is after the proposal.
	Propose(slot, value string) (chain.Slot, error)
}

// The errors of this package, besides those of [Slots].
var (
	ErrMismatch = errors.New("the name is in use for another request")
	ErrRetired  = errors.New("the name is retired: its action may have run, but that is no longer known")
	ErrInvalid  = errors.New("a slot of the name holds no record of once, or one whose claim was lost; read its slots to see what was done")
	ErrNoRun    = errors.New("the name has no such run")
	// ErrNoFence is for a takeover from a fencing number that the name has not reached.
	ErrNoFence      = errors.New("the name has no such run to take over")
	ErrWithdrawn    = errors.New("this token has been withdrawn, or its run has ended")
	ErrPartlySealed = errors.New("only some of the name's slots are sealed as yet")
)

const (
	// Lookahead is how many slots in a row must be undecided for a log to end there. A restore can leave gaps in it,
	// since an export is no snapshot. Package oncelog keeps those shorter than this.
	Lookahead = 16
	// maxReads is the most slots that are read at once.
	maxReads = 256
)

// Log is what a node has seen of a name's slots. It begins with only its Name. It may be copied.
type Log struct {
	Name string
	// Last is the latest record that has been seen, and Next the number of the slot after it.
	Last Record
	Next int

	released int    // each run up to this one is known to have done nothing
	doubted  string // who claimed the run after that, if its claim has been seen
	takeover bool   // Last has followed a claim
	reached  int    // the highest fencing number
	bound    bool   // the name is for the request of Last for ever. Until then an open claim binds it, unless that is void.

	calls [1024]byte // a bit for each call that a record has named, by its hash
}

func bitOf(call string) (index uint32, bit byte) {
	var hash uint32
	for _, b := range []byte(call) {
		hash = hash*31 + uint32(b)
	}
	return hash / 8 % uint32(len(Log{}.calls)), 1 << (hash % 8)
}

// Serves reports whether a call may begin with this Log. One that an earlier record names must read that, or it could claim again.
// A request that cannot claim gives no call.
func (l *Log) Serves(digest, call string) bool {
	i, bit := bitOf(call)
	return (digest == "" || digest == l.Last.Digest) && (call == "" || l.calls[i]&bit == 0)
}

func (l *Log) noteCall(r Record) {
	call, isWithdrawal := strings.CutPrefix(strings.TrimSuffix(r.Body, "]"), withdrawalText)
	if r.Kind == Claim {
		call = r.Owner().Call
	}
	if call != "" && (r.Kind == Claim || r.Kind == Release && isWithdrawal) {
		i, bit := bitOf(call)
		l.calls[i] |= bit
	}
}

// detached returns the Log without what a later search does not need, so that it holds little memory.
// Such a search must go on to a later record.
func (l Log) detached() Log {
	l.Name, l.Last.Digest, l.Last.Body = strings.Clone(l.Name), strings.Clone(l.Last.Digest), ""
	l.Last.Kind, l.doubted = Kind(strings.Clone(string(l.Last.Kind))), strings.Clone(l.doubted[:min(len(l.doubted), 256)])
	return l
}

// Call is one request's view of a Log.
type Call struct {
	Log
	// Digest is that of the caller's request. A caller without one is told of any request's run, and claims as the empty request,
	// unless it takes over by a fencing number.
	Digest string
	// ID is the same in all requests of one caller's call, and in no other. It is up to 22 letters, digits, - and _.
	ID string
	// Passed, unless nil, is given the Log at times, as a long search goes on. A later Call may begin with that.
	Passed func(Log)

	spent   bool // the call has released a run, or has been withdrawn
	sealing bool // some slot of the name is sealed, so no run may begin
	sealed  bool // the next slot is

	// See withdrawal.go.
	early   func() (chain.Slot, error) // a read of the call's withdrawal that is under way
	cleared bool                       // there was none, and the request has not waited since
	checked int                        // the slot after the latest claim that was found not to be void
}

// nextSlot returns the slot whose decision will change the name's state.
func (l *Log) nextSlot() string { return Slot(l.Name, l.Next) }

// find goes on to the last record, past any gaps. It reads every slot on the way, since after a restore a copy of the result may stand anywhere.
func (c *Call) find(s Slots) error {
	// Slots that are read at once are not read in order. So one is taken for a gap only if it was read after a later one, beyond, was found decided.
	for n, beyond, count := c.Next, 0, Lookahead; ; {
		slots, first, before := make([]string, count), n, c.Log
		for i := range slots {
			slots[i] = Slot(c.Name, first+i)
		}
		for result := s.Read(slots); n < first+len(slots); n++ {
			found, err := result(n - first)
			if err != nil {
				return err
			} else if found.State == chain.Decided && n > max(c.Next, beyond) {
				beyond, n = n, c.Next
				break
			} else if err := c.take(n, found); err != nil || c.Last.Kind.IsFinal() || n+1 == c.Next+Lookahead {
				return err
			}
		}
		if count = c.Next + Lookahead - n; c.Next == first+len(slots) {
			count = min(c.Next+Lookahead, maxReads)
		}
		if before.Next >= maxReads && before.Next < c.Next && c.Passed != nil {
			c.Passed(before.detached())
		}
	}
}

// advance takes in what a read or a proposal has found in the next slot.
func (c *Call) advance(found chain.Slot) error { return c.take(c.Next, found) }

func (c *Call) take(n int, found chain.Slot) error {
	switch found.State {
	case chain.Undecided:
		return nil
	case chain.Gone:
		return ErrRetired
	case chain.Void:
		c.sealing, c.sealed = true, c.sealed || n == c.Next
		return nil
	case chain.Decided:
	}
	r, ok := Decode(found.Value, n, c.Last)
	if !ok {
		return ErrInvalid
	}
	mayBeLate := r.Kind == Claim && c.Last.Kind != Claim || r.Kind == Release && r.Body == lateText
	if c.bound = c.bound || !mayBeLate; c.bound && c.isForeign(r) {
		return ErrMismatch
	}
	c.reached = max(c.reached, r.Fence)
	if r.Fence == c.released+1 && r.Kind == Release {
		c.released, c.doubted = r.Fence, ""
	} else if r.Fence == c.released+1 && r.Kind == Claim {
		c.doubted = r.Body
	}
	c.noteCall(r)
	c.spent = c.spent || r.Kind == Release && (c.owns() || r.Body == withdrawalOf(c.ID))
	c.Last, c.Next, c.takeover, c.sealed = r, n+1, c.Last.Kind == Claim, false
	return nil
}

func (c *Call) isForeign(r Record) bool { return c.Digest != "" && r.Digest != c.Digest }

// owns reports whether the last record is the call's own claim.
func (c *Call) owns() bool { return c.ID != "" && c.Last.Kind == Claim && c.Last.Owner().Call == c.ID }

// State is how a name stands.
type State uint8

// Ended, Unfinished and Sealed are final.
const (
	Free       State = iota // it has had no run, or the last has done nothing
	Running                 // the last run has not ended
	Ended                   // with a result or a failure
	Unfinished              // it was sealed, and a run whose end is not recorded may have taken effect
	Sealed                  // it was sealed, and no run has taken effect
)

// state returns how the name stands, and the record that shows it.
func (c *Call) state() (State, Record) {
	switch {
	case c.Last.Kind.IsFinal():
		return Ended, c.Last
	case !c.sealed && c.Last.Kind == Claim:
		return Running, c.Last
	case !c.sealed:
		return Free, c.Last
	case c.Last.Kind == Claim:
		return Unfinished, c.Last
	case c.released < c.Last.Fence: // a run was taken over, or a restore has lost its end
		return Unfinished, Record{Kind: Claim, Fence: c.released + 1, Body: c.doubted}
	}
	return Sealed, c.Last
}
