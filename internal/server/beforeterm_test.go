package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestACampaignWinsNothingOnceTheTermThatBoundsItHasBegun(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	before := func(term, token string) answer {
		return a.ask(head("POST", "/v1/leaders/s?holder=eu&lease=1h&token="+token, "Verdict-Before-Term: "+term))
	}
	before("1", aToken).has(`"term":1,"held":true,"holder":"eu","token"`)
	before("1", otherToken).is(200, standing(1, true, "eu"))
	a.elect("DELETE", "s?token="+aToken).is(200, standing(1, false, "eu"))
	before("1", otherToken).is(200, standing(1, false, "eu"))
	before("2", otherToken).has(`"term":2,"held":true,"holder":"eu","token"`)
	before("1", otherToken).has(`"term":2,"held":true,"holder":"eu","token"`) // a repeat finds its own term
	before("0", aToken).isProblem(400, "bad-request")
}

func TestACampaignThatMayNotWinIsNeverToldThatItsOwnTermIsAnothers(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	first, repeat := a.dial(), b.dial()
	for i := range 40 {
		name := fmt.Sprint("s", i)
		a.elect("POST", name+"?holder=us&lease=1h&token="+otherToken)
		a.elect("DELETE", name+"?token="+otherToken)
		target := "/v1/leaders/" + name + "?holder=eu&lease=1h&token=" + aToken
		first.send(head("POST", target))
		time.Sleep(time.Duration(i) * 50 * time.Microsecond)
		if got := repeat.send(head("POST", target, "Verdict-Before-Term: 1")).receive(); got.StatusCode == 200 && strings.Contains(string(got.body), `"eu"`) {
			t.Fatalf("the repeat got %s", got.body)
		}
		first.receive()
	}
}
