package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/store"
)

// restart starts every node afresh, with TLS or without.
func (l *locked) restart(tls bool) {
	for _, m := range l.members {
		if m.stop != nil {
			m.stop()
		}
		if m.cfg.TLSDir, m.client = "", (access.Client{}); tls {
			m.cfg.TLSDir, m.client = l.dir, l.holding("")
		}
	}
	l.start()
}

// mayHaveWon checks that a proposal is told neither that it won nor that it lost, and why.
func (a answer) mayHaveWon() {
	a.t.Helper()
	a.isProblem(http.StatusServiceUnavailable, "unavailable")
	a.has("cannot tell whether")
}

func TestAWinnersRetryIsNotToldThatItLostAfterTLSIsTurnedOn(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	alice := l.certificate("alice", almighty, tomorrow)
	l.certificate("bob", almighty, tomorrow)
	l.restart(false)
	l.members[0].propose("named", "v", "Idempotency-Key: bob:7").is(201, "v")
	l.members[0].propose("bare", "v", "Idempotency-Key: k").is(201, "v")
	l.members[0].propose("colon", "v", "Idempotency-Key: job:7").is(201, "v")
	l.members[0].decideAsTheFirstRelease("old-named", "bob:7")
	l.members[0].decideAsTheFirstRelease("old-colon", "job:7")

	l.restart(true)
	for _, m := range l.members {
		m = m.as(alice)
		m.propose("bare", "v", "Idempotency-Key: k").is(201, "v")
		m.propose("bare", "w", "Idempotency-Key: k").is(200, "v")
		m.propose("bare", "v", "Idempotency-Key: other").is(200, "v")
		m.propose("bare", "v").is(200, "v")
		m.propose("colon", "v", "Idempotency-Key: job:7").is(201, "v")
		m.propose("named", "v", "Idempotency-Key: bob:7").is(201, "v")
		m.propose("colon", "v", "Idempotency-Key: 7").is(200, "v")
		m.propose("old-colon", "v", "Idempotency-Key: job:7").mayHaveWon()
		m.propose("old-named", "v", "Idempotency-Key: bob:7").mayHaveWon()
		m.propose("old-colon", "v", "Idempotency-Key: 7").is(200, "v")
	}
}

// decideAsTheFirstRelease decides "v" with a key that has no mark, as release 0.1.0 did without TLS.
func (m *member) decideAsTheFirstRelease(slot, key string) {
	m.t.Helper()
	if got := m.askInHTTP1("POST", "/v1/import?joined=true", fmt.Sprintf(`[{"slot": %q, "value": "v", "key": %q}]`, slot, key)); got.StatusCode != http.StatusOK {
		m.t.Fatal(got.body)
	}
}

func TestAKeyThatBeginsLikeAnIdentityWinsAgainAtANewNode(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	alice := l.certificate("alice", almighty, tomorrow)
	l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	a := l.members[0]
	a.propose("slot", "v", "Idempotency-Key: billing:7").is(201, "v")
	for _, m := range l.members { // so that each has stored the decision
		m.read("slot").is(200, "v")
	}
	a.cfg.Node.Dir = t.TempDir()
	l.restart(true)

	for range 100 { // until a answers by itself
		a.as(alice).read("slot").is(200, "v")
		a.as(alice).propose("slot", "v", "Idempotency-Key: billing:7").is(201, "v")
	}
}

func TestAnIdentityDoesNotInheritAnOldWinAtNodesThatHaveRunWithoutTLS(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	billing := l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	l.members[0].decideAsTheFirstRelease("slot", "billing:7")
	l.restart(true)

	for _, m := range l.members {
		m.as(billing).read("slot").is(200, "v")
		m.as(billing).propose("slot", "v", "Idempotency-Key: 7").mayHaveWon()
	}
}

