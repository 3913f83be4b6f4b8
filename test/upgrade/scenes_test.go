package upgrade

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// firstRelease did not mark a key like job:7 that was won without TLS.
const firstRelease = "21d62ee"

// speaksProtocol4 reports whether a release is one of those from before 0.2.0.
func speaksProtocol4(release string) bool { return release == firstRelease || release == "d01b7dfa" }

// scenesOf returns the scenes for which a release has the commands.
func scenesOf(release string) []string {
	lacking := []string{"accepted-loss", "conflicts"}
	if speaksProtocol4(release) {
		lacking = []string{"books"}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(scenes)), func(scene string) bool { return slices.Contains(lacking, scene) })
}

// scenes each take a running cluster of a, b and c through some history, and leave every node stopped.
var scenes = map[string]func(c *cluster, release string){
	"plain": func(c *cluster, _ string) {
		c.run("home", "set", "east/=east")
		c.decide("", "east/", 20)
		c.win("", "colon", "job:7", "v")
		c.win("", "empty", "k", "")
		c.end(syscall.SIGTERM, "abc")
	},
	"books": keepBooks,
	"killed": func(c *cluster, _ string) {
		c.decide("", "in-tables/", 20)
		c.end(syscall.SIGTERM, "abc")
		c.start("abc")
		c.awaitReady("abc")
		c.decide("", "in-logs/", 20)
		c.end(syscall.SIGKILL, "c")
		c.decide("", "not-at-c/", 20)
		c.end(syscall.SIGKILL, "ab")
	},
	"tls": func(c *cluster, _ string) {
		c.decide("billing", "s/", 20)
		c.win("billing", "colon", "job:7", "v")
		c.win("job", "owned", "7", "v")
		c.Answers = append(c.Answers,
			answer{"job", "colon", "7", "v", http.StatusOK, "v"},
			answer{"billing", "owned", "7", "v", http.StatusOK, "v"},
			answer{"billing", "owned", "job:7", "v", http.StatusOK, "v"})
		c.end(syscall.SIGTERM, "abc")
	},
	"plain-then-tls": func(c *cluster, release string) {
		c.win("", "colon", "job:7", "v")
		c.win("", "bare", "7", "v")
		c.end(syscall.SIGTERM, "abc")
		c.useTLS()
		c.Answers = []answer{{"job", "bare", "7", "v", http.StatusCreated, "v"}}
		if release != firstRelease {
			c.Answers = append(c.Answers,
				answer{"billing", "colon", "job:7", "v", http.StatusCreated, "v"},
				answer{"job", "colon", "7", "v", http.StatusOK, "v"})
		}
	},
	"replaced": func(c *cluster, _ string) {
		c.beginMove()
		c.start("d")
		c.run("node", "replace", "a", "d="+c.address('d')+"@east")
		c.check(os.WriteFile(c.path("cluster.yaml"), []byte(c.run("node", "map")), 0o600))
		c.decide("", "after/", 20)
		c.end(syscall.SIGTERM, "abcd")
	},
	"move-planned": func(c *cluster, _ string) {
		c.beginMove()
		c.Members = "abcd"
		c.end(syscall.SIGTERM, "abc")
	},
	"moving": func(c *cluster, _ string) {
		c.beginMove()
		c.Members = "abcd"
		c.start("d")
		c.until("a has lost a seat", func() bool {
			_, old := c.ask('a', "GET", "/v1/status", answer{})
			_, next := c.ask('d', "GET", "/v1/status", answer{}) // in the first release, a is not told at once
			return strings.Contains(old, `"state":"retired"`) || strings.Contains(next, `"state":"voting"`)
		})
		c.end(syscall.SIGKILL, "dabc")
	},
	"accepted-loss": func(c *cluster, _ string) {
		c.decide("", "before/", 20)
		c.awaitEverywhere()
		c.end(syscall.SIGTERM, "abc")
		c.start("c")
		c.loseTwoDisks()
		c.awaitReady("c")
		c.decide("", "after/", 20)
		c.end(syscall.SIGTERM, "abc")
	},
	"conflicts": func(c *cluster, _ string) {
		c.win("", "settled", "first", "kept")
		c.win("", "unsettled", "first", "one")
		c.awaitEverywhere()
		c.end(syscall.SIGTERM, "abc")
		c.loseTwoDisks()
		c.win("", "settled", "second", "withdrawn")
		c.win("", "unsettled", "second", "two")
		c.start("c")
		for _, name := range "abc" {
			c.until("every node has both conflicts", func() bool {
				_, settled := c.ask(name, "GET", "/v1/slots/settled", answer{})
				_, unsettled := c.ask(name, "GET", "/v1/slots/unsettled", answer{})
				return strings.Contains(settled, "problem:conflict") && strings.Contains(unsettled, "problem:conflict")
			})
		}
		// A settlement needs every node, so c is made to miss it by being put back afterwards.
		c.end(syscall.SIGTERM, "c")
		c.check(os.CopyFS(c.path("earlier"), os.DirFS(c.path("c"))))
		c.start("c")
		c.awaitReady("abc")
		listed, _ := c.try('b', "conflicts") // it exits 3
		id := regexp.MustCompile(`(\w+) +value "kept"`).FindStringSubmatch(listed)[1]
		c.until("the slot is settled", func() bool { _, err := c.try('b', "settle", "--yes", id); return err == nil })
		c.Answers = []answer{
			{"", "settled", "first", "kept", http.StatusCreated, "kept"},
			{"", "settled", "second", "withdrawn", http.StatusOK, "kept"},
			{"", "unsettled", "first", "one", http.StatusServiceUnavailable, ""},
			{"", "unsettled", "second", "two", http.StatusServiceUnavailable, ""},
		}
		c.end(syscall.SIGTERM, "abc")
		c.check(os.RemoveAll(c.path("c")))
		c.check(os.Rename(c.path("earlier"), c.path("c")))
	},
}

