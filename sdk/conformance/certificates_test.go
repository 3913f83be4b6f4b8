package conformance

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

func tomorrow() time.Time { return time.Now().Add(24 * time.Hour) }

// write replaces a file in one step.
func write(t testing.TB, path string, parts ...[]byte) {
	t.Helper()
	must(t, os.WriteFile(path+".new", slices.Concat(parts...), 0o600))
	must(t, os.Rename(path+".new", path))
}

func inPEM(label string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: label, Bytes: der})
}

// certified is a key and its certificate, from an authority other than Verdict's.
type certified struct {
	*x509.Certificate
	key crypto.Signer
}

func (c *certified) pem() []byte { return inPEM("CERTIFICATE", c.Raw) }

func (c *certified) pkcs8(t testing.TB) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(c.key)
	must(t, err)
	return inPEM("PRIVATE KEY", der)
}

func newKey(t testing.TB, kind string) (key crypto.Signer) {
	var err error
	switch kind {
	case "RSA":
		key, err = rsa.GenerateKey(rand.Reader, 2048)
	case "Ed25519":
		_, key, err = ed25519.GenerateKey(rand.Reader)
	default:
		key, err = ecdsa.GenerateKey(map[string]elliptic.Curve{"P-256": elliptic.P256(), "P-384": elliptic.P384()}[kind], rand.Reader)
	}
	must(t, err)
	return key
}

// issue makes a certificate with that URI, or an authority if the URI is empty. A nil issuer makes a root.
func issue(t testing.TB, issuer *certified, kind, uri string) *certified {
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: tomorrow(), BasicConstraintsValid: true}
	if uri == "" {
		template.Subject, template.IsCA, template.KeyUsage = pkix.Name{CommonName: rand.Text()}, true, x509.KeyUsageCertSign
	} else { // with no subject, as cert-manager does by default
		name, err := url.Parse(uri)
		must(t, err)
		template.URIs, template.IPAddresses = []*url.URL{name}, []net.IP{net.IPv4(127, 0, 0, 1)}
		template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	}
	made := &certified{template, newKey(t, kind)}
	if issuer == nil {
		issuer = made
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, made.key.Public(), issuer.key)
	must(t, err)
	made.Certificate, err = x509.ParseCertificate(der)
	must(t, err)
	return made
}

// firm is a cluster whose nodes have certificates from an intermediate, and trust only the root.
type firm struct {
	*cluster
	root, intermediate *certified
}

func startFirm(t *testing.T) *firm {
	installed(t)
	f := &firm{root: issue(t, nil, "RSA", "")}
	f.intermediate = issue(t, f.root, "P-384", "")
	f.cluster = startCluster(t, local.Config{Nodes: 3}, func(c *cluster) {
		write(t, c.file("ca.pem"), f.root.pem())
		c.Client.TLS.RootCAs.AddCert(f.root.Certificate)
		for i, node := range c.Nodes {
			own := issue(t, f.intermediate, []string{"RSA", "P-256", "Ed25519"}[i], "verdict://"+c.ID()+"/node/"+node.Name)
			write(t, c.file("node-"+node.Name+".pem"), own.pem(), f.intermediate.pem(), own.pkcs8(t))
		}
	})
	return f
}

func (f *firm) client(t testing.TB, kind string) *certified {
	return issue(t, f.intermediate, kind, "verdict://"+f.ID()+"/client/app")
}

type files map[string][]byte

// mount lays files out as Kubernetes does a Secret, and at a second call renews them by swapping one link.
// It returns the settings for ca.crt and tls.crt.
func (f files) mount(t testing.TB, dir string) []string {
	version, err := os.MkdirTemp(dir, "..version")
	must(t, err)
	for name, content := range f {
		write(t, filepath.Join(version, name), content)
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)); !os.IsExist(err) {
			must(t, err)
		}
	}
	must(t, os.Symlink(version, filepath.Join(dir, "..next")))
	must(t, os.Rename(filepath.Join(dir, "..next"), filepath.Join(dir, "..data")))
	return []string{"VERDICT_CA=" + filepath.Join(dir, "ca.crt"), "VERDICT_CREDENTIAL=" + filepath.Join(dir, "tls.crt")}
}

