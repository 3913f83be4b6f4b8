package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// expectAtEveryNode asks each node until it is available.
func (c *cluster) expectAtEveryNode(method, slot, says string) {
	c.t.Helper()
	for _, n := range c.Nodes {
		if _, answer := c.insistAt(n.Addr, method, "/v1/slots/"+slot, map[string]string{http.MethodPut: "rival"}[method]); !strings.Contains(answer, says) {
			c.t.Errorf("%s of %s at %s gets %s, want %s", method, slot, n.Name, answer, says)
		}
	}
}

// expectHiddenStep checks a cluster that holds what halfDoneStep has kept, under a seal.
func (c *cluster) expectHiddenStep(old *topology.Map) {
	c.t.Helper()
	for i := range 12 {
		says := map[bool]string{true: "problem:retired", false: "v"}[old.GroupOf(undatedName(i)) == 1]
		if _, answer := c.insist(http.MethodGet, "/v1/slots/"+undatedName(i), ""); says == "v" && answer != says {
			c.t.Errorf("%s was kept, and reads as %s", undatedName(i), answer)
		} else if says != "v" {
			c.expectAtEveryNode(http.MethodGet, undatedName(i), says)
			c.expectAtEveryNode(http.MethodPut, undatedName(i), says)
		}
	}
	if end := c.endOfListing("r/2024/03/01HR"); !errors.Is(end, client.ErrRetired) {
		c.t.Errorf("a listing ends with %v", end)
	}
}

func TestNoNameThatAStepMayHaveDeletedReadsAsSealed(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	for way, carry := range map[string]func(old, c *cluster){
		"a seal of an earlier release": func(old, c *cluster) {
			c.output("import", old.exportToFile())
			layout, err := topology.Load(c.File)
			c.check(err)
			c.markGroup(layout, 0, seal.Marker{Span: seal.Prefix("r/"), Stage: seal.Sealed})
		},
		"keep under a seal": func(old, c *cluster) {
			old.output("seal", "--yes", "r/")
			c.output("import", "--undated-names=keep", old.exportToFile())
		},
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			old, layout := halfDoneStep(t, t.TempDir())
			c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
			carry(old, c)
			c.expectHiddenStep(layout)
			for _, never := range []string{"r/x", "r/2199/03/01HR"} {
				c.expectAtEveryNode(http.MethodGet, never, "problem:sealed")
			}
			if feed := c.output("watch", "--until-complete", "r/2024/03/01HR"); !strings.Contains(feed, `"retired":`) {
				t.Errorf("a watch is told of no retirement:\n%s", feed)
			}

			backup, restored := t.TempDir(), startClusterOf(t, local.Config{Nodes: 3, Groups: 1, ForRestore: true})
			c.output("backup", "--until-complete", backup)
			restored.output("restore", backup)
			restored.output("open")
			restored.expectHiddenStep(layout)
			for _, prefix := range []string{"r/", "r/2024/03/01HR"} {
				file, next := filepath.Join(t.TempDir(), "export"), startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
				c.output("export", "--prefix", prefix, "--output", file)
				next.output("import", "--wider-retirements=apply", file)
				next.expectHiddenStep(layout)
			}
		})
	}
}

func TestAnImportUnderASealStillFailsForANameThatReadsAsRetired(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.output("import", c.exportOf(`{"retired":{"prefix":"r/","dated_before":"2025-01-01T00:00:00Z","dates":"strict"}}`, `{"sealed":{"prefix":"r/2024/"}}`))
	c.expectAtEveryNode(http.MethodGet, undatedName(1), "problem:retired")
	if _, err := c.verdict("import", c.exportOf(fmt.Sprintf(`{"slot":%q,"value":"v","key":"k"}`, undatedName(1)))); !strings.Contains(fmt.Sprint(err), "sealed") {
		t.Errorf("the import ends with %v", err)
	}
	if end := c.endOfListing("r/2023/03/01HR"); end != nil {
		t.Errorf("a listing of names that are not sealed ends with %v", end)
	}
	c.expect(0, proposal("r/2023/03/01HR", "v"), http.StatusCreated, "v")
}

// A consumer may erase its own copies of what the feed calls retired.
func TestAWatchCallsNoPrefixRetiredThatIsOnlySealed(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	c.output("import", c.exportOf(`{"retired":{"prefix":"r/","dated_before":"2025-01-01T00:00:00Z","dates":"strict"}}`,
		`{"slot":"r/2024-03-01rerun/1","value":"v","key":"k"}`, `{"sealed":{"prefix":"r/"}}`))
	feed := c.output("watch", "--until-complete", "r/2024-03-01rerun/")
	if !strings.Contains(feed, `"slot":`) || strings.Count(feed, `"retired":`) != 1 || !strings.Contains(feed, `"dated_before":`) {
		t.Errorf("the feed is:\n%s", feed)
	}
}

func (c *cluster) exportOf(lines ...string) string {
	file := filepath.Join(c.t.TempDir(), "export")
	c.check(os.WriteFile(file, fmt.Appendf(nil, `{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c"}
%s
{"verdict_export":"trailer","lines":%d}
`, strings.Join(lines, "\n"), len(lines)), 0o600))
	return file
}
