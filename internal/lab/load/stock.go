package load

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/access"
)

// maxStockConnections is the most that a Stock target opens to its node. Five
// full pools stay within the 20,000 files that a process commonly may have.
const maxStockConnections = 3500

// Stock is a Target that asks one node through Go's own http.Transport, as a
// user's program would.
type Stock struct {
	slots     string // the URL that a slot's name is appended to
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
	return &Stock{slots: scheme + addr + "/v1/slots/", token: as.Token, transport: &http.Transport{
		TLSClientConfig: config, Protocols: protocols,
		MaxConnsPerHost: maxStockConnections, MaxIdleConnsPerHost: maxStockConnections,
	}}
}

// Ask implements Target.
func (s *Stock) Ask(ctx context.Context, r *workload.Request) Answer {
	req, err := s.request(ctx, r)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	return interpret(r, resp.StatusCode, body)
}

func (s *Stock) request(ctx context.Context, r *workload.Request) (*http.Request, error) {
	method, target, body := http.MethodGet, s.slots+url.PathEscape(r.Slot), io.Reader(nil)
	if r.Kind != workload.Read {
		method, body = http.MethodPut, bytes.NewReader(r.Value)
	} else if r.Wait > 0 {
		target += "?wait=" + url.QueryEscape(r.Wait.String())
	}
	req, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	if s.token != nil {
		req.Header.Set("Authorization", "Bearer "+s.token())
	}
	if r.Key != "" {
		req.Header.Set("Idempotency-Key", r.Key)
	}
	return req, nil
}

// Close closes the idle connections.
func (s *Stock) Close() { s.transport.CloseIdleConnections() }
