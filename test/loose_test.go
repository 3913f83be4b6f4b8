package test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/store"
)

func undatedName(i int) string { return fmt.Sprint("r/2024/03/01HR", i) }

// halfDoneStep returns a cluster in which a retention step of release 0.2.0 has reached only group 1, after a first backup.
func halfDoneStep(t *testing.T, backup string) (*cluster, *topology.Map) {
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 3})
	layout, err := topology.Load(c.File)
	c.check(err)
	for i := range 12 {
		c.expect(0, proposal(undatedName(i), "v"), http.StatusCreated, "v")
		c.expect(0, proposal(fmt.Sprint("r/2024/03/01/", i), "v"), http.StatusCreated, "v")
	}
	c.output("backup", "--until-complete", backup)
	c.markGroup(layout, 1, seal.Marker{Span: seal.Dated("r/", uint64(time.Now().Add(-time.Hour).UnixMilli())), Stage: seal.Retired})
	return c, layout
}

// markGroup gives a group a marker on every disk, as an earlier release would have.
func (c *cluster) markGroup(layout *topology.Map, group uint32, marker seal.Marker) {
	c.do("stop", 0, 1, 2)
	for i, n := range c.Nodes {
		s, err := store.Open(store.Options{Dir: n.Data, Cluster: layout.Cluster, Node: uint32(i + 1), NodeName: n.Name, CounterDir: n.CounterDir, Logger: slog.New(slog.DiscardHandler)})
		c.check(err)
		c.check(errors.Join(s.Commit([]store.Update{{Group: s.Group(group), Batch: replica.Batch{Markers: s.Group(group).Markers().With(marker)}}}), s.Close()))
	}
	c.startAll()
}

func TestWhatAHalfDoneStepOfTheLastReleaseHasKeptSurvives(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	for way, carry := range map[string]func(old *cluster, backup string) *cluster{
		"an export": func(old *cluster, _ string) *cluster {
			for groups := range 2 { // and an export of its import
				c := startClusterOf(old.t, local.Config{Nodes: 3, Groups: 1 + groups})
				c.output("import", old.exportToFile())
				old = c
			}
			return old
		},
		"a backup": func(old *cluster, backup string) *cluster {
			old.output("backup", "--until-complete", backup)
			c := startClusterOf(old.t, local.Config{Nodes: 3, Groups: 2, ForRestore: true})
			for range 2 { // the second run finds the step's seal
				c.output("restore", backup)
			}
			c.output("open")
			return c
		},
		"a recovery": func(c *cluster, _ string) *cluster {
			c.do("kill", 0, 1, 2)
			c.recoverAll(0, "lost nothing")
			return c
		},
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			backup := t.TempDir()
			old, layout := halfDoneStep(t, backup)
			c := carry(old, backup)
			expect := func(slot string, want int, says string) {
				if status, answer := c.insist(http.MethodPut, "/v1/slots/"+slot, "rival"); status != want || !strings.Contains(answer, says) {
					t.Errorf("%s gets %d %s, want %d %s", slot, status, answer, want, says)
				}
			}
			for i := range 12 {
				if expect(fmt.Sprint("r/2024/03/01/", i), http.StatusGone, "retired"); layout.GroupOf(undatedName(i)) == 1 {
					expect(undatedName(i), http.StatusGone, "retired")
				} else {
					expect(undatedName(i), http.StatusOK, "v")
				}
			}
			feed := c.output("watch", "--until-complete", "r/2024/03/01HR")
			if !strings.Contains(feed, `"retired":{"prefix":"r/2024/03/01HR"}`) {
				t.Errorf("a watch of a longer prefix is told of no retirement:\n%s", feed)
			}
			for i := range 12 {
				if given := strings.Contains(feed, `"`+undatedName(i)+`"`); given != (layout.GroupOf(undatedName(i)) != 1) {
					t.Errorf("%s is in the feed: %v", undatedName(i), given)
				}
			}
		})
	}
}

func TestARestoreLeavesOutWhatWasRetiredUnderAHalfDoneStep(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	backup := t.TempDir()
	old, layout := halfDoneStep(t, backup)
	old.output("backup", "--until-complete", backup)
	var kept []string
	for i := range 12 {
		if layout.GroupOf(undatedName(i)) != 1 {
			kept = append(kept, undatedName(i))
		}
	}
	old.output("retire", "--yes", "--slot", kept[0])
	old.output("backup", "--until-complete", backup)
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1, ForRestore: true})
	c.output("restore", backup)
	c.output("open")
	for i, slot := range kept {
		if _, answer := c.insist(http.MethodPut, "/v1/slots/"+slot, "rival"); i > 0 && answer != "v" || i == 0 && !strings.Contains(answer, "problem:retired") {
			t.Errorf("%s gets %s", slot, answer)
		}
	}
}

