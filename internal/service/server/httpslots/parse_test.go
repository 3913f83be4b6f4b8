package httpslots

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/verdict-project/verdict/internal/service/node"
)

// usualRequests are as curl, Go, Python and Node send them.
var usualRequests = []string{
	"PUT /v1/slots/a/b HTTP/1.1\r\nHost: 127.0.0.1:7400\r\nUser-Agent: curl/8.14.1\r\nAccept: */*\r\nContent-Length: 5\r\nContent-Type: application/x-www-form-urlencoded\r\n\r\nalice",
	"PUT /v1/slots/a%2Fb HTTP/1.1\r\nHost: h\r\nUser-Agent: Go-http-client/1.1\r\nContent-Length: 0\r\nIdempotency-Key: k\r\nAccept-Encoding: gzip\r\n\r\n",
	"GET /v1/slots/a?wait=5s HTTP/1.1\r\nHost: [::1]:7400\r\nUser-Agent: python-requests/2.32\r\nConnection: keep-alive\r\n\r\n",
	"PUT /v1/slots/a HTTP/1.1\r\nhost: h\r\nconnection: keep-alive\r\nidempotency-key: k\r\nsec-fetch-mode: cors\r\ncontent-length: 1\r\n\r\nv",
}

func TestUsualRequestsArePlainHoweverTheyAreCut(t *testing.T) {
	for _, request := range usualRequests {
		for cut := range len(request) + 1 {
			_, size, plain := parsePlain([]byte(request[:cut]))
			if whole := cut == len(request); !plain || size > len(request) || whole != (size <= cut) {
				t.Fatalf("%q: plain is %v, and the size %d", request[:cut], plain, size)
			}
		}
	}
}

// Two parsers that disagreed on where a request ends would let a value be taken
// for a request.
func FuzzAPlainRequestMeansTheSameToNetHTTP(f *testing.F) {
	for _, request := range usualRequests {
		f.Add([]byte(request + request))
	}
	for _, header := range []string{
		"Transfer-Encoding: chunked", "Content-Length: 2", "Content-Length : 2", " folded", "X: a\nContent-Length: 2",
		"Idempotency-Key: \t k \t", "Idempotency-\u212aey: k", "Connection: close", "authorization: Bearer t",
	} {
		f.Add([]byte("PUT /v1/slots/a HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n" + header + "\r\n\r\n1\r\nv\r\n0\r\n\r\n"))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		got, size, plain := parsePlain(b)
		if !plain || size > len(b) {
			return
		}
		in := bufio.NewReader(bytes.NewReader(b))
		r, err := http.ReadRequest(in)
		if err != nil || r.Close {
			t.Fatalf("net/http does not keep serving after %q: %v", b[:size], err)
		}
		want := node.Request{Propose: r.Method == http.MethodPut}
		name, query, _ := cutSlotTarget(r.RequestURI)
		p := decodeTarget(&want, name, query)
		if p == nil && want.Propose {
			p = readProposal(&want, nil, r)
		}
		if rest, _ := io.ReadAll(in); p != nil || got != (plainRequest{want, r.Header.Get("Authorization")}) || len(rest) != len(b)-size {
			t.Fatalf("%q is %+v in %d bytes, but to net/http %+v in %d (%v)", b, got, size, want, len(b)-len(rest), p)
		}
	})
}
