package grpcapi

import (
	"context"
	"sync"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

const maxBatchCalls = 1000

// Batch implements verdictv1.VerdictServiceServer.
func (s *Service) Batch(ctx context.Context, in *verdictv1.BatchRequest) (*verdictv1.BatchResponse, error) {
	out, p := s.BatchFrom(callerOf(ctx), in)
	if p != nil {
		return nil, p.GRPC()
	}
	return out, nil
}

// BatchFrom answers each call as if it had come alone, and returns when all have ended.
func (s *Service) BatchFrom(from gate.Caller, in *verdictv1.BatchRequest) (*verdictv1.BatchResponse, *reply.Problem) {
	calls := in.GetCalls()
	if len(calls) > maxBatchCalls {
		return nil, reply.BadRequest.Because("the batch has %d calls; send at most %d", len(calls), maxBatchCalls)
	}
	results := make([]*verdictv1.BatchResult, len(calls))
	var open sync.WaitGroup
	burst := s.Gate.Burst()
	for i, call := range calls {
		req, p := s.batchRequest(call)
		if p != nil {
			results[i] = batchResult(req, node.Result{}, s.Gate.Reject(req, p))
			continue
		}
		open.Add(1)
		burst.Submit(from, req, func(result node.Result, p *reply.Problem) {
			results[i] = batchResult(req, result, p)
			open.Done()
		})
	}
	burst.End()
	open.Wait()
	return &verdictv1.BatchResponse{Results: results}, nil
}

func (s *Service) batchRequest(call *verdictv1.BatchCall) (node.Request, *reply.Problem) {
	switch read := call.GetRead(); {
	case call.GetPropose() != nil:
		return s.proposeRequest(call.GetPropose())
	case read == nil:
		return node.Request{}, reply.BadRequest.Because("a call must be either a propose or a read")
	case read.GetWait().AsDuration() != 0:
		return node.Request{}, reply.BadWait.Because("a read that waits would hold up the whole batch; send it alone")
	default:
		return s.readRequest(read)
	}
}

func batchResult(req node.Request, result node.Result, p *reply.Problem) *verdictv1.BatchResult {
	var out verdictv1.BatchResult
	switch {
	case p != nil:
		out.Result = &verdictv1.BatchResult_Problem{Problem: &verdictv1.Problem{
			Type: p.URI(), Title: p.Title, Status: int32(p.Status), Detail: p.Detail,
		}}
	case req.Propose:
		out.Result = &verdictv1.BatchResult_Propose{Propose: proposeResponse(result)}
	default:
		out.Result = &verdictv1.BatchResult_Read{Read: readResponse(result)}
	}
	return &out
}
