package model

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// packet is an encoded replica.Message.
type packet string

// String prints every field that the message's kind uses, because a trace
// knows a message only by this text.
func (p packet) String() string {
	m, err := replica.DecodeMessage(0, 0, []byte(p))
	if err != nil {
		return fmt.Sprintf("undecodable %x", string(p))
	}
	text := m.Kind.String() + " " + m.Slot
	switch m.Kind {
	case replica.Prepare, replica.Accepted:
		text += " ballot " + ballotText(m.Ballot)
	case replica.Promise:
		text += " ballot " + ballotText(m.Ballot) + ", " + voteText(m.Other, m.Proposal)
	case replica.Accept:
		text += " ballot " + ballotText(m.Ballot) + " = " + proposalText(m.Proposal)
	case replica.Reject:
		text += " ballot " + ballotText(m.Ballot) + ", promised " + ballotText(m.Other)
	case replica.Decided:
		text += " = " + decisionText(paxos.Record{Decided: true, Proposal: m.Proposal, Dispute: m.Dispute})
	case replica.Query, replica.NoVote, replica.HasVote:
		text += fmt.Sprintf(" request %d of boot %x", m.Query.Request, m.Query.Boot)
	case replica.Pull:
		text += pullText(m.Pull)
	case replica.Page:
		text += pullText(m.Pull) + ": " + pageText(m.Page)
	}
	return text + epochText(" in epoch ", m.Epoch)
}

func pullText(p replica.PullRequest) string {
	text := fmt.Sprintf("for boot %x", p.Boot)
	if p.Blank {
		text += " (blank)"
	}
	if p.Probe {
		text += " (probe)"
	}
	if p.Have != "" {
		text += " having [" + recordsText(readCursor(replica.Cursor(p.Have))) + "]"
	}
	if p.After != "" {
		text += " after [" + recordsText(readCursor(p.After)) + "]"
	}
	return text
}

func pageText(p *replica.PullReply) string {
	var held records
	for _, entry := range p.Entries {
		held[slotIndex(entry.Slot)] = entry.Record
	}
	text := "[" + recordsText(held) + "]"
	if p.Next != "" {
		text += " up to [" + recordsText(readCursor(p.Next)) + "]"
	}
	if !p.End {
		text += " and more"
	}
	text += ", " + standingText(p.Standing, p.Joined)
	if p.Unreachable != paxos.AllSeats { // which is all that most scenarios have
		text += ", " + reachText(p.Unreachable)
	}
	if p.Founders.Size() > 0 {
		text += ", founded" + epochText(" by ", p.Founders)
	}
	return text
}

func reachText(unreachable paxos.Seats) string {
	if unreachable == 0 {
		return "reaches every seat"
	}
	return fmt.Sprintf("cannot reach the seats of %v", nodeSet(unreachable))
}

func standingText(standing replica.Standing, joined bool) string {
	if !joined {
		return standing.String() + " but never joined"
	}
	return standing.String()
}

// epochText lists, after the prefix, the lives other than the founders' first.
func epochText(prefix string, epoch replica.Epoch) string {
	var lives []string
	for seat, life := range epoch[:epoch.Size()] {
		holder := nodeName(int(life.Holder) - 1)
		switch {
		case life.Count == 0:
			lives = append(lives, holder+"?")
		case life != replica.Life{Holder: nodeID(seat), Count: 1, Boot: bootID(0)}:
			lives = append(lives, fmt.Sprintf("%s#%d.%x", holder, life.Count, life.Boot))
		}
	}
	if len(lives) == 0 {
		return ""
	}
	return prefix + strings.Join(lives, "+")
}

// ballotText prints a round, the seat by its founder's name, and the boot.
func ballotText(b paxos.Ballot) string {
	if b.IsZero() {
		return "none"
	}
	if b.IsHome() {
		return fmt.Sprintf("home-%s#%x.%x", nodeName(int(b.Seat)), b.Era, b.Boot)
	}
	return fmt.Sprintf("%d%s.%x", b.Round, nodeName(int(b.Seat)), b.Boot)
}

// proposalText leaves out a key that the value spells out.
func proposalText(p paxos.Proposal) string {
	if p.Key != "" && strings.HasSuffix(p.Value, "-"+p.Key) {
		return p.Value
	}
	return fmt.Sprintf("%q(key %s, time %d)", p.Value, p.Key, p.At)
}

// decisionText lists all the decisions of a slot that has had more than one.
func decisionText(r paxos.Record) string {
	if r.Dispute == "" {
		return proposalText(r.Proposal)
	}
	var texts []string
	for _, decision := range r.Decisions() {
		texts = append(texts, proposalText(decision))
	}
	return "a conflict of " + strings.Join(texts, " and ")
}

func voteText(b paxos.Ballot, p paxos.Proposal) string {
	if b.IsZero() && p == (paxos.Proposal{}) {
		return "no vote"
	}
	return "voted " + ballotText(b) + " = " + proposalText(p)
}

func recordsText(held records) string {
	var texts []string
	for i, r := range held {
		if r.Decided {
			texts = append(texts, slotNames[i]+" decided "+decisionText(r))
		} else if r != (paxos.Record{}) {
			texts = append(texts, slotNames[i]+" promised "+ballotText(r.Promised)+", "+voteText(r.Voted, r.Proposal))
		}
	}
	return strings.Join(texts, "; ")
}

// String shows the node in a trace, as lines of "name: value".
func (n *node) String() string {
	header := n.replica.Header()
	var b strings.Builder
	line := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&b, "%s: %s\n", name, value)
		}
	}
	line("boot", fmt.Sprintf("%x", bootID(n.boots)))
	if n.replica.Retired() {
		line("not voting", "retired")
	} else if !n.replica.Voting() {
		line("not voting", standingText(header.Standing, header.Joined))
	}
	line("epoch", epochText("", header.Epoch))
	line("on disk", recordsText(n.disk.durable.records))
	if n.disk.flushing != nil {
		line("flushing", "["+recordsText(n.disk.flushing.records)+"]")
	}
	if n.replica.Urgency() != replica.Clean {
		line("in memory", "writes that wait for a flush")
	}
	if n.backup != nil {
		saved := n.backup.savedHeader()
		line("backup", "["+recordsText(n.backup.records)+"], "+standingText(saved.Standing, saved.Joined))
	}
	for _, r := range n.requests {
		line("waiting", r.String())
	}
	return strings.TrimSuffix(b.String(), "\n")
}

func (r request) String() string {
	if r.read != 0 {
		return fmt.Sprintf("read %d of %s", r.read, r.slot)
	}
	return "proposal " + proposalText(r.proposal)
}

// nodeSet has a bit for each node.
type nodeSet uint8

func (s nodeSet) has(id int) bool { return s&(1<<id) != 0 }

func (s nodeSet) ids() (ids []int) {
	for id := 0; s>>id != 0; id++ {
		if s.has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s nodeSet) String() string {
	var list []string
	for _, id := range s.ids() {
		list = append(list, nodeName(id))
	}
	return strings.Join(list, ", ")
}
