//go:build long

package claims

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func (who *caller) dial(node rune) *tls.Conn {
	c := must(tls.Dial("tcp", who.addresses[node], who.config))
	c.SetDeadline(time.Now().Add(time.Minute))
	who.Cleanup(func() { c.Close() })
	return c
}

// converse sends bytes in pieces of a size, closes its half, and returns every answer: its status, and its body if that is a value.
func (who *caller) converse(text string, piece int) (answers []string) {
	c := who.dial('a')
	for bytes := range slices.Chunk([]byte(text), piece) {
		c.Write(bytes)
	}
	c.CloseWrite()
	in := bufio.NewReader(c)
	for {
		request := &http.Request{Method: http.MethodGet}
		if len(answers) == 0 && strings.HasPrefix(text, "HEAD") {
			request.Method = http.MethodHead
		}
		response, err := http.ReadResponse(in, request)
		if err != nil {
			return answers
		}
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode >= 400 {
			if response.Header.Get("Content-Type") != "application/problem+json" || response.Header.Get("Cache-Control") != "no-store" {
				who.Errorf("%.60q: %s is no uncached problem: %v %.80q", text, response.Status, response.Header, body)
			}
			body = nil
		}
		answers = append(answers, fmt.Sprint(response.StatusCode, string(body)))
	}
}

// In these requests @ stands for a slot that is new each time.
const (
	putHead = "PUT /v1/slots/@ HTTP/1.1\r\nHost: h\r\n"
	putV    = putHead + "Content-Length: 1\r\n\r\nv"
	get     = "GET /v1/slots/@ HTTP/1.1\r\nHost: h\r\n\r\n"
	chunked = "Transfer-Encoding: chunked\r\n"
)

func TestEveryWayOfSpeakingHTTPIsUnderstood(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	for name, c := range map[string]struct{ text, want string }{
		"pipelined":            {get + putV + get + putV, "404 201v 200v 200v"},
		"in-chunks":            {putHead + chunked + "\r\n1\r\nv\r\n2;x=y\r\nwx\r\n0\r\nTrailer: t\r\n\r\n" + get, "201vwx 200vwx"},
		"expecting":            {putHead + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\nv" + get, "100 201v 200v"},
		"head":                 {strings.Replace(get, "GET", "HEAD", 1) + putV, "404 201v"},
		"http-1.0":             {"PUT /v1/slots/@ HTTP/1.0\r\nContent-Length: 1\r\n\r\nv" + get, "201v"},
		"closing":              {putHead + "Connection: close\r\nContent-Length: 1\r\n\r\nv" + get, "201v"},
		"a-request-as-a-value": {putHead + "Content-Length: 18\r\n\r\nGET / HTTP/1.0\r\n\r\n", "201GET / HTTP/1.0\r\n\r\n"},
		"a-half-closed-wait":   {strings.Replace(get, "@", "@?wait=1h", 1), "404"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, piece := range []int{1, 1 << 20} {
				if got := strings.Join(app.converse(strings.ReplaceAll(c.text, "@", fmt.Sprint(name, piece)), piece), " "); got != c.want {
					t.Errorf("in pieces of %d: %q, want %q", piece, got, c.want)
				}
			}
		})
	}
}

func TestNothingIsDecidedByARequestThatIsSmuggledOrCutShort(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	hidden := strings.ReplaceAll(putV, "@", "hidden")
	carrier := strings.ReplaceAll(putHead, "@", "carrier")
	long := fmt.Sprint(len(hidden))
	for _, text := range []string{
		carrier + "Content-Length: 0\r\nContent-Length: " + long + "\r\n\r\n" + hidden,
		carrier + "Content-Length: " + long + "\r\nContent-Length: 0\r\n\r\n" + hidden,
		carrier + "Content-Length : " + long + "\r\n\r\n" + hidden,
		carrier + "Content-Length: +0\r\n\r\n" + hidden,
		carrier + "Content-Length: 18446744073709551616\r\n\r\n" + hidden,
		carrier + "Transfer-Encoding: xchunked\r\nContent-Length: 0\r\n\r\n" + hidden,
		carrier + "Content-Length: 0\r\n" + chunked + "\r\n" + fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(hidden), hidden),
		carrier + fmt.Sprintf("Content-Length: %d\r\n", 5+len(hidden)) + chunked + "\r\n0\r\n\r\n" + hidden,
		"GET /readyz HTTP/1.1\r\nHost: h\r\nContent-Length: " + long + "\r\n\r\n" + hidden,
		strings.Replace(hidden, "Length: 1", "Length: 2", 1),
		strings.ReplaceAll(putHead, "@", "hidden") + chunked + "\r\n1\r\nv\r\n",
	} {
		answers := app.converse(text, len(text))
		if got := app.ways('b')["http"](read("hidden")); got.Status != undecided {
			t.Fatalf("%q is answered %q, and decides the slot", text, answers)
		}
	}
}

func TestSlotsAreServedInHTTP2(t *testing.T) {
	t.Parallel()
	app := startCluster(t).as("client-app.pem")
	var only2 http.Protocols
	only2.SetHTTP2(true)
	app.http.Transport = &http.Transport{Protocols: &only2, TLSClientConfig: app.config.Clone()}
	app.awaitStatus(201, 'a', "PUT", slots+"s", "k", "v")
	app.ask(200, "GET", slots+"s", "", "")
}
