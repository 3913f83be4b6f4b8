package server_test

import (
	"bytes"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// BenchmarkReadOfADecidedSlot is nearly all serving, since the node answers it
// alone and from memory. The test's own client is in the figures too.
func BenchmarkReadOfADecidedSlot(b *testing.B) {
	a, _, _ := startCluster(b)
	a.propose("owner", "alice").is(201, "alice")
	c, read := a.dial(), head("GET", "/v1/slots/owner", "User-Agent: benchmark", "Accept-Encoding: gzip")
	b.ReportAllocs()
	for b.Loop() {
		c.send(read).receive().is(200, "alice")
	}
}

// BenchmarkLosingProposalsInHTTP2 is the same for proposals that come a hundred at a time. Its client allocates nothing.
func BenchmarkLosingProposalsInHTTP2(b *testing.B) {
	const together = 100
	a, _, _ := startCluster(b)
	a.propose("owner", "alice").is(201, "alice")
	c := a.dial().send(http2.ClientPreface)
	var out, block bytes.Buffer
	frames, encoder := http2.NewFramer(&out, c.answers), hpack.NewEncoder(&block)
	must(b, frames.WriteSettings())
	must(b, frames.WriteWindowUpdate(0, 1<<30))
	fields := []hpack.HeaderField{{Name: ":method", Value: "PUT"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "localhost:7400"},
		{Name: ":path", Value: "/v1/slots/owner", Sensitive: true}, {Name: "content-length", Value: "3"},
		{Name: "idempotency-key", Value: "0123456789abcdefghijkl", Sensitive: true}, {Name: "user-agent", Value: "benchmark"}}
	b.ReportAllocs()
	for sent := uint32(0); b.Loop(); sent++ {
		if sent < 2 { // from then on the block is the same
			block.Reset()
			for _, field := range fields {
				must(b, encoder.WriteField(field))
			}
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*sent + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = frames.WriteData(2*sent+1, true, []byte("bob"))
		if sent%together < together-1 {
			continue
		}
		_, err := out.WriteTo(c)
		for left := together; left > 0 && err == nil; {
			var frame http2.FrameHeader
			if frame, err = frames.ReadFrameHeader(); frame.Type == http2.FrameData && frame.Length == uint32(len("alice")) {
				left--
			}
			_, _ = c.answers.Discard(int(frame.Length))
		}
		must(b, err)
	}
}
