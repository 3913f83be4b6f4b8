package conformance

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// No preloaded library reaches Go's clock, so package client has this story for itself.
func TestATermThatLapsesInASuspensionEndsOnWaking(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	shim := filepath.Join(t.TempDir(), "suspension.so")
	if said, err := exec.Command("cc", "-shared", "-fPIC", "-o", shim, "drivers/suspension.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	const lease = 20 * time.Second
	forEach(t, packages, func(t *testing.T, name string) {
		slept, err := os.Create(filepath.Join(t.TempDir(), "slept"))
		must(t, err)
		defer slept.Close()
		must(t, slept.Truncate(8))
		d := c.driver(t, name, "LD_PRELOAD="+shim, "SLEPT="+slept.Name())
		holder := d.election(name, "campaign", "first", fmt.Sprint(lease.Milliseconds()))
		holder.result().is(t, "running")
		must(t, d.process.Process.Signal(syscall.SIGSTOP))
		asleep := lease - 3*time.Second // after which the nodes would still take a renewal
		time.Sleep(asleep)
		_, err = slept.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(asleep.Seconds())), 0)
		must(t, err)
		must(t, d.process.Process.Signal(syscall.SIGCONT))
		woken := time.Now()
		if holder.result().is(t, "over", "false"); time.Since(woken) > lease/7 {
			t.Errorf("the term has lasted for another %v", time.Since(woken))
		}
	})
}

func TestATermAndARunOutlastTheirClientsAppendsUnderARateLimit(t *testing.T) {
	const lease = 5 * time.Second
	c := startCluster(alone{t}, local.Config{Nodes: 3}, func(c *cluster) {
		for _, name := range clients {
			_, err := c.authority.IssueClient(name, access.Rights{Propose: []string{""}, Rate: 20}, time.Now().Add(time.Hour))
			must(t, err)
		}
	})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name, c.credential("client-"+name+".pem"))
		holder := d.election(name, "campaign", "first", fmt.Sprint(lease.Milliseconds()))
		holder.result().is(t, "running")
		run := d.leasing(name, lease, patience).running(t, 1)
		rival := c.driver(t, "go").leasing(name, lease, 2*patience)
		for range 8 {
			for range 300 {
				d.begin("chain", 10*time.Second, name, "append", "v", "", "")
			}
			time.Sleep(time.Second)
		}
		if len(holder.results) > 0 || len(rival.results) > 0 {
			t.Errorf("the term has ended %d times, and the run was taken over %d times", len(holder.results), len(rival.results))
		}
		run.end("return", "first")
		rival.result().is(t, "replayed", "first", "1")
	})
}
