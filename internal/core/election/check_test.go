package election

import (
	"testing"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestNoScheduleBreaksAPromiseOfAnElection(t *testing.T) {
	type budgets = map[string]int
	for _, s := range []*check.System{
		system("rivals", budgets{"tick": 2, "rival": 1}, "campaign 1 at 1", "campaign 2 at 2"),
		system("repeats", budgets{"tick": 3, "rival": 1, "retry": 1}, "campaign 1 at 2", "campaign 2 at 3", "deposed"),
		system("renewals", budgets{"tick": 2, "retry": 1, "renew": 1, "look": 1}, "renew 1 at 1", "renew 1 at 2", "not held"),
		system("forgetting", budgets{"tick": 2, "renew": 1, "look": 2, "forget": 1}, "not held", "deposed"),
		system("resigning", budgets{"tick": 2, "rival": 1, "retry": 1, "resign": 1}, "campaign 2 at 3", "not held"),
		system("seal", budgets{"tick": 2, "renew": 1, "look": 2, "forget": 1, "seal": 1}, "not held", "cannot tell", "deposed", "renew 1 at 1"),
	} {
		t.Run(s.Name, func(t *testing.T) {
			if s.Name != "rivals" { // the smallest
				heavy.SkipSearch(t)
			}
			t.Parallel()
			t.Log(checktest.Safe(t, s))
		})
	}
}

func TestTheSearchFindsEachPlantedBug(t *testing.T) {
	heavy.SkipSearch(t)
	const early, revived = "while its holder leads", "held again"
	for _, bug := range [][5]string{
		{"a campaign does not beat", "n.Beat(silence.Range{First: c.number + 1, Last: c.number + 1})", "error(nil)", "rivals", early},
		{"a campaign does not wait for silence", "err != nil || c.Held() {\n\t\t\treturn err", "err != nil {\n\t\t\treturn err", "rivals", early},
		{"a repeated campaign only beats", "c.Won, err = c.amend(n, false);", "c.Won = true;", "repeats", early},
		{"a copy takes another's entry for its own", "e.Attempt = c.Attempt", "", "repeats", early},
		{"a renewal, whose attempt is 0, beats only the head", "Last: c.number + 1})\n}", "Last: c.number + map[bool]uint64{false: 1}[c.Attempt == \"0\"]})\n}", "renewals", early},
		{"the end of a term is not stored", "return c.amend(n, true)", "return true, nil", "forgetting", revived},
		{"a sealed election tells of an end that it cannot store", "return c.amend(n, true)", "ended, err := c.amend(n, true)\nif err == ErrSealed {\nreturn true, nil\n}\nreturn ended, err", "seal", revived},
		{"a seal stops a late renewal", "err == ErrSealed {\n\t\tc.left", "false {\n\t\tc.left", "seal", "stops a renewal"},
		{"an ended term is confirmed", "} else if !c.Held() {\n\t\treturn true, ErrDeposed", "} else if false {\n\t\treturn true, ErrDeposed", "resigning", "follows"},
	} {
		t.Run(bug[0], func(t *testing.T) {
			t.Parallel()
			heavy.Plant(t, "election.go", bug[1], bug[2], "TestNoSchedule/"+bug[3], bug[4])
		})
	}
}
