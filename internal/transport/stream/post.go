package stream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

const (
	contentType = "application/vnd.verdict.frame"

	// postTimeout, plus any wait, is how long a posted call may bring nothing. A running node answers within 2 s. Pings do
	// not expose one that has frozen, since a load balancer takes them to other nodes.
	postTimeout = 3 * time.Second
	// SlowLinkBytes a second are the slowest upload that is given time.
	SlowLinkBytes = 64 << 10
	// arrivalGap is how often the client is told that a long answer is still arriving.
	arrivalGap = 100 * time.Millisecond
	// maxUnshared is how many calls that do not wait may be in flight in HTTP/1.1, where each has a connection.
	maxUnshared = 64
)

var errUnanswered = errors.New("it has not answered in time")

// Poster is a [Caller] that makes an HTTP request of each call. It carries every [Request], and stands in for a stream behind a proxy
// that does not pass on Upgrade. A frame is then the body of one POST, and its reply is the body of the response. A slot's name is never
// part of the URL, so no proxy's rewriting of paths can change it.
type Poster struct {
	dialer  Dialer
	pool    *pool
	address string
	token   string
	binding access.Binding
	shared  bool // it speaks HTTP/2
	// forRequests says that its frames are only the client's own, such as pings. So it may lead to "verdict proxy", which takes none.
	forRequests bool

	replies  chan Reply
	received []Reply
	cancels  sync.Map // by the ids of the Requests in flight
	heardAt  atomic.Pointer[time.Time]
	checked  atomic.Pointer[checked]
	open     context.Context
	fail     context.CancelCauseFunc
}

// dialPoster makes one call, to see that it is answered, by which cluster and for which identity.
func (d Dialer) dialPoster(ctx context.Context, address string, forRequests bool) (Caller, access.Binding, error) {
	p := &Poster{dialer: d, pool: d.newPool(), address: address, token: d.token(), forRequests: forRequests, replies: make(chan Reply, maxUnshared)}
	if forRequests {
		p.binding.Cluster = d.Cluster
	}
	response, body, err := p.exchange(ctx, Ping, func() {})
	if err == nil {
		p.binding, p.shared = bindingIn(response.Header), response.ProtoMajor > 1
		if _, err = p.frameIn(Ping, response, body); forRequests && p.binding.Cluster != "" && !errors.Is(err, ErrDenied) {
			err = nil
		}
	}
	if err != nil {
		p.pool.close()
		return nil, p.binding, err
	}
	p.open, p.fail = context.WithCancelCause(context.Background())
	p.heardAt.Store(new(time.Now()))
	return p, p.binding, nil
}

// Room returns how many calls that do not wait it should have in flight at most, and zero if it has no such limit.
func (p *Poster) Room() int {
	if p.shared || !p.forRequests {
		return 0
	}
	return maxUnshared
}

// Send is like [Conn.Send].
func (p *Poster) Send(call Call) {
	if call.Kind == Cancel {
		if cancel, open := p.cancels.Load(call.ID); open { // a frame's wait ends by its timeout
			cancel.(context.CancelCauseFunc)(nil)
		}
		return
	}
	ctx, cancel := context.WithCancelCause(p.open)
	if call.Web != nil {
		p.cancels.Store(call.ID, cancel)
	}
	go func() {
		defer cancel(nil)
		defer p.cancels.Delete(call.ID)
		reply, err := p.post(ctx, call, cancel)
		if reply.ID != 0 {
			p.deliver(reply)
		}
		if err != nil {
			p.fail(err)
		}
	}()
}

func (p *Poster) deliver(reply Reply) {
	select {
	case p.replies <- reply:
	case <-p.open.Done():
	}
}

// post returns the call's reply, unless that has no ID, and an error if the Poster is of no more use.
func (p *Poster) post(ctx context.Context, call Call, cancel context.CancelCauseFunc) (Reply, error) {
	patience, told := postTimeout+call.Wait, time.Time{}
	if call.Web != nil {
		patience += max(call.Web.Patience, time.Duration(len(call.Web.Body))*time.Second/SlowLinkBytes)
	}
	silence := time.AfterFunc(patience, func() { cancel(errUnanswered) })
	defer silence.Stop()
	response, body, err := p.exchange(ctx, call, func() {
		if now := time.Now(); now.Sub(told) >= arrivalGap {
			if silence.Reset(postTimeout); !told.IsZero() {
				p.deliver(Reply{ID: call.ID, Web: &Response{Arriving: true}})
			}
			told = now
			p.heardAt.Store(&now)
		}
	})
	switch cause := context.Cause(ctx); {
	case err == nil:
	case cause == context.Canceled && p.open.Err() == nil:
		return Reply{ID: call.ID, Outcome: Cancelled}, nil
	case cause == errUnanswered && p.forRequests && time.Since(*p.heardAt.Load()) < postTimeout: // a balancer has given just this one to a frozen node
		return Reply{ID: call.ID, Outcome: Unavailable, Value: cause.Error()}, nil
	default:
		return Reply{}, cmp.Or(cause, err)
	}
	var reply Reply
	cluster := response.Header.Get(clusterHeader)
	if call.Web != nil {
		reply = call.Web.classify(response.StatusCode, cluster == p.binding.Cluster, body)
	} else if reply, err = p.frameIn(call, response, body); err != nil && !p.forRequests {
		return Reply{}, err
	} else if err != nil {
		if reply = (Reply{Outcome: Unavailable, Value: err.Error()}); cluster == p.binding.Cluster && response.StatusCode == http.StatusNotFound {
			reply.Outcome = Undecided // the proxy lives
		}
	}
	switch reply.ID = call.ID; {
	case cluster != "" && cluster != p.binding.Cluster:
		reply.Web = &Response{Settled: response.StatusCode == http.StatusMisdirectedRequest}
		return reply, p.errStranger(cluster)
	case response.StatusCode == http.StatusUnauthorized:
		return reply, refusal(response, body)
	}
	return reply, nil
}

