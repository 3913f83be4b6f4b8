package once

import (
	"testing"

	"github.com/verdict-project/verdict/check/checktest"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

var (
	paying, idle, dying = plan{end: Result, digest: mine}, plan{end: Release, digest: mine}, plan{digest: mine}
	takingOver          = plan{end: Failure, takeOver: true, digest: mine}
)

var scenarios = []scenario{{
	name:    "rivals",
	callers: []plan{paying, paying, {end: Result, digest: other}},
	budgets: map[string]int{"retry": 1},
	goals:   []string{"told result", "told claim", "mismatch"},
}, {
	name:    "takeovers",
	callers: []plan{paying, takingOver, takingOver},
	budgets: map[string]int{"retry": 1},
	goals:   []string{"told result", "told failure", "run 3"},
}, {
	name:    "releases",
	callers: []plan{idle, paying},
	budgets: map[string]int{"retry": 1, "leave": 1, "early": 1},
	goals:   []string{"told release", "withdrawn", "run 2"},
}, {
	name:    "withdrawals",
	callers: []plan{dying, takingOver, paying},
	budgets: map[string]int{"leave": 1, "early": 1},
	goals:   []string{"withdrawn", "run 2"},
}, {
	name:    "waiter",
	callers: []plan{idle, {end: Result, digest: mine, waits: true}},
	budgets: map[string]int{"leave": 1, "early": 1},
	goals:   []string{"withdrawn", "void claim", "run 2"},
}, {
	name:    "superseded",
	callers: []plan{paying, {end: Release, takeOver: true, digest: mine}},
	budgets: map[string]int{"retry": 1},
	goals:   []string{"void claim", "run 2"},
}, {
	name:    "late-claim",
	callers: []plan{paying, {end: Result, digest: other}},
	budgets: map[string]int{"leave": 1, "retry": 1},
	goals:   []string{"mismatch", "run 2"},
}, {
	name:    "withdrawn-takeover",
	callers: []plan{paying, takingOver},
	budgets: map[string]int{"leave": 1, "retry": 1},
	goals:   []string{"a result passes a takeover"},
}, {
	name:    "released-takeover",
	callers: []plan{idle, takingOver},
	budgets: map[string]int{"leave": 1, "retry": 1},
	goals:   []string{"a release passes a takeover"},
}, {
	name:    "silence",
	callers: []plan{{end: Result, digest: mine, lives: "beating"}, {end: Result, digest: mine, lives: "young"}, {end: Result, digest: mine, takeOver: true, waits: true}},
	goals:   []string{"told claim", "told result"},
}, {
	name:    "leaving-at-a-seal",
	callers: []plan{paying, paying},
	budgets: map[string]int{"leave": 1, "seal": 2},
	goals:   []string{"sealed", "withdrawn"},
}, {
	name:    "seal",
	callers: []plan{dying, {end: Release, takeOver: true, digest: mine}, paying},
	budgets: map[string]int{"seal": 2},
	goals:   []string{"sealed", "unfinished"},
}, {
	name:    "upgrade",
	callers: []plan{paying, takingOver},
	old:     true,
	budgets: map[string]int{"leave": 1, "early": 1},
	goals:   []string{"an old client's result", "run 2", "told claim"},
}, {
	name:    "restore",
	before:  map[int]Record{1: {Kind: Release, Digest: mine, Fence: 1}, 17: {Kind: Result, Digest: mine, Fence: 3}},
	callers: []plan{paying, takingOver},
	goals:   []string{"told result"},
}, {
	name:    "import",
	before:  map[int]Record{0: {Kind: Claim, Digest: mine, Fence: 1, Body: Owner{}.of("caller0")}, 2: {Kind: Result, Digest: mine, Fence: 2}},
	callers: []plan{{end: Failure, digest: mine, ends: true}, paying},
	budgets: map[string]int{"retry": 1},
	goals:   []string{"told result"},
}, {
	name:    "stranger",
	callers: []plan{paying, {end: Failure, digest: mine, ends: true}},
	goals:   []string{"told result", "no run"},
}}

func TestNoScheduleBreaksAPromiseOfOnce(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			if s.name != "rivals" && s.name != "restore" { // the smallest
				heavy.SkipSearch(t)
			}
			t.Parallel()
			t.Log(checktest.Safe(t, s.system()))
		})
	}
}

