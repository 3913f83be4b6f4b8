package conformance

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// ask returns the status and the body of an answer.
func (c *cluster) ask(t *testing.T, transport *http.Transport, method, url, body string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Client.Token())
	response, err := transport.RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

func (c *cluster) stockTransport(t *testing.T, inHTTP2 bool) *http.Transport {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.Client.TLS.RootCAs}, ForceAttemptHTTP2: inHTTP2}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestHAProxySaysThatTheOutcomeIsUnknownForEveryPostWithoutAKeyOrAToken(t *testing.T) {
	c, f, address := startHAProxyBeforeAFront(t)
	for name, inHTTP2 := range map[string]bool{"h1": false, "h2": true} {
		transport := c.stockTransport(t, inHTTP2)
		for _, call := range [][2]string{
			{"/v1/chains/" + name, "v"},
			{"/v1/claims", `{"owner": "me", "names": ["` + name + `"]}`},
			{"/v1/once/" + name, ""},
			{"/v1/leaders/" + name + "?holder=me&lease=1m", ""},
		} {
			c.ask(t, transport, "GET", "https://"+address+"/v1/slots/s", "") // so that the connection is a reused one
			f.loseNextReply()
			if status, text := c.ask(t, transport, "POST", "https://"+address+call[0], call[1]); status != http.StatusBadGateway {
				t.Errorf("%s %v: got %d %s", name, call, status, text)
			}
		}
	}
}

func TestHAProxyAppendsNothingWhoseLengthIsInDoubt(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	address, _ := c.startProxy(t, "haproxy.cfg", withoutChecks()...)
	for name, request := range map[string]string{
		"no-length-in-1.0":  "HTTP/1.0\r\n\r\nhello",
		"length-and-chunks": "HTTP/1.1\r\nContent-Length: 15\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n",
	} {
		conn := c.dial(t, address, "http/1.1")
		fmt.Fprintf(conn, "POST /v1/chains/%s %s", name, strings.Replace(request, "\r\n", "\r\nHost: verdict\r\nAuthorization: Bearer "+c.Client.Token()+"\r\n", 1))
		if line, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 400 ") {
			t.Errorf("%s: got %q", name, line)
		}
	}
	frames := c.beginAs(c.dial(t, address, "h2"), "POST", "/v1/chains/not-empty", []string{"content-length", "0"}, false)
	time.Sleep(300 * time.Millisecond) // so that HAProxy can pass on what it has
	_ = frames.WriteData(1, true, []byte("hello"))
	awaitAnswer(frames)
	for _, name := range []string{"no-length-in-1.0", "length-and-chunks", "not-empty"} {
		if status, text := c.ask(t, c.stockTransport(t, true), "GET", "https://"+address+"/v1/chains/"+name, ""); status != http.StatusNotFound {
			t.Errorf("%s: the head is %d %s", name, status, text)
		}
	}
}