func TestAHalfDoneStepShowsUnderALongerPrefix(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	const some, none = "r/2024/03/01HR", "r/2024/03/01HX"
	original, layout := halfDoneStep(t, t.TempDir())
	imported := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	imported.output("import", original.exportToFile())
	for _, old := range []*cluster{original, imported} {
		if end := old.endOfListing(none); !errors.Is(end, client.ErrRetired) {
			t.Errorf("a listing ends with %v", end)
		}
		c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
		move := func(prefix string, flags ...string) {
			file := filepath.Join(t.TempDir(), "export")
			old.output("export", "--prefix", prefix, "--output", file)
			c.output(append(append([]string{"import"}, flags...), file)...)
		}
		expect := func(slot string, kept bool) {
			if _, answer := c.insist(http.MethodPut, "/v1/slots/"+slot, "rival"); kept && answer != "v" || !kept && !strings.Contains(answer, "retired") {
				t.Errorf("%s gets %s", slot, answer)
			}
		}
		move(none)
		expect(none+"1", false)
		move(some, "--wider-retirements=close")
		for i := range 12 {
			expect(undatedName(i), layout.GroupOf(undatedName(i)) != 1)
		}
	}
}

// importOfHalfDoneStep returns a cluster, and a name that reads as retired there.
func importOfHalfDoneStep(t *testing.T) (c *cluster, gone string) {
	old, _ := halfDoneStep(t, t.TempDir())
	c, gone = startClusterOf(t, local.Config{Nodes: 3, Groups: 1}), undatedName(99)
	c.output("import", old.exportToFile())
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone, ""); !strings.Contains(answer, "retired") {
		t.Fatal(answer)
	}
	return c, gone
}

func TestNoSealHidesHalfRetiredNames(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c, gone := importOfHalfDoneStep(t)
	for _, wide := range []string{"r/", "r", "--all"} {
		if _, err := c.verdict("seal", "--yes", wide); !strings.Contains(fmt.Sprint(err), "finish the step") {
			t.Fatalf("a seal of %s ends with %v", wide, err)
		}
	}
	c.output("seal", "--yes", "r/2024/")
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone+"x", ""); !strings.Contains(answer, "problem:retired") {
		t.Errorf("a name that may have been deleted reads as %s", answer)
	} else if err := c.endOfListing(gone); !errors.Is(err, client.ErrRetired) {
		t.Errorf("a listing ends with %v", err)
	}

	_, refusal := c.verdict("seal", "--yes", "r/")
	advice := regexp.MustCompile(`echo '(.*)' \| verdict (.*) -;`).FindStringSubmatch(strings.ReplaceAll(refusal.Error(), `\"`, `"`))
	file := filepath.Join(t.TempDir(), "step")
	c.check(os.WriteFile(file, []byte(advice[1]), 0o600))
	c.output(append(strings.Fields(advice[2]), file)...)
	c.output("seal", "--yes", "r/")
	if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone+"x", ""); !strings.Contains(answer, "problem:retired") {
		t.Errorf("once the step is finished, it reads as %s", answer)
	}
}

func TestAnImportAsksIfASealCoversAHalfDoneStep(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	old, layout := halfDoneStep(t, t.TempDir())
	old.output("seal", "--yes", "r/")
	file := old.exportToFile()
	for _, choice := range []string{"keep", "retire"} {
		c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
		if _, err := c.verdict("import", file); !strings.Contains(fmt.Sprint(err), "--undated-names") {
			t.Fatalf("without a choice, the import ends with %v", err)
		}
		c.output("import", "--undated-names", choice, file)
		for i := range 12 {
			status, answer := c.insist(http.MethodPut, "/v1/slots/"+undatedName(i), "rival")
			kept := choice == "keep" && layout.GroupOf(undatedName(i)) != 1
			if kept != (answer == "v") || !kept && status != http.StatusGone || choice == "retire" && !strings.Contains(answer, "problem:retired") {
				t.Errorf("with %s, %s gets %d %s", choice, undatedName(i), status, answer)
			}
		}
	}
}

func TestALaterLooseSealDoesNotHideHalfRetiredNames(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	first, gone := importOfHalfDoneStep(t)
	file := filepath.Join(t.TempDir(), "export")
	first.check(os.WriteFile(file, []byte(`{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c"}
{"sealed":{"prefix":"r/","dated_before":"`+time.Now().Add(-30*time.Minute).UTC().Format(time.RFC3339)+`"}}
{"verdict_export":"trailer","lines":1}
`), 0o600))
	first.output("import", file)
	clusters := []*cluster{first}
	for _, prefix := range []string{"r", gone} {
		c, file := startClusterOf(t, local.Config{Nodes: 3, Groups: 1}), filepath.Join(t.TempDir(), "export")
		first.output("export", "--prefix", prefix, "--output", file)
		c.output("import", file)
		clusters = append(clusters, c)
	}
	for i, c := range clusters {
		if _, answer := c.insist(http.MethodGet, "/v1/slots/"+gone+"x", ""); !strings.Contains(answer, "problem:retired") {
			t.Errorf("cluster %d says of a name that may have been deleted: %s", i, answer)
		}
		if err := c.endOfListing(gone); !errors.Is(err, client.ErrRetired) {
			t.Errorf("a listing of cluster %d ends with %v", i, err)
		}
	}
}

