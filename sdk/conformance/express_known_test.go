//go:build known

package conformance

import (
	"errors"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueExpressStoresASuccessThatATimeoutGivesAfterAnAwait(t *testing.T) {
	s := startCluster(t, local.Config{Nodes: 3}).startShop(t, "express5")
	const line = "POST /201?timeout=timeout&status=200&order=slow"
	timeOut, finish, first := s.hurdle("timeout"), s.hurdle("slow"), make(chan reply, 1)
	go func() { first <- s.ask(line, "me", "slow", "") }()
	s.awaitBank("slow")
	timeOut()
	(<-first).is(200, "timed out")
	finish()
	s.hurdle("timeout") // for good
	var broken error
	if retry := s.awaitEnd(line, "me", "slow", ""); retry.status == 200 {
		broken = errors.New("each retry is given the outer timeout's answer")
	}
	s.hasRun(1, "slow")
	known.Issue(t, broken)
}
