package load

import (
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestAProposalIsLateOnlyIfAMajorityOwedItAnAnswer(t *testing.T) {
	m := newMajorities()
	m.set(true, 10*time.Second)
	m.set(false, 20*time.Second)
	for _, c := range []struct {
		planned, ended time.Duration // in seconds
		outcome        Outcome
		late           bool
	}{
		{1, 3, Won, false},
		{1, 4, Won, true},
		{1, 1, Refused, true},
		{9, 27, Won, false}, // the outage began before it was due
		{9, 28, Won, true},
		{12, 24, Silent, false}, // given up before the majority had settled
		{26, 26, Refused, true},
		{26, 28, Won, false},
	} {
		o := outcome{request: &workload.Request{At: c.planned * time.Second}, ended: c.ended * time.Second, answer: Answer{Outcome: c.outcome}}
		if m.late(o) != c.late {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}

func TestAProposalHasFailedOnlyIfNoOutageAccountsForItsRefusal(t *testing.T) {
	m := newMajorities()
	m.set(true, 10*time.Second)
	m.set(false, 20*time.Second)
	for _, c := range []struct {
		planned, ended time.Duration // in seconds
		outcome        Outcome
		failed         bool
	}{
		{1, 1, Refused, true},
		{7, 22, Silent, false},
		{22, 37, Silent, false},
		{26, 41, Silent, true},
		{26, 40, Won, false},
	} {
		o := outcome{request: &workload.Request{At: c.planned * time.Second}, ended: c.ended * time.Second, answer: Answer{Outcome: c.outcome}}
		if m.failed(o) != c.failed {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}

func TestABacklogLastsFromAnOutageToItsLastSlowProposal(t *testing.T) {
	m := newMajorities()
	backlog := func(planned, ended time.Duration) time.Duration {
		return m.backlog(outcome{request: &workload.Request{Kind: workload.First, At: planned * time.Second}, ended: ended * time.Second})
	}
	before := backlog(1, 9)
	m.set(true, 10*time.Second)
	during := backlog(11, 19)
	m.set(false, 20*time.Second)
	if slow, prompt := backlog(22, 25), backlog(24, 26); before+during+prompt != 0 || slow != 5*time.Second {
		t.Error(before, during, slow, prompt)
	}
}
