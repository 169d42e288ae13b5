package test

import (
	"bytes"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestGRPCTakesGzipAndAWatchOfHealth(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name)))
	check(t, err)
	defer conn.Close()
	service := api.NewTidelineClient(conn)
	event := func(data []byte) *api.AppendRequest { return &api.AppendRequest{Stream: "s", Events: [][]byte{data}} }
	bomb := event(bytes.Repeat([]byte{'x'}, 16<<20))

	check(t, errOf(service.Append(deadline(t), event([]byte("one")))))
	expectCode(t, errOf(service.Append(deadline(t), bomb)), codes.ResourceExhausted)
	pipeline, err := service.AppendPipeline(deadline(t))
	check(t, err)
	for _, r := range []*api.AppendRequest{event([]byte("two")), bomb} {
		check(t, pipeline.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{r}}))
	}
	for err == nil {
		_, err = pipeline.Recv()
	}
	expectCode(t, err, codes.ResourceExhausted)
	c.expect("one two", "s")

	health, err := healthpb.NewHealthClient(conn).Watch(deadline(t), &healthpb.HealthCheckRequest{})
	check(t, err)
	await := func(want healthpb.HealthCheckResponse_ServingStatus) {
		for verdict := new(healthpb.HealthCheckResponse); verdict.Status != want; {
			verdict, err = health.Recv()
			check(t, err)
		}
	}
	await(healthpb.HealthCheckResponse_SERVING)
	localcluster.Kill(c.Node(1), c.Node(2))
	await(healthpb.HealthCheckResponse_NOT_SERVING)
}
