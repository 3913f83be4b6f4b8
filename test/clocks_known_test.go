//go:build known

package test

import (
	"errors"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/plant"
)

// The processes of one machine share its clock, so the wrong one is built into the program.
const clockAhead = `Wherever a rule is set, the clock is four days ahead.

--- cmd/verdict/retention.go
-	rule := retention.Rule{Prefix: prefix, KeepSeconds: int64(keep / time.Second), Watermark: time.Now().Add(-keep).Truncate(time.Millisecond)}
+	rule := retention.Rule{Prefix: prefix, KeepSeconds: int64(keep / time.Second), Watermark: time.Now().AddDate(0, 0, 4).Add(-keep).Truncate(time.Millisecond)}
--- internal/node/retention/rules.go
-	case r.Watermark.After(time.Now().Add(clockSlack - r.Keep())):
+	case r.Watermark.After(now().Add(clockSlack - r.Keep())):
--- internal/node/retention/orders.go
-func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }
+func now() time.Time { return time.Now().AddDate(0, 0, 4).UTC().Truncate(time.Millisecond) }
`

func TestKnownIssueTwoClocksThatAreAheadRetireSlotsEarly(t *testing.T) {
	t.Parallel()
	bug, err := plant.Parse("clock-ahead", clockAhead)
	if err != nil {
		t.Fatal(err)
	}
	ahead, err := bug.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	nodes := localtest.New(t, local.Config{Nodes: 3, Groups: 4})
	nodes.Nodes[0].Command[0] = ahead
	localtest.StartAll(t, nodes)
	c, slot := adopt(t, nodes), "batch/"+time.Now().UTC().AddDate(0, 0, -3).Format(time.DateOnly)+"/1"
	c.expect(1, proposal(slot, "v"), http.StatusCreated, "v")
	said, err := exec.CommandContext(t.Context(), ahead, "retention", "set", "--yes", "--cluster-id", nodes.ID(), "--endpoints", nodes.Nodes[0].Addr, "batch/", "5d").CombinedOutput()
	t.Logf("%v: %s", err, said)
	answer, _ := c.ask(1, read(slot))
	for since := time.Now(); answer.Status == http.StatusServiceUnavailable && time.Since(since) < answeredWithin; {
		answer, _ = c.ask(1, read(slot))
	}
	var broken error
	if answer.Status == http.StatusGone {
		broken = errors.New("a rule that keeps slots for five days has retired one of three days ago, though two clocks of three are right")
	}
	known.Issue(t, broken)
}
