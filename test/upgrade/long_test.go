//go:build long

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// forEachRelease builds each recorded release from the repository's history.
func forEachRelease(t *testing.T, test func(t *testing.T, binary, release string)) {
	releases, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, release := range releases {
		t.Run(release.Name(), func(t *testing.T) {
			if err := exec.Command("git", "cat-file", "-e", release.Name()).Run(); err != nil {
				t.Skip("it needs the repository's history:", err)
			}
			dir := t.TempDir()
			build := exec.Command("sh", "-ec", `git -C ../.. archive $0 | tar -xC "$1"; go -C "$1" build -trimpath -buildvcs=false ./cmd/verdict`, release.Name(), dir)
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			test(t, dir+"/verdict", release.Name())
		})
	}
}

// Unlike a recording, these files are the ones that the release wrote, so the nodes' checks for copies apply in full.
func TestEveryReleaseIsUpgradedInPlace(t *testing.T) {
	forEachRelease(t, func(t *testing.T, binary, release string) {
		for _, scene := range scenesOf(release) {
			t.Run(scene, func(t *testing.T) {
				t.Parallel()
				c := play(t, binary, release, scene)
				c.binary = localtest.Binary(t)
				c.expectUpgrade()
			})
		}
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			t.Run("under load until "+signal.String(), func(t *testing.T) { upgradeUnderLoad(t, binary, signal) })
		}
		switch {
		case speaksProtocol4(release):
			t.Run("one node too early", func(t *testing.T) {
				upgradeOneNode(t, binary, "speaks peer protocol 4 and this one", "this build reads format 4")
			})
		case release == release020 || release == release030:
			t.Run("one node too early", func(t *testing.T) { upgradeOneNode(t, binary, "runs a release before 0.4.0", "holds data in format") })
		default:
			t.Run("one node too late", func(t *testing.T) { startOneOldNode(t, binary) })
			t.Run("a new node reboots beside a cut", func(t *testing.T) { rebootBesideACut(t, binary, 0, 1) })
			t.Run("an old node reboots beside a cut", func(t *testing.T) { rebootBesideACut(t, binary, 1) })
			t.Run("a withdrawal", func(t *testing.T) { withdrawBesideOldNodes(t, binary) })
			t.Run("one node at a time", func(t *testing.T) { upgradeInTurn(t, binary, release) })
			t.Run("one node at a time under load", func(t *testing.T) { upgradeInTurnUnderLoad(t, binary) })
		}
		t.Run("old callers", func(t *testing.T) { keepOldCallers(t, binary) })
	})
}

func upgradeUnderLoad(t *testing.T, binary string, signal syscall.Signal) {
	c := newCluster(t, binary)
	c.found(true)
	var callers sync.WaitGroup
	var mu sync.Mutex
	for caller := range 12 {
		callers.Go(func() {
			// A proposal that is cut off may have left votes. It has no rival until it has been repeated, so it must win too.
			for i, status := 0, http.StatusCreated; status == http.StatusCreated; i++ {
				a := answer{"billing", fmt.Sprint(caller, "/", i), "k", "v", http.StatusCreated, "v"}
				status, _ = c.ask(rune('a'+caller%3), "PUT", "/v1/slots/"+a.Slot, a)
				mu.Lock()
				if status == http.StatusCreated {
					c.Answers = append(c.Answers, answer{"job", a.Slot, "k", "v", http.StatusOK, "v"})
				}
				c.Answers = append(c.Answers, a)
				mu.Unlock()
			}
		})
	}
	c.until("a thousand slots are decided", func() bool { mu.Lock(); defer mu.Unlock(); return len(c.Answers) > 2000 })
	c.end(signal, "abc")
	callers.Wait()

	c.binary = localtest.Binary(t)
	for life := time.Duration(0); life < 150*time.Millisecond; life += 3 * time.Millisecond {
		c.start("abc")
		time.Sleep(life)
		c.end(syscall.SIGKILL, "abc")
	}
	c.expectUpgrade()
}

func upgradeOneNode(t *testing.T, binary, refusesPeers, refusesData string) {
	c := newCluster(t, binary)
	c.found(false)
	c.end(syscall.SIGTERM, "a")
	c.binary = localtest.Binary(t)
	c.start("a")
	c.until("a refuses the old nodes", func() bool { return strings.Contains(c.log('a'), refusesPeers) })
	c.expect('a', answer{"", "between", "k", "new", http.StatusServiceUnavailable, ""})
	c.win("", "between", "k", "old")
	c.end(syscall.SIGTERM, "abc")

	c.binary = binary
	c.start("a")
	c.until("the old release refuses converted data", func() bool { return strings.Contains(c.log('a'), refusesData) })
	c.end(syscall.SIGKILL, "a")
	c.binary = localtest.Binary(t)
	c.expectUpgrade()
}

// awaitLevel waits until the map has this build's level, at each node.
func (c *cluster) awaitLevel(names string) {
	for _, name := range names {
		c.until("the map's format has risen", func() bool {
			_, file := c.ask(name, "GET", "/v1/cluster", answer{})
			return strings.Contains(file, fmt.Sprint("format: ", topology.Level))
		})
	}
}

// withdrawBesideOldNodes requires that a withdrawal is confirmed only once no node is left that would pass over it.
func withdrawBesideOldNodes(t *testing.T, binary string) {
	c, path := newCluster(t, binary), "/v1/once/job?token="+strings.Repeat("t", 32)
	c.found(false)
	c.end(syscall.SIGTERM, "a")
	c.binary = localtest.Binary(t)
	c.start("a")
	c.until("the withdrawal is put off", func() bool {
		status, said := c.ask('a', "DELETE", path, answer{})
		if status == http.StatusNoContent {
			t.Fatal("the withdrawal is confirmed")
		}
		return strings.Contains(said, "an older node would pass over it")
	})
	c.end(syscall.SIGTERM, "bc")
	c.start("bc")
	c.until("it is confirmed", func() bool { status, _ := c.ask('a', "DELETE", path, answer{}); return status == http.StatusNoContent })
}

