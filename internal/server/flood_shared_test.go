package server_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func TestAFloodInHTTP2IsPacedWithTwoIdentitiesOrNone(t *testing.T) {
	heavy.Skip(t)
	floodSharedConnections(t, "/v1/cluster", 100, func(t *testing.T, unpaced error, waited time.Duration) {
		if must(t, unpaced); waited > 2*time.Second {
			t.Errorf("another caller waited for %v", waited)
		}
	})
}

// floodSharedConnections sends so many requests at once, and then takes their answers. Each flood follows a request that shows
// whose the connection is. A very busy machine may be slower than the pace.
func floodSharedConnections(t *testing.T, path string, atOnce uint32, judge func(t *testing.T, unpaced error, neighbourWaited time.Duration)) {
	const rate, perSecond, saved, count = 100, 350, 75 + 32, 2000
	l := layOutLocked(t)
	token := func(name string) string {
		return "Bearer " + l.token(name, access.Rights{Read: []string{"own/"}, Rate: rate}, tomorrow).Token()
	}
	cases := []struct {
		name, first, rest string
	}{
		{name: "two identities", first: token("other"), rest: token("flooder")},
		{name: "no credential", first: token("anonymous")},
	}
	client := l.token("unused", almighty, tomorrow)
	client.TLS = client.TLS.Clone()
	client.TLS.NextProtos = []string{"h2"}
	neighbour := l.token("neighbour", almighty, tomorrow)
	l.start()
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			conn := l.members[0].as(client).dial()
			var out, block bytes.Buffer
			frames, encoder := http2.NewFramer(&out, conn.answers), hpack.NewEncoder(&block)
			request := func(stream uint32, authorization string) {
				fields := []string{":method", "GET", ":scheme", "https", ":authority", "verdict", ":path", path}
				if authorization != "" {
					fields = append(fields, "authorization", authorization)
				}
				block.Reset()
				for field := range slices.Chunk(fields, 2) {
					must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
				}
				must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
			}
			exchange := func(answers int) {
				go io.Copy(conn, bytes.NewReader(bytes.Clone(out.Bytes())))
				for out.Reset(); answers > 0; {
					frame, err := frames.ReadFrame()
					if must(t, err); frame.Header().Type == http2.FrameHeaders {
						answers--
					}
				}
			}
			out.WriteString(http2.ClientPreface)
			must(t, frames.WriteSettings())
			must(t, frames.WriteWindowUpdate(0, 1<<30))
			request(1, c.first)
			exchange(1)

			began := time.Now()
			var waited time.Duration
			var beside sync.WaitGroup
			defer beside.Wait()
			beside.Go(func() {
				if got := l.members[0].as(neighbour).get("/v1/cluster"); got.StatusCode != http.StatusOK {
					t.Errorf("another caller gets %d", got.StatusCode)
				}
				waited = time.Since(began)
			})
			for i := range uint32(count) {
				request(2*i+3, c.rest)
				if (i+1)%atOnce == 0 {
					exchange(int(atOnce))
				}
			}
			var unpaced error
			if took := time.Since(began); count > saved+perSecond*took.Seconds() {
				unpaced = fmt.Errorf("%d were answered in %v, at a pace of %d a second", count, took, perSecond)
			}
			beside.Wait()
			judge(t, unpaced, waited)
		})
	}
}
