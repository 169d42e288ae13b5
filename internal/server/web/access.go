package web

import (
	"net/http"

	"github.com/harborline/tideline/api"
)

// forTokens turns a stranger away before its body is read. The service checks the rights.
func (c Config) forTokens(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := c.Guard.Bearer(r.Header.Get("Authorization")); err != nil {
			failureOf(err).write(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (c Config) forAdmins(next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := c.checkAdmin(r); err != nil {
			failureOf(err).write(w)
			return
		}
		next(w, r)
	})
}

// checkAdmin fails unless the caller may see the cluster's status.
func (c Config) checkAdmin(r *http.Request) error {
	pass, err := c.Guard.Bearer(r.Header.Get("Authorization"))
	if err != nil {
		return err
	}
	return pass.Allow(&api.StatusRequest{})
}
