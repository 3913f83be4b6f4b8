package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheReportHasMediansAndRangesAndFailsOnAWrongAnswer(t *testing.T) {
	dir := t.TempDir()
	save := func(r run) {
		if err := saveRun(dir, r); err != nil {
			t.Fatal(err)
		}
	}
	for _, x := range []float64{3, 50, 2} {
		save(run{Contender: "verdict", trial: trial{testLatency, 3000}, P50: 1, P99: x})
		save(run{Contender: "postgres", trial: trial{testPeak, 0}, PerSecond: 1000 * x})
	}
	var table strings.Builder
	if err := report(&table, dir); err != nil {
		t.Fatal(err)
	}
	for _, row := range []string{"| | verdict | postgres |", "| latency at 3000: p99, ms | 3.0 (2.0–50) |  |", "| peak: thousands a second |  | 3.0 (2.0–50) |"} {
		if !strings.Contains(table.String(), row) {
			t.Errorf("want\n%s\nin\n%s", row, &table)
		}
	}
	if svg, _ := os.ReadFile(filepath.Join(dir, "waits.svg")); !strings.Contains(string(svg), ">verdict<") {
		t.Error("waits.svg lacks Verdict's line")
	}
	save(run{Contender: "postgres", trial: trial{testPeak, 0}, Wrong: 1})
	if report(io.Discard, dir) == nil {
		t.Error("a wrong answer passed")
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
