package web

import (
	"context"
	"net/http"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

const keyHeader = "Idempotency-Key"

type keyHeaderValues struct{}

// withKeyHeader passes a request's Idempotency-Key header on to keyedWrites.
func withKeyHeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if values := r.Header.Values(keyHeader); len(values) > 0 {
			r = r.WithContext(context.WithValue(r.Context(), keyHeaderValues{}, values))
		}
		next.ServeHTTP(w, r)
	})
}

// keyedWrites puts that header into the requests that have a field for it.
type keyedWrites struct{ api.TidelineClient }

func (c keyedWrites) Append(ctx context.Context, r *api.AppendRequest, options ...grpc.CallOption) (*api.WriteResponse, error) {
	if err := fillKey(ctx, &r.IdempotencyKey); err != nil {
		return nil, err
	}
	return c.TidelineClient.Append(ctx, r, options...)
}

func (c keyedWrites) Register(ctx context.Context, r *api.RegisterRequest, options ...grpc.CallOption) (*api.RegisterResponse, error) {
	if err := fillKey(ctx, &r.IdempotencyKey); err != nil {
		return nil, err
	}
	return c.TidelineClient.Register(ctx, r, options...)
}

// fillKey refuses an empty header, which is usually an unset variable: its sender
// believes that retries are safe.
func fillKey(ctx context.Context, field *string) error {
	values, _ := ctx.Value(keyHeaderValues{}).([]string)
	for _, key := range values {
		if key == "" || !utf8.ValidString(key) {
			return status.Error(codes.InvalidArgument, "the "+keyHeader+" header must be UTF-8, and not empty")
		}
		if *field != "" && *field != key {
			return status.Error(codes.InvalidArgument, "the request has two different idempotency keys")
		}
		*field = key
	}
	return nil
}
