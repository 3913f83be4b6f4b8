package server

import (
	"context"
	"io"
	"net/http"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/service/node"
)

const (
	maxBatchCalls = 1000
	maxBatchBytes = 4 << 20 // which is also gRPC's limit
)

func (s *service) Batch(ctx context.Context, in *verdictv1.BatchRequest) (*verdictv1.BatchResponse, error) {
	out, p := s.batch(grpcCaller(ctx), in)
	if p != nil {
		return nil, p.grpc()
	}
	return out, nil
}

// serveBatch is the same call over HTTP, with its messages in JSON.
func (s *Server) serveBatch(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBatchBytes))
	if err != nil {
		badRequest.because("the body is broken, or has over %d bytes; nothing was proposed", maxBatchBytes).ServeHTTP(w, r)
		return
	}
	var in verdictv1.BatchRequest
	if protojson.Unmarshal(body, &in) != nil { // the error would quote the body, and so perhaps a value
		badRequest.because(`send JSON such as {"calls": [{"propose": {"slot": "a", "value": "BASE64"}}, {"read": {"slot": "b"}}]}`).ServeHTTP(w, r)
		return
	}
	out, p := s.batch(httpCaller(r), &in)
	if p != nil {
		p.ServeHTTP(w, r)
		return
	}
	body, _ = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(out) // only text that is not UTF-8 fails
	w.Header().Set("Content-Type", "application/json")
	w.Write(body)
}

// batch answers each call as if it had come alone, and returns when all have ended.
func (s *Server) batch(from caller, in *verdictv1.BatchRequest) (*verdictv1.BatchResponse, *problem) {
	calls := in.GetCalls()
	if len(calls) > maxBatchCalls {
		return nil, badRequest.because("the batch has %d calls; send at most %d", len(calls), maxBatchCalls)
	}
	results := make([]*verdictv1.BatchResult, len(calls))
	var open sync.WaitGroup
	burst := s.node.Burst()
	for i, call := range calls {
		req, p := s.batchRequest(call)
		if p != nil {
			results[i] = batchResult(req, node.Result{}, s.reject(req, p))
			continue
		}
		open.Add(1)
		s.submit(burst, from, req, func(result node.Result, p *problem) {
			results[i] = batchResult(req, result, p)
			open.Done()
		})
	}
	burst.End()
	open.Wait()
	return &verdictv1.BatchResponse{Results: results}, nil
}

func (s *Server) batchRequest(call *verdictv1.BatchCall) (node.Request, *problem) {
	switch read := call.GetRead(); {
	case call.GetPropose() != nil:
		return s.proposeRequest(call.GetPropose())
	case read == nil:
		return node.Request{}, badRequest.because("a call must be either a propose or a read")
	case read.GetWait().AsDuration() != 0:
		return node.Request{}, badWait.because("a read that waits would hold up the whole batch; send it alone")
	default:
		return s.readRequest(read)
	}
}

func batchResult(req node.Request, result node.Result, p *problem) *verdictv1.BatchResult {
	var out verdictv1.BatchResult
	switch {
	case p != nil:
		out.Result = &verdictv1.BatchResult_Problem{Problem: &verdictv1.Problem{
			Type: p.uri(), Title: p.title, Status: int32(p.status), Detail: p.detail,
		}}
	case req.Propose:
		out.Result = &verdictv1.BatchResult_Propose{Propose: proposeResponse(result)}
	default:
		out.Result = &verdictv1.BatchResult_Read{Read: readResponse(result)}
	}
	return &out
}
