package api

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxRequestFields bounds the fields of a request, counting each element of a list and
// those of nested messages. It has room for a registration of MaxInstanceBytes that is
// nothing but tiny items of metadata.
const MaxRequestFields = 1 << 15

// ErrTooManyFields is the error of CheckFields for a message that is well formed so far.
var ErrTooManyFields = errors.New("the request has too many fields")

// CheckFields fails if encoded, as a message of m's type, has more than limit fields.
// Two bytes on the wire can decode to a struct of a hundred, so a message's size alone
// doesn't bound the time and memory that decoding takes. Counting allocates nothing.
func CheckFields(encoded []byte, m proto.Message, limit int) error {
	if len(encoded) <= limit {
		return nil // No field is shorter than a byte.
	}
	left := limit
	if err := countFields(encoded, m.ProtoReflect().Descriptor(), &left); err != nil {
		return err
	}
	if left < 0 {
		return fmt.Errorf("%w: the limit is %d, counting each element of a list", ErrTooManyFields, limit)
	}
	return nil
}

// countFields subtracts b's fields from left, and stops once that is negative.
func countFields(b []byte, message protoreflect.MessageDescriptor, left *int) error {
	for len(b) > 0 && *left >= 0 {
		number, kind, tagSize := protowire.ConsumeTag(b)
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		if kind == protowire.StartGroupType {
			return errors.New("the request has a group, which no message here uses")
		}
		b = b[tagSize:]
		size := protowire.ConsumeFieldValue(number, kind, b)
		if size < 0 {
			return protowire.ParseError(size)
		}
		*left--
		field := message.Fields().ByNumber(number)
		if field != nil && kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(b)
			if field.IsPacked() {
				*left -= len(value)
			} else if nested := field.Message(); nested != nil {
				if err := countFields(value, nested, left); err != nil {
					return err
				}
			}
		}
		b = b[size:]
	}
	return nil
}

// HeldBytes returns what a request of so many encoded bytes counts for in a queue. That is its size,
// unless its elements are so short that their places in lists and maps take more.
func HeldBytes(r *Request, size int) int {
	const eventBytes, itemBytes, prefixBytes = 24, 64, 16
	w, t := r.GetWrite(), r.GetTokens().GetCreate()
	items := len(w.GetRegister().GetMeta()) + len(w.GetUpdate().GetMeta()) + len(w.GetDeregister().GetMeta())
	prefixes := len(t.GetRead()) + len(t.GetWrite()) + len(t.GetAdmin())
	return max(size, eventBytes*len(w.GetEvents())+itemBytes*items+prefixBytes*prefixes)
}

// RequestID returns the id of an encoded Request without decoding the rest, or 0 unless
// the id comes first, which is where protobuf's encoders put it.
func RequestID(encoded []byte) uint64 {
	number, kind, size := protowire.ConsumeTag(encoded)
	if number != 1 || kind != protowire.VarintType {
		return 0
	}
	id, _ := protowire.ConsumeVarint(encoded[size:])
	return id
}
