package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/textfile"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// MaxHandshakeBytes is what either port takes of a handshake, and has room for a long chain of certificates.
// crypto/tls would take 256 KiB of them from anyone, and keep forty times as much once they are parsed.
const MaxHandshakeBytes = 32 << 10

// reloadPeriod is how often a Guard looks at its files.
const reloadPeriod = 500 * time.Millisecond

// Guard holds one node's certificate, and checks the credentials of others.
type Guard struct {
	dir, node string
	cluster   topology.ClusterID
	trust     atomic.Pointer[trust]
}

// files is what a Guard's files hold.
type files struct{ ca, own, access string }

// trust is one reading of the files. It never changes.
type trust struct {
	files
	cluster     topology.ClusterID
	ownTokens   string // how the tokens of that cluster begin
	authorities *x509.CertPool
	issuers     []*x509.Certificate // the same
	policy      *policy
	inForce     time.Time // since when that has been
	certificate tls.Certificate
	expires     time.Time // of that certificate, or of its authority if sooner
	verified    sync.Map  // the *holder of each certificate that these files have accepted
}

// NewGuard reads the named node's files from dir.
func NewGuard(dir string, cluster topology.ClusterID, node string) (*Guard, error) {
	g := &Guard{dir: dir, node: node, cluster: cluster}
	f, err := g.read()
	if err == nil {
		err = g.adopt(f)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; copy %s, %s and %s from the directory that 'verdict certs' made", err, CAFile, AccessFile, nodeRole.file(node))
	}
	return g, nil
}

func (g *Guard) read() (f files, err error) {
	// first reads the first of the names that exists. The last is cert-manager's.
	first := func(read func(path string) ([]byte, error), names ...string) string {
		var missing error
		for _, name := range names {
			content, failure := read(filepath.Join(g.dir, name))
			if !errors.Is(failure, os.ErrNotExist) {
				err = cmp.Or(err, failure)
				return string(content)
			}
			missing = cmp.Or(missing, failure)
		}
		err = cmp.Or(err, missing)
		return ""
	}
	own := nodeRole.file(g.node)
	f.ca = first(textfile.Read, CAFile, "ca.crt")
	f.own = first(readWithKey, own, strings.TrimSuffix(own, ".pem")+".crt", "tls.crt")
	f.access = first(textfile.Read, AccessFile)
	return f, err
}

func (g *Guard) adopt(f files) (err error) {
	t := &trust{files: f, cluster: g.cluster, ownTokens: tokenPrefix + g.cluster.String() + "_"}
	if t.issuers, err = parseAuthorities([]byte(f.ca)); err != nil {
		return fmt.Errorf("%s: %w", CAFile, err)
	}
	t.authorities = poolOf(t.issuers)
	if t.policy, err = parsePolicy([]byte(f.access)); err != nil {
		return fmt.Errorf("%s: %w", AccessFile, err)
	}
	if err := t.takeCertificate(g.node); err != nil {
		return fmt.Errorf("%s: %w", nodeRole.file(g.node), err)
	}
	t.inForce = time.Now()
	if old := g.trust.Load(); old != nil && old.access == f.access {
		t.inForce = old.inForce
	}
	g.trust.Store(t)
	return nil
}

// takeCertificate loads the node's own certificate, and applies the checks that its peers will apply.
func (t *trust) takeCertificate(node string) (err error) {
	if t.certificate, err = parseKeyPair([]byte(t.own)); err != nil {
		return err
	}
	chain := make([]*x509.Certificate, len(t.certificate.Certificate))
	for i, der := range t.certificate.Certificate {
		if chain[i], err = x509.ParseCertificate(der); err != nil {
			return err
		}
	}
	h, err := t.verify(chain, nodeRole)
	if err != nil {
		return err
	}
	if h.name != node {
		return fmt.Errorf("the certificate is that of node %s", h.name)
	}
	t.expires = h.expires
	return nil
}

// Watch reloads the files when they change, until ctx ends. If they are not valid, the last good ones stay in
// force. A change counts only once two successive reads agree, because a half-written access file might grant more
// than the whole. Watch calls enforce before it logs a change, since operators take that line to mean that the
// change is in force.
func (g *Guard) Watch(ctx context.Context, log *slog.Logger, enforce func()) {
	var previous files
	var complaint string
	for tick := time.Tick(reloadPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		f, err := g.read()
		settled := f == previous
		if previous = f; !settled || f == g.trust.Load().files {
			complaint = ""
			continue
		}
		if err == nil {
			err = g.adopt(f)
		}
		if err == nil {
			enforce()
			log.Info("reloaded the certificates and rights", "expires", g.Expires())
		} else if complaint == "" {
			complaint = err.Error()
			log.Error("cannot reload the certificates and rights; the old ones stay in force", "error", complaint)
		}
	}
}

