package server_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
)

const (
	aToken, otherToken = "0123456789abcdef", "fedcba9876543210"
	emptyRequest       = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

func (m *member) begin(target string) answer {
	m.t.Helper()
	return m.ask(head("POST", "/v1/once/"+target))
}

func (m *member) look(target string) answer { m.t.Helper(); return m.get("/v1/once/" + target) }

func (m *member) end(target, body string) answer {
	m.t.Helper()
	return m.ask(put("/v1/once/"+target, body))
}

func (m *member) beat(id, numbers string) answer {
	m.t.Helper()
	return m.ask(head("POST", "/v1/heartbeats/"+id, fmt.Sprint("Content-Length: ", len(numbers))) + numbers)
}

// stands checks the answer about a run.
func (a answer) stands(status int, state string, fence int) answer {
	a.t.Helper()
	var run struct {
		State string
		Fence int
	}
	if err := json.Unmarshal([]byte(a.body), &run); err != nil || a.StatusCode != status || run.State != state || run.Fence != fence {
		a.t.Errorf("got %d %.300s, want %d and run %d %s", a.StatusCode, a.body, status, fence, state)
	}
	return a
}

func TestARunMayBeBegunRepeatedAndEndedAtAnyNode(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.look("pay").isProblem(404, "undecided")
	a.begin("pay?owner=me&token="+aToken).is(201, `{"state":"claimed","fence":1,"run":"0.`+aToken+"\"}\n")
	b.begin("pay?token="+aToken).stands(201, "claimed", 1)
	c.begin("pay").stands(202, "in progress", 1).has(`"owner":"me at 20`)
	c.begin("pay?fingerprint="+strings.Repeat("0", 64)).isProblem(422, "mismatch")
	waiting := c.dial().send(head("POST", "/v1/once/pay?wait=60s"))
	b.end("pay?run=0."+otherToken, "stolen").isProblem(409, "no-such-run")
	b.end("pay?run=1."+aToken, "misplaced").isProblem(409, "no-such-run")
	for _, m := range []*member{b, c} {
		m.end("pay?run=0."+aToken, "\xff").is(201, `{"state":"succeeded","fence":1}`+"\n")
	}
	const replay = `{"state":"succeeded","fence":1,"value_base64":"/w=="}` + "\n"
	waiting.receive().is(200, replay)
	a.end("pay?as=failure&run=0."+aToken, "second thoughts").is(200, replay)
	a.begin("pay?token="+aToken).is(200, replay)
	a.look("pay?fingerprint="+emptyRequest).is(200, replay)
}

func TestNoCopyOfARequestClaimsAfterItsCallHasLetGo(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	withdraw := func(name string) { a.ask(head("DELETE", "/v1/once/"+name+"?token="+aToken)).is(204, "") }
	for name, before := range map[string]func(){
		"claimed":  func() { a.begin("claimed?token=" + aToken) },
		"released": func() { a.begin("released?token=" + aToken); a.end("released?as=release&run=0."+aToken, "") },
	} {
		before()
		withdraw(name)
		b.begin(name+"?token="+aToken).stands(200, "released", 1)
		b.begin(name).stands(201, "claimed", 2)
		withdraw(name)
		b.look(name).stands(202, "in progress", 2)
	}
	a.begin("taken")
	a.begin("taken?take_over=1&token="+aToken).stands(201, "claimed", 2)
	withdraw("taken")
	b.begin("taken").stands(202, "in progress", 2)
}

func (m *member) withdraw(name, token string) answer {
	m.t.Helper()
	return m.ask(head("DELETE", "/v1/once/"+name+"?token="+token))
}

func TestAWithdrawalBindsNoRequestAndARepeatStoresNothing(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	request := "fingerprint=" + strings.Repeat("1", 64)
	a.begin("arrived?token="+aToken+"&"+request).stands(201, "claimed", 1)
	for _, m := range []*member{a, b, a} {
		m.withdraw("arrived", aToken).is(204, "")
		m.withdraw("unsent", aToken).is(204, "")
		m.withdraw("unsent", aToken+"&fingerprint="+emptyRequest).is(204, "")
	}
	if stored := a.get("/v1/decisions?prefix=unsent/"); strings.Count(stored.body, `"slot"`) != 2 { // the withdrawal, and that it has found no claim
		t.Errorf("the withdrawals have stored %s", stored.body)
	}
	b.begin("unsent?token="+aToken).isProblem(409, "no-such-run")
	b.look("unsent").isProblem(404, "undecided")
	b.begin("unsent?"+request).stands(201, "claimed", 1)
	a.withdraw("unsent", aToken).is(204, "")
	b.look("unsent").stands(202, "in progress", 1)
	b.begin("arrived?"+request).stands(201, "claimed", 2)
}

func TestATokenThatIsWithdrawnBesideAnothersRunNeverWins(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	name := strings.Repeat("n", 480)
	a.begin(name+"?token="+otherToken).stands(201, "claimed", 1)
	waiting := b.dial().send(head("POST", "/v1/once/"+name+"?wait=60s&token="+aToken))
	c.withdraw(name, aToken).is(204, "")
	c.begin(name+"?take_over=1&token="+aToken).stands(202, "in progress", 1)
	a.end(name+"?as=release&run=0."+otherToken, "").stands(201, "released", 1)
	waiting.receive().stands(200, "released", 1)
	b.begin(name+"?token="+aToken).stands(200, "released", 1)
	b.begin(name).stands(201, "claimed", 2)
}

// The claim is copied from another name, as if its proposal had been on its way during the withdrawal.
func TestAClaimThatWinsAfterItsWithdrawalIsVoid(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.begin("model?token=" + aToken)
	a.withdraw("pay", aToken).is(204, "")
	a.propose("pay/once/0", a.read("model/once/0").body)
	b.look("pay").stands(200, "released", 1)
	b.begin("pay?token="+aToken).stands(200, "released", 1)
	b.begin("pay").stands(201, "claimed", 2)
}

// An export may lack the takeover between a claim and a later run's result.
// In the next two tests a claim is copied from another name, as if its proposal had been on its way during the withdrawal.

func TestAClaimThatArrivesAfterItsWithdrawalBindsNoRequest(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	another := "?fingerprint=" + strings.Repeat("1", 64)
	a.begin("model?token=" + aToken)
	a.withdraw("pay", aToken).is(204, "")
	a.propose("pay/once/0", a.read("model/once/0").body)
	b.begin("pay"+another).stands(201, "claimed", 2)
	a.begin("pay?fingerprint="+emptyRequest).isProblem(422, "mismatch")

	b.begin("model"+another).isProblem(422, "mismatch") // which is final, since this claim has come first
	a.withdraw("model", aToken).is(204, "")
	b.begin("model"+another).isProblem(422, "mismatch")
}

func TestARunCanEndAfterATakeoverThatIsWithdrawn(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.begin("model?token=" + otherToken)
	a.begin("model?take_over=1&token="+aToken).stands(201, "claimed", 2)
	for _, name := range []string{"pay", "idle"} {
		a.begin(name+"?token="+otherToken).stands(201, "claimed", 1)
		a.withdraw(name, aToken).is(204, "")
		a.propose(name+"/once/1", a.read("model/once/1").body)
		b.begin(name).stands(202, "in progress", 2)
	}
	for _, m := range []*member{a, b} {
		m.end("pay?run=0."+otherToken, "paid").stands(201, "succeeded", 1)
		m.begin("pay?take_over=2").stands(200, "succeeded", 1)
		m.end("idle?as=release&run=0."+otherToken, "").stands(201, "released", 2)
	}
	a.begin("idle?token="+otherToken).stands(200, "released", 2)
	b.begin("idle").stands(201, "claimed", 3)
	b.end("model?run=0."+otherToken, "paid").stands(202, "in progress", 2)
}

func TestAnEndDoesNotFillTheGapBeforeAResult(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.begin("model?token=" + aToken)
	a.propose("pay/once/0", a.read("model/once/0").body)
	a.propose("pay/once/2", "once/2 result "+emptyRequest+" 2\npaid")
	a.end("pay?as=failure&run=0."+aToken, "declined").stands(200, "succeeded", 2)
	b.look("pay").stands(200, "succeeded", 2)
}

func TestNoNodeLooksAheadForTheEndOfARunThatBeganInItsCluster(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.begin("pay?token="+aToken).stands(201, "claimed", 1)
	a.propose("pay/once/9", "this stands for a slot whose group has stopped")
	for _, m := range []*member{a, b, c} { // so that none remembers the claim's announcement
		m.stop()
		m.start()
		m.awaitReady(200)
	}
	eventually(t, "the result is recorded", func() bool { return b.end("pay?run=0."+aToken, "paid").StatusCode == 201 })
	b.look("pay").stands(200, "succeeded", 1)
}

func TestATakeoverByNumberWithoutAFingerprintInheritsTheRequest(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	request := "?fingerprint=" + strings.Repeat("1", 64)
	a.begin("pay"+request).stands(201, "claimed", 1)
	b.begin("pay?take_over=1&fingerprint="+emptyRequest).isProblem(422, "mismatch")
	b.begin("pay?take_over=1").stands(201, "claimed", 2)
	a.begin("pay"+request).stands(202, "in progress", 2)
}

func TestALateCopyDoesNotClaimForARunThatWasTakenOver(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.begin("pay?token=" + aToken)
	a.begin("pay?take_over=1&token=" + otherToken)
	a.end("pay?run=0."+aToken, "paid").stands(202, "in progress", 2)
	a.end("pay?as=release&run=1."+otherToken, "").stands(201, "released", 2)
	b.begin("pay?token="+aToken).stands(200, "released", 2)
}

// A node's time of day reaches the others only as the time that its claim states. Here that jumps between one claim and the next.
func TestNoTakeoverDependsOnTheClockOfTheNodeThatClaimed(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	for i, skew := range []time.Duration{-2 * time.Hour, 10 * time.Minute, -24 * 365 * time.Hour, 2 * time.Hour} {
		stated := time.Now().Add(skew).UTC().Format(time.RFC3339)
		for lease, name := range map[int]string{3_600_000: fmt.Sprint("live", i), 200: fmt.Sprint("dead", i)} {
			a.propose(name+"/once/0", fmt.Sprintf("once/2 claim %s 1\nw [call %d %s.1] at %s for 999999999 ms from %[4]s", emptyRequest, lease, aToken, stated))
		}
		a.propose(fmt.Sprint("unleased", i, "/once/0"), "once/2 claim "+emptyRequest+" 1\nw at "+stated)
		b.begin(fmt.Sprint("live", i, "?take_over_after=1s")).stands(202, "in progress", 1)
		b.begin(fmt.Sprint("unleased", i, "?take_over_after=1h")).stands(202, "in progress", 1)
		began := time.Now()
		if b.begin(fmt.Sprint("dead", i, "?take_over_after=200ms&wait=60s")).stands(201, "claimed", 2); time.Since(began) < 200*time.Millisecond {
			t.Errorf("with a skew of %v, a claim was taken over after %v", skew, time.Since(began))
		}
	}
}

func TestTheFirstRivalNeedNotWaitForAnOwnerThatHasLongBeenSilent(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.begin("pay?lease=100ms&heartbeat=" + aToken + ".1")
	a.look("other").isProblem(404, "undecided") // which follows the word of the claim on each link
	time.Sleep(time.Second)
	b.begin("pay?take_over_after=100ms").stands(201, "claimed", 2)
}

func TestOnceRefusesWhatItDoesNotUnderstand(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, query := range []string{"token=1", "token=", "tokn=" + aToken, "token=" + aToken + "&token=" + aToken, "fingerprint=abc", "owner=%0a", "take_over=0", "take_over=1",
		"take_over_after=30", "take_over_after=0s", "take_over_after=1ms", "lease=1s", "heartbeat=" + aToken + ".1", "lease=1s&heartbeat=" + aToken, "wait=2m", "wait=-1s", "as=result", ""} {
		a.begin("n?"+query).isProblem(400, "bad-request")
	}
	a.ask(head("POST", "/v1/once/n", "Idempotency-Key: k")).isProblem(400, "bad-request")
	a.ask(head("POST", "/v1/once/n", "Content-Length: 3")+"pay").isProblem(400, "bad-request")
	a.begin(strings.Repeat("n", 481)).isProblem(400, "bad-name")
	a.begin("n//m").isProblem(400, "bad-name")
	a.begin("n?token="+aToken).stands(201, "claimed", 1)
	a.end("n?run=0."+aToken, strings.Repeat("v", 65001)).isProblem(413, "value-too-large")
	a.end("n?as=failure&run=0."+aToken, "\xff").isProblem(400, "bad-request")
	a.end("n?as=claim&run=0."+aToken, "").isProblem(400, "bad-request")
	a.end("n", "").isProblem(400, "bad-request")
	for _, numbers := range []string{"", "0", "3-1", "1,", "1 2", "-1", "1-2-3"} {
		a.beat(aToken, numbers).isProblem(400, "bad-request")
	}
	a.beat("short", "1").isProblem(400, "bad-request")
	a.look("n").stands(202, "in progress", 1)
	a.propose("other/once/3", "9.99")
	a.begin("other").isProblem(422, "not-once")
}

func TestOnceKeepsToRightsAndIdentities(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	as := func(name string, rights access.Rights) *member {
		return l.members[0].as(l.token(name, rights, tomorrow))
	}
	owner, rival := as("owner", access.Rights{Propose: []string{"pay/"}}), as("rival", access.Rights{Propose: []string{""}})
	reader, admin := as("reader", access.Rights{Read: []string{"pay/"}}), as("admin", access.Rights{Admin: true})
	l.start()
	owner.begin("refund/1").isProblem(403, "forbidden")
	reader.begin("pay/1").isProblem(403, "forbidden")
	reader.ask(head("DELETE", "/v1/once/pay/1?token="+aToken)).isProblem(403, "forbidden")
	owner.begin("pay/1?lease=100ms&heartbeat="+aToken+".1&token="+aToken).stands(201, "claimed", 1)
	rival.begin("pay/1?token="+aToken).stands(202, "in progress", 1)
	rival.end("pay/1?run=0."+aToken, "").isProblem(409, "no-such-run")
	reader.end("pay/1?run=0."+aToken, "").isProblem(403, "forbidden")
	reader.beat(aToken, "1").isProblem(403, "forbidden")
	rival.beat(aToken, "1").is(204, "")
	if got := reader.look("pay/1"); got.says("renewed") {
		t.Errorf("another identity's beat counts: %s", got.body)
	}
	owner.beat(aToken, "1").is(204, "")
	reader.look("pay/1").has("renewed")
	if got := reader.read("pay/1/once/0"); got.says(aToken) {
		t.Errorf("the claim gives its token away: %s", got.body)
	}
	owner.end("pay/1?run=0."+aToken, "").stands(201, "succeeded", 1)
	reader.begin("pay/1").is(200, `{"state":"succeeded","fence":1,"value":""}`+"\n")
	admin.look("pay/1").isProblem(403, "forbidden")
}

// decisionsUnder returns what an export has under a prefix, as the body of an import.
func (m *member) decisionsUnder(prefix string) string {
	m.t.Helper()
	var all []json.RawMessage
	for pages := json.NewDecoder(strings.NewReader(m.exportOf(prefix))); pages.More(); {
		var page struct{ Decisions []json.RawMessage }
		must(m.t, pages.Decode(&page))
		all = append(all, page.Decisions...)
	}
	body, err := json.Marshal(all)
	must(m.t, err)
	return string(body)
}

func TestAnOpenRunCanBeEndedAfterAnImportWithAnIdentity(t *testing.T) {
	t.Parallel()
	old, _, _ := startCluster(t)
	old.begin("pay?token="+aToken).stands(201, "claimed", 1)
	l := layOutLocked(t)
	owner, stranger := l.members[0].as(l.token("app", almighty, tomorrow)), l.members[1].as(l.token("other", almighty, tomorrow))
	l.start()
	owner.askInHTTP1("POST", "/v1/import?identity=app", old.decisionsUnder("pay/")).has(`"conflicts":[]`)
	stranger.end("pay?run=0."+aToken, "stolen").isProblem(409, "no-such-run")
	owner.end("pay?run=0."+otherToken, "guessed").isProblem(409, "no-such-run")
	owner.end("pay?run=0."+aToken, "paid").stands(201, "succeeded", 1)
}

func TestBeatsDoNotKeepARunWhoseOwnerHasLostItsRight(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	owner := l.members[0].as(l.token("owner", access.Rights{Propose: []string{"pay/1", "other/"}}, tomorrow))
	rival := l.members[1].as(l.token("rival", access.Rights{Propose: []string{""}}, tomorrow))
	l.start()
	owner.begin("pay/1?lease=1s&heartbeat="+aToken+".1").stands(201, "claimed", 1)
	l.editAccess("pay/1", "pay/2")
	eventually(t, "the run is taken over", func() bool {
		owner.beat(aToken, "1").is(204, "")
		return rival.begin("pay/1?take_over_after=1s").StatusCode == 201
	})
}

func TestNodesWhoseAccessFileLagsTakeOverNoLiveRun(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	rival := l.members[1].as(l.token("rival", access.Rights{Propose: []string{""}}, tomorrow))
	lagging := t.TempDir()
	must(t, os.CopyFS(lagging, os.DirFS(l.dir)))
	l.members[1].cfg.TLSDir, l.members[2].cfg.TLSDir = lagging, lagging
	owner := l.members[0].as(l.token("owner", access.Rights{Propose: []string{"pay/"}}, tomorrow))
	l.start()
	owner.begin("pay/1?lease=1s&heartbeat="+aToken+".1").stands(201, "claimed", 1)
	for began := time.Now(); time.Since(began) < 2500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		beaten := time.Now()
		owner.beat(aToken, "1").is(204, "")
		if rival.look("pay/1?take_over_after=1s").says(`"overdue":true`) && time.Since(beaten) < time.Second {
			t.Fatalf("the run is overdue %v after a beat", time.Since(beaten))
		}
	}
}

