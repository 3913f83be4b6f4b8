package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Operators can ask what a group's replicas hold: each replica's record of one slot, the slots that were decided
// twice, which they can also settle, or every decision in a range of slots (listing.go).

// RecordReader asks the replicas of any group for their records.
type RecordReader struct{ node *Node }

// newRecordReader returns a node's RecordReader, and registers the handlers that answer those of other nodes.
func newRecordReader(node *Node) *RecordReader {
	rd := &RecordReader{node}
	node.rpc.Handle(topicRecord, rd.answerRecord)
	node.rpc.Handle(topicExcerpt, rd.answerExcerpt)
	node.rpc.Handle(topicConflicts, rd.answerConflicts)
	node.rpc.Handle(topicSettle, rd.answerSettle)
	return rd
}

// holders returns the nodes that hold a group's seats, are handing one over, or may have claimed one before they were removed.
func (rd *RecordReader) holders(group uint32) (ids []uint32) {
	layout := rd.node.Map()
	for _, seat := range layout.Groups[group] {
		ids = append(ids, seat.Node)
		if seat.Moving() {
			ids = append(ids, seat.From)
		}
	}
	return append(ids, slices.DeleteFunc(layout.Formers(group), func(id uint32) bool { return slices.Contains(ids, id) })...)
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
		case id == rd.node.id:
			near = slices.Insert(near, 0, id)
		case rd.node.up(id):
			near = append(near, id)
		default:
			far = append(far, id)
		}
	}
	return append(near, far...)
}

const topicRecord = "record"

// Holding is what one replica holds for a slot.
type Holding struct {
	Node   string
	Seat   paxos.Seat
	State  ReplicaState
	Record paxos.Record
	Err    error // why State and Record are not known
}

