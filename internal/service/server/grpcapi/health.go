package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	verdictv1 "github.com/verdict-project/verdict/api/verdict/v1"
	"github.com/verdict-project/verdict/internal/service/node"
)

// healthPeriod is how soon a client that watches the health hears of a change.
const healthPeriod = time.Second

// healthService is gRPC's standard health check. It says what /readyz says.
type healthService struct {
	*health.Server
	node *node.Node
}

// watchHealth returns a health service that is kept current until stopping ends.
func watchHealth(stopping context.Context, n *node.Node) *healthService {
	h := &healthService{health.NewServer(), n}
	h.refresh()
	go func() {
		defer h.Shutdown()
		for tick := time.Tick(healthPeriod); ; h.refresh() {
			select {
			case <-tick:
			case <-stopping.Done():
				return
			}
		}
	}()
	return h
}

func (h *healthService) Check(ctx context.Context, in *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	h.refresh()
	return h.Server.Check(ctx, in)
}

func (h *healthService) refresh() {
	status := grpc_health_v1.HealthCheckResponse_SERVING
	if h.node.Replicas().Ready() != nil {
		status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	h.SetServingStatus("", status)
	h.SetServingStatus(verdictv1.VerdictService_ServiceDesc.ServiceName, status)
}
