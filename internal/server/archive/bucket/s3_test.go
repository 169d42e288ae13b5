package bucket

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
)

// A deadEnd is a transport that notes the host of a request, and opens no connection.
type deadEnd struct{ host string }

func (d *deadEnd) RoundTrip(request *http.Request) (*http.Response, error) {
	d.host = request.URL.Host
	return nil, errors.New("nothing is sent")
}

func TestRequestsGoOnlyToTheNamedEndpoint(t *testing.T) {
	keys := func(name string) string { return map[string]string{keyVariable: "key", secretVariable: "secret"}[name] }
	for endpoint, want := range map[string]string{
		"s3.eu-west-1.amazonaws.com":                  "history.s3.eu-west-1.amazonaws.com",
		"s3.dualstack.eu-west-1.amazonaws.com":        "history.s3.dualstack.eu-west-1.amazonaws.com",
		"s3.us-east-1.amazonaws.com":                  "history.s3.us-east-1.amazonaws.com",
		"s3.xx-new-1.amazonaws.com":                   "",
		"s3.eu-west-1.amazonaws.com&region=us-west-2": "",
		"store.example&region=basement":               "store.example",
	} {
		var asked deadEnd
		location, err := Parse("s3://history?endpoint=https://"+endpoint, keys)
		if err == nil {
			var b *s3
			if b, err = location.s3.openWith(t.Context(), &asked); err == nil {
				err = b.Put("a", nil)
			}
		}
		if asked.host != want {
			t.Errorf("a request for %s went to %q, want %q: %v", endpoint, asked.host, want, err)
		}
	}
}

// A refuser is a transport that answers every request with a 404, and opens no connection.
type refuser struct{ body string }

func (r refuser) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(r.body)), Request: request}, nil
}

func TestADeletionSucceedsOnlyIfTheObjectIsKnownToBeGone(t *testing.T) {
	keys := func(name string) string { return map[string]string{keyVariable: "key", secretVariable: "secret"}[name] }
	location, err := Parse("s3://history?endpoint=https://store.example", keys)
	if err != nil {
		t.Fatal(err)
	}
	for body, gone := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>":    true,
		"<Error><Code>NoSuchBucket</Code></Error>": false,
		"a proxy has no such route":                false,
	} {
		b, err := location.s3.openWith(t.Context(), refuser{body})
		if err != nil {
			t.Fatal(err)
		}
		if err := b.Delete("a"); (err == nil) != gone {
			t.Errorf("the answer %q gave %v", body, err)
		}
	}
}