// Inspect asks each node that the map seats in a slot's group what it holds. It changes nothing, so
// unlike a read it does not finish a round whose proposer has gone.
func (rd *RecordReader) Inspect(ctx context.Context, slot string) []Holding {
	group := rd.node.Map().Locate(slot).Group
	var holdings []Holding
	for _, got := range rd.askHolders(ctx, group, topicRecord, []byte(slot)) {
		if seat, seated := rd.node.Map().SeatOf(group, got.from); seated {
			h := Holding{Node: rd.nameOf(got.from), Seat: seat}
			h.State, h.Record, h.Err = decodeHolding(got.body, got.err)
			holdings = append(holdings, h)
		}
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
	record, state, err := rd.node.replicas.record(rd.node.Map().Locate(slot).Group, slot)
	if err != nil {
		return nil, err
	}
	return record.Append(wire.AppendString(nil, string(state))), nil
}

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
//
// A replica answers for a decided slot without asking the others. So first every replica must have stored the
// conflict: one that then misses the settlement refuses the slot, and does not give a withdrawn decision. And every
// seat must have a voter. An empty disk stores the conflict too, but only its claim fences the disk that it stands in for.
// Nor may any other node still run a replica by an older map.
func (rd *RecordReader) Settle(ctx context.Context, slot string, keep func(paxos.Proposal) bool) (unconfirmed []string, err error) {
	var record paxos.Record
	var voters paxos.Seats
	layout := rd.node.Map()
	group := layout.Locate(slot).Group
	for _, got := range rd.askHolders(ctx, group, topicRecord, []byte(slot)) {
		if state, held, err := decodeHolding(got.body, got.err); err == nil {
			record = record.Merge(held)
			if seat, seated := layout.SeatOf(group, got.from); seated && state == Voting {
				voters = voters.With(seat)
			}
		}
	}
	decisions := record.Decisions()
	i := slices.IndexFunc(decisions, keep)
	if i < 0 {
		return nil, ErrNoConflict
	}
	if record.Conflicted() {
		if _, unaware := rd.tellHolders(ctx, slot, record); len(unaware) > 0 {
			return unaware, fmt.Errorf("%s did not confirm the conflict, and could go on giving a withdrawn decision; "+
				"start or reconnect every node of the slot, on an empty disk if its own is lost, or replace it, and in either case be sure that the old one has stopped; for one that is being removed, let the change end", strings.Join(unaware, ", "))
		}
		for i, seat := range layout.Groups[group] {
			if name := rd.nameOf(seat.Node); !voters.Has(paxos.Seat(i)) {
				return []string{name}, fmt.Errorf("%s does not vote yet, so an earlier disk in its seat could return and give a withdrawn decision; "+
					"let it catch up, as 'verdict status' shows, and settle again", name)
			}
		}
		if names := rd.awaitFormerHolders(ctx, layout, slot); len(names) > 0 {
			return names, fmt.Errorf("%s may hold the slot by another version of the map, and could go on giving a withdrawn decision; "+
				"start or reconnect every member, or remove or replace one that is lost, and be sure that it has stopped", strings.Join(names, ", "))
		}
	}
	// A settlement that is made already is sent again, so the call is safe to repeat.
	if record, _ = record.Settle(decisions[i]); record.Dispute == "" || record.Proposal != decisions[i] {
		return nil, ErrNoConflict
	}
	return rd.spreadSettlement(ctx, slot, record)
}

// awaitFormerHolders gives the nodes in reach time to follow the map. It names those that may still hold the slot by another.
func (rd *RecordReader) awaitFormerHolders(ctx context.Context, layout *topology.Map, slot string) (names []string) {
	began := time.Now()
	ids := rd.mayHoldByAnotherMap(ctx, layout, slot)
	for len(ids) > 0 && !slices.ContainsFunc(ids, func(id uint32) bool { return !rd.node.up(id) }) &&
		rd.node.Map() == layout && time.Since(began) < rpcTimeout && sleep(ctx, settlePoll) {
		ids = rd.mayHoldByAnotherMap(ctx, layout, slot)
	}
	for _, id := range ids {
		names = append(names, rd.node.describe(id))
	}
	return names
}

// mayHoldByAnotherMap returns the holders that have a later map, which may name more holders, and the other nodes
// that do not say that they have this map and no replica. A map does not tell who held a seat before. So once any seat
// of the group has moved, every member is asked, and every removed node that is connected.
func (rd *RecordReader) mayHoldByAnotherMap(ctx context.Context, layout *topology.Map, slot string) (ids []uint32) {
	n, group := rd.node, layout.Locate(slot).Group
	holders, others := rd.holders(group), []uint32{n.id}
	if slices.ContainsFunc(layout.Groups[group], func(seat topology.Seat) bool { return seat.Term > 0 }) {
		others = slices.Concat(others, n.otherMembers(), n.unmapped())
	}
	others = slices.DeleteFunc(others, func(id uint32) bool { return slices.Contains(holders, id) })
	reports := n.survey(ctx, slices.Concat(holders, others)...)
	for _, id := range holders {
		if rep, answered := reports[id]; !answered || rep.version > layout.Version {
			ids = append(ids, id)
		}
	}
	for _, got := range n.rpc.askEach(ctx, others, topicRecord, []byte(slot)) {
		rep, answered := reports[got.from]
		if vacated := got.err != nil && got.err.Error() == errNoReplica.Error(); !vacated || !answered || rep.version != layout.Version {
			ids = append(ids, got.from)
		}
	}
	return ids
}

func (rd *RecordReader) spreadSettlement(ctx context.Context, slot string, settled paxos.Record) (unconfirmed []string, err error) {
	confirmed, unconfirmed := rd.tellHolders(ctx, slot, settled)
	if confirmed.Len() < paxos.Majority(len(rd.node.Map().Groups[0])) {
		return unconfirmed, fmt.Errorf("the settlement may take effect, but is not yet on a majority: %v did not confirm it", unconfirmed)
	}
	return unconfirmed, nil
}

// tellHolders has a slot's replicas merge a disputed record. It returns the seats that have stored it, and the nodes that may not have.
func (rd *RecordReader) tellHolders(ctx context.Context, slot string, record paxos.Record) (confirmed paxos.Seats, unconfirmed []string) {
	layout := rd.node.Map()
	group := layout.Locate(slot).Group
	for _, got := range rd.askHolders(ctx, group, topicSettle, record.Append(wire.AppendString(nil, slot))) {
		if seat, seated := layout.SeatOf(group, got.from); got.err != nil {
			unconfirmed = append(unconfirmed, rd.nameOf(got.from))
		} else if seated {
			confirmed = confirmed.With(seat)
		}
	}
	return confirmed, unconfirmed
}

func (rd *RecordReader) askHolders(ctx context.Context, group uint32, topic string, question []byte) []rpcAnswer {
	return rd.node.rpc.askEach(ctx, rd.holders(group), topic, question)
}

func (rd *RecordReader) answerConflicts(question []byte) ([]byte, error) {
	return excerptOf(question, func(r Range, visit func(replica.Entry) bool) (replica.Attestation, error) {
		return replica.Attestation{}, rd.node.replicas.scanConflicts(r.Group, r.After, visit)
	})
}

func (rd *RecordReader) answerSettle(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	slot, record := r.Text(), paxos.ReadRecord(&r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return nil, rd.node.replicas.learn(rd.node.Map().Locate(slot).Group, slot, record)
}

// The rest of this file is the answering side, on this node's own replicas. All of it waits for the disk.

// record returns what the group's replica holds for a slot, and the replica's state. It returns errNoReplica only
// if the node has stored its map, so that a restart would not bring the replica back.
func (rs *Replicas) record(group uint32, slot string) (record paxos.Record, state ReplicaState, err error) {
	h := rs.host.Load()
	g := h.group(group)
	switch {
	case h == nil:
		return record, "", errors.New("its store is not open")
	case g == nil && h.storedVersion.Load() < rs.node.Map().Version:
		return record, "", errors.New("it has yet to store the map")
	case g == nil:
		return record, "", errNoReplica
	}
	look := func() {
		record, _ = g.replica.Record(slot)
		state = g.state()
	}
	if g.host.records.behind() || !g.withRecords(look, slot) {
		err = errors.New("it cannot read its disk")
	}
	return record, state, err
}

// scan is [store.Group.scan] on the disk of a replica that has caught up. The
// attestation is taken first, so the records include all that it speaks for.
func (rs *Replicas) scan(group uint32, prefix, after string, visit func(replica.Entry) bool) (replica.Attestation, error) {
	g := rs.group(group)
	if !g.enter() {
		return replica.Attestation{}, errNoReplica
	}
	saved, _ := g.disk.Saved()
	attestation, ok := g.replica.Attest(saved)
	g.mu.Unlock()
	if !ok {
		return attestation, errors.New("its replica has not caught up")
	}
	err := g.disk.Scan(prefix, after, visit)
	if rs.group(group) != g {
		return attestation, errNoReplica // and its records may have been discarded meanwhile
	}
	return attestation, err
}

// scanConflicts is [store.Group.scanConflicts], whether or not the replica has caught up.
func (rs *Replicas) scanConflicts(group uint32, after string, visit func(replica.Entry) bool) error {
	g := rs.group(group)
	if g == nil {
		return errNoReplica
	}
	return g.disk.ScanConflicts(after, visit)
}

// learn has the group's replica merge a disputed record, and returns once that is durable.
func (rs *Replicas) learn(group uint32, slot string, settled paxos.Record) error {
	g := rs.group(group)
	if g == nil || !g.withRecords(func() { g.replica.Learn(slot, settled) }, slot) {
		return errNoReplica
	}
	for began := time.Now(); time.Since(began) < Deadline; time.Sleep(busyTick) {
		g.host.flusher.Wake()
		if stored, err := g.disk.Record(slot); err != nil || stored.Merge(settled) == stored {
			return err
		}
	}
	return errors.New("its disk has not stored the settlement yet")
}
