package access

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// Client is how Verdict's own tools reach a node. The zero Client speaks plain text.
type Client struct {
	TLS   *tls.Config
	Token func() string // nil without one
	// Authorities, unless nil, returns those that the authorities' file holds now.
	Authorities func() *x509.CertPool
	// Cluster, unless empty, is the id of the cluster that [Client.Do] means its requests for.
	Cluster string
}

// LoadClient returns a Client that trusts the authorities in one file, or the
// system's if it is not named. The other file, if named, holds either a
// certificate with its key, or a token.
func LoadClient(caFile, credentialFile string) (c Client, err error) {
	c.TLS = &tls.Config{MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if caFile != "" {
		file, err := os.ReadFile(caFile)
		if err != nil {
			return c, err
		}
		if c.TLS.RootCAs, err = parseAuthorities(file); err != nil {
			return c, fmt.Errorf("%s: %w", caFile, err)
		}
		var latest atomic.Pointer[x509.CertPool]
		latest.Store(c.TLS.RootCAs)
		c.Authorities = func() *x509.CertPool {
			file, _ := os.ReadFile(caFile) // while it is missing or half written, the last good one counts
			if pool, err := parseAuthorities(file); err == nil {
				latest.Store(pool)
			}
			return latest.Load()
		}
	}
	if credentialFile != "" {
		err = c.loadCredential(credentialFile)
	}
	return c, err
}

// refuseRevoked has each new connection checked against an access file, before a token is sent.
// What the file has once revoked stays so, since it may be missing or half written for a moment.
func (c *Client) refuseRevoked(path string) error {
	var revoked sync.Map
	reload := func() error {
		serials, err := readRevoked(path)
		for _, serial := range serials {
			revoked.Store(serial.String(), true)
		}
		return err
	}
	c.TLS.VerifyConnection = func(state tls.ConnectionState) error {
		_ = reload()
		if _, is := revoked.Load(state.PeerCertificates[0].SerialNumber.String()); is {
			return fmt.Errorf("its certificate is revoked in %s", path)
		}
		return nil
	}
	if err := reload(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readPEM reads a file, and adds to a tls.crt the tls.key beside it. If the two are caught
// half renewed, the key does not fit the certificate, and the pair is refused.
func readPEM(path string) ([]byte, error) {
	file, err := os.ReadFile(path)
	if err != nil || filepath.Base(path) != "tls.crt" {
		return file, err
	}
	key, err := os.ReadFile(filepath.Join(filepath.Dir(path), "tls.key"))
	return append(append(file, '\n'), key...), err
}

func (c *Client) loadCredential(path string) error {
	file, err := readPEM(path)
	if err != nil {
		return err
	}
	if words := bytes.Fields(bytes.TrimPrefix(file, []byte("\uFEFF"))); len(words) == 1 {
		token := string(words[0])
		c.Token = func() string { return token }
		return nil
	}
	pair, err := tls.X509KeyPair(file, file)
	if err != nil {
		return fmt.Errorf("%s holds neither a token nor a certificate with its key: %w", path, err)
	}
	c.TLS.Certificates = []tls.Certificate{pair}
	return nil
}

var plainWeb = &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment}}

// Do sends one HTTP request to the node at address. It uses a connection of its
// own, since a kept one may lead to a process that has died since.
func (c Client) Do(ctx context.Context, method, address, path string, body io.Reader) (*http.Response, error) {
	scheme, web := "http://", plainWeb
	if c.TLS != nil {
		// A node lets a client of HTTP/2 pass the handshakes of HTTP/1.1, of which there may be thousands in an outage.
		scheme, web = "https://", &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}}
	}
	req, err := http.NewRequestWithContext(ctx, method, scheme+address+path, body)
	if err != nil {
		return nil, err
	}
	if req.Close = true; c.Token != nil {
		req.Header.Set("Authorization", "Bearer "+c.Token())
	}
	if c.Cluster != "" {
		req.Header.Set(ClusterHeader, c.Cluster)
	}
	return web.Do(req)
}

// Dial connects to the node at address. To send the token is up to the caller.
func (c Client) Dial(ctx context.Context, address string) (net.Conn, error) {
	if c.TLS == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return (&tls.Dialer{Config: c.TLS}).DialContext(ctx, "tcp", address)
}
