package access

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A client has one cluster and one identity for as long as it runs.
//
// An address may pass to another cluster, where a slot would get a second winner. So a client is told its cluster
// before it connects, by its credential or by a setting, and no endpoint has a say.
//
// A win belongs to an identity. If a call went to one node as "billing" and to the next as "billing-2", it could lose
// to itself. So a renewed credential must be of the same identity.

const (
	// ClusterHeader holds a cluster's id. In an answer it names the cluster that gave it. In a request it names the
	// cluster that is meant, and any other refuses the request.
	ClusterHeader = "Verdict-Cluster"
	// IdentityHeader holds an identity's name. In an answer it says whom the node takes the caller for. In a request
	// it says who the caller means to be, and a node refuses the request if its credential is another's.
	IdentityHeader = "Verdict-Identity"
)

var (
	// ErrWrongCluster says that an endpoint or a credential belongs to another cluster than the client.
	ErrWrongCluster = errors.New("wrong cluster")
	// ErrNoCluster says that neither a setting nor the credential names the client's cluster.
	ErrNoCluster = errors.New(`no cluster is named; set VERDICT_CLUSTER to the id on the line "cluster:" of the cluster file`)
	// ErrBadClusterID says that a setting cannot be a cluster's id.
	ErrBadClusterID = errors.New(`a cluster's id is 32 hex digits in lower case; copy it from the line "cluster:" of the cluster file`)

	clusterID  = regexp.MustCompile(`^[0-9a-f]{32}$`)
	tokenParts = regexp.MustCompile(`^` + tokenPrefix + `([0-9a-f]{32})_(.+)_[A-Z2-7]{26}$`)
)

// Binding is the cluster and the identity of a client or a credential. Either is empty if it is not known.
type Binding struct{ Cluster, Identity string }

// bindingOfToken reads verdict_CLUSTER_IDENTITY_SECRET. Any other token names nothing.
func bindingOfToken(token string) Binding {
	if parts := tokenParts.FindStringSubmatch(token); parts != nil {
		return Binding{parts[1], parts[2]}
	}
	return Binding{}
}

// bindingOfCertificate reads the URI verdict://CLUSTER/client/IDENTITY.
func bindingOfCertificate(chain *tls.Certificate) Binding {
	if chain == nil || len(chain.Certificate) == 0 {
		return Binding{}
	}
	leaf, err := x509.ParseCertificate(chain.Certificate[0])
	if err != nil {
		return Binding{}
	}
	if uris := verdictURIs(leaf); len(uris) == 1 && clusterID.MatchString(uris[0].Host) {
		return Binding{uris[0].Host, strings.TrimPrefix(uris[0].Path, "/"+string(clientRole)+"/")}
	}
	return Binding{}
}

// differ reports whether both are known, and are not the same.
func differ(a, b string) bool { return a != "" && b != "" && a != b }

// BoundCluster returns the id of c's cluster: the one that c.Cluster or the credential names. If both do, they must agree.
func (c Client) BoundCluster() (string, error) {
	if c.Cluster != "" && !clusterID.MatchString(c.Cluster) {
		return "", ErrBadClusterID
	}
	switch named := c.credentialBinding().Cluster; {
	case differ(named, c.Cluster):
		return "", fmt.Errorf("%w: the credential is for cluster %s, but cluster %s was asked for; correct the setting, such as VERDICT_CLUSTER, or use a credential of that cluster",
			ErrWrongCluster, named, c.Cluster)
	case named == "" && c.Cluster == "":
		return "", ErrNoCluster
	default:
		return cmp.Or(named, c.Cluster), nil
	}
}

// credentialBinding looks at the credential that a node would go by.
func (c Client) credentialBinding() Binding {
	if c.Token != nil {
		if token := c.Token(); token != "" {
			return bindingOfToken(token)
		}
	}
	switch {
	case c.TLS == nil:
	case c.TLS.GetClientCertificate != nil:
		if chain, err := c.TLS.GetClientCertificate(&tls.CertificateRequestInfo{Version: tls.VersionTLS13}); err == nil {
			return bindingOfCertificate(chain)
		}
	case len(c.TLS.Certificates) > 0:
		return bindingOfCertificate(&c.TLS.Certificates[0])
	}
	return Binding{}
}

// CheckCluster returns an [ErrWrongCluster] if an answer names another cluster than the client's own.
func CheckCluster(named, own string) error {
	if differ(named, own) {
		return fmt.Errorf("%w: it belongs to cluster %s, and this client to %s; check the endpoints", ErrWrongCluster, named, own)
	}
	return nil
}

// ErrUnnamed says that an answer lacks the [ClusterHeader], and so may be from anything.
var ErrUnnamed = errors.New("its answer names no cluster; is this a Verdict node, and does every proxy pass on " + ClusterHeader + "?")
