package web

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
)

// A stalledService takes all the time that an append has.
type stalledService struct{ api.TidelineClient }

func (stalledService) Append(ctx context.Context, _ *api.AppendRequest, _ ...grpc.CallOption) (*api.WriteResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACallWithALongTimeoutEndsWhileItCanStillBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := httptest.NewRequest("POST", "/v1/append", strings.NewReader("{}"))
		r.Header.Set("Grpc-Timeout", "10M")
		began := time.Now()
		jsonRoutes(stalledService{}).ServeHTTP(httptest.NewRecorder(), r)
		if took := time.Since(began); took < 2*time.Minute || took >= AnswerTimeout {
			t.Errorf("it ended after %v", took)
		}
	})
}
