package records

import (
	"context"
	"sync"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/host"
)

const topicRecord = "record"

// Holding is what one replica holds for a slot.
type Holding struct {
	Node   string
	Seat   paxos.Seat
	State  host.State
	Record paxos.Record
	Err    error // why State and Record are not known
}

// Inspect asks each of a slot's replicas what it holds. It changes nothing, so
// unlike a read it does not finish a round whose proposer has gone.
func (rd *Reader) Inspect(ctx context.Context, slot string) []Holding {
	group := rd.node.Map().Locate(slot).Group
	holders := rd.holders(group)
	holdings := make([]Holding, len(holders))
	var asking sync.WaitGroup
	for i, id := range holders {
		h := &holdings[i]
		h.Node = rd.nameOf(id)
		h.Seat, _ = rd.node.Map().SeatOf(group, id)
		asking.Go(func() { h.State, h.Record, h.Err = rd.recordAt(ctx, id, slot) })
	}
	asking.Wait()
	return holdings
}

func (rd *Reader) recordAt(ctx context.Context, holder uint32, slot string) (host.State, paxos.Record, error) {
	answer, err := rd.node.Inquiries.Ask(ctx, holder, topicRecord, []byte(slot))
	if err != nil {
		return "", paxos.Record{}, err
	}
	r := wire.NewReader(answer)
	state, record := host.State(r.Text()), paxos.ReadRecord(&r)
	return state, record, r.Finish()
}

func (rd *Reader) answerRecord(question []byte) ([]byte, error) {
	slot := string(question)
	record, state, err := rd.node.Replicas.Record(rd.node.Map().Locate(slot).Group, slot)
	if err != nil {
		return nil, err
	}
	return record.Append(wire.AppendString(nil, string(state))), nil
}