func TestCertificatesWorkAsOtherAuthoritiesIssueAndMountThem(t *testing.T) {
	f := startFirm(t)
	root, intermediate, unrelated := f.root.pem(), f.intermediate.pem(), issue(t, nil, "P-256", "").pem()
	withRSA, withEC, withEd := f.client(t, "RSA"), f.client(t, "P-384"), f.client(t, "Ed25519")
	pkcs1 := inPEM("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(withRSA.key.(*rsa.PrivateKey)))
	der, err := x509.MarshalECPrivateKey(withEC.key.(*ecdsa.PrivateKey))
	must(t, err)
	sec1 := slices.Concat(inPEM("EC PARAMETERS", []byte{6, 5, 0x2b, 0x81, 4, 0, 0x22}), inPEM("EC PRIVATE KEY", der))
	comment := []byte("Bag Attributes\n    friendlyName: Z\xfcrich-1\n\n")
	fromWindows := func(parts ...[]byte) (joined []byte) {
		for _, part := range parts {
			joined = slices.Concat(joined, []byte("\uFEFF"), bytes.ReplaceAll(bytes.TrimSpace(part), []byte("\n"), []byte("\r\n")))
		}
		return joined
	}
	for i, each := range []struct {
		name string
		files
	}{
		{"RSA in PKCS 1", files{"ca.crt": root, "tls.crt": slices.Concat(withRSA.pem(), intermediate), "tls.key": pkcs1}},
		{"EC in SEC 1", files{"ca.crt": root, "tls.crt": slices.Concat(withEC.pem(), intermediate, root), "tls.key": sec1}},
		{"Ed25519, and only the intermediate trusted", files{"ca.crt": intermediate, "tls.crt": slices.Concat(withEd.pem(), intermediate), "tls.key": withEd.pkcs8(t)}},
		{"one file, backwards and with comments", files{
			"ca.crt":  slices.Concat(comment, unrelated, comment, root),
			"tls.crt": slices.Concat(comment, withRSA.pkcs8(t), root, comment, intermediate, comment, withRSA.pem()),
		}},
		{"files from Windows, joined", files{"ca.crt": fromWindows(unrelated, root), "tls.crt": fromWindows(withEC.pem(), intermediate), "tls.key": fromWindows(withEC.pkcs8(t))}},
	} {
		t.Run(each.name, func(t *testing.T) {
			settings := append(each.mount(t, t.TempDir()), endpoints(f.Nodes[i%3].Addr)) // each node has another kind of key
			forEach(t, clientsAndProxy, func(t *testing.T, name string) {
				f.driver(t, name, settings...).propose(name+each.name, "v").is(t, "won", "v")
			})
		})
	}
}

func TestAnErrorSaysWhyACredentialCannotBeUsed(t *testing.T) {
	f := startFirm(t)
	own := f.client(t, "P-256")
	legacy := pem.EncodeToMemory(&pem.Block{
		Type: "EC PRIVATE KEY", Bytes: make([]byte, 128),
		Headers: map[string]string{"Proc-Type": "4,ENCRYPTED", "DEK-Info": "AES-128-CBC,00000000000000000000000000000000"},
	})
	for _, each := range []struct {
		cause string
		files
	}{
		{"key is encrypted", files{"tls.crt": own.pem(), "tls.key": inPEM("ENCRYPTED PRIVATE KEY", make([]byte, 128))}},
		{"key is encrypted", files{"tls.crt": slices.Concat(own.pem(), legacy)}},
		{"does not match", files{"tls.crt": own.pem(), "tls.key": f.client(t, "P-256").pkcs8(t)}},
		{"does not match", files{"tls.crt": own.pem(), "tls.key": f.client(t, "RSA").pkcs8(t)}},
		{".key", files{"tls.crt": own.pem()}},
		{"PEM", files{"tls.crt": own.Raw}},
		{"neither a token", files{"tls.crt": []byte("\n")}},
	} {
		each.files["ca.crt"] = f.root.pem()
		settings := f.settings(each.mount(t, t.TempDir())...)
		forEach(t, clientsAndProxy, func(t *testing.T, name string) { expectNoClient(t, name, settings, each.cause) })
	}
}
