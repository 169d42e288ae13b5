// Package codec encodes the protocol's plain structs, for the wire and the disk
// alike, as CBOR. Fields carry numeric keys, so one can be added without a new
// format version.
package codec

import (
	"bytes"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/harborline/tideline/internal/pages"
)

// The decoder must accept whatever Append can write, or a node could save a
// checkpoint or a map that it can never read. So the library's limits on lists and
// maps are lifted, and a string may hold any bytes, as it may in Go. The size of
// the input still bounds how many elements it can have.
var decoder = must(cbor.DecOptions{
	MaxArrayElements: math.MaxInt32,
	MaxMapPairs:      math.MaxInt32,
	UTF8:             cbor.UTF8DecodeInvalid,
}.DecMode())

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

// A Blob is bytes that may run to many megabytes. It is encoded as any others are.
type Blob []byte

// UnmarshalBinary is how Decode fills a Blob, without stopping the process (see package pages).
func (b *Blob) UnmarshalBinary(data []byte) error {
	*b = pages.Clone(data)
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
