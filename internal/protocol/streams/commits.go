package streams

import (
	"encoding/binary"

	"github.com/harborline/tideline/internal/protocol/machine"
	"github.com/harborline/tideline/internal/protocol/record"
)

// One disk can't tell which records after its checkpoint were committed, and a trim or a deletion that is in doubt
// removes nothing. So a writer that has committed one says so in a note, ahead of any write that follows the acknowledgement.

// CommitNotes owns those records, whose data is an offset, as a uvarint. No machine applies them.
var CommitNotes = &machine.Definition{Name: "commit"}

// CommittedBelow returns the offset in such a note, or 0 for any other record.
func CommittedBelow(e record.Entry) record.Offset {
	if !e.Record.IsCommandOf(CommitNotes.Name) {
		return 0
	}
	offset, _ := binary.Uvarint(e.Record.Data())
	return record.Offset(offset)
}
