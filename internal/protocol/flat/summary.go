package flat

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
)

// A Summary has the fields of an api.Response that a relay goes by.
type Summary struct {
	ID, StalenessUs  uint64
	Code             api.Code
	More, HasEntries bool
}

const stalenessField = 10

// Summarize reads an encoded Response, up to any malformed field. The numbers are those of session.proto.
func Summarize(encoded []byte) (s Summary) {
	for len(encoded) > 0 {
		field, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			break
		}
		value, size := uint64(0), 0
		if encoded = encoded[tagBytes:]; kind == protowire.VarintType {
			value, size = protowire.ConsumeVarint(encoded)
		} else {
			size = protowire.ConsumeFieldValue(field, kind, encoded)
		}
		if size < 0 {
			break
		}
		switch encoded = encoded[size:]; field {
		case 1:
			s.ID = value
		case 2:
			s.Code = api.Code(value)
		case 9:
			s.HasEntries = true
		case stalenessField:
			s.StalenessUs = value
		case 140:
			s.More = value != 0
		}
	}
	return s
}

// SetStaleness changes that of an encoded Response, by appending the field: a decoder takes the last.
func SetStaleness(encoded []byte, stalenessUs uint64) []byte {
	return appendVarint(encoded, stalenessField, stalenessUs)
}
