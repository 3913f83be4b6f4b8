//go:build long

package test

import (
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestEveryExportIsCompleteWhileNodesFailAndForget(t *testing.T) { checkWhileNodesFail(t, "export") }

func TestEveryListingIsCompleteWhileNodesFailAndForget(t *testing.T) {
	checkWhileNodesFail(t, "list", "")
}

func checkWhileNodesFail(t *testing.T, command ...string) {
	c := startCluster(t)
	tr := c.startTraffic(time.Minute)
	steps := []struct {
		faults string
		nodes  []int
	}{
		{"snapshot", []int{2}},
		{"kill", []int{0, 1}},
		{"start", []int{0, 1}},
		{"kill wipe start", []int{3, 4}},
		{"pause", []int{0}},
		{"resume", []int{0}},
		{"kill restore start", []int{2}},
		{"kill start", []int{0, 1, 2, 3, 4}}, // no replica has flushed the latest marks "decided"
	}
	for range 3 {
		for _, step := range steps {
			time.Sleep(500 * time.Millisecond)
			for fault := range strings.FieldsSeq(step.faults) {
				localtest.Apply(t, c.Cluster, fault, step.nodes...)
			}
			t.Logf("after %s of %v: all %d decisions", step.faults, step.nodes, c.expectAll(tr, command...))
			if strings.HasSuffix(step.faults, "start") {
				c.until("status")
			}
		}
	}
}
