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

	"github.com/verdict-project/verdict/internal/lab/local"
)

// The thief has a node's key, and has diverted the client's connections to a cluster of its own.
func TestClientsSendNothingToANodeWhoseCertificateIsRevoked(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	stolen, err := tls.LoadX509KeyPair(c.file("node-n0.pem"), c.file("node-n0.pem"))
	must(t, err)
	var requests atomic.Int64
	stranger := startPlain(t, 3)
	thief := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		passTo(func() string { return stranger.Nodes[0].Addr }).ServeHTTP(w, r)
	}))
	thief.EnableHTTP2, thief.TLS = true, &tls.Config{Certificates: []tls.Certificate{stolen}, NextProtos: []string{"h2", "http/1.1"}}
	thief.Config.ErrorLog = log.New(io.Discard, "", 0)
	thief.StartTLS()
	t.Cleanup(thief.Close)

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
