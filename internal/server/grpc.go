package server

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// This file serves the gRPC api of api/verdict/v1, with the standard health check and
// reflection. Package connect speaks gRPC on net/http; its other protocols are not offered.

const (
	// healthPeriod is how soon a client that watches the health hears of a change.
	healthPeriod = time.Second
	// maxQuestionBytes bounds a message to the health check, which unauthenticated callers may send, or to reflection.
	maxQuestionBytes = 1 << 10

	// Older tools know reflection only by this name. Its messages are the same.
	alphaReflectionMethod = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
)

func isGRPC(r *http.Request) bool {
	kind := r.Header.Get("Content-Type")
	return r.Method == http.MethodPost && (kind == "application/grpc" || kind == "application/grpc+proto")
}

func isCompressed(r *http.Request) bool {
	encoding := r.Header.Get("Grpc-Encoding")
	return encoding != "" && encoding != "identity"
}

var errNotGRPC = problem.WrongType.Because("this is a method of gRPC, and needs the content type application/grpc")

func (a *api) grpcHandler() http.Handler {
	methods := map[string]http.Handler{}
	unary(methods, verdictv1.VerdictService_Propose_FullMethodName, MaxBatchBytes, a.propose)
	unary(methods, verdictv1.VerdictService_Read_FullMethodName, MaxBatchBytes, a.read)
	unary(methods, verdictv1.VerdictService_Batch_FullMethodName, MaxBatchBytes, a.batch)
	unary(methods, verdictv1.VerdictService_GetCluster_FullMethodName, maxQuestionBytes, a.getCluster)
	streaming(methods, verdictv1.VerdictService_Watch_FullMethodName, maxWatchBytes, a.watch)
	unary(methods, health.Health_Check_FullMethodName, maxQuestionBytes, a.checkHealth)
	streaming(methods, health.Health_Watch_FullMethodName, maxQuestionBytes, a.watchHealth)
	for _, method := range []string{reflectionv1.ServerReflection_ServerReflectionInfo_FullMethodName, alphaReflectionMethod} {
		methods[method] = connect.NewBidiStreamHandler(method, a.serveReflection, grpcOptions(maxQuestionBytes))
	}

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x, to := exchangeOf(r.Context()), identified
		if r.URL.Path == health.Health_Check_FullMethodName {
			to = anyone
		}
		x.answerCopies = grpcCopies
		if p := a.gate.check(&x.visitor, to, "gRPC"); p != nil {
			refuse(w, r, p)
		} else if method := methods[r.URL.Path]; method == nil {
			refuse(w, r, problem.NoSuchRoute.Because("there is no such method; see verdict.v1.VerdictService"))
		} else if isCompressed(r) {
			w.Header().Set("Grpc-Accept-Encoding", "identity")
			refuse(w, r, problem.NoSuchRoute.Because("send the call without compression; nothing was proposed"))
		} else {
			untilStatedDeadline(w, r, method.ServeHTTP)
		}
	})
}

func unary[In, Out any](methods map[string]http.Handler, name string, maxBytes int, serve func(context.Context, *In) (*Out, error)) {
	methods[name] = bounded(connect.NewUnaryHandlerSimple(name, serve, grpcOptions(maxBytes)), maxBytes)
}

func streaming[In, Out any](methods map[string]http.Handler, name string, maxBytes int, serve func(context.Context, *In, *connect.ServerStream[Out]) error) {
	methods[name] = bounded(connect.NewServerStreamHandlerSimple(name, serve, grpcOptions(maxBytes)), maxBytes)
}

// bounded refuses a request whose one message is too large.
func bounded(handler http.Handler, maxBytes int) http.Handler {
	tooLarge := problem.BadRequest.Because("this message may have at most %d bytes; nothing was proposed", maxBytes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Package connect would refuse such a message as RESOURCE_EXHAUSTED, which tells a caller to send it again.
		const prefixBytes = 5 // a byte of flags, and the length
		body := bufio.NewReaderSize(r.Body, prefixBytes)
		switch prefix, err := body.Peek(prefixBytes); {
		case errors.Is(err, problem.ErrOverloaded):
			refuse(w, r, problem.ErrOverloaded)
		case err == nil && binary.BigEndian.Uint32(prefix[1:]) > uint32(maxBytes):
			refuse(w, r, tooLarge)
		default:
			r.Body = io.NopCloser(body) // net/http closes the real one
			handler.ServeHTTP(w, r)
		}
	})
}