func TestExportsOfASealedClusterRetireNoNameThatItsWatermarkKeeps(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	old, c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2}), startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	years := []string{"r/2023/", "r/2024/"}
	for _, year := range years {
		old.expect(0, proposal(year+"03/01HR", "v"), http.StatusCreated, "v")
	}
	file := filepath.Join(t.TempDir(), "export")
	old.check(os.WriteFile(file, []byte(`{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c"}
{"retired":{"prefix":"r/","dated_before":"2025-01-01T00:00:00Z","dates":"strict"}}
{"verdict_export":"trailer","lines":1}
`), 0o600))
	old.output("import", file)
	old.output("seal", "--all", "--yes")
	for _, year := range years {
		file := filepath.Join(t.TempDir(), "export")
		old.output("export", "--prefix", year, "--output", file)
		c.output("import", "--wider-retirements=apply", file)
		if _, answer := c.insist(http.MethodGet, "/v1/slots/"+year+"03/01HR", ""); answer != "v" {
			t.Errorf("the decision under %s reads as %s", year, answer)
		}
	}
}

// partsOfAStep returns a file with an export for each year, as after a half-done step. That has kept nothing of 2022.
func (c *cluster) partsOfAStep(years ...int) string {
	var text []byte
	for _, year := range years {
		lines := []string{`{"retired":{"prefix":"r/","dated_before":"2025-01-01T00:00:00Z"}}`}
		if year != 2022 {
			lines = append(lines, fmt.Sprintf(`{"slot":"r/%d/03/01HR","value":"v","key":"k"}`, year))
		}
		text = fmt.Appendf(text, `{"verdict_export":"header","cluster":"8187fb8f489b01ab1a5b6e5407ff526c","prefix":"r/%d/"}
%s
{"verdict_export":"trailer","lines":%d}
`, year, strings.Join(lines, "\n"), len(lines))
	}
	file := filepath.Join(c.t.TempDir(), "export")
	c.check(os.WriteFile(file, text, 0o600))
	return file
}

func TestOnePartOfAHalfDoneStepDoesNotShutOutTheOthers(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
	for _, year := range []int{2022, 2023, 2024} {
		if _, err := c.verdict("import", "--wider-retirements=apply", c.partsOfAStep(year)); !strings.Contains(fmt.Sprint(err), "--wider-retirements=close") {
			t.Errorf("the import of %d alone ends with %v", year, err)
		}
	}
	c.output("import", "--wider-retirements=close", c.partsOfAStep(2022, 2023, 2024))
	for slot, want := range map[string]int{"r/2023/03/01HR": http.StatusOK, "r/2024/03/01HR": http.StatusOK, "r/2022/03/01HR": http.StatusGone, "r/2024/03/01/1": http.StatusGone} {
		if status, answer := c.insist(http.MethodPut, "/v1/slots/"+slot, "rival"); status != want || answer != "v" && !strings.Contains(answer, "problem:retired") {
			t.Errorf("%s gets %d %s", slot, status, answer)
		}
	}
}

func TestAnImportFailsIfAnEarlierOneHasShutOutWhatAStepKept(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	for _, first := range []int{2022, 2023} { // which retires the names, and which seals them
		c := startClusterOf(t, local.Config{Nodes: 3, Groups: 1})
		for range 2 {
			c.output("import", "--wider-retirements=close", c.partsOfAStep(first))
			c.output("retire", "--yes", "--slot", "r/2023/03/01HR") // an ordered retirement is no loss
		}
		if _, err := c.verdict("import", "--wider-retirements=close", c.partsOfAStep(2024)); !strings.Contains(fmt.Sprint(err), "1 decisions were NOT imported") {
			t.Errorf("after the import of %d, the next ends with %v", first, err)
		}
	}
}

func (c *cluster) endOfListing(prefix string) (end error) {
	for _, err := range c.newClient().List(c.t.Context(), client.ListQuery{Prefix: prefix}) {
		end = err
	}
	return end
}

// insist sends a request that names the cluster to its last node, for as long as that is unavailable.
func (c *cluster) insist(method, path, body string) (status int, answer string) {
	return c.insistAt(c.Nodes[len(c.Nodes)-1].Addr, method, path, body)
}

func (c *cluster) insistAt(addr, method, path, body string) (status int, answer string) {
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if status, answer = c.send(addr, method, path, body, true); status != http.StatusServiceUnavailable || time.Now().After(end) {
			return status, answer
		}
	}
}
