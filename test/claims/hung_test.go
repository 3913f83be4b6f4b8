//go:build long

package claims

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

// hang outlasts every story, so whatever waits for such a call fails the story on any machine.
const hang = "delay_enter=1800s"

func TestANodeWhoseFlushHangsIsNotReadyButPassesRequestsOn(t *testing.T) {
	needs(t, "strace", "true")
	t.Parallel()
	c := startCluster(t)
	app := c.as("client-app.pem")
	release := c.tamper('a', "fsync,fdatasync", hang)
	c.decideMany('a')
	app.awaitStatus(503, 'a', "GET", "/readyz", "", "")

	// Its vote is now needed, and must wait for the flush.
	c.stop("de", syscall.SIGKILL)
	c.expect(4, "propose", asApp, "--timeout=3s", "--key=k", "t", "v")
	release()
	app.awaitStatus(200, 'a', "GET", "/readyz", "", "")
	app.awaitStatus(201, 'a', "PUT", slots+"t", "k", "v")
}

func TestANodeWhoseReadsHangPassesRequestsOn(t *testing.T) {
	needs(t, "strace", "true")
	t.Parallel()
	c := startCluster(t)
	app := c.as("client-app.pem")
	large := strings.Repeat("v", 64<<10)
	for i := range decisions {
		app.awaitStatus(201, 'a', "PUT", fmt.Sprint(slots, "large", i), "k", large)
	}
	c.stop("a", syscall.SIGTERM)
	c.wrapper = []string{"env", "GODEBUG=updatemaxprocs=0"} // or Go's scheduler reads its share of the processor, and would hang too
	c.start("a")                                            // so that the values are on its disk alone
	c.awaitAllWell()

	c.tamper('a', "pread64", hang)
	for i := range decisions / 10 {
		if app.awaitStatus(200, 'a', "GET", fmt.Sprint(slots, "large", i), "", "") != large {
			t.Errorf("large%d has another value", i)
		}
		app.awaitStatus(201, 'a', "PUT", fmt.Sprint(slots, "new", i), "k", "v")
	}
	app.awaitStatus(503, 'a', "GET", "/readyz", "", "")
	if !strings.Contains(c.read("calls"), "pread64") {
		t.Error("no read has hung")
	}
}

func TestANodeWhoseLogIsBlockedStillVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.start("bcde")
	c.wrapper = []string{"sh", "-c", `mkfifo full && exec 3<>full && ! dd if=/dev/zero of=full bs=1 oflag=nonblock && exec "$@" >&3 2>&3`, "sh"}
	c.start("a")
	c.awaitAllWell()
	c.stop("de", syscall.SIGKILL)
	c.decideMany('a')
	c.stop("a", syscall.SIGTERM)
}
