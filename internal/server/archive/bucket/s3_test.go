package bucket

import (
	"errors"
	"net/http"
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
