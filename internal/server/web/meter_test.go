package web

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/internal/server/guard"
)

// listen serves h as a node does, on connections that a guard meters.
func listen(t *testing.T, h http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(h)
	server.Listener = guard.New(true, guard.Limits{}).Listen(server.Listener)
	server.Config.ConnContext = ConnContext
	server.Start()
	t.Cleanup(server.Close)
	return server
}

func TestAListIsChargedForItsElementsBeforeItIsDecoded(t *testing.T) {
	server := listen(t, serve(t, nil, func(grpc.ServerStream) error { return nil }))
	// These commas are refused as JSON, unless they are refused for their cost first.
	body := strings.Repeat(",", maxBodyBytes)
	response, err := server.Client().Post(server.URL+"/v1/append", "application/json", strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusTooManyRequests {
		t.Errorf("it got %s", response.Status)
	}
}

// It may repeat a call that is stored, so it must not get the code of a refusal.
func TestARequestThatArrivesInPartIsNotCalledInvalid(t *testing.T) {
	h := serve(t, nil, func(grpc.ServerStream) error { return nil })
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/v1/append", iotest.ErrReader(os.ErrDeadlineExceeded)))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it got %d %s", answer.Code, answer.Body)
	}
}
