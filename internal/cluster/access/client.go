package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// Client is how Verdict's own tools reach a node. The zero Client speaks plain text. It never uses the web proxy of
// HTTP_PROXY or HTTPS_PROXY, which is for the Internet.
type Client struct {
	TLS   *tls.Config
	Token func() string // nil without one
	// EarlierToken, unless nil, returns the one that Token returned before its last renewal, or else the empty string.
	EarlierToken func() string
	// Authorities, unless nil, is asked for each connection, and stands in for the RootCAs of TLS.
	Authorities func() *x509.CertPool
	// Recheck, unless nil, returns an error once the node at the other end of an open connection has been revoked.
	Recheck func(tls.ConnectionState) error
	// Cluster, unless empty, is the id of the cluster that the client means its requests for.
	Cluster string
	// Header has further headers for each request.
	Header http.Header
}

// LoadClient returns a Client that trusts the authorities in one file, or the
// system's if it is not named. The other file, if named, holds either a
// certificate with its key, or a token. Unlike [Settings.Client], it reads them only once.
func LoadClient(caFile, credentialFile string) (c Client, err error) {
	c.TLS = &tls.Config{MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if caFile != "" {
		var authorities []*x509.Certificate
		authorities, err = loadAuthorities(caFile)
		c.TLS.RootCAs = poolOf(authorities)
	}
	if err != nil || credentialFile == "" {
		return c, err
	}
	held, err := loadCredential(credentialFile)
	if held.token != "" {
		c.Token = func() string { return held.token }
	} else {
		c.TLS.Certificates = []tls.Certificate{held.pair}
	}
	return c, err
}

// TLSFor returns the configuration of a new connection to an address, or nil for plain text.
func (c Client) TLSFor(address string) *tls.Config {
	config := c.TLS.Clone()
	if config == nil {
		return nil
	}
	if c.Authorities != nil {
		config.RootCAs = c.Authorities()
	}
	if config.GetClientCertificate != nil {
		config.ClientSessionCache = nil // a resumed session goes on with the old certificate, even once that is revoked
	}
	if config.ServerName == "" {
		host, _, _ := net.SplitHostPort(address)
		config.ServerName, _, _ = strings.Cut(host, "%") // no certificate names the zone of fe80::1%eth0
	}
	return config
}

// URL returns that of a path, with any query, at the node at address.
func (c Client) URL(address, path string) string {
	node := url.URL{Scheme: "http", Host: address}
	if c.TLS != nil {
		node.Scheme = "https"
	}
	return node.String() + path
}

// Do sends one HTTP request to the node at address. It uses a connection of its
// own, since a kept one may lead to a process that has died since.
func (c Client) Do(ctx context.Context, method, address, path string, body io.Reader) (*http.Response, error) {
	target, err := c.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	return c.doAt(ctx, target, method, address, path, body)
}

// doAt is Do at one of the IP addresses, with its port, that the node's address stands for.
func (c Client) doAt(ctx context.Context, target, method, address, path string, body io.Reader) (*http.Response, error) {
	transport := c.transportTo(target, address)
	transport.DisableKeepAlives = true
	defer transport.CloseIdleConnections() // which also ends a dial or a handshake that the request has given up
	return c.send(ctx, transport, method, address, path, body)
}

func (c Client) transportTo(target, address string) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, target)
		},
		TLSClientConfig: c.TLSFor(address),
		// A node lets a client of HTTP/2 pass the handshakes of HTTP/1.1, of which there may be thousands in an outage.
		ForceAttemptHTTP2: true,
	}
}

func (c Client) send(ctx context.Context, transport *http.Transport, method, address, path string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.URL(address, path), body)
	if err != nil {
		return nil, err
	}
	maps.Copy(req.Header, c.Header)
	if c.Token != nil {
		req.Header.Set("Authorization", "Bearer "+c.Token())
	}
	if c.Cluster != "" {
		req.Header.Set(ClusterHeader, c.Cluster)
	}
	return (&http.Client{Transport: transport}).Do(req)
}

// nextAddressAfter is the head start that each of a name's addresses has over the next.
const nextAddressAfter = 150 * time.Millisecond

var lookUpHost = net.DefaultResolver.LookupHost

// Resolve returns the IP:PORT to dial for a HOST:PORT.
//
// A name may have the addresses of several nodes, of which some are dead, frozen or in another cluster. A frozen node
// still accepts connections, so Resolve asks each for /livez, in random order, and returns the first that answers for
// the right cluster. If none does, it returns one whose failure the caller can then meet and report.
func (c Client) Resolve(ctx context.Context, address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(host); err != nil || notIP == nil || host == "" {
		return address, err
	}
	ips, err := lookUpHost(ctx, host)
	if err != nil {
		return "", err
	}
	fallback := net.JoinHostPort(ips[0], port)
	if len(ips) == 1 {
		return fallback, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type probe struct {
		target          string
		reached, serves bool
	}
	ended, untried := make(chan probe, len(ips)), rand.Perm(len(ips))
	for unanswered := len(ips); unanswered > 0; {
		if len(untried) > 0 {
			go func(target string) {
				reached, serves := c.probe(ctx, target, address)
				ended <- probe{target, reached, serves}
			}(net.JoinHostPort(ips[untried[0]], port))
			untried = untried[1:]
		}
		select {
		case <-time.After(nextAddressAfter):
		case p := <-ended:
			if unanswered--; p.serves {
				return p.target, nil
			} else if p.reached {
				fallback = p.target
			}
		}
	}
	return fallback, nil
}

// probe reports whether the target takes a connection, and whether it answers as a node of the client's cluster.
func (c Client) probe(ctx context.Context, target, address string) (reached, serves bool) {
	c.Token = nil // /livez needs none
	response, err := c.doAt(ctx, target, http.MethodGet, address, "/livez", nil)
	if err != nil {
		op, ok := errors.AsType[*net.OpError](err)
		return !ok || op.Op != "dial", false
	}
	defer response.Body.Close()
	named := response.Header.Get(ClusterHeader)
	return true, named != "" && !differ(named, c.Cluster)
}

// Dial connects to the node at address. To send the token is up to the caller.
func (c Client) Dial(ctx context.Context, address string) (net.Conn, error) {
	if c.TLS == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return (&tls.Dialer{Config: c.TLS}).DialContext(ctx, "tcp", address)
}
