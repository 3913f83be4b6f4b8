package server_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func TestOnlyANodeOfTheClusterGetsThroughThePortForPeers(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a := l.members[0]
	hosts := []string{"127.0.0.1"}
	strangers := map[string]access.Client{
		"nobody":                 l.holding(""),
		"an administrator":       l.certificate("b", almighty, tomorrow),
		"an expired node":        l.issued(l.authority.IssueNode("d", hosts, anHourAgo)),
		"a forged node":          l.issued(authority(t, t.TempDir(), a.cfg.Node.Map.Cluster).IssueNode("b", hosts, tomorrow)),
		"another cluster's node": l.issued(authority(t, l.dir, topology.ClusterID{1}).IssueNode("d", hosts, tomorrow)),
	}
	a.start()
	for name, credential := range strangers {
		if err := a.knock(credential); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("%s got %v", name, err)
		}
	}
}

func TestANodeCannotSpeakAsAnother(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, b := l.members[0], l.members[1]
	// The thief has c's certificate, and a cluster file in which c is node 2.
	forged, err := topology.Parse(a.cfg.Node.Map.Marshal())
	must(t, err)
	forged.Nodes[1].Name, forged.Nodes[2].Name = "c", "b"
	b.cfg.Node.Map, b.cfg.Node.Name = forged, "c"
	a.start()
	b.start()
	eventually(t, "the thief is refused", func() bool { return l.logged("node c is not node 2") })
	if l.logged("peer is up") {
		t.Error("the thief was let in")
	}
}

func TestANodeWithoutTLSIsToldWhyItCannotJoin(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	l.members[1].cfg.TLSDir = ""
	l.members[0].start()
	l.members[1].start()
	eventually(t, "the log says why", func() bool { return l.logged("give --tls to every node") })
}

func TestARevokedNodeIsCutOffUntilItReloadsANewCertificate(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	c := l.members[2]
	issued, err := l.authority.IssueNode("c", []string{"127.0.0.1"}, tomorrow)
	must(t, err)
	l.start()
	l.revoke(issued.Serial)
	c.awaitReady(503)
	eventually(t, "it says what is wrong with its files", func() bool { return l.logged("node-c.pem: the certificate is revoked") })

	_, err = l.authority.IssueNode("c", []string{"127.0.0.1"}, tomorrow)
	must(t, err)
	c.awaitReady(200)
}

func TestARevokedNodeHearsNothingOnceTheOthersHaveLoggedIt(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	app := l.certificate("app", almighty, tomorrow)
	issued, err := l.authority.IssueNode("c", []string{"127.0.0.1"}, tomorrow)
	must(t, err)
	l.start()
	l.revoke(issued.Serial)
	eventually(t, "a and b have reloaded", func() bool { return l.timesLogged("reloaded") == 2 })
	l.members[0].as(app).propose("slot", "secret").is(201, "secret")
	l.members[2].as(app).read("slot").isProblem(503, "unavailable")
}

func TestANodeStartsOnlyWithItsOwnCertificate(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	must(t, os.Rename(filepath.Join(l.dir, "node-b.pem"), filepath.Join(l.dir, "node-a.pem")))
	l.members[0].refusesToRun("that of node b")
	l.members[1].refusesToRun("verdict certs")

	c := l.members[2]
	c.cfg.Listen = strings.Replace(c.addr, "127.0.0.1", "", 1) // TLS allows every interface
	c.start()
	c.get("/readyz").isProblem(503, "not-ready")
}

// Parsed, a hello or a certificate takes many times its size, and a thousand strangers may shake hands at once.
func TestAStrangersHandshakeAtThePortForPeersMustBeSmall(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	a, stranger, padded := l.members[0], l.holding(""), l.certificate("b", almighty, tomorrow)
	a.start()
	chain := &padded.TLS.Certificates[0].Certificate
	*chain = slices.Repeat(*chain, 200)
	if err := a.knock(padded); err == nil || strings.Contains(err.Error(), "certificate") {
		t.Errorf("200 certificates were read and judged: %v", err)
	}

	stranger.TLS.NextProtos = slices.Repeat([]string{"a"}, 2000)
	stranger.TLS.VerifyConnection = func(tls.ConnectionState) error {
		t.Error("a hello of 5 KB was answered")
		return nil
	}
	if a.knock(stranger) == nil {
		t.Error("the stranger was not refused")
	}
}
