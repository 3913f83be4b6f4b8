package conformance

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// The thief has a node's key, and has diverted the client's connections to a cluster of its own.
func TestClientsSendNothingToANodeWhoseCertificateIsRevoked(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	stolen, err := tls.LoadX509KeyPair(c.file("node-n0.pem"), c.file("node-n0.pem"))
	must(t, err)
	var requests atomic.Int64
	stranger := startPlain(t, 3)
	thief := startThief(t, stolen, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		passTo(func() string { return stranger.Nodes[0].Addr }).ServeHTTP(w, r)
	})

	authority, err := os.ReadFile(c.file("ca.pem"))
	must(t, err)
	rights, err := os.ReadFile(c.file("access.yaml"))
	must(t, err)
	serial := stolen.Leaf.SerialNumber
	for i, file := range []string{
		fmt.Sprintf("%srevoked: [\"1f\", %q]\n", rights, serial.Text(16)),
		fmt.Sprintf("revoked: [%X]\n", sha256.Sum256(stolen.Leaf.Raw)),
		fmt.Sprintf("# revoked: []\nrevoked: # stolen\n- 1F\n\n- '%s'\nidentities: [not valid\n", strings.ReplaceAll(fmt.Sprintf("% X", serial.Bytes()), " ", ":")),
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "ca.pem"), authority, 0o600))
		must(t, os.WriteFile(filepath.Join(dir, "access.yaml"), []byte(file), 0o600))
		diverted := []string{"VERDICT_CA=" + filepath.Join(dir, "ca.pem"), c.credential(token), endpoints(thief.Listener.Addr().String())}
		forEach(t, clients, func(t *testing.T, name string) {
			d := c.driver(t, name, diverted...)
			eventually(t, "it says why", func() bool {
				return strings.Contains(d.begin("propose", brief, name, "v", "").result().is(t, "Unavailable")[1], "revoked")
			})
			others := endpoints(thief.Listener.Addr().String(), c.Nodes[1].Addr)
			c.driver(t, name, diverted[0], diverted[1], others).propose(fmt.Sprint(name, i), "v").is(t, "won", "v")
		})
		if code, said := command(t, []string{"node", "map", "--timeout", "1s"}, diverted...); code == 0 {
			t.Errorf("an operator's command says %q", said)
		}
	}
	if requests.Load() > 0 {
		t.Errorf("the thief was sent %d requests, and the token with them", requests.Load())
	}
}

func startThief(t *testing.T, stolen tls.Certificate, serve http.HandlerFunc) *httptest.Server {
	thief := httptest.NewUnstartedServer(serve)
	thief.EnableHTTP2, thief.TLS = true, &tls.Config{Certificates: []tls.Certificate{stolen}, NextProtos: []string{"h2", "http/1.1"}}
	thief.Config.ErrorLog = log.New(io.Discard, "", 0)
	thief.StartTLS()
	t.Cleanup(thief.Close)
	return thief
}

// trusting returns the setting for an authority's file that has this access file beside it, and the path of that.
func trusting(t *testing.T, revocations string, authorities ...[]byte) (setting, accessFile string) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "ca.pem"), authorities...)
	write(t, filepath.Join(dir, "access.yaml"), []byte(revocations))
	return "VERDICT_CA=" + filepath.Join(dir, "ca.pem"), filepath.Join(dir, "access.yaml")
}

