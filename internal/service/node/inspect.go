package node

import (
	"context"
	"errors"
	"sync"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

const topicRecord = "record"

var errNoReplica = errors.New("it runs no replica of the group")

// Holding is what one replica holds for a slot.
type Holding struct {
	Node   string
	Seat   paxos.Seat
	State  State
	Record paxos.Record
	Err    error // why State and Record are not known
}

// Inspect asks each of a slot's replicas what it holds. It changes nothing, so
// unlike a read it does not finish a round whose proposer has gone.
func (n *Node) Inspect(ctx context.Context, slot string) []Holding {
	group := n.Map().Locate(slot).Group
	holders := n.holders(group)
	holdings := make([]Holding, len(holders))
	var asking sync.WaitGroup
	for i, id := range holders {
		h := &holdings[i]
		h.Node = n.nameOf(id)
		h.Seat, _ = n.Map().SeatOf(group, id)
		asking.Go(func() { h.State, h.Record, h.Err = n.recordAt(ctx, id, slot) })
	}
	asking.Wait()
	return holdings
}

func (n *Node) recordAt(ctx context.Context, holder uint32, slot string) (State, paxos.Record, error) {
	answer, err := n.Inquire(ctx, holder, topicRecord, []byte(slot))
	if err != nil {
		return "", paxos.Record{}, err
	}
	r := wire.NewReader(answer)
	state, record := State(r.Text()), paxos.ReadRecord(&r)
	return state, record, r.Finish()
}

func (n *Node) informRecord(question []byte) ([]byte, error) {
	slot := string(question)
	t := n.begin()
	defer t.end()
	g := n.group(n.Map().Locate(slot).Group)
	if !g.enter() {
		return nil, errNoReplica
	}
	defer g.leave(t)
	record, ok := g.replica.Record(slot)
	if !ok {
		return nil, errors.New("it cannot read its disk")
	}
	return record.Append(wire.AppendString(nil, string(g.state()))), nil
}
