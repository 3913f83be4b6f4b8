//go:build known

package conformance

import (
	"errors"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

func TestKnownIssueExpressStoresAnOuterTimeoutThatAnswersWithAnotherStatus(t *testing.T) {
	s := startCluster(t, local.Config{Nodes: 3}).startShop(t, "express5")
	const line = "POST /201?timeout=timeout&status=429&order=slow"
	timeOut, finish, first := s.hurdle("timeout"), s.hurdle("slow"), make(chan reply, 1)
	go func() { first <- s.ask(line, "me", "slow", "") }()
	s.awaitBank("slow")
	timeOut()
	(<-first).is(429, "timed out")
	finish()
	s.hurdle("timeout") // for good
	var broken error
	if retry := s.awaitEnd(line, "me", "slow", ""); retry.status == 429 {
		broken = errors.New("the handler has paid, and each retry is given the outer timeout's 429")
	}
	s.hasRun(1, "slow")
	known.Issue(t, broken)
}

func TestKnownIssueAPipeIntoAnExpressResponseStopsAtAHangUp(t *testing.T) {
	s := startCluster(t, local.Config{Nodes: 3}).startShop(t, "express5")
	s.ask("POST /piped?order=whole", "me", "whole", "")
	s.hasRun(1, "whole-end")
	const line = "POST /piped?outlast=1&order=left"
	s.hangUpAt("left", line, "me", "")
	s.awaitEnd(line, "me", "left", "").is(500, "")
	time.Sleep(2 * time.Second) // the whole source takes a fifth of a second
	var broken error
	if s.runsOf("left-end").Load() == 0 {
		broken = errors.New("the source of a pipe was not read to its end after a hang-up")
	}
	s.hasRun(1, "left")
	known.Issue(t, broken)
}
