//go:build long

package probe

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// These stories have deadlines judged, so they run one at a time.

// It follows docs/upgrading.md. Two of the nodes come back empty, as for a new disk format.
func TestAnUpgradeUnderLoadBreaksNoPromise(t *testing.T) {
	r := startCluster(t).record()
	for _, node := range strings.Split("abcde", "") {
		time.Sleep(2 * time.Second)
		r.awaitExit(0, "status", "--can-stop", node)
		r.binary = nextVerdict
		if node < "d" {
			r.restart(node, syscall.SIGTERM, "down", func() {})
		} else {
			r.restart(node, syscall.SIGTERM, "forget", func() { r.remove(node) })
		}
		r.awaitAllWell()
	}
	if status := r.expect(0, "status"); strings.Count(status, "v9.9.9") != 5 {
		t.Errorf("the status does not show five new releases:\n%s", status)
	}
	r.judge(r.finish())
}

func TestAGroupOfThreeKeepsThePromises(t *testing.T) {
	c := found(t, "abc")
	c.start("abc")
	c.awaitAllWell()
	r := c.record()
	after := func(seconds time.Duration) func() { return func() { time.Sleep(seconds * time.Second) } }

	// The one that missed the most must then decide with only one other.
	r.restart("a", syscall.SIGKILL, "down", after(3))
	r.restart("b", syscall.SIGKILL, "down", func() {
		after(8)()
		r.restart("c", syscall.SIGKILL, "down", after(3))
		after(8)()
	})
	frozen := timed(func() { r.running['a'].Process.Signal(syscall.SIGSTOP); time.Sleep(100 * time.Millisecond) })
	after(8)()
	r.note(frozen, timed(func() { r.running['a'].Process.Signal(syscall.SIGCONT) }), "down", "a")
	r.restart("c", syscall.SIGKILL, "forget", func() { r.remove("c") })
	r.awaitAllWell()
	r.restart("abc", syscall.SIGKILL, "reboot", func() { r.remove("mark-a", "mark-b", "mark-c") })
	after(3)()
	r.judge(r.finish())
}

// It follows docs/members.md. No two nodes are ever down, so every group has a majority throughout.
func TestNodesAreAddedAndRemovedUnderLoad(t *testing.T) {
	c := startCluster(t)
	f, g := c.member('f'), c.member('g')
	r := c.record()
	join := func(node string) {
		r.write("cluster.yaml", r.expect(0, "node", "map"))
		r.expect(0, "certs")
		r.note("0", timed(func() { r.start(node) }), "forget", node)
	}

	r.expect(0, "node", "add", "--detach", f)
	join("f")
	r.restart("f", syscall.SIGKILL, "forget", func() {})
	r.expect(0, "node", "add", f)
	r.expect(0, "node", "add", "--detach", g)
	join("g")
	twin := r.command("node", "add", g)
	twin.Start()
	r.expect(0, "node", "add", g)
	if err := twin.Wait(); err != nil {
		t.Errorf("the same command at the same time: %v", err)
	}

	r.note(timed(func() { r.stop("b", syscall.SIGKILL) }), "never", "down", "b")
	r.expect(0, "node", "remove", "b")
	r.expect(0, "node", "remove", "c")
	r.expect(0, "node", "remove", "c")
	app := r.as("client-app.pem")
	r.eventually("the removed node is not ready", func() bool { status, _ := app.send('c', "GET", "/readyz", "", ""); return status == 503 })
	r.awaitAllWell()

	// A node is not ready while it claims a seat, nor once it is removed, though it still owes answers. The timeline knows of neither.
	judge := r.finish()
	r.write("record", regexp.MustCompile(`(?m)^.*\tready\t.*\n`).ReplaceAllString(r.read("record"), ""))
	r.judge(judge)
}
