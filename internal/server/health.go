package server

import (
	"context"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
)

// readinessService is the name under which the health check answers as /readyz does. Otherwise it is as /servingz.
const readinessService = "readiness"

// health is the standard gRPC health check. It asks the node when it is asked,
// so it costs an idle node nothing, and offers Check but not Watch.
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
