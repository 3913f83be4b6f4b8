package replica_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestTwoDecisionsNeverMeetQuietly(t *testing.T) {
	other := paxos.Decision(paxos.Proposal{Key: "key of two", Value: "two"})
	for name, meet := range map[string]func(*group){
		"in a page":    func(g *group) { g.command("pull", []string{"a", "e"}) },
		"in a message": func(g *group) { g.command("read", []string{"d"}) }, // which both a and e answer
	} {
		t.Run(name, func(t *testing.T) {
			g, all := formGroup(t), strings.Split(names, "")
			g.command("propose", []string{"a", "one"})
			g.command("run", []string{"a", "b", "c"})
			g.command("drop", nil)
			g.members[4].disk.records[slot] = other

			meet(g)
			g.command("run", all)
			g.transcript.Reset()
			for _, name := range all {
				g.command("restart", []string{name})
				g.command("read", []string{name})
				g.command("propose", []string{name, "one"})
			}
			if got := g.transcript.String(); strings.Count(got, "answers conflict\n") != 2*len(all) {
				t.Errorf("not every request met the conflict:\n%s", got)
			}
		})
	}
}
