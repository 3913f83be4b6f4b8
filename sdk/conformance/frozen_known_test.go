//go:build known

package conformance

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// A package gives each node a little longer than the slowest recent answer took.
func TestKnownIssueTwoFrozenNodesAreHedgedLateJustAfterASlowAnswer(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 5})
	forEach(t, packages, func(t *testing.T, name string) {
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		d.read(name).is(t, "Undecided")
		answerSlowly(f, d)
		var asked atomic.Int64
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/frozen") && asked.Add(1) <= 2 {
				<-r.Context().Done()
				return true
			}
			return answerAtOnce(node, w, r)
		})
		began := time.Now()
		d.read("frozen").is(t, "value", "v")
		var broken error
		took := time.Since(began)
		if took > history.Patience {
			broken = fmt.Errorf("three nodes answer at once, and a call took %v", took)
		}
		known.Race(t, broken, known.AtMost("the call's time", took, 8*time.Second))
	})
}
