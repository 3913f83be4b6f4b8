package server

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// gRPC's Propose and Read are answered by callback too, as a [slotCall]. This file has only their framing. What the
// messages mean is in grpc.go, whose handlers still serve any such call that is out of the ordinary.

// A message begins with a byte of flags, and its length.
const grpcPrefixBytes = 5

var grpcTimeUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// isUnary reports whether r is a Propose or Read in gRPC.
func isUnary(r *http.Request) bool {
	return (r.RequestURI == verdictv1.VerdictService_Propose_FullMethodName || r.RequestURI == verdictv1.VerdictService_Read_FullMethodName) && isGRPC(r)
}

// plainUnary reports whether r is a Propose or Read in gRPC with no compression, and a valid grpc-timeout or no timeout at all.
func plainUnary(r *http.Request) (deadline time.Time, ok bool) {
	if !isUnary(r) || r.Header["Verdict-Timeout"] != nil || isCompressed(r) {
		return deadline, false
	}
	timeout := r.Header.Get("Grpc-Timeout")
	if timeout == "" {
		return deadline, true
	}
	digits, unit := timeout[:len(timeout)-1], grpcTimeUnits[timeout[len(timeout)-1]]
	count, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || len(digits) > 8 || unit == 0 || count > uint64(2*maxWait/unit) {
		return deadline, false
	}
	return time.Now().Add(time.Duration(count) * unit), true
}

var (
	errMessageTooLarge = problem.BadRequest.Because("this message may have at most %d bytes; nothing was proposed", MaxBatchBytes)
	errNotOneMessage   = problem.BadRequest.Because("the call must have exactly one message; nothing was proposed")
	errBrokenMessage   = problem.BadRequest.Because("the message is cut short, or marked as compressed; nothing was proposed")
)

func (c *slotCall) beginUnary(r *http.Request) {
	if c.Propose = r.RequestURI == verdictv1.VerdictService_Propose_FullMethodName; c.Propose {
		var p *problem.Problem
		if c.Proposal.Key, p = keyOfCall(r); p != nil {
			c.reject(p)
			return
		}
		c.misplacedKey = misplacedKey(r)
	}
	c.stream.Collect(grpcPrefixBytes+MaxBatchBytes, c)
}

// takeMessage completes the call with its whole body.
func (c *slotCall) takeMessage(body string) *problem.Problem {
	if body == "" {
		return errNotOneMessage
	} else if len(body) < grpcPrefixBytes || body[0] != 0 {
		return errBrokenMessage
	}
	if stated, sent := binary.BigEndian.Uint32([]byte(body[1:grpcPrefixBytes])), uint32(len(body)-grpcPrefixBytes); stated > MaxBatchBytes {
		return errMessageTooLarge
	} else if stated > sent {
		return errBrokenMessage
	} else if stated < sent {
		return errNotOneMessage
	}
	var call batchCall
	var err error
	if message := []byte(body[grpcPrefixBytes:]); c.Propose {
		var in verdictv1.ProposeRequest
		err = proto.Unmarshal(message, &in)
		call = c.on.proposeCall(&in)
		call.Problem = cmp.Or(call.Problem, takeKey(&call.Request, c.Proposal.Key, c.misplacedKey))
	} else {
		var in verdictv1.ReadRequest
		err = proto.Unmarshal(message, &in)
		call = c.on.readCall(&in)
	}
	if err != nil {
		return problem.BadRequest.Because("the message cannot be read: %v; nothing was proposed", err)
	}
	call.Request.Deadline = c.Deadline
	c.Request = call.Request
	return call.Problem
}

// wordUnary returns the answer to a call in gRPC.
func (c *slotCall) wordUnary(result node.Result, p *problem.Problem) (*h2.Head, string) {
	if p != nil && p.Kind == problem.Unavailable && !c.Deadline.IsZero() && !time.Now().Before(c.Deadline) {
		p = errGaveUp
	}
	if p != nil {
		return c.on.grpcHeadOf(p), ""
	}
	var out proto.Message
	if c.Propose {
		out = proposeResponse(result)
	} else {
		out = readResponse(result)
	}
	const fieldBytes = 8
	b, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, grpcPrefixBytes, grpcPrefixBytes+fieldBytes+len(result.Value)), out) // it has no text that could be invalid
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-grpcPrefixBytes))
	return c.on.grpcOK, string(b)
}

func (h *heads) grpcHeader() http.Header {
	header := maps.Clone(h.common)
	header.Set("Content-Type", "application/grpc")
	return header
}

func (h *heads) grpcHeadOf(p *problem.Problem) *h2.Head {
	if p == problem.ErrOverloaded && h.grpcOverloaded != nil {
		return h.grpcOverloaded
	}
	header := h.grpcHeader()
	header.Set("Grpc-Status", strconv.Itoa(int(connect.CodeOf(grpcError(p)))))
	header.Set("Grpc-Message", url.PathEscape(p.Detail))
	return h2.NewHead(http.StatusOK, header)
}
