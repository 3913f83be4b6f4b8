package stream

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

const (
	// Path is where a node serves streams.
	Path = "/v1/stream"
	// Protocol names the frames' format, and its version.
	Protocol = "verdict/1"
	// ProbeHeader marks a request by which a client tends a connection. A rate limit does not hold it back, since the beats and
	// renewals on that connection would wait behind it, or the client would give the connection up.
	ProbeHeader = "Verdict-Probe"

	clusterHeader   = access.ClusterHeader
	maxProblemBytes = 4 << 10

	// redialGap bounds how long it takes to notice that a machine which was without power or network is back. TCP
	// would retransmit its SYN only after a second or more.
	redialGap = 250 * time.Millisecond
	// redialTimeout is more than a round trip. It keeps a dial to three sockets.
	redialTimeout = 2 * redialGap

	// net/http goes on with a dial and a handshake after their request has been given up, so each has its own limit.
	dialTimeout      = 3 * time.Second
	handshakeTimeout = 10 * time.Second
)

// ErrDenied is a node's answer that it does not accept a credential, or that it gives no such right.
var ErrDenied = errors.New("access is denied")

// errNoUpgrade says that an HTTP server answered, but did not switch protocols.
var errNoUpgrade = errors.New("the Upgrade header was not honoured")

// Caller is the client's end of a stream, or a [Poster] in its place.
type Caller interface {
	Send(Call)
	Space(time.Duration)
	Receive() ([]Reply, error)
	Close()
}

// Dialer says how to reach nodes. The zero Dialer speaks plain text over TCP.
type Dialer struct {
	access.Client
	// Connect, unless nil, opens the connections, and looks up the names too.
	Connect func(ctx context.Context, network, address string) (net.Conn, error)
	// Urgent gives [ProbeHeader] to the frames of a Caller from DialWeb, which are only the client's own.
	Urgent bool
}

// connect opens a connection to a node, without any TLS.
func (d Dialer) connect(ctx context.Context, network, address string) (_ net.Conn, err error) {
	if d.Connect == nil {
		d.Connect = new(net.Dialer).DialContext
		if address, err = d.Resolve(ctx, address); err != nil {
			return nil, err
		}
	}
	return dialRepeatedly(ctx, func(ctx context.Context) (net.Conn, error) { return d.Connect(ctx, network, address) })
}

// Dial opens a stream to the node at address. It also returns the node's cluster, even with a refusal if that names
// one, and the identity that the node takes the client for. The context limits only the opening.
func (d Dialer) Dial(ctx context.Context, address string) (Caller, access.Binding, error) {
	return d.withEitherToken(func(d Dialer) (Caller, access.Binding, error) { return d.dialOnce(ctx, address) })
}

// DialWeb is Dial for a [Caller] that takes calls with a [Request].
func (d Dialer) DialWeb(ctx context.Context, address string) (Caller, access.Binding, error) {
	return d.withEitherToken(func(d Dialer) (Caller, access.Binding, error) { return d.dialPoster(ctx, address, true) })
}

func (d Dialer) withEitherToken(dial func(Dialer) (Caller, access.Binding, error)) (Caller, access.Binding, error) {
	conn, named, err := dial(d)
	if earlier, renewed := d.beforeRenewal(); renewed && errors.Is(err, ErrDenied) {
		if conn, named, err := dial(earlier); !errors.Is(err, ErrDenied) {
			return conn, named, err
		}
	}
	return conn, named, err
}

// beforeRenewal returns d with its earlier token, and reports whether it has one.
func (d Dialer) beforeRenewal() (Dialer, bool) {
	d.Token = d.EarlierToken
	return d, d.token() != ""
}

func (d Dialer) dialOnce(ctx context.Context, address string) (Caller, access.Binding, error) {
	conn, header, err := d.dialUpgrade(ctx, address)
	if !errors.Is(err, errNoUpgrade) {
		return conn, bindingIn(header), err
	}
	poster, named, postErr := d.dialPoster(ctx, address, false)
	if postErr != nil {
		return nil, bindingIn(header), fmt.Errorf("%w, and a plain POST failed too: %w", err, postErr)
	}
	return poster, named, nil
}

func bindingIn(answer http.Header) access.Binding {
	return access.Binding{Cluster: answer.Get(clusterHeader), Identity: answer.Get(access.IdentityHeader)}
}

func (d Dialer) dialUpgrade(ctx context.Context, address string) (Caller, http.Header, error) {
	tcp, err := d.connect(ctx, "tcp", address)
	if err != nil {
		return nil, nil, err
	}
	records, bottom := new(socket.Gatherer), socket.Wrap(tcp)
	var outlet *socket.Outlet
	if _, ok := bottom.(*socket.Conn); ok {
		outlet = socket.NewOutlet(bottom)
		bottom = outlet
	}
	link := secure(records.Beneath(bottom), d.TLSFor(address))
	keep := context.AfterFunc(ctx, func() { tcp.Close() })
	reader := bufio.NewReader(records.Above(link))
	header, err := d.upgrade(link, reader, address)
	if !keep() {
		err = fmt.Errorf("it took the connection, but did not answer: %w", ctx.Err())
	}
	if err != nil {
		tcp.Close()
		return nil, header, err
	}
	end := newConn[Call](link, reader, decodeReply, maxReplyBytes)
	end.sender.Beneath = outlet
	var conn Caller = end
	if secured, ok := link.(*tls.Conn); ok && d.Recheck != nil {
		conn = &rechecked{conn, d.recheckerOf(secured.ConnectionState())}
	}
	return conn, header, nil
}

