package record

// EncodeOver returns the record without copying its data, if that is the end of buffer and the rest has room
// for all else. It overwrites that room, so no other part may point into it. Otherwise it returns nil.
func (p *Parts) EncodeOver(buffer []byte) Record {
	room, head := len(buffer)-len(p.Data), p.headBytes()
	if len(p.Data) == 0 || room < head || &buffer[room] != &p.Data[0] {
		return nil
	}
	r := buffer[room-head : len(buffer) : len(buffer)]
	if len(p.appendHead(r[:0:head])) != head {
		panic("record: headBytes and appendHead disagree")
	}
	return r
}
