package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/load"
)

func TestMediansAreHeldAgainstEtcdsAndTheTargets(t *testing.T) {
	dir, runs := t.TempDir(), int64(0)
	save := func(contender, workload string, clients int, figures ...float64) {
		for _, figure := range figures {
			runs++
			r := load.Report{Workload: workload, Clients: clients, Started: time.Unix(runs, 0), DecisionsPerSecond: figure}
			r.Proposals = load.Waits{P50: 1, P90: 1, P99: load.Millis(figure), P999: 99, Max: 99}
			text, _ := json.Marshal(r)
			if _, err := saveRun(dir, contender, text); err != nil {
				t.Fatal(err)
			}
		}
	}
	save("etcd", "peak", 0, 12, 9, 10)
	save("verdict-http", "peak", 0, 3, 50, 2)
	save("verdict-go", "peak", 0, 5)
	save("baseline-http", "peak", 0, 7, 9)
	save("etcd", "flat-out", 1024, 20000)
	save("verdict-http", "flat-out", 1024, 40000)
	save("verdict-go", "flat-out", 1024, 60000)

	set, err := loadResults(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{
		"| etcd | verdict-http | verdict-go | baseline-http |",
		"| peak: proposal p99, ms | 10.0 (9.00-12.0) | 3.00 (2.00-50.0), 0.3x, meets 0.4 | 5.00, 0.5x, MISSES 0.4 | 8.00 (7.00-9.00), 0.8x |",
		"| flat-out: decisions a second | 20000 | 40000, 2x, meets 1.5 | 60000, 3x, MISSES 4 |  |",
	} {
		if table := set.Table(); !strings.Contains(table, row) {
			t.Errorf("want\n%s\nin\n%s", row, table)
		}
	}
	if err := set.Plot(dir); err != nil {
		t.Fatal(err)
	}
	if svg, _ := os.ReadFile(filepath.Join(dir, "peak.svg")); !strings.Contains(string(svg), "baseline-http") {
		t.Error("peak.svg lacks the baseline")
	}
}

func TestColumnsWithOneTitleShareAPanel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "costs")
	table := "nodes,memory: fresh,memory: used,frames\n5,30,35,18\n50,31,36,18\n"
	if err := os.WriteFile(path+".csv", []byte(table), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := chart(path + ".csv"); err != nil {
		t.Fatal(err)
	}
	svg, _ := os.ReadFile(path + ".svg")
	for label, want := range map[string]int{"memory": 1, "fresh": 1, "used": 1, "frames": 1, "nodes": 2} {
		if got := strings.Count(string(svg), ">"+label+"<"); got != want {
			t.Errorf("%q is drawn %d times, want %d", label, got, want)
		}
	}
}