// grpcOptions turns compression off, since a small message could then hold much memory.
func grpcOptions(maxBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxBytes), connect.WithCompression("gzip", nil, nil), connect.WithCodec(boundedCodec{}))
}

// boundedCodec counts a batch's calls before it decodes them. A message of 4 MiB could hold two million, which
// would take far more memory once decoded.
type boundedCodec struct{}

func (boundedCodec) Name() string { return "proto" }

func (boundedCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (boundedCodec) Unmarshal(b []byte, m any) error {
	_, batch := m.(*verdictv1.BatchRequest)
	for rest, calls := b, 0; batch && len(rest) > 0; calls++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if rest = rest[size:]; calls == maxBatchCalls {
			return errBatchTooLarge
		}
	}
	return proto.Unmarshal(b, m.(proto.Message))
}

var grpcCodes = map[int]connect.Code{
	http.StatusBadRequest:            connect.CodeInvalidArgument,
	http.StatusRequestEntityTooLarge: connect.CodeInvalidArgument,
	http.StatusUnauthorized:          connect.CodeUnauthenticated,
	http.StatusForbidden:             connect.CodePermissionDenied,
	http.StatusNotFound:              connect.CodeUnimplemented,
	http.StatusMisdirectedRequest:    connect.CodeFailedPrecondition,
	http.StatusTooManyRequests:       connect.CodeResourceExhausted,
	http.StatusServiceUnavailable:    connect.CodeUnavailable,
}

func grpcError(p *problem.Problem) error {
	switch p {
	case errGaveUp: // report the deadline as the client's own timer would, whichever of the two fires first
		return connect.NewError(connect.CodeDeadlineExceeded, p)
	case errNotOneMessage: // gRPC's specification gives these two their codes
		return connect.NewError(connect.CodeUnimplemented, p)
	case errBrokenMessage:
		return connect.NewError(connect.CodeInternal, p)
	case problem.ErrConflict: // which must not be retried
		return connect.NewError(connect.CodeDataLoss, p)
	case problem.ErrSealed: // these two share a status, but a caller must be able to tell them apart
		return connect.NewError(connect.CodeNotFound, p)
	case problem.ErrRetired:
		return connect.NewError(connect.CodeOutOfRange, p)
	}
	return connect.NewError(grpcCodes[p.Status], p)
}

var grpcErrors = connect.NewErrorWriter()

// refuse answers with p in the request's own protocol.
func refuse(w http.ResponseWriter, r *http.Request, p *problem.Problem) {
	if isGRPC(r) {
		_ = grpcErrors.Write(w, r, grpcError(p)) // fails if the client has gone
	} else {
		p.ServeHTTP(w, r)
	}
}

func (a *api) propose(ctx context.Context, in *verdictv1.ProposeRequest) (*verdictv1.ProposeResponse, error) {
	call := a.proposeCall(in)
	r := &exchangeOf(ctx).request
	key, p := keyOfCall(r)
	call.Problem = cmp.Or(call.Problem, p, takeKey(&call.Request, key, misplacedKey(r)))
	return answerCall(ctx, a.gate, call, proposeResponse)
}

func (a *api) read(ctx context.Context, in *verdictv1.ReadRequest) (*verdictv1.ReadResponse, error) {
	return answerCall(ctx, a.gate, a.readCall(in), readResponse)
}

func answerCall[Out any](ctx context.Context, g *gate, call batchCall, respond func(node.Result) *Out) (*Out, error) {
	if call.Problem != nil {
		return nil, grpcError(g.reject(call.Request, call.Problem))
	}
	result, p := g.Do(ctx, call.Request)
	if p != nil {
		return nil, grpcError(p)
	}
	return respond(result), nil
}

func (a *api) getCluster(ctx context.Context, _ *verdictv1.GetClusterRequest) (*verdictv1.GetClusterResponse, error) {
	file := a.node.Map().Marshal()
	if !exchangeOf(ctx).memory.Grow(grpcCopies * len(file)) {
		return nil, grpcError(problem.ErrOverloaded)
	}
	return &verdictv1.GetClusterResponse{ClusterFile: file}, nil
}

