//go:build long

package claims

import (
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The three gravest alerts rest on this one series.
func TestTheAlertsHaveTheirSeriesAndSpareVotersCountDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	app := c.as("client-app.pem")
	app.awaitStatus(201, 'a', "PUT", slots+"s", "k", "v")
	metrics := app.awaitStatus(200, 'a', "GET", "/metrics", "", "")
	for _, name := range regexp.MustCompile(`verdict_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/alerts.yaml"))), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `\b`).MatchString(metrics) {
			t.Errorf("an alert needs %s, which is not there", name)
		}
	}
	for down, node := range []string{"", "e", "d", "c"} {
		c.stop(node, syscall.SIGKILL)
		c.eventually("there is one spare voter fewer", func() bool { return app.metric('a', "verdict_spare_voters") == float64(2-down) })
	}
}

// The greeting of a later release begins as this one's does, so that each can say why they will not talk.
func TestAPeerOfAnotherProtocolIsRefusedLoggedAndCounted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	hello := append([]byte("VERDICT\x00"), 99, 0, 0, 0) // the version, and the length of what follows
	hello = binary.LittleEndian.AppendUint32(hello, crc32.Checksum(hello, crc32.MakeTable(crc32.Castagnoli)))
	peer := must(tls.Dial("tcp", c.peerAddress('a'), c.as("node-b.pem").config))
	defer peer.Close()
	peer.SetDeadline(time.Now().Add(time.Minute))
	peer.Write(hello)
	if _, err := io.ReadAll(peer); os.IsTimeout(err) {
		t.Error("it is still connected")
	}
	app := c.as("client-app.pem")
	c.eventually("it is logged and counted", func() bool {
		return strings.Contains(c.read("log"), "protocol 99") && app.metric('a', "verdict_peer_refusals_total") > 0
	})
}

func TestADirectoryOfAnotherFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stop("a", syscall.SIGTERM)
	store := must(filepath.Glob(c.path("a/store-*")))[0]
	os.Rename(store, regexp.MustCompile(`store-v\d+`).ReplaceAllString(store, "store-v99"))
	must(exec.Command("cp", "-a", c.path("a"), c.path("before")).Output())

	c.start("a")
	if c.running['a'].Wait(time.Minute) <= 0 || !strings.Contains(c.read("log"), "format 99") {
		t.Error("the node does not exit and name the format")
	}
	if changes, err := exec.Command("diff", "-r", c.path("before"), c.path("a")).Output(); err != nil {
		t.Errorf("the directory has changed: %s", changes)
	}
}

// It follows docs/members.md.
func TestANodeMovesToAnotherAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.decideMany('a')
	c.stop("e", syscall.SIGKILL)
	c.remove("e", "counter-e")
	old := c.addresses['e']
	c.addresses['e'] = freeAddress(t)
	c.write("cluster.yaml", strings.Replace(c.read("cluster.yaml"), old, c.addresses['e'], 1))
	c.start("e")
	for _, node := range strings.Split("abcd", "") {
		c.awaitExit(0, "status", "--can-stop", node)
		c.stop(node, syscall.SIGTERM)
		c.start(node)
	}
	c.awaitAllWell()
	if held := c.recordsAt("e"); held < decisions {
		t.Errorf("all is well, but e holds %d records of %d", held, decisions)
	}
	c.stop("ab", syscall.SIGKILL)
	c.keepsAll('e')
	c.decideMany('e') // the same proposals win again
	c.expect(0, "propose", asApp, "--timeout=30s", "t", "v")
}

// recordsAt returns how many slots a node stores, by its own account.
func (c *cluster) recordsAt(name string) (records int) {
	var status struct {
		Nodes []struct {
			Name    string
			Records int
		}
	}
	if err := json.Unmarshal([]byte(c.expect(0, "status", "--json")), &status); err != nil {
		c.Fatal(err)
	}
	for _, node := range status.Nodes {
		if node.Name == name {
			records = node.Records
		}
	}
	return records
}

// keepsAll wants each slot of decideMany read back at a node, and a rival to lose it.
// A refusal is asked again, but any other answer stands.
func (c *cluster) keepsAll(at rune) {
	app := c.as("client-app.pem")
	for i := range decisions {
		for _, request := range []struct{ method, key, body string }{{"GET", "", ""}, {"PUT", "rival", "another"}} {
			var status int
			var answer string
			c.eventually("the node answers", func() bool {
				status, answer = app.send(at, request.method, fmt.Sprint("/v1/slots/s", i), request.key, request.body)
				return status != 0 && status != 429 && status != 503
			})
			if status != 200 || answer != "kept" {
				c.Fatalf("%s of s%d at %c: %d %s", request.method, i, at, status, answer)
			}
		}
	}
}
