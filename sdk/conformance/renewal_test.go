package conformance

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// noticed is longer than a client takes to read its files again.
const noticed = 1500 * time.Millisecond

// running are clients that share one Secret.
type running map[string]*driver

func (c *cluster) startEach(t *testing.T, names []string, settings ...string) running {
	all := running{}
	for _, name := range names {
		all[name] = c.driver(t, name, settings...)
	}
	all.win(t, "at first")
	return all
}

func (all running) win(t *testing.T, when string) {
	t.Helper()
	for name, d := range all {
		for i := range 5 {
			if r := d.propose(fmt.Sprint(name, when, i), "v"); r.kind() != "won" {
				t.Fatalf("%s, %s got %q", when, name, r)
			}
		}
	}
}

// admit makes these the only tokens of the identities "app" and "other", and returns once every node knows.
func (c *cluster) admit(t *testing.T, app, other string, revoked ...string) {
	witness := rand.Text()
	file := fmt.Appendf(nil, "revoked: [%s]\nidentities:\n", strings.Join(revoked, ", "))
	for name, token := range map[string]string{"app": app, "other": other, "lab": c.Client.Token(), "witness": witness} {
		file = fmt.Appendf(file, "  %s: {propose: [''], tokens: [{sha256: '%x', expires: %s}]}\n", name, sha256.Sum256([]byte(token)), tomorrow().UTC().Format(time.RFC3339))
	}
	write(t, c.file("access.yaml"), file)
	asker := access.Client{TLS: &tls.Config{RootCAs: c.Client.TLS.RootCAs}, Token: func() string { return witness }}
	for _, node := range c.Nodes {
		eventually(t, node.Name+" has read its files", func() bool {
			response, err := asker.Do(t.Context(), http.MethodGet, node.Addr, "/v1/cluster", nil)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

func (c *cluster) tokenOf(identity string) string {
	return "verdict_" + c.ID() + "_" + identity + "_" + rand.Text()
}

func (f *firm) secretOf(t *testing.T, own *certified) files {
	return files{"ca.crt": f.root.pem(), "tls.crt": slices.Concat(own.pem(), f.intermediate.pem()), "tls.key": own.pkcs8(t)}
}

func (f *firm) secretWith(token string) files {
	return files{"ca.crt": f.root.pem(), "tls.crt": []byte(token)}
}

func (c *certified) serial() string { return fmt.Sprintf("'%x'", c.SerialNumber) }

func TestARunningClientOutlivesTheRevocationOfItsEarlierCertificate(t *testing.T) {
	f, dir := startFirm(t), t.TempDir()
	old, renewed := f.client(t, "P-256"), f.client(t, "RSA")
	network := f.startRelays(t)
	all := f.startEach(t, clientsAndProxy, append(f.secretOf(t, old).mount(t, dir), network.environment...)...)
	var waits []*call
	for _, d := range all {
		waits = append(waits, d.begin("wait", time.Hour, "last"))
	}

	f.secretOf(t, renewed).mount(t, dir)
	f.admit(t, f.tokenOf("app"), f.tokenOf("other"), old.serial())
	all.win(t, "after the revocation")

	halfRenewed := f.secretOf(t, f.client(t, "RSA"))
	halfRenewed["tls.key"], halfRenewed["ca.crt"] = renewed.pkcs8(t), f.root.pem()[:200]
	for when, broken := range map[string]files{"with files half written": halfRenewed, "with no files": {}} {
		broken.mount(t, dir)
		time.Sleep(noticed)
		network.reset()
		all.win(t, when)
	}
	all["node"].propose("last", "v").is(t, "won")
	for _, wait := range waits {
		wait.result().is(t, "value", "v")
	}
}

func TestARunningClientOutlivesTheRevocationOfItsEarlierToken(t *testing.T) {
	f := startFirm(t)
	for kind, draw := range map[string]func() string{"named": func() string { return f.tokenOf("app") }, "nameless": rand.Text} {
		old, renewed, dir := draw(), draw(), t.TempDir()
		f.admit(t, old, f.tokenOf("other"))
		all := running{}
		for _, name := range clientsAndProxy {
			all[name] = f.driver(t, name, append(f.secretWith(old).mount(t, dir), f.pin())...)
		}
		all.win(t, "with the first token, "+kind)
		f.secretWith(renewed).mount(t, dir)
		time.Sleep(noticed)
		all.win(t, "before the nodes know the new token, "+kind)
		f.admit(t, renewed, f.tokenOf("other"))
		all.win(t, "after the revocation, "+kind)
	}
}

func TestAClientMayGetItsNewTokenBeforeTheNodesDo(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	known, err := os.ReadFile(c.file(token))
	must(t, err)
	unknown := string(known[:bytes.LastIndexByte(known, '_')+1]) + rand.Text()
	forEach(t, clients, func(t *testing.T, name string) {
		file := filepath.Join(t.TempDir(), "token")
		must(t, os.WriteFile(file, known, 0o600))
		d := c.driver(t, name, "VERDICT_CREDENTIAL="+file)
		d.read("").is(t, "Invalid") // so the client has been made, and has no connection yet
		must(t, os.WriteFile(file, []byte(unknown), 0o600))
		d.propose(name, "v").is(t, "won", "v")
		d.begin("list", patience, name, "0").result().is(t, "end")
	})
}

// startWithAnUnawareNode returns a cluster whose first node does not know client-new.token.
func startWithAnUnawareNode(t *testing.T) *cluster {
	return startCluster(t, local.Config{Nodes: 3}, func(c *cluster) {
		earlier, command := t.TempDir(), c.Nodes[0].Command
		must(t, os.CopyFS(earlier, os.DirFS(c.certs)))
		command[slices.Index(command, c.certs)] = earlier
		_, err := c.authority.IssueToken("new", access.Rights{Propose: []string{""}}, tomorrow())
		must(t, err)
	})
}

func TestOneNodeThatIsLateToLearnOfATokenFailsNoCallBehindABalancer(t *testing.T) {
	c := startWithAnUnawareNode(t)
	for file, changes := range map[string][]string{
		"nginx.conf":  {"10.0.0.1:7400", c.Nodes[1].Addr, "10.0.0.2:7400", c.Nodes[0].Addr}, // a client's first connection is nginx's second
		"haproxy.cfg": withoutChecks(),
	} {
		t.Run(file, func(t *testing.T) {
			forEach(t, clients, func(t *testing.T, name string) {
				address, _ := c.startProxy(t, file, slices.Clone(changes)...)
				d := c.behind(t, name, address, "client-new.token")
				for i := range 6 {
					d.propose(fmt.Sprint(file, name, i), "v").is(t, "won", "v")
					d.list(patience, file+name, 0)[0].is(t, "listed")
					d.begin("watch", patience, file+name, "", "", "").result().is(t, "cursor")
				}
				var waits []*call
				for range 20 {
					waits = append(waits, d.begin("wait", patience, file+name))
				}
				time.Sleep(3 * time.Second) // in which no call is answered
				_, err := c.direct.Propose(t.Context(), file+name, []byte("v"))
				must(t, err)
				for _, wait := range waits {
					wait.result().is(t, "value", "v")
				}
			})
		})
	}
}

func TestAWaitThatMetALateNodeIsUndecidedAtItsTimeout(t *testing.T) {
	c := startWithAnUnawareNode(t)
	forEach(t, clients, func(t *testing.T, name string) {
		address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
		d := c.behind(t, name, address, "client-new.token")
		d.propose(name, "v").is(t, "won", "v")
		var waits []*call
		for range 10 {
			waits = append(waits, d.begin("wait", 15*time.Second, "never"))
			time.Sleep(100 * time.Millisecond)
		}
		for _, wait := range waits {
			wait.result().is(t, "Undecided")
		}
	})
}

func TestOneNodeThatIsLateToLearnOfATokenFailsNoCall(t *testing.T) {
	c := startWithAnUnawareNode(t)
	network := c.startRelays(t, 0, 50*time.Millisecond, 50*time.Millisecond)
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		running{name: c.driver(t, name, append([]string{c.credential("client-new.token")}, network.environment...)...)}.win(t, "beside that node")
	})
}

// Such a client has had no chance to ask a node whose its token is.
func TestANamelessTokenMayBeReplacedBeforeAClientsFirstCall(t *testing.T) {
	f := startFirm(t)
	renewed := rand.Text()
	f.admit(t, renewed, f.tokenOf("other"))
	forEach(t, clients, func(t *testing.T, name string) {
		dir := t.TempDir()
		d := f.driver(t, name, append(f.secretWith("revoked").mount(t, dir), f.pin())...)
		d.read("").is(t, "Invalid") // so the client has been made, and has sent nothing
		f.secretWith(renewed).mount(t, dir)
		d.propose(name, "v").is(t, "won", "v")
	})
}

func TestANamelessTokenThatWasNeverAcceptedMayBeReplaced(t *testing.T) {
	f := startFirm(t)
	renewed := rand.Text()
	f.admit(t, renewed, f.tokenOf("other"))
	forEach(t, clients, func(t *testing.T, name string) {
		dir := t.TempDir()
		d := f.driver(t, name, append(f.secretWith("expired").mount(t, dir), f.pin())...)
		d.propose(name, "v").is(t, "Denied")
		f.secretWith(renewed).mount(t, dir)
		time.Sleep(noticed)
		d.propose(name, "v").is(t, "won", "v")
	})
}

// The first try wins, and its answer is lost. Under the identity that the file then names, the next try would lose.
func TestACallKeepsItsIdentityThoughTheFileComesToNameAnother(t *testing.T) {
	f := startFirm(t)
	app, other := f.tokenOf("app"), f.tokenOf("other")
	f.admit(t, app, other)
	for kind, secrets := range map[string][2]files{
		"token":       {f.secretWith(app), f.secretWith(other)},
		"certificate": {f.secretOf(t, f.client(t, "P-256")), f.secretOf(t, issue(t, f.intermediate, "P-256", "verdict://"+f.ID()+"/client/other"))},
	} {
		forEach(t, clients, func(t *testing.T, name string) {
			f.proposeAcrossASwap(t, name, name+kind, secrets, "keeps its earlier credential").is(t, "won", "v")
		})
	}

	// Only a node can tell whose such a token is, so the client may be left without one that works.
	app, other = rand.Text(), rand.Text()
	f.admit(t, app, other)
	forEach(t, clients, func(t *testing.T, name string) {
		if r := f.proposeAcrossASwap(t, name, name, [2]files{f.secretWith(app), f.secretWith(other)}, ""); r.kind() != "OutcomeUnknown" {
			r.is(t, "won", "v")
		}
	})
}

func (c *cluster) proposeAcrossASwap(t *testing.T, name, slot string, secrets [2]files, warning string) result {
	network, dir := c.startRelays(t), t.TempDir()
	d := c.driver(t, name, slices.Concat(secrets[0].mount(t, dir), network.environment, []string{c.pin()})...)
	d.warning = warning
	d.read(slot).is(t, "Undecided")
	network.dropRepliesOnceDecided(c, slot)
	call := d.begin("propose", patience, slot, "v", "")
	c.awaitDecision(t, slot)
	secrets[1].mount(t, dir)
	time.Sleep(noticed)
	network.reset()
	return call.result()
}

func TestARunningClientTakesUpANewAuthorityAndLeavesNodesThatAreRevoked(t *testing.T) {
	f := startFirm(t)
	forEach(t, clients, func(t *testing.T, name string) {
		secret, dir := f.secretOf(t, f.client(t, "P-256")), t.TempDir()
		secret["ca.crt"] = issue(t, nil, "P-256", "").pem()
		d := f.driver(t, name, secret.mount(t, dir)...)
		d.begin("read", brief, name).result().is(t, "Unavailable")
		secret["ca.crt"] = append(secret["ca.crt"], f.root.pem()...)
		secret.mount(t, dir)
		d.propose(name, "v").is(t, "won", "v")

		secret["access.yaml"] = []byte("revoked: [" + f.intermediate.serial() + "]\n")
		secret.mount(t, dir)
		eventually(t, "it leaves its open connections", func() bool {
			r := d.begin("read", brief, name).result()
			return r.kind() == "Unavailable" && strings.Contains(r[1], "revoked")
		})
	})
}
