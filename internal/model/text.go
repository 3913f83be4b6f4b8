package model

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// glossary explains, on a trace's page, the notation that this file prints.
var glossary = []check.Term{
	{Pattern: `home-([a-g])#([0-9a-f]+)\.([0-9a-f]+)`, Meaning: "The ballot with which seat $1, as the slot's home, skips asking for promises. " +
		"It is below every numbered ballot. $2 counts that seat's incarnations, and $3 is the id of the process."},
	{Pattern: `\b([0-9]+)([a-g])\.([0-9a-f]+)`, Meaning: "A ballot of round $1, made by seat $2 in the process whose id is $3. A higher round wins, and then a later seat."},
	{Pattern: `\b([a-g])'*#([0-9]+)\.([0-9a-f]+)`, Meaning: "Incarnation $2 of node $1 in its seat, begun by the process whose id is $3. Replies of earlier incarnations no longer count."},
	{Pattern: `(formerly|inherited) ([a-g])#([0-9]+)/([0-9]+)/([0-9a-f]+)`, Meaning: "Node $2 held its seat before the present holder: in term $3, as incarnation $4, begun by the process whose id is $5."},
	{Pattern: `boot:? ([0-9a-f]+)`, Meaning: "$1 is the id of a process. A real node draws a random one at each start; here the first is 50, and then they go down and up."},
	{Pattern: `\b([xyz])-([a-g])([0-9]+)`, Meaning: "The value that client $3 of node $2 proposed for the slot $1."},
	{Pattern: `\b([xyz])-([a-g])r\b`, Meaning: "The value of a rival, which joined the round that node $2 had open for the slot $1."},
	{Pattern: `\bseal\b\+?`, Meaning: "The ballot that all replicas share for a seal. It is above every ordinary ballot, and proposes only void: that the slot is never decided. Ballots after a plus are higher still."},
	{Pattern: `\brun [0-9]+`, Meaning: "One message that stands for the single messages which follow, about new slots of one home."},
	{Pattern: `\bepoch\b`, Meaning: "The newest incarnation known in each seat. Those in which the group formed are not shown."},
	{Pattern: `doubts [0-9a-f]+`, Meaning: "A checksum of the possible losses of disks that the copying replica has heard of, and that no epoch shows. A page counts only while they are the same."},
	{Pattern: `stamp ([0-9]+)/([0-9]+)/([0-9]+)`, Meaning: "Stamp $2 that a node's disk $1 has given to one peer, with the nonce $3. A node that is shown a stamp which it does not remember has been put back."},
	{Pattern: `under map ([0-9]+)`, Meaning: "The homes are those that version $1 of the cluster map assigns."},
}

// packet is an encoded replica.Message.
type packet string

// String prints every field that the message's kind uses, because a trace
// knows a message only by this text.
func (p packet) String() string {
	if text := p.survivorText() + p.moveText() + p.lossText() + p.greetingText(); text != "" {
		return text
	}
	m, err := replica.DecodeMessage(0, 0, []byte(p))
	if err != nil {
		return fmt.Sprintf("undecodable %x", string(p))
	}
	text := m.Kind.String() + " " + m.Slot
	shown := replica.Message{Kind: m.Kind, Seat: m.Seat, Epoch: m.Epoch, Homes: m.Homes, Turns: m.Turns, Slot: m.Slot}
	switch m.Kind {
	case replica.Lack, replica.Void, replica.Gone:
	case replica.Prepare, replica.Accepted, replica.Mark:
		shown.Ballot = m.Ballot
		text += " ballot " + ballotText(m.Ballot)
	case replica.Promise:
		shown.Ballot, shown.Other, shown.Proposal = m.Ballot, m.Other, m.Proposal
		text += " ballot " + ballotText(m.Ballot) + ", " + voteText(m.Other, m.Proposal)
	case replica.Accept:
		shown.Ballot, shown.Proposal = m.Ballot, m.Proposal
		text += " ballot " + ballotText(m.Ballot) + " = " + proposalText(m.Proposal)
	case replica.Reject:
		shown.Ballot, shown.Other = m.Ballot, m.Other
		text += " ballot " + ballotText(m.Ballot) + ", promised " + ballotText(m.Other)
	case replica.Decided:
		shown.Proposal, shown.Dispute = m.Proposal, m.Dispute
		text += " = " + decisionText(paxos.Record{Decided: true, Proposal: m.Proposal, Dispute: m.Dispute})
	case replica.Query, replica.NoVote, replica.HasVote:
		shown.Query = m.Query
		text += fmt.Sprintf(" request %d of boot %s", m.Query.Request, bootText(m.Query.Boot))
	case replica.Pull:
		shown.Pull = m.Pull
		text += pullText(m.Pull)
	case replica.Page:
		shown.Pull, shown.Page = m.Pull, m.Page
		text += pullText(m.Pull) + ": " + pageText(m.Page)
	}
	if packet(shown.Append(nil)) != p {
		// The protocol has gained a field. It must be possible to check that before this file knows of it.
		text += fmt.Sprintf(" (and more: %08x)", crc32.ChecksumIEEE([]byte(p)))
	}
	return text + homesText(m.Homes) + turnsText(m.Turns) + epochText(" in epoch ", m.Epoch)
}

