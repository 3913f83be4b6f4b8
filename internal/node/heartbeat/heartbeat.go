// Package heartbeat tells for how long the holder of something has been silent.
//
// A client has one heartbeat, however much it holds. It gives each thing a number, and each beat lists the numbers that it
// still holds. The nodes of one group keep the beats in memory, so a beat writes nothing.
//
// A beat is answered once a majority of those nodes has it, and a silence counts only if a majority reports it. A node that has
// restarted, has joined the group, or has forgotten a heartbeat for lack of room, counts from then. So those make a silence seem shorter.
// Even so, a silence is no proof of anything. It may choose when to propose a takeover, and no more.
package heartbeat

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const topicBeat, topicSilence = "heartbeat", "silence"

var errNoMajority = errors.New("too few of the nodes that keep this heartbeat answer")

// Keeper is one node's part in all heartbeats.
type Keeper struct {
	mesh   *mesh.Mesh
	layout func() *topology.Map
	memory memory
	seats  seats
}

// New returns a Keeper, which answers other nodes from now on.
func New(m *mesh.Mesh, layout func() *topology.Map) *Keeper {
	k := &Keeper{mesh: m, layout: layout, memory: memory{since: time.Now(), room: maxBytes}}
	m.RPC.Handle(topicBeat, k.receiveBeat)
	m.RPC.Handle(topicSilence, k.answerSilence)
	return k
}

// Run notes when the node joins a group, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	for k.seats.follow(k.layout(), k.mesh.ID, time.Now()); sleep.For(ctx, time.Second); {
		k.seats.follow(k.layout(), k.mesh.ID, time.Now())
	}
}

// Beat says that the client with a heartbeat still holds some numbers.
func (k *Keeper) Beat(ctx context.Context, id string, held stream.Numbers) error {
	question := wire.AppendUint(wire.AppendString(nil, id), uint64(len(held)))
	for _, r := range held {
		question = wire.AppendUint(wire.AppendUint(question, r.First), r.Last)
	}
	answers := 0
	return k.ask(ctx, id, topicBeat, question, func(_ []byte, majority int) bool {
		answers++
		return answers == majority
	})
}

func (k *Keeper) receiveBeat(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	id, held := r.Text(), make(stream.Numbers, r.Count())
	for i := range held {
		held[i] = stream.NumberRange{First: r.Uint(), Last: r.Uint()}
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	k.memory.note(id, held, time.Now())
	return nil, nil
}

// Silence is how long a number has been in no beat.
type Silence struct {
	// AtLeast is what a majority reports.
	AtLeast time.Duration
	// LastBeat is the latest one that is remembered, if any is.
	LastBeat time.Time
}

// SilenceOf asks until a majority agrees on whether a number's silence has reached a limit.
func (k *Keeper) SilenceOf(ctx context.Context, id string, number uint64, limit time.Duration) (s Silence, _ error) {
	var reports []time.Duration
	var reached int
	err := k.ask(ctx, id, topicSilence, wire.AppendUint(wire.AppendString(nil, id), number), func(answer []byte, majority int) bool {
		r := wire.NewReader(answer)
		silence, heard := time.Duration(r.Uint()), r.Bool()
		if at := time.Now().Add(-silence); heard && at.After(s.LastBeat) {
			s.LastBeat = at
		}
		if reports = append(reports, silence); silence >= limit {
			reached++
		}
		if slices.Sort(reports); len(reports) >= majority {
			s.AtLeast = reports[len(reports)-majority]
		}
		return max(reached, len(reports)-reached) == majority
	})
	return s, err
}

func (k *Keeper) answerSilence(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	id, layout := r.Text(), k.layout()
	at, heard := k.memory.lastHeard(id, r.Uint())
	k.seats.follow(layout, k.mesh.ID, time.Now())
	if joined := k.seats.heldSince(layout.GroupOf(id), time.Now()); joined.After(at) {
		at, heard = joined, false
	}
	return wire.AppendBool(wire.AppendUint(nil, uint64(time.Since(at))), heard), r.Finish()
}

// ask puts a question to all nodes that keep a heartbeat, and gives their answers to enough until that returns true.
func (k *Keeper) ask(ctx context.Context, id, topic string, question []byte, enough func(answer []byte, majority int) bool) error {
	layout := k.layout()
	seats := layout.Groups[layout.GroupOf(id)]
	answers := make(chan mesh.Response, len(seats))
	for _, seat := range seats {
		go func() { // it outlasts the call, so that the slower nodes hear a beat too
			body, err := k.mesh.RPC.Ask(k.mesh.Ctx, seat.Node, topic, question)
			answers <- mesh.Response{Body: body, Err: err}
		}()
	}
	for range seats {
		select {
		case got := <-answers:
			if got.Err == nil && enough(got.Body, paxos.Majority(len(seats))) {
				return nil
			}
		case <-ctx.Done():
			return errNoMajority
		}
	}
	return errNoMajority
}