func TestTheSearchFindsEachPlantedBug(t *testing.T) {
	heavy.SkipSearch(t)
	for _, bug := range [][6]string{
		{"any claim passes for the call's own", "log.go", " && c.Last.Owner().Call == c.ID", "", "rivals", "two runs have"},
		{"the request is not compared", "log.go", `c.Digest != "" && r.Digest != c.Digest`, "false", "rivals", "another request"},
		{"everybody takes over", "call.go", "!c.owns() && !takeOver()", "!c.owns() && c.Last.Fence > 1", "rivals", "is no takeover"},
		{"an end that lost counts as recorded", "call.go", "found == (chain.Slot{State: chain.Decided, Value: end.Encode()})", "found.State == chain.Decided", "takeovers", "called recorded"},
		{"a takeover keeps the fencing number", "call.go", "c.Last.Fence + 1,", "max(c.Last.Fence, 1),", "takeovers", "two runs have"},
		{"a late copy claims after its call's release", "log.go", "c.owns() || r.Body", "r.Body", "releases", "after it has let go"},
		{"a slot that was read early is taken for a gap", "log.go", "n > max(c.Next, beyond)", "n < beyond", "releases", "once.require"},
		{"a withdrawal stores nothing beside another's run", "withdrawal.go", "err != nil || c.Last.Kind.IsFinal() {", "err != nil || c.Last.Kind != \"\" && !c.owns() {", "waiter", "is not stored"},
		{"a begin does not read its withdrawal", "call.go", "case !c.cleared:", "case false:", "waiter", "after its withdrawal"},
		{"a begin does not read it again after a wait", "request.go", "c.early, c.cleared = nil, false;", "c.cleared = false;", "waiter", "after its withdrawal"},
		{"no claim is void", "withdrawal.go", "err == nil && found.State == chain.Decided, err", "false, err", "waiter", "stranded"},
		{"every claim is void", "withdrawal.go", "err == nil && found.State == chain.Decided, err", "err == nil, err", "rivals", "is no takeover"},
		{"a takeover is void", "withdrawal.go", "c.Last.Kind != Claim || c.takeover ||", "c.Last.Kind != Claim ||", "withdrawals", "is no takeover"},
		{"a takeover is released", "withdrawal.go", "c.owns() && !c.takeover", "c.owns()", "withdrawals", "is no takeover"},
		{"another's claim is released", "withdrawal.go", "c.owns() && !c.takeover", "c.Last.Kind == Claim && !c.takeover", "withdrawals", "is no takeover"},
		{"a run that was taken over is not withdrawn", "request.go", "c.Next > r.Claim+1", "false", "superseded", "stranded"},
		{"a late claim binds the name", "withdrawal.go", "err = c.noteUnclaimed(s)", "", "late-claim", "a late claim binds"},
		{"every void claim is late", "withdrawal.go", "unclaimed.State == chain.Decided", "unclaimed.State != chain.Gone", "late-claim", "told of a mismatch"},
		{"an end stops at a withdrawn takeover", "withdrawal.go", "stored.Value != withdrawn", "stored.Value != superseded", "withdrawn-takeover", "keeps a run from ending"},
		{"an end passes any takeover", "withdrawal.go", "stored.Value != withdrawn", "stored.Value == superseded", "withdrawn-takeover", "follows"},
		{"a release passes a takeover, and its call is not withdrawn", "withdrawal.go", "_, err = s.Propose(withdrawalSlot(c.Name, c.ID), superseded)", "", "released-takeover", "after it has let go"},
		{"an end fills a gap", "call.go", "followed = found.State == chain.Decided", "", "import", "callers are told"},
		{"anybody may end a run", "call.go", "} else if !c.owns() {", "} else if c.Last.Kind != Claim {", "stranger", "another's run"},
		{"beats do not count", "request.go", `owner.Heartbeat != "" &&`, "false &&", "silence", "was not silent"},
		{"a claim's age does not count", "request.go", "j.Left = max(j.Left, young)", "", "silence", "was not silent"},
		{"any sealed slot seals the name", "log.go", "c.sealed || n == c.Next", "true", "seal", "is called"},
		{"the last release speaks for all runs", "log.go", "case c.released < c.Last.Fence:", "case false:", "seal", "called sealed"},
		{"a search ends a slot too soon", "log.go", "n+1 == c.Next+Lookahead", "n+2 == c.Next+Lookahead", "restore", "once.require"},
	} {
		t.Run(bug[0], func(t *testing.T) {
			t.Parallel()
			heavy.Plant(t, bug[1], bug[2], bug[3], "TestNoSchedule/^"+bug[4]+"$", bug[5])
		})
	}
}

func TestAClaimReadsTheSameInBothReleases(t *testing.T) {
	owner := Owner{Who: "me [x] at home", Call: "c", Heartbeat: "h.1", Lease: 300, Claimed: "noon", Sent: "noon"}
	for body, want := range map[string]Owner{
		owner.of("c"): owner,
		"me [c 0 ] at noon for 999999999 ms from noon": {Who: "me", Call: "c", Claimed: "noon", Sent: "noon"},
		"me [c 0 h.1] at noon for 300 ms from one":     {Who: "me [c 0 h.1]", Lease: 300, Claimed: "noon", Sent: "one"},
		"me at noon":  {Who: "me", Claimed: "noon", Sent: "noon"},
		"me at a bar": {Who: "me at a bar"},
		"me":          {Who: "me"},
	} {
		if got := (Record{Kind: Claim, Body: body}).Owner(); got != want {
			t.Errorf("%q gives %#v", body, got)
		}
	}
}
