package access

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func block(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// signed is a certificate of an authority that is not Verdict's.
type signed struct {
	*x509.Certificate
	key crypto.Signer
}

func (s signed) certificatePEM() string { return block("CERTIFICATE", s.Raw) }
func (s signed) keyPEM() string         { return block("PRIVATE KEY", ok(x509.MarshalPKCS8PrivateKey(s.key))) }

// sign makes a certificate, for a new key unless one is given. The zero signed makes a root.
func (s signed) sign(name string, template x509.Certificate, key crypto.Signer) signed {
	if key == nil {
		key = ok(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	}
	template.Subject.CommonName, template.NotAfter, template.BasicConstraintsValid = name, time.Now().Add(time.Hour), true
	if s.key == nil {
		s = signed{&template, key}
	}
	return signed{ok(x509.ParseCertificate(ok(x509.CreateCertificate(rand.Reader, &template, s.Certificate, key.Public(), s.key)))), key}
}

func firm() (root, issuer signed) {
	root = signed{}.sign("root", x509.Certificate{IsCA: true}, nil)
	return root, root.sign("issuer", x509.Certificate{IsCA: true}, nil)
}

func naming(cluster byte, r role, name string) x509.Certificate {
	return x509.Certificate{URIs: []*url.URL{r.uri(topology.ClusterID{cluster}, name)}}
}

func folder(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, content := range files {
		ok(0, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	return dir
}

// shown returns the chain that a client would show now.
func shown(c Client) *Chain {
	return NewChain(ok(x509.ParseCertificates(slices.Concat(ok(c.TLS.GetClientCertificate(nil)).Certificate...))))
}

func TestCertificatesAreReadAsOtherAuthoritiesWriteThem(t *testing.T) {
	root, issuer := firm()
	rsaKey, ecKey := ok(rsa.GenerateKey(rand.Reader, 2048)), ok(ecdsa.GenerateKey(elliptic.P384(), rand.Reader))
	edKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys := map[string]crypto.Signer{
		block("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey)):                                          rsaKey,
		block("EC PARAMETERS", []byte("curve")) + block("EC PRIVATE KEY", ok(x509.MarshalECPrivateKey(ecKey))): ecKey,
		signed{key: rsaKey}.keyPEM(): rsaKey,
		signed{key: edKey}.keyPEM():  edKey,
	}
	styles := map[string]func(blocks ...string) string{
		"plain":        func(b ...string) string { return strings.Join(b, "") },
		"root first":   func(b ...string) string { slices.Reverse(b); return strings.Join(b, "") },
		"text between": func(b ...string) string { return "Bag Attributes\n" + strings.Join(b, "\n\nsubject=CN = x\n") },
		"CRLF":         func(b ...string) string { return strings.ReplaceAll(strings.Join(b, ""), "\n", "\r\n") },
		"CR":           func(b ...string) string { return strings.ReplaceAll(strings.Join(b, ""), "\n", "\r") },
		"indented":     func(b ...string) string { return strings.ReplaceAll("\n"+strings.Join(b, ""), "\n", "\n    ") },
		"one line":     func(b ...string) string { return strings.ReplaceAll(strings.Join(b, ""), "\n", " ") },
		"a mark each":  func(b ...string) string { return "\uFEFF" + strings.Join(b, "\uFEFF") },
		"no line ends": func(b ...string) string {
			return strings.ReplaceAll(strings.TrimSpace(strings.Join(b, "")), "-\n-", "--")
		},
		"UTF-16": func(b ...string) string {
			return ok(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Join(b, "")))
		},
	}
	for keyPEM, key := range keys {
		node, client := issuer.sign("", naming(1, nodeRole, "a"), key), issuer.sign("", naming(1, clientRole, "billing"), key)
		for name, write := range styles {
			dir := folder(t, map[string]string{
				"ca.crt":      write(signed{}.sign("other", x509.Certificate{IsCA: true}, nil).certificatePEM(), root.certificatePEM()),
				"tls.crt":     write(node.certificatePEM(), issuer.certificatePEM(), root.certificatePEM()),
				"tls.key":     write(keyPEM),
				"billing.crt": write(client.certificatePEM(), issuer.certificatePEM()),
				"billing.key": write(keyPEM),
				"joined.pem":  write(keyPEM, client.certificatePEM(), issuer.certificatePEM()),
				AccessFile:    "\uFEFFidentities:\r\n\r\n  billing:\r\n",
			})
			guard, err := NewGuard(dir, topology.ClusterID{1}, "a")
			if err != nil {
				t.Fatalf("%s, %T: %v", name, key, err)
			}
			for _, file := range []string{"billing.crt", "joined.pem"} {
				c, err := Settings{CA: filepath.Join(dir, "ca.crt"), Credential: filepath.Join(dir, file)}.Client()
				if err == nil {
					_, err = guard.Identify("", shown(c))
				}
				if err != nil || ok(c.BoundCluster()) != (topology.ClusterID{1}).String() {
					t.Errorf("%s, %T, %s: %v", name, key, file, err)
				}
			}
		}
	}
}

func TestAFingerprintRevokesACertificateThatSharesItsSerialNumberWithItsIssuer(t *testing.T) {
	root, _ := firm()
	issuer := root.sign("issuer", x509.Certificate{IsCA: true, SerialNumber: big.NewInt(0x1000)}, nil)
	template := naming(1, clientRole, "billing")
	kept, node := issuer.sign("", template, nil), issuer.sign("", naming(1, nodeRole, "a"), nil)
	template.SerialNumber = issuer.SerialNumber
	stolen := issuer.sign("", template, nil)
	revoking := func(entry string) (*Guard, error) {
		return NewGuard(folder(t, map[string]string{
			CAFile:       root.certificatePEM(),
			"node-a.pem": node.certificatePEM() + issuer.certificatePEM() + node.keyPEM(),
			AccessFile:   "revoked: [" + entry + "]\nidentities: {billing: }",
		}), topology.ClusterID{1}, "a")
	}
	if _, err := revoking("1000"); err == nil || !strings.Contains(err.Error(), "CN=issuer") || !strings.Contains(err.Error(), "fingerprint") {
		t.Errorf("the serial number gives %v", err)
	}
	guard := ok(revoking(strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(stolen.Raw)), " ", ":")))
	for c, valid := range map[*x509.Certificate]bool{kept.Certificate: true, stolen.Certificate: false} {
		if _, err := guard.Identify("", NewChain([]*x509.Certificate{c, issuer.Certificate})); valid != (err == nil) {
			t.Errorf("the certificate %X gives %v", c.SerialNumber, err)
		}
	}
}

func TestACredentialThatCannotBeUsedIsRefusedWithItsCause(t *testing.T) {
	root, leaf := firm()
	legacy := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED", "DEK-Info": "AES-128-CBC,00"}, Bytes: []byte("x")})
	for content, cause := range map[string]string{
		leaf.certificatePEM() + block("ENCRYPTED PRIVATE KEY", []byte("x")): "encrypted",
		leaf.certificatePEM() + string(legacy):                              "encrypted",
		leaf.certificatePEM():                                               "no key",
		leaf.certificatePEM() + root.keyPEM():                               "does not match",
		string(leaf.Raw):                                                    "DER",
		"\x30\x82\x01":                                                      "DER",
		"":                                                                  "neither a token nor",
	} {
		if _, err := LoadClient("", filepath.Join(folder(t, map[string]string{"c.pem": content}), "c.pem")); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func TestAKeyForRSAPSSIsRefusedByItsName(t *testing.T) {
	key, template := ok(rsa.GenerateKey(rand.Reader, 1024)), &x509.Certificate{SerialNumber: big.NewInt(1)}
	asPSS := func(der []byte) []byte {
		const pkcs1 = "\x2a\x86\x48\x86\xf7\x0d\x01\x01" // the identifiers of the two algorithms differ in the next byte
		return bytes.Replace(der, []byte(pkcs1+"\x01"), []byte(pkcs1+"\x0a"), 1)
	}
	file := block("CERTIFICATE", asPSS(ok(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)))) +
		block("PRIVATE KEY", asPSS(ok(x509.MarshalPKCS8PrivateKey(key))))
	if _, err := parseKeyPair([]byte(file)); err == nil || !strings.Contains(err.Error(), "RSA-PSS") {
		t.Errorf("the error is %v", err)
	}
}

func TestACertificateThatNamesNoClusterCountsOnlyIfItsSubjectIsListed(t *testing.T) {
	root, _ := firm()
	node := root.sign("", x509.Certificate{DNSNames: []string{"a.example.com"}}, nil)
	guard := ok(NewGuard(folder(t, map[string]string{
		CAFile: root.certificatePEM(), "node-a.crt": node.certificatePEM(), "node-a.key": node.keyPEM(),
		AccessFile: `{nodes: {a: {subjects: ["DNS:a.example.com"]}}, identities: {admin: {}, billing: {subjects: [CN=pay]}}}`,
	}), topology.ClusterID{1}, "a"))
	listed := root.sign("pay", x509.Certificate{}, nil)
	if id, err := guard.Identify("", NewChain([]*x509.Certificate{listed.Certificate})); err != nil || id.Name != "billing" {
		t.Errorf("a listed subject is %v, error %v", id, err)
	}
	bound := root.sign("pay", naming(1, clientRole, "billing"), nil)
	if guard.NamesCluster("", NewChain([]*x509.Certificate{listed.Certificate})) || !guard.NamesCluster("", NewChain([]*x509.Certificate{bound.Certificate})) {
		t.Error("only a certificate with the URI names the cluster")
	}
	if guard.NamesCluster("Bearer from-elsewhere", NewChain([]*x509.Certificate{bound.Certificate})) || !guard.NamesCluster("Bearer verdict_"+(topology.ClusterID{1}).String()+"_billing_X", nil) {
		t.Error("only a token with the id names the cluster")
	}
	for name, s := range map[string]signed{
		"an identity's bare name": root.sign("admin", x509.Certificate{}, nil),
		"a node's":                node,
		"two holders'":            root.sign("pay", x509.Certificate{DNSNames: node.DNSNames}, nil),
		"another cluster's":       root.sign("pay", naming(2, clientRole, "billing"), nil),
		"another authority's":     signed{}.sign("pay", x509.Certificate{}, nil),
	} {
		if id, err := guard.Identify("", NewChain([]*x509.Certificate{s.Certificate})); err == nil {
			t.Errorf("%s passes for %s", name, id.Name)
		}
	}
	settings := Settings{Credential: filepath.Join(folder(t, map[string]string{"c": listed.certificatePEM() + listed.keyPEM()}), "c")}
	if _, err := ok(settings.Client()).BoundCluster(); !errors.Is(err, ErrNoCluster) {
		t.Errorf("with no setting, the error is %v", err)
	}
	if settings.Cluster = (topology.ClusterID{1}).String(); ok(ok(settings.Client()).BoundCluster()) != settings.Cluster {
		t.Error("the setting does not name the cluster")
	}
}

func TestATokenCountsOnlyInTheClusterThatItNames(t *testing.T) {
	dir, expires := t.TempDir(), time.Now().Add(time.Hour)
	earlier, present := ok(OpenAuthority(dir, topology.ClusterID{1})), ok(OpenAuthority(dir, topology.ClusterID{2}))
	issue := func(a *Authority) string {
		return ok(LoadClient("", ok(a.IssueToken("pay_roll", Rights{}, expires)).Path)).Token()
	}
	foreign, own, unnamed := issue(earlier), issue(present), tokenPrefix+rand.Text()
	ok(0, present.grant("pay_roll", Rights{}, tokenEntry{fmt.Sprintf("%x", hashToken(unnamed)), textfile.Time{Time: expires}}))
	ok(present.IssueNode("a", nil, expires))
	guard := ok(NewGuard(dir, present.cluster, "a"))
	for token, valid := range map[string]bool{foreign: false, own: true, unnamed: true} {
		if _, err := guard.Identify("Bearer "+token, nil); (err == nil) != valid {
			t.Errorf("a token for %v: %v", bindingOfToken(token), err)
		}
	}
	if got := bindingOfToken(own); got != (Binding{present.cluster.String(), "pay_roll"}) {
		t.Errorf("the token names %v", got)
	}
}

func TestAClientFollowsASecretWhoseLinkIsSwapped(t *testing.T) {
	root, issuer := firm()
	mount := t.TempDir()
	renew := func(cluster byte, revoked string) signed {
		leaf := root.sign("", naming(cluster, clientRole, "billing"), nil)
		version := folder(t, map[string]string{"ca.crt": root.certificatePEM(), "tls.crt": leaf.certificatePEM(), "tls.key": leaf.keyPEM(), AccessFile: "revoked: [" + revoked + "]"})
		ok(0, errors.Join(os.Symlink(version, mount+"/..new"), os.Rename(mount+"/..new", mount+"/..data")))
		return leaf
	}
	renew(1, "")
	t.Chdir(mount)
	for _, name := range []string{"ca.crt", "tls.crt", "tls.key", AccessFile} {
		ok(0, os.Symlink("..data/"+name, name))
	}
	c := ok(Settings{CA: "ca.crt", Credential: "tls.crt"}.Client())
	t.Chdir(t.TempDir())
	node := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{issuer.sign("a", x509.Certificate{}, nil).Certificate, issuer.Certificate}}}
	ok(0, c.TLS.VerifyConnection(node))

	renewed := renew(1, issuer.SerialNumber.Text(16))
	if shown(c).certificates[0].Value() != string(renewed.Certificate.Raw) || c.TLSFor("a:1").ClientSessionCache != nil {
		t.Error("a new connection may show the old certificate")
	}
	if c.Recheck(node) == nil {
		t.Error("an open connection outlasts the revocation of its node's issuer")
	}
	if renew(2, ""); shown(c).certificates[0].Value() != string(renewed.Certificate.Raw) {
		t.Error("the client shows another cluster's certificate")
	}
}

func TestANodesCertificateFitsEveryFormOfItsHost(t *testing.T) {
	authority := ok(OpenAuthority(t.TempDir(), topology.ClusterID{1}))
	for _, host := range []string{"shop_verdict_1", "_a.example", "Node-A.Example.COM", "a.example.com.", "::1", "fe80::1%eth0"} {
		address := net.JoinHostPort(host, "7400")
		ok(topology.ParseNode("a=" + address))
		c := ok(LoadClient("", ok(authority.IssueNode("a", []string{host}, time.Now().Add(time.Hour))).Path))
		if err := c.TLS.Certificates[0].Leaf.VerifyHostname(c.TLSFor(address).ServerName); err != nil || ok(url.Parse(c.URL(address, "/"))).Host != address {
			t.Errorf("%s: %v", host, err)
		}
	}
}

func TestANameServesWhileOneOfItsAddressesDoes(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	defer frozen.Close()
	_, port, _ := net.SplitHostPort(frozen.Addr().String())
	for ip, cluster := range map[string]string{"127.0.0.4": "other", "127.0.0.5": "ours"} {
		server := &httptest.Server{Listener: ok(net.Listen("tcp", ip+":"+port)), Config: &http.Server{
			Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(ClusterHeader, cluster) }),
		}}
		server.Start()
		defer server.Close()
	}
	defer func() { lookUpHost = net.DefaultResolver.LookupHost }()
	lookUpHost = func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"}, nil
	}
	for range 5 {
		response := ok(Client{Cluster: "ours"}.Do(t.Context(), http.MethodGet, "verdict.test:"+port, "/", nil))
		if ok(0, response.Body.Close()); response.Header.Get(ClusterHeader) != "ours" {
			t.Error("another cluster has answered")
		}
	}
}

func TestAMistakeInTheAccessFileIsToldWithoutGoTypesOrSecrets(t *testing.T) {
	for file, want := range map[string]string{
		"identities:\n  a: {propse: [x]}":               `line 2: unknown field "propse"`,
		"identities:\n  a: {propose: pay/}":             "line 2: expected a list, such as [a, b]",
		"identities:\n  a: {rate: -1}":                  "line 2: expected a whole number, from 0",
		"identities:\n  a: {admin: sure}":               "line 2: expected true or false",
		"identities:\n  a: {tokens: [verdict_secret]}":  "line 2: expected fields, each written as NAME: VALUE",
		"identities:\n  a: {tokens: [{expires: soon}]}": "line 2: expected a time with its zone, such as 2027-01-31T12:00:00Z",
		"identities: [a]":                               "line 1: expected fields, each written as NAME: VALUE",
		"revoked: [[1]]":                                "line 1: expected one value, and not a list or fields",
		"just text":                                     "line 1: expected fields, each written as NAME: VALUE",
	} {
		if _, err := parsePolicy([]byte(file)); err == nil || err.Error() != want {
			t.Errorf("%q: %v", file, err)
		}
	}
}
