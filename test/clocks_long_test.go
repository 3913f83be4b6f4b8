//go:build long

package test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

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
--- internal/node/retention/rules.go
-	return retention.Clocks{Monotonic: time.Since(w.started).Milliseconds(), Wall: time.Now().UnixMilli()}
+	return retention.Clocks{Monotonic: time.Since(w.started).Milliseconds(), Wall: now().UnixMilli()}
--- internal/node/retention/orders.go
-func now() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }
+func now() time.Time { return time.Now().AddDate(0, 0, 4).UTC().Truncate(time.Millisecond) }
`

func TestTwoClocksThatAreAheadRetireNoSlotEarly(t *testing.T) {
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
	if err == nil || !strings.Contains(string(said), "ahead of those of the control group") {
		t.Errorf("the rule was not refused for its clocks: %v: %s", err, said)
	}
	c.expect(1, read(slot), http.StatusOK, "v")
}