func TestAnOldWinIsJudgedInAnotherClusterAsInItsOwn(t *testing.T) {
	for _, alwaysTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("always TLS: ", alwaysTLS), func(t *testing.T) {
			t.Parallel()
			from := layOutLocked(t)
			from.certificate("billing", almighty, tomorrow)
			from.restart(alwaysTLS)
			if alwaysTLS {
				from.members[0].as(from.founder).decideAsTheFirstRelease("slot", "billing:7")
			} else {
				from.members[0].decideAsTheFirstRelease("slot", "billing:7")
				from.restart(true)
			}
			for range 2 { // the second move is from a cluster that always had TLS
				source := from.members[0].as(from.founder)
				var page admin.Page
				must(t, json.Unmarshal([]byte(source.get(fmt.Sprint("/v1/export?prefix=slot&group=", source.cfg.Node.Map.GroupOf("slot"))).body), &page))
				event, err := nextDecision(t, source.goClient(), client.WatchQuery{Prefix: "slot", Whole: true})()
				must(t, err)
				event.Slot = "backed-up"
				batch, err := json.Marshal(append(page.Decisions, admin.DecisionOf(event)))
				must(t, err)

				to := layOutLocked(t)
				alice, billing := to.certificate("alice", almighty, tomorrow), to.certificate("billing", almighty, tomorrow)
				to.start()
				for range 2 {
					to.members[0].as(alice).askInHTTP1("POST", "/v1/import", string(batch)).has(`"conflicts":[]`)
				}
				for _, m := range to.members {
					for _, slot := range []string{"slot", "backed-up"} {
						whole, part := m.as(alice).propose(slot, "v", "Idempotency-Key: billing:7"), m.as(billing).propose(slot, "v", "Idempotency-Key: 7")
						if alwaysTLS {
							whole.is(200, "v")
							part.is(201, "v")
						} else {
							whole.mayHaveWon()
							part.mayHaveWon()
						}
						m.as(billing).propose(slot, "v", "Idempotency-Key: 8").is(200, "v")
					}
				}
				from = to
			}
		})
	}
}

func TestANodeThatKnowsOfNoRunWithoutTLSAsksTheOthersBeforeItExports(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	l.certificate("billing", almighty, tomorrow)
	l.start()
	a := l.members[0]
	a.as(l.founder).decideAsTheFirstRelease("slot", "billing:7")
	for _, m := range l.members[1:] {
		m.stop()
		m.cfg.TLSDir, m.client = "", access.Client{}
		m.start()
		eventually(t, "its store is open", func() bool { return m.get("/v1/founding").says(`"joined"`) })
	}
	l.restart(true)
	a.as(l.founder).get(fmt.Sprint("/v1/export?group=", a.cfg.Node.Map.GroupOf("slot"))).has(`"doubted":true`)
	a.as(l.founder).get("/v1/books").has(`"plain_text":true`)
}

func TestNoDoubtedDecisionIsProposedWhileANodeMayBeUnableToReadIt(t *testing.T) {
	t.Parallel()
	a := layOut(t)[0]
	layout := a.cfg.Node.Map
	old, err := topology.Parse([]byte(strings.NewReplacer("format: 6", "format: 3", layout.ChecksumLine(), "").Replace(string(layout.Marshal()))))
	must(t, err)
	a.cfg.Node.Map = old
	s, err := store.Open(store.Options{Dir: a.cfg.Node.Dir, CounterDir: a.cfg.Node.CounterDir, Logger: a.cfg.Node.Logger, Cluster: old.Cluster, Node: 1, NodeName: "a"})
	must(t, err)
	must(t, errors.Join(s.SetMeta(host.StoredMap, old.Marshal()), s.Close()))
	a.start() // alone, so the level cannot rise
	eventually(t, "it has its map", func() bool { return a.askInHTTP1("POST", "/v1/import", "[]").StatusCode == http.StatusOK })
	for query, field := range map[string]string{"": "doubted", "?doubt=true": "joined"} {
		line := fmt.Sprintf(`[{"slot": "s", "value": "v", "owner": "billing", "key": "7", %q: true}]`, field)
		a.askInHTTP1("POST", "/v1/import"+query, line).has("is doubted, so nothing in this batch was proposed")
	}
}

