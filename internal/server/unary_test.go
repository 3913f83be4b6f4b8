package server_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
)

// In HTTP/1.1 package connect serves these calls, and in HTTP/2 unary.go does.
func TestACallInGRPCMeansTheSameByCallbackAsInALibrary(t *testing.T) {
	framed := func(in proto.Message) string {
		message, _ := proto.Marshal(in) // it has no text that could be invalid
		return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + string(message)
	}
	const propose, read = verdictv1.VerdictService_Propose_FullMethodName, verdictv1.VerdictService_Read_FullMethodName
	large := bytes.Repeat([]byte("v"), 64<<10)
	bad := framed(&verdictv1.ProposeRequest{Slot: "s", Value: []byte("bad"), Key: []byte("k")})
	inBothProtocols(t, func(t *testing.T, ask asker) {
		for _, c := range []struct {
			name, method, body, header string
			code                       codes.Code
			answer                     proto.Message
		}{
			{"no protobuf", propose, "\x00\x00\x00\x00\x01\xff", "", codes.InvalidArgument, nil},
			{"more than a window", propose, framed(&verdictv1.ProposeRequest{Slot: "s", Value: make([]byte, 3<<20)}), "", codes.InvalidArgument, nil},
			{"compression", propose, "\x01" + bad[1:], "Grpc-Encoding: gzip", codes.Unimplemented, nil},
			{"a bad timeout", propose, bad, "Grpc-Timeout: 5", codes.InvalidArgument, nil},
			{"no time left", propose, bad, "Grpc-Timeout: 0n", codes.DeadlineExceeded, nil},
			{"a wait beyond its time", read, framed(&verdictv1.ReadRequest{Slot: "s", Wait: durationpb.New(time.Hour)}), "Grpc-Timeout: 20m", codes.DeadlineExceeded, nil},
			{"nothing is decided", read, framed(&verdictv1.ReadRequest{Slot: "s"}), "Grpc-Timeout: 99999999H", codes.OK, &verdictv1.ReadResponse{}},
			{"a win", propose, framed(&verdictv1.ProposeRequest{Slot: "s", Value: large}), "Grpc-Timeout: 1M", codes.OK, &verdictv1.ProposeResponse{Value: large, Won: true}},
			{"a loss", propose, bad, "Grpc-Encoding: identity", codes.OK, &verdictv1.ProposeResponse{Value: large}},
		} {
			got, want := ask("POST", c.method, c.body, "Content-Type: application/grpc", cmp.Or(c.header, "Te: trailers")), ""
			if c.answer != nil {
				want = framed(c.answer)
			}
			if code := got.Header.Get("Grpc-Status") + got.Trailer.Get("Grpc-Status"); code != fmt.Sprint(int(c.code)) || got.body != want {
				t.Errorf("%s: got the code %q and %d bytes, want %v", c.name, code, len(got.body), c.code)
			}
		}
		one := framed(&verdictv1.ProposeRequest{Slot: "never", Key: []byte("k")})
		for body, want := range map[string]codes.Code{
			one + one: codes.Unimplemented, "": codes.Unimplemented, "\x01" + one[1:]: codes.Internal, one[:len(one)-3]: codes.Internal, one[:3]: codes.Internal,
		} {
			got := ask("POST", propose, body, "Content-Type: application/grpc")
			if code := got.Header.Get("Grpc-Status") + got.Trailer.Get("Grpc-Status"); code != fmt.Sprint(int(want)) {
				t.Errorf("the body %q got the code %q, want %v", body, code, want)
			}
		}
		if got := ask("POST", propose, one, "Content-Type: application/grpc", "Grpc-Encoding: gzip"); got.Header.Get("Grpc-Accept-Encoding") != "identity" {
			t.Errorf("a refused compression has the headers %v", got.Header)
		}
		ask("POST", propose, "{}", "Content-Type: application/json").isProblem(415, "wrong-content-type")
		ask("GET", "/v1/slots/never", "").isProblem(404, "undecided")
	})
}
