package door

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/audit/record"
)

// frameHeader is the length of what precedes a gRPC message: a flag, and four bytes of length.
const frameHeader = 5

// GRPC makes the call over gRPC. The four messages are few enough to encode by hand, from verdict.proto.
func (n *Node) GRPC(call record.Call) record.Answer {
	method, message := "Read", appendBytes(nil, 1, []byte(call.Slot))
	if call.Op == record.Propose {
		method, message = "Propose", appendBytes(appendBytes(message, 2, []byte(call.Value)), 3, []byte(call.Key))
	} else if call.Wait > 0 {
		message = appendBytes(message, 2, appendNumber(appendNumber(nil, 1, uint64(call.Wait/time.Second)), 2, uint64(call.Wait%time.Second)))
	}
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	header := http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	response, body, err := n.exchange(n.http2, http.MethodPost, "/verdict.v1.VerdictService/"+method, header, frame)
	if err != nil {
		return failure(err)
	}
	trailer := func(name string) string { return cmp.Or(response.Trailer.Get(name), response.Header.Get(name)) }
	switch code := trailer("Grpc-Status"); code {
	case "0":
		return decode(call.Op, body)
	case "8":
		return record.Answer{Status: record.Overloaded, Body: trailer("Grpc-Message")}
	case "14":
		return record.Answer{Status: record.Unavailable, Body: trailer("Grpc-Message")}
	default:
		return malformed("gRPC code " + code + ": " + trailer("Grpc-Message"))
	}
}

func appendNumber(message []byte, field byte, number uint64) []byte {
	return binary.AppendUvarint(append(message, field<<3), number)
}

func appendBytes(message []byte, field byte, content []byte) []byte {
	return append(binary.AppendUvarint(append(message, field<<3|2), uint64(len(content))), content...)
}

// decode reads either response. Both are a value and then a flag, each left out if it is zero.
func decode(op record.Op, frame []byte) record.Answer {
	if len(frame) < frameHeader {
		return malformed("a gRPC response has no message")
	}
	var value []byte
	rest := frame[frameHeader:]
	if field, ok := bytes.CutPrefix(rest, []byte{1<<3 | 2}); ok {
		length, size := binary.Uvarint(field)
		if size <= 0 || length > uint64(len(field)-size) {
			return malformed("a gRPC message is cut short")
		}
		value, rest = field[size:][:length], field[size:][length:]
	}
	flag := bytes.Equal(rest, appendNumber(nil, 2, 1))
	if !flag && len(rest) > 0 {
		return malformed("a gRPC message has an unknown field")
	}
	return Outcome(op, value, flag)
}