func TestANewDiskLearnsThatItsClusterHasRunWithoutTLS(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	alice, billing := l.certificate("alice", almighty, tomorrow), l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	a := l.members[0]
	a.decideAsTheFirstRelease("slot", "billing:7")
	for _, m := range l.members { // so that each has stored the decision
		m.read("slot").is(200, "v")
	}
	a.cfg.Node.Dir = t.TempDir()

	for range 2 { // the second time it has only its disk to go by
		l.restart(true)
		for range 100 { // until a answers by itself
			a.as(alice).read("slot").is(200, "v")
			a.as(alice).propose("slot", "v", "Idempotency-Key: billing:7").mayHaveWon()
			a.as(billing).propose("slot", "v", "Idempotency-Key: 7").mayHaveWon()
		}
	}
}

func TestAnIdentityDoesNotInheritAWinWhoseKeyBeginsWithItsName(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	billing := l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	a, began := l.members[0], time.Now().Truncate(time.Millisecond)
	a.propose("slot", "v", "Idempotency-Key: billing:7").is(201, "v")
	a.propose("slot", "v", "Idempotency-Key: billing:7").is(201, "v")
	a.propose("slot", "v", "Idempotency-Key: 7").is(200, "v")
	a.propose("slot2", "v", "Idempotency-Key: billing:").is(201, "v") // which needs no mark, since no identity's key is empty
	l.restart(true)

	// An export and an import keep the difference.
	operator := admin.Client{Addresses: []string{a.addr}, Access: billing, Timeout: time.Minute}
	layout, err := operator.Map(t.Context())
	must(t, err)
	group := layout.Locate("slot").Group
	page, err := operator.Export(t.Context(), group, "slot", "")
	must(t, err)
	if d := page.Decisions[0]; d.Key != "billing:7" || d.Time().Before(began) || d.Time().After(time.Now()) {
		t.Errorf("the export has the key %q, and the time %v", d.Key, d.Time())
	}
	copied := page.Decisions[0]
	copied.Slot = "copy"
	batch, err := json.Marshal(append(page.Decisions, copied))
	must(t, err)
	if imported, err := operator.Import(t.Context(), batch, admin.Keys{}); err != nil || len(imported.Conflicts) > 0 {
		t.Errorf("the import gave %v, %v", imported, err)
	}

	for _, m := range l.members {
		for _, slot := range []string{"slot", "copy"} {
			m.as(billing).read(slot).is(200, "v")
			m.as(billing).propose(slot, "v", "Idempotency-Key: 7").is(200, "v")
			m.as(billing).propose(slot, "v", "Idempotency-Key: billing:7").is(201, "v")
		}
	}
	if got := a.as(billing).askInHTTP1("GET", "/v1/decisions?prefix=slot", ""); got.StatusCode != http.StatusOK || strings.Contains(got.body, "winner") {
		t.Errorf("the listing gives %s", got.body)
	}
}

// Each line's winner had the key billing:7 without TLS, and its retry would lose to what the slot holds.
func TestAnImportDoesNotTakeAPlainKeyForAnIdentitys(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	billing := l.certificate("billing", almighty, tomorrow)
	l.restart(false)
	a := l.members[0]
	a.propose("bare", "v", "Idempotency-Key: 7").is(201, "v")
	l.restart(true)
	a.as(billing).propose("owned", "v", "Idempotency-Key: 7").is(201, "v")
	for _, slot := range []string{"bare", "owned"} {
		line := fmt.Sprintf(`[{"slot": %q, "value": "v", "key": "billing:7", "plain_key": true}]`, slot)
		if got := a.as(billing).askInHTTP1("POST", "/v1/import", line); got.StatusCode != http.StatusOK || !strings.Contains(got.body, slot) {
			t.Errorf("the import of %q reports no conflict: %s", slot, got.body)
		}
	}
}

