package test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// reboot starts stopped nodes without the counters that a reboot ends.
func (c *cluster) reboot(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		c.check(os.RemoveAll(c.Nodes[i].CounterDir))
	}
	c.do("start", nodes...)
}

// goesOn checks that the cluster has kept the slot "payment", and decides another.
func (c *cluster) goesOn(node int, next string) {
	c.t.Helper()
	c.expect(node, proposal("payment", "refund"), http.StatusOK, "capture")
	c.expect(node, proposal(next, "refund"), http.StatusCreated, "refund")
}

func startWithAPayment(t *testing.T) (*cluster, operator) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Groups: 4})
	c.expect(0, proposal("payment", "capture"), http.StatusCreated, "capture")
	return c, operator{t, c.Cluster, c.Endpoints()}
}

func TestDrainedMachinesVoteAgainAfterARebootThoughAnotherIsDead(t *testing.T) {
	heavy.Skip(t)
	c, o := startWithAPayment(t)
	c.do("kill", 4)
	o.run("drain", "--force", "n0", "n1", "n2", "n3", "n4")
	c.do("kill", 0, 1, 2, 3)
	c.reboot(0, 1, 2, 3)
	c.goesOn(1, "next payment")
}

func TestOneCommandEndsTheWaitForAMachineThatDidNotSurviveALossOfPower(t *testing.T) {
	heavy.Skip(t)
	c, o := startWithAPayment(t)
	c.do("kill", 0, 1, 2, 3, 4)
	c.reboot(0, 1, 2, 3)
	for node := range 4 {
		c.expectRefusal(node, read("next payment"))
	}
	o.run("lost", "--yes", "n4")
	c.goesOn(1, "next payment")
}

func TestNodesThatDrainAtEveryStopOutliveTheirPods(t *testing.T) {
	heavy.Skip(t)
	c, _ := startWithAPayment(t)
	c.do("stop", 0, 1)
	for _, n := range c.Nodes[:2] {
		n.Command = append(n.Command, "--drain-at-stop")
	}
	c.startAll()
	c.do("kill", 4)
	c.do("stop", 0, 1)
	c.reboot(0, 1)
	c.goesOn(1, "next payment")
}

// stopByTheUnit does what systemd does with the shipped unit, with a stand-in for systemctl that gives the machine's state.
func (c *cluster) stopByTheUnit(state string, nodes ...int) {
	c.t.Helper()
	unit, err := os.ReadFile("../deploy/verdict.service")
	c.check(err)
	script, bin := regexp.MustCompile(`(?m)^ExecStop=\S+ -c '(.*)'$`).FindSubmatch(unit)[1], c.t.TempDir()
	c.check(exec.Command("sh", "-c", `printf '#!/bin/sh\necho %s\n' "$1" >"$0" && chmod +x "$0"`, filepath.Join(bin, "systemctl"), state).Run())
	for _, i := range nodes {
		stop := exec.Command("sh", "-c", strings.ReplaceAll(string(script), "$$", "$"))
		stop.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "MAINPID=" + strconv.Itoa(c.Nodes[i].PID())}
		c.check(stop.Run())
	}
	c.do("stop", nodes...)
}

func TestTheUnitDrainsAtAShutdownAndNotAtARestart(t *testing.T) {
	heavy.Skip(t)
	if runtime.GOOS != "linux" {
		t.Skip("the unit is for Linux")
	}
	c, _ := startWithAPayment(t)
	c.do("kill", 3, 4)
	c.stopByTheUnit("running", 0)
	c.do("start", 0)
	c.goesOn(0, "a drained node would lack a witness")

	c.do("start", 3)
	c.stopByTheUnit("stopping", 0, 1)
	c.reboot(0, 1)
	c.goesOn(1, "undrained nodes would wait for the fifth")
}
