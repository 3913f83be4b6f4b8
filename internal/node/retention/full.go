package retention

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

const topicLend = "lend"

// lend lets every node whose disk is full write for a while, so that it can take part in a retirement.
func (k *Coordinator) lend(loan store.Loan) {
	go k.mesh.RPC.AskEach(k.mesh.Ctx, append(k.maps.OtherMembers(), k.mesh.ID), topicLend, encode(loan))
}

func (k *Coordinator) answerLend(loan store.Loan) (nothing, error) {
	k.replicas.Lend(loan)
	return nothing{}, nil
}

const (
	topicRetired = "retired markers"
	// fullPoll is how often a full node looks for retirements that it has missed.
	fullPoll = 10 * time.Second
)

// held yields the flushed markers of each of this node's replicas, with its group.
func (k *Coordinator) held(yield func(uint32, *seal.Markers) bool) {
	for group := range uint32(len(k.maps.Map().Groups)) {
		if markers, err := k.replicas.Markers(group); err == nil && !yield(group, markers) {
			return
		}
	}
}

type retiredQuestion struct {
	Group  uint32
	Digest []byte // of what the asker's replica has retired
}

// answerRetired returns the encoded markers of the retirements that the asker may lack.
func (k *Coordinator) answerRetired(q retiredQuestion) ([]byte, error) {
	markers, _ := k.replicas.Markers(q.Group) // without a replica it has none
	return k.replicas.MarkerSets().Append(nil, markers.Retired().Beyond(seal.Digest(q.Digest))), nil
}

// catchUpWhileFull fetches the retirements whose loan this node has missed, as when it was away. A full node takes in no
// page, so it would otherwise never hear of the markers that free its disk.
func (k *Coordinator) catchUpWhileFull(ctx context.Context) {
	for sleep.For(ctx, fullPoll) {
		if !k.replicas.Full() || k.maps.CannotAsk() != nil || k.maps.Map().Level < topology.StrictLevel {
			continue
		}
		silent := map[uint32]bool{}
		for group, own := range k.held {
			missed, loan := k.missed(ctx, group, own.Retired(), silent).List(), store.LoanToRule
			for _, m := range missed {
				if !m.Span.IsDated() {
					loan = store.LoanToOrder
				}
			}
			if len(missed) > 0 {
				k.replicas.Lend(loan)
				k.replicas.Retire(group, missed)
			}
		}
	}
}

// missed returns what a group's other holders have retired beyond some markers. It asks no silent node a second time.
func (k *Coordinator) missed(ctx context.Context, group uint32, own *seal.Markers, silent map[uint32]bool) *seal.Markers {
	all := own
	for _, id := range k.slots.Holders(group) {
		if id == k.mesh.ID || silent[id] {
			continue
		}
		encoded, err := ask[[]byte](ctx, k, id, topicRetired, retiredQuestion{group, []byte(own.Digest())}, mesh.RPCTimeout)
		r := wire.NewReader(encoded)
		if theirs, unfetched := k.replicas.MarkerSets().Read(ctx, &r, id, own); unfetched == nil && r.Finish() == nil {
			all = all.Merge(theirs)
		}
		silent[id] = err != nil
	}
	return all.Since(own)
}

// decodeMarkers returns none if they cannot be read.
func decodeMarkers(encoded []byte) *seal.Markers {
	r := wire.NewReader(encoded)
	if markers := seal.ReadMarkers(&r); r.Finish() == nil {
		return markers
	}
	return nil
}
