package merge

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/table"
)

// audit hands the verifier what has been found, with every message that was set
// aside put back. It sets s.proof if that is whole and holds, and adds to
// s.mistakes if a guess was wrong.
func (s *search) audit(whole bool) error {
	p, used := s.draft()
	var flaws []*proof.Flaw
	if whole {
		flaws = p.Check(s.ctx, s.opts.Workers)
	} else {
		flaws = p.CheckViews(s.ctx, s.opts.Workers, used)
	}
	table.Parallel(s.ctx, s.opts.Workers, 0, len(flaws), func() func(uint32) {
		return func(i uint32) { s.blame(p, flaws[i].Views) }
	})
	if whole && len(flaws) == 0 {
		s.blameMissedGoals(p, used)
	}
	// Any flaw must have someone to blame: with all messages kept, nothing is guessed.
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
// than the search found it to cost. The verifier does not care for how much a goal is reached.
func (s *search) blameMissedGoals(p *proof.Proof, used []uint32) {
	missed := s.graph.System.NewReport("", s.reached, nil).Missed
	isMissed := func(goal costed) bool { return slices.Contains(missed, s.graph.Output(goal.output).Goal) }
	for _, id := range used {
		if slices.ContainsFunc(s.views.At(id).goals, isMissed) && s.distinctInputs(id, p.Views[id].Inbox) != nil {
			s.blame(p, []uint32{id})
		}
	}
}

// draft returns the search's result as a proof, and the views in expanded boxes.
func (s *search) draft() (p *proof.Proof, used []uint32) {
	p = &proof.Proof{Graph: s.graph, Folded: s.uses(Fold), Views: make([]*proof.View, s.views.Len()),
		Boxes: &s.boxes.Rows, First: &s.first, Next: &s.next, Kinds: &s.kinds}
	s.spreadInboxes()
	include := func(id uint32) *proof.View {
		if v, c := s.views.At(id), s.coreOf(id); p.Views[id] == nil {
			p.Views[id] = &proof.View{Roots: c.roots, Spent: c.spent, Limit: c.limit, Inbox: c.full, Muted: v.heard}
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

// blame notes the messages whose absence may have made some views wrong. It takes
// the narrowest kind of suspect of which there is any.
func (s *search) blame(p *proof.Proof, views []uint32) {
	var aside, distinct, unexpected []guess
	accuse := func(id uint32) {
		c, behave := s.coreOf(id), s.distinctInputs(id, p.Views[id].Inbox)
		for in := range p.Views[id].Inbox.All() {
			message := guess{s.message(c.node, local.Input(in)), c.open}
			if s.wrong[message] && !slices.Contains(c.inbox, local.Input(in)) {
				message.open = false // it was set aside before the seal began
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
func (s *search) distinctInputs(view uint32, full table.Bits) (distinct table.Bits) {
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
