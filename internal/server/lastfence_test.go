package server_test

import "testing"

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