func TestATakeoverIsDueOnlyAfterTheLongerOfTwoTimes(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	const due = 600 * time.Millisecond
	for name, times := range map[string][2]string{"unleased": {"", "600ms"}, "owner's": {"?lease=600ms&heartbeat=" + aToken + ".1", "100ms"}, "caller's": {"?lease=100ms&heartbeat=" + aToken + ".2", "600ms"}} {
		began := time.Now().Truncate(time.Millisecond)
		a.begin(name+times[0]).stands(201, "claimed", 1)
		if times[0] != "" {
			time.Sleep(due / 3)
			began = time.Now()
			a.beat(aToken, "1-2").is(204, "")
			a.beat(aToken, "3").is(204, "") // the client lives on, and has let go of this run
		}
		eventually(t, "short calls add up to a takeover", func() bool { return b.begin(name+"?wait=50ms&take_over_after="+times[1]).StatusCode == 201 })
		if took := time.Since(began); took < due {
			t.Errorf("the %s run was taken over after %v", name, took)
		}
	}
	for i, body := range []string{"somebody", "somebody at noon", "somebody at 2999-01-01T00:00:00Z"} {
		a.propose(fmt.Sprint(i, "/once/0"), "once/2 claim "+emptyRequest+" 1\n"+body)
		began := time.Now()
		b.look(fmt.Sprint(i, "?wait=60s&take_over_after=200ms")).stands(202, "in progress", 1).has(`"overdue":true`)
		if b.begin(fmt.Sprint(i, "?take_over_after=200ms")).stands(201, "claimed", 2); time.Since(began) < 200*time.Millisecond {
			t.Errorf("%q was taken over after %v", body, time.Since(began))
		}
	}
}