func TestNoOtherIdentityIsToldThatItWonWithTLSOrAfterItIsTurnedOff(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	alice, bob := l.certificate("alice", almighty, tomorrow), l.certificate("bob", almighty, tomorrow)
	l.restart(true)
	l.members[0].as(alice).propose("slot", "v", "Idempotency-Key: k").is(201, "v")
	l.members[1].as(bob).propose("slot", "v", "Idempotency-Key: k").is(200, "v")
	l.members[1].as(bob).propose("slot", "v", "Idempotency-Key: alice:k").is(200, "v")

	// The retries of the two are now one and the same request.
	l.restart(false)
	for _, m := range l.members {
		m.propose("slot", "v", "Idempotency-Key: k").mayHaveWon()
		m.propose("slot", "v", "Idempotency-Key: alice:k").is(201, "v")
		m.propose("slot", "v", "Idempotency-Key: bob:k").is(200, "v")
		m.propose("slot", "w", "Idempotency-Key: k").is(200, "v")
		m.askInHTTP1("GET", "/v1/decisions?prefix=slot", "").has(`"winner":"alice","key":"k"`)
	}
}

func TestARetryOfAWinThatWasImportedWithItsIdentityIsNotToldThatItLost(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	if got := a.askInHTTP1("POST", "/v1/import", `[{"slot": "slot", "value": "v", "owner": "alice", "key": "k"}]`); got.StatusCode != http.StatusOK {
		t.Fatal(got.body)
	}
	b.propose("slot", "v", "Idempotency-Key: k").mayHaveWon()
	b.propose("slot", "v", "Idempotency-Key: alice:k").is(201, "v")
}

func TestAnImportGoesOnPastASlotWhoseWinnerCannotBeTold(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	if got := a.askInHTTP1("POST", "/v1/import", `[{"slot": "unclear", "value": "v", "owner": "alice", "key": "k"}]`); got.StatusCode != http.StatusOK {
		t.Fatal(got.body)
	}
	const lines = `[{"slot": "unclear", "value": "v", "key": "k"}, {"slot": "next", "value": "v", "key": "k"}]`
	for _, got := range []answer{a.askInHTTP1("POST", "/v1/import", lines), b.askInHTTP1("POST", "/v1/import", lines), c.askInHTTP1("POST", "/v1/import", lines)} {
		if got.StatusCode != http.StatusOK || !strings.Contains(got.body, `"conflicts":["unclear"]`) {
			t.Errorf("got %d %s", got.StatusCode, got.body)
		}
	}
	b.read("next").is(200, "v")
}

// Release 0.1.0 exports a marked key with such a time. To guess that would tell billing's retry that it lost.
func TestAnImportTakesNoTimeForTheMarkOfAPlainKey(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	billing := l.certificate("billing", almighty, tomorrow)
	l.restart(true)
	a := l.members[0].as(billing)
	const line = `[{"slot": "slot", "value": "v", "key": "billing:7", "at": "6500-01-01T00:00:00Z"%s}]`
	a.askInHTTP1("POST", "/v1/import?joined=true", fmt.Sprintf(line, "")).isProblem(400, "bad-request")
	a.read("slot").isProblem(404, "undecided")
	if got := a.askInHTTP1("POST", "/v1/import?joined=true", fmt.Sprintf(line, `, "plain_key": true`)); got.StatusCode != http.StatusOK {
		t.Fatal(got.body)
	}
	a.propose("slot", "v", "Idempotency-Key: billing:7").is(201, "v")
	a.propose("slot", "v", "Idempotency-Key: 7").is(200, "v")
}

func TestAmongImportedLinesForOneSlotTheFirstWins(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	var lines []string
	for i := range admin.MaxBatchDecisions {
		lines = append(lines, fmt.Sprintf(`{"slot": "%d", "value": "%d", "key": "k"}`, i/4, i%4))
	}
	a.askInHTTP1("POST", "/v1/import", "["+strings.Join(lines, ",")+"]").has(`"conflicts":["0","0","0","1",`)
	for i := range len(lines) / 4 {
		b.read(fmt.Sprint(i)).is(200, "0")
	}
}
