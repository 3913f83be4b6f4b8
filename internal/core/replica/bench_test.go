package replica_test

import (
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// BenchmarkHomeBallot is the work of five replicas and their codec for one decision, with all of it in the cache.
func BenchmarkHomeBallot(b *testing.B) {
	g := formGroup(b)
	var shorthands [len(names)]replica.Shorthand
	type sent struct {
		from, to replica.NodeID
		bytes    []byte
	}
	var inFlight []sent
	var bytes []byte
	won := 0
	collect := func(i int) {
		r := g.members[i].Replica
		effects := r.Effects()
		won += len(effects.Answers)
		for n := range effects.Messages {
			m, start := &effects.Messages[n], len(bytes)
			bytes = shorthands[i].Append(bytes, m)
			for to := range m.Recipients {
				inFlight = append(inFlight, sent{m.From, to, bytes[start:]})
			}
		}
	}
	deliver := func() {
		for n := 0; n < len(inFlight); n++ {
			s := inFlight[n]
			m, in := replica.Message{From: s.from, To: s.to}, wire.NewSharingReader(s.bytes, string(s.bytes))
			if err := shorthands[s.to-1].Decode(&m, &in); err != nil {
				b.Fatal(err)
			}
			g.members[s.to-1].Receive(&m)
			collect(int(s.to - 1))
		}
		inFlight, bytes = inFlight[:0], bytes[:0]
	}
	flush := func() {
		for i := range names {
			m := &g.members[i]
			m.disk.write(m.BeginFlush())
			m.EndFlush()
			collect(i)
		}
	}
	for i := range names {
		shorthands[i] = replica.NewShorthand(g.members[i].Replica)
	}
	for b.Loop() {
		g.requests++
		g.members[0].Propose(g.requests, slot, paxos.Proposal{Key: "key-of-twenty-two-byte", Value: "worker-1234.example.net"})
		collect(0)
		deliver()
		flush()
		deliver()
		flush()
		for i := range names {
			clear(g.members[i].disk.records)
		}
	}
	if won != b.N {
		b.Errorf("%d of %d proposals were answered", won, b.N)
	}
}
