// Package door sends one request to one node, by each of the public protocols.
// It is written from the published contract, and shares no code with the service.
package door

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/audit/record"
)

// Timeout is how long a request is waited for. It is well beyond every promised deadline.
const Timeout = 10 * time.Second

// Node is the way to one node.
type Node struct {
	Name         string
	Patience     time.Duration // for an answer
	base         string
	http1, http2 http.RoundTripper
}

// NewNode returns the way to the node at HOST:PORT, in plain text if config is nil.
func NewNode(name, address string, config *tls.Config) *Node {
	scheme := "https://"
	var only2 http.Protocols
	only2.SetHTTP2(true)
	if config == nil {
		scheme = "http://"
		only2.SetUnencryptedHTTP2(true)
	}
	return &Node{Name: name, Patience: Timeout, base: scheme + address, http1: &pool{address: address, config: config}, http2: &http.Transport{
		Protocols:       &only2,
		TLSClientConfig: config.Clone(),
		MaxConnsPerHost: 2,
		// All requests wait for these two connections, so a dial must not sit in TCP's back-off.
		DialContext: (&net.Dialer{Timeout: time.Second}).DialContext,
	}}
}

// HTTP makes the call over HTTP/1.1, on a connection of its own if none is free.
func (n *Node) HTTP(call record.Call) record.Answer {
	method, path, header := http.MethodGet, "/v1/slots/"+url.PathEscape(call.Slot), http.Header{}
	switch {
	case call.Op == record.Ready:
		path = "/readyz"
	case call.Op == record.Propose:
		method = http.MethodPut
	case call.Wait > 0:
		path += "?wait=" + call.Wait.String()
	}
	if call.Key != "" {
		header.Set("Idempotency-Key", call.Key)
	}
	response, body, err := n.exchange(n.http1, method, path, header, []byte(call.Value))
	if err != nil {
		return failure(err)
	}
	if response.StatusCode >= 300 {
		return problemIn(response, body)
	}
	return record.Answer{Status: record.Status(response.StatusCode), Body: string(body)}
}

func (n *Node) exchange(via http.RoundTripper, method, path string, header http.Header, body []byte) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), n.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response, body, err
}

type problem struct {
	Type, Detail string
	Status       record.Status
}

// answer holds a problem to the contract: undecided, and nothing else, has the type of undecided.
func (p problem) answer() record.Answer {
	undecided := p.Type == "urn:verdict:problem:undecided"
	switch {
	case undecided != (p.Status == record.Undecided) || p.Status < 400:
		return malformed("a problem of type " + p.Type + " has status " + p.Status.String())
	case undecided:
		return record.Answer{Status: record.Undecided}
	}
	return record.Answer{Status: p.Status, Body: p.Detail}
}

func problemIn(response *http.Response, body []byte) record.Answer {
	var p problem
	if json.Unmarshal(body, &p) != nil || int(p.Status) != response.StatusCode ||
		response.Header.Get("Content-Type") != "application/problem+json" || response.Header.Get("Cache-Control") != "no-store" {
		return malformed(response.Status + " is not an uncached problem: " + string(body))
	}
	return p.answer()
}

func malformed(why string) record.Answer { return record.Answer{Status: record.Malformed, Body: why} }

func failure(err error) record.Answer {
	status := record.Broken
	var timeout interface{ Timeout() bool }
	switch {
	case errors.Is(err, syscall.EADDRNOTAVAIL), errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		status = record.Unsent
	case errors.As(err, &timeout) && timeout.Timeout():
		status = record.TimedOut
	}
	return record.Answer{Status: status, Body: err.Error()}
}
