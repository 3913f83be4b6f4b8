package access

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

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

// Chain is the certificates of the other end of a connection, whose key the
// handshake has proved. It is checked at every use, since a connection may
// outlast a credential; the result is kept until the files change or it expires.
type Chain struct {
	certificates []*x509.Certificate
	holder       atomic.Pointer[holder]
}

// NewChain returns nil if there are no certificates.
func NewChain(certificates []*x509.Certificate) *Chain {
	if len(certificates) == 0 {
		return nil
	}
	return &Chain{certificates: certificates}
}

// holder is what one reading of the files makes of a chain.
type holder struct {
	by      *trust
	role    role
	name    string
	expires time.Time
}

func (c *Chain) holderFor(t *trust, r role) (*holder, error) {
	if c == nil {
		return nil, errors.New("no certificate was shown")
	}
	if h := c.holder.Load(); h.standsFor(t, r) {
		return h, nil
	}
	h, err := t.recall(c.certificates, r)
	c.holder.Store(h)
	return h, err
}

func (h *holder) standsFor(t *trust, r role) bool {
	return h != nil && h.by == t && h.role == r && time.Now().Before(h.expires)
}

// recall verifies a certificate once, however many connections its holder opens.
func (t *trust) recall(certificates []*x509.Certificate, r role) (*holder, error) {
	leaf := string(certificates[0].Raw)
	known, _ := t.verified.Load(leaf)
	if h, _ := known.(*holder); h.standsFor(t, r) {
		return h, nil
	}
	h, err := t.verify(certificates, r)
	if err == nil {
		t.verified.Store(leaf, h)
	}
	return h, err
}

func (t *trust) verify(certificates []*x509.Certificate, r role) (*holder, error) {
	leaf, intermediates := certificates[0], x509.NewCertPool()
	for _, c := range certificates[1:] {
		intermediates.AddCert(c)
	}
	paths, err := leaf.Verify(x509.VerifyOptions{
		Roots: t.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, fmt.Errorf("the certificate is not trusted: %w", err)
	}
	h := &holder{by: t, role: r, expires: leaf.NotAfter}
	for _, c := range paths[0] {
		for _, serial := range t.policy.revoked {
			if serial.Cmp(c.SerialNumber) == 0 {
				return nil, errors.New("the certificate is revoked")
			}
		}
		if c.NotAfter.Before(h.expires) {
			h.expires = c.NotAfter
		}
	}
	uris := slices.DeleteFunc(slices.Clone(leaf.URIs), func(u *url.URL) bool { return u.Scheme != "verdict" })
	prefix := r.uri(t.cluster, "").String()
	if len(uris) != 1 || !strings.HasPrefix(uris[0].String(), prefix) {
		return nil, fmt.Errorf("the certificate is not that of a %s of this cluster: it names %v, and not %sNAME alone", r, uris, prefix)
	}
	h.name = strings.TrimPrefix(uris[0].String(), prefix)
	return h, nil
}
