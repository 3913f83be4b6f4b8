package sim_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/lab/sim"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/sim/overlay"
)

// The runs of a seed compete for the cores, and collect their garbage at different moments.
func TestASeedKeepsThePromisesAndGivesOneHistory(t *testing.T) {
	heavy.Skip(t)
	program, err := overlay.Build(t.Context(), t.TempDir())
	if errors.Is(err, overlay.ErrUnfit) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	simulators := []sim.Simulator{{Program: program}, {Program: program, GOGC: "30"}, {Program: program, GOGC: "200"}}
	const seeds = 16
	var runs [seeds][3]*sim.Run
	var all errgroup.Group
	all.SetLimit(16)
	for seed := range runs {
		for i, s := range simulators {
			all.Go(func() (err error) {
				runs[seed][i], err = s.Run(t.Context(), hook.Order{Seed: uint64(seed), Verbose: i > 0})
				return err
			})
		}
	}
	if err := all.Wait(); err != nil {
		t.Fatal(err)
	}
	var histories []uint64
	for seed, r := range runs {
		if len(r[0].Broken) > 0 {
			t.Errorf("go run ./cmd/simulate --seed %d\n%s", seed, r[0].Report)
		}
		if r[0].History != r[1].History || r[1].History != r[2].History || !bytes.Equal(r[1].Log, r[2].Log) {
			t.Errorf("seed %d gave the histories %x, %x and %x, or different logs", seed, r[0].History, r[1].History, r[2].History)
		}
		if slices.Contains(histories, r[0].History) || r[0].Requests == 0 || len(r[1].Log) == 0 || len(r[1].Timeline) == 0 {
			t.Errorf("seed %d gave another seed's history, or no requests, log or timeline", seed)
		}
		histories = append(histories, r[0].History)
	}
}

// CI requires that each is found.
func TestThePlantedBugsFitTheSource(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.diff")
	if len(files) == 0 {
		t.Fatal("there are none")
	}
	for _, file := range files {
		bug, err := plant.Load(file)
		if err == nil {
			err = bug.Apply("../../..", map[string]string{})
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}
