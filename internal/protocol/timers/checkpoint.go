package timers

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/harborline/tideline/internal/pages"
)

// The section of a checkpoint is empty if there are no timers. Otherwise it is sectionFormat,
// and then each entry after its length as a uvarint, in order.
const sectionFormat = 1

var errMalformed = errors.New("its timers are malformed")

// Capture implements machine.Machine.
func (m *Machine) Capture() (encode func() []byte) {
	if m.Len() == 0 {
		return func() []byte { return nil }
	}
	const lengthBytes = 3
	entries, size := m.byName.snapshot(), 1+m.bytes+lengthBytes*m.Len()
	return func() []byte {
		section := append(pages.Grow(nil, size), sectionFormat)
		for _, page := range entries { // Pages have the section's layout.
			section = append(section, page...)
		}
		return section
	}
}

// Decode implements machine.Machine.
func (m *Machine) Decode(section []byte) (restore func(), err error) {
	decoded, err := decodeTable(section)
	return func() {
		m.table = decoded
		m.due = dueTimers{}
	}, err
}

func decodeTable(section []byte) (decoded table, _ error) {
	if len(section) == 0 {
		return table{}, nil
	}
	if section[0] != sectionFormat {
		return table{}, fmt.Errorf("its timers have format %d, and this release reads %d", section[0], sectionFormat)
	}
	for rest, last := section[1:], ""; len(rest) > 0; {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)-size) {
			return table{}, errMalformed
		}
		end := size + int(length)
		e := entry(rest[size:end])
		if t, ok := e.parse(); !ok || t.AtMs <= 0 || t.AtMs >= 1<<(8*timeBytes) || e.key() <= last {
			return table{}, errMalformed
		}
		decoded.add(e)
		rest = rest[end:]
		last = e.key()
	}
	return decoded, nil
}
