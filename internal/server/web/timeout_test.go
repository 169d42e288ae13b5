package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/guard"
)

// A stalledService takes all the time that an append has.
type stalledService struct{ api.TidelineServer }

func (stalledService) Append(ctx context.Context, _ *api.AppendRequest) (*api.WriteResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestACallWithALongTimeoutEndsWhileItCanStillBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := httptest.NewRequest("POST", "/v1/append", strings.NewReader("{}"))
		r.Header.Set("Grpc-Timeout", "10M")
		began := time.Now()
		Handler(Config{Service: stalledService{}, Guard: guard.New(true, guard.Limits{}), Metrics: http.NotFoundHandler()}).ServeHTTP(httptest.NewRecorder(), r)
		if took := time.Since(began); took < 2*time.Minute || took >= AnswerTimeout {
			t.Errorf("it ended after %v", took)
		}
	})
}