// Expires returns when the other nodes will begin to refuse this one.
func (g *Guard) Expires() time.Time { return g.trust.Load().expires }

// Identify returns the client that has sent an Authorization header or, if that
// is empty, shown the chain. The error is fit to tell the caller.
func (g *Guard) Identify(authorization string, chain *Chain) (*Identity, error) {
	id, _, err := g.IdentifyForTerm(authorization, chain)
	return id, err
}

// A Term is the time for which a credential need not be checked again. The zero Term is over.
type Term struct {
	by      *trust
	expires time.Time
}

// Stands reports whether the files are still those of the term, and its credential has not expired.
func (g *Guard) Stands(term Term, now time.Time) bool {
	return term.by == g.trust.Load() && now.Before(term.expires)
}

// IdentifyForTerm is Identify, and also says for how long the identity stands.
func (g *Guard) IdentifyForTerm(authorization string, chain *Chain) (*Identity, Term, error) {
	t := g.trust.Load()
	if authorization != "" {
		b, err := t.identifyBearer(authorization)
		if err != nil {
			return nil, Term{}, err
		}
		return b.identity, Term{t, b.expires}, nil
	}
	if chain == nil {
		return nil, Term{}, errors.New("send a bearer token or a client certificate; 'verdict certs --client' makes them")
	}
	h, err := chain.holderFor(t, clientRole)
	if err != nil {
		return nil, Term{}, err
	}
	id := t.policy.Identities[h.name]
	if id == nil {
		return nil, Term{}, fmt.Errorf("this node's %s has no identity %s", AccessFile, h.name)
	}
	return id, Term{t, h.expires}, nil
}

// NamesCluster reports whether a credential that Identify has accepted names this cluster. One that is known by its
// subject, or a token from elsewhere, may have been given out for an earlier cluster.
func (g *Guard) NamesCluster(authorization string, chain *Chain) bool {
	t := g.trust.Load()
	if _, token := cutScheme(authorization); authorization != "" {
		return strings.HasPrefix(token, t.ownTokens)
	}
	h, err := chain.holderFor(t, clientRole)
	return err == nil && h.bound
}

// cutScheme splits an Authorization header at its first spaces, of which RFC 6750 allows several.
func cutScheme(authorization string) (scheme, token string) {
	scheme, token, _ = strings.Cut(authorization, " ")
	return scheme, strings.TrimLeft(token, " ")
}

func (t *trust) identifyBearer(authorization string) (bearer, error) {
	scheme, token := cutScheme(authorization)
	// How long the look-up takes says something of a hash at most, and nothing of a token.
	b, known := t.policy.bearers[hashToken(token)]
	switch {
	case !strings.EqualFold(scheme, "Bearer"):
		return b, errors.New("write the header as Authorization: Bearer TOKEN")
	case !known:
		return b, errors.New("this node's " + AccessFile + " has no such token")
	case t.isForeign(token):
		return b, errors.New("the token is for another cluster; 'verdict certs --client' makes one for this")
	case time.Now().After(b.expires):
		return b, errors.New("the token has expired; 'verdict certs --client' makes another")
	}
	return b, nil
}

// isForeign reports whether a token names another cluster, as it does if the access file was carried over from one.
func (t *trust) isForeign(token string) bool {
	return !strings.HasPrefix(token, t.ownTokens) && bindingOfToken(token).Cluster != ""
}

// AccessDigest returns the SHA-256 of the access file that is in force.
func (g *Guard) AccessDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(g.trust.Load().access)))
}

// HasIdentity reports whether the access file names the identity.
func (g *Guard) HasIdentity(name string) bool { return g.trust.Load().policy.Identities[name] != nil }

// Identities returns the names that the access file has, in order.
func (g *Guard) Identities() []string {
	return slices.Sorted(maps.Keys(g.trust.Load().policy.Identities))
}

// Peer returns the name of the node of this cluster that has shown the chain.
func (g *Guard) Peer(chain *Chain) (string, error) {
	h, err := chain.holderFor(g.trust.Load(), nodeRole)
	if err != nil {
		return "", err
	}
	return h.name, nil
}

// ForClients returns the TLS of the port for clients. It takes any certificate or
// none, so that Identify's reason can reach the caller in words.
func (g *Guard) ForClients() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		NextProtos:     []string{"h2", "http/1.1"},
		ClientAuth:     tls.RequestClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &g.trust.Load().certificate, nil },
	}
}

// ForPeers returns the TLS for either end of one connection between nodes. Its
// handshake succeeds only with a node of this cluster; Peer then says which.
func (g *Guard) ForPeers() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{g.trust.Load().certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // a node is known by its name and not its host, so the check is ours
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := g.Peer(NewChain(state.PeerCertificates))
			return err
		},
	}
}
