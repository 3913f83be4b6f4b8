package judge

import (
	"time"

	"github.com/verdict-project/verdict/audit/record"
	"github.com/verdict-project/verdict/audit/timeline"
)

// judgeRequest applies the rules that concern one request, and what its node owed it.
func (r *Report) judgeRequest(e *record.Entry) {
	r.expect(Sent, e, e.Status != record.Unsent)
	if e.Status == record.Unsent {
		return
	}
	r.expect(WellFormed, e, wellFormed(e))
	if e.Op == record.Ready {
		r.judgeReady(e)
		return
	}
	r.judgeGuess(e)
	// A refusal, a 429 or a broken connection is no answer. Only the recorder's own giving up too soon is excused.
	if since, ok := r.faults.Served(e.Node, e.Start, e.End, e.Wait); ok {
		if deadline := since + e.Wait + timeline.Answer; e.Status != record.TimedOut || e.End > deadline || since == e.Start {
			r.expect(Progress, e, e.Status.Answers() && e.End <= deadline)
		}
	}
	if e.Node != record.AnyNode && r.faults.Steady(e.Node, e.Start) && r.faults.Steady(e.Node, e.Start+e.Wait) {
		r.expect(Prompt, e, (e.Status.Answers() || e.Status.Refuses()) && e.End <= e.Start+e.Wait+timeline.Answer)
	}
}

func wellFormed(e *record.Entry) bool {
	switch e.Status {
	case record.Won:
		return e.Op == record.Propose
	case record.Undecided:
		return e.Op == record.Read && e.End-e.Start >= e.Wait-e.Wait/100 // two clocks may run at slightly different rates
	}
	return e.Status == record.Decided || e.Status.Refuses() || e.Status == record.Broken || e.Status == record.TimedOut
}

// judgeGuess applies to a node that could not ask a majority. It cannot know that
// a slot is undecided, nor of a decision first proposed after it last heard from one.
func (r *Report) judgeGuess(e *record.Entry) {
	if e.Status == record.Broken || e.Status == record.TimedOut {
		return
	}
	unheard, deaf := r.faults.Apart(e.Node, e.Start, e.End)
	if !unheard && !deaf {
		return
	}
	guessed := e.Status == record.Undecided
	if s := r.slots[e.Slot]; e.Status.Tells() && s.opened != nil {
		_, guessed = r.faults.Apart(e.Node, min(s.opened.Start, e.Start), e.End)
	}
	r.expect(NoGuess, e, !guessed)
}

// noticing is how long a node may take to find that it is in a minority. It is what a request may take to find that.
const noticing time.Duration = timeline.Answer

func (r *Report) judgeReady(e *record.Entry) {
	if r.faults.Voting(e.Node, e.Start) {
		r.expect(ReadyIsTrue, e, e.Status == record.Decided)
	} else if _, deaf := r.faults.Apart(e.Node, e.Start-noticing, e.End); deaf && r.faults.Steady(e.Node, e.Start) {
		r.expect(ReadyIsTrue, e, e.Status != record.Decided)
	}
}
