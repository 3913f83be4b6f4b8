package search

import (
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
)

// This file turns the search's result into a proof for the verifier, learns from the proof's
// flaws which guesses were wrong, and turns a path of boxes into the steps of a plain run.

// audit hands the verifier what has been found, with every message that was set
// aside put back. It sets s.proof if that is whole and holds, and adds to
// s.mistakes if a guess was wrong.
func (s *merger) audit(whole bool) error {
	p, used := s.draft()
	var flaws []*proof.Flaw
	if whole {
		flaws = p.Check(s.ctx, s.opts.Workers)
	} else {
		flaws = p.CheckViews(s.ctx, s.opts.Workers, used)
	}
	local.Parallel(s.ctx, s.opts.Workers, 0, len(flaws), func() func(uint32) {
		return func(i uint32) { s.blame(p, flaws[i].Views) }
	})
	if whole && len(flaws) == 0 {
		s.blameMissedGoals(p, used)
	}
	// Every flaw must come from some guess: with all messages kept, the verifier has to agree.
	switch {
	case s.ctx.Err() != nil:
	case len(flaws) > 0 && len(s.mistakes) == 0:
		return fmt.Errorf("the verifier rejects the search's result, which is a bug in the checker: %w", flaws[0])
	case len(s.mistakes) == 0 && whole:
		s.proof = p
	}
	return nil
}

// blameMissedGoals looks for messages that were set aside and might lead to a goal for less
// than the search found it to cost. The verifier proves only safety, and would not notice.
func (s *merger) blameMissedGoals(p *proof.Proof, used []uint32) {
	missed := s.graph.System.NewReport("", s.reached, nil).Missed
	isMissed := func(goal costed) bool { return slices.Contains(missed, s.graph.Output(goal.output).Goal) }
	for _, id := range used {
		if slices.ContainsFunc(s.views.At(id).goals, isMissed) && s.distinctInputs(id, p.Views[id].Inbox) != nil {
			s.blame(p, []uint32{id})
		}
	}
}

// draft returns the search's result as a proof, and the views in expanded boxes.
func (s *merger) draft() (p *proof.Proof, used []uint32) {
	p = &proof.Proof{Graph: s.graph, Folded: s.uses(Fold), Views: make([]*proof.View, s.views.Len()),
		Boxes: &s.boxes.Rows, First: &s.first, Next: &s.next, Kinds: &s.kinds}
	s.spreadInboxes()
	include := func(id uint32) *proof.View {
		if v, c := s.views.At(id), s.baseOf(id); p.Views[id] == nil {
			p.Views[id] = &proof.View{Roots: c.roots, Spent: c.spent, Limit: c.limit, Inbox: c.full, Muted: v.silent}
		}
		return p.Views[id]
	}
	for id := range uint32(len(p.Views)) {
		for inner := range s.views.At(id).covers.All() {
			include(inner)
			drafted := include(id)
			at, _ := slices.BinarySearch(drafted.Covers, inner)
			drafted.Covers = slices.Insert(drafted.Covers, at, inner)
		}
		if !s.views.At(id).used.Load() {
			continue
		}
		used = append(used, id)
		drafted := include(id)
		for _, x := range s.views.At(id).exits {
			to := uint32(proof.Nowhere)
			if target := s.views.At(x.to); target.summary != nil {
				to = target.same
				include(to)
			}
			drafted.Exits = append(drafted.Exits, proof.Exit{Effect: x.effect, Spent: x.spent, To: to})
		}
	}
	return p, used
}

// blame finds the messages that were wrongly set aside in some flawed views, and adds them to s.mistakes. It
// takes the first of these that is not empty: those that behave unlike any kept message and are not noise; all
// that behave unlike any kept message; all that were set aside.
func (s *merger) blame(p *proof.Proof, views []uint32) {
	var aside, distinct, unexpected []guess
	accuse := func(id uint32) {
		c, behave := s.baseOf(id), s.distinctInputs(id, p.Views[id].Inbox)
		for in := range p.Views[id].Inbox.All() {
			message := guess{s.message(c.node, local.Input(in)), c.open}
			if s.wrong[message] && !slices.Contains(c.inbox, local.Input(in)) {
				message.open = false // it was set aside before the over-approximation began
			}
			if !s.wrong[message] {
				aside = append(aside, message)
				if behave.Has(in) {
					distinct = append(distinct, message)
				}
				if behave.Has(in) && !s.isNoise(message.output, c.open) {
					unexpected = append(unexpected, message)
				}
			}
		}
	}
	for _, id := range views {
		accuse(id)
	}
	for _, id := range views {
		for _, x := range p.Views[id].Exits {
			if x.To != proof.Nowhere && len(unexpected) == 0 {
				accuse(x.To)
			}
		}
	}
	for _, suspects := range [][]guess{unexpected, distinct, aside} {
		if len(suspects) > 0 {
			s.note(func() {
				for _, message := range suspects {
					s.mistakes[message] = true
				}
			})
			return
		}
	}
}

