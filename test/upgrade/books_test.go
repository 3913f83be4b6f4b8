package upgrade

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// release020 is the first with markers, rules, cursors, backups and the records of once.
const release020 = "08945625"

const release030 = "b3510931"

// release040 is the first that may run beside this build.
const release040 = "8837d4f1"

// forEachBooks runs a test on the scene of keepBooks, as each release that has it recorded it.
func forEachBooks(t *testing.T, test func(*testing.T, *cluster)) {
	heavy.Skip(t)
	t.Parallel()
	for _, release := range []string{release020, release030, release040} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, unpack(t, "testdata/"+release+"/books.zip"))
		})
	}
}

// keepBooks is a scene that leaves each of those. Some markers are in a manifest, and some only in a log.
func keepBooks(c *cluster, _ string) {
	c.decide("", "sealed/", 12)
	c.expect('b', answer{"", "retired/0", "k", "v", http.StatusCreated, "v"})
	c.run("retire", "--yes", "retired/")
	c.run("retention", "set", "--yes", "dated/", "720h")
	c.until("the rule has taken a step", func() bool {
		status, _ := c.ask('b', "GET", "/v1/slots/dated/2001-02-03/old", answer{})
		return status == http.StatusGone
	})
	c.end(syscall.SIGTERM, "abc")
	c.start("abc")
	c.awaitReady("abc")
	c.run("seal", "--yes", "sealed/")
	// These releases' nodes do not serve once. Their clients proposed these two records.
	for n, record := range []string{"claim %x 1\nprocess 7 on web-3 at 2026-01-02T03:04:05.000Z", "result %x 1\nreceipt"} {
		value := fmt.Sprintf("once/2 "+record, sha256.Sum256([]byte("request")))
		c.expect('b', answer{"", fmt.Sprint("payment/1/once/", n), "k", value, http.StatusCreated, value})
	}
	c.decide("", "feed/seen/", 12)
	c.run("watch", "--until-complete", "--cursor-file", "cursor", "feed/")
	c.decide("", "feed/unseen/", 12)
	c.run("backup", "--until-complete", "backup")
	c.run("export", "--output", "export.jsonl")
	c.end(syscall.SIGKILL, "abc")
}

// once expects the result of the scene's one payment.
func (c *cluster) once() {
	c.t.Helper()
	caller, err := client.New([]string{c.address('b')}, client.WithCluster(c.id()))
	c.check(err)
	defer caller.Close()
	result, err := caller.Once(c.t.Context(), "payment/1", []byte("request"), func(context.Context, int) ([]byte, error) {
		return nil, errors.New("the action ran again")
	})
	if err != nil || string(result.Value) != "receipt" {
		c.t.Errorf("once gives %q, and %v", result.Value, err)
	}
}

// expectBooks checks what keepBooks has left.
func (c *cluster) expectBooks() {
	c.t.Helper()
	for _, slot := range []string{"sealed/new", "retired/0", "dated/2001-02-03/old"} {
		var status int
		c.until("there is an answer", func() bool {
			status, _ = c.ask('a', "PUT", "/v1/slots/"+slot, answer{Value: "late"})
			return status != http.StatusServiceUnavailable
		})
		if status != http.StatusGone {
			c.t.Errorf("a proposal for %s gets %d", slot, status)
		}
	}
	c.once()
	if rules := c.run("books"); !strings.Contains(rules, "dated/") {
		c.t.Errorf("the rules are %q", rules)
	}
}

func TestTheMarkersRulesCursorAndBackupOfARecordedClusterGoOn(t *testing.T) {
	forEachBooks(t, func(t *testing.T, c *cluster) {
		c.expectWhole()
		c.expectBooks()
		printed := c.run("watch", "--until-complete", "--cursor-file", "cursor", "feed/")
		for _, a := range c.Answers {
			if strings.HasPrefix(a.Slot, "feed/unseen/") && !strings.Contains(printed, `"`+a.Slot+`"`) {
				t.Errorf("the watch skips %s", a.Slot)
			}
		}
		c.decide("", "later/", 12)
		c.run("backup", "--until-complete", "backup")
		c.expectRestore()
	})
}

// expectRestore restores the cluster's backup into a new cluster.
func (c *cluster) expectRestore() {
	c.run("backup", "verify", "backup")
	next := newCluster(c.t, c.binary)
	next.found(false, "--for-restore")
	next.run("restore", c.path("backup"))
	next.run("open")
	next.expectCopyOf(c)
}

func (c *cluster) expectCopyOf(old *cluster) {
	c.Answers = old.Answers
	c.end(syscall.SIGTERM, "abc")
	c.expectWhole()
	c.expectBooks()
}

func TestARecordedBackupIsRestored(t *testing.T) {
	forEachBooks(t, func(_ *testing.T, c *cluster) { c.expectRestore() })
}

func TestARecordedExportIsImported(t *testing.T) {
	forEachBooks(t, func(t *testing.T, old *cluster) {
		c := newCluster(t, old.binary)
		c.found(false)
		c.run("import", old.path("export.jsonl"))
		c.expectCopyOf(old)
	})
}
