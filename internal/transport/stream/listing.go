package stream

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	strict "github.com/go-json-experiment/json"
)

// This file is the format of a listing, which nodes, the proxy and the Go client share. Its pages are
// large, and would hold up the calls on a stream, so each is an HTTP request of its own.

const (
	// ListPath is where a node serves listings.
	ListPath = "/v1/decisions"
	// MaxListLimit is the most decisions that a page holds.
	MaxListLimit = 1000

	maxPageBytes = 8 << 20
)

// ListQuery asks for one page of a listing.
type ListQuery struct {
	Prefix string
	// Since, unless zero, leaves out decisions whose At is earlier.
	Since time.Time
	// Cursor is the Next of the page before, and empty for the first.
	Cursor string
	// Limit is the most decisions that the page may hold. Zero stands for 1,000, which is the most.
	Limit int
}

func (q ListQuery) encode() string {
	values := url.Values{"prefix": {q.Prefix}, "cursor": {q.Cursor}}
	if !q.Since.IsZero() {
		values.Set("since", q.Since.UTC().Format(time.RFC3339Nano))
	}
	if q.Limit != 0 {
		values.Set("limit", strconv.Itoa(q.Limit))
	}
	return values.Encode()
}

// ParseListQuery guesses nothing, since a misspelt parameter would give a listing that only seems to be the one meant.
func ParseListQuery(raw string) (q ListQuery, err error) {
	values, err := url.ParseQuery(raw)
	if err != nil {
		return q, errors.New("the query cannot be read; percent-encode its values")
	}
	q.Limit = MaxListLimit
	for name, given := range values {
		switch value := given[0]; {
		case len(given) > 1:
			return q, fmt.Errorf("give %.20q only once", name)
		case name == "prefix":
			q.Prefix = value
		case name == "cursor":
			q.Cursor = value
		case name == "since":
			if q.Since, err = time.Parse(time.RFC3339, value); err != nil {
				return q, errors.New("write since as in 2027-01-31T12:00:00Z, and a + in it as %2B")
			}
		case name == "limit":
			if q.Limit, err = strconv.Atoi(value); err != nil || q.Limit < 1 || q.Limit > MaxListLimit {
				return q, fmt.Errorf("the limit must be from 1 to %d", MaxListLimit)
			}
		default:
			return q, fmt.Errorf("a listing takes prefix, since, limit and cursor, and not %.20q", name)
		}
	}
	return q, CheckPrefix(q.Prefix)
}

// ListPage is a part of a listing. It may be empty without being the last.
type ListPage struct {
	Decisions []Listed `json:"decisions"`
	// Retired has spans whose decisions are no longer known, and so may be missing. Several pages may name the same span.
	Retired []Span `json:"retired,omitempty"`
	// Next is the Cursor of the next page, and empty on the last.
	Next string `json:"next"`
}

// Listed is one decision of a listing.
type Listed struct {
	Slot  string
	Value []byte
	// Winner is the identity whose proposal won. It is empty without TLS.
	Winner string
	// Key is that proposal's key. It is empty if the winner is another identity than the reader.
	Key string
	// At is when a node first saw that proposal, by its own clock.
	At time.Time
}

