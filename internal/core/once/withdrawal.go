package once

import "github.com/verdict-project/verdict/internal/core/chain"

// A caller that leaves without the answer to its begin withdraws its call: it will never run the action. That cannot go into the log,
// where the next slot may belong to another's run, and where every record binds the name to a request. So it has a slot of its own.
//
// A begin reads that slot before it claims. But a claim that was proposed just before the withdrawal may win at any later time, and
// the node that proposed it may then die. So such a claim is void: whoever finds an open claim reads the slot of its call, and releases it.
//
// A takeover is never void. The run before it may have taken effect, and a caller who has asked for no takeover could then repeat it.

// withdrawalText begins the body of a void claim's release. Release 0.4.0 stored each withdrawal so.
const withdrawalText = "its caller left before the action began ["

func withdrawalOf(call string) string { return withdrawalText + call + "]" }

// withdraw sees to it that the call keeps the name from nobody, now or later. A repeat only reads.
func (c *Call) withdraw(s Slots) error {
	slot := withdrawalSlot(c.Name, c.ID)
	stored, err := s.Read([]string{slot})(0)
	if err == nil && stored.State == chain.Undecided {
		if err = c.find(s); err != nil || c.Last.Kind.IsFinal() {
			return err
		}
		stored, err = s.Propose(slot, withdrawn)
	}
	if err != nil {
		return err
	} else if stored.State == chain.Gone {
		return ErrRetired
	}
	// The log is read after the withdrawal is stored. So a claim that is missed here is void for all who find it, and keeps nobody waiting.
	if err = c.find(s); err == nil && c.owns() && !c.takeover && !c.sealed {
		err = c.propose(s, c.voidRelease())
	}
	if err == nil && stored.State == chain.Void && !c.sealed && !c.Last.Kind.IsFinal() {
		return ErrPartlySealed
	}
	return err
}

// claimIsVoid reports whether the last record is the claim of a withdrawn call. Of its own claim a begin learns by readOwnWithdrawal.
func (c *Call) claimIsVoid(s Slots) (bool, error) {
	if c.Last.Kind != Claim || c.takeover || c.sealed || c.checked == c.Next || c.owns() && !c.spent || !isCallID(c.Last.Owner().Call) {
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
