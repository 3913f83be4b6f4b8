package moves_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

func founded() moves.Group { return moves.Group{{Node: 1}, {Node: 2}, {Node: 3}} }

// after takes each step in a version of its own, from 10 on.
func after(t *testing.T, steps ...moves.Step) moves.Group {
	t.Helper()
	g := founded()
	for i, step := range steps {
		next, ok := g.Take(step, uint32(10+i))
		if !ok {
			t.Fatalf("%+v refuses %+v", g, step)
		}
		g = next
	}
	return g
}

func step(kind moves.Kind, seat paxos.Seat, node uint32) moves.Step {
	return moves.Step{Kind: kind, Seat: seat, Node: node}
}

func always(uint32) bool { return true }

func TestOnlyAGrantLetsALearnerClaimAndOnlyAFinishLetsTheOldCopyGo(t *testing.T) {
	steps := []moves.Step{step(moves.Enrol, 0, 4), step(moves.Grant, 0, 4), step(moves.Finish, 0, 4)}
	for taken := 1; taken <= len(steps); taken++ {
		g, finished := after(t, steps[:taken]...), taken == len(steps)
		cfg, runs := g.Replica(4)
		if !runs || cfg.Term != 10 || cfg.Learner != (taken == 1) || (cfg.Holders[0].Holder == 4) != finished || g.MayDiscard(4, always) {
			t.Errorf("after %v the new node runs %+v", steps[:taken], cfg)
		}
		if _, runs := g.Replica(1); runs == finished || g.MayDiscard(1, always) != finished {
			t.Errorf("after %v the old holder runs: %v", steps[:taken], runs)
		}
		if g.MayDiscard(1, func(holder uint32) bool { return holder != 2 }) {
			t.Error("the old copy may go while a holder lacks a full one")
		}
	}
}

func TestTheStepsThatAreDue(t *testing.T) {
	type stages = map[uint32]moves.Stage
	type steps = []moves.Step
	enrolled := steps{step(moves.Enrol, 0, 4), step(moves.Enrol, 1, 5)}
	granted := append(slices.Clone(enrolled), step(moves.Grant, 0, 4))
	onwards, back := append(slices.Clone(granted), step(moves.Enrol, 0, 6)), append(slices.Clone(granted), step(moves.Enrol, 0, 1))
	for name, test := range map[string]struct {
		taken  steps
		stages stages
		due    steps
	}{
		"a learner that copies waits":         {enrolled, stages{4: moves.Copying}, nil},
		"one that is away holds up no other":  {enrolled, stages{5: moves.Learned}, steps{step(moves.Grant, 1, 5)}},
		"one seat at a time":                  {enrolled, stages{4: moves.Learned, 5: moves.Learned}, steps{step(moves.Grant, 0, 4)}},
		"the next waits for the finish":       {granted, stages{2: moves.Voting, 4: moves.Copying, 5: moves.Learned}, nil},
		"unless the finish waits for it":      {granted, stages{3: moves.Voting, 4: moves.Copying, 5: moves.Learned}, steps{step(moves.Rescue, 1, 5)}},
		"a needed vote waits for a dead one":  {granted, stages{2: moves.Voting, 3: moves.Voting, 5: moves.Learned}, nil},
		"and comes with it":                   {granted, stages{4: moves.Voting, 5: moves.Learned}, steps{step(moves.Finish, 0, 4), step(moves.Grant, 1, 5)}},
		"a new holder at work is not skipped": {onwards, stages{4: moves.Copying, 6: moves.Learned}, nil},
		"one that is away is":                 {onwards, stages{6: moves.Learned}, steps{step(moves.Grant, 0, 6)}},
		"an old holder keeps a vote in need":  {back, stages{1: moves.Copying, 2: moves.Voting}, nil},
		"unless the new holder is stalled":    {back, stages{1: moves.Voting, 3: moves.Voting, 4: moves.Unclaimed}, steps{step(moves.Grant, 0, 1)}},
		"which one that may claim is not":     {back, stages{1: moves.Voting, 2: moves.Voting, 3: moves.Voting, 4: moves.Unclaimed}, nil},
		"nor one that may have claimed":       {back, stages{1: moves.Voting, 3: moves.Voting, 4: moves.Copying}, nil},
		"and starts afresh beside a majority": {back, stages{1: moves.Copying, 2: moves.Voting, 3: moves.Voting}, steps{step(moves.Grant, 0, 1)}},
	} {
		g := after(t, test.taken...)
		due := g.Due(func(of moves.Tenure) moves.Stage {
			if !slices.Contains(g.Witnesses(), of.Node) {
				t.Errorf("%s: node %d is no witness, so nobody has asked it", name, of.Node)
			}
			return test.stages[of.Node]
		})
		if !slices.Equal(due, test.due) {
			t.Errorf("%s: got %v, want %v", name, due, test.due)
		}
	}
}

func TestANewHolderThatIsAwayHoldsUpNoOtherSeat(t *testing.T) {
	g := moves.Group{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4, Learner: moves.Tenure{Node: 7, Term: 3}}, {Node: 6, Term: 1, From: 5}}
	for _, replaced := range []moves.Stage{moves.Away, moves.Voting} {
		for newHolder, want := range map[moves.Stage][]moves.Step{moves.Away: {step(moves.Rescue, 3, 7)}, moves.Copying: nil, moves.Unclaimed: nil} {
			stages := map[uint32]moves.Stage{1: moves.Voting, 2: moves.Voting, 3: moves.Voting, 4: replaced, 6: newHolder, 7: moves.Learned}
			if due := g.Due(func(of moves.Tenure) moves.Stage { return stages[of.Node] }); !slices.Equal(due, want) {
				t.Errorf("at the stages %v: got %v, want %v", stages, due, want)
			}
		}
	}
}

func TestNoRunOfStepsGivesATermTwiceOrMovesTwoSeatsAtOnce(t *testing.T) {
	random, g, grants := rand.New(rand.NewPCG(1, 0)), founded(), 0
	for i := range uint32(100_000) {
		drawn := step(moves.Kind(random.IntN(4)), paxos.Seat(random.IntN(4)), random.Uint32N(8))
		r := wire.NewReader(drawn.Append(nil))
		next, _ := g.Take(moves.ReadStep(&r), 1+i/50)
		var nodes []uint32
		moving := 0
		for seat, s := range next {
			if was := g[seat].Holder(); s.Holder() != was {
				if grants++; s.Term <= was.Term || drawn != step(moves.Grant, paxos.Seat(seat), s.Node) {
					t.Fatalf("%+v took %+v to %+v", drawn, g, next)
				}
			}
			if s.Moving() {
				moving++
			}
			for _, replica := range s.Replicas() {
				nodes = append(nodes, replica.Node)
			}
		}
		if slices.Sort(nodes); moving > 1 || len(slices.Compact(nodes)) < len(nodes) {
			t.Fatalf("%+v took %+v to %+v", drawn, g, next)
		}
		g = next
	}
	if grants < 100 {
		t.Errorf("only %d seats were granted", grants)
	}
}
