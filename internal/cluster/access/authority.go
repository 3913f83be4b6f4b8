package access

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	authorityFile = "authority.key"
	authorityLife = 10 * 365 * 24 * time.Hour
	// clockSlack is how far back a certificate is dated, for clocks that are behind.
	clockSlack = 24 * time.Hour

	// tokenPrefix lets a scanner for secrets know a token when it sees one.
	tokenPrefix = "verdict_"
)

// Authority makes the credentials of one cluster, as files in one directory.
type Authority struct {
	dir     string
	cluster topology.ClusterID
	signer  tls.Certificate
}

// Issued describes a new credential.
type Issued struct {
	Path   string
	Serial string // of a certificate, by which it can be revoked
}

// OpenAuthority returns the authority in dir, and founds one if there is none.
func OpenAuthority(dir string, cluster topology.ClusterID) (*Authority, error) {
	a := &Authority{dir: dir, cluster: cluster}
	file, err := textfile.Read(a.path(authorityFile))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = a.found()
	}
	if err == nil {
		if a.signer, err = parseKeyPair(file); err != nil {
			err = fmt.Errorf("%s: %w", a.path(authorityFile), err)
		}
	}
	return a, err
}

func (a *Authority) found() ([]byte, error) {
	if _, err := os.Stat(a.path(CAFile)); err == nil {
		return nil, fmt.Errorf("%s has a %s but no %s; run this where the certificates were first made", a.dir, CAFile, authorityFile)
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Verdict cluster " + a.cluster.String()},
		NotAfter: time.Now().Add(authorityLife),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}
	certificate, key, err := a.sign(template)
	if err != nil {
		return nil, err
	}
	file := slices.Concat(certificate, key)
	return file, errors.Join(os.MkdirAll(a.dir, 0o700), a.write(CAFile, certificate, 0o644), a.write(authorityFile, file, 0o600))
}

// sign makes a key and its certificate, in PEM. The authority signs its own.
func (a *Authority) sign(template *x509.Certificate) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	parent, signer := a.signer.Leaf, a.signer.PrivateKey
	if template.IsCA {
		parent, signer = template, private
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-clockSlack), true
	if certificate, err = x509.CreateCertificate(rand.Reader, template, parent, private.Public(), signer); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// HasNode reports whether the directory holds a certificate for the node.
func (a *Authority) HasNode(name string) bool {
	_, err := os.Stat(a.path(nodeRole.file(name)))
	return err == nil
}

// IssueNode makes a certificate for a node, which clients reach at the given hosts.
func (a *Authority) IssueNode(name string, hosts []string, expires time.Time) (Issued, error) {
	template := &x509.Certificate{NotAfter: expires, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range union(hosts, nil) {
		if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
			template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
		} else {
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(host, ".")) // clients drop the dot before they compare
		}
	}
	return a.issue(nodeRole, name, template)
}

// IssueClient adds rights to an identity, and makes it a certificate.
func (a *Authority) IssueClient(name string, rights Rights, expires time.Time) (Issued, error) {
	if err := a.grant(name, rights); err != nil {
		return Issued{}, err
	}
	issued, err := a.issue(clientRole, name, &x509.Certificate{NotAfter: expires})
	if err == nil {
		_, err = a.recordSerials(name)
	}
	return issued, err
}

// IssueToken adds rights to an identity, and makes it one more token: verdict_CLUSTER_IDENTITY_SECRET.
func (a *Authority) IssueToken(name string, rights Rights, expires time.Time) (Issued, error) {
	token, file := tokenPrefix+a.cluster.String()+"_"+name+"_"+rand.Text(), "client-"+name+".token"
	hash := hashToken(token)
	if err := a.grant(name, rights, tokenEntry{hex.EncodeToString(hash[:]), textfile.Time{Time: expires.UTC().Truncate(time.Second)}}); err != nil {
		return Issued{}, err
	}
	return Issued{Path: a.path(file)}, a.write(file, []byte(token+"\n"), 0o600)
}

func (a *Authority) issue(r role, name string, template *x509.Certificate) (Issued, error) {
	template.Subject = pkix.Name{CommonName: name, OrganizationalUnit: []string{string(r)}}
	template.URIs = []*url.URL{r.uri(a.cluster, name)}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	certificate, key, err := a.sign(template)
	if err != nil {
		return Issued{}, err
	}
	pair, err := tls.X509KeyPair(certificate, key)
	if err != nil {
		return Issued{}, err
	}
	return Issued{a.path(r.file(name)), pair.Leaf.SerialNumber.Text(16)}, a.write(r.file(name), slices.Concat(certificate, key), 0o600)
}

func (a *Authority) grant(name string, rights Rights, tokens ...tokenEntry) error {
	if err := topology.CheckLabel(name, "an identity"); err != nil {
		return err
	}
	file, err := textfile.Read(a.path(AccessFile))
	if errors.Is(err, fs.ErrNotExist) {
		file = []byte("{}")
	} else if err != nil {
		return err
	}
	p, err := parsePolicy(file)
	if err != nil {
		return fmt.Errorf("%s: %w", a.path(AccessFile), err)
	}
	earlier, err := a.recordSerials(name)
	if err != nil {
		return err
	}
	if p.Identities[name] == nil { // if it was deleted, that revoked its certificates, which only name it
		p.Identities[name], p.Revoked = new(Identity), union(p.Revoked, earlier)
	}
	id := p.Identities[name]
	id.Rights = Rights{
		Admin: id.Admin || rights.Admin, Observe: id.Observe || rights.Observe,
		Read: union(id.Read, rights.Read), Propose: union(id.Propose, rights.Propose), Rate: cmp.Or(rights.Rate, id.Rate),
	}
	id.Tokens = append(id.Tokens, tokens...)
	if file, err = p.marshal(); err != nil {
		return err
	}
	return a.write(AccessFile, file, 0o644)
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (a *Authority) path(name string) string { return filepath.Join(a.dir, name) }

// write replaces a file in one step, since a node may be reading it.
func (a *Authority) write(name string, content []byte, mode fs.FileMode) error {
	return vfs.Publish(a.path(name), content, mode, os.Rename)
}
