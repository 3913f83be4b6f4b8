package stream

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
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

	// revisionHeader says that the node knows timeouts and Cancel. One of the first revision does not send it.
	revisionHeader  = "Verdict-Revision"
	clusterHeader   = access.ClusterHeader
	maxProblemBytes = 4 << 10

	// redialGap bounds how long it takes to notice that a machine which was without power or network is back. TCP
	// would retransmit its SYN only after a second or more.
	redialGap = 250 * time.Millisecond
)

// ErrDenied is a node's word that it does not accept a credential, or that it gives no such right.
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
	TLS     *tls.Config
	Token   func() string // a bearer token
	Connect func(ctx context.Context, network, address string) (net.Conn, error)
	// Authorities, unless nil, is asked for each connection, and stands in for the RootCAs of TLS.
	Authorities func() *x509.CertPool
}

// tlsConfig returns the configuration of a new connection, or nil for plain text.
func (d Dialer) tlsConfig() *tls.Config {
	config := d.TLS.Clone()
	if config != nil && d.Authorities != nil {
		config.RootCAs = d.Authorities()
	}
	return config
}

// Dial opens a stream to the node at address. It also returns the id of the node's
// cluster, even with a refusal if that names one. The context limits only the opening.
func (d Dialer) Dial(ctx context.Context, address string) (_ Caller, cluster string, _ error) {
	if d.Connect == nil {
		d.Connect = new(net.Dialer).DialContext
	}
	conn, cluster, err := d.dialUpgrade(ctx, address)
	if !errors.Is(err, errNoUpgrade) {
		return conn, cluster, err
	}
	poster, postErr := d.dialPoster(ctx, address)
	if postErr != nil {
		return nil, cluster, fmt.Errorf("%w, and a plain POST failed too: %w", err, postErr)
	}
	return poster, poster.cluster, nil
}

func (d Dialer) dialUpgrade(ctx context.Context, address string) (_ Caller, cluster string, _ error) {
	tcp, err := dialRepeatedly(ctx, func(ctx context.Context) (net.Conn, error) { return d.Connect(ctx, "tcp", address) })
	if err != nil {
		return nil, "", err
	}
	link := secure(socket.Wrap(tcp), address, d.tlsConfig())
	keep := context.AfterFunc(ctx, func() { tcp.Close() })
	reader := bufio.NewReader(link)
	header, err := d.upgrade(link, reader, address)
	if !keep() {
		err = fmt.Errorf("it took the connection, but did not answer: %w", ctx.Err())
	}
	if err != nil {
		tcp.Close()
		return nil, header.Get(clusterHeader), err
	}
	var conn Caller = newConn[Call](link, reader, decodeReply, maxReplyBytes)
	if header.Get(revisionHeader) == "" {
		conn = firstRevision{conn}
	}
	return conn, header.Get(clusterHeader), nil
}

// dialRepeatedly starts a new dial in every redialGap, without ending the earlier ones, and returns the first
// result.
func dialRepeatedly(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result, 1)
	var once sync.Once
	for {
		go func() {
			conn, err := dial(ctx)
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

// firstRevision is a stream to a node of the protocol's first revision. It leaves out of each call what such a
// node does not understand, and would close the stream for.
type firstRevision struct{ Caller }

func (c firstRevision) Send(call Call) {
	if call.Timeout = 0; call.Kind != Cancel {
		c.Caller.Send(call)
	}
}

// ALPN is offered beside HTTP/1.1 and never chosen. It tells a node that this client needs only one handshake.
const ALPN = "verdict-stream"

// secure adds TLS, unless config is nil. The handshake comes with the first write.
func secure(link net.Conn, address string, config *tls.Config) net.Conn {
	if config == nil {
		return link
	}
	config.DynamicRecordSizingDisabled = true // it would cut a batch into several writes
	config.NextProtos = []string{"http/1.1", ALPN}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return tls.Client(link, config)
}

func (d Dialer) upgrade(link net.Conn, reader *bufio.Reader, address string) (http.Header, error) {
	request, err := http.NewRequest(http.MethodGet, "http://"+address+Path, nil)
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
		return response.Header, refusal(response) // which says nothing about Upgrade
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
func refusal(response *http.Response) error {
	problem := struct{ Detail string }{}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxProblemBytes)).Decode(&problem) // a proxy's page has no detail
	if response.StatusCode == http.StatusUnauthorized {
		return fmt.Errorf("%w: %s", ErrDenied, cmp.Or(problem.Detail, response.Status))
	}
	return fmt.Errorf("%s: %s", response.Status, cmp.Or(problem.Detail, "is this a Verdict node, or a proxy that passes "+Path+" on to one?"))
}

// Requested reports whether r asks for a stream of this version.
func Requested(r *http.Request) bool { return r.Header.Get("Upgrade") == Protocol }

// Accept takes over the connection of a request for a stream, on behalf of a
// node of the given cluster.
func Accept(w http.ResponseWriter, cluster string) (*NodeEnd, error) {
	link, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(link, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: 2\r\n\r\n",
		Protocol, clusterHeader, cluster, revisionHeader)
	if err != nil {
		link.Close()
		return nil, err
	}
	return newConn[Reply](link, buffers.Reader, decodeCall, maxCallBytes), nil
}
