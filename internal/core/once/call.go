package once

import (
	"cmp"
)

// A caller runs the action only if its claim has won a slot. The slot after a claim says how that run ended: with a result, a
// failure, a release, or the claim of a takeover. So a run's result and its takeover compete for one slot, and no two callers
// are told different results. A clock can only choose when a takeover is proposed.
//
// A request may be carried out several times, at several nodes, and long after its caller has left. So a claim names its call.
// Each copy of a request that finds that claim reports it, and none claims again once the call has released a run.

// Begin claims the name if it is free, or if takeOver says so of an open claim. It needs a Find first. It reports whether the
// caller is to run the action, with the fencing number of Last. Otherwise State says why not.
func (c *Call) Begin(s Slots, owner func() Owner, takeOver func(claim Record) bool) (run bool, _ error) {
	for {
		switch {
		case c.Last.Kind.IsFinal() || c.sealing || c.spent:
			return false, nil
		case c.owns():
			return true, nil
		case c.Last.Kind == Claim && !takeOver(c.Last):
			return false, nil
		}
		o := owner()
		o.Call = c.ID
		if err := c.propose(s, Claim, c.Last.Fence+1, o.encode()); err != nil {
			return false, err
		}
	}
}

// Sealing reports whether some slot of the name is sealed. No run begins then, though another node may not know that yet.
func (c *Call) Sealing() bool { return c.sealing }

// End offers the end of the run that the call has claimed in slot n, and reports whether that is recorded. It leaves the Call as it was.
func (c Call) End(s Slots, n int, kind Kind, body string) (end Record, recorded bool, _ error) {
	c.Log = Log{Name: c.Name, Next: n}
	found, err := s.Read([]string{c.NextSlot()})(0)
	if err != nil {
		return end, false, err
	} else if err := c.Advance(found); err == ErrRetired {
		return end, false, err
	} else if !c.owns() {
		return end, false, ErrNoRun
	}
	end = Record{Kind: kind, Digest: c.Last.Digest, Fence: c.Last.Fence, Body: body}
	value := end.Encode()
	found, err = s.Propose(c.NextSlot(), value)
	return end, err == nil && found.Value == value, err
}

// Withdraw is for a caller who will never run the action, and does not know whether it has a claim. It needs a Find first.
// If the name is free, it takes the next slot, so that a claim which is still on its way cannot.
//
// It never releases a takeover. The run before that may have taken effect, and a caller who has asked for no takeover could then repeat it.
func (c *Call) Withdraw(s Slots) error {
	for !c.Last.Kind.IsFinal() && !c.sealed && !c.spent {
		fence := c.Last.Fence + 1
		if c.owns() && !c.takeover {
			fence = c.Last.Fence
		} else if c.Last.Kind == Claim {
			break
		}
		if err := c.propose(s, Release, fence, c.withdrawal()); err != nil {
			return err
		}
	}
	return nil
}

func (c *Call) withdrawal() string { return "its caller left before the action began [" + c.ID + "]" }

// propose offers a record for the next slot, and takes in that slot's decision.
func (c *Call) propose(s Slots, kind Kind, fence int, body string) error {
	r := Record{Kind: kind, Digest: cmp.Or(c.Digest, emptyDigest), Fence: fence, Body: body}
	if c.Last.Kind != "" && c.Last.Digest != r.Digest {
		return ErrMismatch
	} else if fence > MaxFence {
		return ErrInvalid
	}
	found, err := s.Propose(c.NextSlot(), r.Encode())
	if err != nil {
		return err
	}
	return c.Advance(found)
}
