package record

import "github.com/harborline/tideline/internal/reuse"

// EncodeOver returns the record without copying its data, if that is the end of buffer and the
// rest has room for all else. It overwrites that room. Otherwise it returns nil.
func (p *Parts) EncodeOver(buffer []byte) Record {
	const otherBytes = 64 // This is the most that a record has beside its name, fields and data.
	var scratch [3 * otherBytes]byte
	room := len(buffer) - len(p.Data)
	if len(p.Data) == 0 || room <= 0 || &buffer[room] != &p.Data[0] || len(p.Name)+len(p.Fields) > len(scratch)-otherBytes {
		return nil
	}
	slab, data := reuse.SlabOf(scratch[:]), p.Data
	p.Data = nil
	head := p.EncodeIn(&slab)
	if p.Data = data; len(head) > room {
		return nil
	}
	r := buffer[room-len(head) : len(buffer) : len(buffer)]
	copy(r, head)
	return r
}