func pullText(p replica.PullRequest) string {
	text := "for boot " + bootText(p.Boot)
	if p.Blank {
		text += " (blank)"
	}
	if p.Probe {
		text += " (probe)"
	}
	if p.Doubts != replica.NoDoubts {
		text += fmt.Sprintf(" (doubts %08x)", crc32.ChecksumIEEE([]byte(p.Doubts)))
	}
	if p.Meet != 0 {
		text += " (meet the seats of " + nodeSet(p.Meet).String() + ")"
	}
	if p.Granted != 0 {
		text += fmt.Sprintf(" (granted term %d)", p.Granted)
	}
	if p.Have != "" {
		text += " having [" + recordsText(readCursor(replica.Cursor(p.Have))) + "]"
	}
	if p.After != "" {
		text += " after [" + recordsText(readCursor(p.After)) + "]"
	}
	return text + digestText(" by one that is ", p.Markers) + markersText(" of a span to be ", p.Closed)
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
	text += ", " + standingText(p.Standing, p.Joined) + markersText(", ", p.Markers)
	if p.Inheriting {
		text += ", taking the seat over"
	}
	if p.Unclaimed != 0 {
		text += ", no claim by boot " + bootText(p.Unclaimed)
	}
	if p.Unmet != 0 {
		text += ", yet to meet the seats of " + nodeSet(p.Unmet).String()
	}
	if p.Floor != 0 {
		text += fmt.Sprint(", no round below ", p.Floor)
	}
	if p.Trusted {
		text += ", trusted"
	}
	text += successionText(", ", p.Succession)
	if p.Unwitnessed {
		text += ", parked since its last vote"
	}
	if p.Kept {
		text += ", kept whole"
	}
	if p.Unpermitted {
		text += ", without a permit"
	}
	if p.PlainText {
		text += ", once without TLS"
	}
	if p.WantsClaims {
		text += ", asking for withheld claims"
	}
	if p.Founders.Size() > 0 {
		text += ", founded" + epochText(" by ", p.Founders)
	}
	return text
}

// successionText prints, after the prefix, what is known of the seats that have changed hands.
func successionText(prefix string, s replica.Succession) string {
	name := func(l replica.Incarnation) string {
		return fmt.Sprintf("%s#%d/%d/%s", nodeName(int(l.Holder)-1), l.Term, l.Count, bootText(l.Boot))
	}
	var parts []string
	add := func(words string, l replica.Incarnation) {
		if l.Holder != 0 {
			parts = append(parts, words+name(l))
		}
	}
	for seat := range s.Former {
		add("formerly ", s.Former[seat])
		add("granted to ", s.Granted[seat])
	}
	if s.Trusted {
		add("has inherited ", s.Inherited)
	} else {
		add("has inherited the doubtful ", s.Inherited)
	}
	if s.Standing != replica.Current {
		parts = append(parts, "a new holder's disk that is "+s.Standing.String())
	}
	if len(parts) == 0 {
		return ""
	}
	return prefix + strings.Join(parts, ", ")
}

