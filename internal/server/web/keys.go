package web

import (
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const keyHeader = "Idempotency-Key"

// fillKey puts the Idempotency-Key header into a request that has a field for it. It refuses an
// empty header, which is usually an unset variable: its sender believes that retries are safe.
func fillKey(message proto.Message, values []string) error {
	if len(values) == 0 {
		return nil
	}
	m := message.ProtoReflect()
	field := m.Descriptor().Fields().ByName("idempotency_key")
	if field == nil {
		return nil
	}
	for _, key := range values {
		if key == "" || !utf8.ValidString(key) {
			return status.Error(codes.InvalidArgument, "the "+keyHeader+" header must be UTF-8, and not empty")
		}
		if m.Has(field) && m.Get(field).String() != key {
			return status.Error(codes.InvalidArgument, "the request has two different idempotency keys")
		}
		m.Set(field, protoreflect.ValueOfString(key))
	}
	return nil
}