// rechecked is a stream that gives no more replies once its node's certificate has been revoked.
type rechecked struct {
	Caller
	rechecker
}

func (r *rechecked) Receive() ([]Reply, error) {
	replies, err := r.Caller.Receive()
	if err := r.checkIfDue(); err != nil {
		return nil, err
	}
	return replies, err
}

// rechecker checks the certificate of an open connection again, once in each [access.RecheckPeriod].
type rechecker struct {
	check     func() error
	checkedAt time.Time
}

func (d Dialer) recheckerOf(state tls.ConnectionState) rechecker {
	return rechecker{func() error { return d.Recheck(state) }, time.Now()}
}

func (r *rechecker) checkIfDue() error {
	if time.Since(r.checkedAt) >= access.RecheckPeriod {
		if err := r.check(); err != nil {
			return err
		}
		r.checkedAt = time.Now()
	}
	return nil
}

// transport offers those protocols in TLS.
func (d Dialer) transport(protocols ...string) *http.Transport {
	transport := &http.Transport{DialContext: d.connect, ForceAttemptHTTP2: protocols[0] == "h2", DisableCompression: true}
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

// dialRepeatedly starts a brief new dial in every redialGap, without ending the first one, and returns the first
// result.
func dialRepeatedly(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result, 1)
	var once sync.Once
	for timeout := dialTimeout; ; timeout = redialTimeout {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			conn, err := dial(ctx)
			if deadline, _ := ctx.Deadline(); err != nil && timeout == redialTimeout && !time.Now().Before(deadline) {
				return
			}
			spare := err == nil
			once.Do(func() { first <- result{conn, err}; spare = false })
			if spare {
				conn.Close()
			}
		}()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-time.After(redialGap):
		}
	}
}

// ALPN is offered beside HTTP/1.1 and never chosen. It tells a node that this client needs only one handshake.
const ALPN = "verdict-stream"

// secure adds TLS, unless config is nil. The handshake comes with the first write.
func secure(link net.Conn, config *tls.Config) net.Conn {
	if config == nil {
		return link
	}
	config.DynamicRecordSizingDisabled = true // it would cut a batch into several writes
	config.NextProtos = []string{"http/1.1", ALPN}
	return tls.Client(link, config)
}

func (d Dialer) upgrade(link net.Conn, reader *bufio.Reader, address string) (http.Header, error) {
	request, err := http.NewRequest(http.MethodGet, d.URL(address, Path), nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}
	authorize(request, d.token())
	if err := request.Write(link); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, fmt.Errorf("%w; is this the port on which a node serves HTTP?", err)
	}
	switch {
	case response.StatusCode == http.StatusSwitchingProtocols && response.Header.Get("Upgrade") == Protocol:
		return response.Header, nil
	case response.StatusCode == http.StatusUnauthorized, response.StatusCode == http.StatusTooManyRequests, response.StatusCode >= http.StatusBadGateway:
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
		return response.Header, refusal(response, body) // which says nothing about Upgrade
	}
	return response.Header, fmt.Errorf("%w (%s)", errNoUpgrade, response.Status)
}

func (d Dialer) token() string {
	if d.Token == nil {
		return ""
	}
	return d.Token()
}

func authorize(request *http.Request, token string) {
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
}

// refusal returns the error of an unexpected response.
func refusal(response *http.Response, body []byte) error {
	problem := struct{ Detail string }{}
	_ = json.Unmarshal(body, &problem) // a proxy's page has no detail
	if response.StatusCode == http.StatusUnauthorized {
		return fmt.Errorf("%w: %s", ErrDenied, cmp.Or(problem.Detail, response.Status))
	}
	return fmt.Errorf("%s: %s", response.Status, cmp.Or(problem.Detail, "is this a Verdict node, or a proxy that passes "+Path+" on to one?"))
}

// Requested reports whether r asks for a stream of this version.
func Requested(r *http.Request) bool { return r.Header.Get("Upgrade") == Protocol }

// Accept takes over the connection of a request for a stream, and tells the client its node's cluster and its own
// identity, which is empty without TLS.
func Accept(w http.ResponseWriter, binding access.Binding) (*NodeEnd, error) {
	link, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(link, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %s\r\n\r\n",
		Protocol, clusterHeader, binding.Cluster, access.IdentityHeader, binding.Identity)
	if err != nil {
		link.Close()
		return nil, err
	}
	return newConn[Reply](link, buffers.Reader, decodeCall, maxCallBytes), nil
}