func TestARunThatASealOvertakesIsNeverSaidNotToHaveHappened(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	for _, name := range []string{"day/open", "day/paid", "day/idle", "half"} {
		a.begin(name + "?token=" + aToken)
	}
	a.end("day/idle?as=release&run=0."+aToken, "").stands(201, "released", 1)
	a.begin("day/paid?take_over=1&token="+otherToken).stands(201, "claimed", 2)
	a.end("day/paid?as=release&run=1."+otherToken, "").stands(201, "released", 2)
	waiting := b.dial().send(head("GET", "/v1/once/day/open?wait=60s"))
	seal := func(prefix string) {
		eventually(t, "the seal has ended", func() bool { return a.order("/v1/books/seal?prefix="+prefix, "").says(`"receipt"`) })
	}
	seal("day/")
	waiting.receive().stands(200, "unfinished", 1)
	a.end("day/open?run=0."+aToken, "paid").stands(200, "unfinished", 1)
	b.begin("day/open?take_over=1").stands(200, "unfinished", 1)
	b.begin("day/open?token="+aToken).stands(200, "unfinished", 1)
	b.begin("day/paid").stands(200, "unfinished", 1).has("a caller from 127.0.0.1")
	b.begin("day/idle").isProblem(410, "sealed")
	b.begin("day/new").isProblem(410, "sealed")

	// While a seal has reached only some slots, nothing begins, and nothing is ruled out.
	seal("half/once/7")
	seal("fresh/once/7")
	b.begin("half?take_over=1").stands(202, "in progress", 1)
	b.begin("fresh").isProblem(503, "not-begun")

	eventually(t, "the name is retired", func() bool {
		a.order("/v1/books/retire?prefix=day/", "")
		return b.begin("day/open").says("problem:retired")
	})
}

