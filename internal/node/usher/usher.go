// Package usher lets rival claims go one at a time. Rivals that put their intents at once each get some of the names, and must then make
// each other yield, which takes more flushes than a call has time for. So a claim first asks one node, the usher, which notes in memory
// who is at work on which names.
//
// It is only advice. If the usher is slow, down or of an older release, or if there are two, claims go on without it, and package claim
// keeps them right.
//
//   - usher.go: a claim's questions
//   - floor.go: what the usher notes
package usher

import (
	"context"
	"hash/fnv"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Waits have a topic of their own, so that they keep no claim from entering.
const topicEnter, topicWait, topicLeave = "claim enters", "claim waits", "claim leaves"

const (
	// patience is the most that a claim without rivals loses to an usher that has just failed.
	patience = 250 * time.Millisecond
	// A node is passed over if it is late by lateBy, or its round trip is longer than tooFar.
	lateBy, tooFar = 100 * time.Millisecond, 150 * time.Millisecond
)

// Usher is one node's part: it asks for its own claims, and answers whoever takes it for the usher.
type Usher struct {
	mesh   *mesh.Mesh
	layout func() *topology.Map
	floor  floor
}

// New returns an Usher, which answers other nodes from now on.
func New(m *mesh.Mesh, layout func() *topology.Map) *Usher {
	u := &Usher{mesh: m, layout: layout}
	m.RPC.Handle(topicEnter, u.answerEnter)
	m.RPC.Handle(topicWait, aboutClaim(func(claim uint64) { u.floor.wait(m.Ctx, claim) }))
	m.RPC.Handle(topicLeave, aboutClaim(u.floor.leave))
	return u
}

// answerEnter takes the hashes of a claim's id and names. It answers with that of a claim which is ahead and the index of a
// name that both have, or with nothing.
func (u *Usher) answerEnter(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	claim, names := r.Word(), make([]uint64, max(len(question)/8-1, 0))
	for i := range names {
		names[i] = r.Word()
	}
	if err := r.Finish(); err != nil {
		return nil, err
	} else if ahead, shared, must := u.floor.enter(claim, names, time.Now()); must {
		return wire.AppendUint(wire.AppendWord(nil, ahead), uint64(shared)), nil
	}
	return nil, nil
}

func aboutClaim(act func(claim uint64)) mesh.RPCHandler {
	return func(question []byte) ([]byte, error) {
		r := wire.NewReader(question)
		claim := r.Word()
		err := r.Finish()
		if err == nil {
			act(claim)
		}
		return nil, err
	}
}

// find returns the first node of the control group that seems well and near. Failing that, a node at least orders its own claims.
func (u *Usher) find() uint32 {
	for _, seat := range u.layout().Groups[topology.ControlGroup] {
		if seat.Node == u.mesh.ID || !u.isLate(seat.Node) && u.mesh.Links.RoundTrip(seat.Node) <= tooFar {
			return seat.Node
		}
	}
	return u.mesh.ID
}

func (u *Usher) isLate(node uint32) bool {
	return node != u.mesh.ID && u.mesh.Links.Suspects(node, lateBy)
}

// A Visit is one call's dealings with the usher.
type Visit struct {
	usher *Usher
	ctx   context.Context
	rest  func()
	leave func() // set once it has entered
}

// Visit returns a visit that leaves when the context ends, if not before. It calls rest before it waits.
func (u *Usher) Visit(ctx context.Context, rest func()) *Visit {
	return &Visit{usher: u, ctx: ctx, rest: rest}
}

// Queue notes that a claim is at work on the names, unless another is at work on one of them. It then waits for that one, and returns
// the index of that name.
func (v *Visit) Queue(id string, names []string) (shared int, waited bool) {
	if v.leave != nil {
		return 0, false
	}
	u, at := v.usher, v.usher.find()
	question := wire.AppendWord(make([]byte, 0, 8+8*len(names)), hashOf(id))
	for _, name := range names {
		question = wire.AppendWord(question, hashOf(name))
	}
	ask := func(topic string, question []byte, limit time.Duration) []byte {
		answer, _ := u.mesh.RPC.AskWhile(v.ctx, at, topic, question, func(waited time.Duration) bool { return waited < limit && !u.isLate(at) })
		return answer
	}
	answer := wire.NewReader(ask(topicEnter, question, patience))
	if ahead, shared := answer.Word(), answer.UpTo(uint64(len(names)-1)); answer.Finish() == nil {
		v.rest()
		ask(topicWait, wire.AppendWord(nil, ahead), stay)
		return int(shared), true
	}
	v.leave = sync.OnceFunc(func() { u.tellLeave(at, hashOf(id)) })
	context.AfterFunc(v.ctx, v.leave)
	return 0, false
}

// Leave lets the claims go on that wait for this one.
func (v *Visit) Leave() {
	if v.leave != nil {
		v.leave()
	}
}

func (u *Usher) tellLeave(at uint32, claim uint64) {
	if at == u.mesh.ID {
		u.floor.leave(claim)
		return
	}
	out := u.mesh.Outbox.Begin()
	defer out.End()
	u.mesh.RPC.Tell(out, at, topicLeave, wire.AppendWord(nil, claim))
}

func hashOf(text string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return hash.Sum64()
}