// Space does nothing, since calls are not batched.
func (p *Poster) Space(time.Duration) {}

// Receive is like [Conn.Receive]. Replies go before a failure that has followed them.
func (p *Poster) Receive() ([]Reply, error) {
	clear(p.received)
	p.received = p.received[:0]
	select {
	case reply := <-p.replies:
		p.received = append(p.received, reply)
	case <-p.open.Done():
	}
	for len(p.replies) > 0 && len(p.received) < maxBurst {
		p.received = append(p.received, <-p.replies)
	}
	if len(p.received) == 0 {
		return nil, context.Cause(p.open)
	}
	return p.received, nil
}

// Close ends the calls in flight.
func (p *Poster) Close() {
	p.fail(errClosed)
	p.pool.close()
}

// exchange makes one request, and reads the whole answer. It calls heard as that begins, and after each part of it.
func (p *Poster) exchange(ctx context.Context, call Call, heard func()) (*http.Response, []byte, error) {
	r := call.Web
	if r == nil {
		r = &Request{Method: http.MethodPost, Target: at(Path), Header: http.Header{"Content-Type": {contentType}}, Body: string(call.append(nil))}
	}
	request, err := http.NewRequestWithContext(ctx, r.Method, p.dialer.URL(p.address, r.Target(call.Wait)), strings.NewReader(r.Body))
	if err != nil {
		return nil, nil, errors.Unwrap(err) // the whole would quote the URL, which may hold the token of a run or a term
	}
	if maps.Copy(request.Header, r.Header); call.Web == nil && p.dialer.Urgent {
		request.Header.Set(ProbeHeader, "1")
	}
	// A load balancer chooses anew for each request, and a new connection may show another certificate.
	if p.binding.Cluster != "" {
		request.Header.Set(clusterHeader, p.binding.Cluster)
	}
	if p.binding.Identity != "" {
		request.Header.Set(access.IdentityHeader, p.binding.Identity)
	}
	if call.Web != nil && call.Timeout > 0 && call.Timeout < postTimeout+call.Wait {
		request.Header.Set("Verdict-Timeout", fmt.Sprint(call.Timeout.Milliseconds()+1, "ms"))
	}
	authorize(request, p.token)
	response, err := p.pool.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	heard()
	body, err := io.ReadAll(io.LimitReader(hearing{response.Body, heard}, maxReplyBytes))
	if err == nil && p.dialer.Recheck != nil && response.TLS != nil {
		err = p.recheck(response.TLS)
	}
	return response, body, err
}

// checked is when the node of a connection was last found not to be revoked.
type checked struct {
	state *tls.ConnectionState
	at    time.Time
}

// recheck spares the answers of one connection all but one check in each period, as a stream does.
func (p *Poster) recheck(state *tls.ConnectionState) error {
	if last := p.checked.Load(); last != nil && last.state == state && time.Since(last.at) < access.RecheckPeriod/2 {
		return nil
	}
	err := p.dialer.Recheck(*state)
	if err == nil {
		p.checked.Store(&checked{state, time.Now()})
	}
	return err
}

type hearing struct {
	io.Reader
	heard func()
}

func (h hearing) Read(b []byte) (int, error) {
	n, err := h.Reader.Read(b)
	if err == nil {
		h.heard()
	}
	return n, err
}

// frameIn returns the reply to a posted frame.
func (p *Poster) frameIn(call Call, response *http.Response, body []byte) (Reply, error) {
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != contentType {
		return Reply{}, refusal(response, body)
	}
	switch reply, err := decodeReply(body); {
	case err != nil:
		return Reply{}, err
	case response.Header.Get(clusterHeader) != p.binding.Cluster:
		return Reply{}, p.errStranger(response.Header.Get(clusterHeader))
	case reply.ID != call.ID:
		return Reply{}, errors.New("the reply is to another call; does a proxy cache POST requests?")
	default:
		return reply, nil
	}
}

func (p *Poster) errStranger(cluster string) error {
	return fmt.Errorf("the reply is from cluster %q, and not from %q; check the load balancer", cluster, p.binding.Cluster)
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

// TendsItsConnection reports whether a request has [ProbeHeader], at a path where clients send that.
func TendsItsConnection(r *http.Request) bool {
	return r.Header[ProbeHeader] != nil && (r.RequestURI == Path || r.RequestURI == "/v1/" || r.RequestURI == "/v1/cluster")
}

// WritePosted answers a posted call.
func WritePosted(w http.ResponseWriter, reply Reply) {
	w.Header().Set("Content-Type", contentType)
	w.Write(reply.append(nil))
}
