// Package examples runs the examples as a reader would, against a cluster with TLS whose
// first node is down. Those that are not in Go need VERDICT_SDKS: see sdk/install-for-tests.
package examples

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestExamples(t *testing.T) {
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4, TLS: true, Mutual: true})
	localtest.Apply(t, cluster, "kill", 0)
	t.Setenv("VERDICT_ENDPOINTS", strings.Join(cluster.Endpoints(), ","))
	t.Setenv("VERDICT_CA", cluster.Flags[1])
	t.Setenv("VERDICT_CREDENTIAL", cluster.Flags[3])
	built := t.TempDir()
	program{"go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", built, "./..."}.run(t)
	inGo := func(name string) program { return program{filepath.Join(built, name)} }

	for language, p := range map[string]program{"go": inGo("batch-owner"), "node": {"node", installed("node/main.mjs")}} {
		t.Run("one worker owns a batch, also after a crash/"+language, func(t *testing.T) {
			needSDK(t, language)
			batch := language + " 100%"
			owner := p.race(t, batch, "WORKER settles batch "+batch, "WORKER leaves batch "+batch+" to WINNER")
			expect(t, p.run(t, batch, owner), owner+" leaves") // another attempt, though by the same worker
			for range 2 {
				expect(t, p.run(t, batch+" resumed", "a", "logged-key"), "a settles")
			}
			expect(t, inGo("batch-owner").run(t, batch, "latecomer"), "to "+owner)
		})
	}
	for language, p := range map[string]program{"go": inGo("retry-or-void"), "python": {installed("python/bin/python"), installed("python/main.py")}} {
		t.Run("all say retry, and one does it/"+language, func(t *testing.T) {
			needSDK(t, language)
			winner := append(p, language).race(t, "retry", "WORKER will retry payment "+language, "WORKER does nothing: another will retry payment "+language)
			expect(t, p.run(t, language, "retry", winner), winner+" does nothing") // another attempt, though by the same worker
			for range 2 {
				expect(t, p.run(t, language+" resumed", "retry", "a", "logged-key"), "a will retry")
			}
			expect(t, inGo("retry-or-void").run(t, language, "void", "latecomer"), "another will retry")
		})
	}
	t.Run("an order is charged once", func(t *testing.T) {
		needSDK(t, "java")
		p := program{"java", "-cp", installed("java/verdict-client.jar") + ":" + installed("java"), "ChargeOnce"}
		first := p.run(t, "1042", "9.99")
		expect(t, first, "^charged 9.99, receipt .")
		expect(t, p.run(t, "1042", "9.99"), "^already "+first)
		expect(t, p.run(t, "1042", "99.9"), "^refused")
	})
	t.Run("a silent leader is told, and succeeded", func(t *testing.T) {
		for _, term := range []int{1, 3} {
			expect(t, inGo("shard-leader").run(t), fmt.Sprintf(
				"^shard 412 is led by eu-west, in term %d\n.* term %[1]d is over\nshard 412 is led by us-east, in term %d\n$", term, term+1))
		}
	})
}

func installed(path string) string { return filepath.Join(os.Getenv("VERDICT_SDKS"), path) }

func needSDK(t *testing.T, language string) {
	if language != "go" && os.Getenv("VERDICT_SDKS") == "" {
		t.Skip("needs VERDICT_SDKS, the folder that sdk/install-for-tests has filled")
	}
}

// program is the start of a command line.
type program []string

func (p program) run(t *testing.T, args ...string) string {
	cmd := exec.Command(p[0], slices.Concat(p[1:], args)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		t.Errorf("%v: %v", cmd, err)
	}
	return string(out)
}

// race runs four workers at once, and returns the one that says it has won.
func (p program) race(t *testing.T, arg, winning, losing string) (winner string) {
	workers := []string{"a", "b", "c", "d"}
	said := make([]string, len(workers))
	var running sync.WaitGroup
	for i, worker := range workers {
		running.Go(func() { said[i] = strings.TrimSpace(p.run(t, arg, worker)) })
	}
	running.Wait()
	for i, worker := range workers {
		if said[i] == strings.ReplaceAll(winning, "WORKER", worker) {
			winner = worker
		}
	}
	for i, worker := range workers {
		if winner == "" || worker != winner && said[i] != strings.NewReplacer("WORKER", worker, "WINNER", winner).Replace(losing) {
			t.Fatalf("the workers said %q", said)
		}
	}
	return winner
}

func expect(t *testing.T, got, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(got) {
		t.Errorf("got %q, want %s", got, pattern)
	}
}
