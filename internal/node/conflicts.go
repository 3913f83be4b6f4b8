package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Listing and settling the slots that were decided more than once (paxos/conflict.go).

const (
	topicConflicts = "conflicts"
	topicSettle    = "settle"
)

// ErrNoConflict says that a slot has no such decision in conflict. Nothing was changed.
var ErrNoConflict = errors.New("no replica in reach has that decision in conflict with another")

// Conflicts returns the first slots of a group, after the given one, that any replica
// in reach holds to be in conflict. Next is as in a Listing.
func (rd *RecordReader) Conflicts(ctx context.Context, group uint32, after string) (found []replica.Entry, next string, err error) {
	var excerpts []excerpt
	for _, got := range rd.askHolders(ctx, group, topicConflicts, Range{Group: group, After: after}.encode()) {
		if e, malformed := decodeExcerpt(got.body); got.err == nil && malformed == nil {
			excerpts = append(excerpts, e)
		}
	}
	if len(excerpts) == 0 {
		return nil, "", fmt.Errorf("no replica of group %d answers", group)
	}
	found, next = mergeExcerpts(excerpts)
	return slices.DeleteFunc(found, func(e replica.Entry) bool { return !e.Record.Conflicted() }), next, nil
}

// Settle withdraws all of a slot's conflicting decisions but the one that keep accepts. It
// succeeds once that is durable on a majority, from which every catch-up and repair will
// copy it, and returns the nodes that have not confirmed it.
func (rd *RecordReader) Settle(ctx context.Context, slot string, keep func(paxos.Proposal) bool) (unconfirmed []string, err error) {
	var record paxos.Record
	for _, h := range rd.Inspect(ctx, slot) {
		if h.Err == nil {
			record = record.Merge(h.Record)
		}
	}
	decisions := record.Decisions()
	i := slices.IndexFunc(decisions, keep)
	if i < 0 {
		return nil, ErrNoConflict
	}
	// A settlement that is made already is sent again, so the call is safe to repeat.
	if record, _ = record.Settle(decisions[i]); record.Dispute == "" || record.Proposal != decisions[i] {
		return nil, ErrNoConflict
	}

	layout := rd.node.Map()
	group := layout.Locate(slot).Group
	var confirmed paxos.Seats
	for _, got := range rd.askHolders(ctx, group, topicSettle, record.Append(wire.AppendString(nil, slot))) {
		if seat, seated := layout.SeatOf(group, got.from); got.err == nil && seated {
			confirmed = confirmed.With(seat)
		} else {
			unconfirmed = append(unconfirmed, rd.nameOf(got.from))
		}
	}
	if confirmed.Len() < paxos.Majority(len(layout.Groups[group])) {
		return unconfirmed, fmt.Errorf("the settlement may take effect, but is not yet on a majority: %v did not confirm it", unconfirmed)
	}
	return unconfirmed, nil
}

// recordsAnswer is what one node said to an inquiry.
type recordsAnswer struct {
	from uint32
	body []byte
	err  error
}

func (rd *RecordReader) askHolders(ctx context.Context, group uint32, topic string, question []byte) []recordsAnswer {
	holders := rd.holders(group)
	answers := make([]recordsAnswer, len(holders))
	var asking sync.WaitGroup
	for i, id := range holders {
		asking.Go(func() {
			body, err := rd.node.Inquiries.Ask(ctx, id, topic, question)
			answers[i] = recordsAnswer{id, body, err}
		})
	}
	asking.Wait()
	return answers
}

func (rd *RecordReader) answerConflicts(question []byte) ([]byte, error) {
	return excerptOf(question, func(r Range, visit func(replica.Entry) bool) (replica.Attestation, error) {
		return replica.Attestation{}, rd.node.Replicas.ScanConflicts(r.Group, r.After, visit)
	})
}

func (rd *RecordReader) answerSettle(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	slot, record := r.Text(), paxos.ReadRecord(&r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return nil, rd.node.Replicas.Learn(rd.node.Map().Locate(slot).Group, slot, record)
}
