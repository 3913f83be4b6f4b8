//go:build long

package claims

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const asApp = "--credential=certs/client-app.pem"

func TestProposeReadAndStatusExitAsPromised(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start("abcd")
	c.expect(4, "propose", asApp, "--timeout=2s", "early", "a group forms only once all have started")
	c.start("e")
	c.awaitAllWell()
	c.expect(3, "read", asApp, "s")
	told := c.expect(0, "propose", asApp, "--key=k", "s", "first") + c.expect(3, "propose", asApp, "s", "second") + c.expect(0, "read", asApp, "s")
	if told != "firstfirstfirst" || !strings.Contains(c.expect(0, "inspect", "s"), "app:k") {
		t.Errorf("they print %q", told)
	}
	c.expect(2, "propose", "s")

	c.stop("e", syscall.SIGTERM)
	c.awaitExit(0, "status", "--can-stop", "d")
	c.stop("d", syscall.SIGTERM)
	for _, args := range [][]string{{"status"}, {"status", "--can-stop", "c"}} {
		if exit, _, _ := c.run(args...); exit == 0 {
			t.Errorf("%v exits 0 with two nodes down", args)
		}
	}
	c.stop("c", syscall.SIGTERM)
	c.expect(4, "read", asApp, "--timeout=2s", "t")
	exit, _, stderr := c.run("propose", asApp, "--timeout=2s", "t", "v")
	key := regexp.MustCompile(`--key[ =]["']?([\w-]+)`).FindStringSubmatch(stderr)
	if exit != 4 || key == nil {
		t.Fatalf("without a majority it exits %d and says %s", exit, stderr)
	}
	c.start("c")
	c.expect(0, "propose", asApp, "--timeout=30s", "--key", key[1], "t", "v")
}

func TestInitAndServeRejectMistakes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	if exit, _, _ := c.run("init", "a=h:7400", "b=h:7401", "c=h:7500"); exit == 0 {
		t.Error("init takes ports that overlap")
	}
	c.write("far.yaml", c.expect(0, "init", "a=192.0.2.1:7400", "b=192.0.2.2:7400", "c=192.0.2.3:7400"))
	if exit, _, stderr := c.run("serve", "--cluster", "far.yaml", "--node", "a", "--data", "a"); exit == 0 || !strings.Contains(stderr, "--insecure") {
		t.Errorf("beyond loopback and without TLS, serve exits %d: %s", exit, stderr)
	}
}

// refusesFor wants a proposal refused for some time, with advice that names the command.
func (c *cluster) refusesFor(command string) {
	app := c.as("client-app.pem")
	c.eventually("a refusal names "+command, func() bool {
		status, body := app.send('a', "PUT", slots+"t", "k", "v")
		if status == 200 || status == 201 {
			c.Fatal("it decides without an operator")
		}
		return strings.Contains(body, command)
	})
	time.Sleep(3 * time.Second)
	c.expect(4, "propose", asApp, "--timeout=2s", "--key=k", "t", "v")
}

func TestARebootWithTwoAwayWaitsForAVouch(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stop("ade", syscall.SIGKILL)
	c.remove("counter-a")
	c.start("a")
	c.refusesFor("vouch")
	c.expect(0, "node", "vouch", "--yes", "--endpoints", c.addresses['a'])
	c.expect(0, "propose", asApp, "--timeout=30s", "--key=k", "t", "v")
}

func TestThreeLostDisksWaitForARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stop("a", syscall.SIGKILL)
	c.expect(0, "propose", asApp, "s", "kept")
	c.stop("b", syscall.SIGKILL)
	c.expect(0, "propose", asApp, "s2", "kept")
	c.stop("c", syscall.SIGKILL)
	c.remove("a", "b", "c")
	c.start("abc")
	c.refusesFor("verdict recover")
}

func TestTheCheckerExitsAsPromised(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.expect(0, "check", "--replicas=3", "--proposers=2", "--renewal=false", "--certificate=proof")
	c.expect(0, "verify", "proof")
	proof := c.read("proof")
	c.write("proof", proof[:len(proof)-9])
	c.expect(3, "verify", "proof")
	c.expect(4, "check", "--replicas=5", "--proposers=3", "--crashes=2", "--budget=100ms")
	c.expect(2, "check", "--stateless", "--certificate=proof")
}

// What a node does with the names is tested in internal/node, which can stop a seat in the middle of a hand-over.
func TestAVouchTellsTheNodeWhichOtherDisksItCovers(t *testing.T) {
	t.Parallel()
	c := found(t, "abc")
	c.start("abc")
	c.awaitAllWell()
	c.expect(0, "node", "vouch", "--yes", "--endpoints", c.addresses['a'], "--also", "b", "--also", "#7")
	c.eventually("the node logs both names", func() bool {
		return strings.Contains(c.read("log"), `also="[b #7]"`) || strings.Contains(c.read("log"), `"also":["b","#7"]`)
	})
}
