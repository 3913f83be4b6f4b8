//go:build long

package claims

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// These stories have deadlines judged, so they run one at a time.

// It follows docs/members.md. Two of the nodes come back empty, as for a new disk format.
func TestAnUpgradeUnderLoadBreaksNoPromise(t *testing.T) {
	r := startCluster(t).record()
	for _, node := range strings.Split("abcde", "") {
		time.Sleep(2 * time.Second)
		r.awaitExit(0, "status", "--can-stop", node)
		r.binary = nextVerdict
		if node < "d" {
			r.restart(node, syscall.SIGTERM, func() {})
		} else {
			r.restart(node, syscall.SIGTERM, func() { r.remove(node) }, "wipe")
		}
		r.awaitAllWell()
	}
	if status := r.expect(0, "status"); strings.Count(status, "v9.9.9") != 5 {
		t.Errorf("the status does not show five new releases:\n%s", status)
	}
	r.judge()
}

func TestAGroupOfThreeKeepsThePromises(t *testing.T) {
	c := found(t, "abc")
	c.start("abc")
	c.awaitAllWell()
	r := c.record()
	after := func(seconds time.Duration) func() { return func() { time.Sleep(seconds * time.Second) } }

	// The one that missed the most must then decide with only one other.
	r.restart("a", syscall.SIGKILL, after(3))
	r.restart("b", syscall.SIGKILL, func() {
		after(8)()
		r.restart("c", syscall.SIGKILL, after(3))
		after(8)()
	})
	r.log("a", func() { r.running['a'].Signal(syscall.SIGSTOP); time.Sleep(100 * time.Millisecond) }, "pause")
	after(8)()
	r.log("a", func() { r.running['a'].Signal(syscall.SIGCONT) }, "resume")
	r.restart("c", syscall.SIGKILL, func() { r.remove("c") }, "wipe")
	r.awaitAllWell()
	r.restart("abc", syscall.SIGKILL, func() { r.remove("counter-a", "counter-b", "counter-c") }, "reboot")
	after(3)()
	r.judge()
}

// It follows docs/members.md. No two nodes are ever down, so every group has a majority throughout.
func TestNodesAreAddedAndRemovedUnderLoad(t *testing.T) {
	c := startCluster(t)
	f, g := c.member('f'), c.member('g')
	r := c.record()
	join := func(node, member string) {
		r.log(node, func() {
			r.expect(0, "node", "add", "--detach", member)
			r.write("cluster.yaml", r.expect(0, "node", "map"))
			r.expect(0, "certs")
			r.start(node)
		}, "add")
	}
	await := func(args ...string) { r.log("", func() { r.expect(0, args...) }, "settle") }

	join("f", f)
	r.restart("f", syscall.SIGKILL, func() {})
	await("node", "add", f)
	join("g", g)
	twin := r.command("node", "add", g)
	twin.Start()
	await("node", "add", g)
	if err := twin.Wait(); err != nil {
		t.Errorf("the same command at the same time: %v", err)
	}

	r.log("b", func() { r.stop("b", syscall.SIGKILL) }, "kill")
	for _, node := range []string{"b", "c"} {
		r.log(node, func() {}, "remove")
		await("node", "remove", node)
	}
	r.expect(0, "node", "remove", "c")
	app := r.as("client-app.pem")
	r.eventually("the removed node is not ready", func() bool { status, _ := app.send('c', "GET", "/readyz", "", ""); return status == 503 })
	r.awaitAllWell()
	r.judge()
}