func (a *api) batch(ctx context.Context, in *verdictv1.BatchRequest) (*verdictv1.BatchResponse, error) {
	x := exchangeOf(ctx)
	room, p := statedRoom(&x.request, maxAnswerBytes, maxAnswerBytes)
	if p = cmp.Or(p, unknownField(in)); p != nil {
		return nil, grpcError(p)
	}
	x.answerRoom = new(atomic.Int64)
	x.answerRoom.Store(int64(room))
	calls := make([]batchCall, len(in.GetCalls()))
	for i, call := range in.GetCalls() {
		switch read := call.GetRead(); {
		case unknownField(call) != nil:
			calls[i].Problem = unknownField(call)
		case call.GetPropose() != nil:
			calls[i] = a.proposeCall(call.GetPropose())
		case read == nil:
			calls[i].Problem = errNeitherCall
		case read.GetWait().AsDuration() != 0:
			calls[i].Problem = errWaitInBatch
		default:
			calls[i] = a.readCall(read)
		}
	}
	if p := takeBatchKey(&x.request, calls); p != nil {
		return nil, grpcError(p)
	}
	out := &verdictv1.BatchResponse{Results: make([]*verdictv1.BatchResult, len(calls))}
	for i, answer := range (SlotHandler{Backend: a.gate, Rejected: a.gate.reject}).doBatch(ctx, calls) {
		out.Results[i] = batchResult(calls[i].Request, answer)
	}
	fitAnswer(out, room)
	return out, nil
}

// maxAnswerBytes is what gRPC's libraries receive by default. They fail a larger answer with RESOURCE_EXHAUSTED, the code of
// overload, so its caller would pause and send the same batch for ever.
const maxAnswerBytes = 4 << 20

// fitAnswer replaces results with problems, from the end, until the answer is small enough. It spares the wins if it
// can, since a proposal without a key cannot learn of its win later.
func fitAnswer(out *verdictv1.BatchResponse, room int) {
	excess := proto.Size(out) - room
	if excess <= 0 {
		return
	}
	leftOut := batchResult(node.Request{}, Answer{Problem: errAnswerTooLarge})
	for _, wins := range []bool{false, true} {
		for i, result := range slices.Backward(out.GetResults()) {
			if saved := proto.Size(result) - proto.Size(leftOut); excess > 0 && saved > 0 && result.GetPropose().GetWon() == wins {
				out.Results[i], excess = leftOut, excess-saved
			}
		}
	}
}

func batchResult(req node.Request, answer Answer) *verdictv1.BatchResult {
	var out verdictv1.BatchResult
	switch p := answer.Problem; {
	case p != nil:
		out.Result = &verdictv1.BatchResult_Problem{Problem: &verdictv1.Problem{
			Type: p.URI(), Title: p.Title, Status: int32(p.Status), Detail: p.Detail,
		}}
	case req.Propose:
		out.Result = &verdictv1.BatchResult_Propose{Propose: proposeResponse(answer.Result)}
	default:
		out.Result = &verdictv1.BatchResult_Read{Read: readResponse(answer.Result)}
	}
	return &out
}

func (a *api) proposeCall(in *verdictv1.ProposeRequest) batchCall {
	proposal := paxos.Proposal{Key: string(in.GetKey()), Value: string(in.GetValue())}
	return a.routed(in, node.Request{Slot: in.GetSlot(), Propose: true, Proposal: proposal})
}

func (a *api) readCall(in *verdictv1.ReadRequest) batchCall {
	return a.routed(in, node.Request{Slot: in.GetSlot(), Wait: in.GetWait().AsDuration()})
}

// slotMessage is a ProposeRequest or a ReadRequest.
type slotMessage interface {
	proto.Message
	GetRoute() *verdictv1.Route
}

func (a *api) routed(in slotMessage, req node.Request) batchCall {
	route := in.GetRoute()
	if meant, own := route.GetClusterId(), a.node.Map().Cluster; meant != "" && meant != own.String() {
		return batchCall{Request: req, Problem: problem.Misdirected.Because("this node belongs to cluster %s, not %.64s; check the endpoints", own, meant)}
	}
	req.Direct = route.GetDirect()
	return batchCall{Request: req, Problem: cmp.Or(unknownField(in), unknownField(route))}
}

