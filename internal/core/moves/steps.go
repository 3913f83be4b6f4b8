package moves

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Kind is what a Step does. The numbers are stored.
type Kind uint8

// The steps of a move: see the package's comment.
const (
	Enrol Kind = iota
	Drop
	Grant
	Finish
	Rescue
)

func (k Kind) String() string { return [...]string{"enrol", "drop", "grant", "finish", "rescue"}[k] }

// Step changes one seat. Node is the learner or the new holder.
type Step struct {
	Kind Kind
	Seat paxos.Seat
	Node uint32
}

// Append appends the step's encoding to b.
func (s Step) Append(b []byte) []byte {
	return wire.AppendUint(append(b, byte(s.Kind), byte(s.Seat)), uint64(s.Node))
}

// ReadStep decodes what Step.Append wrote.
func ReadStep(r *wire.Reader) Step {
	return Step{Kind(r.UpTo(uint64(Rescue))), paxos.ReadSeat(r), r.Uint32()}
}

// Take returns the group after a step that is part of the given version of the map, or false if the rules forbid it.
func (g Group) Take(step Step, version uint32) (Group, bool) {
	if int(step.Seat) >= len(g) || step.Node == 0 || !g.allows(step, version) {
		return g, false
	}
	next := slices.Clone(g)
	switch s := &next[step.Seat]; step.Kind {
	case Enrol:
		s.Learner = Tenure{step.Node, version}
	case Drop:
		s.Learner = Tenure{}
	case Grant, Rescue:
		old, skipped := s.Incumbent(), Tenure{}
		if s.Moving() {
			skipped = s.Holder()
		}
		*s = Seat{Node: s.Learner.Node, Term: s.Learner.Term, From: old.Node, FromTerm: old.Term, Skipped: skipped}
	case Finish:
		*s = Seat{Node: s.Node, Term: s.Term, Learner: s.Learner}
	}
	return next, true
}

func (g Group) allows(step Step, version uint32) bool {
	switch s := g[step.Seat]; step.Kind {
	case Enrol:
		seat, named := g.SeatOf(step.Node)
		return s.Learner.Node == 0 && step.Node != s.Node && version > s.Term && (!named || seat == step.Seat)
	case Drop, Rescue:
		return step.Node == s.Learner.Node
	case Grant:
		return step.Node == s.Learner.Node && (s.Moving() || !slices.ContainsFunc(g, Seat.Moving))
	case Finish:
		return step.Node == s.Node && s.Moving()
	}
	return false
}

// Stage is how far a replica has come.
type Stage uint8

const (
	// Away is the stage of a node that does not answer, or has no disk to vote with.
	Away Stage = iota
	// Copying is that of any other replica that does not vote, or has yet to start.
	Copying
	// Unclaimed is that of a learner or a new holder that runs, and has neither learned nor claimed the seat.
	Unclaimed
	// Learned is that of a learner that has copied a majority without its seat, which can therefore spare its vote.
	Learned
	// Voting is that of a replica that votes, and would after a crash.
	Voting
)

// StageOf returns the stage of a replica, given the header that is now on its disk.
func StageOf(r *replica.Replica, saved replica.Header) Stage {
	if _, durable := r.Attest(saved); durable {
		return Voting
	}
	if r.Learned() {
		return Learned
	}
	if h := r.Header(); r.Inheriting() && h.Epoch[h.Seat].Term < h.Term {
		return Unclaimed
	}
	return Copying
}

// Witnesses returns the nodes for whose stages Due asks.
func (g Group) Witnesses() (nodes []uint32) {
	all := slices.ContainsFunc(g, Seat.Moving) && slices.ContainsFunc(g, func(s Seat) bool { return s.Learner.Node != 0 })
	for _, s := range g {
		if s.Moving() || all {
			nodes = append(nodes, s.Node)
		}
		if s.Learner.Node != 0 {
			nodes = append(nodes, s.Learner.Node)
		}
	}
	return nodes
}

// Due returns the steps that the replicas' stages call for, in order. A stage may be old: a replica that
// has voted in a term has finished for good, and a grant that comes too early costs only time.
func (g Group) Due(stage func(Tenure) Stage) (steps []Step) {
	try := func(step Step) {
		if next, ok := g.Take(step, 0); ok {
			g, steps = next, append(steps, step)
		}
	}
	for i, s := range g {
		if s.Moving() && stage(s.Holder()) == Voting {
			try(Step{Finish, paxos.Seat(i), s.Node})
		}
	}
	unfinished := slices.ContainsFunc(g, Seat.Moving)
	for i, s := range g {
		if g.stalled(i, stage) {
			try(Step{Grant, paxos.Seat(i), s.From})
			continue
		}
		// A new holder that is at work is left to finish. If it were skipped after its claim, nobody could inherit the seat.
		if s.Learner.Node == 0 || !g.ready(i, stage) || s.Moving() && stage(s.Holder()) != Away {
			continue
		}
		if try(Step{Grant, paxos.Seat(i), s.Learner.Node}); unfinished && g.waitsInVain(i, stage) {
			try(Step{Rescue, paxos.Seat(i), s.Learner.Node})
		}
	}
	return steps
}

// waitsInVain reports whether a seat's turn would not come, though the group can spare the seat's vote. Either the move
// under way needs that seat, whose holder is away, or the new holders that it waits for are away themselves.
func (g Group) waitsInVain(seat int, stage func(Tenure) Stage) bool {
	if !g.votesWithout(seat, stage) {
		return stage(g[seat].Holder()) == Away
	}
	return !slices.ContainsFunc(g, func(s Seat) bool { return s.Moving() && stage(s.Holder()) != Away })
}

// stalled reports whether a seat is to go back to its old holder, which still votes, from a new holder that cannot copy a majority.
func (g Group) stalled(seat int, stage func(Tenure) Stage) bool {
	s := g[seat]
	return s.Moving() && s.Learner.Node == s.From && stage(s.Holder()) == Unclaimed && stage(s.Incumbent()) == Voting && !g.votesWithout(seat, stage)
}

// ready reports whether a seat's learner would soon vote, if it were granted the seat.
func (g Group) ready(seat int, stage func(Tenure) Stage) bool {
	if !g[seat].Returning() {
		return stage(g[seat].Learner) == Learned
	}
	return g.votesWithout(seat, stage) && stage(g[seat].Learner) != Away
}

// votesWithout reports whether the holders that vote are a majority, without one seat.
func (g Group) votesWithout(seat int, stage func(Tenure) Stage) bool {
	voters := 0
	for i, s := range g {
		if i != seat && stage(s.Holder()) == Voting {
			voters++
		}
	}
	return voters >= paxos.Majority(len(g))
}
