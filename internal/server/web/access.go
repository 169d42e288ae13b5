package web

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
)

// forKnownHosts stops DNS rebinding. A web site can point its own name at 127.0.0.1, and
// its scripts then count as the same origin as a node there. Only the Host header tells.
func (c Config) forKnownHosts(next http.Handler) http.Handler {
	if c.Hosts == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if name := hostName(r.Host); !c.knowsHost(name) {
			failureOf(status.Errorf(codes.PermissionDenied,
				"this node has no TLS, and doesn't answer to the name %.255q: use its address, or start it with --http-host", name)).write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// knowsHost also takes an address, and a name that nobody can register in public DNS.
func (c Config) knowsHost(name string) bool {
	if _, err := netip.ParseAddr(name); err == nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".localhost") {
		return true
	}
	return slices.ContainsFunc(c.Hosts, func(host string) bool { return hostName(host) == name })
}

// hostName returns the host of HOST or HOST:PORT, in a form that can be compared.
func hostName(hostPort string) string {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// forTokens turns a stranger away before its body is read, and charges the request to
// its token before it is decoded. The call checks the rights.
func (c Config) forTokens(serve func(http.ResponseWriter, *request) error) http.Handler {
	admit := func(w http.ResponseWriter, r *http.Request) error {
		conn := connOf(r)
		// This comes first, since a node knows nothing of another history's tokens.
		history, err := c.Guard.AdmitHistory(strings.Join(r.Header[historyHeader], ","))
		if err != nil {
			return err
		}
		pass, err := c.Guard.Enter(conn.Conn, r.Header.Get("Authorization"), r.URL.Path == "/v1/status")
		if err != nil {
			return err
		}
		charged, release, err := conn.readRequest(w, r, pass)
		if err != nil {
			return err
		}
		defer release()
		charged.guard, charged.history = c.Guard, history
		return serve(w, charged)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := admit(w, r); err == errUninvited {
			connOf(r).refuseUninvited(w, r)
		} else if err != nil {
			fail(w, r, err)
		}
	})
}

var historyHeader = http.CanonicalHeaderKey(api.HistoryHeader)

// tellHistory comes just before a successful answer, since a call may have waited through a recovery.
func (r *request) tellHistory(w http.ResponseWriter) {
	if name := r.guard.LaterHistory(r.history); name != "" {
		w.Header().Set(historyHeader, name)
	}
}

// A need fails unless the caller's rights are enough.
type need func(*access.Rights) error

var (
	monitors need = (*access.Rights).NeedMonitor
	admins   need = func(r *access.Rights) error { return r.Need(access.Admin, "") }
)

func (c Config) only(those need, next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := c.check(those, r); err != nil {
			failureOf(err).write(w)
			return
		}
		next(w, r)
	})
}

func (c Config) check(enough need, r *http.Request) error {
	pass, err := c.Guard.Enter(connOf(r).Conn, r.Header.Get("Authorization"), true)
	if err != nil {
		return err
	}
	if err := enough(&pass.Rights); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}