func TestALongLogIsReplayedByOneRequestUnderARateLimit(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	writer := l.members[0].as(l.token("writer", access.Rights{Propose: []string{""}}, tomorrow))
	limited := l.members[1].as(l.token("limited", access.Rights{Propose: []string{""}, Rate: 50}, tomorrow))
	l.start()
	var log []client.Proposal
	for n := range 1172 {
		kind := map[bool]string{true: "result", false: "claim"}[n == 1171]
		log = append(log, client.Proposal{Slot: fmt.Sprint("long/once/", n), Value: []byte("once/2 " + kind + " " + emptyRequest + " 1\npaid")})
	}
	for _, answer := range writer.goClient().ProposeMany(t.Context(), log) {
		must(t, answer.Err)
	}
	limited.begin("long").is(200, `{"state":"succeeded","fence":1,"value":"paid"}`+"\n")
	again := l.members[1].as(writer.client) // which begins near the end
	again.begin("long").stands(200, "succeeded", 1)
	again.begin("long?fingerprint="+strings.Repeat("0", 64)).isProblem(422, "mismatch")
}

func TestANodeThatSkipsTheStartOfALongLogLetsNoSpentTokenClaim(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.begin("long?token=" + aToken)
	a.end("long?as=release&run=0."+aToken, "").stands(201, "released", 1)
	var log []client.Proposal
	for n := 2; n < 1000; n++ {
		log = append(log, client.Proposal{Slot: fmt.Sprint("long/once/", n), Value: fmt.Appendf(nil, "once/2 release %s %d\n", emptyRequest, n)})
	}
	for _, answer := range a.goClient().ProposeMany(t.Context(), log) {
		must(t, answer.Err)
	}
	a.look("long").stands(200, "released", 999)
	a.begin("long?token="+aToken).stands(200, "released", 999)
	a.begin("long").stands(201, "claimed", 1000)
}

// A loser meets a claim that is too young to have had a beat, and must not give it the age of the one before.
func TestCallersWhoWaitTogetherTakeOverOnlyAfterEachOthersSilence(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	const due = 400 * time.Millisecond
	a.begin("pay?lease=1h&heartbeat="+aToken+".1").stands(201, "claimed", 1)
	var waiting []*conn
	for _, m := range []*member{a, b, c} {
		waiting = append(waiting, m.dial().send(head("POST", "/v1/once/pay?wait=60s&take_over_after="+due.String())))
	}
	time.Sleep(due / 2) // so that they see the next claim arrive
	began := time.Now().Truncate(time.Millisecond)
	a.begin("pay?take_over=1").stands(201, "claimed", 2)
	for _, caller := range waiting {
		caller.receive().has(`"claimed"`)
	}
	if took := time.Since(began); took < 3*due-5*time.Millisecond { // a claim states its time in whole milliseconds
		t.Errorf("three takeovers took %v", took)
	}
}
