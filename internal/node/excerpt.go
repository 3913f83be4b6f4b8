package node

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

const (
	topicExcerpt = "excerpt"
	// An excerpt ends once it reaches either of these.
	excerptEntries = 1000
	excerptBytes   = 256 << 10
)

// Range names the slots of a group that have a prefix and sort after a slot.
type Range struct {
	Group         uint32
	Prefix, After string
}

func (r Range) encode() []byte {
	return wire.AppendString(wire.AppendString(wire.AppendUint(nil, uint64(r.Group)), r.Prefix), r.After)
}

// excerpt is the first records in a Range, from one replica's disk.
type excerpt struct {
	attestation replica.Attestation
	entries     []replica.Entry
	more        bool
}

func (rd *RecordReader) answerExcerpt(question []byte) ([]byte, error) {
	return excerptOf(question, func(r Range, visit func(replica.Entry) bool) (replica.Attestation, error) {
		return rd.node.Replicas.Scan(r.Group, r.Prefix, r.After, visit)
	})
}

// excerptOf encodes the first entries that scan finds in an encoded Range.
func excerptOf(question []byte, scan func(Range, func(replica.Entry) bool) (replica.Attestation, error)) ([]byte, error) {
	r := wire.NewReader(question)
	asked := Range{Group: r.Uint32(), Prefix: r.Text(), After: r.Text()}
	if err := r.Finish(); err != nil {
		return nil, err
	}

	var entries []byte
	count, more := uint64(0), false
	attestation, err := scan(asked, func(e replica.Entry) bool {
		if more = count == excerptEntries || len(entries) >= excerptBytes; !more {
			entries = e.Record.Append(wire.AppendString(entries, e.Slot))
			count++
		}
		return !more
	})
	if err != nil {
		return nil, err
	}
	return append(wire.AppendUint(wire.AppendBool(attestation.Append(nil), more), count), entries...), nil
}

func decodeExcerpt(b []byte) (excerpt, error) {
	r := wire.NewReader(b)
	e := excerpt{attestation: replica.ReadAttestation(&r), more: r.Bool()}
	for range r.Count() {
		e.entries = append(e.entries, replica.Entry{Slot: r.Text(), Record: paxos.ReadRecord(&r)})
	}
	if e.more && len(e.entries) == 0 {
		r.Fail()
	}
	return e, r.Finish()
}
