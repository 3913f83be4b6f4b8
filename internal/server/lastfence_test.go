package server_test

import (
	"fmt"
	"testing"
	"time"
)

func TestABeginClaimsNoRunBeyondItsLastFence(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	upTo := func(fence, query string) answer {
		return a.ask(head("POST", "/v1/once/pay?"+query, "Verdict-Last-Fence: "+fence))
	}
	upTo("0", "token="+aToken).isProblem(400, "bad-request")
	upTo("1", "token="+aToken).stands(201, "claimed", 1)
	upTo("1", "take_over=1&token="+otherToken).stands(202, "in progress", 1)
	a.end("pay?as=release&run=0."+aToken, "").stands(201, "released", 1)
	upTo("1", "token="+otherToken).stands(200, "released", 1)
	upTo("2", "token="+otherToken).stands(201, "claimed", 2)
	upTo("1", "token="+otherToken).stands(201, "claimed", 2) // a repeat finds its own run
}

func TestABeginThatMayNotClaimIsNeverToldThatItsOwnRunIsAnothers(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	first, repeat := a.dial(), b.dial()
	for i := range 60 {
		name := fmt.Sprint("pay", i)
		a.begin(name + "?token=" + otherToken)
		a.end(name+"?as=release&run=0."+otherToken, "")
		target := "/v1/once/" + name + "?token=" + aToken
		first.send(head("POST", target))
		time.Sleep(time.Duration(i) * 50 * time.Microsecond)
		if got := repeat.send(head("POST", target, "Verdict-Last-Fence: 1")).receive(); got.StatusCode == 202 {
			t.Fatalf("the repeat got %s", got.body)
		}
		first.receive()
	}
}
