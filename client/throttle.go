package client

import "time"

// A link's credit rises by one with each answer and falls by refusalCost with
// each refusal, so retries stop once a fifth of all attempts are refused.
const (
	refusalCost = 4
	maxCredit   = 100
	minCredit   = -20 // so that few answers are enough to resume

	// trickleGap is the time between the retries that go without credit, by which
	// a client with no new calls learns that the node has recovered.
	trickleGap = 10 * time.Millisecond
)

// throttle keeps the calls that pile up in an outage or an overload from keeping
// it going. Pauses alone do not: the rate of retries would grow with the pile.
type throttle struct {
	credit    int
	trickleAt time.Time
}

// record takes note of a reply: an answer, unless refusal is set.
func (t *throttle) record(refusal error) {
	if refusal == nil {
		t.credit = min(t.credit+1, maxCredit)
	} else {
		t.credit = max(t.credit-refusalCost, minCredit)
	}
}

// allowRetry reports whether a call that has paused may try this link now.
func (l *link) allowRetry() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	t, now := &l.throttle, time.Now()
	if t.credit >= 0 {
		return true
	}
	if now.Before(t.trickleAt) {
		return false
	}
	t.trickleAt = now.Add(trickleGap)
	return true
}
