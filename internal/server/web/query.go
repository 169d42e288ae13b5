package web

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/input"
)

// queries has the request of each route that takes its fields from the query.
var queries = map[string]proto.Message{
	"/v1/read":        new(api.ReadRequest),
	"/v1/read-last":   new(api.ReadLastRequest),
	"/v1/watch":       new(api.WatchRequest),
	"/v1/discover":    new(api.DiscoverRequest),
	"/v1/prometheus":  new(api.DiscoverRequest),
	"/v1/load-cursor": new(api.LoadCursorRequest),
	"/v1/fences":      new(api.ListFencesRequest),
	"/v1/mark":        new(api.MarkRequest),
	"/v1/status":      new(api.StatusRequest),
}

// withStrictQuery refuses a query, or the body of a GET, with anything that its route would ignore.
// With a misspelt cursor, a watch would otherwise start now, and skip events in silence.
func withStrictQuery(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkQuery(r); err != nil {
			badRequest(err.Error()).write(w)
			return
		}
		dropStar(r.URL)
		keepPluses(r.URL)
		next.ServeHTTP(w, r)
	})
}

// dropStar lets a prefix end in a star, as on the command line. It would otherwise match nothing, in silence.
func dropStar(u *url.URL) {
	query := u.Query()
	for _, given := range [][]string{query["prefix"], query["streams"]} {
		if len(given) != 1 {
			continue
		}
		if prefix, err := input.Prefix(given[0]); err == nil && strings.HasSuffix(given[0], "*") {
			given[0] = prefix
			u.RawQuery = query.Encode()
		}
	}
}

// keepPluses lets a mark be pasted into a query unescaped. A space is no part of base64, so it was a plus.
func keepPluses(u *url.URL) {
	query := u.Query()
	if given := query["mark"]; len(given) == 1 {
		given[0] = strings.ReplaceAll(given[0], " ", "+")
		u.RawQuery = query.Encode()
	}
}

func checkQuery(r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("the query is malformed: %w", err)
	}
	request := queries[r.URL.Path]
	if isRawAppend(r) {
		request = new(api.AppendRequest)
	}
	if request == nil && r.Method != http.MethodPost {
		return nil // It has no route, and is told so.
	}
	if request != nil && r.Method != http.MethodPost {
		body, err := io.ReadAll(r.Body) // It has been read once, within its limit.
		if body = bytes.TrimSpace(body); err != nil || len(body) > 0 && string(body) != "{}" {
			return errors.New("this route takes its fields in the query, not in a body")
		}
	}
	for key, values := range query {
		if !utf8.ValidString(key + "=" + strings.Join(values, "&")) {
			return fmt.Errorf("the query's field %.64q is not UTF-8", key)
		}
		if request == nil || !hasField(request.ProtoReflect().Descriptor(), key) {
			return fmt.Errorf("this route takes no field %.64q in its query", key)
		}
	}
	return nil
}

// hasField takes a field's name, in either spelling, a map's name and a key in brackets, or a path like fence.lock.
func hasField(message protoreflect.MessageDescriptor, key string) bool {
	name, mapKey, bracketed := strings.Cut(key, "[")
	if strings.ContainsAny(mapKey, "[\n") {
		return false // The routes' parser would take it for an unknown field, and ignore it.
	}
	name, _, nested := strings.Cut(name, ".")
	fields := message.Fields()
	field := fields.ByTextName(name)
	if field == nil {
		field = fields.ByJSONName(name)
	}
	if nested {
		return field != nil && field.Message() != nil && field.Cardinality() != protoreflect.Repeated && hasField(field.Message(), key[len(name)+1:])
	}
	return field != nil && field.IsMap() == bracketed && bracketed == strings.HasSuffix(key, "]")
}
