package server_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

func (m *member) elect(method, target string) answer {
	m.t.Helper()
	return m.ask(head(method, "/v1/leaders/"+target))
}

func standing(term int, held bool, holder string) string {
	return fmt.Sprintf(`{"term":%d,"held":%t,"holder":%q}`+"\n", term, held, holder)
}

func TestATermIsWonRenewedAndResignedAtAnyNodeAndATokenWinsOnlyOne(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.elect("GET", "s").is(200, standing(0, false, ""))
	for _, m := range []*member{a, b} {
		m.elect("POST", "s?holder=eu&lease=1h&token="+aToken).is(201, `{"term":1,"held":true,"holder":"eu","token":"`+aToken+"\"}\n")
	}
	c.elect("POST", "s?holder=us&lease=1s").is(200, standing(1, true, "eu"))
	c.elect("PUT", "s?token="+aToken).is(200, standing(1, true, "eu"))
	c.elect("PUT", "s?token="+otherToken).isProblem(409, "deposed")
	c.elect("DELETE", "s?token="+otherToken).is(200, standing(1, true, "eu"))
	a.get("/v1/chains/s").isProblem(404, "undecided")
	waiting := c.dial().send(head("GET", "/v1/leaders/s?wait=60s&term=1&held=true"))
	for _, m := range []*member{a, b} {
		m.elect("DELETE", "s?token="+aToken).is(200, standing(1, false, "eu"))
	}
	waiting.receive().is(200, standing(1, false, "eu"))
	a.elect("PUT", "s?token="+aToken).isProblem(409, "deposed")
	a.elect("POST", "s?holder=eu&lease=1h&token="+aToken).isProblem(409, "deposed")

	b.elect("POST", "s?holder=us&lease=1s&token="+otherToken).has(`"term":2,"held":true`)
	c.elect("GET", "s?wait=60s&term=2&held=true").is(200, standing(2, false, "us"))
	eventually(t, "a rival has won", func() bool { return a.elect("POST", "s?holder=ap&lease=1h").StatusCode == 201 })
	b.elect("PUT", "s?token="+otherToken).isProblem(409, "deposed")
	b.elect("DELETE", "s?token="+otherToken).is(200, standing(3, true, "ap"))
}

// The nodes have heard no beat for longer than the lease when the term begins, and must count from the campaign.
func TestOneOfManyRivalsWinsAndItsNewTermIsNotSilent(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.elect("POST", "s?holder=first&lease=3s")
	a.elect("GET", "s?wait=60s&term=1&held=true").is(200, standing(1, false, "first"))
	var rivals sync.WaitGroup
	var wins atomic.Int32
	for i := range 30 {
		rivals.Go(func() {
			if []*member{a, b, c}[i%3].elect("POST", "s?holder=next&lease=3s").StatusCode == 201 {
				wins.Add(1)
			}
		})
	}
	if rivals.Wait(); wins.Load() != 1 {
		t.Errorf("%d rivals have won", wins.Load())
	}
	b.elect("GET", "s").is(200, standing(2, true, "next"))
}

func TestATermThatIsOverStaysSoThroughRestarts(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.elect("POST", "s?holder=gone&lease=3s&token="+aToken).has(`"term":1`)
	b.elect("GET", "s?wait=60s&term=1&held=true").is(200, standing(1, false, "gone"))
	for _, m := range []*member{a, b, c} {
		m.stop()
	}
	for _, m := range []*member{a, b, c} {
		m.start()
	}
	var got answer
	eventually(t, "a look is answered", func() bool { got = a.elect("GET", "s"); return got.StatusCode == 200 })
	got.is(200, standing(1, false, "gone"))
	a.elect("PUT", "s?token="+aToken).isProblem(409, "deposed")
}

