package web

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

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

func TestTheSenderOfATooLargeRequestHearsItsRefusal(t *testing.T) {
	server := listen(t, serve(t, nil, func(grpc.ServerStream) error { return nil }))
	const size = 16 * maxBodyBytes
	body := strings.Repeat(" ", size)
	for name, rest := range map[string]string{
		"with a length":    fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size, body),
		"in chunks":        fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, body),
		"not waiting":      fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n\r\n%s", size, body),
		"waiting to begin": "Content-Length: 1000000000\r\nExpect: 100-continue\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			// Like many callers, it reads nothing until it has sent all.
			if _, err := io.WriteString(conn, "POST /v1/append HTTP/1.1\r\nHost: node\r\n"+rest); err != nil {
				t.Fatal(err)
			}
			answers := bufio.NewReader(conn)
			response, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if _, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusBadRequest {
				t.Errorf("it got %s, and then %v", response.Status, err)
			}
		})
	}
}
