package load

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// maxStockConnections is the most that a Stock target opens to its node. Five
// full pools stay within the 20,000 files that a process commonly may have.
const maxStockConnections = 3500

// Stock is a Target that asks one node through Go's own http.Transport, as a
// user's program would.
type Stock struct {
	// Strict checks each error response against the contract. Set it before the first Ask.
	Strict bool

	base      string // the URL of the node
	token     func() string
	transport *http.Transport
}

// NewStock returns a Target for the node at addr. With TLS and http2 it offers
// both protocols, and the node chooses. In plain text nothing is negotiated, so
// http2 speaks HTTP/2 alone.
func NewStock(addr string, as access.Client, http2 bool) *Stock {
	scheme, protocols := "https://", new(http.Protocols)
	if as.TLS == nil {
		scheme = "http://"
		protocols.SetHTTP1(!http2)
		protocols.SetUnencryptedHTTP2(http2)
	} else {
		protocols.SetHTTP1(true)
		protocols.SetHTTP2(http2)
	}
	config := as.TLS.Clone()
	if config != nil {
		config.ClientSessionCache = nil // Go resumes no sessions unless it is told to
	}
	return &Stock{base: scheme + addr, token: as.Token, transport: &http.Transport{
		TLSClientConfig: config, Protocols: protocols,
		MaxConnsPerHost: maxStockConnections, MaxIdleConnsPerHost: maxStockConnections,
	}}
}

// ShareConnections makes all requests share two HTTP/2 connections, as gRPC's clients do,
// even while the node does not answer. Call it before the first Ask.
func (s *Stock) ShareConnections() {
	s.transport.MaxConnsPerHost = 2
	// All requests wait for these two, so a dial must not sit in TCP's back-off.
	s.transport.DialContext = (&net.Dialer{Timeout: time.Second, KeepAliveConfig: keepAlive}).DialContext
}

// Ask implements Target.
func (s *Stock) Ask(ctx context.Context, r *workload.Request) Answer {
	req, err := s.request(ctx, r)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	resp, body, err := s.roundTrip(req)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	return interpret(r, resp, body, s.Strict)
}

func (s *Stock) roundTrip(req *http.Request) (*http.Response, []byte, error) {
	if s.token != nil {
		req.Header.Set("Authorization", "Bearer "+s.token())
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return resp, body, err
}

func (s *Stock) request(ctx context.Context, r *workload.Request) (*http.Request, error) {
	method, target, body := http.MethodGet, s.base+"/v1/slots/"+url.PathEscape(r.Slot), io.Reader(nil)
	if r.Kind != workload.Read {
		method, body = http.MethodPut, bytes.NewReader(r.Value)
	} else if r.Wait > 0 {
		target += "?wait=" + url.QueryEscape(r.Wait.String())
	}
	req, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	if r.Key != "" {
		req.Header.Set("Idempotency-Key", r.Key)
	}
	return req, nil
}

// Close closes the idle connections.
func (s *Stock) Close() { s.transport.CloseIdleConnections() }