func TestAnElectionRefusesWhatItDoesNotUnderstand(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, call := range []string{"POST s", "POST s?holder=a", "POST s?lease=1s", "POST s?holder=a&lease=10", "POST s?holder=a&lease=999ms", "POST s?holder=%0a&lease=1s",
		"POST s?holder=a&lease=1s&wait=1s", "POST s?holder=a&holder=b&lease=1s", "POST s?holder=a&lease=1s&token=1", "POST s?lease=1s&holder=" + strings.Repeat("h", 513),
		"PUT s", "DELETE s", "GET s?", "GET s?wait=1s", "GET s?wait=2m&term=0&held=false", "GET s?wait=1s&term=-1&held=false"} {
		method, target, _ := strings.Cut(call, " ")
		a.elect(method, target).isProblem(400, "bad-request")
	}
	a.ask(head("POST", "/v1/leaders/s?holder=a&lease=1s", "Content-Length: 2")+"eu").isProblem(400, "bad-request")
	a.elect("GET", strings.Repeat("n", 481)).isProblem(400, "bad-name")
	a.elect("GET", "s%1Ft").isProblem(400, "bad-name")
	a.elect("GET", "s").is(200, standing(0, false, ""))
	a.elect("POST", strings.Repeat("n", 480)+"?holder=a&lease=1s").has(`"term":1`)
}

func TestAnElectionKeepsToRightsAndIdentities(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	as := func(name string, rights access.Rights) *member {
		return l.members[0].as(l.token(name, rights, tomorrow))
	}
	owner, rival := as("owner", access.Rights{Propose: []string{"shard/"}}), as("rival", access.Rights{Propose: []string{""}})
	reader := as("reader", access.Rights{Read: []string{"shard/"}})
	l.start()
	owner.elect("GET", "other").isProblem(403, "forbidden")
	owner.elect("POST", "shard/1?holder=eu&lease=1h&token="+aToken).has(aToken)
	for _, method := range []string{"PUT", "DELETE"} {
		reader.elect(method, "shard/1?token="+aToken).isProblem(403, "forbidden")
	}
	reader.elect("POST", "shard/2?holder=eu&lease=1h").isProblem(403, "forbidden")
	rival.elect("PUT", "shard/1?token="+aToken).isProblem(409, "deposed")
	rival.elect("DELETE", "shard/1?token="+aToken).is(200, standing(1, true, "eu"))
	rival.elect("POST", "shard/1?holder=us&lease=1h&token="+aToken).is(200, standing(1, true, "eu"))
	reader.elect("GET", "shard/1").is(200, standing(1, true, "eu"))
}

func TestASealedElectionCallsNoTermOver(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	a.elect("POST", "day/long?holder=eu&lease=1h&token="+aToken).has(`"term":1`)
	a.elect("POST", "day/short?holder=eu&lease=1s&token="+aToken).has(`"term":1`)
	eventually(t, "the order has ended", func() bool { return a.order("/v1/books/seal?prefix=day/", "").says(`"receipt"`) })
	eventually(t, "the short term is silent", func() bool { return !b.elect("GET", "day/short").says(`"held":true`) })
	b.elect("GET", "day/short").isProblem(410, "sealed")
	b.elect("PUT", "day/short?token="+aToken).is(200, standing(1, true, "eu"))
	for _, m := range []*member{a, b, c} { // so that no keeper remembers a beat
		m.stop()
		m.start()
		eventually(t, "it answers", func() bool { return m.elect("GET", "day/long").StatusCode == 200 })
	}
	c.elect("GET", "day/long").is(200, standing(1, true, "eu"))
	c.elect("PUT", "day/long?token="+aToken).is(200, standing(1, true, "eu"))
}

func TestASealedElectionGetsNoMoreTermsAndARetiredOneHasNoLeader(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	order := func(what string) {
		eventually(t, "the order has ended", func() bool { return a.order("/v1/books/"+what+"?prefix=day/", "").says(`"receipt"`) })
	}
	a.elect("POST", "day/s?holder=eu&lease=1h&token="+aToken).has(`"term":1`)
	waiting := b.dial().send(head("GET", "/v1/leaders/day/s?wait=60s&term=1&held=true"))
	order("seal")
	waiting.receive().isProblem(410, "sealed")
	b.elect("PUT", "day/s?token="+aToken).is(200, standing(1, true, "eu"))
	b.elect("DELETE", "day/s?token="+aToken).isProblem(410, "sealed")
	b.elect("POST", "day/new?holder=us&lease=1h").isProblem(410, "sealed")
	order("retire")
	for _, call := range [][2]string{{"PUT", "?token=" + aToken}, {"GET", ""}, {"POST", "?holder=us&lease=1h"}} {
		eventually(t, "it is retired", func() bool { return b.elect(call[0], "day/s"+call[1]).says("problem:retired") })
	}
}
