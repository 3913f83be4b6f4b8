package store_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// salvageAMark commits a vote and then its decision, and spoils the commit that holds a text. It returns what a
// salvage finds of the slot, and what it logs.
func salvageAMark(t *testing.T, spoilt string) (paxos.Record, string) {
	n, ballot, proposal := newNode(t), paxos.Ballot{Round: 1}, paxos.Proposal{Key: "k", Value: "the vote"}
	n.decide(0, 1)
	n.merge(0, replica.Entry{Slot: "marked", Record: paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}})
	n.merge(0, replica.Entry{Slot: "marked", Record: paxos.Decision(proposal)})
	n.crash()
	for _, log := range n.logs() {
		if at := bytes.Index(n.readFile(log), []byte(spoilt)); at >= 0 {
			n.flip(log, at, 0)
		}
	}
	var logged strings.Builder
	n.opts.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	record := n.open().salvage().record(0, "marked")
	n.stop()
	return record, logged.String()
}

func TestASalvageWarnsOfADecisionWhoseVoteIsDamaged(t *testing.T) {
	if _, logged := salvageAMark(t, "the vote"); !strings.Contains(logged, "decisions=1") {
		t.Errorf("with the vote damaged, the log is:\n%s", logged)
	}
	if record, logged := salvageAMark(t, decision(0).Slot); !record.Decided || strings.Contains(logged, "decisions=") {
		t.Errorf("with another commit damaged, the slot has %+v, and the log is:\n%s", record, logged)
	}
}
