package access_test

import (
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

var cluster = topology.ClusterID{7}

const day = 24 * time.Hour

// office is an authority, and a node that watches its directory. Time is simulated.
type office struct {
	*access.Authority
	t     *testing.T
	dir   string
	guard *access.Guard
}

func newOffice(t *testing.T) *office {
	o := &office{t: t, dir: t.TempDir()}
	var err error
	o.Authority, err = access.OpenAuthority(o.dir, cluster)
	o.must(err)
	o.holding(o.IssueNode("a", nil, time.Now().Add(30*day)))
	o.holding(o.IssueClient("alice", access.Rights{}, time.Now().Add(day)))
	o.guard, err = access.NewGuard(o.dir, cluster, "a")
	o.must(err)
	go o.guard.Watch(t.Context(), slog.New(slog.DiscardHandler), func() {})
	return o
}

func (o *office) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// shown is a credential as a node sees it on one connection.
type shown struct {
	authorization string
	chain         *access.Chain
}

func (o *office) holding(issued access.Issued, err error) shown {
	o.must(err)
	c, err := access.LoadClient("", issued.Path)
	if o.must(err); c.Token != nil {
		return shown{authorization: "Bearer " + c.Token()}
	}
	return shown{chain: access.NewChain([]*x509.Certificate{c.TLS.Certificates[0].Leaf})}
}

// expect waits for any reload, and checks whose the credential is or why it is nobody's.
func (o *office) expect(s shown, want string) {
	o.t.Helper()
	time.Sleep(2 * time.Second)
	id, err := o.guard.Identify(s.authorization, s.chain)
	if err == nil && id.Name != want || err != nil && !strings.Contains(err.Error(), want) {
		o.t.Errorf("got %+v, %v; want %q", id, err, want)
	}
}

func (o *office) read(name string) []byte {
	b, err := os.ReadFile(filepath.Join(o.dir, name))
	o.must(err)
	return b
}

func (o *office) write(name string, content []byte) {
	o.must(os.WriteFile(filepath.Join(o.dir, name), content, 0o600))
}

func TestCredentialsWorkFromTheirIssueUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		token := o.holding(o.IssueToken("bob", access.Rights{}, time.Now().Add(day)))
		certificate := o.holding(o.IssueClient("bob", access.Rights{}, time.Now().Add(time.Minute)))
		next := o.holding(o.IssueToken("bob", access.Rights{}, time.Now().Add(time.Minute)))
		for _, s := range []shown{token, certificate, next} {
			o.expect(s, "bob")
		}
		o.expect(shown{authorization: strings.Replace(token.authorization, " ", "   ", 1)}, "bob")
		o.expect(shown{"Bearer wrong", certificate.chain}, "no such token")
		time.Sleep(time.Minute)
		o.expect(certificate, "expired")
		o.expect(next, "expired")
		o.expect(token, "bob")
	})
}

func TestABrokenAccessFileLeavesTheLastGoodOneInForce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOffice(t)
		token := o.holding(o.IssueToken("bob", access.Rights{}, time.Now().Add(day)))
		o.expect(token, "bob")
		for _, broken := range []string{
			"", "identities: [", "identities: {eve: {amdin: true}}", "identities: {'a:b': {}}", "revoked: [xyz]",
			"identities: {eve: {tokens: [{sha256: " + strings.Repeat("ab", 32) + "}]}}",
		} {
			o.write(access.AccessFile, []byte(broken))
			o.expect(token, "bob")
		}
		o.write(access.AccessFile, []byte("identities: {bob: }"))
		o.expect(token, "no such token")
	})
}

func TestTheAuthorityIsReplacedByTrustingBothForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, successor := newOffice(t), newOffice(t)
		old := o.holding(o.IssueClient("alice", access.Rights{}, time.Now().Add(day)))
		fresh := o.holding(successor.IssueClient("alice", access.Rights{}, time.Now().Add(day)))
		o.expect(fresh, "not trusted")
		o.write(access.CAFile, slices.Concat(o.read(access.CAFile), successor.read(access.CAFile)))
		o.expect(fresh, "alice")
		o.expect(old, "alice")
		o.write("node-a.pem", successor.read("node-a.pem"))
		o.write(access.CAFile, successor.read(access.CAFile))
		o.expect(old, "not trusted")
	})
}

func TestOnlyItsOwnerCanReadASecret(t *testing.T) {
	o := newOffice(t)
	token := o.holding(o.IssueToken("bob", access.Rights{}, time.Now().Add(day)))
	for _, name := range []string{"authority.key", "node-a.pem", "client-alice.pem", "client-bob.token"} {
		if info, err := os.Stat(filepath.Join(o.dir, name)); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
	if strings.Contains(string(o.read(access.AccessFile)), strings.TrimPrefix(token.authorization, "Bearer ")) {
		t.Error("the file that every node gets holds the token itself")
	}
}
