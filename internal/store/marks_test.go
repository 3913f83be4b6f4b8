package store_test

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// padding makes a value so large that its decision can be logged as a mark.
var padding = strings.Repeat(".", 60<<10)

// inALargeCommit adds so many other records to some entries that their large decisions are logged as marks.
func inALargeCommit(entries ...replica.Entry) []replica.Entry {
	for i := range 20 {
		entries = append(entries, padded(decision(9000+i)))
	}
	return entries
}

func padded(e replica.Entry) replica.Entry {
	e.Record.Proposal.Value += padding
	return e
}

// spoilParity damages the first parity entry of a log, if it has one. Its header ends in no number and a length of 32 KiB.
func (n *node) spoilParity(log string) {
	if at := bytes.Index(n.readFile(log), binary.LittleEndian.AppendUint64(make([]byte, 8), 32<<10)); at >= 0 {
		n.flip(log, at+100, 0)
	}
}

// salvageADecision commits a vote and then its decision, and spoils the commit that holds a text. It returns what a
// salvage finds of the slot, and what it logs.
func salvageADecision(t *testing.T, value, spoilt string, parityToo bool, beside ...replica.Entry) (paxos.Record, string) {
	n, ballot, proposal := newNode(t), paxos.Ballot{Round: 1}, paxos.Proposal{Key: "k", Value: value}
	n.decide(0, 1)
	n.merge(0, replica.Entry{Slot: "marked", Record: paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}})
	n.merge(0, append(beside, replica.Entry{Slot: "marked", Record: paxos.Decision(proposal)})...)
	n.crash()
	for _, log := range n.logs() {
		if at := bytes.Index(n.readFile(log), []byte(spoilt)); at >= 0 {
			n.flip(log, at, 0)
		}
		if parityToo {
			n.spoilParity(log)
		}
	}
	var logged strings.Builder
	n.opts.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	record := n.open().salvage().record(0, "marked")
	n.stop()
	return record, logged.String()
}

func TestASalvageFindsADecisionWhoseVoteIsDamaged(t *testing.T) {
	for value, beside := range map[string][]replica.Entry{"the vote": nil, "the vote" + padding: nil, "the vote" + padding[:4000]: inALargeCommit()} {
		if record, _ := salvageADecision(t, value, "the vote", true, beside...); !record.Decided || record.Proposal.Value != value {
			t.Errorf("a decision of %d bytes, in a whole commit with %d others, is not salvaged", len(value), len(beside))
		}
	}
}

func TestASalvageMendsTheDamagedVoteOfALargeDecision(t *testing.T) {
	value := "the vote" + padding
	if record, _ := salvageADecision(t, value, "the vote", false, inALargeCommit()...); !record.Decided || record.Proposal.Value != value {
		t.Error("the commit of a decision is whole, and the salvage did not find the decision")
	}
}

func TestASalvageWarnsOfADecisionWhoseVoteIsDamaged(t *testing.T) {
	if _, logged := salvageADecision(t, "the vote"+padding, "the vote", true, inALargeCommit()...); !strings.Contains(logged, "decisions=1") {
		t.Errorf("with the vote damaged, the log is:\n%s", logged)
	}
	if record, logged := salvageADecision(t, "the vote"+padding, decision(0).Slot, true, inALargeCommit()...); !record.Decided || strings.Contains(logged, "decisions=") {
		t.Errorf("with another commit damaged, the slot has %+v, and the log is:\n%s", record, logged)
	}
}
