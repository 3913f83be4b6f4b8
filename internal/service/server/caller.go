package server

import (
	"context"
	"net"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
)

// caller is the credentials that came with a request. A server without TLS
// ignores them, and lets anyone do anything.
type caller struct {
	authorization string
	chain         *access.Chain
}

// audience is who may use a route.
type audience int

const (
	admins     audience = iota // first, so that a route that names none is locked
	identified                 // any valid credential; each slot's rights are checked besides
	anyone
)

// identify returns who is calling, which is nil on a server without TLS.
func (s *Server) identify(from caller) (*access.Identity, *problem) {
	if s.guard == nil {
		return nil, nil
	}
	id, err := s.guard.Identify(from.authorization, from.chain)
	if err != nil {
		return nil, s.deny(unauthenticated, "%v", err)
	}
	return id, nil
}

// admit is the gate for every request about a slot, whichever way it came. It
// makes the key the caller's own.
func (s *Server) admit(from caller, req *node.Request) *problem {
	id, p := s.identify(from)
	if p != nil {
		return p
	}
	switch p := check(*req); {
	case p != nil:
		return s.reject(*req, p)
	case id == nil:
	case req.Propose && !id.MayPropose(req.Slot):
		return s.deny(forbidden, "%s may not propose for this slot; ask for the right in %s", id.Name, access.AccessFile)
	case req.Propose:
		req.Proposal.Key = id.Own(req.Proposal.Key)
	case !id.MayRead(req.Slot):
		return s.deny(forbidden, "%s may not read this slot; ask for the right in %s", id.Name, access.AccessFile)
	}
	return nil
}

func (s *Server) deny(t problemType, format string, args ...any) *problem {
	s.metrics.denied.WithLabelValues(t.name).Inc()
	return t.because(format, args...)
}

// restrict keeps a handler to an audience. It reads no body before it knows.
func (s *Server) restrict(to audience, handler http.HandlerFunc) http.HandlerFunc {
	if s.guard == nil || to == anyone {
		return handler
	}
	return func(w http.ResponseWriter, r *http.Request) {
		id, p := s.identify(httpCaller(r))
		if p == nil && to == admins && !id.Admin {
			p = s.deny(forbidden, "%s may not administer the cluster; use an administrator's credential", id.Name)
		}
		if p != nil {
			p.ServeHTTP(w, r)
			return
		}
		if to == admins && r.Method == http.MethodPost {
			s.log.Info("an administrator's command", "identity", id.Name, "route", r.Pattern, "from", r.RemoteAddr)
		}
		handler(w, r)
	}
}

// httpCaller joins repeated headers, which makes them no token at all.
func httpCaller(r *http.Request) caller {
	return caller{strings.Join(r.Header.Values("Authorization"), ","), chainOf(connOf(r).Conn)}
}

type callerKey struct{}

// grpcCaller returns what grpcGate found, and without that no credentials.
func grpcCaller(ctx context.Context) caller {
	from, _ := ctx.Value(callerKey{}).(caller)
	return from
}

// grpcGate returns the options that turn strangers away from all but the health
// check, before any of their message is read.
func (s *Server) grpcGate() []grpc.ServerOption {
	if s.guard == nil {
		return nil
	}
	gate := func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if call.FullMethodName == grpc_health_v1.Health_Check_FullMethodName {
			return ctx, nil
		}
		from := caller{authorization: strings.Join(call.Header.Get("authorization"), ",")}
		if other, ok := peer.FromContext(ctx); ok {
			from.chain = other.AuthInfo.(shownChain).Chain
		}
		if _, p := s.identify(from); p != nil {
			return ctx, p.grpc()
		}
		return context.WithValue(ctx, callerKey{}, from), nil
	}
	return []grpc.ServerOption{grpc.Creds(handshaken{insecure.NewCredentials()}), grpc.InTapHandle(gate)}
}

// handshaken tells gRPC of the TLS that the port has already begun.
type handshaken struct {
	credentials.TransportCredentials
}

func (handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, shownChain{chainOf(conn)}, nil
}

type shownChain struct{ *access.Chain }

func (shownChain) AuthType() string { return "tls" }
