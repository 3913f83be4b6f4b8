package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Batches is a Target that sends each request as a batch of one. A read cannot wait in it.
type Batches struct{ *HTTP }

// Ask implements Target.
func (b Batches) Ask(ctx context.Context, r *workload.Request) Answer {
	return b.Batch(ctx, []workload.Request{*r})[0]
}

// Batch sends up to a thousand requests as one, and returns an answer for each.
func (h *HTTP) Batch(ctx context.Context, requests []workload.Request) []Answer {
	type call struct {
		Slot  string `json:"slot"`
		Value []byte `json:"value_base64,omitzero"`
		Key   []byte `json:"key_base64,omitempty"`
	}
	calls := make([]map[string]call, len(requests))
	for i, r := range requests {
		if r.Kind == workload.Read {
			calls[i] = map[string]call{"read": {Slot: r.Slot}}
		} else {
			calls[i] = map[string]call{"propose": {r.Slot, append([]byte{}, r.Value...), []byte(r.Key)}}
		}
	}
	text, _ := json.Marshal(map[string]any{"calls": calls}) // strings and bytes always encode
	resp, body, err := h.roundTrip(ctx, func(out []byte) []byte {
		out = h.appendCommonHeaders(append(out, "POST /v2/batch"...))
		return fmt.Appendf(out, "\r\nContent-Length: %d\r\n\r\n%s", len(text), text)
	})
	all := func(a Answer) []Answer { return slices.Repeat([]Answer{a}, len(requests)) }
	var batch struct{ Results []batchResult }
	switch {
	case err != nil:
		return all(Answer{Outcome: Silent, Err: err})
	case resp.StatusCode != http.StatusOK:
		err = fmt.Errorf("HTTP %d: %s", resp.StatusCode, bytes.TrimSpace(body))
		return all(Answer{Outcome: Refused, Status: resp.StatusCode, Err: err, Malformed: checkProblem(resp, body)})
	case json.Unmarshal(body, &batch) != nil || len(batch.Results) != len(requests):
		return all(malformed(errors.New("a batch lacks a result for each call")))
	}
	answers := make([]Answer, len(requests))
	for i, result := range batch.Results {
		answers[i] = result.answer(requests[i].Kind == workload.Read)
	}
	return answers
}

type batchResult struct {
	Propose, Read *batchValue
	Problem       *problem
}

type batchValue struct {
	Text         string `json:"value"`
	Binary       []byte `json:"value_base64"`
	Won, Decided bool
}

func (v *batchValue) bytes() []byte { return append([]byte(v.Text), v.Binary...) }

func (r batchResult) answer(read bool) Answer {
	switch p := r.Problem; {
	case p != nil && p.Status == http.StatusGone:
		return goneAnswer(p.Type)
	case p != nil:
		return Answer{Outcome: Refused, Status: p.Status, Err: fmt.Errorf("HTTP %d: %s", p.Status, p.Detail), Malformed: p.check()}
	case !read && r.Propose != nil:
		return proposalAnswer(r.Propose.bytes(), r.Propose.Won)
	case read && r.Read != nil:
		return readAnswer(r.Read.bytes(), r.Read.Decided)
	}
	return malformed(errors.New("a result is not of its call's kind"))
}

func proposalAnswer(value []byte, won bool) Answer {
	if won {
		return Answer{Outcome: Won, Status: http.StatusCreated, Value: value}
	}
	return readAnswer(value, true)
}

func readAnswer(value []byte, decided bool) Answer {
	if decided {
		return Answer{Outcome: Decided, Status: http.StatusOK, Value: value}
	}
	return Answer{Outcome: Undecided, Status: http.StatusNotFound}
}

func malformed(why error) Answer { return Answer{Outcome: Refused, Err: why, Malformed: why} }

// GRPC is a Target that asks one node over gRPC, through a Stock that speaks HTTP/2.
// Unlike a gRPC library it never retries or backs off, which would hide what the node did.
type GRPC struct{ *Stock }

// Ask implements Target.
func (g GRPC) Ask(ctx context.Context, r *workload.Request) Answer {
	if r.Kind == workload.Read {
		var resp verdictv1.ReadResponse
		if failed, ok := g.call(ctx, "Read", &verdictv1.ReadRequest{Slot: r.Slot, Wait: durationpb.New(r.Wait)}, &resp); !ok {
			return failed
		}
		return readAnswer(resp.Value, resp.Decided)
	}
	var resp verdictv1.ProposeResponse
	if failed, ok := g.call(ctx, "Propose", &verdictv1.ProposeRequest{Slot: r.Slot, Value: r.Value, Key: []byte(r.Key)}, &resp); !ok {
		return failed
	}
	return proposalAnswer(resp.Value, resp.Won)
}

// grpcRefusals maps RESOURCE_EXHAUSTED and UNAVAILABLE to their HTTP statuses.
var grpcRefusals = map[string]int{"8": http.StatusTooManyRequests, "14": http.StatusServiceUnavailable}

// grpcGone maps NOT_FOUND and OUT_OF_RANGE to their problems' types.
var grpcGone = map[string]string{"5": sealedType, "11": retiredType}

func (g GRPC) call(ctx context.Context, method string, in, out proto.Message) (failed Answer, ok bool) {
	const prefix = 5 // before each message: a flag, and four bytes of length
	message, err := proto.Marshal(in)
	if err != nil {
		return malformed(err), false
	}
	frame := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.base+"/verdict.v1.VerdictService/"+method, bytes.NewReader(frame))
	if err != nil {
		return malformed(err), false
	}
	req.Header = http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
	resp, body, err := g.roundTrip(req)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}, false
	}
	trailer := func(name string) string { return cmp.Or(resp.Trailer.Get(name), resp.Header.Get(name)) }
	if code := trailer("Grpc-Status"); code != "0" {
		if problemType, gone := grpcGone[code]; gone {
			return goneAnswer(problemType), false
		}
		err := fmt.Errorf("gRPC code %s: %s", code, trailer("Grpc-Message"))
		if status, refused := grpcRefusals[code]; refused {
			return Answer{Outcome: Refused, Status: status, Err: err}, false
		}
		return malformed(err), false
	}
	if len(body) < prefix || proto.Unmarshal(body[prefix:], out) != nil || len(out.ProtoReflect().GetUnknown()) > 0 {
		return malformed(errors.New("a gRPC response does not hold its message")), false
	}
	return Answer{}, true
}
