package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"

	"github.com/harborline/tideline/internal/netdial"
)

// A healthCheck returns nil if an instance can take traffic.
type healthCheck func(context.Context) error

// parseHealthCheck reads the value of --check.
func parseHealthCheck(text string) (healthCheck, error) {
	switch u, err := url.Parse(text); {
	case err != nil || u.Hostname() == "":
	case u.Scheme == "http" || u.Scheme == "https":
		return func(ctx context.Context) error { return checkHTTP(ctx, text) }, nil
	case u.Scheme == "tcp" && u.Port() != "":
		return func(ctx context.Context) error { return checkTCP(ctx, u.Host) }, nil
	}
	return nil, usagef("--check %q: give a URL such as http://localhost:8080/healthz, or tcp://localhost:8080", text)
}

func checkTCP(ctx context.Context, addr string) error {
	conn, err := new(netdial.Dialer).Dial(ctx, addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

// checkHTTP connects afresh and directly, as a new caller would, and follows no redirect.
func checkHTTP(ctx context.Context, target string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if err != nil {
		return err
	}
	// The dial ends with the check. The context that the transport gives it would outlive that.
	dial := func(_ context.Context, _, addr string) (net.Conn, error) { return new(netdial.Dialer).Dial(ctx, addr) }
	checker := http.Client{
		Transport:     &http.Transport{DisableKeepAlives: true, DialContext: dial, ForceAttemptHTTP2: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := checker.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return errors.New(response.Status)
	}
	return nil
}