// play runs a scene with the binary of a release.
func play(t *testing.T, binary, release, scene string) *cluster {
	c := newCluster(t, binary)
	c.found(scene == "tls")
	scenes[scene](c, release)
	return c
}

func (c *cluster) found(withTLS bool, flags ...string) {
	c.Members = "abc"
	file := c.run(append([]string{"init", "--groups", "12", "a=" + c.address('a') + "@east", "b=" + c.address('b') + "@west", "c=" + c.address('c') + "@north"}, flags...)...)
	c.check(os.WriteFile(c.path("cluster.yaml"), []byte(file), 0o600))
	if withTLS {
		c.useTLS()
	}
	c.start("abc")
	if !strings.Contains(c.run("--version"), "peer protocol 4") {
		args := []string{"bootstrap", "--cluster", "cluster.yaml"}
		if withTLS {
			args = append(args, "--ca", "certs/ca.pem", "--credential", "certs/client-admin.pem")
		}
		c.run(args...)
	}
	c.awaitReady("abc")
}

// useTLS makes credentials that last nearly as long as their authority can.
func (c *cluster) useTLS() {
	c.TLS = true
	c.run("certs", "--days", "3600")
	for _, identity := range []string{"billing", "job"} {
		c.run("certs", "--days", "3600", "--client", identity, "--token", "--propose", "")
	}
}

func (c *cluster) decide(identity, prefix string, count int) {
	for i := range count {
		c.win(identity, fmt.Sprint(prefix, i), fmt.Sprint("key-", i), fmt.Sprint("value \x00 ", prefix, i))
	}
}

// awaitEverywhere returns once each node has read, and so learned, every decision.
func (c *cluster) awaitEverywhere() {
	for _, name := range c.Members {
		for _, a := range c.Answers {
			c.until("every node has "+a.Slot, func() bool {
				status, _ := c.ask(name, "GET", "/v1/slots/"+a.Slot, answer{})
				return status == http.StatusOK
			})
		}
	}
	time.Sleep(time.Second) // nothing shows when a decision that was learned has been flushed
}

// beginMove gives the seats of a to d, which it does not start.
func (c *cluster) beginMove() {
	c.decide("", "before/", 60)
	c.run("node", "replace", "--detach", "a", "d="+c.address('d')+"@east")
	c.check(os.WriteFile(c.path("cluster.yaml"), []byte(c.run("node", "map")), 0o600))
	c.Members = "bcd"
}

// loseTwoDisks starts a and b on empty disks, and has them vote again.
func (c *cluster) loseTwoDisks() {
	c.check(cmp.Or(os.RemoveAll(c.path("a/data")), os.RemoveAll(c.path("b/data"))))
	c.start("ab")
	c.until("the loss is accepted", func() bool {
		ready := true
		for _, name := range "ab" {
			if status, _ := c.ask(name, "GET", "/readyz", answer{}); status != http.StatusOK {
				_, _ = c.try(name, "node", "accept-loss", "--yes", "--endpoints", c.address(name)) // it may be too early
				ready = false
			}
		}
		return ready
	})
}

var record = flag.String("record", "", "record the scenes with the binary at this `path`, which ends in -COMMIT")

// TestRecord is run once for each release. A node takes a copy of its files for an old disk, unless it wrote them on a file
// system that cannot tell copies. So TMPDIR must be on FUSE:
//
//	bindfs /tmp/real /tmp/fuse && TMPDIR=/tmp/fuse go test ./test/upgrade -run TestRecord -record /tmp/verdict-COMMIT
func TestRecord(t *testing.T) {
	if *record == "" {
		t.Skip("it needs -record")
	}
	release := (*record)[strings.LastIndex(*record, "-")+1:]
	for _, scene := range scenesOf(release) {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			c := play(t, *record, release, scene)
			text, err := json.Marshal(c.history)
			c.check(cmp.Or(err, os.WriteFile(c.path("history.json"), text, 0o600)))
			for _, unwanted := range []string{"a.log", "b.log", "c.log", "d.log", "certs/authority.key"} {
				c.check(os.RemoveAll(c.path(unwanted)))
			}
			var packed bytes.Buffer
			w := zip.NewWriter(&packed)
			c.check(cmp.Or(w.AddFS(os.DirFS(c.dir)), w.Close(), os.MkdirAll(filepath.Join("testdata", release), 0o755)))
			c.check(os.WriteFile(filepath.Join("testdata", release, scene+".zip"), packed.Bytes(), 0o644))
		})
	}
}
