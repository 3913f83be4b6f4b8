package test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Zone c starts with a seat in only some groups, so the second rule has to move seats too.
func TestHomeRulesChangeUnderLoadAndNoAnswerDoes(t *testing.T) {
	heavy.Skip(t)
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 7, Groups: 20, Zones: strings.Split("aabbcde", ""), Homes: []string{"eu/=a"}})
	run := func(args ...string) (string, error) {
		args = append(args, "--cluster-id", c.ID(), "--endpoints", strings.Join(c.Endpoints(), ","), "--timeout", "1m")
		out, err := exec.CommandContext(t.Context(), localtest.Binary(t), args...).CombinedOutput()
		return string(out), err
	}
	expect := func(want string, args ...string) {
		t.Helper()
		if out, _ := run(args...); !strings.Contains(strings.Join(strings.Fields(out), " "), want) {
			t.Errorf("verdict %s lacks %q:\n%s", args, want, out)
		}
	}
	expect(`slots under "eu/" are decided from zone a`, "status")
	expect("would have no node", "home", "set", "eu/=nowhere")

	// The wiped node comes back with the first cluster file, and so with the first rule.
	c.drive(`{"nodes": 7, "phases": [{"seconds": 6, "rate": 200, "racers": {"1": 0.5, "3": 0.5}, "reads_per_slot": 1, "zipf": 1.2}],
		"faults": [{"at_s": 1, "do": "home", "rule": "eu/=b"}, {"at_s": 1, "do": "kill", "nodes": [0]}, {"at_s": 1, "do": "wipe", "nodes": [0]},
			{"at_s": 2, "do": "start", "nodes": [0]}, {"at_s": 3, "do": "home", "rule": "eu/=c"}]}`,
		load.Config{Prefix: "eu/", Inject: func(f workload.Fault) error {
			if f.Do != "home" {
				return c.Apply(f.Do, f.Nodes.Numbers...)
			}
			if out, err := run("home", "set", f.Rule); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		}})

	expect("eu/=c", "home", "list")
	for i := range 20 {
		expect(`home n4: slots under "eu/"`, "inspect", fmt.Sprint("eu/", i))
	}
	expect("Done", "home", "unset", "eu/")
	expect("by the hash of the name", "inspect", "eu/0")
}

// Each silent endpoint once cost the command its whole timeout, and a lost region's nodes may well come first.
func TestAHomeIsMovedAwayFromALostRegionWithoutWaitingForIt(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 5, Groups: 20, Zones: strings.Split("aabbc", ""), Homes: []string{"=a"}})
	c.do("pause", 0, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, step := range [][2]string{{"set =b", "Done"}, {"list", "=b"}} {
		args := strings.Fields("home " + step[0] + " --timeout 1h --cluster-id " + c.ID() + " --endpoints " + strings.Join(c.Endpoints(), ","))
		if out, err := exec.CommandContext(ctx, localtest.Binary(t), args...).CombinedOutput(); err != nil || !strings.Contains(string(out), step[1]) {
			t.Fatalf("verdict %s: %v\n%s", args, err, out)
		}
	}
	c.expect(2, proposal("moved", "v"), http.StatusCreated, "v")
}
