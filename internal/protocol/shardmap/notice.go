package shardmap

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/harborline/tideline/internal/protocol/codec"
)

// A Notice says that a history is running. It has as much of that history's map as a node of another
// needs to tell whether it must stop, and no secret, since clients carry it: see server/notices.go.
type Notice struct {
	Cluster uint64 `cbor:"1,keyasint"`
	// Histories are the map's, without Left.
	Histories []History `cbor:"2,keyasint,omitempty"`
	// Members has a digest of each member's id and address, which keeps a large cluster's notice small.
	// A false match only spares a node until it gets the map itself.
	Members []uint32 `cbor:"3,keyasint"`
	// From is the address of the node that made it.
	From string `cbor:"4,keyasint"`
}

// Notice returns the notice that the member at an address gives of the map's history.
func (m *Map) Notice(from string) Notice {
	n := Notice{Cluster: m.Cluster, Histories: slices.Clone(m.Histories), From: from}
	for i := range n.Histories {
		n.Histories[i].Left = nil
	}
	for _, member := range m.Members {
		n.Members = append(n.Members, memberDigest(member.ID, member.Addr))
	}
	return n
}

// Encode returns what DecodeNotice reads.
func (n Notice) Encode() []byte { return codec.Append(nil, n) }

// DecodeNotice undoes Encode.
func DecodeNotice(encoded []byte) (n Notice, err error) {
	err = codec.Decode(encoded, &n)
	return n, err
}

// Lineage returns a map that is good only for History, ChildOf and Supersedes.
func (n Notice) Lineage() *Map { return &Map{Cluster: n.Cluster, Histories: n.Histories} }

// HasMember reports whether the history has a node at this address.
func (n Notice) HasMember(id NodeID, addr string) bool {
	return slices.Contains(n.Members, memberDigest(id, addr))
}

func memberDigest(id NodeID, addr string) uint32 {
	return crc32.ChecksumIEEE(binary.LittleEndian.AppendUint64([]byte(addr), uint64(id)))
}
