package model

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// The promises that the monitor holds replicas to.
const (
	agreement = "agreement"
	validity  = "validity"
	oneWinner = "one winner"
	freshRead = "no stale undecided"
)

// proposal returns what the nth client at a node proposes for a slot. Its value
// begins with the slot's name. Twins at different nodes share their value, and
// twins at one node their key; the third node has the first's proposals, at a later time.
func (s *Scenario) proposal(id, slot int, nth uint8) paxos.Proposal {
	place, number := nodeName(id), strconv.Itoa(int(nth)+1)
	if s.Twins {
		p := paxos.Proposal{Key: nodeName(id % 2), Value: strings.Repeat(slotNames[slot], slot+int(nth)), At: uint64(id / 2)}
		if s.Owners {
			p.Owner, p.Key = p.Key, "k"
		}
		return p
	}
	return paxos.Proposal{Key: place + number, Value: slotNames[slot] + "-" + place + number}
}

// rivalProposal returns the proposal that may join a node's open round.
func rivalProposal(id, slot int) paxos.Proposal {
	key := nodeName(id) + "r"
	return paxos.Proposal{Key: key, Value: slotNames[slot] + "-" + key}
}

// lateProposal is made for the first slot after the faults have stopped.
var lateProposal = paxos.Proposal{Key: "late", Value: slotNames[0] + "-late"}

// wasProposed reports whether p is one of the scenario's proposals for the slot.
// A replica has no way to come by one of those but from a client.
func (s *Scenario) wasProposed(slot int, p paxos.Proposal) bool {
	for id := range s.nodes() {
		for nth := range uint8(s.Retries + 1) {
			if s.mayPropose(id) && (p == s.proposal(id, slot, nth) || p == rivalProposal(id, slot)) {
				return true
			}
		}
	}
	return slot == 0 && (p == lateProposal || s.Floor && p == oldLoser || s.OldVotes && (p == oldDecision || p == oldLoser))
}

// learned is a replica's coming to know a decision. It counts as telling a
// client, because any read that waits there is answered with it at once.
type learned struct {
	slot     string
	decision paxos.Proposal
}

// told is an answer to a client.
type told struct {
	slot     string
	asked    paxos.Proposal // zero for a read
	read     uint8
	outcome  replica.Outcome
	decision paxos.Proposal
}

func (e told) isGone() bool { return e.outcome == replica.Sealed || e.outcome == replica.Retired }

// doomed is the choice of a disk to lose. The monitor counts these only to make
// each a step of the whole system: as a silent step of one node, it would be
// explored at every node, even after the budget was spent at another.
type doomed struct{}

func (doomed) String() string { return "this disk's writes will not all last" }

type readBegan struct {
	slot string
	read uint8
}

func (e learned) String() string {
	return fmt.Sprintf("learns that %s decided %s", e.slot, proposalText(e.decision))
}

func (e readBegan) String() string { return fmt.Sprintf("read %d of %s begins", e.read, e.slot) }

func (e told) String() string {
	who := "the proposer of " + proposalText(e.asked)
	if e.read != 0 {
		who = fmt.Sprintf("read %d", e.read)
	}
	if e.outcome == replica.Conflict {
		return fmt.Sprintf("tells %s that %s has a conflict", who, e.slot)
	}
	if e.outcome == replica.Undecided || e.isGone() {
		return fmt.Sprintf("tells %s that %s is %v", who, e.slot, e.outcome)
	}
	return fmt.Sprintf("tells %s that %s decided %s (%v)", who, e.slot, proposalText(e.decision), e.outcome)
}

// monitor remembers what clients could know.
type monitor struct {
	scenario  *Scenario `check:"-"`
	decisions [len(slotNames)]paxos.Proposal
	// late holds the reads that began after their slot's decision was told.
	late   []string
	doomed int
	// attestations are those that an export has met since the first slot was decided.
	attestations []replica.Attestation
	// void is set once a seal has shown that the first slot will never be decided. Sealers have attested it so far.
	void    bool
	sealers []replica.Attestation
}

// Observe implements check.Monitor.
func (m *monitor) Observe(id int, event any) error {
	readName := func(read uint8) string { return fmt.Sprintf("read %d at %s", read, nodeName(id)) }
	switch e := event.(type) {
	case doomed:
		m.doomed++
	case disproved:
		return e.judge(id)
	case emptyHanded:
		return m.exported(replica.Attestation(e))
	case attested:
		m.sealAttested(e)
	case learned:
		return m.decided(id, e.slot, e.decision)
	case readBegan:
		if m.decisions[slotIndex(e.slot)] != (paxos.Proposal{}) || m.void && e.slot == slotNames[0] {
			m.late = append(m.late, readName(e.read))
			slices.Sort(m.late)
		}
	case told:
		if m.scenario.Conflict && e.slot == slotNames[0] && e.outcome != replica.Retired {
			return toldOfConflict(id, e)
		}
		if e.isGone() {
			return m.toldGone(id, e)
		}
		if e.outcome != replica.Undecided {
			return m.answered(id, e)
		}
		if e.read == 0 {
			return broken(validity, "%s %v", nodeName(id), e)
		}
		if late := slices.Contains(m.late, readName(e.read)); late && m.void && e.slot == slotNames[0] {
			return broken(freshRead, "%s began after slot %s was known to be sealed, yet was told that it is undecided", readName(e.read), e.slot)
		} else if late {
			return broken(freshRead, "%s began after slot %s was known to have decided %s, yet was told that it is undecided",
				readName(e.read), e.slot, proposalText(m.decisions[slotIndex(e.slot)]))
		}
	}
	return nil
}

func (m *monitor) answered(id int, e told) error {
	if err := m.decided(id, e.slot, e.decision); err != nil {
		return err
	}
	if (e.outcome == replica.Won) != (e.asked.Owner == e.decision.Owner && e.asked.Key == e.decision.Key && e.asked.Value == e.decision.Value) {
		return broken(oneWinner, "%s %v, but the proposal that was decided must win, and no other", nodeName(id), e)
	}
	return nil
}

func (m *monitor) decided(id int, slot string, p paxos.Proposal) error {
	i := slotIndex(slot)
	switch known := &m.decisions[i]; {
	case !m.scenario.wasProposed(i, p):
		return broken(validity, "%s says that slot %s decided %s, which no client proposed for it", nodeName(id), slot, proposalText(p))
	case i == 0 && m.void:
		return broken(finalSeal, "slot %s was sealed without a decision, and now %s says that it decided %s", slot, nodeName(id), proposalText(p))
	case *known == paxos.Proposal{}:
		*known = p
	case *known != p:
		return broken(agreement, "slot %s had decided %s, and now %s says that it decided %s", slot, proposalText(*known), nodeName(id), proposalText(p))
	}
	return nil
}

func broken(promise, format string, args ...any) error {
	return &check.Violation{Property: promise, Detail: fmt.Sprintf(format, args...)}
}
