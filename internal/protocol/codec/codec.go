// Package codec encodes the protocol's plain structs, for the wire and the disk
// alike, as CBOR. Fields carry numeric keys, so one can be added without a new
// format version.
package codec

import (
	"bytes"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var decoder = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode())

// Append encodes v after dst. It panics on a type that CBOR can't hold.
func Append(dst []byte, v any) []byte {
	buf := bytes.NewBuffer(dst)
	if err := cbor.MarshalToBuffer(v, buf); err != nil {
		panic(err)
	}
	return buf.Bytes()
}

// Decode fills v from b.
func Decode(b []byte, v any) error { return decoder.Unmarshal(b, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
