package access

import "context"

// A Room is what the caller of a node's gateway has left for the answers to one call.
// Its methods never block.
type Room interface {
	// Take takes so many bytes, or nothing. The answer must then be dropped.
	Take(bytes int) bool
	Give(bytes int)
}

type roomKey struct{}

// WithRoom has a client charge room for the answers to the reads and watches that it
// starts under the context. A watch gives back what it has passed on, and a read nothing.
func WithRoom(ctx context.Context, room Room) context.Context {
	return context.WithValue(ctx, roomKey{}, room)
}

// RoomOf returns what WithRoom was given, or nil.
func RoomOf(ctx context.Context) Room {
	room, _ := ctx.Value(roomKey{}).(Room)
	return room
}

type meterKey struct{}

// WithMeter has a group's member that joins under the context report each change in the bytes of the events
// that it holds, which it can't drop. The calls come one at a time, and must not block.
func WithMeter(ctx context.Context, meter func(change int)) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

// MeterOf returns what WithMeter was given, or nil.
func MeterOf(ctx context.Context) func(change int) {
	meter, _ := ctx.Value(meterKey{}).(func(int))
	return meter
}
