package paxos_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

func inFormat4(b []byte, key string, at uint64) []byte {
	return wire.AppendUint(wire.AppendString(wire.AppendString(b, key), "v"), at)
}

// readExactly fails unless the record encodes to the bytes that it was read from, as every digest needs.
func readExactly(t *testing.T, stored []byte) paxos.Record {
	t.Helper()
	r := wire.NewReader(stored)
	record := paxos.ReadRecord(&r)
	if again := record.Append(nil); r.Finish() != nil || !bytes.Equal(again, stored) {
		t.Fatalf("%q is read as %+v (%v), and written as %q", stored, record, r.Finish(), again)
	}
	return record
}

func TestAProposalOfFormat4IsReadIntoItsFields(t *testing.T) {
	long := strings.Repeat("k", 128)
	for _, c := range []struct {
		stored     string
		storedAt   uint64
		owner, key string
		at         uint64
	}{
		{"7", 5, "", "7", 5},
		{"billing:7", 5, "billing", "7", 5},
		{"billing:job:7", 5, "billing", "job:7", 5},
		{"job:7", 1<<47 + 5, "", "job:7", 5},
		{"job:", 5, "", "job:", 5},
		{":7", 5, "", ":7", 5},
		{"-job:7", 5, "", "-job:7", 5},
		{"a job:7", 5, "", "a job:7", 5},
		{"a:" + long, 1<<47 + 5, "a", long, 1<<47 + 5}, // too long to have been sent without TLS
	} {
		p := readExactly(t, inFormat4([]byte{1}, c.stored, c.storedAt)).Proposal
		if !p.Same(paxos.Proposal{Owner: c.owner, Key: c.key, Value: "v"}) || p.At != c.at || (p.Format4 == paxos.Joined) != (c.owner != "") {
			t.Errorf("%q at %d is read as %+v", c.stored, c.storedAt, p)
		}
	}
}

func FuzzFormat4(f *testing.F) {
	f.Add("job:7", uint64(1<<47))
	f.Fuzz(func(t *testing.T, key string, at uint64) {
		if key != "" {
			readExactly(t, inFormat4([]byte{1}, key, at))
		}
	})
}

// These keys are in the order of format 4, which is not that of their owners or of their own parts.
func TestASettledSlotOfFormat4KeepsItsAnswerAndItsBytes(t *testing.T) {
	dispute := func(withdrawn byte) []byte {
		b := append(inFormat4(nil, "a-b:z", 1), withdrawn)
		b = append(inFormat4(b, "a:y", 1), 0)
		b = append(inFormat4(b, "b", 1), withdrawn)
		return wire.AppendString([]byte{2}, string(b))
	}
	missed, settled := readExactly(t, dispute(0)), readExactly(t, dispute(1))
	if !missed.Conflicted() || missed.Merge(settled) != settled || settled.Proposal.JoinedKey() != "a:y" {
		t.Errorf("%+v and %+v merge to %+v", missed, settled, missed.Merge(settled))
	}
}

func TestAnOwnerIsNeverConfusedWithTheStartOfAKey(t *testing.T) {
	owned, plain := paxos.Decision(paxos.Proposal{Owner: "job", Key: "7"}), paxos.Decision(paxos.Proposal{Key: "job:7"})
	both := owned.Merge(plain)
	if !both.Conflicted() || both != plain.Merge(owned) {
		t.Errorf("they merge to %+v, and to %+v", both, plain.Merge(owned))
	}
	for _, record := range []paxos.Record{owned, plain, both} {
		if got := readExactly(t, record.Append(nil)); got != record {
			t.Errorf("%+v came back as %+v", record, got)
		}
	}
}

func TestARecordKeepsItsDoubt(t *testing.T) {
	record := paxos.Decision(paxos.Proposal{Owner: "job", Key: "7", Value: "v", At: 5, Format4: paxos.Doubted})
	if got := readExactly(t, record.Append(nil)); got != record {
		t.Errorf("%+v came back as %+v", record, got)
	}
}