// startOneOldNode sets a machine up again from an old image, after the upgrade has ended.
func startOneOldNode(t *testing.T, binary string) {
	c := newCluster(t, binary)
	c.found(false)
	c.win("", "before", "k", "v")
	c.end(syscall.SIGTERM, "abc")
	c.binary = localtest.Binary(t)
	c.start("abc")
	c.awaitLevel("abc")
	c.end(syscall.SIGKILL, "a")
	c.check(os.RemoveAll(c.path("a/data")))
	c.binary = binary
	c.start("a")
	c.until("the others refuse it", func() bool { return strings.Contains(c.log('b')+c.log('c'), "cannot read the cluster's map") })
	c.until("it says why", func() bool { return strings.Contains(c.log('a'), "upgrade verdict") })
	c.expect('a', answer{"", "before", "k", "v", http.StatusServiceUnavailable, ""})
	c.win("", "after", "k", "v")
}

// upgradeInTurn has every majority of old and new nodes decide, and each node catch up from the other release.
func upgradeInTurn(t *testing.T, binary, release string) {
	c := play(t, binary, release, "books")
	c.start("abc")
	c.awaitReady("abc")
	for i, name := range "abc" {
		c.end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2], string(name))
		for n := range 24 {
			won := answer{"", fmt.Sprint("without/", i, "/", n), "k", "v", http.StatusCreated, "v"}
			c.expect(rune('a'+(i+1+n%2)%3), won)
			c.Answers = append(c.Answers, answer{"", won.Slot, "rival", "w", http.StatusOK, "v"}, won)
		}
		c.binary = localtest.Binary(t)
		c.start(string(name))
		c.awaitReady("abc")

		last := name == 'c' // after which the map's format rises
		if last {
			c.awaitLevel("abc")
		}
		c.end(syscall.SIGTERM, string(name))
		format := c.diskFormat()
		c.binary = binary
		switch c.start(string(name)); {
		case c.diskFormat() != format:
			c.until("the old release refuses the data", func() bool { return strings.Contains(c.log(name), "holds data in format") })
		case last:
			<-c.running[name].Exited()
		default:
			c.awaitReady("abc")
		}
		c.end(syscall.SIGKILL, string(name))
		c.binary = localtest.Binary(t)
		c.start(string(name))
		c.awaitReady("abc")
		c.decide("", fmt.Sprint("with/", i, "/"), 24)
	}
	c.end(syscall.SIGTERM, "abc")
	c.expectUpgrade()
	c.expectBooks()
}

func (c *cluster) diskFormat() string {
	return regexp.MustCompile(`disk format \d+`).FindString(c.run("--version"))
}

// upgradeInTurnUnderLoad has callers that never pause. Each repeats its proposal at the next node until that is decided.
func upgradeInTurnUnderLoad(t *testing.T, binary string) {
	c := newCluster(t, binary)
	c.found(true)
	asker := *c // a start replaces the cluster's client
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	stop := func() { cancel(); callers.Wait() }
	defer stop()
	var won [12]atomic.Int64
	proposal := func(caller int, i int64) answer {
		return answer{"billing", fmt.Sprint(caller, "/", i), "k", "v", http.StatusCreated, "v"}
	}
	for caller := range won {
		callers.Go(func() {
			for at := caller; ctx.Err() == nil; at++ {
				a := proposal(caller, won[caller].Load())
				switch status, body := asker.ask(rune('a'+at%3), "PUT", "/v1/slots/"+a.Slot, a); status {
				case http.StatusCreated:
					won[caller].Add(1)
				case 0, http.StatusServiceUnavailable, http.StatusTooManyRequests:
				default:
					t.Errorf("the only proposal for %s gets %d %q", a.Slot, status, body)
					return
				}
			}
		})
	}
	awaitWins := func() {
		for caller := range won {
			from := won[caller].Load()
			c.until("each caller has won more", func() bool { return won[caller].Load() > from+1 })
		}
	}
	c.binary = localtest.Binary(t)
	for i, name := range "abc" {
		awaitWins()
		c.end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2], string(name))
		awaitWins()
		c.start(string(name))
		c.awaitReady("abc")
	}
	awaitWins()
	stop()
	for caller := range won {
		for i := range won[caller].Load() {
			a := proposal(caller, i)
			c.Answers = append(c.Answers, a, answer{"job", a.Slot, "k", "v", http.StatusOK, "v"})
		}
	}
	c.end(syscall.SIGTERM, "abc")
	c.expectUpgrade()
}

// keepOldCallers upgrades only the nodes. The old release's commands call them through its Go client.
func keepOldCallers(t *testing.T, binary string) {
	c := newCluster(t, binary)
	c.found(false)
	c.run("propose", "--key", "k", "before", "old")
	c.end(syscall.SIGTERM, "abc")
	c.binary = localtest.Binary(t)
	c.start("abc")
	c.awaitReady("abc")

	c.binary = binary
	c.run("propose", "--key", "k", "after", "new")
	for slot, value := range map[string]string{"before": "old", "after": "new"} {
		told, err := c.try('a', "propose", slot, "rival")
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 || strings.TrimSpace(told) != value {
			t.Errorf("a rival for %s is told %q, with %v", slot, told, err)
		}
		if told := c.run("read", slot); strings.TrimSpace(told) != value {
			t.Errorf("%s is read as %q", slot, told)
		}
		c.run("propose", "--key", "k", slot, value)
	}
}