func TestARevocationHoldsInEveryFormOfTheFileAndOfTheCertificate(t *testing.T) {
	installed(t)
	t.Parallel()
	id, root := strings.Repeat("ab", 16), issue(t, nil, "RSA", "")
	upper := issue(t, root, "P-384", "")
	lower := issue(t, upper, "P-256", "")
	leaf := issue(t, lower, "P-256", "verdict://"+id+"/node/n0")
	for story, given := range map[string]struct {
		file  string
		shown []byte
	}{
		"indented":              {fmt.Sprintf("  revoked: [%x]\n", leaf.SerialNumber), leaf.Raw},
		"no-break space, CRLF":  {fmt.Sprintf("revoked:\u00a0[%x]\r\n", leaf.SerialNumber), leaf.Raw},
		"twin of the signature": {fmt.Sprintf("revoked: [%x]\n", sha256.Sum256(leaf.Raw)), localtest.Twins(t, leaf.Certificate)[0]},
		"upper intermediate":    {fmt.Sprintf("revoked:\n- %x\n", upper.SerialNumber), leaf.Raw},
	} {
		t.Run(story, func(t *testing.T) {
			ca, _ := trusting(t, given.file, root.pem(), upper.pem(), lower.pem())
			forEach(t, clients, func(t *testing.T, name string) {
				var asked atomic.Bool
				thief := startThief(t, tls.Certificate{Certificate: [][]byte{given.shown}, PrivateKey: leaf.key}, func(http.ResponseWriter, *http.Request) { asked.Store(true) })
				d := startDriver(t, name, ca, "VERDICT_CLUSTER="+id, endpoints(thief.Listener.Addr().String()))
				eventually(t, "it says why", func() bool {
					return asked.Load() || strings.Contains(fmt.Sprint(d.begin("read", brief, name).result()), "revoked")
				})
				if asked.Load() {
					t.Error("the thief was sent a request")
				}
			})
		})
	}
}

func TestRevocationsThatCannotBeReadStopANewClientAndWarnARunningOne(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	authority, err := os.ReadFile(c.file("ca.pem"))
	must(t, err)
	forEach(t, clients, func(t *testing.T, name string) {
		ca, file := trusting(t, "identities:\n  revoked:\n    read: [a]\nrevoked:\n", authority)
		d := c.driver(t, name, ca)
		d.read(name).is(t, "Undecided")
		d.warning = "revoked is no list"
		write(t, file, []byte("revoked: 1f\n"))
		expectNoClient(t, name, c.settings(ca), d.warning)
		for range 3 { // it reads the file once a second
			d.begin("wait", time.Second, name).result()
		}
		d.propose(name, "v").is(t, "won")
	})
}

func TestEveryFormOfAnEmptyListOfRevocationsIsAccepted(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	authority, err := os.ReadFile(c.file("ca.pem"))
	must(t, err)
	for _, file := range []string{"{\n  \"revoked\": null\n}\n", "{revoked: , identities: {}}", "revoked: NULL\n"} {
		setting, _ := trusting(t, file, authority)
		forEach(t, clients, func(t *testing.T, name string) { c.driver(t, name, setting).read(name).is(t, "Undecided") })
	}
}

func TestAWaitTakesNoAnswerFromANodeThatWasRevokedMeanwhile(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	stolen, err := tls.LoadX509KeyPair(c.file("node-n0.pem"), c.file("node-n0.pem"))
	must(t, err)
	authority, err := os.ReadFile(c.file("ca.pem"))
	must(t, err)
	forEach(t, packages, func(t *testing.T, name string) {
		setting, accessFile := trusting(t, "revoked: []\n", authority)
		f := c.startFront(t) // which has that certificate
		var held atomic.Int64
		revoked := make(chan struct{})
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("wait") {
				return false
			}
			held.Add(1)
			<-revoked
			return answerWith(200, "application/octet-stream", "forged")(node, w, r)
		})
		wait := c.driver(t, name, append(f.environment, setting)...).begin("wait", 15*time.Second, name)
		eventually(t, "two nodes hold the wait", func() bool { return held.Load() >= 2 || len(wait.results) > 0 })
		err := os.WriteFile(accessFile, fmt.Appendf(nil, "revoked: [%q]\n", stolen.Leaf.SerialNumber.Text(16)), 0o600)
		time.Sleep(1500 * time.Millisecond) // the files are read once a second
		close(revoked)
		if must(t, err); wait.result().kind() == "value" {
			t.Error("the answer was believed")
		}
	})
}
