package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
)

// readinessService is the name under which the health check answers as /readyz does. Otherwise it is as /servingz.
const readinessService = "readiness"

// health is the standard gRPC health check. It asks the node when it is asked,
// so it costs an idle node nothing.
type health struct {
	healthpb.UnimplementedHealthServer
	status *statusCache
}

func (h health) Check(ctx context.Context, r *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	passes := overview.Serves
	switch r.Service {
	case "", api.Tideline_ServiceDesc.ServiceName:
	case readinessService:
		passes = overview.Complete
	default:
		return nil, status.Errorf(codes.NotFound, "unknown service %.255q", r.Service)
	}
	if s, err := h.status.get(ctx); err == nil && passes(s) {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}, nil
}

// Watch sends the verdict of Check at once, and then whenever it changes.
func (h health) Watch(r *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	last := healthpb.HealthCheckResponse_UNKNOWN
	for ticks := time.Tick(statusMaxAge); ; {
		// A node whose turns have stopped gives no status.
		ctx, cancel := context.WithTimeout(stream.Context(), 2*time.Second)
		verdict, err := h.Check(ctx, r)
		cancel()
		if err != nil {
			verdict = &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
		}
		if verdict.Status != last {
			if err := stream.Send(verdict); err != nil {
				return err
			}
			last = verdict.Status
		}
		select {
		case <-ticks:
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