// listedJSON is a Listed in JSON, whose strings cannot hold what is not UTF-8.
type listedJSON struct {
	Slot        string    `json:"slot"`
	Value       *string   `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
	Winner      string    `json:"winner,omitempty"`
	Key         string    `json:"key,omitempty"`
	KeyBase64   []byte    `json:"key_base64,omitempty"`
	At          time.Time `json:"at"`
}

// pageJSON is a ListPage whose decisions have no methods for JSON. Such a method has its text scanned once or twice more.
type pageJSON struct {
	Decisions []listedJSON `json:"decisions"`
	ListPage
}

// ForJSON returns a value that has the same JSON as the page, and takes less work to encode.
func (p ListPage) ForJSON() any {
	j := pageJSON{make([]listedJSON, len(p.Decisions)), p}
	for i, d := range p.Decisions {
		j.Decisions[i] = d.json()
	}
	return j
}

func decodePage(body []byte) (_ ListPage, ok bool) {
	var j pageJSON
	if strict.Unmarshal(body, &j) != nil || j.Decisions == nil { // without that check, any JSON object would pass for an empty last page
		return ListPage{}, false
	}
	page := j.ListPage
	page.Decisions = make([]Listed, len(j.Decisions))
	for i := range j.Decisions {
		page.Decisions[i] = j.Decisions[i].listed()
	}
	return page, true
}

// MarshalJSON implements json.Marshaler.
func (d Listed) MarshalJSON() ([]byte, error) { return json.Marshal(d.json()) }

func (d Listed) json() listedJSON {
	j := listedJSON{Slot: d.Slot, ValueBase64: d.Value, Winner: d.Winner, Key: d.Key, At: d.At}
	if utf8.Valid(d.Value) {
		j.Value, j.ValueBase64 = new(string(d.Value)), nil
	}
	if !utf8.ValidString(d.Key) {
		j.Key, j.KeyBase64 = "", []byte(d.Key)
	}
	return j
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Listed) UnmarshalJSON(b []byte) error {
	var j listedJSON
	err := json.Unmarshal(b, &j)
	*d = j.listed()
	return err
}

func (j *listedJSON) listed() Listed {
	d := Listed{j.Slot, j.ValueBase64, j.Winner, j.Key + string(j.KeyBase64), j.At}
	if j.Value != nil {
		d.Value = []byte(*j.Value)
	}
	return d
}

// ListError is an HTTP server's refusal to give a page.
type ListError struct {
	Status int    `json:"status"`
	Type   string `json:"type"`
	Detail string `json:"detail"`
}

func (e *ListError) Error() string { return e.Detail }

// Lister fetches pages and opens feeds. It keeps a connection only after a page. Behind a load balancer, one that was
// kept after a refusal, or after a feed, would take each retry to the same node.
type Lister struct {
	dialer Dialer
	web    *http.Client
	header http.Header // more for each request
}

// Lister returns a Lister that reaches nodes as d does.
func (d Dialer) Lister() Lister {
	return Lister{dialer: d, web: &http.Client{Transport: d.transport("http/1.1", ALPN), CheckRedirect: noRedirect}}
}

// transport offers those protocols in TLS.
func (d Dialer) transport(protocols ...string) *http.Transport {
	transport := &http.Transport{DialContext: d.connect, ForceAttemptHTTP2: protocols[0] == "h2", IdleConnTimeout: MaxWait, MaxIdleConnsPerHost: maxIdleConns}
	transport.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		tcp, err := d.connect(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		config := d.TLSFor(address) // only a dialer with TLS has https in its URLs
		config.NextProtos = protocols
		link := tls.Client(tcp, config)
		if err := link.HandshakeContext(ctx); err != nil {
			tcp.Close()
			return nil, err
		}
		return link, nil
	}
	return transport
}

// Close closes the connections that are not in use.
func (l Lister) Close() { l.web.CloseIdleConnections() }

func (l Lister) send(ctx context.Context, method, url, body string) (*http.Response, error) {
	var conn net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { conn = got.Conn }})
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, errors.Unwrap(err) // the whole would quote the URL
	}
	maps.Copy(request.Header, l.header)
	authorize(request, l.dialer.token())
	if l.dialer.Cluster != "" {
		request.Header.Set(clusterHeader, l.dialer.Cluster)
	}
	request.Close = request.URL.Path == WatchPath
	response, err := l.dialer.send(l.web, request)
	if err == nil && response.ProtoMajor == 1 && !isAnswer(request, response) {
		response.Body = lastBody{response.Body, conn}
	} else if err == nil && l.dialer.Recheck != nil && response.TLS != nil {
		response.Body = &recheckedBody{response.Body, l.dialer.recheckerOf(*response.TLS)}
	}
	return response, err
}

// recheckedBody gives no more of a feed once its node's certificate has been revoked.
type recheckedBody struct {
	io.ReadCloser
	rechecker
}

func (b *recheckedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err := b.checkIfDue(); err != nil {
		return 0, err
	}
	return n, err
}

// lastBody closes its connection with it.
type lastBody struct {
	io.ReadCloser
	conn net.Conn
}

func (b lastBody) Close() error { return errors.Join(b.conn.Close(), b.ReadCloser.Close()) }

// do is send, and allows for a credential that has just been renewed.
func (l Lister) do(ctx context.Context, method, url, body string) (*http.Response, error) {
	response, err := l.send(ctx, method, url, body)
	if err == nil && response.StatusCode == http.StatusUnauthorized {
		response.Body.Close()
		l.Close() // a kept connection may have shown a certificate that has been renewed since
		response, err = l.send(ctx, method, url, body)
	}
	if earlier, renewed := l.dialer.beforeRenewal(); renewed && err == nil && response.StatusCode == http.StatusUnauthorized {
		response.Body.Close()
		response, err = Lister{earlier, l.web, l.header}.send(ctx, method, url, body)
	}
	return response, err
}

// Fetch asks the node at address for a page, once. It also returns the id of the cluster that gave
// the page or refused it, which is empty if the answer names none.
func (l Lister) Fetch(ctx context.Context, address string, q ListQuery) (page ListPage, cluster string, err error) {
	cluster, err = l.exchange(ctx, http.MethodGet, address, ListPath+"?"+q.encode(), "", func(status int, body []byte) (ok bool) {
		page, ok = decodePage(body)
		return ok && status == http.StatusOK
	})
	return page, cluster, err
}

// exchange makes one request. Any answer but a success that decode accepts is a [ListError].
func (l Lister) exchange(ctx context.Context, method, address, target, body string, decode func(status int, body []byte) bool) (cluster string, _ error) {
	response, err := l.do(ctx, method, l.dialer.URL(address, target), body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxPageBytes))
	if err != nil {
		return "", err
	}
	refusal := &ListError{Detail: response.Status + ", and no answer that a node would give; check the endpoints and any proxy"}
	if cluster = response.Header.Get(clusterHeader); response.StatusCode/100 != 2 {
		_ = json.Unmarshal(answer, refusal) // a proxy's page has no detail
	} else if decode(response.StatusCode, answer) {
		return cluster, nil
	}
	refusal.Status = response.StatusCode
	return cluster, refusal
}
