package replica

import (
	"math"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Kind says what a Message means and which of its fields are set.
type Kind uint8

// The kinds of message. Their numbers are part of the wire format.
const (
	Prepare  Kind = iota + 1 // Slot, Ballot
	Promise                  // Slot, Ballot; the vote so far in Other and Proposal
	Accept                   // Slot, Ballot, Proposal
	Accepted                 // Slot, Ballot
	Reject                   // Slot, Ballot; the higher promise in Other
	Decided                  // Slot, Proposal, Dispute: those of the decided record
	Query                    // Slot, Query
	NoVote                   // Slot, Query
	HasVote                  // Slot, Query
	Pull                     // Pull
	Page                     // Pull, as it was asked but for Have and Markers; Page
	Mark                     // Slot, Ballot: that ballot has chosen its proposal
	Lack                     // Slot: the sender has had a Mark, and lacks that vote
	Void                     // Slot: it will never have a decision
	Gone                     // Slot: the sender has retired it
)

var kindNames = [...]string{"invalid", "prepare", "promise", "accept", "accepted", "reject",
	"decided", "query", "no-vote", "has-vote", "pull", "page", "mark", "lack", "void", "gone"}

func (k Kind) String() string { return kindNames[k] }

// Message goes from one replica of a group to another.
type Message struct {
	Kind     Kind
	From, To NodeID
	// Seat and Epoch are the sender's, as they were when it made the message.
	Seat  paxos.Seat
	Epoch Epoch
	// Homes and Turns are the sender's too, the latter as flushed, but travel only with a Pull or a Page.
	Homes paxos.HomesID
	Turns paxos.Turns

	Slot     string
	Ballot   paxos.Ballot
	Other    paxos.Ballot
	Proposal paxos.Proposal
	Dispute  paxos.Dispute
	Query    QueryID

	Pull PullRequest
	Page *PullReply
}

// Others, as the To of a message, stands for the holders of the other seats in the message's epoch.
const Others NodeID = math.MaxUint32

// Recipients yields the nodes to which the message goes.
func (m *Message) Recipients(yield func(NodeID) bool) {
	if m.To != Others {
		yield(m.To)
		return
	}
	for seat := range m.Epoch {
		if to := m.Epoch[seat].Holder; to != 0 && to != m.From && !yield(to) {
			return
		}
	}
}

// QueryID ties a reply to the one read that asked for it. An older reply would
// say nothing of what was decided since.
type QueryID struct {
	Boot    uint64
	Request RequestID
}

// PullRequest asks for the next page of a copy: see Disk.Changes.
type PullRequest struct {
	// Boot keeps a page from reaching a later start, whose disk may hold less
	// than After and Have claim.
	Boot  uint64
	After Cursor
	Have  Summary
	Probe bool
	// Blank asks for the Founders too.
	Blank bool
	// Doubts are those that the sender knows of: see doubts.go.
	Doubts Doubts
	// Granted is the term in which the sender is about to claim its seat, or 0: see notice.go.
	Granted uint32
	// Meet has the seats that the receiver should meet: see introductions.go.
	Meet paxos.Seats
	// Markers stands for those of the sender. Closed has the ones that it is sealing, which the receiver closes too.
	Markers seal.Digest
	Closed  *seal.Markers
}

// PullReply is a page, with the state of the replica that sent it, which decides whether it counts towards a
// catch-up.
type PullReply struct {
	Changes
	Standing Standing
	Joined   bool
	Founders Epoch
	Floor    uint64
	// Inheriting is set if the source is taking its seat over, and has yet to vote.
	Inheriting bool
	Succession Succession
	// Unpermitted is set if the source has never joined, and has no permit to form the group.
	Unpermitted bool
	// Trusted is set if the source has lost its seat, and only Config.Trusted speaks for its disk.
	Trusted bool
	// Unwitnessed is that of the source's header.
	Unwitnessed bool
	// Kept is set if the source's disk is known to be whole, though it has parked: see parking.go.
	Kept bool
	// Unclaimed is the source's boot id, if its disk may have forgotten and the epoch does not show that.
	Unclaimed uint64
	// Unmet has the seats that could still disprove the source's disk: see introductions.go.
	Unmet paxos.Seats
	// WantsClaims is set if a claim that is withheld would hold up the source: see reticence.go.
	WantsClaims bool
	// PlainText is set if the source knows that the cluster has run without TLS.
	PlainText bool
	// Markers has those of the source that the receiver may lack.
	Markers *seal.Markers
	// retired stands for what the source had retired when it made the page. It is not sent: see CompletePage.
	retired seal.Digest
}
