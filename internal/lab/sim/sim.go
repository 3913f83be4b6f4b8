// Package sim runs whole clusters in a deterministic simulation: the shipped nodes and Go
// client, on a simulated clock, scheduler, network and disks. A seed draws the cluster, the
// load, the faults and the product's constants. docs/checker.md describes it.
//
// This package starts one process for each seed, and searches and shrinks. Package overlay
// builds the program of that process, which is package world.
package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/sim/overlay"
)

// Simulator runs seeds on one build of the product.
type Simulator struct {
	*overlay.Program
	GOGC string // changes nothing in a run. By default, only large runs collect garbage.
	// OverloadEvery makes one seed in so many of a search one of an overload. If it is 0, none is.
	OverloadEvery uint64
	// MixedStamps is that of each order of a search.
	MixedStamps bool
}

// Run is the outcome of one seed.
type Run struct {
	hook.Order
	hook.Result
	Log []byte        // of all nodes and of the faults, if Verbose
	CPU time.Duration // that it took
}

// hangPatience is real time, and only for a run that neither ends nor moves its clock.
const hangPatience = 20 * time.Minute

var crashHistory = regexp.MustCompile(`(?m)^history 0x([0-9a-f]+)$`)

// Run runs one seed. A panic in a node is a broken promise, and no error.
func (s Simulator) Run(ctx context.Context, order hook.Order) (*Run, error) {
	limited, cancel := context.WithTimeout(ctx, hangPatience)
	defer cancel()
	text, _ := json.Marshal(order) // numbers and strings always encode
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(limited, s.Path)
	cmd.Env = []string{hook.OrderVariable + "=" + string(text), "GOMAXPROCS=1", "GOGC=" + cmp.Or(s.GOGC, "off"), "GOMEMLIMIT=1GiB", "TZ=UTC"}
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	err := cmd.Run()
	if ctx.Err() != nil || cmd.ProcessState == nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	run := &Run{Order: order, Log: stderr.Bytes(), CPU: cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()}
	lines := bytes.Split(bytes.TrimSpace(stdout.Bytes()), []byte("\n"))
	if unread := json.Unmarshal(lines[len(lines)-1], &run.Result); err == nil {
		return run, unread
	}
	if !cmd.ProcessState.Exited() {
		return nil, fmt.Errorf("seed %d was ended from outside: %w", order.Seed, err)
	}
	run.describeCrash()
	return run, nil
}

// describeCrash makes a Result of what the runtime printed.
func (r *Run) describeCrash() {
	r.Broken = []string{string(history.StaysUp)}
	if match := crashHistory.FindSubmatch(r.Log); match != nil {
		r.History, _ = strconv.ParseUint(string(match[1]), 16, 64)
	}
	lines := slices.DeleteFunc(strings.Split(string(r.Log), "\n"), func(line string) bool { return strings.HasPrefix(line, "at=") })
	r.Report = fmt.Sprintf("seed %d: BROKEN: %s\n\n%s\n", r.Seed, history.StaysUp, strings.Join(lines[:min(len(lines), 40)], "\n"))
}

// Search runs so many seeds on all cores, and shows each run to visit, one at a time, until that returns false.
func (s Simulator) Search(ctx context.Context, first uint64, count int, visit func(*Run) bool) error {
	searching, stop := context.WithCancel(ctx)
	defer stop()
	var runs errgroup.Group
	var mu sync.Mutex
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+uint64(count) && searching.Err() == nil; seed++ {
		runs.Go(func() error {
			run, err := s.Run(searching, hook.Order{Seed: seed, MixedStamps: s.MixedStamps, Overload: s.OverloadEvery > 0 && (seed-1)%s.OverloadEvery == 0})
			if err == nil && seed%repeatEvery == 0 {
				err = s.repeat(searching, run)
			}
			mu.Lock()
			defer mu.Unlock()
			if searching.Err() != nil {
				return ctx.Err()
			}
			if err != nil || !visit(run) {
				stop()
			}
			return err
		})
	}
	return runs.Wait()
}

// repeatEvery is how many seeds a search runs for each that it runs twice. A change
// to the product that lets the real world in would otherwise go unnoticed.
const repeatEvery = 50

func (s Simulator) repeat(ctx context.Context, run *Run) error {
	s.GOGC = "300"
	again, err := s.Run(ctx, run.Order)
	if err == nil && again.History != run.History {
		err = fmt.Errorf("seed %d gave two histories, so the nodes depend on something that is not simulated", run.Seed)
	}
	return err
}

// Shrink leaves out as many of a failed run's steps and drawn constants as it can, so that the
// same promise is still broken. To leave one out changes all the timing after it, so a
// failure that needs a narrow race may keep steps that only happen to lead there.
func (s Simulator) Shrink(ctx context.Context, failed *Run) (*Run, error) {
	for size := len(failed.Ingredients); size > 0; {
		chunks := slices.Collect(slices.Chunk(failed.Ingredients, size))
		smaller, err := s.firstThatFails(ctx, failed, chunks)
		if err != nil {
			return nil, err
		}
		if smaller == nil {
			size /= 2
		} else {
			failed, size = smaller, min(size, len(smaller.Ingredients))
		}
	}
	return failed, nil
}

// firstThatFails tries a run without each of some chunks. The answer does not depend on the number of cores.
func (s Simulator) firstThatFails(ctx context.Context, failed *Run, chunks [][]hook.Ingredient) (*Run, error) {
	for batch := range slices.Chunk(chunks, runtime.GOMAXPROCS(0)) {
		runs := make([]*Run, len(batch))
		var tries errgroup.Group
		for i, chunk := range batch {
			order := hook.Order{Seed: failed.Seed, Overload: failed.Overload, MixedStamps: failed.MixedStamps, Without: slices.Clone(failed.Without)}
			for _, ingredient := range chunk {
				order.Without = append(order.Without, ingredient.Name)
			}
			tries.Go(func() (err error) {
				runs[i], err = s.Run(ctx, order)
				return err
			})
		}
		if err := tries.Wait(); err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(runs, func(r *Run) bool { return slices.Contains(r.Broken, failed.Broken[0]) }); i >= 0 {
			return runs[i], nil
		}
	}
	return nil, nil
}
