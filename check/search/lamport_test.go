package search_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/search"
)

// tlcStates is what TLC counts for Lamport's specification of Paxos with three
// acceptors, two values and two ballots.
const tlcStates = 3921

// A state of the specification is the set of messages sent: each acceptor's
// variables follow from that. So the monitor here holds the set, and the test
// counts how many different ones it is ever brought to.
func TestLamportsPaxosHasAsManyStatesAsTLCCounts(t *testing.T) {
	skipUnlessHeavy(t)
	plain := method{name: "plain"}
	// An over-approximation shows the monitor more than can happen, which would be counted too.
	exact := method{name: "merge", run: func(ctx context.Context, sys *check.System) (check.Report, error) {
		return search.Merge(ctx, sys, search.Options{Without: search.Approximation})
	}}
	stateless := method{name: "dpor", run: func(ctx context.Context, sys *check.System) (check.Report, error) {
		return search.Stateless(ctx, sys, search.Options{Without: search.Outlooks})
	}}
	for _, s := range []method{stateless, exact, plain} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			var sets sync.Map
			sys := lamport(func(set messageSet) { sets.Store(set, true) })
			if s.run != nil {
				s.mustPass(t, sys, nil)
			} else if testing.Short() {
				t.Skip("slow")
			} else {
				plainSearch(sys, 1e6)
			}
			count := 1 // the empty set
			for range sets.Range {
				count++
			}
			if count != tlcStates {
				t.Errorf("counted %d states, want %d", count, tlcStates)
			}
		})
	}
}

// With over-approximation the count may be higher, but no state of the specification may be missing.
func TestOverApproximationHidesNoStateOfLamportsPaxos(t *testing.T) {
	t.Parallel()
	visited := func(method search.Method, without search.Reductions) *sync.Map {
		sets := new(sync.Map)
		report, err := method(t.Context(), lamport(func(set messageSet) { sets.Store(set, true) }), search.Options{Without: without})
		if err != nil || report.Outcome != check.Safe {
			t.Fatal(report, err)
		}
		return sets
	}
	exact := visited(search.Merge, search.Approximation)
	for name, approximate := range map[string]*sync.Map{"over-approximation": visited(search.Merge, 0), "outlooks": visited(search.Stateless, 0)} {
		for set := range exact.Range {
			if _, ok := approximate.Load(set); !ok {
				t.Fatalf("with %s the monitor never sees %x", name, set)
			}
		}
	}
}

const acceptors = 3

func lamport(visit func(set messageSet)) *check.System {
	return &check.System{
		Name:  "Lamport's Paxos",
		Nodes: []string{"a1", "a2", "a3", "leader0", "leader1"},
		NewNode: func(id int) check.Node {
			if id < acceptors {
				return &acceptor{id: id, maxBal: -1, vote: vote{ballot: -1}}
			}
			return &leader{ballot: id - acceptors}
		},
		NewMonitor: func() check.Monitor { return &sentSet{visit: visit} },
	}
}

type vote struct {
	ballot int
	value  string
}

type paxosMessage struct {
	phase            string
	acceptor, ballot int
	vote             vote
}

type acceptor struct {
	id, maxBal int
	vote       vote
}

func (*acceptor) Actions() []check.Action { return nil }
func (*acceptor) Act(*check.Env, string)  {}

func (n *acceptor) Receive(env *check.Env, from int, message any) {
	switch m := message.(paxosMessage); {
	case m.phase == "1a" && m.ballot > n.maxBal:
		n.maxBal = m.ballot
		reply := paxosMessage{"1b", n.id, m.ballot, n.vote}
		env.Send(from, reply)
		env.Observe(reply)
	case m.phase == "2a" && m.ballot >= n.maxBal && m.vote != n.vote:
		n.maxBal, n.vote = m.ballot, m.vote
		env.Observe(paxosMessage{"2b", n.id, m.ballot, m.vote})
	}
}

// leader runs one ballot. It keeps only the promises of one quorum, which loses
// nothing, since it can be handed those of any quorum first.
type leader struct {
	ballot   int
	phase    string
	promised []int
	highest  vote
}

func (n *leader) Actions() []check.Action {
	switch {
	case n.phase == "":
		return []check.Action{{Name: "prepare"}}
	case len(n.promised) <= acceptors/2:
		return nil
	case n.highest.ballot >= 0:
		return []check.Action{{Name: n.highest.value}}
	}
	return []check.Action{{Name: "v1"}, {Name: "v2"}}
}

func (n *leader) Act(env *check.Env, action string) {
	m := paxosMessage{phase: "1a", ballot: n.ballot}
	if action != "prepare" {
		m.phase, m.vote = "2a", vote{n.ballot, action}
	}
	*n = leader{ballot: n.ballot, phase: m.phase, highest: vote{ballot: -1}}
	for to := range acceptors {
		env.Send(to, m)
	}
	env.Observe(m)
}

func (n *leader) Receive(_ *check.Env, from int, message any) {
	if n.phase != "1a" || len(n.promised) > acceptors/2 || slices.Contains(n.promised, from) {
		return
	}
	if n.promised = append(n.promised, from); len(n.promised) > acceptors/2 {
		n.promised = make([]int, len(n.promised)) // who they were no longer matters
	}
	if reported := message.(paxosMessage).vote; reported.ballot > n.highest.ballot {
		n.highest = reported
	}
}

// messageSet has a bit for each message: a word for each phase, and in it a place
// for each acceptor, ballot and vote.
type messageSet [4]uint64

var (
	phases = []string{"1a", "1b", "2a", "2b"}
	votes  = []vote{{}, {ballot: -1}, {0, "v1"}, {0, "v2"}, {1, "v1"}, {1, "v2"}}
)

type sentSet struct {
	sent  messageSet
	visit func(messageSet) `check:"-"`
}

func (s *sentSet) Observe(_ int, event any) error {
	m := event.(paxosMessage)
	vote := slices.Index(votes, m.vote)
	if vote < 0 {
		return fmt.Errorf("%v is no message of the specification", m)
	}
	s.sent[slices.Index(phases, m.phase)] |= 1 << ((2*m.acceptor+m.ballot)*len(votes) + vote)
	s.visit(s.sent)
	return nil
}
