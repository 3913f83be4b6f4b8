//go:build known

package server_test

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/lab/known"
)

// The node stops reading at the seventeenth request, and so never gets the bodies for which the others wait.
func TestKnownIssueManyHealthChecksWithoutACredentialStallTheirConnection(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	l.start()
	answered := func(checks int) (answers int) {
		var out, block bytes.Buffer
		out.WriteString(http2.ClientPreface)
		c := l.members[0].dial()
		frames, fields := http2.NewFramer(&out, c.answers), hpack.NewEncoder(&block)
		must(t, frames.WriteSettings())
		for i := range uint32(checks) {
			block.Reset()
			for _, f := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "verdict"},
				{":path", "/grpc.health.v1.Health/Check"}, {"content-type", "application/grpc"}} {
				must(t, fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
			}
			must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1 + 2*i, BlockFragment: block.Bytes(), EndHeaders: true}))
		}
		for i := range uint32(checks) {
			must(t, frames.WriteData(1+2*i, true, make([]byte, 5)))
		}
		for c.send(out.String()); answers < checks; {
			frame, err := frames.ReadFrame()
			if err != nil {
				break
			}
			if data, ok := frame.(*http2.DataFrame); ok && len(data.Data()) > 0 {
				answers++
			}
		}
		return answers
	}
	if got := answered(16); got != 16 {
		t.Fatalf("%d of 16 checks were answered", got)
	}
	var broken error
	if got := answered(17); got != 17 {
		broken = fmt.Errorf("%d of 17 checks were answered", got)
	}
	known.Issue(t, broken)
}
