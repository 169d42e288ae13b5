package api

import (
	"encoding/binary"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// Decoding routes must be quick, because in a failover every client gets them at once, while appends wait.

// shardsField is that of Routes. usualReplicas is how many a Route has room for before it allocates.
const shardsField, usualReplicas = 6, 3

// spareRoutes has empty Routes, with empty shards beyond the ends of their lists.
var spareRoutes = sync.Pool{New: func() any { return new(Routes) }}

func (r *Routes) recycle() {
	for _, route := range r.Shards {
		*route = Route{Replicas: route.Replicas[:0]}
	}
	*r = Routes{Shards: r.Shards[:0]}
	spareRoutes.Put(r)
}

func (r *Routes) decode(b []byte) error {
	var indexes []uint32
	return decodeAround(b, r, shardsField, shardsField, func(number protowire.Number, field, rest []byte) error {
		route := nextItem(&r.Shards, number, rest)
		if cap(route.Replicas) == 0 {
			if len(indexes) == 0 {
				indexes = make([]uint32, usualReplicas*(cap(r.Shards)-len(r.Shards)+1))
			}
			route.Replicas, indexes = indexes[:0:usualReplicas], indexes[usualReplicas:]
		}
		if route.decodeUsual(field) {
			return nil
		}
		route.Reset()
		return route.UnmarshalVTUnsafe(field)
	})
}

// decodeUsual fills an empty Route, unless b has a field that it doesn't know, or a replica whose index takes two bytes.
func (r *Route) decodeUsual(b []byte) bool {
	const varint, bytes = byte(protowire.VarintType), byte(protowire.BytesType)
	for len(b) > 0 {
		tag := b[0]
		value, size := binary.Uvarint(b[1:])
		if size <= 0 {
			return false
		}
		b = b[1+size:]
		switch tag {
		case 1<<3 | varint:
			r.Shard = uint32(value)
		case 2<<3 | varint:
			r.Epoch = value
		case 3<<3 | bytes:
			if value > uint64(len(b)) {
				return false
			}
			for _, index := range b[:value] {
				if index >= 0x80 {
					return false
				}
				r.Replicas = append(r.Replicas, uint32(index))
			}
			b = b[value:]
		case 4<<3 | varint:
			r.Start = value
		case 5<<3 | varint:
			r.Successor = uint32(value)
		default:
			return false
		}
	}
	return true
}
