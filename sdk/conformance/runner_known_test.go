//go:build known

package conformance

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// The runner has been told to give up after two seconds.
func TestKnownIssueARunnerThatExitsInALongOutageLeavesItsClaim(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	o := c.startOutage(t, time.Hour, false)
	for try := 0; o.claimed.Load() == nil; try++ { // on a busy machine a runner may give up before its claim has arrived
		if code, said := command(t, []string{"once", "run", "--timeout", "2s", fmt.Sprint("pay", try), "--", "echo", "paid"}, endpoints(o.address), c.pin()); code != 4 || try == 10 {
			t.Fatal(code, said)
		}
	}
	var broken error
	if code, said := command(t, []string{"once", "run", "--no-wait", "--timeout", patience.String(), *o.claimed.Load(), "--", "true"}, c.settings()...); code == 4 && strings.Contains(said, "has not ended") {
		broken = errors.New("the command has never run, and its name needs a takeover")
	} else {
		t.Log(code, said)
	}
	known.Issue(t, broken)
}
