package host

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// The checker's proofs suppose that a replica always sees the last record that it wrote. Here the
// steps of look-ups and flushes, which run on goroutines of their own, are taken in any order.
func TestInAnyOrderOfReadsAndFlushesAReplicaSeesWhatItLastWrote(t *testing.T) {
	g := loneReplica(t, pebblefs.NewMem())
	overtaken := 0
	for seed := range uint64(300) {
		s := &shuffle{t: t, g: g, seed: seed, chance: rand.New(rand.NewPCG(seed, 0)), written: map[string]paxos.Record{}}
		s.run()
		overtaken += s.overtaken
	}
	if overtaken == 0 {
		t.Error("no read of the disk was out of date by the time of its event, so nothing was shown")
	}
	if g.memory.pins.Len() > 0 {
		t.Errorf("%d records are kept in memory for ever", g.memory.pins.Len())
	}
}

// shuffle is one order of steps, on two slots of its own.
type shuffle struct {
	t      *testing.T
	g      *group
	seed   uint64
	chance *rand.Rand

	pending   [][]func() // the steps that are left to each look-up, and to the flush
	flushing  bool
	written   map[string]paxos.Record
	overtaken int
}

func (s *shuffle) run() {
	for events := 12; events > 0 || len(s.pending) > 0; {
		switch draw := s.chance.IntN(len(s.pending) + 2); {
		case draw < len(s.pending):
			step := s.pending[draw][0]
			if s.pending[draw] = s.pending[draw][1:]; len(s.pending[draw]) == 0 {
				s.pending = slices.Delete(s.pending, draw, draw+1)
			}
			step()
		case draw == len(s.pending) && events > 0:
			events--
			s.beginEvent(fmt.Sprint(s.seed, "/", s.chance.IntN(2)))
		case !s.flushing:
			s.beginFlush()
		}
	}
}

func (s *shuffle) beginEvent(slot string) {
	if s.g.inMemory(slot) && s.chance.IntN(2) == 0 {
		s.event(slot)
		return
	}
	l := s.g.lookUp(func(*mesh.Batch) { s.event(slot) }, slot)
	s.pending = append(s.pending, []func(){l.Read, func() {
		if len(l.cold) > 0 && l.cold[0].record != s.written[slot] {
			s.overtaken++
		}
		s.inTurn(l.Finish)
	}})
}

// event looks at the slot's record, and may vote at a higher ballot.
func (s *shuffle) event(slot string) {
	want := s.written[slot]
	if got, ok := s.g.replica.Record(slot); !ok || got != want {
		s.t.Fatalf("seed %d: the replica sees a vote at %v (in memory: %t), but last voted at %v", s.seed, got.Promised, ok, want.Promised)
	}
	if s.chance.IntN(3) > 0 {
		value := strings.Repeat("v", 1+2000*s.chance.IntN(2))
		s.written[slot], _ = want.Accept(paxos.Ballot{Round: want.Promised.Round + 1}, paxos.Proposal{Key: "key", Value: value})
		s.g.merge(slot, s.written[slot])
		s.inTurn(func(out *mesh.Batch) { s.g.apply(out) })
	}
}

func (s *shuffle) beginFlush() {
	f := s.g.host.flusher
	groups, updates, _ := f.collect()
	if len(updates) == 0 {
		return
	}
	s.flushing = true
	s.pending = append(s.pending, []func(){
		func() {
			if err := f.commit(s.t.Context(), groups, updates); err != nil {
				s.t.Fatal(err)
			}
			if s.chance.IntN(2) == 0 {
				forgetRecords(s.t, s.g)
			}
		},
		func() { f.release(groups); s.flushing = false },
	})
}

func (s *shuffle) inTurn(f func(*mesh.Batch)) {
	out := s.g.node.Outbox.Begin()
	defer out.End()
	f(out)
}
