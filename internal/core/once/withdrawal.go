package once

import "github.com/verdict-project/verdict/internal/core/chain"

// A caller that leaves without the answer to its begin withdraws its call: it will never run the action. That cannot go into the log,
// where the next slot may belong to another's run, and where every record binds the name to a request. So it has a slot of its own.
//
// A begin reads that slot before it claims. But a claim that was proposed just before the withdrawal may win at any later time, and
// the node that proposed it may then die. So such a claim is void: whoever finds an open claim reads the slot of its call, and releases it.
//
// A caller who is told of a mismatch withdraws nothing, so that answer must be final. It is given only for a claim that was decided
// before its withdrawal. A withdrawal that has been stored, and then finds no claim, says so in a second slot before it is confirmed. A claim
// of that call is then late: nobody can have taken it for a run, so its release leaves the name free for any request.
//
// A takeover is never void. The run before it may have taken effect, and a caller who has asked for no takeover could then repeat it.
// But once its call is withdrawn it has run nothing, and never will. So the run before it may still end, in the slot after it.

// withdrawalText begins the body of a void claim's release. Release 0.4.0 stored each withdrawal so.
const withdrawalText = "its caller left before the action began ["

// lateText is the body of a late claim's release.
const lateText = "its caller had left before the claim arrived"

func withdrawalOf(call string) string { return withdrawalText + call + "]" }

// withdraw sees to it that the call keeps the name from nobody, now or later. A repeat only reads.
func (c *Call) withdraw(s Slots, value string) error {
	slot := withdrawalSlot(c.Name, c.ID)
	stored, err := s.Read([]string{slot})(0)
	if err == nil && stored.State == chain.Undecided {
		if err = c.find(s); err != nil || c.Last.Kind.IsFinal() {
			return err
		}
		stored, err = s.Propose(slot, value)
	}
	if err != nil {
		return err
	} else if stored.State == chain.Gone {
		return ErrRetired
	}
	// The log is read after the withdrawal is stored. So a claim that is missed here is void for all who find it, and keeps nobody waiting.
	if err = c.find(s); err == nil && c.owns() && !c.takeover && !c.sealed {
		err = c.releaseVoid(s)
	} else if err == nil && stored.State == chain.Decided && !c.bound && !c.owns() && !c.spent && !c.sealed {
		err = c.noteUnclaimed(s)
	}
	if err == nil && stored.State == chain.Void && !c.sealed && !c.Last.Kind.IsFinal() {
		return ErrPartlySealed
	}
	return err
}

func (c *Call) noteUnclaimed(s Slots) error {
	slot := unclaimedSlot(c.Name, c.ID)
	found, err := s.Read([]string{slot})(0)
	if err == nil && found.State == chain.Undecided {
		_, err = s.Propose(slot, withdrawn)
	}
	return err
}

// claimIsVoid reports whether the last record is the claim of a withdrawn call. Any other claim must be for the call's request.
func (c *Call) claimIsVoid(s Slots) (bool, error) {
	void, err := c.claimIsWithdrawn(s)
	if err == nil && !void && c.Last.Kind == Claim && c.isForeign(c.Last) {
		err = ErrMismatch
	}
	return void, err
}

// claimIsWithdrawn leaves a begin's own claim to readOwnWithdrawal.
func (c *Call) claimIsWithdrawn(s Slots) (bool, error) {
	if c.Last.Kind != Claim || c.takeover || c.sealed || c.checked == c.Next || c.owns() && !c.spent && !c.isForeign(c.Last) || !isCallID(c.Last.Owner().Call) {
		return false, nil
	}
	found, err := s.Read([]string{withdrawalSlot(c.Name, c.Last.Owner().Call)})(0)
	if found.State != chain.Decided {
		c.checked = c.Next
	}
	return err == nil && found.State == chain.Decided, err
}

// voidRelease returns the record that ends the last claim, whose call is withdrawn.
func (c *Call) voidRelease() Record {
	return Record{Kind: Release, Digest: c.Last.Digest, Fence: c.Last.Fence, Body: withdrawalOf(c.Last.Owner().Call)}
}

func (c *Call) releaseVoid(s Slots) error {
	release := c.voidRelease()
	if !c.bound {
		if unclaimed, err := s.Read([]string{unclaimedSlot(c.Name, c.Last.Owner().Call)})(0); err != nil {
			return err
		} else if unclaimed.State == chain.Decided {
			release.Body = lateText
		}
	}
	return c.propose(s, release)
}

// passTakeover reports whether what has taken the slot of the call's end is a withdrawn takeover. It then fits the end to the slot after that.
func (c *Call) passTakeover(s Slots, found chain.Slot, end *Record) (bool, error) {
	takeover, ok := Decode(found.Value, c.Next, c.Last)
	if !ok || takeover.Kind != Claim || !isCallID(takeover.Owner().Call) {
		return false, nil
	}
	stored, err := s.Read([]string{withdrawalSlot(c.Name, takeover.Owner().Call)})(0)
	if err != nil || stored.Value != withdrawn {
		return false, err
	} else if end.Kind == Release { // it will not follow the call's own claim, so only a withdrawal keeps a late begin from claiming again
		end.Fence = takeover.Fence
		_, err = s.Propose(withdrawalSlot(c.Name, c.ID), superseded)
	}
	return true, err
}

// readOwnWithdrawal sets cleared, or else what keeps the call from claiming.
func (c *Call) readOwnWithdrawal(s Slots) error {
	read := c.early
	if c.early = nil; read == nil {
		read = func() (chain.Slot, error) { return s.Read([]string{withdrawalSlot(c.Name, c.ID)})(0) }
	}
	found, err := read()
	if found.State == chain.Gone {
		return ErrRetired
	}
	c.cleared, c.spent, c.sealing = found.State == chain.Undecided, found.State == chain.Decided, found.State == chain.Void
	return err
}

// readingAlong are Slots whose first read also asks for a call's withdrawal, so that a claim takes no longer for that.
type readingAlong struct {
	Slots
	call *Call
}

func (s readingAlong) Read(slots []string) func(int) (chain.Slot, error) {
	if s.call.early != nil {
		return s.Slots.Read(slots)
	}
	result := s.Slots.Read(append(slots, withdrawalSlot(s.call.Name, s.call.ID)))
	s.call.early = func() (chain.Slot, error) { return result(len(slots)) }
	return result
}
