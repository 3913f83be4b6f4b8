//go:build long

package claims

import (
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// needs skips a story where the machine cannot run a command that it rests on.
func needs(t *testing.T, command ...string) {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Skipf("%v: %v %s", command, err, out)
	}
}

// reboot has the nodes that start from now on see another boot of the machine. Their rollback counters stay, as on a disk.
func (c *cluster) reboot() {
	c.write("boot", "0f0e0d0c-0b0a-4908-8706-050403020100\n")
	c.wrapper = []string{"unshare", "-rm", "sh", "-c", `mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"`, "sh"}
}

func (c *cluster) takeImages(nodes string) {
	for _, node := range strings.Split(nodes, "") {
		must(0, local.TakeImage(c.path(node), c.path("image-"+node)))
	}
}

// putImagesBack stands in for a restore block for block, which leaves only the rollback counter to tell.
func (c *cluster) putImagesBack(nodes string) {
	for _, node := range strings.Split(nodes, "") {
		must(0, local.PutImageBack(c.path("image-"+node), c.path(node)))
		c.remove("counter-" + node + "/verdict") // the lasting counter
	}
}

func TestOnlyTwoFlagsSpareTheWaitAfterAReboot(t *testing.T) {
	needs(t, "unshare", "-rm", "true")
	t.Parallel()
	for _, flag := range []string{"--sync-rollback-counter", "--trust-disk", "--trust-disk=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.start("abcde", flag)
			c.awaitAllWell()
			c.expect(0, "propose", asApp, "s", "kept")
			c.stop("abcde", syscall.SIGKILL)
			c.reboot()
			c.start("abc", flag)
			if strings.HasSuffix(flag, "=false") {
				c.refusesFor("vouch")
				return
			}
			c.expect(0, "propose", asApp, "--timeout=30s", "t", "v")
			c.expect(3, "propose", asApp, "s", "another")
		})
	}
}

// Only a, d and e have the decision. Then a forgets it, and is with the two that never had it.
func TestNeitherFlagLetsAnOldDiskVote(t *testing.T) {
	needs(t, "unshare", "-rm", "true")
	t.Parallel()
	for _, flag := range []string{"--sync-rollback-counter", "--trust-disk"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.start("abcde", flag)
			c.awaitAllWell()
			c.stop("abc", syscall.SIGKILL)
			c.takeImages("a")
			c.start("a", flag)
			c.expect(0, "propose", asApp, "--timeout=30s", "s", "kept")
			c.stop("ade", syscall.SIGKILL)
			c.putImagesBack("a")
			if flag == "--sync-rollback-counter" { // the other gives up the defence across a reboot
				c.reboot()
			}
			c.start("abc", flag)
			c.expect(4, "propose", asApp, "--timeout=5s", "s", "another")
			c.start("d", flag)
			c.expect(3, "propose", asApp, "--timeout=30s", "s", "another")
		})
	}
}

// tamper has strace inject a fault into those system calls of a node, until release is called. It lists them in the file "calls".
func (c *cluster) tamper(node rune, calls, fault string) (release func()) {
	tracer := exec.Command("strace", "-f", "-o", c.path("calls"), "-e", "trace="+calls, "-e", "inject="+calls+":"+fault, "-p", strconv.Itoa(c.running[node].PID()))
	says := must(tracer.StderrPipe())
	if err := tracer.Start(); err != nil {
		c.Fatal(err)
	}
	release = func() { tracer.Process.Kill(); tracer.Wait() }
	c.Cleanup(release)
	first := make([]byte, 200)
	if says.Read(first); !strings.Contains(string(first), "attached") {
		c.Skipf("%s", first)
	}
	return release
}

func TestANodeWhoseFlushFailsConfirmsNothingAndExits(t *testing.T) {
	needs(t, "strace", "true")
	t.Parallel()
	c := startCluster(t)
	c.stop("de", syscall.SIGKILL)
	node := c.running['a']
	c.tamper('a', "fsync,fdatasync", "error=EIO")

	c.expect(4, "propose", asApp, "--timeout=3s", "--key=k", "s", "v")
	if exit := node.Wait(time.Minute); exit <= 0 {
		t.Errorf("after a failed flush the node exits %d", exit)
	}
	c.start("ade")
	c.expect(0, "propose", asApp, "--timeout=30s", "--key=k", "s", "v")
}
