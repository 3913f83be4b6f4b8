package grpcapi

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
)

type callerKey struct{}

// callerOf returns what checkCallers found, and without that no credentials.
func callerOf(ctx context.Context) gate.Caller {
	from, _ := ctx.Value(callerKey{}).(gate.Caller)
	return from
}

// checkCallers returns the options that turn strangers away from all but the health
// check, before any of their message is read.
func checkCallers(g *gate.Gate) []grpc.ServerOption {
	if !g.Guarded() {
		return nil
	}
	check := func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if call.FullMethodName == grpc_health_v1.Health_Check_FullMethodName {
			return ctx, nil
		}
		from := gate.Caller{Authorization: strings.Join(call.Header.Get("authorization"), ",")}
		if other, ok := peer.FromContext(ctx); ok {
			from.Chain = other.AuthInfo.(shownChain).Chain
		}
		if _, p := g.Identify(from); p != nil {
			return ctx, p.GRPC()
		}
		return context.WithValue(ctx, callerKey{}, from), nil
	}
	return []grpc.ServerOption{grpc.InTapHandle(check)}
}

// handshaken tells gRPC of the TLS that the port has already begun. It is also the one
// place where gRPC lets a connection be wrapped.
type handshaken struct {
	credentials.TransportCredentials
}

func (handshaken) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return screen(conn), shownChain{port.ChainOf(conn)}, nil
}

type shownChain struct{ *access.Chain }

func (shownChain) AuthType() string { return "tls" }