// distinctInputs returns the messages in full that were set aside in a view, and
// yet do something in one of its states that no message in its inbox does.
func (s *merger) distinctInputs(view uint32, full local.Bits) (distinct local.Bits) {
	w := s.newWalk(s.views.At(view))
	defer w.release()
	for _, p := range w.reached.Points {
		edges, _ := s.edges(p.State, full, p.Spent)
		for _, e := range edges {
			same := func(kept local.Edge) bool {
				return kept.To == e.To && kept.Effect == e.Effect && w.inbox.Has(uint32(kept.Input))
			}
			if full.Has(uint32(e.Input)) && !distinct.Has(uint32(e.Input)) && !slices.ContainsFunc(edges, same) {
				distinct.Add(uint32(e.Input))
			}
		}
	}
	return distinct
}

// parents returns, for each box but the first, the earliest one that leads to it.
// It is worked out only when it is needed, which saves the search a column.
func (s *merger) parents() []uint32 {
	parents := make([]uint32, s.boxes.Len())
	for id := uint32(s.expanded.Load()); id > 0; {
		id--
		at := *s.first.At(id)
		for range s.moves(id) {
			parents[*s.next.At(at)] = id
			at++
		}
	}
	return parents
}

// moveBetween returns the move from one box to another.
func (s *merger) moveBetween(from, to uint32) move {
	at := *s.first.At(from)
	for m := range s.moves(from) {
		if *s.next.At(at) == to {
			return m
		}
		at++
	}
	panic("check: a box is not a successor of its parent")
}

// legsTo returns the exits that lead from the start to the end of a move.
func (s *merger) legsTo(last move) (legs []leg) {
	moves := []move{last}
	for parents := s.parents(); last.box != 0; {
		last = s.moveBetween(parents[last.box], last.box)
		moves = append(moves, last)
	}
	e := s.newExpander()
	e.legs = &legs
	e.start()
	for _, m := range slices.Backward(moves) {
		_ = e.take(m) // the violation at the last move is already known
	}
	return legs
}

// unfold returns the steps of a run from the start that ends with the given move.
//
// It goes backwards, because only a node's next exit says in which of its roots
// it has to be. Each node takes its silent steps just before its own next exit.
func (s *merger) unfold(last move) (steps []check.Step) {
	needed := map[int]local.Point{}
	for _, l := range slices.Backward(s.legsTo(last)) {
		target := s.baseOf(l.exit.to)
		to, ok := needed[target.node]
		if !ok {
			to = target.roots[0]
		}
		w := s.newWalk(s.views.At(l.view))
		ways := w.stepsWith(l.exit.effect).all
		i := slices.IndexFunc(ways, func(way walkStep) bool { return way.to == to })
		for way := ways[i].walkInput; way.from >= 0; way = w.ways[way.from] {
			steps = append(steps, s.graph.StepOf(target.node, way.input))
			needed[target.node] = w.reached.Points[way.from]
		}
		w.release()
	}
	slices.Reverse(steps)
	return steps
}

// mostInFlight runs the real handlers, with no cache, to one of the deepest boxes,
// delivers everything once more, and counts the messages that are then deliverable.
func (s *merger) mostInFlight() (int, error) {
	run, last := s.graph.System.Start(), uint32(s.boxes.Len()-1)
	var steps []check.Step
	if last > 0 {
		steps = s.unfold(s.moveBetween(s.parents()[last], last))
	}
	for _, step := range steps {
		if _, err := run.Do(step); err != nil {
			return 0, fmt.Errorf("%w: a run that the search found safe does not repeat: %v", check.ErrNondeterministic, err)
		}
	}
	most := len(run.InFlight())
	for _, step := range run.InFlight() {
		if _, err := run.Do(step); err != nil && !errors.Is(err, check.ErrNotEnabled) {
			return 0, fmt.Errorf("%w: a run breaks a promise, though the search found all safe: %v", check.ErrNondeterministic, err)
		}
	}
	return max(most, len(run.InFlight())), nil
}
