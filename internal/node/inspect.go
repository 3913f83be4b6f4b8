package node

import (
	"context"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

const topicRecord = "record"

// Holding is what one replica holds for a slot.
type Holding struct {
	Node   string
	Seat   paxos.Seat
	State  ReplicaState
	Record paxos.Record
	Err    error // why State and Record are not known
}

// Inspect asks each of a slot's replicas what it holds. It changes nothing, so
// unlike a read it does not finish a round whose proposer has gone.
func (rd *RecordReader) Inspect(ctx context.Context, slot string) []Holding {
	group := rd.node.Map().Locate(slot).Group
	var holdings []Holding
	for _, got := range rd.askHolders(ctx, group, topicRecord, []byte(slot)) {
		h := Holding{Node: rd.nameOf(got.from)}
		h.Seat, _ = rd.node.Map().SeatOf(group, got.from)
		h.State, h.Record, h.Err = decodeHolding(got.body, got.err)
		holdings = append(holdings, h)
	}
	return holdings
}

func decodeHolding(answer []byte, err error) (ReplicaState, paxos.Record, error) {
	if err != nil {
		return "", paxos.Record{}, err
	}
	r := wire.NewReader(answer)
	state, record := ReplicaState(r.Text()), paxos.ReadRecord(&r)
	return state, record, r.Finish()
}

func (rd *RecordReader) answerRecord(question []byte) ([]byte, error) {
	slot := string(question)
	record, state, err := rd.node.Replicas.Record(rd.node.Map().Locate(slot).Group, slot)
	if err != nil {
		return nil, err
	}
	return record.Append(wire.AppendString(nil, string(state))), nil
}
