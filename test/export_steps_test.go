package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// importNote imports an export that has one line.
func (c *cluster) importNote(note string) {
	file := filepath.Join(c.t.TempDir(), "export")
	c.check(os.WriteFile(file, []byte(`{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c"}
`+note+`
{"verdict_export":"trailer","lines":1}
`), 0o600))
	c.output("import", file)
}

func TestAnExportThatEndsInsideADateHasItsSealOrIsRefused(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const step = `{"prefix":"pay/","dated_before":"2025-01-08T00:00:00Z","dates":"strict"}`
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	layout, err := topology.Load(c.File)
	c.check(err)
	c.importNote(`{"sealed":` + step + `}`)
	for _, prefix := range []string{"pay/2025-", "pay/2024", "pay/2025-01-07"} {
		file := filepath.Join(t.TempDir(), "export")
		c.exits(1, `export the prefix "pay/"`, "export", "--endpoints", c.Nodes[0].Addr, "--cluster-id", layout.Cluster.String(), "--prefix", prefix, "--output", file)
		if _, err := os.Stat(file); err == nil {
			t.Errorf("the export of %s was written", prefix)
		}
	}
	for prefix, sealed := range map[string]bool{"p": true, "pay/": true, "pay/2025-01-07/": true, "pay/2025-02": false, "pay/x": false} {
		if export := c.output("export", "--prefix", prefix); strings.Contains(export, `{"sealed":`) != sealed {
			t.Errorf("the export of %s is\n%s", prefix, export)
		}
	}
	c.importNote(`{"retired":` + strings.Replace(step, "01-08", "01-05", 1) + `}`)
	if export := c.output("export", "--prefix", "pay/2024-"); !strings.Contains(export, `{"retired":`) {
		t.Errorf("the export of a year whose sealed names are all retired is\n%s", export)
	}
	for _, prefix := range []string{"pay/202", "pay/2025-", "pay/2025-01-05", "pay/2025-01-07", "pay/2025-01-07T12", "pay/2025/01/07"} {
		c.exits(1, `export the prefix "pay/"`, "export", "--endpoints", c.Nodes[0].Addr, "--cluster-id", layout.Cluster.String(), "--prefix", prefix)
	}
	c.importNote(`{"retired":` + step + `}`)
	if export := c.output("export", "--prefix", "pay/2025-"); !strings.Contains(export, `{"retired":`+step) {
		t.Errorf("once the names are retired, their export is\n%s", export)
	}
}

func TestAnExportDoesNotBeginWithoutTheSealsOfEveryGroupUnlessItMarksGaps(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 4, Groups: 8})
	layout, err := topology.Load(c.File)
	c.check(err)
	coordinator, apart := c.coordinatorAndSlotApart()
	kept := "kept"
	for layout.GroupOf(kept) != topology.ControlGroup {
		kept += "x"
	}
	c.expect(coordinator, proposal(kept, "v"), http.StatusCreated, "v")
	c.output("seal", "--yes", "old/")
	var coordinators, others []int
	for _, seat := range layout.Groups[layout.GroupOf(apart)] {
		if _, is := layout.SeatOf(topology.ControlGroup, seat.Node); is {
			coordinators = append(coordinators, int(seat.Node)-1)
		} else {
			others = append(others, int(seat.Node)-1)
		}
	}
	c.do("kill", coordinators[0], others[0])
	file := filepath.Join(t.TempDir(), "export")
	export := []string{"export", "--endpoints", c.Nodes[coordinator].Addr, "--cluster-id", layout.Cluster.String(), "--timeout", "5s", "--output", file}
	c.exits(4, "has confirmed its seals", export...)
	c.exits(4, "has confirmed its seals", append(export, "--skip-stopped")...)
	text, err := os.ReadFile(file)
	c.check(err)
	lines := slices.Sorted(strings.Lines(string(text)))
	if !strings.Contains(string(text), kept) || !strings.Contains(string(text), `"gap"`) || len(slices.Compact(lines)) != len(lines) {
		t.Errorf("the export is\n%s", text)
	}
}
