package access

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// role is what a certificate is for. None is good for both.
type role string

const (
	nodeRole   role = "node"
	clientRole role = "client"
)

func (r role) file(name string) string { return string(r) + "-" + name + ".pem" }

// uri is how a certificate names its holder: verdict://CLUSTER/ROLE/NAME.
func (r role) uri(cluster topology.ClusterID, name string) *url.URL {
	return &url.URL{Scheme: "verdict", Host: cluster.String(), Path: "/" + string(r) + "/" + name}
}

const (
	// maxChain is how many of a chain's certificates are looked at.
	maxChain = 8
	// refusalLasts is how soon a chain that was refused is checked again, since it may not have been valid yet.
	refusalLasts = time.Second
)

// Chain is the certificates of the other end of a connection, whose key the
// handshake has proved. It is checked at every use, since a connection may
// outlast a credential; the result is kept until the files change or it expires.
type Chain struct {
	certificates []unique.Handle[string] // as they were sent: parsed, each would be some twenty objects for the collector
	holder       atomic.Pointer[holder]
	checking     sync.Mutex // so that a connection's requests share one check
}

// NewChain returns nil if there are no certificates.
func NewChain(certificates []*x509.Certificate) *Chain {
	if len(certificates) == 0 {
		return nil
	}
	c := new(Chain)
	for _, certificate := range certificates[:min(len(certificates), maxChain)] {
		c.certificates = append(c.certificates, unique.Make(string(certificate.Raw)))
	}
	return c
}

// holder is what one reading of the files makes of a chain.
type holder struct {
	by      *trust
	role    role
	name    string
	bound   bool // the certificate names the cluster
	expires time.Time
	refusal error // if set, there is no name
}

func (c *Chain) holderFor(t *trust, r role) (*holder, error) {
	if c == nil {
		return nil, errors.New("no certificate was shown")
	}
	h := c.holder.Load()
	if !h.standsFor(t, r) {
		h = c.check(t, r)
	}
	return h, h.refusal
}

func (c *Chain) check(t *trust, r role) *holder {
	c.checking.Lock()
	defer c.checking.Unlock()
	if h := c.holder.Load(); h.standsFor(t, r) {
		return h
	}
	h, err := t.recall(c.certificates, r)
	if err != nil {
		h = &holder{by: t, role: r, expires: time.Now().Add(refusalLasts), refusal: err}
	}
	c.holder.Store(h)
	return h
}

func (h *holder) standsFor(t *trust, r role) bool {
	return h != nil && h.by == t && h.role == r && time.Now().Before(h.expires)
}

// recall verifies a certificate once, however many connections its holder opens.
func (t *trust) recall(chain []unique.Handle[string], r role) (*holder, error) {
	leaf := chain[0]
	known, _ := t.verified.Load(leaf)
	if h, _ := known.(*holder); h.standsFor(t, r) {
		return h, nil
	}
	certificates := make([]*x509.Certificate, len(chain))
	for i, sent := range chain {
		var err error
		if certificates[i], err = x509.ParseCertificate([]byte(sent.Value())); err != nil {
			return nil, err
		}
	}
	h, err := t.verify(certificates, r)
	if err == nil {
		t.verified.Store(leaf, h)
	}
	return h, err
}

func (t *trust) verify(certificates []*x509.Certificate, r role) (*holder, error) {
	leaf, intermediates := certificates[0], x509.NewCertPool()
	options := x509.VerifyOptions{Roots: t.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	// The chain is trusted from the top down, so that no signature is checked with an untrusted key.
	// Going up from the leaf, a dozen certificates that sign each other cost a third of a second.
	for _, c := range slices.Backward(certificates[1:]) {
		if _, err := c.Verify(options); err == nil {
			intermediates.AddCert(c)
		}
	}
	paths, err := leaf.Verify(options)
	if err != nil {
		return nil, fmt.Errorf("the certificate is not trusted: %w", err)
	}
	h := &holder{by: t, role: r, expires: leaf.NotAfter, bound: len(verdictURIs(leaf)) > 0}
	listed := func(entry *big.Int) bool {
		return slices.ContainsFunc(t.policy.revoked, func(revoked *big.Int) bool { return revoked.Cmp(entry) == 0 })
	}
	if err := checkRevocation(paths, t.issuers, listed); err != nil {
		return nil, err
	}
	for _, c := range paths[0] {
		if c.NotAfter.Before(h.expires) {
			h.expires = c.NotAfter
		}
	}
	if h.name, err = t.nameOf(leaf, r); err != nil {
		return nil, err
	}
	return h, nil
}

func verdictURIs(c *x509.Certificate) []*url.URL {
	return slices.DeleteFunc(slices.Clone(c.URIs), func(u *url.URL) bool { return u.Scheme != "verdict" })
}

// nameOf returns the node or the identity that a trusted certificate stands for.
//
// One without Verdict's URI counts only if the access file lists one of its names. A firm's authority also signs for
// other services, so a common name of "admin" must not be enough to be Verdict's administrator.
func (t *trust) nameOf(leaf *x509.Certificate, r role) (string, error) {
	uris, prefix := verdictURIs(leaf), r.uri(t.cluster, "").String()
	if len(uris) == 1 && strings.HasPrefix(uris[0].String(), prefix) {
		return strings.TrimPrefix(uris[0].String(), prefix), nil
	}
	if len(uris) > 0 {
		return "", fmt.Errorf("the certificate is not that of a %s of this cluster: it names %v, and not %sNAME alone", r, uris, prefix)
	}
	subjects := subjectsOf(leaf)
	var found []member
	for _, subject := range subjects {
		if m, listed := t.policy.subjects[subject]; listed && !slices.Contains(found, m) {
			found = append(found, m)
		}
	}
	if len(found) != 1 || found[0].role != r {
		return "", fmt.Errorf("the certificate is not that of a %s of this cluster: give it the URI %sNAME, or list one of %q in %s, under the subjects of just one %s",
			r, prefix, subjects, AccessFile, r)
	}
	return found[0].name, nil
}

// subjectsOf returns a certificate's names, as openssl prints them.
func subjectsOf(c *x509.Certificate) (subjects []string) {
	if c.Subject.CommonName != "" {
		subjects = append(subjects, "CN="+c.Subject.CommonName)
	}
	for _, name := range c.DNSNames {
		subjects = append(subjects, "DNS:"+name)
	}
	for _, uri := range c.URIs {
		subjects = append(subjects, "URI:"+uri.String())
	}
	return subjects
}
