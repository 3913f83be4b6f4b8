package server_test

import (
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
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

	l.restart(true)
	for _, m := range l.members {
		m = m.as(alice)
		m.propose("bare", "v", "Idempotency-Key: k").is(201, "v")
		m.propose("bare", "w", "Idempotency-Key: k").is(200, "v")
		m.propose("bare", "v", "Idempotency-Key: other").is(200, "v")
		m.propose("bare", "v").is(200, "v")
		m.propose("colon", "v", "Idempotency-Key: job:7").mayHaveWon()
		m.propose("named", "v", "Idempotency-Key: bob:7").mayHaveWon()
		m.propose("colon", "v", "Idempotency-Key: 7").is(200, "v")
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
	}
}

func TestARetryOfAWinThatWasImportedWithItsIdentityIsNotToldThatItLost(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	if got := a.askInHTTP1("POST", "/v1/import", `[{"slot": "slot", "value": "v", "key": "alice:k"}]`); got.StatusCode != http.StatusOK {
		t.Fatal(got.body)
	}
	b.propose("slot", "v", "Idempotency-Key: k").mayHaveWon()
	b.propose("slot", "v", "Idempotency-Key: alice:k").is(201, "v")
}
