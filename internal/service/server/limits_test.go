package server_test

import (
	"bytes"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

// A library would hold the last call back, so this client writes its own frames.
func TestOneGRPCConnectionHoldsOnlySoManyCalls(t *testing.T) {
	t.Parallel()
	const limit = 16384
	a := layOut(t)[0]
	a.start()
	c := a.dial().send(http2.ClientPreface)
	frames := http2.NewFramer(c, c.answers)
	must(t, frames.WriteSettings())

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encoder.SetMaxDynamicTableSize(0) // so that one block serves every call
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "verdict"},
		{":path", verdictv1.VerdictService_Read_FullMethodName}, {"content-type", "application/grpc"}} {
		must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	for call := range uint32(limit + 1) { // none sends its request, so all stay open
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*call + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	}

	for {
		frame, err := frames.ReadFrame()
		must(t, err)
		if reset, ok := frame.(*http2.RSTStreamFrame); ok {
			if reset.StreamID/2 > limit || reset.StreamID/2 < limit/4 {
				t.Errorf("call %d was ended with %v; want thousands held, and at most %d", reset.StreamID/2+1, reset.ErrCode, limit)
			}
			return
		}
	}
}
