//go:build known

package conformance

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// A call through PyDLL holds the lock, as a long regular expression does. One through CDLL gives it up.
func TestKnownIssueAnActionThatHoldsPythonsGlobalLockLosesItsClaim(t *testing.T) {
	const lease = 3 * time.Second
	c := startCluster(t, local.Config{Nodes: 3})
	isTakenOver := func(loader string) bool {
		var owner sync.WaitGroup
		defer owner.Wait()
		owner.Go(func() {
			c.runProgram(t, "python", `
import ctypes, sys
sys.frozen = True  # as in a bundled program, which can start no deputy
verdict.Client().once("`+loader+`", "pay 10", lambda fence: str(ctypes.`+loader+`(None).sleep(9)), take_over_after=3, timeout=60)
`)
		})
		c.awaitDecision(t, loader+"/once/0")
		rival := c.driver(t, "go").leasing(loader, lease, patience)
		if got := rival.result(); got.kind() != "running" {
			got.is(t, "replayed", "0", "1")
			return false
		}
		rival.end("return", "second").result().is(t, "ran", "second", "2")
		return true
	}
	if isTakenOver("CDLL") {
		t.Fatal("an owner that does not hold the lock has lost its claim")
	}
	var broken error
	if isTakenOver("PyDLL") {
		broken = errors.New("the owner is alive, and its action ran a second time")
	}
	known.Issue(t, broken)
}
