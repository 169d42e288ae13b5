package api

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// Limits on the headers of one event. MaxHeaderBytes covers their names and values.
const (
	MaxHeaders     = 64
	MaxHeaderBytes = 4 << 10
)

// TimeLayout is RFC 3339 to the millisecond, which is all that an event's time has.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// EncodeHeaders returns headers as Write and Entry carry them, and the log keeps them.
func EncodeHeaders(headers map[string]string) (encoded []byte) {
	if len(headers) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		encoded = protowire.AppendString(protowire.AppendString(encoded, name), headers[name])
	}
	return encoded
}

// DecodeHeaders returns a copy of what passed CheckHeaders, or nil if there are none.
func DecodeHeaders(encoded []byte) (headers map[string]string) {
	for name, value, rest, ok := cutHeader(encoded); ok; name, value, rest, ok = cutHeader(rest) {
		if headers == nil {
			headers = map[string]string{}
		}
		headers[string(name)] = string(value)
	}
	return headers
}

// CheckHeaders explains what is wrong with encoded headers.
func CheckHeaders(encoded []byte) error {
	var last []byte
	for count, size := 1, 0; len(encoded) > 0; count++ {
		name, value, rest, ok := cutHeader(encoded)
		switch size += len(name) + len(value); {
		case !ok || count > 1 && bytes.Compare(last, name) >= 0:
			return errors.New("the headers are malformed, or not in order of name")
		case count > MaxHeaders || size > MaxHeaderBytes:
			return fmt.Errorf("an event may have %d headers, with %d bytes of names and values in all: move the rest into its payload", MaxHeaders, MaxHeaderBytes)
		case !utf8.Valid(value):
			return fmt.Errorf("the value of header %q is not UTF-8", name)
		}
		if err := checkHeaderName(string(name)); err != nil {
			return err
		}
		last, encoded = name, rest
	}
	return nil
}

func checkHeaderName(name string) error {
	if strings.Contains(name, "=") {
		return fmt.Errorf("header name %q: use no =, which ends a name on the command line", name)
	}
	return CheckName("header", name)
}

func cutHeader(b []byte) (name, value, rest []byte, ok bool) {
	name, n := protowire.ConsumeBytes(b)
	if n < 0 {
		return nil, nil, nil, false
	}
	value, m := protowire.ConsumeBytes(b[n:])
	if m < 0 {
		return nil, nil, nil, false
	}
	return name, value, b[n+m:], true
}

// WithHeader returns a copy of encoded headers with one more, whose name they must not have.
func WithHeader(encoded []byte, name, value string) []byte {
	later := encoded
	for {
		other, _, rest, ok := cutHeader(later)
		if !ok || string(other) > name {
			break
		}
		later = rest
	}
	with := make([]byte, 0, len(encoded)+len(name)+len(value)+4)
	with = append(with, encoded[:len(encoded)-len(later)]...)
	with = protowire.AppendString(protowire.AppendString(with, name), value)
	return append(with, later...)
}