// unknownField refuses what a protobuf decoder passes over: a field of another number or type than verdict.proto gives. It may
// be a key, or a condition of a later release, without which the call would mean something else.
func unknownField(in proto.Message) *problem.Problem {
	m := in.ProtoReflect()
	if !m.IsValid() || len(m.GetUnknown()) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(m.GetUnknown())
	return problem.BadRequest.Because("field %d of %s is not as this node's verdict.proto has it; nothing was proposed", number, m.Descriptor().Name())
}

func proposeResponse(result node.Result) *verdictv1.ProposeResponse {
	return &verdictv1.ProposeResponse{Value: []byte(result.Value), Won: result.Outcome == node.Won}
}

func readResponse(result node.Result) *verdictv1.ReadResponse {
	return &verdictv1.ReadResponse{Value: []byte(result.Value), Decided: result.Outcome == node.Decided}
}

// healthOf says of a service what /readyz says.
func (a *api) healthOf(ctx context.Context, service string) health.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != verdictv1.VerdictService_ServiceDesc.ServiceName:
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case a.notice.check(&exchangeOf(ctx).request, a.node.Replicas().Ready()) != nil:
		return health.HealthCheckResponse_NOT_SERVING
	}
	return health.HealthCheckResponse_SERVING
}

func (a *api) checkHealth(ctx context.Context, in *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	status := a.healthOf(ctx, in.GetService())
	if status == health.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("unknown service"))
	}
	return &health.HealthCheckResponse{Status: status}, nil
}

func (a *api) watchHealth(ctx context.Context, in *health.HealthCheckRequest, out *connect.ServerStream[health.HealthCheckResponse]) error {
	ctx, cancel := a.gate.whileWanted(ctx, identified)
	defer cancel()
	for told := health.HealthCheckResponse_UNKNOWN; ctx.Err() == nil; {
		exchangeOf(ctx).allowMoreTime(maxWait)
		stopping := a.gate.stopping.Err() != nil
		if status := a.healthOf(ctx, in.GetService()); status != told {
			if err := out.Send(&health.HealthCheckResponse{Status: status}); err != nil {
				return err
			}
			told = status
		}
		if stopping {
			return grpcError(problem.Unavailable.Because("this node is stopping"))
		}
		select {
		case <-time.After(healthPeriod):
		case <-a.gate.stopping.Done():
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// reflectionStream presents a stream of package connect to gRPC's own reflection service.
type reflectionStream struct {
	grpc.ServerStream // none of whose methods the service calls
	*connect.BidiStream[reflectionv1.ServerReflectionRequest, reflectionv1.ServerReflectionResponse]
}

func (s reflectionStream) Recv() (*reflectionv1.ServerReflectionRequest, error) {
	in, err := s.Receive()
	if errors.Is(err, io.EOF) {
		err = io.EOF // which the service compares with ==
	}
	return in, err
}

// GetServiceInfo lists the services that reflection tells of.
func (reflectionStream) GetServiceInfo() map[string]grpc.ServiceInfo {
	return map[string]grpc.ServiceInfo{
		verdictv1.VerdictService_ServiceDesc.ServiceName:      {},
		health.Health_ServiceDesc.ServiceName:                 {},
		reflectionv1.ServerReflection_ServiceDesc.ServiceName: {},
	}
}

func (a *api) serveReflection(ctx context.Context, bidi *connect.BidiStream[reflectionv1.ServerReflectionRequest, reflectionv1.ServerReflectionResponse]) error {
	x := exchangeOf(ctx)
	x.allowMoreTime(edge.IdleTimeout) // a tool may keep the stream open while its user thinks
	_ = http.NewResponseController(x.writer).SetReadDeadline(time.Now().Add(edge.IdleTimeout))
	ctx, cancel := a.gate.whileWanted(ctx, identified)
	defer cancel()
	// A stream's writer must not be touched once its handler has returned.
	interrupted := make(chan struct{})
	keep := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		_ = http.NewResponseController(x.writer).SetReadDeadline(time.Now())
	})
	defer func() {
		if !keep() {
			<-interrupted
		}
	}()
	s := reflectionStream{BidiStream: bidi}
	return reflection.NewServerV1(reflection.ServerOptions{Services: s}).ServerReflectionInfo(s)
}
