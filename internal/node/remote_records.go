package node

import (
	"context"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// FORMERLY package records gathers what a group's replicas hold, for operators: every decision
// in a range of slots (listing.go), each replica's record of one (inspect.go), or the
// slots that were decided twice, which it also settles (conflicts.go).

// recordSource is what a Reader needs of the node that it runs in.
type recordSource struct {
	ID        uint32
	Map       func() *topology.Map
	Up        func(node uint32) bool
	Replicas  *Replicas
	Inquiries *RPC
	// Decided reads a slot as a client would, which finishes a round whose proposer has gone.
	Decided func(ctx context.Context, slot string) (bool, error)
}

// RecordReader asks the replicas of any group for their records.
type RecordReader struct{ node recordSource }

// newRecordReader returns a node's Reader, and has the node answer those of the others.
func newRecordReader(node recordSource) *RecordReader {
	rd := &RecordReader{node}
	node.Inquiries.Handle(topicRecord, rd.answerRecord)
	node.Inquiries.Handle(topicExcerpt, rd.answerExcerpt)
	node.Inquiries.Handle(topicConflicts, rd.answerConflicts)
	node.Inquiries.Handle(topicSettle, rd.answerSettle)
	return rd
}

// holders returns the nodes that hold a group's seats or are handing one over.
func (rd *RecordReader) holders(group uint32) (ids []uint32) {
	for _, seat := range rd.node.Map().Groups[group] {
		ids = append(ids, seat.Node)
		if seat.Moving() {
			ids = append(ids, seat.From)
		}
	}
	return ids
}

func (rd *RecordReader) nameOf(id uint32) string {
	other, _ := rd.node.Map().Node(id)
	return other.Name
}

// byNearness puts this node first, and those that are down last.
func (rd *RecordReader) byNearness(ids []uint32) []uint32 {
	var near, far []uint32
	for _, id := range ids {
		switch {
		case id == rd.node.ID:
			near = slices.Insert(near, 0, id)
		case rd.node.Up(id):
			near = append(near, id)
		default:
			far = append(far, id)
		}
	}
	return append(near, far...)
}
