package web

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborline/tideline/internal/input"
)

// fromQuery fills a message from the query.
func (r *request) fromQuery(message proto.Message) error {
	if err := checkQuery(r.query, message); err != nil {
		return err
	}
	dropStar(r.query)
	keepPluses(r.query)
	return runtime.PopulateQueryParameters(message, r.query, noFilter)
}

var noFilter = utilities.NewDoubleArray(nil)

// dropStar lets a prefix end in a star, as on the command line. It would otherwise match nothing, in silence.
func dropStar(query url.Values) {
	for _, given := range [][]string{query["prefix"], query["streams"], query["values"]} {
		if len(given) != 1 {
			continue
		}
		if prefix, err := input.Prefix(given[0]); err == nil && strings.HasSuffix(given[0], "*") {
			given[0] = prefix
		}
	}
}

// keepPluses lets a mark or a time be pasted into a query unescaped. A space is no part of base64, and
// never stands before a time's zone, so it was a plus.
func keepPluses(query url.Values) {
	if given := query["mark"]; len(given) == 1 {
		given[0] = strings.ReplaceAll(given[0], " ", "+")
	}
	for _, given := range [][]string{query["since"], query["until"]} {
		if len(given) == 1 {
			given[0] = spaceBeforeZone.ReplaceAllString(given[0], "$1+$2")
		}
	}
}

var spaceBeforeZone = regexp.MustCompile(`(:[\d.]+) (\d\d:\d\d)$`)

// checkQuery refuses a query with anything that its route would ignore. With a misspelt cursor, a watch
// would otherwise start now, and skip events in silence. request is nil if the route takes no query.
func checkQuery(query url.Values, request proto.Message) error {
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
