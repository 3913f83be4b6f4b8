package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

const (
	contentType = "application/vnd.verdict.frame"

	// postTimeout, plus any wait, is how long a posted call may take. A running node answers within 2 s. Pings do
	// not expose one that has frozen, since a load balancer takes them to other nodes.
	postTimeout = 3 * time.Second
)

// Poster stands in for a stream behind a proxy that does not pass on Upgrade. Each call is
// the body of one POST, and its reply is the body of the response. A slot's name is never
// part of the URL, so no proxy's rewriting of paths can change it.
type Poster struct {
	dialer  Dialer
	web     *http.Client
	url     string
	token   string
	binding access.Binding

	replies chan Reply
	open    context.Context
	fail    context.CancelCauseFunc
}

// dialPoster makes one call, to see that it is answered, by which cluster and for which identity.
func (d Dialer) dialPoster(ctx context.Context, address string) (*Poster, error) {
	transport := &http.Transport{DialContext: d.connect, TLSClientConfig: d.TLSFor(address), ForceAttemptHTTP2: true, MaxIdleConnsPerHost: maxBurst}
	transport.TLSHandshakeTimeout = handshakeTimeout
	p := &Poster{dialer: d, url: d.URL(address, Path), token: d.token(), replies: make(chan Reply)}
	p.web = &http.Client{Transport: transport, CheckRedirect: noRedirect}
	var err error
	if _, p.binding, err = p.post(ctx, Call{Kind: GetMap}); err != nil {
		transport.CloseIdleConnections()
		return nil, err
	}
	p.open, p.fail = context.WithCancelCause(context.Background())
	return p, nil
}

func noRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// Send is like [Conn.Send].
func (p *Poster) Send(call Call) {
	if call.Kind == Cancel {
		return // the wait ends by its timeout
	}
	go func() {
		ctx, cancel := context.WithTimeout(p.open, postTimeout+call.Wait)
		defer cancel()
		reply, _, err := p.post(ctx, call)
		if err != nil {
			p.fail(err)
			return
		}
		select {
		case p.replies <- reply:
		case <-p.open.Done():
		}
	}()
}

// Space does nothing, since calls are not batched.
func (p *Poster) Space(time.Duration) {}

// Receive is like [Conn.Receive].
func (p *Poster) Receive() ([]Reply, error) {
	select {
	case reply := <-p.replies:
		return []Reply{reply}, nil
	case <-p.open.Done():
		return nil, context.Cause(p.open)
	}
}

// Close ends the calls in flight.
func (p *Poster) Close() {
	p.fail(errClosed)
	p.web.CloseIdleConnections()
}

func (p *Poster) post(ctx context.Context, call Call) (_ Reply, named access.Binding, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(call.append(nil)))
	if err != nil {
		return Reply{}, named, err
	}
	request.Header.Set("Content-Type", contentType)
	// A load balancer chooses anew for each request, and a new connection may show another certificate.
	request.Header.Set(clusterHeader, p.binding.Cluster)
	request.Header.Set(access.IdentityHeader, p.binding.Identity)
	authorize(request, p.token)
	response, err := p.dialer.send(p.web, request)
	if err != nil {
		return Reply{}, named, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != contentType {
		return Reply{}, named, refusal(response)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return Reply{}, named, err
	}
	reply, err := decodeReply(body)
	named = bindingIn(response.Header)
	switch {
	case err != nil:
	case p.binding.Cluster != "" && named.Cluster != p.binding.Cluster:
		err = fmt.Errorf("the reply is from cluster %q, and not from %q; check the load balancer", named.Cluster, p.binding.Cluster)
	case reply.ID != call.ID:
		err = errors.New("the reply is to another call; does a proxy cache POST requests?")
	}
	return reply, named, err
}

// ReadPosted returns the call that a [Poster] has sent.
func ReadPosted(r *http.Request) (Call, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxCallBytes))
	if err != nil {
		return Call{}, fmt.Errorf("the call cannot be read: %w", err)
	}
	if r.Header.Get("Content-Type") != contentType {
		return Call{}, errors.New("the body is not a call of the Go client; other clients use /v1/slots")
	}
	return decodeCall(body)
}

// WritePosted answers a posted call.
func WritePosted(w http.ResponseWriter, reply Reply) {
	w.Header().Set("Content-Type", contentType)
	w.Write(reply.append(nil))
}