func standingText(standing replica.Standing, joined bool) string {
	if !joined {
		return standing.String() + " but never joined"
	}
	return standing.String()
}

// epochText lists, after the prefix, the incarnations other than the founders' first.
func epochText(prefix string, epoch replica.Epoch) string {
	var incarnations []string
	for seat, incarnation := range epoch[:epoch.Size()] {
		holder := nodeName(int(incarnation.Holder) - 1)
		if incarnation.Term > 1 {
			holder += strings.Repeat("'", int(incarnation.Term)-1) // one node may get the seat in either of two terms
		}
		switch {
		case incarnation.Lost():
			incarnations = append(incarnations, holder+"#lost")
		case incarnation.Count == 0:
			incarnations = append(incarnations, holder+"?")
		case incarnation != replica.Incarnation{Holder: nodeID(seat), Count: 1, Boot: bootID(0)}:
			incarnations = append(incarnations, fmt.Sprintf("%s#%d.%s", holder, incarnation.Count, bootText(incarnation.Boot)))
		}
	}
	if len(incarnations) == 0 {
		return ""
	}
	return prefix + strings.Join(incarnations, "+")
}

// bootText prints the id of a process, with a plus for each renewal of the incarnation that it claimed.
func bootText(boot uint64) string {
	if boot == replica.Tied {
		return "tied"
	}
	return fmt.Sprintf("%x", boot>>bootShift) + strings.Repeat("+", int(uint8(boot)))
}

// ballotText prints a round, the seat by its founder's name, and the boot.
func ballotText(b paxos.Ballot) string {
	if b.IsZero() {
		return "none"
	}
	if b == paxos.SealBallot() {
		return "seal"
	}
	if b.Round > paxos.SealRound {
		b.Round -= paxos.SealRound
		return "seal+" + ballotText(b)
	}
	if b.IsHome() {
		return fmt.Sprintf("home-%s#%x.%s", nodeName(int(b.Seat)), b.Era, bootText(b.Boot)) + homesText(b.Homes) + turnText(b)
	}
	return fmt.Sprintf("%d%s.%s", b.Round, nodeName(int(b.Seat)), bootText(b.Boot))
}

// homesText names the map that assigned the homes, where they can change.
func homesText(id paxos.HomesID) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf(" under map %d", id.Version())
}

// proposalText leaves out a key that the value spells out.
func proposalText(p paxos.Proposal) string {
	if p == (paxos.Proposal{}) {
		return "void"
	}
	if p.Key != "" && strings.HasSuffix(p.Value, "-"+p.Key) {
		return p.Value
	}
	return fmt.Sprintf("%q(key %s, time %d)", p.Value, p.JoinedKey(), p.At)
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
		} else if r.IsVoid() {
			texts = append(texts, slotNames[i]+" is void")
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
	line("boot", bootText(bootID(n.boots)))
	if n.replica.Retired() {
		line("not voting", "retired")
	} else if !n.replica.Voting() {
		line("not voting", standingText(header.Standing, header.Joined))
	}
	line("epoch", epochText("", header.Epoch))
	line("succession", successionText("", header.Succession))
	line("homes", strings.TrimSpace(homesText(header.Homes)+turnsText(header.Turns)))
	line("on disk", recordsText(n.disk.durable.records))
	line("span", markersText("", n.replica.Markers()))
	if n.disk.flushing != nil {
		line("flushing", "["+recordsText(n.disk.flushing.records)+"]")
	}
	if n.replica.Urgency() != replica.Clean {
		line("in memory", "writes that wait for a flush")
	}
	if n.other != nil {
		line("other machine", "["+recordsText(n.other.disk.durable.records)+"]"+epochText(", in ", n.other.disk.durable.savedHeader().Epoch))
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
	if r.read == sweepRead {
		return "sweep's read of " + r.slot
	}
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
