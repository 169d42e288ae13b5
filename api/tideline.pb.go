// Tideline's public API: an event log, and a service registry with leases.
//
// Every node serves this on its one port, and takes any request: it finds the
// shard's writer, and retries through a failover without writing anything twice.
// Generate a client from this file alone, or try it with grpcurl:
//
//   grpcurl -plaintext -d '{"stream": "orders", "events": ["aGk="]}' \
//     127.0.0.1:7400 tideline.v1.Tideline/Append
//
// A cluster that uses TLS wants the metadata "authorization: Bearer TOKEN".
//
// NAMES of streams, services, instances and saved cursors are 1 to 255 bytes of
// UTF-8, without spaces or control characters. Nothing needs creating first.
//
// A CURSOR is an opaque string that marks a place in the log. It works on every
// node, through any failover, and only in the cluster that issued it.
//
// ERRORS. After these codes, a write was refused and will never take effect:
//
//   INVALID_ARGUMENT     a bad name, size, TTL or cursor
//   FAILED_PRECONDITION  the write's condition, revision or fence does not hold
//   OUT_OF_RANGE         the cluster has forgotten the event that if_last names
//   NOT_FOUND            the registration has expired or was deregistered, or the timer is not pending
//   ALREADY_EXISTS       a newer registration holds the instance's name
//   RESOURCE_EXHAUSTED   a disk or a shard's registry is full, or the caller or a namespace is over a limit
//   UNAUTHENTICATED      the token is missing, wrong or revoked
//   PERMISSION_DENIED    the token lacks the right
//   ABORTED              the cluster could not take it in time: safe to repeat
//
// After any other code, DEADLINE_EXCEEDED and UNAVAILABLE among them, the outcome
// is unknown: the write takes effect at most once, perhaps later. Calling again
// is a new write, unless it has the same idempotency key, or producer and sequence.
//
// REVISIONS. A call that you gave up may still arrive, after your next one. So a write that
// would replace or delete something must say what: a revision, an incarnation, if_last or seen.
// If it says nothing, or names what is no longer there, the code is FAILED_PRECONDITION, and
// the status's details have a Conflict, which says what is. Call again with that if you still
// want to. A write that takes a free name needs none of this.
//
// FORCE. With force, a write needs to name nothing, and applies to whatever is there when it
// arrives. So if you give it up, it can undo your later writes. Any condition still holds.
//
// SEEN. A call with the field seen changes nothing that was written after you learned that number, so it is
// harmless however late it arrives. Begin with 0. If the name may have been written since, the code is
// FAILED_PRECONDITION, and the Conflict has a newer seen: call again with that at once, and with a new idempotency
// key if you use one. It is a place in the name's shard, so it is good for no other name. It goes with any other
// condition, and is what tells one absence of a key from the next, since the revision of both is 0.
//
// FENCES. The holder of a lock can be paused, and write after the next holder has. So give
// Append or SaveCursor the lock's fencing token, which is the registration's incarnation.
// The stream or the cursor keeps the latest token of each lock, and refuses an earlier one
// with FAILED_PRECONDITION and a Conflict. A write without a fence is not checked.
//
// IDEMPOTENCY KEYS. Give an append or a registration a key of up to 255 bytes, such
// as a UUID, and repeat the call with the same key, on any node, until it has an
// answer. The write takes effect once, and every call gets the first answer, also if
// that was a refusal. The same key with another request is INVALID_ARGUMENT. A key
// belongs to your token and to the stream or service, and is kept for at least two
// minutes, through any failover, so repeat for no longer. A call with a bare key that
// reaches a node after that is a new write, even if you sent it in time. To rule that out,
// get a Mark before the first call, and send that same mark with every call. A call that is
// too late then stores nothing, and fails with UNKNOWN.
// Keys are for single calls: a shard holds about 5,800 a second of one token's, and
// beyond that appends wait for room. A pipeline should name a producer instead.
//
// The repeat of a stored registration is a renewal of it. NOT_FOUND or ALREADY_EXISTS
// then says that the first call took effect, and that its lease has since ended.
//
// A call with a key is never ABORTED, and has at most 30 seconds, whatever its deadline.
// A shard that has no room for the key, or for the registration, may answer UNAVAILABLE.
// RESOURCE_EXHAUSTED, UNAUTHENTICATED and PERMISSION_DENIED can come before the key is
// looked at, so they say nothing about your other calls with that key.
//
// Reads are always safe to repeat, and have two codes for missing events:
//
//   OUT_OF_RANGE  retention has removed events after the cursor
//   DATA_LOSS     every copy of some events after the cursor is gone, or a loss has left the answer in doubt
//
// With both, the trailer "tideline-resume" is the next cursor that can be read.
//
// PIPELINES. AppendPipeline and RenewPipeline carry many requests on one call. Send
// without waiting, and keep reading. Each request gets one Outcome, in any order. If
// the call ends first, with whatever code, that request's outcome is unknown. The node
// stops reading while 4,096 requests or 16 MiB have no outcome. A message that is too
// large, or has a name that the token may not write, is not served: the call ends
// once the earlier requests have their outcomes. So it does when you close your side.
//
// PRODUCERS make a pipeline's appends safe to send again, on a new call to any node and
// at any rate. Each is stored at most once, and in order within its stream, and a
// resent one gets its first position. A producer has one call at a time:
//
//   1. Name it at random, as with a UUID, and anew after a restart: under a name that has
//      been used, new appends fail until they pass its old sequences. It is private to your
//      token, so resend with that token.
//   2. Wait for the node's first mark, and keep the newest that any node has sent.
//   3. Give each append the next sequence, from 1, and note the mark that you hold.
//   4. Send each append with its own mark, every time. With another it counts as another
//      append, and could be stored twice. Say in each message which is the oldest append without an outcome.
//   5. When you leave a call, read no more from it. Begin the next with the appends that
//      have no outcome, unchanged and in order, in messages that say resent.
//
// An outcome settles its sequence, for every call that carried it. To try again after a
// refusal, take a new sequence. So give timeout_ms all the time that you can wait.
// A resent append's outcome is unknown, rather than wrong, if the shard can no longer
// tell: when you have gone 4,096 sequences beyond it, when the shard has forgotten it
// for want of room (docs/limits.md), or when an earlier call failed it and went on.
// So hold new appends back while you are some thousands above your floor.
//
// THE PULSE. On a pipeline the node sends a message at once, and then at least every
// 100 ms. After 400 ms without one, or one with cut_off and without still_serves, cancel all your calls to that
// node, and send what has no outcome to another, in order: see PRODUCERS. If you have
// tried every node in vain, allow twice the silence, up to 1.6 s. Take a renewal that has
// failed, or waited a sixth of its TTL, to another node, however well yours looks. A node
// that has sent nothing for 5 s, as when it was frozen or you didn't read, ends the call.
// To move sooner, keep a call of Standby at another node, and go there when it says take_over.
// If you may read more slowly than the pulse comes, outcomes would wait behind it. So give your
// pipeline the metadata "tideline-quiet": it then leaves out the messages that say nothing new.
// Take the pulse from an idle pipeline on the same connection, and ignore that one's cut_off.
//
// ONE CLUSTER. A new cluster may come to have the old one's addresses, and must stay empty until
// its restore. So keep the first cluster that a pipeline names, and send it with every call, as the
// metadata "tideline-cluster". A node that is not in that cluster then answers UNAVAILABLE.
//
// ONE HISTORY. Nodes that a recovery or a move left behind may still serve, and what they acknowledge is lost.
// A successful answer has the header "tideline-history" if its history is later than the one that the call named.
// Keep the greatest value, compared as text, and send it with every call under the same name. A node that is
// neither in that history nor in a later one then answers UNAVAILABLE. A pipeline ends if its node's history changes.
//
// DEADLINES. A call without one is given 30 seconds, unless it is a stream. That is
// too long for a renewal: give it about a sixth of the TTL, then try another node.
// A call to a shard that has been silent for half a second may fail early, with
// UNAVAILABLE or ABORTED, so that waiting calls leave room for those to other shards.
// A renewal is still sent, but may be given only half a second.

// Code generated by protoc-gen-go. DO NOT EDIT.
// versions:
// 	protoc-gen-go v1.36.12-devel
// 	protoc        (unknown)
// source: api/tideline.proto

package api

import (
	protoreflect "google.golang.org/protobuf/reflect/protoreflect"
	protoimpl "google.golang.org/protobuf/runtime/protoimpl"
	reflect "reflect"
	sync "sync"
	unsafe "unsafe"
)

const (
	// Verify that this generated code is sufficiently up-to-date.
	_ = protoimpl.EnforceVersion(20 - protoimpl.MinVersion)
	// Verify that runtime/protoimpl is sufficiently up-to-date.
	_ = protoimpl.EnforceVersion(protoimpl.MaxVersion - 20)
)

// WhenFull says what happens to a namespace that has reached its quota.
type WhenFull int32

const (
	// As REFUSE. In a SetNamespaceRequest, it changes nothing.
	WhenFull_WHEN_FULL_UNSET WhenFull = 0
	// Its appends fail with RESOURCE_EXHAUSTED.
	WhenFull_REFUSE WhenFull = 1
	// Its oldest events are dropped before their time.
	WhenFull_TRIM WhenFull = 2
)

// Enum value maps for WhenFull.
var (
	WhenFull_name = map[int32]string{
		0: "WHEN_FULL_UNSET",
		1: "REFUSE",
		2: "TRIM",
	}
	WhenFull_value = map[string]int32{
		"WHEN_FULL_UNSET": 0,
		"REFUSE":          1,
		"TRIM":            2,
	}
)

func (x WhenFull) Enum() *WhenFull {
	p := new(WhenFull)
	*p = x
	return p
}

func (x WhenFull) String() string {
	return protoimpl.X.EnumStringOf(x.Descriptor(), protoreflect.EnumNumber(x))
}

func (WhenFull) Descriptor() protoreflect.EnumDescriptor {
	return file_api_tideline_proto_enumTypes[0].Descriptor()
}

func (WhenFull) Type() protoreflect.EnumType {
	return &file_api_tideline_proto_enumTypes[0]
}

func (x WhenFull) Number() protoreflect.EnumNumber {
	return protoreflect.EnumNumber(x)
}

// Deprecated: Use WhenFull.Descriptor instead.
func (WhenFull) EnumDescriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{0}
}

type Event_Type int32

const (
	Event_TYPE_UNSPECIFIED Event_Type = 0
	// An event was appended. It has stream and data.
	Event_APPENDED Event_Type = 1
	// These four have registration. UPDATED also says that it became unheard, or is heard again.
	Event_REGISTERED   Event_Type = 2
	Event_UPDATED      Event_Type = 3
	Event_DEREGISTERED Event_Type = 4
	Event_EXPIRED      Event_Type = 5
	// instances are all that match in this shard, the unheard included.
	Event_SNAPSHOT Event_Type = 6
	// Records after your cursor are gone, and the watch goes on from offset. For
	// a service or prefix, instances replace all that you hold of this shard.
	// It also takes the place of the SNAPSHOT of a shard that the watch reaches only after its first event.
	Event_RESYNC Event_Type = 7
	// The watch is alive and has missed nothing. It comes about every 2 seconds
	// while the node hears from any watched shard, and speaks for the stalest.
	Event_PROGRESS Event_Type = 8
	// These have one of values.
	Event_VALUE_PUT     Event_Type = 9
	Event_VALUE_DELETED Event_Type = 10
	// Only with pages: instances or values of the SNAPSHOT or RESYNC that comes next. Keep them aside,
	// and add them to its own. Drop them if the call ends first. It has no cursor.
	Event_PAGE Event_Type = 14
	// Only with waiting: the watch is in line, so keep the call. It comes every 2 s, for up to a minute, while the node
	// hears from a watched shard. It has no cursor, and doesn't mean that the watch's start is fixed.
	Event_WAITING Event_Type = 15
	// The stream was deleted, with all its earlier events. It has stream and time_ms.
	Event_STREAM_DELETED Event_Type = 40
)

// Enum value maps for Event_Type.
var (
	Event_Type_name = map[int32]string{
		0:  "TYPE_UNSPECIFIED",
		1:  "APPENDED",
		2:  "REGISTERED",
		3:  "UPDATED",
		4:  "DEREGISTERED",
		5:  "EXPIRED",
		6:  "SNAPSHOT",
		7:  "RESYNC",
		8:  "PROGRESS",
		9:  "VALUE_PUT",
		10: "VALUE_DELETED",
		14: "PAGE",
		15: "WAITING",
		40: "STREAM_DELETED",
	}
	Event_Type_value = map[string]int32{
		"TYPE_UNSPECIFIED": 0,
		"APPENDED":         1,
		"REGISTERED":       2,
		"UPDATED":          3,
		"DEREGISTERED":     4,
		"EXPIRED":          5,
		"SNAPSHOT":         6,
		"RESYNC":           7,
		"PROGRESS":         8,
		"VALUE_PUT":        9,
		"VALUE_DELETED":    10,
		"PAGE":             14,
		"WAITING":          15,
		"STREAM_DELETED":   40,
	}
)

func (x Event_Type) Enum() *Event_Type {
	p := new(Event_Type)
	*p = x
	return p
}

func (x Event_Type) String() string {
	return protoimpl.X.EnumStringOf(x.Descriptor(), protoreflect.EnumNumber(x))
}

func (Event_Type) Descriptor() protoreflect.EnumDescriptor {
	return file_api_tideline_proto_enumTypes[1].Descriptor()
}

func (Event_Type) Type() protoreflect.EnumType {
	return &file_api_tideline_proto_enumTypes[1]
}

func (x Event_Type) Number() protoreflect.EnumNumber {
	return protoreflect.EnumNumber(x)
}

// Deprecated: Use Event_Type.Descriptor instead.
func (Event_Type) EnumDescriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{31, 0}
}

type PendingStream_State int32

const (
	PendingStream_WAITING PendingStream_State = 0
	PendingStream_RUNNING PendingStream_State = 1
	// Its first event has failed, and is not being handled.
	PendingStream_FAILING PendingStream_State = 2
)

// Enum value maps for PendingStream_State.
var (
	PendingStream_State_name = map[int32]string{
		0: "WAITING",
		1: "RUNNING",
		2: "FAILING",
	}
	PendingStream_State_value = map[string]int32{
		"WAITING": 0,
		"RUNNING": 1,
		"FAILING": 2,
	}
)

func (x PendingStream_State) Enum() *PendingStream_State {
	p := new(PendingStream_State)
	*p = x
	return p
}

func (x PendingStream_State) String() string {
	return protoimpl.X.EnumStringOf(x.Descriptor(), protoreflect.EnumNumber(x))
}

func (PendingStream_State) Descriptor() protoreflect.EnumDescriptor {
	return file_api_tideline_proto_enumTypes[2].Descriptor()
}

func (PendingStream_State) Type() protoreflect.EnumType {
	return &file_api_tideline_proto_enumTypes[2]
}

func (x PendingStream_State) Number() protoreflect.EnumNumber {
	return protoreflect.EnumNumber(x)
}

// Deprecated: Use PendingStream_State.Descriptor instead.
func (PendingStream_State) EnumDescriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{70, 0}
}

type AppendRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// 1 to 1000 payloads, of 4 MiB in all and, by default, 1 MiB each.
	Events [][]byte `protobuf:"bytes,2,rep,name=events,proto3" json:"events,omitempty"`
	// Append only if this is the cursor of the stream's last event or, when set to "", if
	// the stream is new or deleted. The cluster remembers that cursor for 30 days after the
	// event's retention. Then the stream counts as new, and the cursor gets OUT_OF_RANGE.
	IfLast *string `protobuf:"bytes,3,opt,name=if_last,json=ifLast,proto3,oneof" json:"if_last,omitempty"`
	// Makes the call safe to repeat, on any node. See IDEMPOTENCY KEYS above.
	IdempotencyKey string `protobuf:"bytes,70,opt,name=idempotency_key,json=idempotencyKey,proto3" json:"idempotency_key,omitempty"`
	// In place of a key, on a pipeline that names a producer. It must rise through the call.
	Sequence uint64 `protobuf:"varint,80,opt,name=sequence,proto3" json:"sequence,omitempty"`
	// With a key: what Mark returned before its first call. On a pipeline the default is the message's.
	Mark []byte `protobuf:"bytes,20,opt,name=mark,proto3" json:"mark,omitempty"`
	// See FENCES above.
	Fence *FencingToken `protobuf:"bytes,21,opt,name=fence,proto3" json:"fence,omitempty"`
	// Stored with each of the events: up to 64, of 4 KiB in all, which count towards the 4 MiB for each
	// event. A name has no spaces, control characters or "=". The cluster must be at version 2.
	Headers       map[string]string `protobuf:"bytes,30,rep,name=headers,proto3" json:"headers,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *AppendRequest) Reset() {
	*x = AppendRequest{}
	mi := &file_api_tideline_proto_msgTypes[0]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *AppendRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*AppendRequest) ProtoMessage() {}

func (x *AppendRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[0]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use AppendRequest.ProtoReflect.Descriptor instead.
func (*AppendRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{0}
}

func (x *AppendRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *AppendRequest) GetEvents() [][]byte {
	if x != nil {
		return x.Events
	}
	return nil
}

func (x *AppendRequest) GetIfLast() string {
	if x != nil && x.IfLast != nil {
		return *x.IfLast
	}
	return ""
}

func (x *AppendRequest) GetIdempotencyKey() string {
	if x != nil {
		return x.IdempotencyKey
	}
	return ""
}

func (x *AppendRequest) GetSequence() uint64 {
	if x != nil {
		return x.Sequence
	}
	return 0
}

func (x *AppendRequest) GetMark() []byte {
	if x != nil {
		return x.Mark
	}
	return nil
}

func (x *AppendRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *AppendRequest) GetHeaders() map[string]string {
	if x != nil {
		return x.Headers
	}
	return nil
}

type FencingToken struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Any name that all of the lock's holders use, such as "locks/job".
	Lock string `protobuf:"bytes,1,opt,name=lock,proto3" json:"lock,omitempty"`
	// The holder's incarnation. It is never 0.
	Token         uint64 `protobuf:"varint,2,opt,name=token,proto3" json:"token,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *FencingToken) Reset() {
	*x = FencingToken{}
	mi := &file_api_tideline_proto_msgTypes[1]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *FencingToken) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*FencingToken) ProtoMessage() {}

func (x *FencingToken) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[1]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use FencingToken.ProtoReflect.Descriptor instead.
func (*FencingToken) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{1}
}

func (x *FencingToken) GetLock() string {
	if x != nil {
		return x.Lock
	}
	return ""
}

func (x *FencingToken) GetToken() uint64 {
	if x != nil {
		return x.Token
	}
	return 0
}

// A Conflict is what a refused write found. The values are left out unless the token may read them.
type Conflict struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Of the instance or the saved cursor, or 0 if that is absent.
	Revision uint64 `protobuf:"varint,1,opt,name=revision,proto3" json:"revision,omitempty"`
	// The instance's live incarnation.
	Incarnation uint64 `protobuf:"varint,2,opt,name=incarnation,proto3" json:"incarnation,omitempty"`
	// Over gRPC, only if it has at most 4 KiB.
	Registration *Registration `protobuf:"bytes,3,opt,name=registration,proto3" json:"registration,omitempty"`
	// The saved cursor or the value, if it is text of at most 4 KiB.
	Cursor string `protobuf:"bytes,4,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// Set alone, if the write was fenced: the latest token of its lock.
	FencingToken uint64 `protobuf:"varint,5,opt,name=fencing_token,json=fencingToken,proto3" json:"fencing_token,omitempty"`
	// What to give as seen, if you still want the write. See SEEN above.
	Seen          uint64 `protobuf:"varint,6,opt,name=seen,proto3" json:"seen,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Conflict) Reset() {
	*x = Conflict{}
	mi := &file_api_tideline_proto_msgTypes[2]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Conflict) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Conflict) ProtoMessage() {}

func (x *Conflict) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[2]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Conflict.ProtoReflect.Descriptor instead.
func (*Conflict) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{2}
}

func (x *Conflict) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

func (x *Conflict) GetIncarnation() uint64 {
	if x != nil {
		return x.Incarnation
	}
	return 0
}

func (x *Conflict) GetRegistration() *Registration {
	if x != nil {
		return x.Registration
	}
	return nil
}

func (x *Conflict) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *Conflict) GetFencingToken() uint64 {
	if x != nil {
		return x.FencingToken
	}
	return 0
}

func (x *Conflict) GetSeen() uint64 {
	if x != nil {
		return x.Seen
	}
	return 0
}

type FenceRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Guards:
	//
	//	*FenceRequest_Stream
	//	*FenceRequest_CursorName
	Guards isFenceRequest_Guards `protobuf_oneof:"guards"`
	Fence  *FencingToken         `protobuf:"bytes,3,opt,name=fence,proto3" json:"fence,omitempty"`
	// For RemoveFence: see SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *FenceRequest) Reset() {
	*x = FenceRequest{}
	mi := &file_api_tideline_proto_msgTypes[3]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *FenceRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*FenceRequest) ProtoMessage() {}

func (x *FenceRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[3]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use FenceRequest.ProtoReflect.Descriptor instead.
func (*FenceRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{3}
}

func (x *FenceRequest) GetGuards() isFenceRequest_Guards {
	if x != nil {
		return x.Guards
	}
	return nil
}

func (x *FenceRequest) GetStream() string {
	if x != nil {
		if x, ok := x.Guards.(*FenceRequest_Stream); ok {
			return x.Stream
		}
	}
	return ""
}

func (x *FenceRequest) GetCursorName() string {
	if x != nil {
		if x, ok := x.Guards.(*FenceRequest_CursorName); ok {
			return x.CursorName
		}
	}
	return ""
}

func (x *FenceRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *FenceRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *FenceRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type isFenceRequest_Guards interface {
	isFenceRequest_Guards()
}

type FenceRequest_Stream struct {
	Stream string `protobuf:"bytes,1,opt,name=stream,proto3,oneof"`
}

type FenceRequest_CursorName struct {
	// The name of a saved cursor.
	CursorName string `protobuf:"bytes,2,opt,name=cursor_name,json=cursorName,proto3,oneof"`
}

func (*FenceRequest_Stream) isFenceRequest_Guards() {}

func (*FenceRequest_CursorName) isFenceRequest_Guards() {}

type ListFencesRequest struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Prefix        string                 `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListFencesRequest) Reset() {
	*x = ListFencesRequest{}
	mi := &file_api_tideline_proto_msgTypes[4]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListFencesRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListFencesRequest) ProtoMessage() {}

func (x *ListFencesRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[4]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListFencesRequest.ProtoReflect.Descriptor instead.
func (*ListFencesRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{4}
}

func (x *ListFencesRequest) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

type ListFencesResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// In order of name.
	Fences        []*FenceRequest `protobuf:"bytes,1,rep,name=fences,proto3" json:"fences,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListFencesResponse) Reset() {
	*x = ListFencesResponse{}
	mi := &file_api_tideline_proto_msgTypes[5]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListFencesResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListFencesResponse) ProtoMessage() {}

func (x *ListFencesResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[5]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListFencesResponse.ProtoReflect.Descriptor instead.
func (*ListFencesResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{5}
}

func (x *ListFencesResponse) GetFences() []*FenceRequest {
	if x != nil {
		return x.Fences
	}
	return nil
}

type MarkRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The stream or service that the mark is for. Empty is for all, and fails unless every shard answers.
	Name          string `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *MarkRequest) Reset() {
	*x = MarkRequest{}
	mi := &file_api_tideline_proto_msgTypes[6]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *MarkRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*MarkRequest) ProtoMessage() {}

func (x *MarkRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[6]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use MarkRequest.ProtoReflect.Descriptor instead.
func (*MarkRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{6}
}

func (x *MarkRequest) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

type MarkResponse struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Mark          []byte                 `protobuf:"bytes,1,opt,name=mark,proto3" json:"mark,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *MarkResponse) Reset() {
	*x = MarkResponse{}
	mi := &file_api_tideline_proto_msgTypes[7]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *MarkResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*MarkResponse) ProtoMessage() {}

func (x *MarkResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[7]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use MarkResponse.ProtoReflect.Descriptor instead.
func (*MarkResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{7}
}

func (x *MarkResponse) GetMark() []byte {
	if x != nil {
		return x.Mark
	}
	return nil
}

// A WriteResponse says where a write is in the log, for good.
type WriteResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Shard uint32                 `protobuf:"varint,1,opt,name=shard,proto3" json:"shard,omitempty"`
	Epoch uint64                 `protobuf:"varint,2,opt,name=epoch,proto3" json:"epoch,omitempty"`
	// Of the first record. The rest of a batch follow it.
	Offset uint64 `protobuf:"varint,3,opt,name=offset,proto3" json:"offset,omitempty"`
	// After the last record.
	Cursor string `protobuf:"bytes,4,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// The address of that epoch's writer. A repeat lacks it once the epoch has been trimmed.
	Writer string `protobuf:"bytes,5,opt,name=writer,proto3" json:"writer,omitempty"`
	// Tells that node's restarts apart.
	WriterBoot uint64 `protobuf:"fixed64,75,opt,name=writer_boot,json=writerBoot,proto3" json:"writer_boot,omitempty"`
	// The instance's or the saved cursor's revision after this write. See REVISIONS above.
	Revision      uint64 `protobuf:"varint,20,opt,name=revision,proto3" json:"revision,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WriteResponse) Reset() {
	*x = WriteResponse{}
	mi := &file_api_tideline_proto_msgTypes[8]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WriteResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WriteResponse) ProtoMessage() {}

func (x *WriteResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[8]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WriteResponse.ProtoReflect.Descriptor instead.
func (*WriteResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{8}
}

func (x *WriteResponse) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *WriteResponse) GetEpoch() uint64 {
	if x != nil {
		return x.Epoch
	}
	return 0
}

func (x *WriteResponse) GetOffset() uint64 {
	if x != nil {
		return x.Offset
	}
	return 0
}

func (x *WriteResponse) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *WriteResponse) GetWriter() string {
	if x != nil {
		return x.Writer
	}
	return ""
}

func (x *WriteResponse) GetWriterBoot() uint64 {
	if x != nil {
		return x.WriterBoot
	}
	return 0
}

func (x *WriteResponse) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

type AppendManyRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Up to 1000, which succeed or fail one by one.
	Appends []*AppendRequest `protobuf:"bytes,1,rep,name=appends,proto3" json:"appends,omitempty"`
	// How long the node tries each, from sent_ms, or else from when it reads this. 0, or over 30 s, is 30 s.
	TimeoutMs uint32 `protobuf:"varint,2,opt,name=timeout_ms,json=timeoutMs,proto3" json:"timeout_ms,omitempty"`
	// When you sent this, by any steady clock of yours. Under overload the node reads late,
	// and with this it starts no append whose time is over.
	SentMs *uint64 `protobuf:"varint,3,opt,name=sent_ms,json=sentMs,proto3,oneof" json:"sent_ms,omitempty"`
	// 16 to 255 bytes. The call's first message names it, and later ones need not.
	Producer string `protobuf:"bytes,80,opt,name=producer,proto3" json:"producer,omitempty"`
	// The mark that you held when you first sent these appends. Empty is the last message's.
	Mark []byte `protobuf:"bytes,81,opt,name=mark,proto3" json:"mark,omitempty"`
	// The lowest sequence for which you have no outcome. The cluster may forget those below.
	Floor uint64 `protobuf:"varint,82,opt,name=floor,proto3" json:"floor,omitempty"`
	// These appends were sent on an earlier call, which may yet store them.
	Resent        bool `protobuf:"varint,83,opt,name=resent,proto3" json:"resent,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *AppendManyRequest) Reset() {
	*x = AppendManyRequest{}
	mi := &file_api_tideline_proto_msgTypes[9]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *AppendManyRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*AppendManyRequest) ProtoMessage() {}

func (x *AppendManyRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[9]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use AppendManyRequest.ProtoReflect.Descriptor instead.
func (*AppendManyRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{9}
}

func (x *AppendManyRequest) GetAppends() []*AppendRequest {
	if x != nil {
		return x.Appends
	}
	return nil
}

func (x *AppendManyRequest) GetTimeoutMs() uint32 {
	if x != nil {
		return x.TimeoutMs
	}
	return 0
}

func (x *AppendManyRequest) GetSentMs() uint64 {
	if x != nil && x.SentMs != nil {
		return *x.SentMs
	}
	return 0
}

func (x *AppendManyRequest) GetProducer() string {
	if x != nil {
		return x.Producer
	}
	return ""
}

func (x *AppendManyRequest) GetMark() []byte {
	if x != nil {
		return x.Mark
	}
	return nil
}

func (x *AppendManyRequest) GetFloor() uint64 {
	if x != nil {
		return x.Floor
	}
	return 0
}

func (x *AppendManyRequest) GetResent() bool {
	if x != nil {
		return x.Resent
	}
	return false
}

// Outcomes without any outcome is just a pulse.
type Outcomes struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Outcomes []*Outcome             `protobuf:"bytes,1,rep,name=outcomes,proto3" json:"outcomes,omitempty"`
	// The pulse has stopped: the node is stuck or slow, can't reach a shard that you wait
	// for, or has lost touch with most of the cluster. Move to another, unless there is
	// still_serves. The node goes on with what it can, in case none is better.
	CutOff bool `protobuf:"varint,2,opt,name=cut_off,json=cutOff,proto3" json:"cut_off,omitempty"`
	// With cut_off: the node has lost most of the cluster, but has served this call lately, and reaches
	// every shard that it waits for. Stay, since the other side of the split may not reach those.
	StillServes bool `protobuf:"varint,3,opt,name=still_serves,json=stillServes,proto3" json:"still_serves,omitempty"`
	// Set soon after an AppendPipeline begins, and then every 5 s. It is opaque, has a few
	// bytes for each shard, and works on every node. See PRODUCERS above.
	Mark []byte `protobuf:"bytes,80,opt,name=mark,proto3" json:"mark,omitempty"`
	// Set with each mark. See ONE CLUSTER above.
	Cluster string `protobuf:"bytes,81,opt,name=cluster,proto3" json:"cluster,omitempty"`
	// The node's time of day, set in an AppendPipeline's messages that have no outcomes. See ReadRequest.asked_unix_ms.
	UnixMs int64 `protobuf:"varint,82,opt,name=unix_ms,json=unixMs,proto3" json:"unix_ms,omitempty"`
	// The node's own address, set in a pipeline's first message. By it, a caller behind one address can
	// tell whether two connections have reached the same node. Release 0.4.0 leaves it empty.
	Node string `protobuf:"bytes,190,opt,name=node,proto3" json:"node,omitempty"`
	// The address of each member, set with each mark. Behind a balancer you may be unable to reach them.
	Members []string `protobuf:"bytes,191,rep,name=members,proto3" json:"members,omitempty"`
	// Set now and then, on one AppendPipeline at a time: how many of those the node has. To spread the load,
	// give it to Standby at some other node, and move there if the first answer says take_over.
	Callers uint32 `protobuf:"varint,192,opt,name=callers,proto3" json:"callers,omitempty"`
	// Unless it is 0, the node is short of packets or CPU. After a message of appends that is under 16 KiB,
	// wait so many microseconds before the next, and send together what has gathered. Outcomes may wait as long for each other.
	SpacingUs     uint32 `protobuf:"varint,50,opt,name=spacing_us,json=spacingUs,proto3" json:"spacing_us,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Outcomes) Reset() {
	*x = Outcomes{}
	mi := &file_api_tideline_proto_msgTypes[10]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Outcomes) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Outcomes) ProtoMessage() {}

func (x *Outcomes) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[10]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Outcomes.ProtoReflect.Descriptor instead.
func (*Outcomes) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{10}
}

func (x *Outcomes) GetOutcomes() []*Outcome {
	if x != nil {
		return x.Outcomes
	}
	return nil
}

func (x *Outcomes) GetCutOff() bool {
	if x != nil {
		return x.CutOff
	}
	return false
}

func (x *Outcomes) GetStillServes() bool {
	if x != nil {
		return x.StillServes
	}
	return false
}

func (x *Outcomes) GetMark() []byte {
	if x != nil {
		return x.Mark
	}
	return nil
}

func (x *Outcomes) GetCluster() string {
	if x != nil {
		return x.Cluster
	}
	return ""
}

func (x *Outcomes) GetUnixMs() int64 {
	if x != nil {
		return x.UnixMs
	}
	return 0
}

func (x *Outcomes) GetNode() string {
	if x != nil {
		return x.Node
	}
	return ""
}

func (x *Outcomes) GetMembers() []string {
	if x != nil {
		return x.Members
	}
	return nil
}

func (x *Outcomes) GetCallers() uint32 {
	if x != nil {
		return x.Callers
	}
	return 0
}

func (x *Outcomes) GetSpacingUs() uint32 {
	if x != nil {
		return x.SpacingUs
	}
	return 0
}

// An Outcome is how one append or renewal ended.
type Outcome struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Which request. A call's requests count from 0, across all its messages.
	Index uint64 `protobuf:"varint,1,opt,name=index,proto3" json:"index,omitempty"`
	// 0 if it is acknowledged. Otherwise the number of the gRPC code that a call of its
	// own would have had: see ERRORS above for which are refusals.
	Code    uint32 `protobuf:"varint,2,opt,name=code,proto3" json:"code,omitempty"`
	Message string `protobuf:"bytes,3,opt,name=message,proto3" json:"message,omitempty"`
	// Where an acknowledged append is.
	Write         *WriteResponse `protobuf:"bytes,4,opt,name=write,proto3" json:"write,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Outcome) Reset() {
	*x = Outcome{}
	mi := &file_api_tideline_proto_msgTypes[11]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Outcome) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Outcome) ProtoMessage() {}

func (x *Outcome) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[11]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Outcome.ProtoReflect.Descriptor instead.
func (*Outcome) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{11}
}

func (x *Outcome) GetIndex() uint64 {
	if x != nil {
		return x.Index
	}
	return 0
}

func (x *Outcome) GetCode() uint32 {
	if x != nil {
		return x.Code
	}
	return 0
}

func (x *Outcome) GetMessage() string {
	if x != nil {
		return x.Message
	}
	return ""
}

func (x *Outcome) GetWrite() *WriteResponse {
	if x != nil {
		return x.Write
	}
	return nil
}

type ReadRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Source:
	//
	//	*ReadRequest_Stream
	//	*ReadRequest_Shard
	Source isReadRequest_Source `protobuf_oneof:"source"`
	// Empty starts at the oldest retained event.
	After string `protobuf:"bytes,3,opt,name=after,proto3" json:"after,omitempty"`
	// The most events to return; 0 leaves it to the node.
	Limit uint32 `protobuf:"varint,4,opt,name=limit,proto3" json:"limit,omitempty"`
	// 0 is linearizable. More lets any replica answer that is at most this stale, counted
	// from the call. The answer's staleness_ms also counts the time that the call took.
	MaxStalenessMs uint32 `protobuf:"varint,5,opt,name=max_staleness_ms,json=maxStalenessMs,proto3" json:"max_staleness_ms,omitempty"`
	// Also return the records that are unsure: see Event. Without this, they count as
	// part of the loss that follows them, and the read fails there with DATA_LOSS.
	IncludeUnsure bool `protobuf:"varint,6,opt,name=include_unsure,json=includeUnsure,proto3" json:"include_unsure,omitempty"`
	// Unless there is an after: start at the first event that is not before this time. It is in RFC 3339, or a duration ago, such as "2h".
	Since string `protobuf:"bytes,40,opt,name=since,proto3" json:"since,omitempty"`
	// End before the first event that is not before this time. Give it with every page.
	Until string `protobuf:"bytes,41,opt,name=until,proto3" json:"until,omitempty"`
	// For a call that is made late, or again: "now" and durations count from so long before it.
	WaitedMs uint64 `protobuf:"varint,42,opt,name=waited_ms,json=waitedMs,proto3" json:"waited_ms,omitempty"`
	// For a call that may be slow to arrive: when it was first made, by a node's clock. Work that out from an
	// Outcomes.unix_ms and when it came. A duration in since counts from no later than this.
	AskedUnixMs int64 `protobuf:"varint,43,opt,name=asked_unix_ms,json=askedUnixMs,proto3" json:"asked_unix_ms,omitempty"`
	// That may be early. This is the same moment, but must err late: add the time from dialling to the first
	// Outcomes.unix_ms, and what the clocks may have drifted. "now" and until count from no later than this.
	AskedByUnixMs int64 `protobuf:"varint,44,opt,name=asked_by_unix_ms,json=askedByUnixMs,proto3" json:"asked_by_unix_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ReadRequest) Reset() {
	*x = ReadRequest{}
	mi := &file_api_tideline_proto_msgTypes[12]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ReadRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ReadRequest) ProtoMessage() {}

func (x *ReadRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[12]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ReadRequest.ProtoReflect.Descriptor instead.
func (*ReadRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{12}
}

func (x *ReadRequest) GetSource() isReadRequest_Source {
	if x != nil {
		return x.Source
	}
	return nil
}

func (x *ReadRequest) GetStream() string {
	if x != nil {
		if x, ok := x.Source.(*ReadRequest_Stream); ok {
			return x.Stream
		}
	}
	return ""
}

func (x *ReadRequest) GetShard() uint32 {
	if x != nil {
		if x, ok := x.Source.(*ReadRequest_Shard); ok {
			return x.Shard
		}
	}
	return 0
}

func (x *ReadRequest) GetAfter() string {
	if x != nil {
		return x.After
	}
	return ""
}

func (x *ReadRequest) GetLimit() uint32 {
	if x != nil {
		return x.Limit
	}
	return 0
}

func (x *ReadRequest) GetMaxStalenessMs() uint32 {
	if x != nil {
		return x.MaxStalenessMs
	}
	return 0
}

func (x *ReadRequest) GetIncludeUnsure() bool {
	if x != nil {
		return x.IncludeUnsure
	}
	return false
}

func (x *ReadRequest) GetSince() string {
	if x != nil {
		return x.Since
	}
	return ""
}

func (x *ReadRequest) GetUntil() string {
	if x != nil {
		return x.Until
	}
	return ""
}

func (x *ReadRequest) GetWaitedMs() uint64 {
	if x != nil {
		return x.WaitedMs
	}
	return 0
}

func (x *ReadRequest) GetAskedUnixMs() int64 {
	if x != nil {
		return x.AskedUnixMs
	}
	return 0
}

func (x *ReadRequest) GetAskedByUnixMs() int64 {
	if x != nil {
		return x.AskedByUnixMs
	}
	return 0
}

type isReadRequest_Source interface {
	isReadRequest_Source()
}

type ReadRequest_Stream struct {
	Stream string `protobuf:"bytes,1,opt,name=stream,proto3,oneof"`
}

type ReadRequest_Shard struct {
	// Every event and registry change of one shard.
	Shard uint32 `protobuf:"varint,2,opt,name=shard,proto3,oneof"`
}

func (*ReadRequest_Stream) isReadRequest_Source() {}

func (*ReadRequest_Shard) isReadRequest_Source() {}

type ReadLastRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// 1 to 1000. If their payloads have more than 16 MiB, the call is refused with
	// INVALID_ARGUMENT, which says how many would fit.
	Count          uint32 `protobuf:"varint,2,opt,name=count,proto3" json:"count,omitempty"`
	MaxStalenessMs uint32 `protobuf:"varint,3,opt,name=max_staleness_ms,json=maxStalenessMs,proto3" json:"max_staleness_ms,omitempty"`
	unknownFields  protoimpl.UnknownFields
	sizeCache      protoimpl.SizeCache
}

func (x *ReadLastRequest) Reset() {
	*x = ReadLastRequest{}
	mi := &file_api_tideline_proto_msgTypes[13]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ReadLastRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ReadLastRequest) ProtoMessage() {}

func (x *ReadLastRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[13]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ReadLastRequest.ProtoReflect.Descriptor instead.
func (*ReadLastRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{13}
}

func (x *ReadLastRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *ReadLastRequest) GetCount() uint32 {
	if x != nil {
		return x.Count
	}
	return 0
}

func (x *ReadLastRequest) GetMaxStalenessMs() uint32 {
	if x != nil {
		return x.MaxStalenessMs
	}
	return 0
}

type ReadResponse struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Events []*Event               `protobuf:"bytes,1,rep,name=events,proto3" json:"events,omitempty"`
	// Where to go on, with Read or Watch.
	Cursor string `protobuf:"bytes,2,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// Whether there is more to read after cursor. It may be set on an empty page.
	More bool `protobuf:"varint,3,opt,name=more,proto3" json:"more,omitempty"`
	// The answer reflects every write acknowledged this long before it was sent.
	StalenessMs uint64 `protobuf:"varint,4,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	// The offset where the retained history of the stream or the shard begins.
	Horizon uint64 `protobuf:"varint,50,opt,name=horizon,proto3" json:"horizon,omitempty"`
	// The read wanted records from below horizon, so a stream's first events may be
	// missing. It is never set on a Read with a cursor, which fails instead, nor on
	// a ReadLast that found all of count. It is also set for a stream that began after the horizon.
	StartMayBeTrimmed bool `protobuf:"varint,51,opt,name=start_may_be_trimmed,json=startMayBeTrimmed,proto3" json:"start_may_be_trimmed,omitempty"`
	// With a shard: the page may lack records below this offset, which a trim or a namespace's shorter retention has removed.
	ThinnedBelow uint64 `protobuf:"varint,40,opt,name=thinned_below,json=thinnedBelow,proto3" json:"thinned_below,omitempty"`
	// From ReadLast: what if_last must be to append to the stream, even if its last event has been removed.
	Last          string `protobuf:"bytes,41,opt,name=last,proto3" json:"last,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ReadResponse) Reset() {
	*x = ReadResponse{}
	mi := &file_api_tideline_proto_msgTypes[14]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ReadResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ReadResponse) ProtoMessage() {}

func (x *ReadResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[14]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ReadResponse.ProtoReflect.Descriptor instead.
func (*ReadResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{14}
}

func (x *ReadResponse) GetEvents() []*Event {
	if x != nil {
		return x.Events
	}
	return nil
}

func (x *ReadResponse) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *ReadResponse) GetMore() bool {
	if x != nil {
		return x.More
	}
	return false
}

func (x *ReadResponse) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

func (x *ReadResponse) GetHorizon() uint64 {
	if x != nil {
		return x.Horizon
	}
	return 0
}

func (x *ReadResponse) GetStartMayBeTrimmed() bool {
	if x != nil {
		return x.StartMayBeTrimmed
	}
	return false
}

func (x *ReadResponse) GetThinnedBelow() uint64 {
	if x != nil {
		return x.ThinnedBelow
	}
	return 0
}

func (x *ReadResponse) GetLast() string {
	if x != nil {
		return x.Last
	}
	return ""
}

type ListStreamsRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Prefix string                 `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	// The next of the page before.
	After string `protobuf:"bytes,2,opt,name=after,proto3" json:"after,omitempty"`
	// The most streams to return: 1,000 by default, and at most 10,000.
	Limit         uint32 `protobuf:"varint,3,opt,name=limit,proto3" json:"limit,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListStreamsRequest) Reset() {
	*x = ListStreamsRequest{}
	mi := &file_api_tideline_proto_msgTypes[15]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListStreamsRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListStreamsRequest) ProtoMessage() {}

func (x *ListStreamsRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[15]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListStreamsRequest.ProtoReflect.Descriptor instead.
func (*ListStreamsRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{15}
}

func (x *ListStreamsRequest) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

func (x *ListStreamsRequest) GetAfter() string {
	if x != nil {
		return x.After
	}
	return ""
}

func (x *ListStreamsRequest) GetLimit() uint32 {
	if x != nil {
		return x.Limit
	}
	return 0
}

type ListStreamsResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// In order of name. There may be none, even if there is a next.
	Streams []*StreamInfo `protobuf:"bytes,1,rep,name=streams,proto3" json:"streams,omitempty"`
	// Where to go on, or empty after the last page.
	Next          string `protobuf:"bytes,2,opt,name=next,proto3" json:"next,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListStreamsResponse) Reset() {
	*x = ListStreamsResponse{}
	mi := &file_api_tideline_proto_msgTypes[16]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListStreamsResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListStreamsResponse) ProtoMessage() {}

func (x *ListStreamsResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[16]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListStreamsResponse.ProtoReflect.Descriptor instead.
func (*ListStreamsResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{16}
}

func (x *ListStreamsResponse) GetStreams() []*StreamInfo {
	if x != nil {
		return x.Streams
	}
	return nil
}

func (x *ListStreamsResponse) GetNext() string {
	if x != nil {
		return x.Next
	}
	return ""
}

type StreamInfo struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// The cursor, offset and time of its last event.
	Last   string `protobuf:"bytes,2,opt,name=last,proto3" json:"last,omitempty"`
	Offset uint64 `protobuf:"varint,3,opt,name=offset,proto3" json:"offset,omitempty"`
	TimeMs int64  `protobuf:"varint,4,opt,name=time_ms,json=timeMs,proto3" json:"time_ms,omitempty"`
	// That event may never have been committed. Then there is no time, and last
	// and offset are those of the end of the loss, which if_last must name.
	Unsure        bool `protobuf:"varint,5,opt,name=unsure,proto3" json:"unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *StreamInfo) Reset() {
	*x = StreamInfo{}
	mi := &file_api_tideline_proto_msgTypes[17]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *StreamInfo) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*StreamInfo) ProtoMessage() {}

func (x *StreamInfo) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[17]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use StreamInfo.ProtoReflect.Descriptor instead.
func (*StreamInfo) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{17}
}

func (x *StreamInfo) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *StreamInfo) GetLast() string {
	if x != nil {
		return x.Last
	}
	return ""
}

func (x *StreamInfo) GetOffset() uint64 {
	if x != nil {
		return x.Offset
	}
	return 0
}

func (x *StreamInfo) GetTimeMs() int64 {
	if x != nil {
		return x.TimeMs
	}
	return 0
}

func (x *StreamInfo) GetUnsure() bool {
	if x != nil {
		return x.Unsure
	}
	return false
}

type TrimStreamRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// A cursor of the stream. It stands after an event, so that event is removed too.
	Before        string `protobuf:"bytes,2,opt,name=before,proto3" json:"before,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *TrimStreamRequest) Reset() {
	*x = TrimStreamRequest{}
	mi := &file_api_tideline_proto_msgTypes[18]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *TrimStreamRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*TrimStreamRequest) ProtoMessage() {}

func (x *TrimStreamRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[18]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use TrimStreamRequest.ProtoReflect.Descriptor instead.
func (*TrimStreamRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{18}
}

func (x *TrimStreamRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *TrimStreamRequest) GetBefore() string {
	if x != nil {
		return x.Before
	}
	return ""
}

type DeleteStreamRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// As in AppendRequest. With it, a call that is repeated or late can't delete newer events.
	IfLast *string `protobuf:"bytes,2,opt,name=if_last,json=ifLast,proto3,oneof" json:"if_last,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *DeleteStreamRequest) Reset() {
	*x = DeleteStreamRequest{}
	mi := &file_api_tideline_proto_msgTypes[19]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *DeleteStreamRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*DeleteStreamRequest) ProtoMessage() {}

func (x *DeleteStreamRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[19]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use DeleteStreamRequest.ProtoReflect.Descriptor instead.
func (*DeleteStreamRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{19}
}

func (x *DeleteStreamRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *DeleteStreamRequest) GetIfLast() string {
	if x != nil && x.IfLast != nil {
		return *x.IfLast
	}
	return ""
}

func (x *DeleteStreamRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *DeleteStreamRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type WatchManyRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Up to 100. One for a watch that has ended is ignored.
	Changes       []*WatchManyRequest_Change `protobuf:"bytes,1,rep,name=changes,proto3" json:"changes,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WatchManyRequest) Reset() {
	*x = WatchManyRequest{}
	mi := &file_api_tideline_proto_msgTypes[20]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WatchManyRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WatchManyRequest) ProtoMessage() {}

func (x *WatchManyRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[20]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WatchManyRequest.ProtoReflect.Descriptor instead.
func (*WatchManyRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{20}
}

func (x *WatchManyRequest) GetChanges() []*WatchManyRequest_Change {
	if x != nil {
		return x.Changes
	}
	return nil
}

type WatchManyResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// A watch has one at most.
	Parts         []*WatchManyResponse_Part `protobuf:"bytes,1,rep,name=parts,proto3" json:"parts,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WatchManyResponse) Reset() {
	*x = WatchManyResponse{}
	mi := &file_api_tideline_proto_msgTypes[21]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WatchManyResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WatchManyResponse) ProtoMessage() {}

func (x *WatchManyResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[21]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WatchManyResponse.ProtoReflect.Descriptor instead.
func (*WatchManyResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{21}
}

func (x *WatchManyResponse) GetParts() []*WatchManyResponse_Part {
	if x != nil {
		return x.Parts
	}
	return nil
}

type StandbyRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The node that you use, as in Outcomes.node.
	Node string `protobuf:"bytes,1,opt,name=node,proto3" json:"node,omitempty"`
	// From that node's Outcomes, or 0.
	Callers       uint32 `protobuf:"varint,2,opt,name=callers,proto3" json:"callers,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *StandbyRequest) Reset() {
	*x = StandbyRequest{}
	mi := &file_api_tideline_proto_msgTypes[22]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *StandbyRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*StandbyRequest) ProtoMessage() {}

func (x *StandbyRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[22]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use StandbyRequest.ProtoReflect.Descriptor instead.
func (*StandbyRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{22}
}

func (x *StandbyRequest) GetNode() string {
	if x != nil {
		return x.Node
	}
	return ""
}

func (x *StandbyRequest) GetCallers() uint32 {
	if x != nil {
		return x.Callers
	}
	return 0
}

type StandbyResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Move your work here. In the first answer it says that this node has far fewer callers. In a later one it says
	// that your node has fallen silent since you called, both for this node and for another.
	TakeOver      bool `protobuf:"varint,1,opt,name=take_over,json=takeOver,proto3" json:"take_over,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *StandbyResponse) Reset() {
	*x = StandbyResponse{}
	mi := &file_api_tideline_proto_msgTypes[23]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *StandbyResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*StandbyResponse) ProtoMessage() {}

func (x *StandbyResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[23]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use StandbyResponse.ProtoReflect.Descriptor instead.
func (*StandbyResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{23}
}

func (x *StandbyResponse) GetTakeOver() bool {
	if x != nil {
		return x.TakeOver
	}
	return false
}

type SetTimerRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	// A name, as that of a stream is. Each stream has its own.
	Id string `protobuf:"bytes,2,opt,name=id,proto3" json:"id,omitempty"`
	// Types that are valid to be assigned to When:
	//
	//	*SetTimerRequest_AtMs
	//	*SetTimerRequest_AfterMs
	When isSetTimerRequest_When `protobuf_oneof:"when"`
	// The event's payload, of up to 32 KiB.
	Data []byte `protobuf:"bytes,5,opt,name=data,proto3" json:"data,omitempty"`
	// As in AppendRequest, but for the name "timer".
	Headers map[string]string `protobuf:"bytes,6,rep,name=headers,proto3" json:"headers,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	// As in AppendRequest. A timer's event moves the stream's head, so with this a repeated call can't set a fired timer again.
	IfLast *string `protobuf:"bytes,7,opt,name=if_last,json=ifLast,proto3,oneof" json:"if_last,omitempty"`
	// The stream's fence, which is checked now and not when the timer fires. See FENCES above.
	Fence *FencingToken `protobuf:"bytes,21,opt,name=fence,proto3" json:"fence,omitempty"`
	// See SEEN above. The revision of the timer that you replace will do.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *SetTimerRequest) Reset() {
	*x = SetTimerRequest{}
	mi := &file_api_tideline_proto_msgTypes[24]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *SetTimerRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*SetTimerRequest) ProtoMessage() {}

func (x *SetTimerRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[24]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use SetTimerRequest.ProtoReflect.Descriptor instead.
func (*SetTimerRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{24}
}

func (x *SetTimerRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *SetTimerRequest) GetId() string {
	if x != nil {
		return x.Id
	}
	return ""
}

func (x *SetTimerRequest) GetWhen() isSetTimerRequest_When {
	if x != nil {
		return x.When
	}
	return nil
}

func (x *SetTimerRequest) GetAtMs() int64 {
	if x != nil {
		if x, ok := x.When.(*SetTimerRequest_AtMs); ok {
			return x.AtMs
		}
	}
	return 0
}

func (x *SetTimerRequest) GetAfterMs() uint64 {
	if x != nil {
		if x, ok := x.When.(*SetTimerRequest_AfterMs); ok {
			return x.AfterMs
		}
	}
	return 0
}

func (x *SetTimerRequest) GetData() []byte {
	if x != nil {
		return x.Data
	}
	return nil
}

func (x *SetTimerRequest) GetHeaders() map[string]string {
	if x != nil {
		return x.Headers
	}
	return nil
}

func (x *SetTimerRequest) GetIfLast() string {
	if x != nil && x.IfLast != nil {
		return *x.IfLast
	}
	return ""
}

func (x *SetTimerRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *SetTimerRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *SetTimerRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type isSetTimerRequest_When interface {
	isSetTimerRequest_When()
}

type SetTimerRequest_AtMs struct {
	// In Unix milliseconds. A time in the past fires at once.
	AtMs int64 `protobuf:"varint,3,opt,name=at_ms,json=atMs,proto3,oneof"`
}

type SetTimerRequest_AfterMs struct {
	// From when the stream's shard takes this call, by the cluster's clocks.
	AfterMs uint64 `protobuf:"varint,4,opt,name=after_ms,json=afterMs,proto3,oneof"`
}

func (*SetTimerRequest_AtMs) isSetTimerRequest_When() {}

func (*SetTimerRequest_AfterMs) isSetTimerRequest_When() {}

type CancelTimerRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	Id     string                 `protobuf:"bytes,2,opt,name=id,proto3" json:"id,omitempty"`
	// These four are as in SetTimerRequest.
	IfLast        *string       `protobuf:"bytes,7,opt,name=if_last,json=ifLast,proto3,oneof" json:"if_last,omitempty"`
	Fence         *FencingToken `protobuf:"bytes,21,opt,name=fence,proto3" json:"fence,omitempty"`
	Seen          *uint64       `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	Force         bool          `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *CancelTimerRequest) Reset() {
	*x = CancelTimerRequest{}
	mi := &file_api_tideline_proto_msgTypes[25]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *CancelTimerRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*CancelTimerRequest) ProtoMessage() {}

func (x *CancelTimerRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[25]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use CancelTimerRequest.ProtoReflect.Descriptor instead.
func (*CancelTimerRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{25}
}

func (x *CancelTimerRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *CancelTimerRequest) GetId() string {
	if x != nil {
		return x.Id
	}
	return ""
}

func (x *CancelTimerRequest) GetIfLast() string {
	if x != nil && x.IfLast != nil {
		return *x.IfLast
	}
	return ""
}

func (x *CancelTimerRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *CancelTimerRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *CancelTimerRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type ListTimersRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Neither lists all.
	//
	// Types that are valid to be assigned to Source:
	//
	//	*ListTimersRequest_Prefix
	//	*ListTimersRequest_Stream
	Source isListTimersRequest_Source `protobuf_oneof:"source"`
	// The next of the page before.
	After string `protobuf:"bytes,3,opt,name=after,proto3" json:"after,omitempty"`
	// The most timers to return: 1,000 by default, and at most 10,000. A page also ends at about 1 MiB.
	Limit uint32 `protobuf:"varint,4,opt,name=limit,proto3" json:"limit,omitempty"`
	// After a loss, list what is left instead of failing with DATA_LOSS.
	IncludeUnsure bool `protobuf:"varint,5,opt,name=include_unsure,json=includeUnsure,proto3" json:"include_unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListTimersRequest) Reset() {
	*x = ListTimersRequest{}
	mi := &file_api_tideline_proto_msgTypes[26]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListTimersRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListTimersRequest) ProtoMessage() {}

func (x *ListTimersRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[26]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListTimersRequest.ProtoReflect.Descriptor instead.
func (*ListTimersRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{26}
}

func (x *ListTimersRequest) GetSource() isListTimersRequest_Source {
	if x != nil {
		return x.Source
	}
	return nil
}

func (x *ListTimersRequest) GetPrefix() string {
	if x != nil {
		if x, ok := x.Source.(*ListTimersRequest_Prefix); ok {
			return x.Prefix
		}
	}
	return ""
}

func (x *ListTimersRequest) GetStream() string {
	if x != nil {
		if x, ok := x.Source.(*ListTimersRequest_Stream); ok {
			return x.Stream
		}
	}
	return ""
}

func (x *ListTimersRequest) GetAfter() string {
	if x != nil {
		return x.After
	}
	return ""
}

func (x *ListTimersRequest) GetLimit() uint32 {
	if x != nil {
		return x.Limit
	}
	return 0
}

func (x *ListTimersRequest) GetIncludeUnsure() bool {
	if x != nil {
		return x.IncludeUnsure
	}
	return false
}

type isListTimersRequest_Source interface {
	isListTimersRequest_Source()
}

type ListTimersRequest_Prefix struct {
	// Of the streams' names.
	Prefix string `protobuf:"bytes,1,opt,name=prefix,proto3,oneof"`
}

type ListTimersRequest_Stream struct {
	Stream string `protobuf:"bytes,2,opt,name=stream,proto3,oneof"`
}

func (*ListTimersRequest_Prefix) isListTimersRequest_Source() {}

func (*ListTimersRequest_Stream) isListTimersRequest_Source() {}

type ListTimersResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// There may be none, even if there is a next.
	Timers []*Timer `protobuf:"bytes,1,rep,name=timers,proto3" json:"timers,omitempty"`
	// Where to go on, or empty after the last page.
	Next string `protobuf:"bytes,2,opt,name=next,proto3" json:"next,omitempty"`
	// The page reflects every write that was acknowledged more than this long before it was sent.
	StalenessMs   uint64 `protobuf:"varint,3,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListTimersResponse) Reset() {
	*x = ListTimersResponse{}
	mi := &file_api_tideline_proto_msgTypes[27]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListTimersResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListTimersResponse) ProtoMessage() {}

func (x *ListTimersResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[27]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListTimersResponse.ProtoReflect.Descriptor instead.
func (*ListTimersResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{27}
}

func (x *ListTimersResponse) GetTimers() []*Timer {
	if x != nil {
		return x.Timers
	}
	return nil
}

func (x *ListTimersResponse) GetNext() string {
	if x != nil {
		return x.Next
	}
	return ""
}

func (x *ListTimersResponse) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

// A Timer is one that is pending.
type Timer struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	Id     string                 `protobuf:"bytes,2,opt,name=id,proto3" json:"id,omitempty"`
	// When it is due, in Unix milliseconds.
	AtMs    int64             `protobuf:"varint,3,opt,name=at_ms,json=atMs,proto3" json:"at_ms,omitempty"`
	Data    []byte            `protobuf:"bytes,4,opt,name=data,proto3" json:"data,omitempty"`
	Headers map[string]string `protobuf:"bytes,5,rep,name=headers,proto3" json:"headers,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	// That of the write which set it.
	Revision uint64 `protobuf:"varint,6,opt,name=revision,proto3" json:"revision,omitempty"`
	// A loss may have undone its cancellation, its replacement or its event.
	Unsure        bool `protobuf:"varint,7,opt,name=unsure,proto3" json:"unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Timer) Reset() {
	*x = Timer{}
	mi := &file_api_tideline_proto_msgTypes[28]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Timer) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Timer) ProtoMessage() {}

func (x *Timer) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[28]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Timer.ProtoReflect.Descriptor instead.
func (*Timer) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{28}
}

func (x *Timer) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *Timer) GetId() string {
	if x != nil {
		return x.Id
	}
	return ""
}

func (x *Timer) GetAtMs() int64 {
	if x != nil {
		return x.AtMs
	}
	return 0
}

func (x *Timer) GetData() []byte {
	if x != nil {
		return x.Data
	}
	return nil
}

func (x *Timer) GetHeaders() map[string]string {
	if x != nil {
		return x.Headers
	}
	return nil
}

func (x *Timer) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

func (x *Timer) GetUnsure() bool {
	if x != nil {
		return x.Unsure
	}
	return false
}

type WatchRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Source:
	//
	//	*WatchRequest_Stream
	//	*WatchRequest_Service
	//	*WatchRequest_Prefix
	//	*WatchRequest_Shard
	//	*WatchRequest_Streams
	//	*WatchRequest_Values
	Source isWatchRequest_Source `protobuf_oneof:"source"`
	// Empty starts now: a service with a SNAPSHOT, a prefix with a SNAPSHOT of each
	// shard, and the others with a PROGRESS. A service or a prefix takes only a
	// cursor that came from the same service or prefix.
	After string `protobuf:"bytes,5,opt,name=after,proto3" json:"after,omitempty"`
	// For a stream, streams or a shard, unless there is an after: start at "oldest", or at a time as in ReadRequest.
	Since string `protobuf:"bytes,40,opt,name=since,proto3" json:"since,omitempty"`
	// As in ReadRequest.
	WaitedMs uint64 `protobuf:"varint,42,opt,name=waited_ms,json=waitedMs,proto3" json:"waited_ms,omitempty"`
	// As in ReadRequest.
	AskedUnixMs int64 `protobuf:"varint,43,opt,name=asked_unix_ms,json=askedUnixMs,proto3" json:"asked_unix_ms,omitempty"`
	// As in ReadRequest.
	AskedByUnixMs int64 `protobuf:"varint,44,opt,name=asked_by_unix_ms,json=askedByUnixMs,proto3" json:"asked_by_unix_ms,omitempty"`
	// For prefix and streams, whose cursors have an offset for every shard: most events then have a cursor of
	// about ten bytes, which begins with a dot. Add such a one to the end of the cursor that you hold, and let
	// any other replace it. It is off because it takes that rule. Set it for a busy watch (journal/prefix-subscriptions.md).
	ShortCursors bool `protobuf:"varint,7,opt,name=short_cursors,json=shortCursors,proto3" json:"short_cursors,omitempty"`
	// Send a SNAPSHOT or RESYNC of over 1 MiB in parts: see PAGE. A stock gRPC client needs this from about
	// 10,000 instances on. It is off because a caller that ignored PAGE would miss instances (journal/large-services.md).
	Pages bool `protobuf:"varint,140,opt,name=pages,proto3" json:"pages,omitempty"`
	// With service: watch only this subset. Each change to it brings a new SNAPSHOT, in place of the
	// changes themselves, and after is ignored. A caller that is slow skips to the latest.
	// For when to set it, see DiscoverRequest.
	Subset *Subset `protobuf:"bytes,141,opt,name=subset,proto3" json:"subset,omitempty"`
	// Send WAITING while the watch waits in a line for its first event, as behind a crowd. Without it the watch is
	// silent meanwhile. It is off because a caller could take WAITING for the watch's start (journal/one-budget.md).
	Waiting       bool `protobuf:"varint,142,opt,name=waiting,proto3" json:"waiting,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WatchRequest) Reset() {
	*x = WatchRequest{}
	mi := &file_api_tideline_proto_msgTypes[29]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WatchRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WatchRequest) ProtoMessage() {}

func (x *WatchRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[29]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WatchRequest.ProtoReflect.Descriptor instead.
func (*WatchRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{29}
}

func (x *WatchRequest) GetSource() isWatchRequest_Source {
	if x != nil {
		return x.Source
	}
	return nil
}

func (x *WatchRequest) GetStream() string {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Stream); ok {
			return x.Stream
		}
	}
	return ""
}

func (x *WatchRequest) GetService() string {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Service); ok {
			return x.Service
		}
	}
	return ""
}

func (x *WatchRequest) GetPrefix() string {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Prefix); ok {
			return x.Prefix
		}
	}
	return ""
}

func (x *WatchRequest) GetShard() uint32 {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Shard); ok {
			return x.Shard
		}
	}
	return 0
}

func (x *WatchRequest) GetStreams() string {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Streams); ok {
			return x.Streams
		}
	}
	return ""
}

func (x *WatchRequest) GetValues() string {
	if x != nil {
		if x, ok := x.Source.(*WatchRequest_Values); ok {
			return x.Values
		}
	}
	return ""
}

func (x *WatchRequest) GetAfter() string {
	if x != nil {
		return x.After
	}
	return ""
}

func (x *WatchRequest) GetSince() string {
	if x != nil {
		return x.Since
	}
	return ""
}

func (x *WatchRequest) GetWaitedMs() uint64 {
	if x != nil {
		return x.WaitedMs
	}
	return 0
}

func (x *WatchRequest) GetAskedUnixMs() int64 {
	if x != nil {
		return x.AskedUnixMs
	}
	return 0
}

func (x *WatchRequest) GetAskedByUnixMs() int64 {
	if x != nil {
		return x.AskedByUnixMs
	}
	return 0
}

func (x *WatchRequest) GetShortCursors() bool {
	if x != nil {
		return x.ShortCursors
	}
	return false
}

func (x *WatchRequest) GetPages() bool {
	if x != nil {
		return x.Pages
	}
	return false
}

func (x *WatchRequest) GetSubset() *Subset {
	if x != nil {
		return x.Subset
	}
	return nil
}

func (x *WatchRequest) GetWaiting() bool {
	if x != nil {
		return x.Waiting
	}
	return false
}

type isWatchRequest_Source interface {
	isWatchRequest_Source()
}

type WatchRequest_Stream struct {
	Stream string `protobuf:"bytes,1,opt,name=stream,proto3,oneof"`
}

type WatchRequest_Service struct {
	Service string `protobuf:"bytes,2,opt,name=service,proto3,oneof"`
}

type WatchRequest_Prefix struct {
	// Every service whose name starts with this, on all shards.
	Prefix string `protobuf:"bytes,3,opt,name=prefix,proto3,oneof"`
}

type WatchRequest_Shard struct {
	Shard uint32 `protobuf:"varint,4,opt,name=shard,proto3,oneof"`
}

type WatchRequest_Streams struct {
	// Every stream whose name starts with this, on all shards.
	Streams string `protobuf:"bytes,6,opt,name=streams,proto3,oneof"`
}

type WatchRequest_Values struct {
	// Every value whose key starts with this. It begins with a SNAPSHOT of each shard, as prefix does.
	Values string `protobuf:"bytes,8,opt,name=values,proto3,oneof"`
}

func (*WatchRequest_Stream) isWatchRequest_Source() {}

func (*WatchRequest_Service) isWatchRequest_Source() {}

func (*WatchRequest_Prefix) isWatchRequest_Source() {}

func (*WatchRequest_Shard) isWatchRequest_Source() {}

func (*WatchRequest_Streams) isWatchRequest_Source() {}

func (*WatchRequest_Values) isWatchRequest_Source() {}

// A Subset is a caller's share of a service: the first instances after its key on a ring of hashes, of those
// that are offered and not draining. It changes only where an instance joins or leaves that stretch of the ring.
type Subset struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The caller's own name, such as its host's. Different keys spread evenly over the instances.
	Key string `protobuf:"bytes,1,opt,name=key,proto3" json:"key,omitempty"`
	// 1 to 1000. A service with fewer instances gives them all.
	Size          uint32 `protobuf:"varint,2,opt,name=size,proto3" json:"size,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Subset) Reset() {
	*x = Subset{}
	mi := &file_api_tideline_proto_msgTypes[30]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Subset) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Subset) ProtoMessage() {}

func (x *Subset) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[30]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Subset.ProtoReflect.Descriptor instead.
func (*Subset) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{30}
}

func (x *Subset) GetKey() string {
	if x != nil {
		return x.Key
	}
	return ""
}

func (x *Subset) GetSize() uint32 {
	if x != nil {
		return x.Size
	}
	return 0
}

// An Event is one step of a read or a watch.
type Event struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Type  Event_Type             `protobuf:"varint,1,opt,name=type,proto3,enum=tideline.v1.Event_Type" json:"type,omitempty"`
	// Where to resume once this event is handled.
	Cursor string `protobuf:"bytes,2,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// The record's position. Offsets rise within a shard, but may skip.
	Shard  uint32 `protobuf:"varint,3,opt,name=shard,proto3" json:"shard,omitempty"`
	Epoch  uint64 `protobuf:"varint,4,opt,name=epoch,proto3" json:"epoch,omitempty"`
	Offset uint64 `protobuf:"varint,5,opt,name=offset,proto3" json:"offset,omitempty"`
	Stream string `protobuf:"bytes,6,opt,name=stream,proto3" json:"stream,omitempty"`
	Data   []byte `protobuf:"bytes,7,opt,name=data,proto3" json:"data,omitempty"`
	// Only over HTTP, where data is in base64: data again, if it is UTF-8 without
	// control characters other than tabs and line ends.
	Text         *string         `protobuf:"bytes,30,opt,name=text,proto3,oneof" json:"text,omitempty"`
	Registration *Registration   `protobuf:"bytes,8,opt,name=registration,proto3" json:"registration,omitempty"`
	Instances    []*Registration `protobuf:"bytes,9,rep,name=instances,proto3" json:"instances,omitempty"`
	// With SNAPSHOT, RESYNC and PROGRESS: as in ReadResponse. It is a century or
	// more while no bound is known. It leaves out the time that the event has since
	// spent in buffers, which has no limit if you read slowly: use as_of_ms.
	StalenessMs uint64 `protobuf:"varint,10,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	// With the same types: the event reflects every write that was acknowledged
	// before the time at which you sent this Watch call, plus as_of_ms. It may be
	// negative. So at any moment, by your own monotonic clock, what you hold is at
	// most (now - time of the call - as_of_ms) stale. To allow for clock drift that
	// bound loosens by 3.6 s in each hour of the call; call again to reset it.
	AsOfMs int64 `protobuf:"varint,50,opt,name=as_of_ms,json=asOfMs,proto3" json:"as_of_ms,omitempty"`
	// With SNAPSHOT, RESYNC and PROGRESS, unless of a stream: as in DiscoverResponse.
	ExpiryHeld       bool   `protobuf:"varint,55,opt,name=expiry_held,json=expiryHeld,proto3" json:"expiry_held,omitempty"`
	ExpiryHeldReason string `protobuf:"bytes,56,opt,name=expiry_held_reason,json=expiryHeldReason,proto3" json:"expiry_held_reason,omitempty"`
	// The record is among the last before a loss, and a rebuild of the epoch store could
	// not tell whether it was committed. It may have been acknowledged. Or it was refused,
	// or stored elsewhere, and another had its offset. Only a Read with include_unsure
	// and a backup have such records.
	Unsure bool `protobuf:"varint,57,opt,name=unsure,proto3" json:"unsure,omitempty"`
	// As in the Batch of a group that has this event. It is absent unless it is true.
	WasParked *bool `protobuf:"varint,75,opt,name=was_parked,json=wasParked,proto3,oneof" json:"was_parked,omitempty"`
	// Only from Consume: 1, and one more for each time that this event has failed.
	Attempt *uint32 `protobuf:"varint,76,opt,name=attempt,proto3,oneof" json:"attempt,omitempty"`
	// With APPENDED: when the shard's writer took it, in Unix milliseconds by that machine's clock, or by the
	// members' median if that is over 30 s away. It never goes back within a shard.
	// It is 0 for an event from before cluster version 2.
	TimeMs int64 `protobuf:"varint,13,opt,name=time_ms,json=timeMs,proto3" json:"time_ms,omitempty"`
	// Only over HTTP: time_ms again, in RFC 3339.
	Time    string            `protobuf:"bytes,31,opt,name=time,proto3" json:"time,omitempty"`
	Headers map[string]string `protobuf:"bytes,14,rep,name=headers,proto3" json:"headers,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	// In a watch of values. In a SNAPSHOT or RESYNC, they replace all that you hold of this shard.
	Values        []*Value `protobuf:"bytes,15,rep,name=values,proto3" json:"values,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Event) Reset() {
	*x = Event{}
	mi := &file_api_tideline_proto_msgTypes[31]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Event) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Event) ProtoMessage() {}

func (x *Event) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[31]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Event.ProtoReflect.Descriptor instead.
func (*Event) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{31}
}

func (x *Event) GetType() Event_Type {
	if x != nil {
		return x.Type
	}
	return Event_TYPE_UNSPECIFIED
}

func (x *Event) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *Event) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *Event) GetEpoch() uint64 {
	if x != nil {
		return x.Epoch
	}
	return 0
}

func (x *Event) GetOffset() uint64 {
	if x != nil {
		return x.Offset
	}
	return 0
}

func (x *Event) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *Event) GetData() []byte {
	if x != nil {
		return x.Data
	}
	return nil
}

func (x *Event) GetText() string {
	if x != nil && x.Text != nil {
		return *x.Text
	}
	return ""
}

func (x *Event) GetRegistration() *Registration {
	if x != nil {
		return x.Registration
	}
	return nil
}

func (x *Event) GetInstances() []*Registration {
	if x != nil {
		return x.Instances
	}
	return nil
}

func (x *Event) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

func (x *Event) GetAsOfMs() int64 {
	if x != nil {
		return x.AsOfMs
	}
	return 0
}

func (x *Event) GetExpiryHeld() bool {
	if x != nil {
		return x.ExpiryHeld
	}
	return false
}

func (x *Event) GetExpiryHeldReason() string {
	if x != nil {
		return x.ExpiryHeldReason
	}
	return ""
}

func (x *Event) GetUnsure() bool {
	if x != nil {
		return x.Unsure
	}
	return false
}

func (x *Event) GetWasParked() bool {
	if x != nil && x.WasParked != nil {
		return *x.WasParked
	}
	return false
}

func (x *Event) GetAttempt() uint32 {
	if x != nil && x.Attempt != nil {
		return *x.Attempt
	}
	return 0
}

func (x *Event) GetTimeMs() int64 {
	if x != nil {
		return x.TimeMs
	}
	return 0
}

func (x *Event) GetTime() string {
	if x != nil {
		return x.Time
	}
	return ""
}

func (x *Event) GetHeaders() map[string]string {
	if x != nil {
		return x.Headers
	}
	return nil
}

func (x *Event) GetValues() []*Value {
	if x != nil {
		return x.Values
	}
	return nil
}

// A Registration is one instance of a service, for as long as its lease lasts.
type Registration struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Service  string                 `protobuf:"bytes,1,opt,name=service,proto3" json:"service,omitempty"`
	Instance string                 `protobuf:"bytes,2,opt,name=instance,proto3" json:"instance,omitempty"`
	// Set by the cluster. It rises with every registration of this name, so other
	// systems can use it as a fencing token.
	Incarnation uint64 `protobuf:"varint,3,opt,name=incarnation,proto3" json:"incarnation,omitempty"`
	// Usually HOST:PORT.
	Endpoint string            `protobuf:"bytes,4,opt,name=endpoint,proto3" json:"endpoint,omitempty"`
	Meta     map[string]string `protobuf:"bytes,5,rep,name=meta,proto3" json:"meta,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	// Still live, but should get no new work.
	Draining bool `protobuf:"varint,6,opt,name=draining,proto3" json:"draining,omitempty"`
	// 1 second to 24 hours; 0 is 10 seconds.
	TtlMs uint32 `protobuf:"varint,7,opt,name=ttl_ms,json=ttlMs,proto3" json:"ttl_ms,omitempty"`
	// Set by the cluster. It begins as the incarnation, and rises with every update.
	Revision uint64 `protobuf:"varint,20,opt,name=revision,proto3" json:"revision,omitempty"`
	// How long the instance stays unheard after its TTL before it expires, up to 24 hours.
	// With 0 it expires at its TTL. If unset, it expires at its TTL unless it fell silent with
	// a node or with many other clients, and is then unheard for up to about five minutes.
	LingerMs *uint32 `protobuf:"varint,60,opt,name=linger_ms,json=lingerMs,proto3,oneof" json:"linger_ms,omitempty"`
	// An operator has drained it. It is then draining, whatever its holder's updates say.
	Drained bool `protobuf:"varint,21,opt,name=drained,proto3" json:"drained,omitempty"`
	// A whole TTL has passed without a renewal. The instance keeps its incarnation and a renewal
	// revives it, but look-ups leave it out, and a registration with if_absent may take its name.
	// A watch gets both changes as UPDATED. See docs/guarantees.md.
	Unheard bool `protobuf:"varint,61,opt,name=unheard,proto3" json:"unheard,omitempty"`
	// It was registered with if_absent.
	Lock bool `protobuf:"varint,62,opt,name=lock,proto3" json:"lock,omitempty"`
	// With unheard: how many instances of the service were heard and not draining when this one
	// was last heard, or 1 unless over half of them fell silent with it, and the offset of its
	// mark. With them a watcher can refill its list as Discover does: see docs/services.md.
	HeardAmong    uint32 `protobuf:"varint,63,opt,name=heard_among,json=heardAmong,proto3" json:"heard_among,omitempty"`
	MarkedAt      uint64 `protobuf:"varint,64,opt,name=marked_at,json=markedAt,proto3" json:"marked_at,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Registration) Reset() {
	*x = Registration{}
	mi := &file_api_tideline_proto_msgTypes[32]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Registration) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Registration) ProtoMessage() {}

func (x *Registration) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[32]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Registration.ProtoReflect.Descriptor instead.
func (*Registration) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{32}
}

func (x *Registration) GetService() string {
	if x != nil {
		return x.Service
	}
	return ""
}

func (x *Registration) GetInstance() string {
	if x != nil {
		return x.Instance
	}
	return ""
}

func (x *Registration) GetIncarnation() uint64 {
	if x != nil {
		return x.Incarnation
	}
	return 0
}

func (x *Registration) GetEndpoint() string {
	if x != nil {
		return x.Endpoint
	}
	return ""
}

func (x *Registration) GetMeta() map[string]string {
	if x != nil {
		return x.Meta
	}
	return nil
}

func (x *Registration) GetDraining() bool {
	if x != nil {
		return x.Draining
	}
	return false
}

func (x *Registration) GetTtlMs() uint32 {
	if x != nil {
		return x.TtlMs
	}
	return 0
}

func (x *Registration) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

func (x *Registration) GetLingerMs() uint32 {
	if x != nil && x.LingerMs != nil {
		return *x.LingerMs
	}
	return 0
}

func (x *Registration) GetDrained() bool {
	if x != nil {
		return x.Drained
	}
	return false
}

func (x *Registration) GetUnheard() bool {
	if x != nil {
		return x.Unheard
	}
	return false
}

func (x *Registration) GetLock() bool {
	if x != nil {
		return x.Lock
	}
	return false
}

func (x *Registration) GetHeardAmong() uint32 {
	if x != nil {
		return x.HeardAmong
	}
	return 0
}

func (x *Registration) GetMarkedAt() uint64 {
	if x != nil {
		return x.MarkedAt
	}
	return 0
}

type RegisterRequest struct {
	state        protoimpl.MessageState `protogen:"open.v1"`
	Registration *Registration          `protobuf:"bytes,1,opt,name=registration,proto3" json:"registration,omitempty"`
	// Refuse if the instance is registered and not unheard. This makes its name a lock.
	IfAbsent bool `protobuf:"varint,2,opt,name=if_absent,json=ifAbsent,proto3" json:"if_absent,omitempty"`
	// Makes the call safe to repeat, on any node. See IDEMPOTENCY KEYS above. A repeat
	// renews the first call's incarnation and returns it. If that has ended, it fails as
	// Renew does: register again with a new key.
	IdempotencyKey string `protobuf:"bytes,70,opt,name=idempotency_key,json=idempotencyKey,proto3" json:"idempotency_key,omitempty"`
	// With a key: a mark from before its first call.
	Mark []byte `protobuf:"bytes,20,opt,name=mark,proto3" json:"mark,omitempty"`
	// The only live incarnation that this call may replace, or 0 for none. See REVISIONS above.
	Replaces *uint64 `protobuf:"varint,21,opt,name=replaces,proto3,oneof" json:"replaces,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *RegisterRequest) Reset() {
	*x = RegisterRequest{}
	mi := &file_api_tideline_proto_msgTypes[33]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *RegisterRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*RegisterRequest) ProtoMessage() {}

func (x *RegisterRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[33]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use RegisterRequest.ProtoReflect.Descriptor instead.
func (*RegisterRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{33}
}

func (x *RegisterRequest) GetRegistration() *Registration {
	if x != nil {
		return x.Registration
	}
	return nil
}

func (x *RegisterRequest) GetIfAbsent() bool {
	if x != nil {
		return x.IfAbsent
	}
	return false
}

func (x *RegisterRequest) GetIdempotencyKey() string {
	if x != nil {
		return x.IdempotencyKey
	}
	return ""
}

func (x *RegisterRequest) GetMark() []byte {
	if x != nil {
		return x.Mark
	}
	return nil
}

func (x *RegisterRequest) GetReplaces() uint64 {
	if x != nil && x.Replaces != nil {
		return *x.Replaces
	}
	return 0
}

func (x *RegisterRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *RegisterRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type RegisterResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Renew, Update and Deregister need this.
	Incarnation   uint64         `protobuf:"varint,1,opt,name=incarnation,proto3" json:"incarnation,omitempty"`
	Write         *WriteResponse `protobuf:"bytes,2,opt,name=write,proto3" json:"write,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *RegisterResponse) Reset() {
	*x = RegisterResponse{}
	mi := &file_api_tideline_proto_msgTypes[34]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *RegisterResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*RegisterResponse) ProtoMessage() {}

func (x *RegisterResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[34]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use RegisterResponse.ProtoReflect.Descriptor instead.
func (*RegisterResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{34}
}

func (x *RegisterResponse) GetIncarnation() uint64 {
	if x != nil {
		return x.Incarnation
	}
	return 0
}

func (x *RegisterResponse) GetWrite() *WriteResponse {
	if x != nil {
		return x.Write
	}
	return nil
}

type DrainInstanceRequest struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Service  string                 `protobuf:"bytes,1,opt,name=service,proto3" json:"service,omitempty"`
	Instance string                 `protobuf:"bytes,2,opt,name=instance,proto3" json:"instance,omitempty"`
	// Leave it to the holder again.
	Undo bool `protobuf:"varint,3,opt,name=undo,proto3" json:"undo,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *DrainInstanceRequest) Reset() {
	*x = DrainInstanceRequest{}
	mi := &file_api_tideline_proto_msgTypes[35]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *DrainInstanceRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*DrainInstanceRequest) ProtoMessage() {}

func (x *DrainInstanceRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[35]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use DrainInstanceRequest.ProtoReflect.Descriptor instead.
func (*DrainInstanceRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{35}
}

func (x *DrainInstanceRequest) GetService() string {
	if x != nil {
		return x.Service
	}
	return ""
}

func (x *DrainInstanceRequest) GetInstance() string {
	if x != nil {
		return x.Instance
	}
	return ""
}

func (x *DrainInstanceRequest) GetUndo() bool {
	if x != nil {
		return x.Undo
	}
	return false
}

func (x *DrainInstanceRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *DrainInstanceRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type EvictInstanceRequest struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Service  string                 `protobuf:"bytes,1,opt,name=service,proto3" json:"service,omitempty"`
	Instance string                 `protobuf:"bytes,2,opt,name=instance,proto3" json:"instance,omitempty"`
	// The one to end. Without this or force, the call is FAILED_PRECONDITION, and its Conflict has the incarnation.
	Incarnation *uint64 `protobuf:"varint,3,opt,name=incarnation,proto3,oneof" json:"incarnation,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *EvictInstanceRequest) Reset() {
	*x = EvictInstanceRequest{}
	mi := &file_api_tideline_proto_msgTypes[36]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *EvictInstanceRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*EvictInstanceRequest) ProtoMessage() {}

func (x *EvictInstanceRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[36]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use EvictInstanceRequest.ProtoReflect.Descriptor instead.
func (*EvictInstanceRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{36}
}

func (x *EvictInstanceRequest) GetService() string {
	if x != nil {
		return x.Service
	}
	return ""
}

func (x *EvictInstanceRequest) GetInstance() string {
	if x != nil {
		return x.Instance
	}
	return ""
}

func (x *EvictInstanceRequest) GetIncarnation() uint64 {
	if x != nil && x.Incarnation != nil {
		return *x.Incarnation
	}
	return 0
}

func (x *EvictInstanceRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type LeaseRequest struct {
	state       protoimpl.MessageState `protogen:"open.v1"`
	Service     string                 `protobuf:"bytes,1,opt,name=service,proto3" json:"service,omitempty"`
	Instance    string                 `protobuf:"bytes,2,opt,name=instance,proto3" json:"instance,omitempty"`
	Incarnation uint64                 `protobuf:"varint,3,opt,name=incarnation,proto3" json:"incarnation,omitempty"`
	// For a renewal: the revision of the holder's last acknowledged Update, if any. If a recovery or
	// an accepted loss has undone that update, the renewal is NOT_FOUND, so that the holder registers again.
	Revision      uint64 `protobuf:"varint,10,opt,name=revision,proto3" json:"revision,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LeaseRequest) Reset() {
	*x = LeaseRequest{}
	mi := &file_api_tideline_proto_msgTypes[37]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LeaseRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LeaseRequest) ProtoMessage() {}

func (x *LeaseRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[37]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LeaseRequest.ProtoReflect.Descriptor instead.
func (*LeaseRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{37}
}

func (x *LeaseRequest) GetService() string {
	if x != nil {
		return x.Service
	}
	return ""
}

func (x *LeaseRequest) GetInstance() string {
	if x != nil {
		return x.Instance
	}
	return ""
}

func (x *LeaseRequest) GetIncarnation() uint64 {
	if x != nil {
		return x.Incarnation
	}
	return 0
}

func (x *LeaseRequest) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

type RenewResponse struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *RenewResponse) Reset() {
	*x = RenewResponse{}
	mi := &file_api_tideline_proto_msgTypes[38]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *RenewResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*RenewResponse) ProtoMessage() {}

func (x *RenewResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[38]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use RenewResponse.ProtoReflect.Descriptor instead.
func (*RenewResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{38}
}

type RenewManyRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Up to 1000.
	Leases []*LeaseRequest `protobuf:"bytes,1,rep,name=leases,proto3" json:"leases,omitempty"`
	// As in AppendManyRequest.
	TimeoutMs     uint32 `protobuf:"varint,2,opt,name=timeout_ms,json=timeoutMs,proto3" json:"timeout_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *RenewManyRequest) Reset() {
	*x = RenewManyRequest{}
	mi := &file_api_tideline_proto_msgTypes[39]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *RenewManyRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*RenewManyRequest) ProtoMessage() {}

func (x *RenewManyRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[39]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use RenewManyRequest.ProtoReflect.Descriptor instead.
func (*RenewManyRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{39}
}

func (x *RenewManyRequest) GetLeases() []*LeaseRequest {
	if x != nil {
		return x.Leases
	}
	return nil
}

func (x *RenewManyRequest) GetTimeoutMs() uint32 {
	if x != nil {
		return x.TimeoutMs
	}
	return 0
}

type UpdateRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Its service, instance and incarnation say which. Its TTL is ignored. Its revision is
	// the one that it replaces, and may be left out of an incarnation's first update.
	Registration *Registration `protobuf:"bytes,1,opt,name=registration,proto3" json:"registration,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *UpdateRequest) Reset() {
	*x = UpdateRequest{}
	mi := &file_api_tideline_proto_msgTypes[40]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *UpdateRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*UpdateRequest) ProtoMessage() {}

func (x *UpdateRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[40]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use UpdateRequest.ProtoReflect.Descriptor instead.
func (*UpdateRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{40}
}

func (x *UpdateRequest) GetRegistration() *Registration {
	if x != nil {
		return x.Registration
	}
	return nil
}

func (x *UpdateRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type DiscoverRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Source:
	//
	//	*DiscoverRequest_Service
	//	*DiscoverRequest_Prefix
	Source isDiscoverRequest_Source `protobuf_oneof:"source"`
	// Only instances that have all of these.
	Meta map[string]string `protobuf:"bytes,3,rep,name=meta,proto3" json:"meta,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"bytes,2,opt,name=value"`
	// As in ReadRequest.
	MaxStalenessMs uint32 `protobuf:"varint,4,opt,name=max_staleness_ms,json=maxStalenessMs,proto3" json:"max_staleness_ms,omitempty"`
	// For a prefix: at the deadline, return the shards that answered, not an error.
	AllowPartial bool `protobuf:"varint,5,opt,name=allow_partial,json=allowPartial,proto3" json:"allow_partial,omitempty"`
	// List every unheard instance too. Otherwise some are listed only while over half of
	// their service is unheard, so that a fault in the way to the cluster empties no list.
	// It is off because calls would go to the dead: set it to inspect the registry (journal/unheard-leases.md).
	IncludeUnheard bool `protobuf:"varint,60,opt,name=include_unheard,json=includeUnheard,proto3" json:"include_unheard,omitempty"`
	// With service: only this subset, of the instances that have meta. Not with include_unheard or since.
	// It spares you the whole list, and is off because it spreads callers less evenly: set it for a
	// service with thousands of instances (journal/large-services.md).
	Subset *Subset `protobuf:"bytes,141,opt,name=subset,proto3" json:"subset,omitempty"`
	// With service: the cursor of the list that you hold. The answer then has only_changes, unless they
	// are over 2 MiB or no longer retained. It implies include_unheard, so ask for the first list with that.
	Since         string `protobuf:"bytes,142,opt,name=since,proto3" json:"since,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *DiscoverRequest) Reset() {
	*x = DiscoverRequest{}
	mi := &file_api_tideline_proto_msgTypes[41]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *DiscoverRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*DiscoverRequest) ProtoMessage() {}

func (x *DiscoverRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[41]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use DiscoverRequest.ProtoReflect.Descriptor instead.
func (*DiscoverRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{41}
}

func (x *DiscoverRequest) GetSource() isDiscoverRequest_Source {
	if x != nil {
		return x.Source
	}
	return nil
}

func (x *DiscoverRequest) GetService() string {
	if x != nil {
		if x, ok := x.Source.(*DiscoverRequest_Service); ok {
			return x.Service
		}
	}
	return ""
}

func (x *DiscoverRequest) GetPrefix() string {
	if x != nil {
		if x, ok := x.Source.(*DiscoverRequest_Prefix); ok {
			return x.Prefix
		}
	}
	return ""
}

func (x *DiscoverRequest) GetMeta() map[string]string {
	if x != nil {
		return x.Meta
	}
	return nil
}

func (x *DiscoverRequest) GetMaxStalenessMs() uint32 {
	if x != nil {
		return x.MaxStalenessMs
	}
	return 0
}

func (x *DiscoverRequest) GetAllowPartial() bool {
	if x != nil {
		return x.AllowPartial
	}
	return false
}

func (x *DiscoverRequest) GetIncludeUnheard() bool {
	if x != nil {
		return x.IncludeUnheard
	}
	return false
}

func (x *DiscoverRequest) GetSubset() *Subset {
	if x != nil {
		return x.Subset
	}
	return nil
}

func (x *DiscoverRequest) GetSince() string {
	if x != nil {
		return x.Since
	}
	return ""
}

type isDiscoverRequest_Source interface {
	isDiscoverRequest_Source()
}

type DiscoverRequest_Service struct {
	Service string `protobuf:"bytes,1,opt,name=service,proto3,oneof"`
}

type DiscoverRequest_Prefix struct {
	Prefix string `protobuf:"bytes,2,opt,name=prefix,proto3,oneof"`
}

func (*DiscoverRequest_Service) isDiscoverRequest_Source() {}

func (*DiscoverRequest_Prefix) isDiscoverRequest_Source() {}

type DiscoverResponse struct {
	state     protoimpl.MessageState `protogen:"open.v1"`
	Instances []*Registration        `protobuf:"bytes,1,rep,name=instances,proto3" json:"instances,omitempty"`
	// A Watch of the same service or prefix can go on from here.
	Cursor string `protobuf:"bytes,2,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// As in ReadResponse; the worst of the shards that answered.
	StalenessMs uint64 `protobuf:"varint,3,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	// Not empty only with allow_partial: the list lacks these shards' instances.
	MissingShards []uint32 `protobuf:"varint,4,rep,packed,name=missing_shards,json=missingShards,proto3" json:"missing_shards,omitempty"`
	// Some of these instances may be dead though they are not marked unheard: a writer
	// can't tell whether they were renewed, or is late in marking or expiring them.
	ExpiryHeld bool `protobuf:"varint,5,opt,name=expiry_held,json=expiryHeld,proto3" json:"expiry_held,omitempty"`
	// With expiry_held: "paused", "no_quorum", "minority", "overloaded", "new_writer", "backlog" or "clock_margin".
	// docs/guarantees.md explains them. Others may be added.
	ExpiryHeldReason string `protobuf:"bytes,55,opt,name=expiry_held_reason,json=expiryHeldReason,proto3" json:"expiry_held_reason,omitempty"`
	// With since: instances are only those that are new or changed, and removed names those that are gone
	// or no longer have meta. Without this, instances replace your list.
	OnlyChanges   bool     `protobuf:"varint,142,opt,name=only_changes,json=onlyChanges,proto3" json:"only_changes,omitempty"`
	Removed       []string `protobuf:"bytes,143,rep,name=removed,proto3" json:"removed,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *DiscoverResponse) Reset() {
	*x = DiscoverResponse{}
	mi := &file_api_tideline_proto_msgTypes[42]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *DiscoverResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*DiscoverResponse) ProtoMessage() {}

func (x *DiscoverResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[42]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use DiscoverResponse.ProtoReflect.Descriptor instead.
func (*DiscoverResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{42}
}

func (x *DiscoverResponse) GetInstances() []*Registration {
	if x != nil {
		return x.Instances
	}
	return nil
}

func (x *DiscoverResponse) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *DiscoverResponse) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

func (x *DiscoverResponse) GetMissingShards() []uint32 {
	if x != nil {
		return x.MissingShards
	}
	return nil
}

func (x *DiscoverResponse) GetExpiryHeld() bool {
	if x != nil {
		return x.ExpiryHeld
	}
	return false
}

func (x *DiscoverResponse) GetExpiryHeldReason() string {
	if x != nil {
		return x.ExpiryHeldReason
	}
	return ""
}

func (x *DiscoverResponse) GetOnlyChanges() bool {
	if x != nil {
		return x.OnlyChanges
	}
	return false
}

func (x *DiscoverResponse) GetRemoved() []string {
	if x != nil {
		return x.Removed
	}
	return nil
}

type SaveCursorRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Name  string                 `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	// Empty deletes it.
	Cursor string `protobuf:"bytes,2,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// The revision that it replaces, or 0 for none.
	Revision *uint64 `protobuf:"varint,20,opt,name=revision,proto3,oneof" json:"revision,omitempty"`
	// See FENCES above.
	Fence *FencingToken `protobuf:"bytes,21,opt,name=fence,proto3" json:"fence,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	// In place of revision, seen and force: replace any earlier cursor of the same shards, and refuse to move back
	// or to delete. If you give the call up, it can pass a cursor that you have since moved back.
	OnlyForwards  bool `protobuf:"varint,24,opt,name=only_forwards,json=onlyForwards,proto3" json:"only_forwards,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *SaveCursorRequest) Reset() {
	*x = SaveCursorRequest{}
	mi := &file_api_tideline_proto_msgTypes[43]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *SaveCursorRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*SaveCursorRequest) ProtoMessage() {}

func (x *SaveCursorRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[43]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use SaveCursorRequest.ProtoReflect.Descriptor instead.
func (*SaveCursorRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{43}
}

func (x *SaveCursorRequest) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

func (x *SaveCursorRequest) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *SaveCursorRequest) GetRevision() uint64 {
	if x != nil && x.Revision != nil {
		return *x.Revision
	}
	return 0
}

func (x *SaveCursorRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *SaveCursorRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *SaveCursorRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

func (x *SaveCursorRequest) GetOnlyForwards() bool {
	if x != nil {
		return x.OnlyForwards
	}
	return false
}

type LoadCursorRequest struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Name          string                 `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LoadCursorRequest) Reset() {
	*x = LoadCursorRequest{}
	mi := &file_api_tideline_proto_msgTypes[44]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LoadCursorRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LoadCursorRequest) ProtoMessage() {}

func (x *LoadCursorRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[44]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LoadCursorRequest.ProtoReflect.Descriptor instead.
func (*LoadCursorRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{44}
}

func (x *LoadCursorRequest) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

type LoadCursorResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Empty if none is saved.
	Cursor string `protobuf:"bytes,1,opt,name=cursor,proto3" json:"cursor,omitempty"`
	// 0 if none is saved.
	Revision uint64 `protobuf:"varint,20,opt,name=revision,proto3" json:"revision,omitempty"`
	// A recovery has kept it though its save may have been refused.
	Unsure        bool `protobuf:"varint,21,opt,name=unsure,proto3" json:"unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LoadCursorResponse) Reset() {
	*x = LoadCursorResponse{}
	mi := &file_api_tideline_proto_msgTypes[45]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LoadCursorResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LoadCursorResponse) ProtoMessage() {}

func (x *LoadCursorResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[45]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LoadCursorResponse.ProtoReflect.Descriptor instead.
func (*LoadCursorResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{45}
}

func (x *LoadCursorResponse) GetCursor() string {
	if x != nil {
		return x.Cursor
	}
	return ""
}

func (x *LoadCursorResponse) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

func (x *LoadCursorResponse) GetUnsure() bool {
	if x != nil {
		return x.Unsure
	}
	return false
}

type StatusRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Describe each shard too.
	Shards        bool `protobuf:"varint,1,opt,name=shards,proto3" json:"shards,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *StatusRequest) Reset() {
	*x = StatusRequest{}
	mi := &file_api_tideline_proto_msgTypes[46]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *StatusRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*StatusRequest) ProtoMessage() {}

func (x *StatusRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[46]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use StatusRequest.ProtoReflect.Descriptor instead.
func (*StatusRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{46}
}

func (x *StatusRequest) GetShards() bool {
	if x != nil {
		return x.Shards
	}
	return false
}

type StatusResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The cluster's id in hexadecimal. Empty until it has formed.
	Cluster string `protobuf:"bytes,1,opt,name=cluster,proto3" json:"cluster,omitempty"`
	// The address of the epoch store's leader.
	Leader      string `protobuf:"bytes,2,opt,name=leader,proto3" json:"leader,omitempty"`
	MapVersion  uint64 `protobuf:"varint,3,opt,name=map_version,json=mapVersion,proto3" json:"map_version,omitempty"`
	RetentionMs uint64 `protobuf:"varint,4,opt,name=retention_ms,json=retentionMs,proto3" json:"retention_ms,omitempty"`
	Shards      uint32 `protobuf:"varint,5,opt,name=shards,proto3" json:"shards,omitempty"`
	// The shards whose writer answered, takes writes, and has a follower to commit them with.
	ShardsServing uint32 `protobuf:"varint,6,opt,name=shards_serving,json=shardsServing,proto3" json:"shards_serving,omitempty"`
	// The shards that aren't serving just now because they are moving. That is no problem.
	ShardsMoving uint32 `protobuf:"varint,10,opt,name=shards_moving,json=shardsMoving,proto3" json:"shards_moving,omitempty"`
	// The shards of which --max-bytes has dropped records that the retention would still keep.
	// The operator asked for that, so it is no problem either.
	ShardsShortened uint32         `protobuf:"varint,130,opt,name=shards_shortened,json=shardsShortened,proto3" json:"shards_shortened,omitempty"`
	Nodes           []*NodeSummary `protobuf:"bytes,7,rep,name=nodes,proto3" json:"nodes,omitempty"`
	// What is wrong, and what an operator can do about it. Empty when all is well.
	Problems []string `protobuf:"bytes,8,rep,name=problems,proto3" json:"problems,omitempty"`
	// The same problems, each with its kind and severity.
	Findings []*Problem `protobuf:"bytes,131,rep,name=findings,proto3" json:"findings,omitempty"`
	// The busiest streams of the last 5 to 10 seconds, busiest first.
	HotStreams []*HotStream    `protobuf:"bytes,132,rep,name=hot_streams,json=hotStreams,proto3" json:"hot_streams,omitempty"`
	Namespaces []*Namespace    `protobuf:"bytes,133,rep,name=namespaces,proto3" json:"namespaces,omitempty"`
	Groups     []*GroupSummary `protobuf:"bytes,134,rep,name=groups,proto3" json:"groups,omitempty"`
	// Empty unless the request asked for it.
	ShardList []*ShardSummary `protobuf:"bytes,9,rep,name=shard_list,json=shardList,proto3" json:"shard_list,omitempty"`
	// The id of the history that `tideline recover` last began, in hexadecimal. Empty before that.
	History string `protobuf:"bytes,200,opt,name=history,proto3" json:"history,omitempty"`
	// Which formats the nodes may write. `tideline upgrade finish` raises it.
	ClusterVersion uint32 `protobuf:"varint,180,opt,name=cluster_version,json=clusterVersion,proto3" json:"cluster_version,omitempty"`
	// By name. Empty if the nodes have no zones.
	Zones         []*ZoneSummary `protobuf:"bytes,480,rep,name=zones,proto3" json:"zones,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *StatusResponse) Reset() {
	*x = StatusResponse{}
	mi := &file_api_tideline_proto_msgTypes[47]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *StatusResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*StatusResponse) ProtoMessage() {}

func (x *StatusResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[47]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use StatusResponse.ProtoReflect.Descriptor instead.
func (*StatusResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{47}
}

func (x *StatusResponse) GetCluster() string {
	if x != nil {
		return x.Cluster
	}
	return ""
}

func (x *StatusResponse) GetLeader() string {
	if x != nil {
		return x.Leader
	}
	return ""
}

func (x *StatusResponse) GetMapVersion() uint64 {
	if x != nil {
		return x.MapVersion
	}
	return 0
}

func (x *StatusResponse) GetRetentionMs() uint64 {
	if x != nil {
		return x.RetentionMs
	}
	return 0
}

func (x *StatusResponse) GetShards() uint32 {
	if x != nil {
		return x.Shards
	}
	return 0
}

func (x *StatusResponse) GetShardsServing() uint32 {
	if x != nil {
		return x.ShardsServing
	}
	return 0
}

func (x *StatusResponse) GetShardsMoving() uint32 {
	if x != nil {
		return x.ShardsMoving
	}
	return 0
}

func (x *StatusResponse) GetShardsShortened() uint32 {
	if x != nil {
		return x.ShardsShortened
	}
	return 0
}

func (x *StatusResponse) GetNodes() []*NodeSummary {
	if x != nil {
		return x.Nodes
	}
	return nil
}

func (x *StatusResponse) GetProblems() []string {
	if x != nil {
		return x.Problems
	}
	return nil
}

func (x *StatusResponse) GetFindings() []*Problem {
	if x != nil {
		return x.Findings
	}
	return nil
}

func (x *StatusResponse) GetHotStreams() []*HotStream {
	if x != nil {
		return x.HotStreams
	}
	return nil
}

func (x *StatusResponse) GetNamespaces() []*Namespace {
	if x != nil {
		return x.Namespaces
	}
	return nil
}

func (x *StatusResponse) GetGroups() []*GroupSummary {
	if x != nil {
		return x.Groups
	}
	return nil
}

func (x *StatusResponse) GetShardList() []*ShardSummary {
	if x != nil {
		return x.ShardList
	}
	return nil
}

func (x *StatusResponse) GetHistory() string {
	if x != nil {
		return x.History
	}
	return ""
}

func (x *StatusResponse) GetClusterVersion() uint32 {
	if x != nil {
		return x.ClusterVersion
	}
	return 0
}

func (x *StatusResponse) GetZones() []*ZoneSummary {
	if x != nil {
		return x.Zones
	}
	return nil
}

type ZoneSummary struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Name  string                 `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	// The zone's nodes have synced every write to a shard that was acknowledged over so long ago. Absent while
	// that is unknown for some shard: its home there is silent or has just started, or it has none there.
	BehindMs      *uint64 `protobuf:"varint,2,opt,name=behind_ms,json=behindMs,proto3,oneof" json:"behind_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ZoneSummary) Reset() {
	*x = ZoneSummary{}
	mi := &file_api_tideline_proto_msgTypes[48]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ZoneSummary) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ZoneSummary) ProtoMessage() {}

func (x *ZoneSummary) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[48]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ZoneSummary.ProtoReflect.Descriptor instead.
func (*ZoneSummary) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{48}
}

func (x *ZoneSummary) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

func (x *ZoneSummary) GetBehindMs() uint64 {
	if x != nil && x.BehindMs != nil {
		return *x.BehindMs
	}
	return 0
}

type Problem struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Such as "disk_full". docs/monitoring.md lists the kinds, and more may be added.
	Kind string `protobuf:"bytes,1,opt,name=kind,proto3" json:"kind,omitempty"`
	// "warning" or "critical".
	Severity      string `protobuf:"bytes,2,opt,name=severity,proto3" json:"severity,omitempty"`
	Text          string `protobuf:"bytes,3,opt,name=text,proto3" json:"text,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Problem) Reset() {
	*x = Problem{}
	mi := &file_api_tideline_proto_msgTypes[49]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Problem) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Problem) ProtoMessage() {}

func (x *Problem) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[49]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Problem.ProtoReflect.Descriptor instead.
func (*Problem) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{49}
}

func (x *Problem) GetKind() string {
	if x != nil {
		return x.Kind
	}
	return ""
}

func (x *Problem) GetSeverity() string {
	if x != nil {
		return x.Severity
	}
	return ""
}

func (x *Problem) GetText() string {
	if x != nil {
		return x.Text
	}
	return ""
}

// A HotStream's rates are estimated from a sample of the appends.
type HotStream struct {
	state           protoimpl.MessageState `protogen:"open.v1"`
	Stream          string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	EventsPerSecond float64                `protobuf:"fixed64,2,opt,name=events_per_second,json=eventsPerSecond,proto3" json:"events_per_second,omitempty"`
	BytesPerSecond  float64                `protobuf:"fixed64,3,opt,name=bytes_per_second,json=bytesPerSecond,proto3" json:"bytes_per_second,omitempty"`
	unknownFields   protoimpl.UnknownFields
	sizeCache       protoimpl.SizeCache
}

func (x *HotStream) Reset() {
	*x = HotStream{}
	mi := &file_api_tideline_proto_msgTypes[50]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *HotStream) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*HotStream) ProtoMessage() {}

func (x *HotStream) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[50]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use HotStream.ProtoReflect.Descriptor instead.
func (*HotStream) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{50}
}

func (x *HotStream) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *HotStream) GetEventsPerSecond() float64 {
	if x != nil {
		return x.EventsPerSecond
	}
	return 0
}

func (x *HotStream) GetBytesPerSecond() float64 {
	if x != nil {
		return x.BytesPerSecond
	}
	return 0
}

type GroupSummary struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Group   string                 `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	Streams string                 `protobuf:"bytes,2,opt,name=streams,proto3" json:"streams,omitempty"`
	Members uint32                 `protobuf:"varint,3,opt,name=members,proto3" json:"members,omitempty"`
	// Up to 2 s old, and of so many shards.
	Lag           *GroupLag `protobuf:"bytes,4,opt,name=lag,proto3" json:"lag,omitempty"`
	Shards        uint32    `protobuf:"varint,5,opt,name=shards,proto3" json:"shards,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupSummary) Reset() {
	*x = GroupSummary{}
	mi := &file_api_tideline_proto_msgTypes[51]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupSummary) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupSummary) ProtoMessage() {}

func (x *GroupSummary) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[51]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupSummary.ProtoReflect.Descriptor instead.
func (*GroupSummary) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{51}
}

func (x *GroupSummary) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

func (x *GroupSummary) GetStreams() string {
	if x != nil {
		return x.Streams
	}
	return ""
}

func (x *GroupSummary) GetMembers() uint32 {
	if x != nil {
		return x.Members
	}
	return 0
}

func (x *GroupSummary) GetLag() *GroupLag {
	if x != nil {
		return x.Lag
	}
	return nil
}

func (x *GroupSummary) GetShards() uint32 {
	if x != nil {
		return x.Shards
	}
	return 0
}

type ShardSummary struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Shard uint32                 `protobuf:"varint,1,opt,name=shard,proto3" json:"shard,omitempty"`
	// Whether its writer answered, takes writes, and has a follower to commit them with.
	Serving bool `protobuf:"varint,2,opt,name=serving,proto3" json:"serving,omitempty"`
	// Whether it is in the middle of a planned change of epoch.
	Moving bool `protobuf:"varint,7,opt,name=moving,proto3" json:"moving,omitempty"`
	// The addresses of its writer, and of the followers that are taking its records.
	InSync []string `protobuf:"bytes,8,rep,name=in_sync,json=inSync,proto3" json:"in_sync,omitempty"`
	// The addresses of the nodes that keep its whole history.
	Homes []string `protobuf:"bytes,3,rep,name=homes,proto3" json:"homes,omitempty"`
	// The retained log is from horizon up to next.
	Horizon uint64 `protobuf:"varint,4,opt,name=horizon,proto3" json:"horizon,omitempty"`
	Next    uint64 `protobuf:"varint,5,opt,name=next,proto3" json:"next,omitempty"`
	// The newest 128 of the retained epochs, oldest first. The last is open.
	Epochs        []*EpochSummary `protobuf:"bytes,6,rep,name=epochs,proto3" json:"epochs,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ShardSummary) Reset() {
	*x = ShardSummary{}
	mi := &file_api_tideline_proto_msgTypes[52]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ShardSummary) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ShardSummary) ProtoMessage() {}

func (x *ShardSummary) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[52]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ShardSummary.ProtoReflect.Descriptor instead.
func (*ShardSummary) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{52}
}

func (x *ShardSummary) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *ShardSummary) GetServing() bool {
	if x != nil {
		return x.Serving
	}
	return false
}

func (x *ShardSummary) GetMoving() bool {
	if x != nil {
		return x.Moving
	}
	return false
}

func (x *ShardSummary) GetInSync() []string {
	if x != nil {
		return x.InSync
	}
	return nil
}

func (x *ShardSummary) GetHomes() []string {
	if x != nil {
		return x.Homes
	}
	return nil
}

func (x *ShardSummary) GetHorizon() uint64 {
	if x != nil {
		return x.Horizon
	}
	return 0
}

func (x *ShardSummary) GetNext() uint64 {
	if x != nil {
		return x.Next
	}
	return 0
}

func (x *ShardSummary) GetEpochs() []*EpochSummary {
	if x != nil {
		return x.Epochs
	}
	return nil
}

type EpochSummary struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Epoch uint64                 `protobuf:"varint,1,opt,name=epoch,proto3" json:"epoch,omitempty"`
	// Its first offset.
	Start uint64 `protobuf:"varint,2,opt,name=start,proto3" json:"start,omitempty"`
	// Addresses, the writer first.
	Replicas []string `protobuf:"bytes,3,rep,name=replicas,proto3" json:"replicas,omitempty"`
	// Why it began.
	Reason        string `protobuf:"bytes,4,opt,name=reason,proto3" json:"reason,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *EpochSummary) Reset() {
	*x = EpochSummary{}
	mi := &file_api_tideline_proto_msgTypes[53]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *EpochSummary) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*EpochSummary) ProtoMessage() {}

func (x *EpochSummary) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[53]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use EpochSummary.ProtoReflect.Descriptor instead.
func (*EpochSummary) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{53}
}

func (x *EpochSummary) GetEpoch() uint64 {
	if x != nil {
		return x.Epoch
	}
	return 0
}

func (x *EpochSummary) GetStart() uint64 {
	if x != nil {
		return x.Start
	}
	return 0
}

func (x *EpochSummary) GetReplicas() []string {
	if x != nil {
		return x.Replicas
	}
	return nil
}

func (x *EpochSummary) GetReason() string {
	if x != nil {
		return x.Reason
	}
	return ""
}

type NodeSummary struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Address string                 `protobuf:"bytes,1,opt,name=address,proto3" json:"address,omitempty"`
	Zone    string                 `protobuf:"bytes,2,opt,name=zone,proto3" json:"zone,omitempty"`
	// "active", "away", "draining", "joining" if it is not yet a member, or "apart" if it is in another history or cluster.
	State string `protobuf:"bytes,3,opt,name=state,proto3" json:"state,omitempty"`
	// Whether it answered. If not, the figures from repair_backlog on are unknown.
	Up bool `protobuf:"varint,4,opt,name=up,proto3" json:"up,omitempty"`
	// Whether it votes in the epoch store.
	Voter bool `protobuf:"varint,5,opt,name=voter,proto3" json:"voter,omitempty"`
	// In how many shards it is the writer, a replica of the open epoch, and a home.
	Writes   uint32 `protobuf:"varint,6,opt,name=writes,proto3" json:"writes,omitempty"`
	Replicas uint32 `protobuf:"varint,7,opt,name=replicas,proto3" json:"replicas,omitempty"`
	Homes    uint32 `protobuf:"varint,8,opt,name=homes,proto3" json:"homes,omitempty"`
	// The records that it has yet to copy, and the shards that it lacks something of.
	// Repair is done when both are 0.
	RepairBacklog uint64 `protobuf:"varint,9,opt,name=repair_backlog,json=repairBacklog,proto3" json:"repair_backlog,omitempty"`
	RepairShards  uint32 `protobuf:"varint,20,opt,name=repair_shards,json=repairShards,proto3" json:"repair_shards,omitempty"`
	// While it has records to copy: how fast it has lately done so, and how long the rest takes at
	// that rate. Both are 0 while it copies nothing.
	RepairBytesPerSecond uint64 `protobuf:"varint,300,opt,name=repair_bytes_per_second,json=repairBytesPerSecond,proto3" json:"repair_bytes_per_second,omitempty"`
	RepairLeftMs         uint64 `protobuf:"varint,302,opt,name=repair_left_ms,json=repairLeftMs,proto3" json:"repair_left_ms,omitempty"`
	// What it has waited for most: "peers" (their disks and links), "disk" (its own), "appends"
	// (it gives way to them), "repair_rate" (that flag) or "room". Others may be added.
	RepairLimitedBy string `protobuf:"bytes,301,opt,name=repair_limited_by,json=repairLimitedBy,proto3" json:"repair_limited_by,omitempty"`
	DiskBytes       uint64 `protobuf:"varint,10,opt,name=disk_bytes,json=diskBytes,proto3" json:"disk_bytes,omitempty"`
	Leases          uint64 `protobuf:"varint,11,opt,name=leases,proto3" json:"leases,omitempty"`
	Subscriptions   uint64 `protobuf:"varint,12,opt,name=subscriptions,proto3" json:"subscriptions,omitempty"`
	Sessions        uint64 `protobuf:"varint,13,opt,name=sessions,proto3" json:"sessions,omitempty"`
	// Totals since the node started: "events", "renewals", "expiries", "marks", "revivals",
	// "lookups" and "scans". Other names may come and go.
	Counters map[string]uint64 `protobuf:"bytes,14,rep,name=counters,proto3" json:"counters,omitempty" protobuf_key:"bytes,1,opt,name=key" protobuf_val:"varint,2,opt,name=value"`
	// A sample of the writes since the node started, by how long they took to
	// commit. Element i counts those of over half of 125 us << i, up to that; the
	// first also has all that are shorter, and the last all that are longer.
	CommitWaits []uint64 `protobuf:"varint,15,rep,packed,name=commit_waits,json=commitWaits,proto3" json:"commit_waits,omitempty"`
	// How many of its leases are marked unheard.
	UnheardLeases uint64 `protobuf:"varint,60,opt,name=unheard_leases,json=unheardLeases,proto3" json:"unheard_leases,omitempty"`
	// Why a shard that it writes holds expiry, or empty. It is a reason of DiscoverResponse, or
	// "absent_node", "mass_silence" or "handshakes", for which leases are marked unheard instead
	// of expiring.
	ExpiryHeldReason string `protobuf:"bytes,55,opt,name=expiry_held_reason,json=expiryHeldReason,proto3" json:"expiry_held_reason,omitempty"`
	// What the epoch store's leader finds wrong with it, or empty: "silent", "stuck disk", "full disk",
	// "slow disk", "short of CPU", "slow network" or just "slow". Others may be added.
	Fault string `protobuf:"bytes,16,opt,name=fault,proto3" json:"fault,omitempty"`
	// How long something has been wrong.
	FaultMs uint64 `protobuf:"varint,17,opt,name=fault_ms,json=faultMs,proto3" json:"fault_ms,omitempty"`
	// Whether other nodes write its shards because of that fault.
	Relieved bool `protobuf:"varint,18,opt,name=relieved,proto3" json:"relieved,omitempty"`
	// After a fault, how much longer it must be well to write its shards again.
	ProbationMs uint64 `protobuf:"varint,19,opt,name=probation_ms,json=probationMs,proto3" json:"probation_ms,omitempty"`
	// The longest that anything on its disk has gone since it was written or checked for
	// damage, and how long it may go. Beyond that, the status has a problem.
	OldestCheckMs uint64 `protobuf:"varint,160,opt,name=oldest_check_ms,json=oldestCheckMs,proto3" json:"oldest_check_ms,omitempty"`
	ScrubPeriodMs uint64 `protobuf:"varint,161,opt,name=scrub_period_ms,json=scrubPeriodMs,proto3" json:"scrub_period_ms,omitempty"`
	// Set if the node was started with --archive.
	Archive *ArchiveStatus `protobuf:"bytes,230,opt,name=archive,proto3" json:"archive,omitempty"`
	// The newest cluster version that its binary knows.
	NewestClusterVersion uint32 `protobuf:"varint,180,opt,name=newest_cluster_version,json=newestClusterVersion,proto3" json:"newest_cluster_version,omitempty"`
	// Of the shards that it writes.
	Timers        *TimerCounts `protobuf:"bytes,320,opt,name=timers,proto3" json:"timers,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *NodeSummary) Reset() {
	*x = NodeSummary{}
	mi := &file_api_tideline_proto_msgTypes[54]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *NodeSummary) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*NodeSummary) ProtoMessage() {}

func (x *NodeSummary) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[54]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use NodeSummary.ProtoReflect.Descriptor instead.
func (*NodeSummary) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{54}
}

func (x *NodeSummary) GetAddress() string {
	if x != nil {
		return x.Address
	}
	return ""
}

func (x *NodeSummary) GetZone() string {
	if x != nil {
		return x.Zone
	}
	return ""
}

func (x *NodeSummary) GetState() string {
	if x != nil {
		return x.State
	}
	return ""
}

func (x *NodeSummary) GetUp() bool {
	if x != nil {
		return x.Up
	}
	return false
}

func (x *NodeSummary) GetVoter() bool {
	if x != nil {
		return x.Voter
	}
	return false
}

func (x *NodeSummary) GetWrites() uint32 {
	if x != nil {
		return x.Writes
	}
	return 0
}

func (x *NodeSummary) GetReplicas() uint32 {
	if x != nil {
		return x.Replicas
	}
	return 0
}

func (x *NodeSummary) GetHomes() uint32 {
	if x != nil {
		return x.Homes
	}
	return 0
}

func (x *NodeSummary) GetRepairBacklog() uint64 {
	if x != nil {
		return x.RepairBacklog
	}
	return 0
}

func (x *NodeSummary) GetRepairShards() uint32 {
	if x != nil {
		return x.RepairShards
	}
	return 0
}

func (x *NodeSummary) GetRepairBytesPerSecond() uint64 {
	if x != nil {
		return x.RepairBytesPerSecond
	}
	return 0
}

func (x *NodeSummary) GetRepairLeftMs() uint64 {
	if x != nil {
		return x.RepairLeftMs
	}
	return 0
}

func (x *NodeSummary) GetRepairLimitedBy() string {
	if x != nil {
		return x.RepairLimitedBy
	}
	return ""
}

func (x *NodeSummary) GetDiskBytes() uint64 {
	if x != nil {
		return x.DiskBytes
	}
	return 0
}

func (x *NodeSummary) GetLeases() uint64 {
	if x != nil {
		return x.Leases
	}
	return 0
}

func (x *NodeSummary) GetSubscriptions() uint64 {
	if x != nil {
		return x.Subscriptions
	}
	return 0
}

func (x *NodeSummary) GetSessions() uint64 {
	if x != nil {
		return x.Sessions
	}
	return 0
}

func (x *NodeSummary) GetCounters() map[string]uint64 {
	if x != nil {
		return x.Counters
	}
	return nil
}

func (x *NodeSummary) GetCommitWaits() []uint64 {
	if x != nil {
		return x.CommitWaits
	}
	return nil
}

func (x *NodeSummary) GetUnheardLeases() uint64 {
	if x != nil {
		return x.UnheardLeases
	}
	return 0
}

func (x *NodeSummary) GetExpiryHeldReason() string {
	if x != nil {
		return x.ExpiryHeldReason
	}
	return ""
}

func (x *NodeSummary) GetFault() string {
	if x != nil {
		return x.Fault
	}
	return ""
}

func (x *NodeSummary) GetFaultMs() uint64 {
	if x != nil {
		return x.FaultMs
	}
	return 0
}

func (x *NodeSummary) GetRelieved() bool {
	if x != nil {
		return x.Relieved
	}
	return false
}

func (x *NodeSummary) GetProbationMs() uint64 {
	if x != nil {
		return x.ProbationMs
	}
	return 0
}

func (x *NodeSummary) GetOldestCheckMs() uint64 {
	if x != nil {
		return x.OldestCheckMs
	}
	return 0
}

func (x *NodeSummary) GetScrubPeriodMs() uint64 {
	if x != nil {
		return x.ScrubPeriodMs
	}
	return 0
}

func (x *NodeSummary) GetArchive() *ArchiveStatus {
	if x != nil {
		return x.Archive
	}
	return nil
}

func (x *NodeSummary) GetNewestClusterVersion() uint32 {
	if x != nil {
		return x.NewestClusterVersion
	}
	return 0
}

func (x *NodeSummary) GetTimers() *TimerCounts {
	if x != nil {
		return x.Timers
	}
	return nil
}

type TimerCounts struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Pending uint64                 `protobuf:"varint,1,opt,name=pending,proto3" json:"pending,omitempty"`
	// Those of them that have been due for over a second, and for how long the oldest has.
	Overdue   uint64 `protobuf:"varint,2,opt,name=overdue,proto3" json:"overdue,omitempty"`
	OverdueMs uint64 `protobuf:"varint,3,opt,name=overdue_ms,json=overdueMs,proto3" json:"overdue_ms,omitempty"`
	// Why some of those wait, if not just for their turn.
	Reason        string `protobuf:"bytes,4,opt,name=reason,proto3" json:"reason,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *TimerCounts) Reset() {
	*x = TimerCounts{}
	mi := &file_api_tideline_proto_msgTypes[55]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *TimerCounts) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*TimerCounts) ProtoMessage() {}

func (x *TimerCounts) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[55]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use TimerCounts.ProtoReflect.Descriptor instead.
func (*TimerCounts) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{55}
}

func (x *TimerCounts) GetPending() uint64 {
	if x != nil {
		return x.Pending
	}
	return 0
}

func (x *TimerCounts) GetOverdue() uint64 {
	if x != nil {
		return x.Overdue
	}
	return 0
}

func (x *TimerCounts) GetOverdueMs() uint64 {
	if x != nil {
		return x.OverdueMs
	}
	return 0
}

func (x *TimerCounts) GetReason() string {
	if x != nil {
		return x.Reason
	}
	return ""
}

type BackupRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The newest format of which the caller keeps every part and field. Below 4, the call is refused.
	// Below 5, it fails if the cluster has timers.
	Format        uint32 `protobuf:"varint,1,opt,name=format,proto3" json:"format,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupRequest) Reset() {
	*x = BackupRequest{}
	mi := &file_api_tideline_proto_msgTypes[56]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupRequest) ProtoMessage() {}

func (x *BackupRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[56]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupRequest.ProtoReflect.Descriptor instead.
func (*BackupRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{56}
}

func (x *BackupRequest) GetFormat() uint32 {
	if x != nil {
		return x.Format
	}
	return 0
}

// A backup is a header, each shard's pages in order, the saved cursors, fences and states, and an end.
type BackupPart struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Part:
	//
	//	*BackupPart_Header_
	//	*BackupPart_Cursor
	//	*BackupPart_Page_
	//	*BackupPart_End_
	//	*BackupPart_Fence
	//	*BackupPart_State_
	//	*BackupPart_Timer
	Part          isBackupPart_Part `protobuf_oneof:"part"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart) Reset() {
	*x = BackupPart{}
	mi := &file_api_tideline_proto_msgTypes[57]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart) ProtoMessage() {}

func (x *BackupPart) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[57]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart.ProtoReflect.Descriptor instead.
func (*BackupPart) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57}
}

func (x *BackupPart) GetPart() isBackupPart_Part {
	if x != nil {
		return x.Part
	}
	return nil
}

func (x *BackupPart) GetHeader() *BackupPart_Header {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_Header_); ok {
			return x.Header
		}
	}
	return nil
}

func (x *BackupPart) GetCursor() *BackupPart_SavedCursor {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_Cursor); ok {
			return x.Cursor
		}
	}
	return nil
}

func (x *BackupPart) GetPage() *BackupPart_Page {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_Page_); ok {
			return x.Page
		}
	}
	return nil
}

func (x *BackupPart) GetEnd() *BackupPart_End {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_End_); ok {
			return x.End
		}
	}
	return nil
}

func (x *BackupPart) GetFence() *FenceRequest {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_Fence); ok {
			return x.Fence
		}
	}
	return nil
}

func (x *BackupPart) GetState() *BackupPart_State {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_State_); ok {
			return x.State
		}
	}
	return nil
}

func (x *BackupPart) GetTimer() *BackupPart_State {
	if x != nil {
		if x, ok := x.Part.(*BackupPart_Timer); ok {
			return x.Timer
		}
	}
	return nil
}

type isBackupPart_Part interface {
	isBackupPart_Part()
}

type BackupPart_Header_ struct {
	Header *BackupPart_Header `protobuf:"bytes,1,opt,name=header,proto3,oneof"`
}

type BackupPart_Cursor struct {
	Cursor *BackupPart_SavedCursor `protobuf:"bytes,2,opt,name=cursor,proto3,oneof"`
}

type BackupPart_Page_ struct {
	Page *BackupPart_Page `protobuf:"bytes,3,opt,name=page,proto3,oneof"`
}

type BackupPart_End_ struct {
	End *BackupPart_End `protobuf:"bytes,4,opt,name=end,proto3,oneof"`
}

type BackupPart_Fence struct {
	Fence *FenceRequest `protobuf:"bytes,20,opt,name=fence,proto3,oneof"`
}

type BackupPart_State_ struct {
	State *BackupPart_State `protobuf:"bytes,5,opt,name=state,proto3,oneof"`
}

type BackupPart_Timer struct {
	// A pending timer. Only a backup of format 5 has any.
	Timer *BackupPart_State `protobuf:"bytes,6,opt,name=timer,proto3,oneof"`
}

func (*BackupPart_Header_) isBackupPart_Part() {}

func (*BackupPart_Cursor) isBackupPart_Part() {}

func (*BackupPart_Page_) isBackupPart_Part() {}

func (*BackupPart_End_) isBackupPart_Part() {}

func (*BackupPart_Fence) isBackupPart_Part() {}

func (*BackupPart_State_) isBackupPart_Part() {}

func (*BackupPart_Timer) isBackupPart_Part() {}

// To use a group, a token needs the rights to read and write its name, and to read its streams.
type Group struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Group string                 `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	// The prefix of its streams' names. CreateGroup needs it, and empty is every stream.
	Streams *string `protobuf:"bytes,2,opt,name=streams,proto3,oneof" json:"streams,omitempty"`
	// "oldest", "now", a time in RFC 3339, or a duration ago such as "2h". ResetGroup needs it, and otherwise empty is "oldest".
	From string `protobuf:"bytes,3,opt,name=from,proto3" json:"from,omitempty"`
	// An event that has failed so often is set aside, and its stream goes on. With 0 it is retried for ever.
	ParkAfter uint32 `protobuf:"varint,4,opt,name=park_after,json=parkAfter,proto3" json:"park_after,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Group) Reset() {
	*x = Group{}
	mi := &file_api_tideline_proto_msgTypes[58]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Group) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Group) ProtoMessage() {}

func (x *Group) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[58]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Group.ProtoReflect.Descriptor instead.
func (*Group) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{58}
}

func (x *Group) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

func (x *Group) GetStreams() string {
	if x != nil && x.Streams != nil {
		return *x.Streams
	}
	return ""
}

func (x *Group) GetFrom() string {
	if x != nil {
		return x.From
	}
	return ""
}

func (x *Group) GetParkAfter() uint32 {
	if x != nil {
		return x.ParkAfter
	}
	return 0
}

func (x *Group) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *Group) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type GroupChanged struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupChanged) Reset() {
	*x = GroupChanged{}
	mi := &file_api_tideline_proto_msgTypes[59]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupChanged) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupChanged) ProtoMessage() {}

func (x *GroupChanged) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[59]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupChanged.ProtoReflect.Descriptor instead.
func (*GroupChanged) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{59}
}

type ConsumeRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// These four are as in CreateGroup. But a call with "now" is refused if the group doesn't exist, since
	// you couldn't tell when its start was fixed. Call CreateGroup first.
	Group     string  `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	Streams   *string `protobuf:"bytes,2,opt,name=streams,proto3,oneof" json:"streams,omitempty"`
	From      string  `protobuf:"bytes,3,opt,name=from,proto3" json:"from,omitempty"`
	ParkAfter uint32  `protobuf:"varint,4,opt,name=park_after,json=parkAfter,proto3" json:"park_after,omitempty"`
	// How long the member's streams wait for it if it falls silent. The default is 10 s.
	TtlMs uint32 `protobuf:"varint,5,opt,name=ttl_ms,json=ttlMs,proto3" json:"ttl_ms,omitempty"`
	// How many batches may be unacknowledged, and how many events each may have. The defaults are 32 and 100, and the limits 1,000.
	MaxBatches uint32 `protobuf:"varint,6,opt,name=max_batches,json=maxBatches,proto3" json:"max_batches,omitempty"`
	MaxEvents  uint32 `protobuf:"varint,7,opt,name=max_events,json=maxEvents,proto3" json:"max_events,omitempty"`
	// For a member that joins again: that of its last Batch. It is refused if the group has been reset or deleted since.
	Generation uint64 `protobuf:"varint,8,opt,name=generation,proto3" json:"generation,omitempty"`
	// For a call that is made late, or again: a duration in from counts from so long before it.
	WaitedMs uint64 `protobuf:"varint,42,opt,name=waited_ms,json=waitedMs,proto3" json:"waited_ms,omitempty"`
	// As in ReadRequest, for a duration in from.
	AskedUnixMs int64 `protobuf:"varint,43,opt,name=asked_unix_ms,json=askedUnixMs,proto3" json:"asked_unix_ms,omitempty"`
	// No more batches come once the unacknowledged ones have about so many bytes. The default is 256 MiB.
	MaxBytes uint64 `protobuf:"varint,9,opt,name=max_bytes,json=maxBytes,proto3" json:"max_bytes,omitempty"`
	// Goes on with a member whose last Batch was resumable, in place of joining. It needs generation too.
	// The member keeps the ttl_ms that it joined with, and each of max_batches, max_events and max_bytes that is left out.
	// NOT_FOUND says that the member has ended: drop its batches, and join anew.
	Resume        *ConsumeRequest_Resume `protobuf:"bytes,10,opt,name=resume,proto3" json:"resume,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ConsumeRequest) Reset() {
	*x = ConsumeRequest{}
	mi := &file_api_tideline_proto_msgTypes[60]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ConsumeRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ConsumeRequest) ProtoMessage() {}

func (x *ConsumeRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[60]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ConsumeRequest.ProtoReflect.Descriptor instead.
func (*ConsumeRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{60}
}

func (x *ConsumeRequest) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

func (x *ConsumeRequest) GetStreams() string {
	if x != nil && x.Streams != nil {
		return *x.Streams
	}
	return ""
}

func (x *ConsumeRequest) GetFrom() string {
	if x != nil {
		return x.From
	}
	return ""
}

func (x *ConsumeRequest) GetParkAfter() uint32 {
	if x != nil {
		return x.ParkAfter
	}
	return 0
}

func (x *ConsumeRequest) GetTtlMs() uint32 {
	if x != nil {
		return x.TtlMs
	}
	return 0
}

func (x *ConsumeRequest) GetMaxBatches() uint32 {
	if x != nil {
		return x.MaxBatches
	}
	return 0
}

func (x *ConsumeRequest) GetMaxEvents() uint32 {
	if x != nil {
		return x.MaxEvents
	}
	return 0
}

func (x *ConsumeRequest) GetGeneration() uint64 {
	if x != nil {
		return x.Generation
	}
	return 0
}

func (x *ConsumeRequest) GetWaitedMs() uint64 {
	if x != nil {
		return x.WaitedMs
	}
	return 0
}

func (x *ConsumeRequest) GetAskedUnixMs() int64 {
	if x != nil {
		return x.AskedUnixMs
	}
	return 0
}

func (x *ConsumeRequest) GetMaxBytes() uint64 {
	if x != nil {
		return x.MaxBytes
	}
	return 0
}

func (x *ConsumeRequest) GetResume() *ConsumeRequest_Resume {
	if x != nil {
		return x.Resume
	}
	return nil
}

// A Batch is consecutive events of one stream. No other of that stream comes until it is acknowledged, so
// batches may be handled side by side. The call's first has no events, and nor has one after each 2 s, or quarter of the TTL, without another.
type Batch struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Member string                 `protobuf:"bytes,1,opt,name=member,proto3" json:"member,omitempty"`
	Id     uint64                 `protobuf:"varint,2,opt,name=id,proto3" json:"id,omitempty"`
	// A RESYNC comes alone. It says that events of its shard may have been gone before the group got to them.
	Events []*Event `protobuf:"bytes,3,rep,name=events,proto3" json:"events,omitempty"`
	// How often the first event has failed.
	Failures uint32 `protobuf:"varint,4,opt,name=failures,proto3" json:"failures,omitempty"`
	// The event is delivered again on request, out of its stream's order.
	WasParked bool `protobuf:"varint,5,opt,name=was_parked,json=wasParked,proto3" json:"was_parked,omitempty"`
	// The address of this node, for a caller behind a load balancer.
	Node string `protobuf:"bytes,6,opt,name=node,proto3" json:"node,omitempty"`
	// It changes when the group is reset, or deleted and made again.
	Generation uint64 `protobuf:"varint,7,opt,name=generation,proto3" json:"generation,omitempty"`
	// Another node can take the member over: see ConsumeRequest.resume. It is false until the cluster is at version 4.
	Resumable bool `protobuf:"varint,8,opt,name=resumable,proto3" json:"resumable,omitempty"`
	// What that node needs to know of this batch.
	Receipt       []byte `protobuf:"bytes,9,opt,name=receipt,proto3" json:"receipt,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Batch) Reset() {
	*x = Batch{}
	mi := &file_api_tideline_proto_msgTypes[61]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Batch) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Batch) ProtoMessage() {}

func (x *Batch) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[61]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Batch.ProtoReflect.Descriptor instead.
func (*Batch) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{61}
}

func (x *Batch) GetMember() string {
	if x != nil {
		return x.Member
	}
	return ""
}

func (x *Batch) GetId() uint64 {
	if x != nil {
		return x.Id
	}
	return 0
}

func (x *Batch) GetEvents() []*Event {
	if x != nil {
		return x.Events
	}
	return nil
}

func (x *Batch) GetFailures() uint32 {
	if x != nil {
		return x.Failures
	}
	return 0
}

func (x *Batch) GetWasParked() bool {
	if x != nil {
		return x.WasParked
	}
	return false
}

func (x *Batch) GetNode() string {
	if x != nil {
		return x.Node
	}
	return ""
}

func (x *Batch) GetGeneration() uint64 {
	if x != nil {
		return x.Generation
	}
	return 0
}

func (x *Batch) GetResumable() bool {
	if x != nil {
		return x.Resumable
	}
	return false
}

func (x *Batch) GetReceipt() []byte {
	if x != nil {
		return x.Receipt
	}
	return nil
}

type AcknowledgeRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// NOT_FOUND says that it has ended or, over HTTP, is at another node.
	Member string `protobuf:"bytes,1,opt,name=member,proto3" json:"member,omitempty"`
	// The batches that have been handled. Naming one twice does no harm.
	Ids      []uint64                      `protobuf:"varint,2,rep,packed,name=ids,proto3" json:"ids,omitempty"`
	Failures []*AcknowledgeRequest_Failure `protobuf:"bytes,3,rep,name=failures,proto3" json:"failures,omitempty"`
	// The caller has stopped work. The member ends, and its streams pass on at once.
	Leave bool `protobuf:"varint,4,opt,name=leave,proto3" json:"leave,omitempty"`
	// The caller only finishes what it has begun. No more batches come, and its other streams pass on at once.
	Drain         bool `protobuf:"varint,5,opt,name=drain,proto3" json:"drain,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *AcknowledgeRequest) Reset() {
	*x = AcknowledgeRequest{}
	mi := &file_api_tideline_proto_msgTypes[62]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *AcknowledgeRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*AcknowledgeRequest) ProtoMessage() {}

func (x *AcknowledgeRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[62]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use AcknowledgeRequest.ProtoReflect.Descriptor instead.
func (*AcknowledgeRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{62}
}

func (x *AcknowledgeRequest) GetMember() string {
	if x != nil {
		return x.Member
	}
	return ""
}

func (x *AcknowledgeRequest) GetIds() []uint64 {
	if x != nil {
		return x.Ids
	}
	return nil
}

func (x *AcknowledgeRequest) GetFailures() []*AcknowledgeRequest_Failure {
	if x != nil {
		return x.Failures
	}
	return nil
}

func (x *AcknowledgeRequest) GetLeave() bool {
	if x != nil {
		return x.Leave
	}
	return false
}

func (x *AcknowledgeRequest) GetDrain() bool {
	if x != nil {
		return x.Drain
	}
	return false
}

type AcknowledgeResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// No other member gets this one's batches for so long, counted from when you sent the call.
	ValidMs       uint32 `protobuf:"varint,1,opt,name=valid_ms,json=validMs,proto3" json:"valid_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *AcknowledgeResponse) Reset() {
	*x = AcknowledgeResponse{}
	mi := &file_api_tideline_proto_msgTypes[63]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *AcknowledgeResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*AcknowledgeResponse) ProtoMessage() {}

func (x *AcknowledgeResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[63]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use AcknowledgeResponse.ProtoReflect.Descriptor instead.
func (*AcknowledgeResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{63}
}

func (x *AcknowledgeResponse) GetValidMs() uint32 {
	if x != nil {
		return x.ValidMs
	}
	return 0
}

type GroupsRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Types that are valid to be assigned to Source:
	//
	//	*GroupsRequest_Group
	//	*GroupsRequest_Prefix
	Source        isGroupsRequest_Source `protobuf_oneof:"source"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupsRequest) Reset() {
	*x = GroupsRequest{}
	mi := &file_api_tideline_proto_msgTypes[64]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupsRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupsRequest) ProtoMessage() {}

func (x *GroupsRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[64]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupsRequest.ProtoReflect.Descriptor instead.
func (*GroupsRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{64}
}

func (x *GroupsRequest) GetSource() isGroupsRequest_Source {
	if x != nil {
		return x.Source
	}
	return nil
}

func (x *GroupsRequest) GetGroup() string {
	if x != nil {
		if x, ok := x.Source.(*GroupsRequest_Group); ok {
			return x.Group
		}
	}
	return ""
}

func (x *GroupsRequest) GetPrefix() string {
	if x != nil {
		if x, ok := x.Source.(*GroupsRequest_Prefix); ok {
			return x.Prefix
		}
	}
	return ""
}

type isGroupsRequest_Source interface {
	isGroupsRequest_Source()
}

type GroupsRequest_Group struct {
	Group string `protobuf:"bytes,1,opt,name=group,proto3,oneof"`
}

type GroupsRequest_Prefix struct {
	Prefix string `protobuf:"bytes,2,opt,name=prefix,proto3,oneof"`
}

func (*GroupsRequest_Group) isGroupsRequest_Source() {}

func (*GroupsRequest_Prefix) isGroupsRequest_Source() {}

type GroupsResponse struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Groups        []*GroupStatus         `protobuf:"bytes,1,rep,name=groups,proto3" json:"groups,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupsResponse) Reset() {
	*x = GroupsResponse{}
	mi := &file_api_tideline_proto_msgTypes[65]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupsResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupsResponse) ProtoMessage() {}

func (x *GroupsResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[65]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupsResponse.ProtoReflect.Descriptor instead.
func (*GroupsResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{65}
}

func (x *GroupsResponse) GetGroups() []*GroupStatus {
	if x != nil {
		return x.Groups
	}
	return nil
}

type GroupStatus struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Group         string                 `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	Streams       string                 `protobuf:"bytes,2,opt,name=streams,proto3" json:"streams,omitempty"`
	ParkAfter     uint32                 `protobuf:"varint,3,opt,name=park_after,json=parkAfter,proto3" json:"park_after,omitempty"`
	Members       []string               `protobuf:"bytes,4,rep,name=members,proto3" json:"members,omitempty"`
	Lag           *GroupLag              `protobuf:"bytes,5,opt,name=lag,proto3" json:"lag,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupStatus) Reset() {
	*x = GroupStatus{}
	mi := &file_api_tideline_proto_msgTypes[66]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupStatus) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupStatus) ProtoMessage() {}

func (x *GroupStatus) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[66]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupStatus.ProtoReflect.Descriptor instead.
func (*GroupStatus) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{66}
}

func (x *GroupStatus) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

func (x *GroupStatus) GetStreams() string {
	if x != nil {
		return x.Streams
	}
	return ""
}

func (x *GroupStatus) GetParkAfter() uint32 {
	if x != nil {
		return x.ParkAfter
	}
	return 0
}

func (x *GroupStatus) GetMembers() []string {
	if x != nil {
		return x.Members
	}
	return nil
}

func (x *GroupStatus) GetLag() *GroupLag {
	if x != nil {
		return x.Lag
	}
	return nil
}

type GroupLag struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Events that have not been acknowledged, and their streams.
	Events  uint64 `protobuf:"varint,1,opt,name=events,proto3" json:"events,omitempty"`
	Streams uint64 `protobuf:"varint,2,opt,name=streams,proto3" json:"streams,omitempty"`
	// Records that the group has yet to look at. Any of them may be one more such event.
	UnreadRecords uint64 `protobuf:"varint,3,opt,name=unread_records,json=unreadRecords,proto3" json:"unread_records,omitempty"`
	// No event counted in events is older than this, in Unix milliseconds. 0 is unknown.
	OldestMs int64 `protobuf:"varint,4,opt,name=oldest_ms,json=oldestMs,proto3" json:"oldest_ms,omitempty"`
	// Streams whose next event has failed.
	FailingStreams uint64 `protobuf:"varint,5,opt,name=failing_streams,json=failingStreams,proto3" json:"failing_streams,omitempty"`
	Parked         uint64 `protobuf:"varint,6,opt,name=parked,proto3" json:"parked,omitempty"`
	// How often events may have been gone before the group got to them.
	Gaps uint64 `protobuf:"varint,7,opt,name=gaps,proto3" json:"gaps,omitempty"`
	// Shards whose window of streams is full, and shards that have no room to save progress.
	FullWindows uint32 `protobuf:"varint,8,opt,name=full_windows,json=fullWindows,proto3" json:"full_windows,omitempty"`
	FullShards  uint32 `protobuf:"varint,9,opt,name=full_shards,json=fullShards,proto3" json:"full_shards,omitempty"`
	// Streams whose next event a handler has, and those that a member with a free slot could begin. A failing
	// stream waits once its retry is due. Their sum is how many slots the group could use. Nodes of 0.4.0 count neither, nor the times.
	RunningStreams uint64 `protobuf:"varint,10,opt,name=running_streams,json=runningStreams,proto3" json:"running_streams,omitempty"`
	WaitingStreams uint64 `protobuf:"varint,11,opt,name=waiting_streams,json=waitingStreams,proto3" json:"waiting_streams,omitempty"`
	// The longest that an event waits to be handled, or fails. The time of a handler that is still running is left
	// out, also for the events behind it. So this stays low during a long task, and rises when the group is behind.
	WaitingMs uint64 `protobuf:"varint,12,opt,name=waiting_ms,json=waitingMs,proto3" json:"waiting_ms,omitempty"`
	// The longest that a handler has had its event.
	RunningMs     uint64 `protobuf:"varint,13,opt,name=running_ms,json=runningMs,proto3" json:"running_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GroupLag) Reset() {
	*x = GroupLag{}
	mi := &file_api_tideline_proto_msgTypes[67]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GroupLag) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GroupLag) ProtoMessage() {}

func (x *GroupLag) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[67]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GroupLag.ProtoReflect.Descriptor instead.
func (*GroupLag) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{67}
}

func (x *GroupLag) GetEvents() uint64 {
	if x != nil {
		return x.Events
	}
	return 0
}

func (x *GroupLag) GetStreams() uint64 {
	if x != nil {
		return x.Streams
	}
	return 0
}

func (x *GroupLag) GetUnreadRecords() uint64 {
	if x != nil {
		return x.UnreadRecords
	}
	return 0
}

func (x *GroupLag) GetOldestMs() int64 {
	if x != nil {
		return x.OldestMs
	}
	return 0
}

func (x *GroupLag) GetFailingStreams() uint64 {
	if x != nil {
		return x.FailingStreams
	}
	return 0
}

func (x *GroupLag) GetParked() uint64 {
	if x != nil {
		return x.Parked
	}
	return 0
}

func (x *GroupLag) GetGaps() uint64 {
	if x != nil {
		return x.Gaps
	}
	return 0
}

func (x *GroupLag) GetFullWindows() uint32 {
	if x != nil {
		return x.FullWindows
	}
	return 0
}

func (x *GroupLag) GetFullShards() uint32 {
	if x != nil {
		return x.FullShards
	}
	return 0
}

func (x *GroupLag) GetRunningStreams() uint64 {
	if x != nil {
		return x.RunningStreams
	}
	return 0
}

func (x *GroupLag) GetWaitingStreams() uint64 {
	if x != nil {
		return x.WaitingStreams
	}
	return 0
}

func (x *GroupLag) GetWaitingMs() uint64 {
	if x != nil {
		return x.WaitingMs
	}
	return 0
}

func (x *GroupLag) GetRunningMs() uint64 {
	if x != nil {
		return x.RunningMs
	}
	return 0
}

type ListPendingRequest struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Group         string                 `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListPendingRequest) Reset() {
	*x = ListPendingRequest{}
	mi := &file_api_tideline_proto_msgTypes[68]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListPendingRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListPendingRequest) ProtoMessage() {}

func (x *ListPendingRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[68]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListPendingRequest.ProtoReflect.Descriptor instead.
func (*ListPendingRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{68}
}

func (x *ListPendingRequest) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

type ListPendingResponse struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Streams []*PendingStream       `protobuf:"bytes,1,rep,name=streams,proto3" json:"streams,omitempty"`
	// Every shard's writer gave its part less than this long before the list was sent.
	StalenessMs   uint64 `protobuf:"varint,2,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListPendingResponse) Reset() {
	*x = ListPendingResponse{}
	mi := &file_api_tideline_proto_msgTypes[69]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListPendingResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListPendingResponse) ProtoMessage() {}

func (x *ListPendingResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[69]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListPendingResponse.ProtoReflect.Descriptor instead.
func (*ListPendingResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{69}
}

func (x *ListPendingResponse) GetStreams() []*PendingStream {
	if x != nil {
		return x.Streams
	}
	return nil
}

func (x *ListPendingResponse) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

type PendingStream struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	State  PendingStream_State    `protobuf:"varint,2,opt,name=state,proto3,enum=tideline.v1.PendingStream_State" json:"state,omitempty"`
	// The one that has it, or is to get it. It is empty if the group has none.
	Member string `protobuf:"bytes,3,opt,name=member,proto3" json:"member,omitempty"`
	// The first event is no older than this, in Unix milliseconds.
	OldestMs int64 `protobuf:"varint,4,opt,name=oldest_ms,json=oldestMs,proto3" json:"oldest_ms,omitempty"`
	// The first event's failures, and one more while it runs.
	Attempts uint32 `protobuf:"varint,5,opt,name=attempts,proto3" json:"attempts,omitempty"`
	// Of the first event. A new writer doesn't know it until the next failure.
	LastError     string `protobuf:"bytes,6,opt,name=last_error,json=lastError,proto3" json:"last_error,omitempty"`
	Events        uint64 `protobuf:"varint,7,opt,name=events,proto3" json:"events,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *PendingStream) Reset() {
	*x = PendingStream{}
	mi := &file_api_tideline_proto_msgTypes[70]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *PendingStream) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*PendingStream) ProtoMessage() {}

func (x *PendingStream) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[70]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use PendingStream.ProtoReflect.Descriptor instead.
func (*PendingStream) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{70}
}

func (x *PendingStream) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *PendingStream) GetState() PendingStream_State {
	if x != nil {
		return x.State
	}
	return PendingStream_WAITING
}

func (x *PendingStream) GetMember() string {
	if x != nil {
		return x.Member
	}
	return ""
}

func (x *PendingStream) GetOldestMs() int64 {
	if x != nil {
		return x.OldestMs
	}
	return 0
}

func (x *PendingStream) GetAttempts() uint32 {
	if x != nil {
		return x.Attempts
	}
	return 0
}

func (x *PendingStream) GetLastError() string {
	if x != nil {
		return x.LastError
	}
	return ""
}

func (x *PendingStream) GetEvents() uint64 {
	if x != nil {
		return x.Events
	}
	return 0
}

type ParkedEvent struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Stream string                 `protobuf:"bytes,1,opt,name=stream,proto3" json:"stream,omitempty"`
	Shard  uint32                 `protobuf:"varint,2,opt,name=shard,proto3" json:"shard,omitempty"`
	Offset uint64                 `protobuf:"varint,3,opt,name=offset,proto3" json:"offset,omitempty"`
	// What its last failure said.
	Error string `protobuf:"bytes,4,opt,name=error,proto3" json:"error,omitempty"`
	// It is being delivered again.
	Retrying      bool `protobuf:"varint,5,opt,name=retrying,proto3" json:"retrying,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ParkedEvent) Reset() {
	*x = ParkedEvent{}
	mi := &file_api_tideline_proto_msgTypes[71]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ParkedEvent) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ParkedEvent) ProtoMessage() {}

func (x *ParkedEvent) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[71]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ParkedEvent.ProtoReflect.Descriptor instead.
func (*ParkedEvent) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{71}
}

func (x *ParkedEvent) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *ParkedEvent) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *ParkedEvent) GetOffset() uint64 {
	if x != nil {
		return x.Offset
	}
	return 0
}

func (x *ParkedEvent) GetError() string {
	if x != nil {
		return x.Error
	}
	return ""
}

func (x *ParkedEvent) GetRetrying() bool {
	if x != nil {
		return x.Retrying
	}
	return false
}

type ParkedRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Group string                 `protobuf:"bytes,1,opt,name=group,proto3" json:"group,omitempty"`
	// Only those of this stream, and with offset only that one.
	Stream string  `protobuf:"bytes,2,opt,name=stream,proto3" json:"stream,omitempty"`
	Offset *uint64 `protobuf:"varint,3,opt,name=offset,proto3,oneof" json:"offset,omitempty"`
	// For RetryParked and DiscardParked: see SEEN above. It needs stream, and is good only for that one. All streams at once take force.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ParkedRequest) Reset() {
	*x = ParkedRequest{}
	mi := &file_api_tideline_proto_msgTypes[72]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ParkedRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ParkedRequest) ProtoMessage() {}

func (x *ParkedRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[72]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ParkedRequest.ProtoReflect.Descriptor instead.
func (*ParkedRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{72}
}

func (x *ParkedRequest) GetGroup() string {
	if x != nil {
		return x.Group
	}
	return ""
}

func (x *ParkedRequest) GetStream() string {
	if x != nil {
		return x.Stream
	}
	return ""
}

func (x *ParkedRequest) GetOffset() uint64 {
	if x != nil && x.Offset != nil {
		return *x.Offset
	}
	return 0
}

func (x *ParkedRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *ParkedRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type ParkedResponse struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Events        []*ParkedEvent         `protobuf:"bytes,1,rep,name=events,proto3" json:"events,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ParkedResponse) Reset() {
	*x = ParkedResponse{}
	mi := &file_api_tideline_proto_msgTypes[73]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ParkedResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ParkedResponse) ProtoMessage() {}

func (x *ParkedResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[73]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ParkedResponse.ProtoReflect.Descriptor instead.
func (*ParkedResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{73}
}

func (x *ParkedResponse) GetEvents() []*ParkedEvent {
	if x != nil {
		return x.Events
	}
	return nil
}

// To use a lock, a token needs the rights to read and write its name.
type LockRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Lock  string                 `protobuf:"bytes,1,opt,name=lock,proto3" json:"lock,omitempty"`
	// The default is 10 s. A place keeps the TTL that it began with: a later call that gives another is refused.
	TtlMs uint32 `protobuf:"varint,2,opt,name=ttl_ms,json=ttlMs,proto3" json:"ttl_ms,omitempty"`
	// Shown to those who ask who holds it. Only the first call's counts.
	Value string `protobuf:"bytes,3,opt,name=value,proto3" json:"value,omitempty"`
	// From the first call's answer. To make that call safe to repeat for a minute, choose its
	// ticket yourself: 16 to 255 random characters, such as a UUID, and new for each turn.
	Ticket        string `protobuf:"bytes,4,opt,name=ticket,proto3" json:"ticket,omitempty"`
	Token         uint64 `protobuf:"varint,5,opt,name=token,proto3" json:"token,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LockRequest) Reset() {
	*x = LockRequest{}
	mi := &file_api_tideline_proto_msgTypes[74]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LockRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LockRequest) ProtoMessage() {}

func (x *LockRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[74]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LockRequest.ProtoReflect.Descriptor instead.
func (*LockRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{74}
}

func (x *LockRequest) GetLock() string {
	if x != nil {
		return x.Lock
	}
	return ""
}

func (x *LockRequest) GetTtlMs() uint32 {
	if x != nil {
		return x.TtlMs
	}
	return 0
}

func (x *LockRequest) GetValue() string {
	if x != nil {
		return x.Value
	}
	return ""
}

func (x *LockRequest) GetTicket() string {
	if x != nil {
		return x.Ticket
	}
	return ""
}

func (x *LockRequest) GetToken() uint64 {
	if x != nil {
		return x.Token
	}
	return 0
}

type LockResponse struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Ticket string                 `protobuf:"bytes,1,opt,name=ticket,proto3" json:"ticket,omitempty"`
	// The fencing token, which is higher than that of any earlier holder.
	Token         uint64 `protobuf:"varint,2,opt,name=token,proto3" json:"token,omitempty"`
	Held          bool   `protobuf:"varint,3,opt,name=held,proto3" json:"held,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LockResponse) Reset() {
	*x = LockResponse{}
	mi := &file_api_tideline_proto_msgTypes[75]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LockResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LockResponse) ProtoMessage() {}

func (x *LockResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[75]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LockResponse.ProtoReflect.Descriptor instead.
func (*LockResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{75}
}

func (x *LockResponse) GetTicket() string {
	if x != nil {
		return x.Ticket
	}
	return ""
}

func (x *LockResponse) GetToken() uint64 {
	if x != nil {
		return x.Token
	}
	return 0
}

func (x *LockResponse) GetHeld() bool {
	if x != nil {
		return x.Held
	}
	return false
}

type GetLockRequest struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Lock          string                 `protobuf:"bytes,1,opt,name=lock,proto3" json:"lock,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GetLockRequest) Reset() {
	*x = GetLockRequest{}
	mi := &file_api_tideline_proto_msgTypes[76]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GetLockRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GetLockRequest) ProtoMessage() {}

func (x *GetLockRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[76]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GetLockRequest.ProtoReflect.Descriptor instead.
func (*GetLockRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{76}
}

func (x *GetLockRequest) GetLock() string {
	if x != nil {
		return x.Lock
	}
	return ""
}

type LockQueue struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The holder first. Empty if the lock is free.
	Queue []*LockQueue_Holder `protobuf:"bytes,1,rep,name=queue,proto3" json:"queue,omitempty"`
	// It reflects every change that was acknowledged more than this long before it was sent. While that is
	// over 5 s, WatchLock repeats the queue every 2 s, and once more when it is current again.
	StalenessMs uint64 `protobuf:"varint,2,opt,name=staleness_ms,json=stalenessMs,proto3" json:"staleness_ms,omitempty"`
	// As in DiscoverResponse: unless it is empty, the queue may have dead contenders.
	// WatchLock doesn't repeat the queue when only this changes.
	ExpiryHeldReason string `protobuf:"bytes,3,opt,name=expiry_held_reason,json=expiryHeldReason,proto3" json:"expiry_held_reason,omitempty"`
	unknownFields    protoimpl.UnknownFields
	sizeCache        protoimpl.SizeCache
}

func (x *LockQueue) Reset() {
	*x = LockQueue{}
	mi := &file_api_tideline_proto_msgTypes[77]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LockQueue) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LockQueue) ProtoMessage() {}

func (x *LockQueue) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[77]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LockQueue.ProtoReflect.Descriptor instead.
func (*LockQueue) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{77}
}

func (x *LockQueue) GetQueue() []*LockQueue_Holder {
	if x != nil {
		return x.Queue
	}
	return nil
}

func (x *LockQueue) GetStalenessMs() uint64 {
	if x != nil {
		return x.StalenessMs
	}
	return 0
}

func (x *LockQueue) GetExpiryHeldReason() string {
	if x != nil {
		return x.ExpiryHeldReason
	}
	return ""
}

type PutRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Key   string                 `protobuf:"bytes,1,opt,name=key,proto3" json:"key,omitempty"`
	// Up to 64 KiB, and perhaps empty.
	//
	// Types that are valid to be assigned to Data:
	//
	//	*PutRequest_Value
	//	*PutRequest_Text
	Data isPutRequest_Data `protobuf_oneof:"data"`
	// The revision that it replaces, or 0 for none.
	Revision *uint64       `protobuf:"varint,4,opt,name=revision,proto3,oneof" json:"revision,omitempty"`
	Fence    *FencingToken `protobuf:"bytes,5,opt,name=fence,proto3" json:"fence,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *PutRequest) Reset() {
	*x = PutRequest{}
	mi := &file_api_tideline_proto_msgTypes[78]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *PutRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*PutRequest) ProtoMessage() {}

func (x *PutRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[78]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use PutRequest.ProtoReflect.Descriptor instead.
func (*PutRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{78}
}

func (x *PutRequest) GetKey() string {
	if x != nil {
		return x.Key
	}
	return ""
}

func (x *PutRequest) GetData() isPutRequest_Data {
	if x != nil {
		return x.Data
	}
	return nil
}

func (x *PutRequest) GetValue() []byte {
	if x != nil {
		if x, ok := x.Data.(*PutRequest_Value); ok {
			return x.Value
		}
	}
	return nil
}

func (x *PutRequest) GetText() string {
	if x != nil {
		if x, ok := x.Data.(*PutRequest_Text); ok {
			return x.Text
		}
	}
	return ""
}

func (x *PutRequest) GetRevision() uint64 {
	if x != nil && x.Revision != nil {
		return *x.Revision
	}
	return 0
}

func (x *PutRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *PutRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *PutRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type isPutRequest_Data interface {
	isPutRequest_Data()
}

type PutRequest_Value struct {
	Value []byte `protobuf:"bytes,2,opt,name=value,proto3,oneof"`
}

type PutRequest_Text struct {
	Text string `protobuf:"bytes,3,opt,name=text,proto3,oneof"`
}

func (*PutRequest_Value) isPutRequest_Data() {}

func (*PutRequest_Text) isPutRequest_Data() {}

type DeleteRequest struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Key      string                 `protobuf:"bytes,1,opt,name=key,proto3" json:"key,omitempty"`
	Revision *uint64                `protobuf:"varint,2,opt,name=revision,proto3,oneof" json:"revision,omitempty"`
	Fence    *FencingToken          `protobuf:"bytes,3,opt,name=fence,proto3" json:"fence,omitempty"`
	// See SEEN above.
	Seen *uint64 `protobuf:"varint,22,opt,name=seen,proto3,oneof" json:"seen,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *DeleteRequest) Reset() {
	*x = DeleteRequest{}
	mi := &file_api_tideline_proto_msgTypes[79]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *DeleteRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*DeleteRequest) ProtoMessage() {}

func (x *DeleteRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[79]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use DeleteRequest.ProtoReflect.Descriptor instead.
func (*DeleteRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{79}
}

func (x *DeleteRequest) GetKey() string {
	if x != nil {
		return x.Key
	}
	return ""
}

func (x *DeleteRequest) GetRevision() uint64 {
	if x != nil && x.Revision != nil {
		return *x.Revision
	}
	return 0
}

func (x *DeleteRequest) GetFence() *FencingToken {
	if x != nil {
		return x.Fence
	}
	return nil
}

func (x *DeleteRequest) GetSeen() uint64 {
	if x != nil && x.Seen != nil {
		return *x.Seen
	}
	return 0
}

func (x *DeleteRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type GetRequest struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Key           string                 `protobuf:"bytes,1,opt,name=key,proto3" json:"key,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *GetRequest) Reset() {
	*x = GetRequest{}
	mi := &file_api_tideline_proto_msgTypes[80]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *GetRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*GetRequest) ProtoMessage() {}

func (x *GetRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[80]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use GetRequest.ProtoReflect.Descriptor instead.
func (*GetRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{80}
}

func (x *GetRequest) GetKey() string {
	if x != nil {
		return x.Key
	}
	return ""
}

type ListValuesRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Prefix string                 `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	// After a loss that is yet to be confirmed, list what is left, and don't fail with DATA_LOSS.
	IncludeUnsure bool `protobuf:"varint,2,opt,name=include_unsure,json=includeUnsure,proto3" json:"include_unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ListValuesRequest) Reset() {
	*x = ListValuesRequest{}
	mi := &file_api_tideline_proto_msgTypes[81]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ListValuesRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ListValuesRequest) ProtoMessage() {}

func (x *ListValuesRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[81]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ListValuesRequest.ProtoReflect.Descriptor instead.
func (*ListValuesRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{81}
}

func (x *ListValuesRequest) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

func (x *ListValuesRequest) GetIncludeUnsure() bool {
	if x != nil {
		return x.IncludeUnsure
	}
	return false
}

type Value struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Key   string                 `protobuf:"bytes,1,opt,name=key,proto3" json:"key,omitempty"`
	Value []byte                 `protobuf:"bytes,2,opt,name=value,proto3" json:"value,omitempty"`
	// Rises with every change to the key.
	Revision uint64 `protobuf:"varint,3,opt,name=revision,proto3" json:"revision,omitempty"`
	// As in Event.
	Text *string `protobuf:"bytes,4,opt,name=text,proto3,oneof" json:"text,omitempty"`
	// It may have gone back in a loss that is yet to be confirmed, or its write may have been refused.
	Unsure        bool `protobuf:"varint,5,opt,name=unsure,proto3" json:"unsure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Value) Reset() {
	*x = Value{}
	mi := &file_api_tideline_proto_msgTypes[82]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Value) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Value) ProtoMessage() {}

func (x *Value) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[82]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Value.ProtoReflect.Descriptor instead.
func (*Value) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{82}
}

func (x *Value) GetKey() string {
	if x != nil {
		return x.Key
	}
	return ""
}

func (x *Value) GetValue() []byte {
	if x != nil {
		return x.Value
	}
	return nil
}

func (x *Value) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

func (x *Value) GetText() string {
	if x != nil && x.Text != nil {
		return *x.Text
	}
	return ""
}

func (x *Value) GetUnsure() bool {
	if x != nil {
		return x.Unsure
	}
	return false
}

type Values struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Values        []*Value               `protobuf:"bytes,1,rep,name=values,proto3" json:"values,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Values) Reset() {
	*x = Values{}
	mi := &file_api_tideline_proto_msgTypes[83]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Values) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Values) ProtoMessage() {}

func (x *Values) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[83]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Values.ProtoReflect.Descriptor instead.
func (*Values) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{83}
}

func (x *Values) GetValues() []*Value {
	if x != nil {
		return x.Values
	}
	return nil
}

// A Namespace is the streams whose names start with a prefix, less those of any longer prefix that is one too.
// The empty prefix is the default namespace, which always exists.
type Namespace struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Prefix string                 `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	// How long its events are kept. It is 0 with forever.
	RetentionMs uint64 `protobuf:"varint,2,opt,name=retention_ms,json=retentionMs,proto3" json:"retention_ms,omitempty"`
	Forever     bool   `protobuf:"varint,3,opt,name=forever,proto3" json:"forever,omitempty"`
	// The most bytes of one copy of its retained events, and the most events a second. 0 is no limit.
	QuotaBytes uint64   `protobuf:"varint,4,opt,name=quota_bytes,json=quotaBytes,proto3" json:"quota_bytes,omitempty"`
	Rate       uint64   `protobuf:"varint,5,opt,name=rate,proto3" json:"rate,omitempty"`
	WhenFull   WhenFull `protobuf:"varint,6,opt,name=when_full,json=whenFull,proto3,enum=tideline.v1.WhenFull" json:"when_full,omitempty"`
	// What counts against the quota: the events with their names and headers, and about 30 bytes for each.
	UsedBytes uint64 `protobuf:"varint,7,opt,name=used_bytes,json=usedBytes,proto3" json:"used_bytes,omitempty"`
	// Some shards are missing from used_bytes, since their writers didn't answer or are still counting.
	Partial bool `protobuf:"varint,8,opt,name=partial,proto3" json:"partial,omitempty"`
	// These are totals since the nodes started.
	AppendedEvents  uint64 `protobuf:"varint,9,opt,name=appended_events,json=appendedEvents,proto3" json:"appended_events,omitempty"`
	AppendedBytes   uint64 `protobuf:"varint,10,opt,name=appended_bytes,json=appendedBytes,proto3" json:"appended_bytes,omitempty"`
	RefusedForQuota uint64 `protobuf:"varint,11,opt,name=refused_for_quota,json=refusedForQuota,proto3" json:"refused_for_quota,omitempty"`
	RefusedForRate  uint64 `protobuf:"varint,12,opt,name=refused_for_rate,json=refusedForRate,proto3" json:"refused_for_rate,omitempty"`
	// No namespace has ever been set, so this is the default as the cluster was founded.
	AsFounded     bool `protobuf:"varint,13,opt,name=as_founded,json=asFounded,proto3" json:"as_founded,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *Namespace) Reset() {
	*x = Namespace{}
	mi := &file_api_tideline_proto_msgTypes[84]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *Namespace) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*Namespace) ProtoMessage() {}

func (x *Namespace) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[84]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use Namespace.ProtoReflect.Descriptor instead.
func (*Namespace) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{84}
}

func (x *Namespace) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

func (x *Namespace) GetRetentionMs() uint64 {
	if x != nil {
		return x.RetentionMs
	}
	return 0
}

func (x *Namespace) GetForever() bool {
	if x != nil {
		return x.Forever
	}
	return false
}

func (x *Namespace) GetQuotaBytes() uint64 {
	if x != nil {
		return x.QuotaBytes
	}
	return 0
}

func (x *Namespace) GetRate() uint64 {
	if x != nil {
		return x.Rate
	}
	return 0
}

func (x *Namespace) GetWhenFull() WhenFull {
	if x != nil {
		return x.WhenFull
	}
	return WhenFull_WHEN_FULL_UNSET
}

func (x *Namespace) GetUsedBytes() uint64 {
	if x != nil {
		return x.UsedBytes
	}
	return 0
}

func (x *Namespace) GetPartial() bool {
	if x != nil {
		return x.Partial
	}
	return false
}

func (x *Namespace) GetAppendedEvents() uint64 {
	if x != nil {
		return x.AppendedEvents
	}
	return 0
}

func (x *Namespace) GetAppendedBytes() uint64 {
	if x != nil {
		return x.AppendedBytes
	}
	return 0
}

func (x *Namespace) GetRefusedForQuota() uint64 {
	if x != nil {
		return x.RefusedForQuota
	}
	return 0
}

func (x *Namespace) GetRefusedForRate() uint64 {
	if x != nil {
		return x.RefusedForRate
	}
	return 0
}

func (x *Namespace) GetAsFounded() bool {
	if x != nil {
		return x.AsFounded
	}
	return false
}

// What is unset stays as it is. A new namespace begins with the retention that its streams had, and no limits.
type SetNamespaceRequest struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Prefix string                 `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	// Types that are valid to be assigned to Retention:
	//
	//	*SetNamespaceRequest_RetentionMs
	//	*SetNamespaceRequest_Forever
	Retention isSetNamespaceRequest_Retention `protobuf_oneof:"retention"`
	// These keep one tenant from taking all the room or throughput. They are off because they refuse appends,
	// or with TRIM drop events early: set them where tenants share a cluster (journal/namespaces.md).
	QuotaBytes *uint64  `protobuf:"varint,4,opt,name=quota_bytes,json=quotaBytes,proto3,oneof" json:"quota_bytes,omitempty"`
	Rate       *uint64  `protobuf:"varint,5,opt,name=rate,proto3,oneof" json:"rate,omitempty"`
	WhenFull   WhenFull `protobuf:"varint,6,opt,name=when_full,json=whenFull,proto3,enum=tideline.v1.WhenFull" json:"when_full,omitempty"`
	// Gives its streams back to the enclosing namespace. Set nothing else but confirm.
	Remove bool `protobuf:"varint,7,opt,name=remove,proto3" json:"remove,omitempty"`
	// Without this, and revision or force, a change that would drop events sooner is FAILED_PRECONDITION.
	Confirm bool `protobuf:"varint,8,opt,name=confirm,proto3" json:"confirm,omitempty"`
	// That of all namespaces, from Namespaces or a Conflict. If any has changed since, the call is FAILED_PRECONDITION.
	// Changing or removing a namespace takes this or force.
	Revision *uint64 `protobuf:"varint,9,opt,name=revision,proto3,oneof" json:"revision,omitempty"`
	// See FORCE above.
	Force         bool `protobuf:"varint,23,opt,name=force,proto3" json:"force,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *SetNamespaceRequest) Reset() {
	*x = SetNamespaceRequest{}
	mi := &file_api_tideline_proto_msgTypes[85]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *SetNamespaceRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*SetNamespaceRequest) ProtoMessage() {}

func (x *SetNamespaceRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[85]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use SetNamespaceRequest.ProtoReflect.Descriptor instead.
func (*SetNamespaceRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{85}
}

func (x *SetNamespaceRequest) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

func (x *SetNamespaceRequest) GetRetention() isSetNamespaceRequest_Retention {
	if x != nil {
		return x.Retention
	}
	return nil
}

func (x *SetNamespaceRequest) GetRetentionMs() uint64 {
	if x != nil {
		if x, ok := x.Retention.(*SetNamespaceRequest_RetentionMs); ok {
			return x.RetentionMs
		}
	}
	return 0
}

func (x *SetNamespaceRequest) GetForever() bool {
	if x != nil {
		if x, ok := x.Retention.(*SetNamespaceRequest_Forever); ok {
			return x.Forever
		}
	}
	return false
}

func (x *SetNamespaceRequest) GetQuotaBytes() uint64 {
	if x != nil && x.QuotaBytes != nil {
		return *x.QuotaBytes
	}
	return 0
}

func (x *SetNamespaceRequest) GetRate() uint64 {
	if x != nil && x.Rate != nil {
		return *x.Rate
	}
	return 0
}

func (x *SetNamespaceRequest) GetWhenFull() WhenFull {
	if x != nil {
		return x.WhenFull
	}
	return WhenFull_WHEN_FULL_UNSET
}

func (x *SetNamespaceRequest) GetRemove() bool {
	if x != nil {
		return x.Remove
	}
	return false
}

func (x *SetNamespaceRequest) GetConfirm() bool {
	if x != nil {
		return x.Confirm
	}
	return false
}

func (x *SetNamespaceRequest) GetRevision() uint64 {
	if x != nil && x.Revision != nil {
		return *x.Revision
	}
	return 0
}

func (x *SetNamespaceRequest) GetForce() bool {
	if x != nil {
		return x.Force
	}
	return false
}

type isSetNamespaceRequest_Retention interface {
	isSetNamespaceRequest_Retention()
}

type SetNamespaceRequest_RetentionMs struct {
	RetentionMs uint64 `protobuf:"varint,2,opt,name=retention_ms,json=retentionMs,proto3,oneof"`
}

type SetNamespaceRequest_Forever struct {
	Forever bool `protobuf:"varint,3,opt,name=forever,proto3,oneof"`
}

func (*SetNamespaceRequest_RetentionMs) isSetNamespaceRequest_Retention() {}

func (*SetNamespaceRequest_Forever) isSetNamespaceRequest_Retention() {}

type NamespaceChanged struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *NamespaceChanged) Reset() {
	*x = NamespaceChanged{}
	mi := &file_api_tideline_proto_msgTypes[86]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *NamespaceChanged) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*NamespaceChanged) ProtoMessage() {}

func (x *NamespaceChanged) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[86]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use NamespaceChanged.ProtoReflect.Descriptor instead.
func (*NamespaceChanged) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{86}
}

type NamespacesRequest struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// Only those whose prefix starts with this.
	Prefix        string `protobuf:"bytes,1,opt,name=prefix,proto3" json:"prefix,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *NamespacesRequest) Reset() {
	*x = NamespacesRequest{}
	mi := &file_api_tideline_proto_msgTypes[87]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *NamespacesRequest) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*NamespacesRequest) ProtoMessage() {}

func (x *NamespacesRequest) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[87]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use NamespacesRequest.ProtoReflect.Descriptor instead.
func (*NamespacesRequest) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{87}
}

func (x *NamespacesRequest) GetPrefix() string {
	if x != nil {
		return x.Prefix
	}
	return ""
}

type NamespacesResponse struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// In order of prefix.
	Namespaces []*Namespace `protobuf:"bytes,1,rep,name=namespaces,proto3" json:"namespaces,omitempty"`
	// For SetNamespace. It rises with every change to any namespace.
	Revision      uint64 `protobuf:"varint,2,opt,name=revision,proto3" json:"revision,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *NamespacesResponse) Reset() {
	*x = NamespacesResponse{}
	mi := &file_api_tideline_proto_msgTypes[88]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *NamespacesResponse) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*NamespacesResponse) ProtoMessage() {}

func (x *NamespacesResponse) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[88]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use NamespacesResponse.ProtoReflect.Descriptor instead.
func (*NamespacesResponse) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{88}
}

func (x *NamespacesResponse) GetNamespaces() []*Namespace {
	if x != nil {
		return x.Namespaces
	}
	return nil
}

func (x *NamespacesResponse) GetRevision() uint64 {
	if x != nil {
		return x.Revision
	}
	return 0
}

// The cluster's archive, as one node sees it.
type ArchiveStatus struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// The size and number of all shards' packs in it.
	Bytes uint64 `protobuf:"varint,1,opt,name=bytes,proto3" json:"bytes,omitempty"`
	Packs uint64 `protobuf:"varint,2,opt,name=packs,proto3" json:"packs,omitempty"`
	// How long the disks keep what is archived, or 0 for the whole retention.
	LocalMs uint64 `protobuf:"varint,3,opt,name=local_ms,json=localMs,proto3" json:"local_ms,omitempty"`
	// The committed records of this node's shards that are not in it yet.
	UnarchivedRecords uint64 `protobuf:"varint,4,opt,name=unarchived_records,json=unarchivedRecords,proto3" json:"unarchived_records,omitempty"`
	// The longest that one of those shards has had an upload due without the archive growing.
	StalledMs uint64 `protobuf:"varint,5,opt,name=stalled_ms,json=stalledMs,proto3" json:"stalled_ms,omitempty"`
	// Totals since the node started.
	FailedJobs  uint64 `protobuf:"varint,6,opt,name=failed_jobs,json=failedJobs,proto3" json:"failed_jobs,omitempty"`
	FailedReads uint64 `protobuf:"varint,7,opt,name=failed_reads,json=failedReads,proto3" json:"failed_reads,omitempty"`
	// The era in which this node writes to it, or 0 until it may. Each start of the whole cluster begins one.
	Era uint64 `protobuf:"fixed64,8,opt,name=era,proto3" json:"era,omitempty"`
	// Not 0 while older objects are kept for any copy of the cluster, which is until `tideline archive claim`.
	Hold uint64 `protobuf:"fixed64,9,opt,name=hold,proto3" json:"hold,omitempty"`
	// Names the last `tideline archive finish`, or is 0. Its writes_stopped lasts until `tideline archive resume`.
	Finish        uint64 `protobuf:"varint,10,opt,name=finish,proto3" json:"finish,omitempty"`
	WritesStopped bool   `protobuf:"varint,11,opt,name=writes_stopped,json=writesStopped,proto3" json:"writes_stopped,omitempty"`
	// Every shard has its final marker, so a restore would have all that was acknowledged.
	Finished      bool `protobuf:"varint,12,opt,name=finished,proto3" json:"finished,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ArchiveStatus) Reset() {
	*x = ArchiveStatus{}
	mi := &file_api_tideline_proto_msgTypes[89]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ArchiveStatus) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ArchiveStatus) ProtoMessage() {}

func (x *ArchiveStatus) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[89]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ArchiveStatus.ProtoReflect.Descriptor instead.
func (*ArchiveStatus) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{89}
}

func (x *ArchiveStatus) GetBytes() uint64 {
	if x != nil {
		return x.Bytes
	}
	return 0
}

func (x *ArchiveStatus) GetPacks() uint64 {
	if x != nil {
		return x.Packs
	}
	return 0
}

func (x *ArchiveStatus) GetLocalMs() uint64 {
	if x != nil {
		return x.LocalMs
	}
	return 0
}

func (x *ArchiveStatus) GetUnarchivedRecords() uint64 {
	if x != nil {
		return x.UnarchivedRecords
	}
	return 0
}

func (x *ArchiveStatus) GetStalledMs() uint64 {
	if x != nil {
		return x.StalledMs
	}
	return 0
}

func (x *ArchiveStatus) GetFailedJobs() uint64 {
	if x != nil {
		return x.FailedJobs
	}
	return 0
}

func (x *ArchiveStatus) GetFailedReads() uint64 {
	if x != nil {
		return x.FailedReads
	}
	return 0
}

func (x *ArchiveStatus) GetEra() uint64 {
	if x != nil {
		return x.Era
	}
	return 0
}

func (x *ArchiveStatus) GetHold() uint64 {
	if x != nil {
		return x.Hold
	}
	return 0
}

func (x *ArchiveStatus) GetFinish() uint64 {
	if x != nil {
		return x.Finish
	}
	return 0
}

func (x *ArchiveStatus) GetWritesStopped() bool {
	if x != nil {
		return x.WritesStopped
	}
	return false
}

func (x *ArchiveStatus) GetFinished() bool {
	if x != nil {
		return x.Finished
	}
	return false
}

type WatchManyRequest_Change struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// You choose it. It must differ from that of every other watch of the call.
	Id uint64 `protobuf:"varint,1,opt,name=id,proto3" json:"id,omitempty"`
	// Begins the watch. The time of this message counts as that of its call, as for as_of_ms.
	Start *WatchRequest `protobuf:"bytes,2,opt,name=start,proto3" json:"start,omitempty"`
	// Adds to its credit, which begins at 0. It is sent events while that is above 0, and each takes off
	// about its size in bytes. So begin with what you are willing to hold, and give back each cost once you have read those events.
	Credit uint32 `protobuf:"varint,3,opt,name=credit,proto3" json:"credit,omitempty"`
	// Ends the watch. Some of its events may still come.
	Stop          bool `protobuf:"varint,4,opt,name=stop,proto3" json:"stop,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WatchManyRequest_Change) Reset() {
	*x = WatchManyRequest_Change{}
	mi := &file_api_tideline_proto_msgTypes[91]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WatchManyRequest_Change) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WatchManyRequest_Change) ProtoMessage() {}

func (x *WatchManyRequest_Change) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[91]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WatchManyRequest_Change.ProtoReflect.Descriptor instead.
func (*WatchManyRequest_Change) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{20, 0}
}

func (x *WatchManyRequest_Change) GetId() uint64 {
	if x != nil {
		return x.Id
	}
	return 0
}

func (x *WatchManyRequest_Change) GetStart() *WatchRequest {
	if x != nil {
		return x.Start
	}
	return nil
}

func (x *WatchManyRequest_Change) GetCredit() uint32 {
	if x != nil {
		return x.Credit
	}
	return 0
}

func (x *WatchManyRequest_Change) GetStop() bool {
	if x != nil {
		return x.Stop
	}
	return false
}

type WatchManyResponse_Part struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Id     uint64                 `protobuf:"varint,1,opt,name=id,proto3" json:"id,omitempty"`
	Events []*Event               `protobuf:"bytes,2,rep,name=events,proto3" json:"events,omitempty"`
	// What these events have taken of the watch's credit.
	Cost uint32 `protobuf:"varint,3,opt,name=cost,proto3" json:"cost,omitempty"`
	// Unless it is 0, the watch has ended after these events, as a call of Watch would have with this gRPC code.
	Code          uint32 `protobuf:"varint,4,opt,name=code,proto3" json:"code,omitempty"`
	Message       string `protobuf:"bytes,5,opt,name=message,proto3" json:"message,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *WatchManyResponse_Part) Reset() {
	*x = WatchManyResponse_Part{}
	mi := &file_api_tideline_proto_msgTypes[92]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *WatchManyResponse_Part) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*WatchManyResponse_Part) ProtoMessage() {}

func (x *WatchManyResponse_Part) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[92]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use WatchManyResponse_Part.ProtoReflect.Descriptor instead.
func (*WatchManyResponse_Part) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{21, 0}
}

func (x *WatchManyResponse_Part) GetId() uint64 {
	if x != nil {
		return x.Id
	}
	return 0
}

func (x *WatchManyResponse_Part) GetEvents() []*Event {
	if x != nil {
		return x.Events
	}
	return nil
}

func (x *WatchManyResponse_Part) GetCost() uint32 {
	if x != nil {
		return x.Cost
	}
	return 0
}

func (x *WatchManyResponse_Part) GetCode() uint32 {
	if x != nil {
		return x.Code
	}
	return 0
}

func (x *WatchManyResponse_Part) GetMessage() string {
	if x != nil {
		return x.Message
	}
	return ""
}

type BackupPart_Header struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Cluster uint64                 `protobuf:"fixed64,1,opt,name=cluster,proto3" json:"cluster,omitempty"`
	Shards  uint32                 `protobuf:"varint,2,opt,name=shards,proto3" json:"shards,omitempty"`
	// When the backup began, by the clock of the node that made it.
	UnixMs int64 `protobuf:"varint,3,opt,name=unix_ms,json=unixMs,proto3" json:"unix_ms,omitempty"`
	// Before format 4, in place of the end's.
	Namespaces    []*Namespace `protobuf:"bytes,4,rep,name=namespaces,proto3" json:"namespaces,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_Header) Reset() {
	*x = BackupPart_Header{}
	mi := &file_api_tideline_proto_msgTypes[99]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_Header) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_Header) ProtoMessage() {}

func (x *BackupPart_Header) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[99]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_Header.ProtoReflect.Descriptor instead.
func (*BackupPart_Header) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 0}
}

func (x *BackupPart_Header) GetCluster() uint64 {
	if x != nil {
		return x.Cluster
	}
	return 0
}

func (x *BackupPart_Header) GetShards() uint32 {
	if x != nil {
		return x.Shards
	}
	return 0
}

func (x *BackupPart_Header) GetUnixMs() int64 {
	if x != nil {
		return x.UnixMs
	}
	return 0
}

func (x *BackupPart_Header) GetNamespaces() []*Namespace {
	if x != nil {
		return x.Namespaces
	}
	return nil
}

type BackupPart_SavedCursor struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Name  string                 `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	Shard uint32                 `protobuf:"varint,2,opt,name=shard,proto3" json:"shard,omitempty"`
	// The offset at which it goes on. Unset if it is not a place in one shard.
	Next *uint64 `protobuf:"varint,3,opt,name=next,proto3,oneof" json:"next,omitempty"`
	// It came from an earlier restore, and has yet to say resync for events that were gone then.
	Overtaken bool `protobuf:"varint,4,opt,name=overtaken,proto3" json:"overtaken,omitempty"`
	// In place of shard and next, for a watch of all streams under a prefix: where it goes on in each shard.
	Nexts []uint64 `protobuf:"varint,5,rep,packed,name=nexts,proto3" json:"nexts,omitempty"`
	// Set alone with name, for a value that is no cursor of this cluster.
	Value []byte `protobuf:"bytes,6,opt,name=value,proto3,oneof" json:"value,omitempty"`
	// Its reader began at this time, and gets no earlier event.
	NotBeforeMs   int64 `protobuf:"varint,7,opt,name=not_before_ms,json=notBeforeMs,proto3" json:"not_before_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_SavedCursor) Reset() {
	*x = BackupPart_SavedCursor{}
	mi := &file_api_tideline_proto_msgTypes[100]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_SavedCursor) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_SavedCursor) ProtoMessage() {}

func (x *BackupPart_SavedCursor) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[100]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_SavedCursor.ProtoReflect.Descriptor instead.
func (*BackupPart_SavedCursor) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 1}
}

func (x *BackupPart_SavedCursor) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

func (x *BackupPart_SavedCursor) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *BackupPart_SavedCursor) GetNext() uint64 {
	if x != nil && x.Next != nil {
		return *x.Next
	}
	return 0
}

func (x *BackupPart_SavedCursor) GetOvertaken() bool {
	if x != nil {
		return x.Overtaken
	}
	return false
}

func (x *BackupPart_SavedCursor) GetNexts() []uint64 {
	if x != nil {
		return x.Nexts
	}
	return nil
}

func (x *BackupPart_SavedCursor) GetValue() []byte {
	if x != nil {
		return x.Value
	}
	return nil
}

func (x *BackupPart_SavedCursor) GetNotBeforeMs() int64 {
	if x != nil {
		return x.NotBeforeMs
	}
	return 0
}

// One entry of a state machine, which alone knows what its data means.
type BackupPart_State struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Machine string                 `protobuf:"bytes,1,opt,name=machine,proto3" json:"machine,omitempty"`
	Shard   uint32                 `protobuf:"varint,2,opt,name=shard,proto3" json:"shard,omitempty"`
	Name    string                 `protobuf:"bytes,3,opt,name=name,proto3" json:"name,omitempty"`
	Data    []byte                 `protobuf:"bytes,4,opt,name=data,proto3" json:"data,omitempty"`
	// The places in the log that it refers to. A restore moves them along with the events.
	Places        []*BackupPart_Place `protobuf:"bytes,5,rep,name=places,proto3" json:"places,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_State) Reset() {
	*x = BackupPart_State{}
	mi := &file_api_tideline_proto_msgTypes[101]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_State) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_State) ProtoMessage() {}

func (x *BackupPart_State) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[101]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_State.ProtoReflect.Descriptor instead.
func (*BackupPart_State) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 2}
}

func (x *BackupPart_State) GetMachine() string {
	if x != nil {
		return x.Machine
	}
	return ""
}

func (x *BackupPart_State) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *BackupPart_State) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

func (x *BackupPart_State) GetData() []byte {
	if x != nil {
		return x.Data
	}
	return nil
}

func (x *BackupPart_State) GetPlaces() []*BackupPart_Place {
	if x != nil {
		return x.Places
	}
	return nil
}

type BackupPart_Place struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Shard uint32                 `protobuf:"varint,1,opt,name=shard,proto3" json:"shard,omitempty"`
	Next  uint64                 `protobuf:"varint,2,opt,name=next,proto3" json:"next,omitempty"`
	// Set by a restore: some events from here on were gone when the backup was taken.
	Overtaken     bool `protobuf:"varint,3,opt,name=overtaken,proto3" json:"overtaken,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_Place) Reset() {
	*x = BackupPart_Place{}
	mi := &file_api_tideline_proto_msgTypes[102]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_Place) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_Place) ProtoMessage() {}

func (x *BackupPart_Place) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[102]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_Place.ProtoReflect.Descriptor instead.
func (*BackupPart_Place) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 3}
}

func (x *BackupPart_Place) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *BackupPart_Place) GetNext() uint64 {
	if x != nil {
		return x.Next
	}
	return 0
}

func (x *BackupPart_Place) GetOvertaken() bool {
	if x != nil {
		return x.Overtaken
	}
	return false
}

// A shard's pages are in order. The shards take turns, each with the same share of its log.
type BackupPart_Page struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Shard uint32                 `protobuf:"varint,1,opt,name=shard,proto3" json:"shard,omitempty"`
	// Each has only stream, data, epoch, offset, unsure, time_ms and headers.
	Events []*Event `protobuf:"bytes,2,rep,name=events,proto3" json:"events,omitempty"`
	// Retention has removed the shard's records below this offset. If it rises,
	// it has overtaken the backup, and the shard's earlier pages are void.
	Horizon uint64 `protobuf:"varint,3,opt,name=horizon,proto3" json:"horizon,omitempty"`
	// If not 0, every copy is gone of some records just below this offset.
	LostUntil uint64 `protobuf:"varint,4,opt,name=lost_until,json=lostUntil,proto3" json:"lost_until,omitempty"`
	// No operator has accepted that loss. The records may come back, and the backup is not complete.
	// With overtaken it means nothing.
	LossUnaccepted bool `protobuf:"varint,5,opt,name=loss_unaccepted,json=lossUnaccepted,proto3" json:"loss_unaccepted,omitempty"`
	// Where the shard's log ended when the page was read, or 0. Records that are not events count too.
	End uint64 `protobuf:"varint,6,opt,name=end,proto3" json:"end,omitempty"`
	// Streams that lost events before the backup got to them. Their earlier events are void, since a gap would follow.
	// A prefix is that of a group, and says only how far events under it are missing.
	Floors []*BackupPart_Floor `protobuf:"bytes,7,rep,name=floors,proto3" json:"floors,omitempty"`
	// Some namespace's retention has removed events here that were retained when the backup began.
	Overtaken bool `protobuf:"varint,8,opt,name=overtaken,proto3" json:"overtaken,omitempty"`
	// Events may be missing below this offset, though they are above the horizon.
	ThinnedBelow uint64 `protobuf:"varint,9,opt,name=thinned_below,json=thinnedBelow,proto3" json:"thinned_below,omitempty"`
	// If set, each namespace's floor, in order. The shard's events below them are void.
	NamespaceFloors []*BackupPart_Floor `protobuf:"bytes,10,rep,name=namespace_floors,json=namespaceFloors,proto3" json:"namespace_floors,omitempty"`
	// Trims and deletions that may never have been committed, and whose events the backup has kept. Each offset is that after the record.
	LeftOut []*BackupPart_Floor `protobuf:"bytes,11,rep,name=left_out,json=leftOut,proto3" json:"left_out,omitempty"`
	// Streams whose first events are gone, each with the offset after such an event or after its deletion.
	// A prefix is that of a namespace whose floor has risen.
	Removed []*BackupPart_Floor `protobuf:"bytes,12,rep,name=removed,proto3" json:"removed,omitempty"`
	// The loss is of whatever followed the end of an archive that was not finished, which may be nothing.
	OpenEnded     bool `protobuf:"varint,232,opt,name=open_ended,json=openEnded,proto3" json:"open_ended,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_Page) Reset() {
	*x = BackupPart_Page{}
	mi := &file_api_tideline_proto_msgTypes[103]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_Page) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_Page) ProtoMessage() {}

func (x *BackupPart_Page) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[103]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_Page.ProtoReflect.Descriptor instead.
func (*BackupPart_Page) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 4}
}

func (x *BackupPart_Page) GetShard() uint32 {
	if x != nil {
		return x.Shard
	}
	return 0
}

func (x *BackupPart_Page) GetEvents() []*Event {
	if x != nil {
		return x.Events
	}
	return nil
}

func (x *BackupPart_Page) GetHorizon() uint64 {
	if x != nil {
		return x.Horizon
	}
	return 0
}

func (x *BackupPart_Page) GetLostUntil() uint64 {
	if x != nil {
		return x.LostUntil
	}
	return 0
}

func (x *BackupPart_Page) GetLossUnaccepted() bool {
	if x != nil {
		return x.LossUnaccepted
	}
	return false
}

func (x *BackupPart_Page) GetEnd() uint64 {
	if x != nil {
		return x.End
	}
	return 0
}

func (x *BackupPart_Page) GetFloors() []*BackupPart_Floor {
	if x != nil {
		return x.Floors
	}
	return nil
}

func (x *BackupPart_Page) GetOvertaken() bool {
	if x != nil {
		return x.Overtaken
	}
	return false
}

func (x *BackupPart_Page) GetThinnedBelow() uint64 {
	if x != nil {
		return x.ThinnedBelow
	}
	return 0
}

func (x *BackupPart_Page) GetNamespaceFloors() []*BackupPart_Floor {
	if x != nil {
		return x.NamespaceFloors
	}
	return nil
}

func (x *BackupPart_Page) GetLeftOut() []*BackupPart_Floor {
	if x != nil {
		return x.LeftOut
	}
	return nil
}

func (x *BackupPart_Page) GetRemoved() []*BackupPart_Floor {
	if x != nil {
		return x.Removed
	}
	return nil
}

func (x *BackupPart_Page) GetOpenEnded() bool {
	if x != nil {
		return x.OpenEnded
	}
	return false
}

// A Floor is where the events of a stream begin, or with is_prefix those of a namespace.
type BackupPart_Floor struct {
	state    protoimpl.MessageState `protogen:"open.v1"`
	Name     string                 `protobuf:"bytes,1,opt,name=name,proto3" json:"name,omitempty"`
	IsPrefix bool                   `protobuf:"varint,2,opt,name=is_prefix,json=isPrefix,proto3" json:"is_prefix,omitempty"`
	Offset   uint64                 `protobuf:"varint,3,opt,name=offset,proto3" json:"offset,omitempty"`
	// The record just below is the stream's deletion.
	Deleted       bool `protobuf:"varint,4,opt,name=deleted,proto3" json:"deleted,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_Floor) Reset() {
	*x = BackupPart_Floor{}
	mi := &file_api_tideline_proto_msgTypes[104]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_Floor) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_Floor) ProtoMessage() {}

func (x *BackupPart_Floor) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[104]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_Floor.ProtoReflect.Descriptor instead.
func (*BackupPart_Floor) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 5}
}

func (x *BackupPart_Floor) GetName() string {
	if x != nil {
		return x.Name
	}
	return ""
}

func (x *BackupPart_Floor) GetIsPrefix() bool {
	if x != nil {
		return x.IsPrefix
	}
	return false
}

func (x *BackupPart_Floor) GetOffset() uint64 {
	if x != nil {
		return x.Offset
	}
	return 0
}

func (x *BackupPart_Floor) GetDeleted() bool {
	if x != nil {
		return x.Deleted
	}
	return false
}

type BackupPart_End struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	// How many events the pages hold.
	Events uint64 `protobuf:"varint,1,opt,name=events,proto3" json:"events,omitempty"`
	// Empty if none was ever set.
	Namespaces []*Namespace `protobuf:"bytes,2,rep,name=namespaces,proto3" json:"namespaces,omitempty"`
	// The shards could not be cut at one moment, so each is of its own, and the backup is not complete.
	Apart bool `protobuf:"varint,3,opt,name=apart,proto3" json:"apart,omitempty"`
	// The cluster may have had a longer retention or a larger quota than the backup says.
	Unconfirmed bool `protobuf:"varint,4,opt,name=unconfirmed,proto3" json:"unconfirmed,omitempty"`
	// Values, fences and groups may have gone back in a loss that no operator had confirmed.
	StateInDoubt bool `protobuf:"varint,5,opt,name=state_in_doubt,json=stateInDoubt,proto3" json:"state_in_doubt,omitempty"`
	// The values, fences and groups whose last change may never have been committed.
	UnsureState []string `protobuf:"bytes,37,rep,name=unsure_state,json=unsureState,proto3" json:"unsure_state,omitempty"`
	// The cluster's own restore had not ended, so the backup is not complete.
	HalfRestored bool `protobuf:"varint,38,opt,name=half_restored,json=halfRestored,proto3" json:"half_restored,omitempty"`
	// How far the cluster's offsets have been ahead of the time of day. A restore goes on as far ahead.
	OffsetLead    uint64 `protobuf:"varint,70,opt,name=offset_lead,json=offsetLead,proto3" json:"offset_lead,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *BackupPart_End) Reset() {
	*x = BackupPart_End{}
	mi := &file_api_tideline_proto_msgTypes[105]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *BackupPart_End) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*BackupPart_End) ProtoMessage() {}

func (x *BackupPart_End) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[105]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use BackupPart_End.ProtoReflect.Descriptor instead.
func (*BackupPart_End) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{57, 6}
}

func (x *BackupPart_End) GetEvents() uint64 {
	if x != nil {
		return x.Events
	}
	return 0
}

func (x *BackupPart_End) GetNamespaces() []*Namespace {
	if x != nil {
		return x.Namespaces
	}
	return nil
}

func (x *BackupPart_End) GetApart() bool {
	if x != nil {
		return x.Apart
	}
	return false
}

func (x *BackupPart_End) GetUnconfirmed() bool {
	if x != nil {
		return x.Unconfirmed
	}
	return false
}

func (x *BackupPart_End) GetStateInDoubt() bool {
	if x != nil {
		return x.StateInDoubt
	}
	return false
}

func (x *BackupPart_End) GetUnsureState() []string {
	if x != nil {
		return x.UnsureState
	}
	return nil
}

func (x *BackupPart_End) GetHalfRestored() bool {
	if x != nil {
		return x.HalfRestored
	}
	return false
}

func (x *BackupPart_End) GetOffsetLead() uint64 {
	if x != nil {
		return x.OffsetLead
	}
	return 0
}

type ConsumeRequest_Resume struct {
	state  protoimpl.MessageState `protogen:"open.v1"`
	Member string                 `protobuf:"bytes,1,opt,name=member,proto3" json:"member,omitempty"`
	// 1 for the member's first call with resume, and higher for each later one, even if the last has failed.
	// Begin no batch of an earlier call once you have made this one.
	Term uint64 `protobuf:"varint,2,opt,name=term,proto3" json:"term,omitempty"`
	// The receipt of each batch that no Acknowledge is known to have named. Acknowledge them under the same ids.
	// A stream has at most one: its next batch shows that the last one's Acknowledge has arrived.
	InHand [][]byte `protobuf:"bytes,3,rep,name=in_hand,json=inHand,proto3" json:"in_hand,omitempty"`
	// Batches that you have acknowledged, of each stream the last: the newest, up to 1 MiB of receipts. The node may have
	// failed before that was saved, and these keep their events from coming again. Those of other members are ignored.
	Acknowledged  []*ConsumeRequest_Acknowledged `protobuf:"bytes,4,rep,name=acknowledged,proto3" json:"acknowledged,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ConsumeRequest_Resume) Reset() {
	*x = ConsumeRequest_Resume{}
	mi := &file_api_tideline_proto_msgTypes[106]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ConsumeRequest_Resume) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ConsumeRequest_Resume) ProtoMessage() {}

func (x *ConsumeRequest_Resume) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[106]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ConsumeRequest_Resume.ProtoReflect.Descriptor instead.
func (*ConsumeRequest_Resume) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{60, 0}
}

func (x *ConsumeRequest_Resume) GetMember() string {
	if x != nil {
		return x.Member
	}
	return ""
}

func (x *ConsumeRequest_Resume) GetTerm() uint64 {
	if x != nil {
		return x.Term
	}
	return 0
}

func (x *ConsumeRequest_Resume) GetInHand() [][]byte {
	if x != nil {
		return x.InHand
	}
	return nil
}

func (x *ConsumeRequest_Resume) GetAcknowledged() []*ConsumeRequest_Acknowledged {
	if x != nil {
		return x.Acknowledged
	}
	return nil
}

type ConsumeRequest_Acknowledged struct {
	state   protoimpl.MessageState `protogen:"open.v1"`
	Receipt []byte                 `protobuf:"bytes,1,opt,name=receipt,proto3" json:"receipt,omitempty"`
	// So many of its events were handled.
	Handled uint32 `protobuf:"varint,2,opt,name=handled,proto3" json:"handled,omitempty"`
	// As you reported it, if the next event failed. Without it, that failure may go uncounted, with its delay.
	Failure       *AcknowledgeRequest_Failure `protobuf:"bytes,3,opt,name=failure,proto3,oneof" json:"failure,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *ConsumeRequest_Acknowledged) Reset() {
	*x = ConsumeRequest_Acknowledged{}
	mi := &file_api_tideline_proto_msgTypes[107]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *ConsumeRequest_Acknowledged) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*ConsumeRequest_Acknowledged) ProtoMessage() {}

func (x *ConsumeRequest_Acknowledged) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[107]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use ConsumeRequest_Acknowledged.ProtoReflect.Descriptor instead.
func (*ConsumeRequest_Acknowledged) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{60, 1}
}

func (x *ConsumeRequest_Acknowledged) GetReceipt() []byte {
	if x != nil {
		return x.Receipt
	}
	return nil
}

func (x *ConsumeRequest_Acknowledged) GetHandled() uint32 {
	if x != nil {
		return x.Handled
	}
	return 0
}

func (x *ConsumeRequest_Acknowledged) GetFailure() *AcknowledgeRequest_Failure {
	if x != nil {
		return x.Failure
	}
	return nil
}

type AcknowledgeRequest_Failure struct {
	state protoimpl.MessageState `protogen:"open.v1"`
	Id    uint64                 `protobuf:"varint,1,opt,name=id,proto3" json:"id,omitempty"`
	// So many of the batch's events have been handled. The next has failed, and is tried again or parked.
	Handled uint32 `protobuf:"varint,2,opt,name=handled,proto3" json:"handled,omitempty"`
	Error   string `protobuf:"bytes,3,opt,name=error,proto3" json:"error,omitempty"`
	// The next has not failed: the caller has stopped before it, as when it leaves. No failure is counted.
	Interrupted bool `protobuf:"varint,4,opt,name=interrupted,proto3" json:"interrupted,omitempty"`
	// The event that has failed is tried again no sooner than this, in place of the usual pause. The limit is an hour.
	RetryAfterMs  uint32 `protobuf:"varint,5,opt,name=retry_after_ms,json=retryAfterMs,proto3" json:"retry_after_ms,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *AcknowledgeRequest_Failure) Reset() {
	*x = AcknowledgeRequest_Failure{}
	mi := &file_api_tideline_proto_msgTypes[108]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *AcknowledgeRequest_Failure) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*AcknowledgeRequest_Failure) ProtoMessage() {}

func (x *AcknowledgeRequest_Failure) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[108]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use AcknowledgeRequest_Failure.ProtoReflect.Descriptor instead.
func (*AcknowledgeRequest_Failure) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{62, 0}
}

func (x *AcknowledgeRequest_Failure) GetId() uint64 {
	if x != nil {
		return x.Id
	}
	return 0
}

func (x *AcknowledgeRequest_Failure) GetHandled() uint32 {
	if x != nil {
		return x.Handled
	}
	return 0
}

func (x *AcknowledgeRequest_Failure) GetError() string {
	if x != nil {
		return x.Error
	}
	return ""
}

func (x *AcknowledgeRequest_Failure) GetInterrupted() bool {
	if x != nil {
		return x.Interrupted
	}
	return false
}

func (x *AcknowledgeRequest_Failure) GetRetryAfterMs() uint32 {
	if x != nil {
		return x.RetryAfterMs
	}
	return 0
}

type LockQueue_Holder struct {
	state         protoimpl.MessageState `protogen:"open.v1"`
	Token         uint64                 `protobuf:"varint,1,opt,name=token,proto3" json:"token,omitempty"`
	Value         string                 `protobuf:"bytes,2,opt,name=value,proto3" json:"value,omitempty"`
	unknownFields protoimpl.UnknownFields
	sizeCache     protoimpl.SizeCache
}

func (x *LockQueue_Holder) Reset() {
	*x = LockQueue_Holder{}
	mi := &file_api_tideline_proto_msgTypes[109]
	ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
	ms.StoreMessageInfo(mi)
}

func (x *LockQueue_Holder) String() string {
	return protoimpl.X.MessageStringOf(x)
}

func (*LockQueue_Holder) ProtoMessage() {}

func (x *LockQueue_Holder) ProtoReflect() protoreflect.Message {
	mi := &file_api_tideline_proto_msgTypes[109]
	if x != nil {
		ms := protoimpl.X.MessageStateOf(protoimpl.Pointer(x))
		if ms.LoadMessageInfo() == nil {
			ms.StoreMessageInfo(mi)
		}
		return ms
	}
	return mi.MessageOf(x)
}

// Deprecated: Use LockQueue_Holder.ProtoReflect.Descriptor instead.
func (*LockQueue_Holder) Descriptor() ([]byte, []int) {
	return file_api_tideline_proto_rawDescGZIP(), []int{77, 0}
}

func (x *LockQueue_Holder) GetToken() uint64 {
	if x != nil {
		return x.Token
	}
	return 0
}

func (x *LockQueue_Holder) GetValue() string {
	if x != nil {
		return x.Value
	}
	return ""
}

var File_api_tideline_proto protoreflect.FileDescriptor

const file_api_tideline_proto_rawDesc = "" +
	"\n" +
	"\x12api/tideline.proto\x12\vtideline.v1\"\xf2\x02\n" +
	"\rAppendRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x16\n" +
	"\x06events\x18\x02 \x03(\fR\x06events\x12\x1c\n" +
	"\aif_last\x18\x03 \x01(\tH\x00R\x06ifLast\x88\x01\x01\x12'\n" +
	"\x0fidempotency_key\x18F \x01(\tR\x0eidempotencyKey\x12\x1a\n" +
	"\bsequence\x18P \x01(\x04R\bsequence\x12\x12\n" +
	"\x04mark\x18\x14 \x01(\fR\x04mark\x12/\n" +
	"\x05fence\x18\x15 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12A\n" +
	"\aheaders\x18\x1e \x03(\v2'.tideline.v1.AppendRequest.HeadersEntryR\aheaders\x1a:\n" +
	"\fHeadersEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01B\n" +
	"\n" +
	"\b_if_last\"8\n" +
	"\fFencingToken\x12\x12\n" +
	"\x04lock\x18\x01 \x01(\tR\x04lock\x12\x14\n" +
	"\x05token\x18\x02 \x01(\x04R\x05token\"\xd8\x01\n" +
	"\bConflict\x12\x1a\n" +
	"\brevision\x18\x01 \x01(\x04R\brevision\x12 \n" +
	"\vincarnation\x18\x02 \x01(\x04R\vincarnation\x12=\n" +
	"\fregistration\x18\x03 \x01(\v2\x19.tideline.v1.RegistrationR\fregistration\x12\x16\n" +
	"\x06cursor\x18\x04 \x01(\tR\x06cursor\x12#\n" +
	"\rfencing_token\x18\x05 \x01(\x04R\ffencingToken\x12\x12\n" +
	"\x04seen\x18\x06 \x01(\x04R\x04seen\"\xbe\x01\n" +
	"\fFenceRequest\x12\x18\n" +
	"\x06stream\x18\x01 \x01(\tH\x00R\x06stream\x12!\n" +
	"\vcursor_name\x18\x02 \x01(\tH\x00R\n" +
	"cursorName\x12/\n" +
	"\x05fence\x18\x03 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\b\n" +
	"\x06guardsB\a\n" +
	"\x05_seen\"+\n" +
	"\x11ListFencesRequest\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\"G\n" +
	"\x12ListFencesResponse\x121\n" +
	"\x06fences\x18\x01 \x03(\v2\x19.tideline.v1.FenceRequestR\x06fences\"!\n" +
	"\vMarkRequest\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\"\"\n" +
	"\fMarkResponse\x12\x12\n" +
	"\x04mark\x18\x01 \x01(\fR\x04mark\"\xc0\x01\n" +
	"\rWriteResponse\x12\x14\n" +
	"\x05shard\x18\x01 \x01(\rR\x05shard\x12\x14\n" +
	"\x05epoch\x18\x02 \x01(\x04R\x05epoch\x12\x16\n" +
	"\x06offset\x18\x03 \x01(\x04R\x06offset\x12\x16\n" +
	"\x06cursor\x18\x04 \x01(\tR\x06cursor\x12\x16\n" +
	"\x06writer\x18\x05 \x01(\tR\x06writer\x12\x1f\n" +
	"\vwriter_boot\x18K \x01(\x06R\n" +
	"writerBoot\x12\x1a\n" +
	"\brevision\x18\x14 \x01(\x04R\brevision\"\xf0\x01\n" +
	"\x11AppendManyRequest\x124\n" +
	"\aappends\x18\x01 \x03(\v2\x1a.tideline.v1.AppendRequestR\aappends\x12\x1d\n" +
	"\n" +
	"timeout_ms\x18\x02 \x01(\rR\ttimeoutMs\x12\x1c\n" +
	"\asent_ms\x18\x03 \x01(\x04H\x00R\x06sentMs\x88\x01\x01\x12\x1a\n" +
	"\bproducer\x18P \x01(\tR\bproducer\x12\x12\n" +
	"\x04mark\x18Q \x01(\fR\x04mark\x12\x14\n" +
	"\x05floor\x18R \x01(\x04R\x05floor\x12\x16\n" +
	"\x06resent\x18S \x01(\bR\x06resentB\n" +
	"\n" +
	"\b_sent_ms\"\xa9\x02\n" +
	"\bOutcomes\x120\n" +
	"\boutcomes\x18\x01 \x03(\v2\x14.tideline.v1.OutcomeR\boutcomes\x12\x17\n" +
	"\acut_off\x18\x02 \x01(\bR\x06cutOff\x12!\n" +
	"\fstill_serves\x18\x03 \x01(\bR\vstillServes\x12\x12\n" +
	"\x04mark\x18P \x01(\fR\x04mark\x12\x18\n" +
	"\acluster\x18Q \x01(\tR\acluster\x12\x17\n" +
	"\aunix_ms\x18R \x01(\x03R\x06unixMs\x12\x13\n" +
	"\x04node\x18\xbe\x01 \x01(\tR\x04node\x12\x19\n" +
	"\amembers\x18\xbf\x01 \x03(\tR\amembers\x12\x19\n" +
	"\acallers\x18\xc0\x01 \x01(\rR\acallers\x12\x1d\n" +
	"\n" +
	"spacing_us\x182 \x01(\rR\tspacingUs\"\x7f\n" +
	"\aOutcome\x12\x14\n" +
	"\x05index\x18\x01 \x01(\x04R\x05index\x12\x12\n" +
	"\x04code\x18\x02 \x01(\rR\x04code\x12\x18\n" +
	"\amessage\x18\x03 \x01(\tR\amessage\x120\n" +
	"\x05write\x18\x04 \x01(\v2\x1a.tideline.v1.WriteResponseR\x05write\"\xdc\x02\n" +
	"\vReadRequest\x12\x18\n" +
	"\x06stream\x18\x01 \x01(\tH\x00R\x06stream\x12\x16\n" +
	"\x05shard\x18\x02 \x01(\rH\x00R\x05shard\x12\x14\n" +
	"\x05after\x18\x03 \x01(\tR\x05after\x12\x14\n" +
	"\x05limit\x18\x04 \x01(\rR\x05limit\x12(\n" +
	"\x10max_staleness_ms\x18\x05 \x01(\rR\x0emaxStalenessMs\x12%\n" +
	"\x0einclude_unsure\x18\x06 \x01(\bR\rincludeUnsure\x12\x14\n" +
	"\x05since\x18( \x01(\tR\x05since\x12\x14\n" +
	"\x05until\x18) \x01(\tR\x05until\x12\x1b\n" +
	"\twaited_ms\x18* \x01(\x04R\bwaitedMs\x12\"\n" +
	"\rasked_unix_ms\x18+ \x01(\x03R\vaskedUnixMs\x12'\n" +
	"\x10asked_by_unix_ms\x18, \x01(\x03R\raskedByUnixMsB\b\n" +
	"\x06source\"i\n" +
	"\x0fReadLastRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x14\n" +
	"\x05count\x18\x02 \x01(\rR\x05count\x12(\n" +
	"\x10max_staleness_ms\x18\x03 \x01(\rR\x0emaxStalenessMs\"\x8d\x02\n" +
	"\fReadResponse\x12*\n" +
	"\x06events\x18\x01 \x03(\v2\x12.tideline.v1.EventR\x06events\x12\x16\n" +
	"\x06cursor\x18\x02 \x01(\tR\x06cursor\x12\x12\n" +
	"\x04more\x18\x03 \x01(\bR\x04more\x12!\n" +
	"\fstaleness_ms\x18\x04 \x01(\x04R\vstalenessMs\x12\x18\n" +
	"\ahorizon\x182 \x01(\x04R\ahorizon\x12/\n" +
	"\x14start_may_be_trimmed\x183 \x01(\bR\x11startMayBeTrimmed\x12#\n" +
	"\rthinned_below\x18( \x01(\x04R\fthinnedBelow\x12\x12\n" +
	"\x04last\x18) \x01(\tR\x04last\"X\n" +
	"\x12ListStreamsRequest\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\x12\x14\n" +
	"\x05after\x18\x02 \x01(\tR\x05after\x12\x14\n" +
	"\x05limit\x18\x03 \x01(\rR\x05limit\"\\\n" +
	"\x13ListStreamsResponse\x121\n" +
	"\astreams\x18\x01 \x03(\v2\x17.tideline.v1.StreamInfoR\astreams\x12\x12\n" +
	"\x04next\x18\x02 \x01(\tR\x04next\"\x81\x01\n" +
	"\n" +
	"StreamInfo\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x12\n" +
	"\x04last\x18\x02 \x01(\tR\x04last\x12\x16\n" +
	"\x06offset\x18\x03 \x01(\x04R\x06offset\x12\x17\n" +
	"\atime_ms\x18\x04 \x01(\x03R\x06timeMs\x12\x16\n" +
	"\x06unsure\x18\x05 \x01(\bR\x06unsure\"C\n" +
	"\x11TrimStreamRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x16\n" +
	"\x06before\x18\x02 \x01(\tR\x06before\"\x8f\x01\n" +
	"\x13DeleteStreamRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x1c\n" +
	"\aif_last\x18\x02 \x01(\tH\x00R\x06ifLast\x88\x01\x01\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\n" +
	"\n" +
	"\b_if_lastB\a\n" +
	"\x05_seen\"\xc9\x01\n" +
	"\x10WatchManyRequest\x12>\n" +
	"\achanges\x18\x01 \x03(\v2$.tideline.v1.WatchManyRequest.ChangeR\achanges\x1au\n" +
	"\x06Change\x12\x0e\n" +
	"\x02id\x18\x01 \x01(\x04R\x02id\x12/\n" +
	"\x05start\x18\x02 \x01(\v2\x19.tideline.v1.WatchRequestR\x05start\x12\x16\n" +
	"\x06credit\x18\x03 \x01(\rR\x06credit\x12\x12\n" +
	"\x04stop\x18\x04 \x01(\bR\x04stop\"\xd5\x01\n" +
	"\x11WatchManyResponse\x129\n" +
	"\x05parts\x18\x01 \x03(\v2#.tideline.v1.WatchManyResponse.PartR\x05parts\x1a\x84\x01\n" +
	"\x04Part\x12\x0e\n" +
	"\x02id\x18\x01 \x01(\x04R\x02id\x12*\n" +
	"\x06events\x18\x02 \x03(\v2\x12.tideline.v1.EventR\x06events\x12\x12\n" +
	"\x04cost\x18\x03 \x01(\rR\x04cost\x12\x12\n" +
	"\x04code\x18\x04 \x01(\rR\x04code\x12\x18\n" +
	"\amessage\x18\x05 \x01(\tR\amessage\">\n" +
	"\x0eStandbyRequest\x12\x12\n" +
	"\x04node\x18\x01 \x01(\tR\x04node\x12\x18\n" +
	"\acallers\x18\x02 \x01(\rR\acallers\".\n" +
	"\x0fStandbyResponse\x12\x1b\n" +
	"\ttake_over\x18\x01 \x01(\bR\btakeOver\"\x9d\x03\n" +
	"\x0fSetTimerRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x0e\n" +
	"\x02id\x18\x02 \x01(\tR\x02id\x12\x15\n" +
	"\x05at_ms\x18\x03 \x01(\x03H\x00R\x04atMs\x12\x1b\n" +
	"\bafter_ms\x18\x04 \x01(\x04H\x00R\aafterMs\x12\x12\n" +
	"\x04data\x18\x05 \x01(\fR\x04data\x12C\n" +
	"\aheaders\x18\x06 \x03(\v2).tideline.v1.SetTimerRequest.HeadersEntryR\aheaders\x12\x1c\n" +
	"\aif_last\x18\a \x01(\tH\x01R\x06ifLast\x88\x01\x01\x12/\n" +
	"\x05fence\x18\x15 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x02R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05force\x1a:\n" +
	"\fHeadersEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01B\x06\n" +
	"\x04whenB\n" +
	"\n" +
	"\b_if_lastB\a\n" +
	"\x05_seen\"\xcf\x01\n" +
	"\x12CancelTimerRequest\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x0e\n" +
	"\x02id\x18\x02 \x01(\tR\x02id\x12\x1c\n" +
	"\aif_last\x18\a \x01(\tH\x00R\x06ifLast\x88\x01\x01\x12/\n" +
	"\x05fence\x18\x15 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\n" +
	"\n" +
	"\b_if_lastB\a\n" +
	"\x05_seen\"\xa4\x01\n" +
	"\x11ListTimersRequest\x12\x18\n" +
	"\x06prefix\x18\x01 \x01(\tH\x00R\x06prefix\x12\x18\n" +
	"\x06stream\x18\x02 \x01(\tH\x00R\x06stream\x12\x14\n" +
	"\x05after\x18\x03 \x01(\tR\x05after\x12\x14\n" +
	"\x05limit\x18\x04 \x01(\rR\x05limit\x12%\n" +
	"\x0einclude_unsure\x18\x05 \x01(\bR\rincludeUnsureB\b\n" +
	"\x06source\"w\n" +
	"\x12ListTimersResponse\x12*\n" +
	"\x06timers\x18\x01 \x03(\v2\x12.tideline.v1.TimerR\x06timers\x12\x12\n" +
	"\x04next\x18\x02 \x01(\tR\x04next\x12!\n" +
	"\fstaleness_ms\x18\x03 \x01(\x04R\vstalenessMs\"\x83\x02\n" +
	"\x05Timer\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x0e\n" +
	"\x02id\x18\x02 \x01(\tR\x02id\x12\x13\n" +
	"\x05at_ms\x18\x03 \x01(\x03R\x04atMs\x12\x12\n" +
	"\x04data\x18\x04 \x01(\fR\x04data\x129\n" +
	"\aheaders\x18\x05 \x03(\v2\x1f.tideline.v1.Timer.HeadersEntryR\aheaders\x12\x1a\n" +
	"\brevision\x18\x06 \x01(\x04R\brevision\x12\x16\n" +
	"\x06unsure\x18\a \x01(\bR\x06unsure\x1a:\n" +
	"\fHeadersEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01\"\xd1\x03\n" +
	"\fWatchRequest\x12\x18\n" +
	"\x06stream\x18\x01 \x01(\tH\x00R\x06stream\x12\x1a\n" +
	"\aservice\x18\x02 \x01(\tH\x00R\aservice\x12\x18\n" +
	"\x06prefix\x18\x03 \x01(\tH\x00R\x06prefix\x12\x16\n" +
	"\x05shard\x18\x04 \x01(\rH\x00R\x05shard\x12\x1a\n" +
	"\astreams\x18\x06 \x01(\tH\x00R\astreams\x12\x18\n" +
	"\x06values\x18\b \x01(\tH\x00R\x06values\x12\x14\n" +
	"\x05after\x18\x05 \x01(\tR\x05after\x12\x14\n" +
	"\x05since\x18( \x01(\tR\x05since\x12\x1b\n" +
	"\twaited_ms\x18* \x01(\x04R\bwaitedMs\x12\"\n" +
	"\rasked_unix_ms\x18+ \x01(\x03R\vaskedUnixMs\x12'\n" +
	"\x10asked_by_unix_ms\x18, \x01(\x03R\raskedByUnixMs\x12#\n" +
	"\rshort_cursors\x18\a \x01(\bR\fshortCursors\x12\x15\n" +
	"\x05pages\x18\x8c\x01 \x01(\bR\x05pages\x12,\n" +
	"\x06subset\x18\x8d\x01 \x01(\v2\x13.tideline.v1.SubsetR\x06subset\x12\x19\n" +
	"\awaiting\x18\x8e\x01 \x01(\bR\awaitingB\b\n" +
	"\x06source\".\n" +
	"\x06Subset\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x12\n" +
	"\x04size\x18\x02 \x01(\rR\x04size\"\x86\b\n" +
	"\x05Event\x12+\n" +
	"\x04type\x18\x01 \x01(\x0e2\x17.tideline.v1.Event.TypeR\x04type\x12\x16\n" +
	"\x06cursor\x18\x02 \x01(\tR\x06cursor\x12\x14\n" +
	"\x05shard\x18\x03 \x01(\rR\x05shard\x12\x14\n" +
	"\x05epoch\x18\x04 \x01(\x04R\x05epoch\x12\x16\n" +
	"\x06offset\x18\x05 \x01(\x04R\x06offset\x12\x16\n" +
	"\x06stream\x18\x06 \x01(\tR\x06stream\x12\x12\n" +
	"\x04data\x18\a \x01(\fR\x04data\x12\x17\n" +
	"\x04text\x18\x1e \x01(\tH\x00R\x04text\x88\x01\x01\x12=\n" +
	"\fregistration\x18\b \x01(\v2\x19.tideline.v1.RegistrationR\fregistration\x127\n" +
	"\tinstances\x18\t \x03(\v2\x19.tideline.v1.RegistrationR\tinstances\x12!\n" +
	"\fstaleness_ms\x18\n" +
	" \x01(\x04R\vstalenessMs\x12\x18\n" +
	"\bas_of_ms\x182 \x01(\x03R\x06asOfMs\x12\x1f\n" +
	"\vexpiry_held\x187 \x01(\bR\n" +
	"expiryHeld\x12,\n" +
	"\x12expiry_held_reason\x188 \x01(\tR\x10expiryHeldReason\x12\x16\n" +
	"\x06unsure\x189 \x01(\bR\x06unsure\x12\"\n" +
	"\n" +
	"was_parked\x18K \x01(\bH\x01R\twasParked\x88\x01\x01\x12\x1d\n" +
	"\aattempt\x18L \x01(\rH\x02R\aattempt\x88\x01\x01\x12\x17\n" +
	"\atime_ms\x18\r \x01(\x03R\x06timeMs\x12\x12\n" +
	"\x04time\x18\x1f \x01(\tR\x04time\x129\n" +
	"\aheaders\x18\x0e \x03(\v2\x1f.tideline.v1.Event.HeadersEntryR\aheaders\x12*\n" +
	"\x06values\x18\x0f \x03(\v2\x12.tideline.v1.ValueR\x06values\x1a:\n" +
	"\fHeadersEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01\"\xdb\x01\n" +
	"\x04Type\x12\x14\n" +
	"\x10TYPE_UNSPECIFIED\x10\x00\x12\f\n" +
	"\bAPPENDED\x10\x01\x12\x0e\n" +
	"\n" +
	"REGISTERED\x10\x02\x12\v\n" +
	"\aUPDATED\x10\x03\x12\x10\n" +
	"\fDEREGISTERED\x10\x04\x12\v\n" +
	"\aEXPIRED\x10\x05\x12\f\n" +
	"\bSNAPSHOT\x10\x06\x12\n" +
	"\n" +
	"\x06RESYNC\x10\a\x12\f\n" +
	"\bPROGRESS\x10\b\x12\r\n" +
	"\tVALUE_PUT\x10\t\x12\x11\n" +
	"\rVALUE_DELETED\x10\n" +
	"\x12\b\n" +
	"\x04PAGE\x10\x0e\x12\v\n" +
	"\aWAITING\x10\x0f\x12\x12\n" +
	"\x0eSTREAM_DELETED\x10(B\a\n" +
	"\x05_textB\r\n" +
	"\v_was_parkedB\n" +
	"\n" +
	"\b_attempt\"\xf9\x03\n" +
	"\fRegistration\x12\x18\n" +
	"\aservice\x18\x01 \x01(\tR\aservice\x12\x1a\n" +
	"\binstance\x18\x02 \x01(\tR\binstance\x12 \n" +
	"\vincarnation\x18\x03 \x01(\x04R\vincarnation\x12\x1a\n" +
	"\bendpoint\x18\x04 \x01(\tR\bendpoint\x127\n" +
	"\x04meta\x18\x05 \x03(\v2#.tideline.v1.Registration.MetaEntryR\x04meta\x12\x1a\n" +
	"\bdraining\x18\x06 \x01(\bR\bdraining\x12\x15\n" +
	"\x06ttl_ms\x18\a \x01(\rR\x05ttlMs\x12\x1a\n" +
	"\brevision\x18\x14 \x01(\x04R\brevision\x12 \n" +
	"\tlinger_ms\x18< \x01(\rH\x00R\blingerMs\x88\x01\x01\x12\x18\n" +
	"\adrained\x18\x15 \x01(\bR\adrained\x12\x18\n" +
	"\aunheard\x18= \x01(\bR\aunheard\x12\x12\n" +
	"\x04lock\x18> \x01(\bR\x04lock\x12\x1f\n" +
	"\vheard_among\x18? \x01(\rR\n" +
	"heardAmong\x12\x1b\n" +
	"\tmarked_at\x18@ \x01(\x04R\bmarkedAt\x1a7\n" +
	"\tMetaEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01B\f\n" +
	"\n" +
	"_linger_ms\"\x90\x02\n" +
	"\x0fRegisterRequest\x12=\n" +
	"\fregistration\x18\x01 \x01(\v2\x19.tideline.v1.RegistrationR\fregistration\x12\x1b\n" +
	"\tif_absent\x18\x02 \x01(\bR\bifAbsent\x12'\n" +
	"\x0fidempotency_key\x18F \x01(\tR\x0eidempotencyKey\x12\x12\n" +
	"\x04mark\x18\x14 \x01(\fR\x04mark\x12\x1f\n" +
	"\breplaces\x18\x15 \x01(\x04H\x00R\breplaces\x88\x01\x01\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\v\n" +
	"\t_replacesB\a\n" +
	"\x05_seen\"f\n" +
	"\x10RegisterResponse\x12 \n" +
	"\vincarnation\x18\x01 \x01(\x04R\vincarnation\x120\n" +
	"\x05write\x18\x02 \x01(\v2\x1a.tideline.v1.WriteResponseR\x05write\"\x98\x01\n" +
	"\x14DrainInstanceRequest\x12\x18\n" +
	"\aservice\x18\x01 \x01(\tR\aservice\x12\x1a\n" +
	"\binstance\x18\x02 \x01(\tR\binstance\x12\x12\n" +
	"\x04undo\x18\x03 \x01(\bR\x04undo\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x00R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\a\n" +
	"\x05_seen\"\x99\x01\n" +
	"\x14EvictInstanceRequest\x12\x18\n" +
	"\aservice\x18\x01 \x01(\tR\aservice\x12\x1a\n" +
	"\binstance\x18\x02 \x01(\tR\binstance\x12%\n" +
	"\vincarnation\x18\x03 \x01(\x04H\x00R\vincarnation\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\x0e\n" +
	"\f_incarnation\"\x82\x01\n" +
	"\fLeaseRequest\x12\x18\n" +
	"\aservice\x18\x01 \x01(\tR\aservice\x12\x1a\n" +
	"\binstance\x18\x02 \x01(\tR\binstance\x12 \n" +
	"\vincarnation\x18\x03 \x01(\x04R\vincarnation\x12\x1a\n" +
	"\brevision\x18\n" +
	" \x01(\x04R\brevision\"\x0f\n" +
	"\rRenewResponse\"d\n" +
	"\x10RenewManyRequest\x121\n" +
	"\x06leases\x18\x01 \x03(\v2\x19.tideline.v1.LeaseRequestR\x06leases\x12\x1d\n" +
	"\n" +
	"timeout_ms\x18\x02 \x01(\rR\ttimeoutMs\"d\n" +
	"\rUpdateRequest\x12=\n" +
	"\fregistration\x18\x01 \x01(\v2\x19.tideline.v1.RegistrationR\fregistration\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05force\"\x83\x03\n" +
	"\x0fDiscoverRequest\x12\x1a\n" +
	"\aservice\x18\x01 \x01(\tH\x00R\aservice\x12\x18\n" +
	"\x06prefix\x18\x02 \x01(\tH\x00R\x06prefix\x12:\n" +
	"\x04meta\x18\x03 \x03(\v2&.tideline.v1.DiscoverRequest.MetaEntryR\x04meta\x12(\n" +
	"\x10max_staleness_ms\x18\x04 \x01(\rR\x0emaxStalenessMs\x12#\n" +
	"\rallow_partial\x18\x05 \x01(\bR\fallowPartial\x12'\n" +
	"\x0finclude_unheard\x18< \x01(\bR\x0eincludeUnheard\x12,\n" +
	"\x06subset\x18\x8d\x01 \x01(\v2\x13.tideline.v1.SubsetR\x06subset\x12\x15\n" +
	"\x05since\x18\x8e\x01 \x01(\tR\x05since\x1a7\n" +
	"\tMetaEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value:\x028\x01B\b\n" +
	"\x06source\"\xbb\x02\n" +
	"\x10DiscoverResponse\x127\n" +
	"\tinstances\x18\x01 \x03(\v2\x19.tideline.v1.RegistrationR\tinstances\x12\x16\n" +
	"\x06cursor\x18\x02 \x01(\tR\x06cursor\x12!\n" +
	"\fstaleness_ms\x18\x03 \x01(\x04R\vstalenessMs\x12%\n" +
	"\x0emissing_shards\x18\x04 \x03(\rR\rmissingShards\x12\x1f\n" +
	"\vexpiry_held\x18\x05 \x01(\bR\n" +
	"expiryHeld\x12,\n" +
	"\x12expiry_held_reason\x187 \x01(\tR\x10expiryHeldReason\x12\"\n" +
	"\fonly_changes\x18\x8e\x01 \x01(\bR\vonlyChanges\x12\x19\n" +
	"\aremoved\x18\x8f\x01 \x03(\tR\aremoved\"\xfb\x01\n" +
	"\x11SaveCursorRequest\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\x12\x16\n" +
	"\x06cursor\x18\x02 \x01(\tR\x06cursor\x12\x1f\n" +
	"\brevision\x18\x14 \x01(\x04H\x00R\brevision\x88\x01\x01\x12/\n" +
	"\x05fence\x18\x15 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05force\x12#\n" +
	"\ronly_forwards\x18\x18 \x01(\bR\fonlyForwardsB\v\n" +
	"\t_revisionB\a\n" +
	"\x05_seen\"'\n" +
	"\x11LoadCursorRequest\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\"`\n" +
	"\x12LoadCursorResponse\x12\x16\n" +
	"\x06cursor\x18\x01 \x01(\tR\x06cursor\x12\x1a\n" +
	"\brevision\x18\x14 \x01(\x04R\brevision\x12\x16\n" +
	"\x06unsure\x18\x15 \x01(\bR\x06unsure\"'\n" +
	"\rStatusRequest\x12\x16\n" +
	"\x06shards\x18\x01 \x01(\bR\x06shards\"\xec\x05\n" +
	"\x0eStatusResponse\x12\x18\n" +
	"\acluster\x18\x01 \x01(\tR\acluster\x12\x16\n" +
	"\x06leader\x18\x02 \x01(\tR\x06leader\x12\x1f\n" +
	"\vmap_version\x18\x03 \x01(\x04R\n" +
	"mapVersion\x12!\n" +
	"\fretention_ms\x18\x04 \x01(\x04R\vretentionMs\x12\x16\n" +
	"\x06shards\x18\x05 \x01(\rR\x06shards\x12%\n" +
	"\x0eshards_serving\x18\x06 \x01(\rR\rshardsServing\x12#\n" +
	"\rshards_moving\x18\n" +
	" \x01(\rR\fshardsMoving\x12*\n" +
	"\x10shards_shortened\x18\x82\x01 \x01(\rR\x0fshardsShortened\x12.\n" +
	"\x05nodes\x18\a \x03(\v2\x18.tideline.v1.NodeSummaryR\x05nodes\x12\x1a\n" +
	"\bproblems\x18\b \x03(\tR\bproblems\x121\n" +
	"\bfindings\x18\x83\x01 \x03(\v2\x14.tideline.v1.ProblemR\bfindings\x128\n" +
	"\vhot_streams\x18\x84\x01 \x03(\v2\x16.tideline.v1.HotStreamR\n" +
	"hotStreams\x127\n" +
	"\n" +
	"namespaces\x18\x85\x01 \x03(\v2\x16.tideline.v1.NamespaceR\n" +
	"namespaces\x122\n" +
	"\x06groups\x18\x86\x01 \x03(\v2\x19.tideline.v1.GroupSummaryR\x06groups\x128\n" +
	"\n" +
	"shard_list\x18\t \x03(\v2\x19.tideline.v1.ShardSummaryR\tshardList\x12\x19\n" +
	"\ahistory\x18\xc8\x01 \x01(\tR\ahistory\x12(\n" +
	"\x0fcluster_version\x18\xb4\x01 \x01(\rR\x0eclusterVersion\x12/\n" +
	"\x05zones\x18\xe0\x03 \x03(\v2\x18.tideline.v1.ZoneSummaryR\x05zones\"Q\n" +
	"\vZoneSummary\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\x12 \n" +
	"\tbehind_ms\x18\x02 \x01(\x04H\x00R\bbehindMs\x88\x01\x01B\f\n" +
	"\n" +
	"_behind_ms\"M\n" +
	"\aProblem\x12\x12\n" +
	"\x04kind\x18\x01 \x01(\tR\x04kind\x12\x1a\n" +
	"\bseverity\x18\x02 \x01(\tR\bseverity\x12\x12\n" +
	"\x04text\x18\x03 \x01(\tR\x04text\"y\n" +
	"\tHotStream\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12*\n" +
	"\x11events_per_second\x18\x02 \x01(\x01R\x0feventsPerSecond\x12(\n" +
	"\x10bytes_per_second\x18\x03 \x01(\x01R\x0ebytesPerSecond\"\x99\x01\n" +
	"\fGroupSummary\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\x12\x18\n" +
	"\astreams\x18\x02 \x01(\tR\astreams\x12\x18\n" +
	"\amembers\x18\x03 \x01(\rR\amembers\x12'\n" +
	"\x03lag\x18\x04 \x01(\v2\x15.tideline.v1.GroupLagR\x03lag\x12\x16\n" +
	"\x06shards\x18\x05 \x01(\rR\x06shards\"\xe6\x01\n" +
	"\fShardSummary\x12\x14\n" +
	"\x05shard\x18\x01 \x01(\rR\x05shard\x12\x18\n" +
	"\aserving\x18\x02 \x01(\bR\aserving\x12\x16\n" +
	"\x06moving\x18\a \x01(\bR\x06moving\x12\x17\n" +
	"\ain_sync\x18\b \x03(\tR\x06inSync\x12\x14\n" +
	"\x05homes\x18\x03 \x03(\tR\x05homes\x12\x18\n" +
	"\ahorizon\x18\x04 \x01(\x04R\ahorizon\x12\x12\n" +
	"\x04next\x18\x05 \x01(\x04R\x04next\x121\n" +
	"\x06epochs\x18\x06 \x03(\v2\x19.tideline.v1.EpochSummaryR\x06epochs\"n\n" +
	"\fEpochSummary\x12\x14\n" +
	"\x05epoch\x18\x01 \x01(\x04R\x05epoch\x12\x14\n" +
	"\x05start\x18\x02 \x01(\x04R\x05start\x12\x1a\n" +
	"\breplicas\x18\x03 \x03(\tR\breplicas\x12\x16\n" +
	"\x06reason\x18\x04 \x01(\tR\x06reason\"\xee\b\n" +
	"\vNodeSummary\x12\x18\n" +
	"\aaddress\x18\x01 \x01(\tR\aaddress\x12\x12\n" +
	"\x04zone\x18\x02 \x01(\tR\x04zone\x12\x14\n" +
	"\x05state\x18\x03 \x01(\tR\x05state\x12\x0e\n" +
	"\x02up\x18\x04 \x01(\bR\x02up\x12\x14\n" +
	"\x05voter\x18\x05 \x01(\bR\x05voter\x12\x16\n" +
	"\x06writes\x18\x06 \x01(\rR\x06writes\x12\x1a\n" +
	"\breplicas\x18\a \x01(\rR\breplicas\x12\x14\n" +
	"\x05homes\x18\b \x01(\rR\x05homes\x12%\n" +
	"\x0erepair_backlog\x18\t \x01(\x04R\rrepairBacklog\x12#\n" +
	"\rrepair_shards\x18\x14 \x01(\rR\frepairShards\x126\n" +
	"\x17repair_bytes_per_second\x18\xac\x02 \x01(\x04R\x14repairBytesPerSecond\x12%\n" +
	"\x0erepair_left_ms\x18\xae\x02 \x01(\x04R\frepairLeftMs\x12+\n" +
	"\x11repair_limited_by\x18\xad\x02 \x01(\tR\x0frepairLimitedBy\x12\x1d\n" +
	"\n" +
	"disk_bytes\x18\n" +
	" \x01(\x04R\tdiskBytes\x12\x16\n" +
	"\x06leases\x18\v \x01(\x04R\x06leases\x12$\n" +
	"\rsubscriptions\x18\f \x01(\x04R\rsubscriptions\x12\x1a\n" +
	"\bsessions\x18\r \x01(\x04R\bsessions\x12B\n" +
	"\bcounters\x18\x0e \x03(\v2&.tideline.v1.NodeSummary.CountersEntryR\bcounters\x12!\n" +
	"\fcommit_waits\x18\x0f \x03(\x04R\vcommitWaits\x12%\n" +
	"\x0eunheard_leases\x18< \x01(\x04R\runheardLeases\x12,\n" +
	"\x12expiry_held_reason\x187 \x01(\tR\x10expiryHeldReason\x12\x14\n" +
	"\x05fault\x18\x10 \x01(\tR\x05fault\x12\x19\n" +
	"\bfault_ms\x18\x11 \x01(\x04R\afaultMs\x12\x1a\n" +
	"\brelieved\x18\x12 \x01(\bR\brelieved\x12!\n" +
	"\fprobation_ms\x18\x13 \x01(\x04R\vprobationMs\x12'\n" +
	"\x0foldest_check_ms\x18\xa0\x01 \x01(\x04R\roldestCheckMs\x12'\n" +
	"\x0fscrub_period_ms\x18\xa1\x01 \x01(\x04R\rscrubPeriodMs\x125\n" +
	"\aarchive\x18\xe6\x01 \x01(\v2\x1a.tideline.v1.ArchiveStatusR\aarchive\x125\n" +
	"\x16newest_cluster_version\x18\xb4\x01 \x01(\rR\x14newestClusterVersion\x121\n" +
	"\x06timers\x18\xc0\x02 \x01(\v2\x18.tideline.v1.TimerCountsR\x06timers\x1a;\n" +
	"\rCountersEntry\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\x04R\x05value:\x028\x01\"x\n" +
	"\vTimerCounts\x12\x18\n" +
	"\apending\x18\x01 \x01(\x04R\apending\x12\x18\n" +
	"\aoverdue\x18\x02 \x01(\x04R\aoverdue\x12\x1d\n" +
	"\n" +
	"overdue_ms\x18\x03 \x01(\x04R\toverdueMs\x12\x16\n" +
	"\x06reason\x18\x04 \x01(\tR\x06reason\"'\n" +
	"\rBackupRequest\x12\x16\n" +
	"\x06format\x18\x01 \x01(\rR\x06format\"\x85\x0f\n" +
	"\n" +
	"BackupPart\x128\n" +
	"\x06header\x18\x01 \x01(\v2\x1e.tideline.v1.BackupPart.HeaderH\x00R\x06header\x12=\n" +
	"\x06cursor\x18\x02 \x01(\v2#.tideline.v1.BackupPart.SavedCursorH\x00R\x06cursor\x122\n" +
	"\x04page\x18\x03 \x01(\v2\x1c.tideline.v1.BackupPart.PageH\x00R\x04page\x12/\n" +
	"\x03end\x18\x04 \x01(\v2\x1b.tideline.v1.BackupPart.EndH\x00R\x03end\x121\n" +
	"\x05fence\x18\x14 \x01(\v2\x19.tideline.v1.FenceRequestH\x00R\x05fence\x125\n" +
	"\x05state\x18\x05 \x01(\v2\x1d.tideline.v1.BackupPart.StateH\x00R\x05state\x125\n" +
	"\x05timer\x18\x06 \x01(\v2\x1d.tideline.v1.BackupPart.StateH\x00R\x05timer\x1a\x8b\x01\n" +
	"\x06Header\x12\x18\n" +
	"\acluster\x18\x01 \x01(\x06R\acluster\x12\x16\n" +
	"\x06shards\x18\x02 \x01(\rR\x06shards\x12\x17\n" +
	"\aunix_ms\x18\x03 \x01(\x03R\x06unixMs\x126\n" +
	"\n" +
	"namespaces\x18\x04 \x03(\v2\x16.tideline.v1.NamespaceR\n" +
	"namespaces\x1a\xd6\x01\n" +
	"\vSavedCursor\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\x12\x14\n" +
	"\x05shard\x18\x02 \x01(\rR\x05shard\x12\x17\n" +
	"\x04next\x18\x03 \x01(\x04H\x00R\x04next\x88\x01\x01\x12\x1c\n" +
	"\tovertaken\x18\x04 \x01(\bR\tovertaken\x12\x14\n" +
	"\x05nexts\x18\x05 \x03(\x04R\x05nexts\x12\x19\n" +
	"\x05value\x18\x06 \x01(\fH\x01R\x05value\x88\x01\x01\x12\"\n" +
	"\rnot_before_ms\x18\a \x01(\x03R\vnotBeforeMsB\a\n" +
	"\x05_nextB\b\n" +
	"\x06_value\x1a\x96\x01\n" +
	"\x05State\x12\x18\n" +
	"\amachine\x18\x01 \x01(\tR\amachine\x12\x14\n" +
	"\x05shard\x18\x02 \x01(\rR\x05shard\x12\x12\n" +
	"\x04name\x18\x03 \x01(\tR\x04name\x12\x12\n" +
	"\x04data\x18\x04 \x01(\fR\x04data\x125\n" +
	"\x06places\x18\x05 \x03(\v2\x1d.tideline.v1.BackupPart.PlaceR\x06places\x1aO\n" +
	"\x05Place\x12\x14\n" +
	"\x05shard\x18\x01 \x01(\rR\x05shard\x12\x12\n" +
	"\x04next\x18\x02 \x01(\x04R\x04next\x12\x1c\n" +
	"\tovertaken\x18\x03 \x01(\bR\tovertaken\x1a\x93\x04\n" +
	"\x04Page\x12\x14\n" +
	"\x05shard\x18\x01 \x01(\rR\x05shard\x12*\n" +
	"\x06events\x18\x02 \x03(\v2\x12.tideline.v1.EventR\x06events\x12\x18\n" +
	"\ahorizon\x18\x03 \x01(\x04R\ahorizon\x12\x1d\n" +
	"\n" +
	"lost_until\x18\x04 \x01(\x04R\tlostUntil\x12'\n" +
	"\x0floss_unaccepted\x18\x05 \x01(\bR\x0elossUnaccepted\x12\x10\n" +
	"\x03end\x18\x06 \x01(\x04R\x03end\x125\n" +
	"\x06floors\x18\a \x03(\v2\x1d.tideline.v1.BackupPart.FloorR\x06floors\x12\x1c\n" +
	"\tovertaken\x18\b \x01(\bR\tovertaken\x12#\n" +
	"\rthinned_below\x18\t \x01(\x04R\fthinnedBelow\x12H\n" +
	"\x10namespace_floors\x18\n" +
	" \x03(\v2\x1d.tideline.v1.BackupPart.FloorR\x0fnamespaceFloors\x128\n" +
	"\bleft_out\x18\v \x03(\v2\x1d.tideline.v1.BackupPart.FloorR\aleftOut\x127\n" +
	"\aremoved\x18\f \x03(\v2\x1d.tideline.v1.BackupPart.FloorR\aremoved\x12\x1e\n" +
	"\n" +
	"open_ended\x18\xe8\x01 \x01(\bR\topenEnded\x1aj\n" +
	"\x05Floor\x12\x12\n" +
	"\x04name\x18\x01 \x01(\tR\x04name\x12\x1b\n" +
	"\tis_prefix\x18\x02 \x01(\bR\bisPrefix\x12\x16\n" +
	"\x06offset\x18\x03 \x01(\x04R\x06offset\x12\x18\n" +
	"\adeleted\x18\x04 \x01(\bR\adeleted\x1a\x9c\x02\n" +
	"\x03End\x12\x16\n" +
	"\x06events\x18\x01 \x01(\x04R\x06events\x126\n" +
	"\n" +
	"namespaces\x18\x02 \x03(\v2\x16.tideline.v1.NamespaceR\n" +
	"namespaces\x12\x14\n" +
	"\x05apart\x18\x03 \x01(\bR\x05apart\x12 \n" +
	"\vunconfirmed\x18\x04 \x01(\bR\vunconfirmed\x12$\n" +
	"\x0estate_in_doubt\x18\x05 \x01(\bR\fstateInDoubt\x12!\n" +
	"\funsure_state\x18% \x03(\tR\vunsureState\x12#\n" +
	"\rhalf_restored\x18& \x01(\bR\fhalfRestored\x12\x1f\n" +
	"\voffset_lead\x18F \x01(\x04R\n" +
	"offsetLeadB\x06\n" +
	"\x04part\"\xb3\x01\n" +
	"\x05Group\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\x12\x1d\n" +
	"\astreams\x18\x02 \x01(\tH\x00R\astreams\x88\x01\x01\x12\x12\n" +
	"\x04from\x18\x03 \x01(\tR\x04from\x12\x1d\n" +
	"\n" +
	"park_after\x18\x04 \x01(\rR\tparkAfter\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\n" +
	"\n" +
	"\b_streamsB\a\n" +
	"\x05_seen\"\x0e\n" +
	"\fGroupChanged\"\xcc\x05\n" +
	"\x0eConsumeRequest\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\x12\x1d\n" +
	"\astreams\x18\x02 \x01(\tH\x00R\astreams\x88\x01\x01\x12\x12\n" +
	"\x04from\x18\x03 \x01(\tR\x04from\x12\x1d\n" +
	"\n" +
	"park_after\x18\x04 \x01(\rR\tparkAfter\x12\x15\n" +
	"\x06ttl_ms\x18\x05 \x01(\rR\x05ttlMs\x12\x1f\n" +
	"\vmax_batches\x18\x06 \x01(\rR\n" +
	"maxBatches\x12\x1d\n" +
	"\n" +
	"max_events\x18\a \x01(\rR\tmaxEvents\x12\x1e\n" +
	"\n" +
	"generation\x18\b \x01(\x04R\n" +
	"generation\x12\x1b\n" +
	"\twaited_ms\x18* \x01(\x04R\bwaitedMs\x12\"\n" +
	"\rasked_unix_ms\x18+ \x01(\x03R\vaskedUnixMs\x12\x1b\n" +
	"\tmax_bytes\x18\t \x01(\x04R\bmaxBytes\x12:\n" +
	"\x06resume\x18\n" +
	" \x01(\v2\".tideline.v1.ConsumeRequest.ResumeR\x06resume\x1a\x9b\x01\n" +
	"\x06Resume\x12\x16\n" +
	"\x06member\x18\x01 \x01(\tR\x06member\x12\x12\n" +
	"\x04term\x18\x02 \x01(\x04R\x04term\x12\x17\n" +
	"\ain_hand\x18\x03 \x03(\fR\x06inHand\x12L\n" +
	"\facknowledged\x18\x04 \x03(\v2(.tideline.v1.ConsumeRequest.AcknowledgedR\facknowledged\x1a\x96\x01\n" +
	"\fAcknowledged\x12\x18\n" +
	"\areceipt\x18\x01 \x01(\fR\areceipt\x12\x18\n" +
	"\ahandled\x18\x02 \x01(\rR\ahandled\x12F\n" +
	"\afailure\x18\x03 \x01(\v2'.tideline.v1.AcknowledgeRequest.FailureH\x00R\afailure\x88\x01\x01B\n" +
	"\n" +
	"\b_failureB\n" +
	"\n" +
	"\b_streams\"\x82\x02\n" +
	"\x05Batch\x12\x16\n" +
	"\x06member\x18\x01 \x01(\tR\x06member\x12\x0e\n" +
	"\x02id\x18\x02 \x01(\x04R\x02id\x12*\n" +
	"\x06events\x18\x03 \x03(\v2\x12.tideline.v1.EventR\x06events\x12\x1a\n" +
	"\bfailures\x18\x04 \x01(\rR\bfailures\x12\x1d\n" +
	"\n" +
	"was_parked\x18\x05 \x01(\bR\twasParked\x12\x12\n" +
	"\x04node\x18\x06 \x01(\tR\x04node\x12\x1e\n" +
	"\n" +
	"generation\x18\a \x01(\x04R\n" +
	"generation\x12\x1c\n" +
	"\tresumable\x18\b \x01(\bR\tresumable\x12\x18\n" +
	"\areceipt\x18\t \x01(\fR\areceipt\"\xc3\x02\n" +
	"\x12AcknowledgeRequest\x12\x16\n" +
	"\x06member\x18\x01 \x01(\tR\x06member\x12\x10\n" +
	"\x03ids\x18\x02 \x03(\x04R\x03ids\x12C\n" +
	"\bfailures\x18\x03 \x03(\v2'.tideline.v1.AcknowledgeRequest.FailureR\bfailures\x12\x14\n" +
	"\x05leave\x18\x04 \x01(\bR\x05leave\x12\x14\n" +
	"\x05drain\x18\x05 \x01(\bR\x05drain\x1a\x91\x01\n" +
	"\aFailure\x12\x0e\n" +
	"\x02id\x18\x01 \x01(\x04R\x02id\x12\x18\n" +
	"\ahandled\x18\x02 \x01(\rR\ahandled\x12\x14\n" +
	"\x05error\x18\x03 \x01(\tR\x05error\x12 \n" +
	"\vinterrupted\x18\x04 \x01(\bR\vinterrupted\x12$\n" +
	"\x0eretry_after_ms\x18\x05 \x01(\rR\fretryAfterMs\"0\n" +
	"\x13AcknowledgeResponse\x12\x19\n" +
	"\bvalid_ms\x18\x01 \x01(\rR\avalidMs\"K\n" +
	"\rGroupsRequest\x12\x16\n" +
	"\x05group\x18\x01 \x01(\tH\x00R\x05group\x12\x18\n" +
	"\x06prefix\x18\x02 \x01(\tH\x00R\x06prefixB\b\n" +
	"\x06source\"B\n" +
	"\x0eGroupsResponse\x120\n" +
	"\x06groups\x18\x01 \x03(\v2\x18.tideline.v1.GroupStatusR\x06groups\"\x9f\x01\n" +
	"\vGroupStatus\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\x12\x18\n" +
	"\astreams\x18\x02 \x01(\tR\astreams\x12\x1d\n" +
	"\n" +
	"park_after\x18\x03 \x01(\rR\tparkAfter\x12\x18\n" +
	"\amembers\x18\x04 \x03(\tR\amembers\x12'\n" +
	"\x03lag\x18\x05 \x01(\v2\x15.tideline.v1.GroupLagR\x03lag\"\xa9\x03\n" +
	"\bGroupLag\x12\x16\n" +
	"\x06events\x18\x01 \x01(\x04R\x06events\x12\x18\n" +
	"\astreams\x18\x02 \x01(\x04R\astreams\x12%\n" +
	"\x0eunread_records\x18\x03 \x01(\x04R\runreadRecords\x12\x1b\n" +
	"\toldest_ms\x18\x04 \x01(\x03R\boldestMs\x12'\n" +
	"\x0ffailing_streams\x18\x05 \x01(\x04R\x0efailingStreams\x12\x16\n" +
	"\x06parked\x18\x06 \x01(\x04R\x06parked\x12\x12\n" +
	"\x04gaps\x18\a \x01(\x04R\x04gaps\x12!\n" +
	"\ffull_windows\x18\b \x01(\rR\vfullWindows\x12\x1f\n" +
	"\vfull_shards\x18\t \x01(\rR\n" +
	"fullShards\x12'\n" +
	"\x0frunning_streams\x18\n" +
	" \x01(\x04R\x0erunningStreams\x12'\n" +
	"\x0fwaiting_streams\x18\v \x01(\x04R\x0ewaitingStreams\x12\x1d\n" +
	"\n" +
	"waiting_ms\x18\f \x01(\x04R\twaitingMs\x12\x1d\n" +
	"\n" +
	"running_ms\x18\r \x01(\x04R\trunningMs\"*\n" +
	"\x12ListPendingRequest\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\"n\n" +
	"\x13ListPendingResponse\x124\n" +
	"\astreams\x18\x01 \x03(\v2\x1a.tideline.v1.PendingStreamR\astreams\x12!\n" +
	"\fstaleness_ms\x18\x02 \x01(\x04R\vstalenessMs\"\x97\x02\n" +
	"\rPendingStream\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x126\n" +
	"\x05state\x18\x02 \x01(\x0e2 .tideline.v1.PendingStream.StateR\x05state\x12\x16\n" +
	"\x06member\x18\x03 \x01(\tR\x06member\x12\x1b\n" +
	"\toldest_ms\x18\x04 \x01(\x03R\boldestMs\x12\x1a\n" +
	"\battempts\x18\x05 \x01(\rR\battempts\x12\x1d\n" +
	"\n" +
	"last_error\x18\x06 \x01(\tR\tlastError\x12\x16\n" +
	"\x06events\x18\a \x01(\x04R\x06events\".\n" +
	"\x05State\x12\v\n" +
	"\aWAITING\x10\x00\x12\v\n" +
	"\aRUNNING\x10\x01\x12\v\n" +
	"\aFAILING\x10\x02\"\x85\x01\n" +
	"\vParkedEvent\x12\x16\n" +
	"\x06stream\x18\x01 \x01(\tR\x06stream\x12\x14\n" +
	"\x05shard\x18\x02 \x01(\rR\x05shard\x12\x16\n" +
	"\x06offset\x18\x03 \x01(\x04R\x06offset\x12\x14\n" +
	"\x05error\x18\x04 \x01(\tR\x05error\x12\x1a\n" +
	"\bretrying\x18\x05 \x01(\bR\bretrying\"\x9d\x01\n" +
	"\rParkedRequest\x12\x14\n" +
	"\x05group\x18\x01 \x01(\tR\x05group\x12\x16\n" +
	"\x06stream\x18\x02 \x01(\tR\x06stream\x12\x1b\n" +
	"\x06offset\x18\x03 \x01(\x04H\x00R\x06offset\x88\x01\x01\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\t\n" +
	"\a_offsetB\a\n" +
	"\x05_seen\"B\n" +
	"\x0eParkedResponse\x120\n" +
	"\x06events\x18\x01 \x03(\v2\x18.tideline.v1.ParkedEventR\x06events\"|\n" +
	"\vLockRequest\x12\x12\n" +
	"\x04lock\x18\x01 \x01(\tR\x04lock\x12\x15\n" +
	"\x06ttl_ms\x18\x02 \x01(\rR\x05ttlMs\x12\x14\n" +
	"\x05value\x18\x03 \x01(\tR\x05value\x12\x16\n" +
	"\x06ticket\x18\x04 \x01(\tR\x06ticket\x12\x14\n" +
	"\x05token\x18\x05 \x01(\x04R\x05token\"P\n" +
	"\fLockResponse\x12\x16\n" +
	"\x06ticket\x18\x01 \x01(\tR\x06ticket\x12\x14\n" +
	"\x05token\x18\x02 \x01(\x04R\x05token\x12\x12\n" +
	"\x04held\x18\x03 \x01(\bR\x04held\"$\n" +
	"\x0eGetLockRequest\x12\x12\n" +
	"\x04lock\x18\x01 \x01(\tR\x04lock\"\xc7\x01\n" +
	"\tLockQueue\x123\n" +
	"\x05queue\x18\x01 \x03(\v2\x1d.tideline.v1.LockQueue.HolderR\x05queue\x12!\n" +
	"\fstaleness_ms\x18\x02 \x01(\x04R\vstalenessMs\x12,\n" +
	"\x12expiry_held_reason\x18\x03 \x01(\tR\x10expiryHeldReason\x1a4\n" +
	"\x06Holder\x12\x14\n" +
	"\x05token\x18\x01 \x01(\x04R\x05token\x12\x14\n" +
	"\x05value\x18\x02 \x01(\tR\x05value\"\xeb\x01\n" +
	"\n" +
	"PutRequest\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x16\n" +
	"\x05value\x18\x02 \x01(\fH\x00R\x05value\x12\x14\n" +
	"\x04text\x18\x03 \x01(\tH\x00R\x04text\x12\x1f\n" +
	"\brevision\x18\x04 \x01(\x04H\x01R\brevision\x88\x01\x01\x12/\n" +
	"\x05fence\x18\x05 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x02R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\x06\n" +
	"\x04dataB\v\n" +
	"\t_revisionB\a\n" +
	"\x05_seen\"\xb8\x01\n" +
	"\rDeleteRequest\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x1f\n" +
	"\brevision\x18\x02 \x01(\x04H\x00R\brevision\x88\x01\x01\x12/\n" +
	"\x05fence\x18\x03 \x01(\v2\x19.tideline.v1.FencingTokenR\x05fence\x12\x17\n" +
	"\x04seen\x18\x16 \x01(\x04H\x01R\x04seen\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\v\n" +
	"\t_revisionB\a\n" +
	"\x05_seen\"\x1e\n" +
	"\n" +
	"GetRequest\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\"R\n" +
	"\x11ListValuesRequest\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\x12%\n" +
	"\x0einclude_unsure\x18\x02 \x01(\bR\rincludeUnsure\"\x85\x01\n" +
	"\x05Value\x12\x10\n" +
	"\x03key\x18\x01 \x01(\tR\x03key\x12\x14\n" +
	"\x05value\x18\x02 \x01(\fR\x05value\x12\x1a\n" +
	"\brevision\x18\x03 \x01(\x04R\brevision\x12\x17\n" +
	"\x04text\x18\x04 \x01(\tH\x00R\x04text\x88\x01\x01\x12\x16\n" +
	"\x06unsure\x18\x05 \x01(\bR\x06unsureB\a\n" +
	"\x05_text\"4\n" +
	"\x06Values\x12*\n" +
	"\x06values\x18\x01 \x03(\v2\x12.tideline.v1.ValueR\x06values\"\xc7\x03\n" +
	"\tNamespace\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\x12!\n" +
	"\fretention_ms\x18\x02 \x01(\x04R\vretentionMs\x12\x18\n" +
	"\aforever\x18\x03 \x01(\bR\aforever\x12\x1f\n" +
	"\vquota_bytes\x18\x04 \x01(\x04R\n" +
	"quotaBytes\x12\x12\n" +
	"\x04rate\x18\x05 \x01(\x04R\x04rate\x122\n" +
	"\twhen_full\x18\x06 \x01(\x0e2\x15.tideline.v1.WhenFullR\bwhenFull\x12\x1d\n" +
	"\n" +
	"used_bytes\x18\a \x01(\x04R\tusedBytes\x12\x18\n" +
	"\apartial\x18\b \x01(\bR\apartial\x12'\n" +
	"\x0fappended_events\x18\t \x01(\x04R\x0eappendedEvents\x12%\n" +
	"\x0eappended_bytes\x18\n" +
	" \x01(\x04R\rappendedBytes\x12*\n" +
	"\x11refused_for_quota\x18\v \x01(\x04R\x0frefusedForQuota\x12(\n" +
	"\x10refused_for_rate\x18\f \x01(\x04R\x0erefusedForRate\x12\x1d\n" +
	"\n" +
	"as_founded\x18\r \x01(\bR\tasFounded\"\xfd\x02\n" +
	"\x13SetNamespaceRequest\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\x12#\n" +
	"\fretention_ms\x18\x02 \x01(\x04H\x00R\vretentionMs\x12\x1a\n" +
	"\aforever\x18\x03 \x01(\bH\x00R\aforever\x12$\n" +
	"\vquota_bytes\x18\x04 \x01(\x04H\x01R\n" +
	"quotaBytes\x88\x01\x01\x12\x17\n" +
	"\x04rate\x18\x05 \x01(\x04H\x02R\x04rate\x88\x01\x01\x122\n" +
	"\twhen_full\x18\x06 \x01(\x0e2\x15.tideline.v1.WhenFullR\bwhenFull\x12\x16\n" +
	"\x06remove\x18\a \x01(\bR\x06remove\x12\x18\n" +
	"\aconfirm\x18\b \x01(\bR\aconfirm\x12\x1f\n" +
	"\brevision\x18\t \x01(\x04H\x03R\brevision\x88\x01\x01\x12\x14\n" +
	"\x05force\x18\x17 \x01(\bR\x05forceB\v\n" +
	"\tretentionB\x0e\n" +
	"\f_quota_bytesB\a\n" +
	"\x05_rateB\v\n" +
	"\t_revision\"\x12\n" +
	"\x10NamespaceChanged\"+\n" +
	"\x11NamespacesRequest\x12\x16\n" +
	"\x06prefix\x18\x01 \x01(\tR\x06prefix\"h\n" +
	"\x12NamespacesResponse\x126\n" +
	"\n" +
	"namespaces\x18\x01 \x03(\v2\x16.tideline.v1.NamespaceR\n" +
	"namespaces\x12\x1a\n" +
	"\brevision\x18\x02 \x01(\x04R\brevision\"\xe9\x02\n" +
	"\rArchiveStatus\x12\x14\n" +
	"\x05bytes\x18\x01 \x01(\x04R\x05bytes\x12\x14\n" +
	"\x05packs\x18\x02 \x01(\x04R\x05packs\x12\x19\n" +
	"\blocal_ms\x18\x03 \x01(\x04R\alocalMs\x12-\n" +
	"\x12unarchived_records\x18\x04 \x01(\x04R\x11unarchivedRecords\x12\x1d\n" +
	"\n" +
	"stalled_ms\x18\x05 \x01(\x04R\tstalledMs\x12\x1f\n" +
	"\vfailed_jobs\x18\x06 \x01(\x04R\n" +
	"failedJobs\x12!\n" +
	"\ffailed_reads\x18\a \x01(\x04R\vfailedReads\x12\x10\n" +
	"\x03era\x18\b \x01(\x06R\x03era\x12\x12\n" +
	"\x04hold\x18\t \x01(\x06R\x04hold\x12\x16\n" +
	"\x06finish\x18\n" +
	" \x01(\x04R\x06finish\x12%\n" +
	"\x0ewrites_stopped\x18\v \x01(\bR\rwritesStopped\x12\x1a\n" +
	"\bfinished\x18\f \x01(\bR\bfinished*5\n" +
	"\bWhenFull\x12\x13\n" +
	"\x0fWHEN_FULL_UNSET\x10\x00\x12\n" +
	"\n" +
	"\x06REFUSE\x10\x01\x12\b\n" +
	"\x04TRIM\x10\x022\xd0\x1c\n" +
	"\bTideline\x12@\n" +
	"\x06Append\x12\x1a.tideline.v1.AppendRequest\x1a\x1a.tideline.v1.WriteResponse\x12K\n" +
	"\x0eAppendPipeline\x12\x1e.tideline.v1.AppendManyRequest\x1a\x15.tideline.v1.Outcomes(\x010\x01\x12;\n" +
	"\x04Read\x12\x18.tideline.v1.ReadRequest\x1a\x19.tideline.v1.ReadResponse\x12C\n" +
	"\bReadLast\x12\x1c.tideline.v1.ReadLastRequest\x1a\x19.tideline.v1.ReadResponse\x12P\n" +
	"\vListStreams\x12\x1f.tideline.v1.ListStreamsRequest\x1a .tideline.v1.ListStreamsResponse\x12H\n" +
	"\n" +
	"TrimStream\x12\x1e.tideline.v1.TrimStreamRequest\x1a\x1a.tideline.v1.WriteResponse\x12L\n" +
	"\fDeleteStream\x12 .tideline.v1.DeleteStreamRequest\x1a\x1a.tideline.v1.WriteResponse\x128\n" +
	"\x05Watch\x12\x19.tideline.v1.WatchRequest\x1a\x12.tideline.v1.Event0\x01\x12R\n" +
	"\rWatchPipeline\x12\x1d.tideline.v1.WatchManyRequest\x1a\x1e.tideline.v1.WatchManyResponse(\x010\x01\x12H\n" +
	"\aStandby\x12\x1b.tideline.v1.StandbyRequest\x1a\x1c.tideline.v1.StandbyResponse(\x010\x01\x12G\n" +
	"\bRegister\x12\x1c.tideline.v1.RegisterRequest\x1a\x1d.tideline.v1.RegisterResponse\x12>\n" +
	"\x05Renew\x12\x19.tideline.v1.LeaseRequest\x1a\x1a.tideline.v1.RenewResponse\x12A\n" +
	"\tRenewMany\x12\x1d.tideline.v1.RenewManyRequest\x1a\x15.tideline.v1.Outcomes\x12I\n" +
	"\rRenewPipeline\x12\x1d.tideline.v1.RenewManyRequest\x1a\x15.tideline.v1.Outcomes(\x010\x01\x12@\n" +
	"\x06Update\x12\x1a.tideline.v1.UpdateRequest\x1a\x1a.tideline.v1.WriteResponse\x12C\n" +
	"\n" +
	"Deregister\x12\x19.tideline.v1.LeaseRequest\x1a\x1a.tideline.v1.WriteResponse\x12N\n" +
	"\rDrainInstance\x12!.tideline.v1.DrainInstanceRequest\x1a\x1a.tideline.v1.WriteResponse\x12N\n" +
	"\rEvictInstance\x12!.tideline.v1.EvictInstanceRequest\x1a\x1a.tideline.v1.WriteResponse\x12G\n" +
	"\bDiscover\x12\x1c.tideline.v1.DiscoverRequest\x1a\x1d.tideline.v1.DiscoverResponse\x12N\n" +
	"\rDiscoverPages\x12\x1c.tideline.v1.DiscoverRequest\x1a\x1d.tideline.v1.DiscoverResponse0\x01\x12H\n" +
	"\n" +
	"SaveCursor\x12\x1e.tideline.v1.SaveCursorRequest\x1a\x1a.tideline.v1.WriteResponse\x12M\n" +
	"\n" +
	"LoadCursor\x12\x1e.tideline.v1.LoadCursorRequest\x1a\x1f.tideline.v1.LoadCursorResponse\x12C\n" +
	"\n" +
	"RaiseFence\x12\x19.tideline.v1.FenceRequest\x1a\x1a.tideline.v1.WriteResponse\x12D\n" +
	"\vRemoveFence\x12\x19.tideline.v1.FenceRequest\x1a\x1a.tideline.v1.WriteResponse\x12M\n" +
	"\n" +
	"ListFences\x12\x1e.tideline.v1.ListFencesRequest\x1a\x1f.tideline.v1.ListFencesResponse\x12;\n" +
	"\x04Mark\x12\x18.tideline.v1.MarkRequest\x1a\x19.tideline.v1.MarkResponse\x12O\n" +
	"\fSetNamespace\x12 .tideline.v1.SetNamespaceRequest\x1a\x1d.tideline.v1.NamespaceChanged\x12M\n" +
	"\n" +
	"Namespaces\x12\x1e.tideline.v1.NamespacesRequest\x1a\x1f.tideline.v1.NamespacesResponse\x12A\n" +
	"\x06Status\x12\x1a.tideline.v1.StatusRequest\x1a\x1b.tideline.v1.StatusResponse\x12?\n" +
	"\x06Backup\x12\x1a.tideline.v1.BackupRequest\x1a\x17.tideline.v1.BackupPart0\x01\x12<\n" +
	"\aConsume\x12\x1b.tideline.v1.ConsumeRequest\x1a\x12.tideline.v1.Batch0\x01\x12P\n" +
	"\vAcknowledge\x12\x1f.tideline.v1.AcknowledgeRequest\x1a .tideline.v1.AcknowledgeResponse\x12A\n" +
	"\x06Groups\x12\x1a.tideline.v1.GroupsRequest\x1a\x1b.tideline.v1.GroupsResponse\x12P\n" +
	"\vListPending\x12\x1f.tideline.v1.ListPendingRequest\x1a .tideline.v1.ListPendingResponse\x12<\n" +
	"\vCreateGroup\x12\x12.tideline.v1.Group\x1a\x19.tideline.v1.GroupChanged\x12<\n" +
	"\vUpdateGroup\x12\x12.tideline.v1.Group\x1a\x19.tideline.v1.GroupChanged\x12;\n" +
	"\n" +
	"ResetGroup\x12\x12.tideline.v1.Group\x1a\x19.tideline.v1.GroupChanged\x12<\n" +
	"\vDeleteGroup\x12\x12.tideline.v1.Group\x1a\x19.tideline.v1.GroupChanged\x12A\n" +
	"\x06Parked\x12\x1a.tideline.v1.ParkedRequest\x1a\x1b.tideline.v1.ParkedResponse\x12F\n" +
	"\vRetryParked\x12\x1a.tideline.v1.ParkedRequest\x1a\x1b.tideline.v1.ParkedResponse\x12H\n" +
	"\rDiscardParked\x12\x1a.tideline.v1.ParkedRequest\x1a\x1b.tideline.v1.ParkedResponse\x12;\n" +
	"\x04Lock\x12\x18.tideline.v1.LockRequest\x1a\x19.tideline.v1.LockResponse\x12>\n" +
	"\x06Unlock\x12\x18.tideline.v1.LockRequest\x1a\x1a.tideline.v1.WriteResponse\x12>\n" +
	"\aGetLock\x12\x1b.tideline.v1.GetLockRequest\x1a\x16.tideline.v1.LockQueue\x12B\n" +
	"\tWatchLock\x12\x1b.tideline.v1.GetLockRequest\x1a\x16.tideline.v1.LockQueue0\x01\x12:\n" +
	"\x03Put\x12\x17.tideline.v1.PutRequest\x1a\x1a.tideline.v1.WriteResponse\x12@\n" +
	"\x06Delete\x12\x1a.tideline.v1.DeleteRequest\x1a\x1a.tideline.v1.WriteResponse\x122\n" +
	"\x03Get\x12\x17.tideline.v1.GetRequest\x1a\x12.tideline.v1.Value\x12A\n" +
	"\n" +
	"ListValues\x12\x1e.tideline.v1.ListValuesRequest\x1a\x13.tideline.v1.Values\x12D\n" +
	"\bSetTimer\x12\x1c.tideline.v1.SetTimerRequest\x1a\x1a.tideline.v1.WriteResponse\x12J\n" +
	"\vCancelTimer\x12\x1f.tideline.v1.CancelTimerRequest\x1a\x1a.tideline.v1.WriteResponse\x12M\n" +
	"\n" +
	"ListTimers\x12\x1e.tideline.v1.ListTimersRequest\x1a\x1f.tideline.v1.ListTimersResponseB$Z\"github.com/harborline/tideline/apib\x06proto3"

var (
	file_api_tideline_proto_rawDescOnce sync.Once
	file_api_tideline_proto_rawDescData []byte
)

func file_api_tideline_proto_rawDescGZIP() []byte {
	file_api_tideline_proto_rawDescOnce.Do(func() {
		file_api_tideline_proto_rawDescData = protoimpl.X.CompressGZIP(unsafe.Slice(unsafe.StringData(file_api_tideline_proto_rawDesc), len(file_api_tideline_proto_rawDesc)))
	})
	return file_api_tideline_proto_rawDescData
}

var file_api_tideline_proto_enumTypes = make([]protoimpl.EnumInfo, 3)
var file_api_tideline_proto_msgTypes = make([]protoimpl.MessageInfo, 110)
var file_api_tideline_proto_goTypes = []any{
	(WhenFull)(0),                       // 0: tideline.v1.WhenFull
	(Event_Type)(0),                     // 1: tideline.v1.Event.Type
	(PendingStream_State)(0),            // 2: tideline.v1.PendingStream.State
	(*AppendRequest)(nil),               // 3: tideline.v1.AppendRequest
	(*FencingToken)(nil),                // 4: tideline.v1.FencingToken
	(*Conflict)(nil),                    // 5: tideline.v1.Conflict
	(*FenceRequest)(nil),                // 6: tideline.v1.FenceRequest
	(*ListFencesRequest)(nil),           // 7: tideline.v1.ListFencesRequest
	(*ListFencesResponse)(nil),          // 8: tideline.v1.ListFencesResponse
	(*MarkRequest)(nil),                 // 9: tideline.v1.MarkRequest
	(*MarkResponse)(nil),                // 10: tideline.v1.MarkResponse
	(*WriteResponse)(nil),               // 11: tideline.v1.WriteResponse
	(*AppendManyRequest)(nil),           // 12: tideline.v1.AppendManyRequest
	(*Outcomes)(nil),                    // 13: tideline.v1.Outcomes
	(*Outcome)(nil),                     // 14: tideline.v1.Outcome
	(*ReadRequest)(nil),                 // 15: tideline.v1.ReadRequest
	(*ReadLastRequest)(nil),             // 16: tideline.v1.ReadLastRequest
	(*ReadResponse)(nil),                // 17: tideline.v1.ReadResponse
	(*ListStreamsRequest)(nil),          // 18: tideline.v1.ListStreamsRequest
	(*ListStreamsResponse)(nil),         // 19: tideline.v1.ListStreamsResponse
	(*StreamInfo)(nil),                  // 20: tideline.v1.StreamInfo
	(*TrimStreamRequest)(nil),           // 21: tideline.v1.TrimStreamRequest
	(*DeleteStreamRequest)(nil),         // 22: tideline.v1.DeleteStreamRequest
	(*WatchManyRequest)(nil),            // 23: tideline.v1.WatchManyRequest
	(*WatchManyResponse)(nil),           // 24: tideline.v1.WatchManyResponse
	(*StandbyRequest)(nil),              // 25: tideline.v1.StandbyRequest
	(*StandbyResponse)(nil),             // 26: tideline.v1.StandbyResponse
	(*SetTimerRequest)(nil),             // 27: tideline.v1.SetTimerRequest
	(*CancelTimerRequest)(nil),          // 28: tideline.v1.CancelTimerRequest
	(*ListTimersRequest)(nil),           // 29: tideline.v1.ListTimersRequest
	(*ListTimersResponse)(nil),          // 30: tideline.v1.ListTimersResponse
	(*Timer)(nil),                       // 31: tideline.v1.Timer
	(*WatchRequest)(nil),                // 32: tideline.v1.WatchRequest
	(*Subset)(nil),                      // 33: tideline.v1.Subset
	(*Event)(nil),                       // 34: tideline.v1.Event
	(*Registration)(nil),                // 35: tideline.v1.Registration
	(*RegisterRequest)(nil),             // 36: tideline.v1.RegisterRequest
	(*RegisterResponse)(nil),            // 37: tideline.v1.RegisterResponse
	(*DrainInstanceRequest)(nil),        // 38: tideline.v1.DrainInstanceRequest
	(*EvictInstanceRequest)(nil),        // 39: tideline.v1.EvictInstanceRequest
	(*LeaseRequest)(nil),                // 40: tideline.v1.LeaseRequest
	(*RenewResponse)(nil),               // 41: tideline.v1.RenewResponse
	(*RenewManyRequest)(nil),            // 42: tideline.v1.RenewManyRequest
	(*UpdateRequest)(nil),               // 43: tideline.v1.UpdateRequest
	(*DiscoverRequest)(nil),             // 44: tideline.v1.DiscoverRequest
	(*DiscoverResponse)(nil),            // 45: tideline.v1.DiscoverResponse
	(*SaveCursorRequest)(nil),           // 46: tideline.v1.SaveCursorRequest
	(*LoadCursorRequest)(nil),           // 47: tideline.v1.LoadCursorRequest
	(*LoadCursorResponse)(nil),          // 48: tideline.v1.LoadCursorResponse
	(*StatusRequest)(nil),               // 49: tideline.v1.StatusRequest
	(*StatusResponse)(nil),              // 50: tideline.v1.StatusResponse
	(*ZoneSummary)(nil),                 // 51: tideline.v1.ZoneSummary
	(*Problem)(nil),                     // 52: tideline.v1.Problem
	(*HotStream)(nil),                   // 53: tideline.v1.HotStream
	(*GroupSummary)(nil),                // 54: tideline.v1.GroupSummary
	(*ShardSummary)(nil),                // 55: tideline.v1.ShardSummary
	(*EpochSummary)(nil),                // 56: tideline.v1.EpochSummary
	(*NodeSummary)(nil),                 // 57: tideline.v1.NodeSummary
	(*TimerCounts)(nil),                 // 58: tideline.v1.TimerCounts
	(*BackupRequest)(nil),               // 59: tideline.v1.BackupRequest
	(*BackupPart)(nil),                  // 60: tideline.v1.BackupPart
	(*Group)(nil),                       // 61: tideline.v1.Group
	(*GroupChanged)(nil),                // 62: tideline.v1.GroupChanged
	(*ConsumeRequest)(nil),              // 63: tideline.v1.ConsumeRequest
	(*Batch)(nil),                       // 64: tideline.v1.Batch
	(*AcknowledgeRequest)(nil),          // 65: tideline.v1.AcknowledgeRequest
	(*AcknowledgeResponse)(nil),         // 66: tideline.v1.AcknowledgeResponse
	(*GroupsRequest)(nil),               // 67: tideline.v1.GroupsRequest
	(*GroupsResponse)(nil),              // 68: tideline.v1.GroupsResponse
	(*GroupStatus)(nil),                 // 69: tideline.v1.GroupStatus
	(*GroupLag)(nil),                    // 70: tideline.v1.GroupLag
	(*ListPendingRequest)(nil),          // 71: tideline.v1.ListPendingRequest
	(*ListPendingResponse)(nil),         // 72: tideline.v1.ListPendingResponse
	(*PendingStream)(nil),               // 73: tideline.v1.PendingStream
	(*ParkedEvent)(nil),                 // 74: tideline.v1.ParkedEvent
	(*ParkedRequest)(nil),               // 75: tideline.v1.ParkedRequest
	(*ParkedResponse)(nil),              // 76: tideline.v1.ParkedResponse
	(*LockRequest)(nil),                 // 77: tideline.v1.LockRequest
	(*LockResponse)(nil),                // 78: tideline.v1.LockResponse
	(*GetLockRequest)(nil),              // 79: tideline.v1.GetLockRequest
	(*LockQueue)(nil),                   // 80: tideline.v1.LockQueue
	(*PutRequest)(nil),                  // 81: tideline.v1.PutRequest
	(*DeleteRequest)(nil),               // 82: tideline.v1.DeleteRequest
	(*GetRequest)(nil),                  // 83: tideline.v1.GetRequest
	(*ListValuesRequest)(nil),           // 84: tideline.v1.ListValuesRequest
	(*Value)(nil),                       // 85: tideline.v1.Value
	(*Values)(nil),                      // 86: tideline.v1.Values
	(*Namespace)(nil),                   // 87: tideline.v1.Namespace
	(*SetNamespaceRequest)(nil),         // 88: tideline.v1.SetNamespaceRequest
	(*NamespaceChanged)(nil),            // 89: tideline.v1.NamespaceChanged
	(*NamespacesRequest)(nil),           // 90: tideline.v1.NamespacesRequest
	(*NamespacesResponse)(nil),          // 91: tideline.v1.NamespacesResponse
	(*ArchiveStatus)(nil),               // 92: tideline.v1.ArchiveStatus
	nil,                                 // 93: tideline.v1.AppendRequest.HeadersEntry
	(*WatchManyRequest_Change)(nil),     // 94: tideline.v1.WatchManyRequest.Change
	(*WatchManyResponse_Part)(nil),      // 95: tideline.v1.WatchManyResponse.Part
	nil,                                 // 96: tideline.v1.SetTimerRequest.HeadersEntry
	nil,                                 // 97: tideline.v1.Timer.HeadersEntry
	nil,                                 // 98: tideline.v1.Event.HeadersEntry
	nil,                                 // 99: tideline.v1.Registration.MetaEntry
	nil,                                 // 100: tideline.v1.DiscoverRequest.MetaEntry
	nil,                                 // 101: tideline.v1.NodeSummary.CountersEntry
	(*BackupPart_Header)(nil),           // 102: tideline.v1.BackupPart.Header
	(*BackupPart_SavedCursor)(nil),      // 103: tideline.v1.BackupPart.SavedCursor
	(*BackupPart_State)(nil),            // 104: tideline.v1.BackupPart.State
	(*BackupPart_Place)(nil),            // 105: tideline.v1.BackupPart.Place
	(*BackupPart_Page)(nil),             // 106: tideline.v1.BackupPart.Page
	(*BackupPart_Floor)(nil),            // 107: tideline.v1.BackupPart.Floor
	(*BackupPart_End)(nil),              // 108: tideline.v1.BackupPart.End
	(*ConsumeRequest_Resume)(nil),       // 109: tideline.v1.ConsumeRequest.Resume
	(*ConsumeRequest_Acknowledged)(nil), // 110: tideline.v1.ConsumeRequest.Acknowledged
	(*AcknowledgeRequest_Failure)(nil),  // 111: tideline.v1.AcknowledgeRequest.Failure
	(*LockQueue_Holder)(nil),            // 112: tideline.v1.LockQueue.Holder
}
var file_api_tideline_proto_depIdxs = []int32{
	4,   // 0: tideline.v1.AppendRequest.fence:type_name -> tideline.v1.FencingToken
	93,  // 1: tideline.v1.AppendRequest.headers:type_name -> tideline.v1.AppendRequest.HeadersEntry
	35,  // 2: tideline.v1.Conflict.registration:type_name -> tideline.v1.Registration
	4,   // 3: tideline.v1.FenceRequest.fence:type_name -> tideline.v1.FencingToken
	6,   // 4: tideline.v1.ListFencesResponse.fences:type_name -> tideline.v1.FenceRequest
	3,   // 5: tideline.v1.AppendManyRequest.appends:type_name -> tideline.v1.AppendRequest
	14,  // 6: tideline.v1.Outcomes.outcomes:type_name -> tideline.v1.Outcome
	11,  // 7: tideline.v1.Outcome.write:type_name -> tideline.v1.WriteResponse
	34,  // 8: tideline.v1.ReadResponse.events:type_name -> tideline.v1.Event
	20,  // 9: tideline.v1.ListStreamsResponse.streams:type_name -> tideline.v1.StreamInfo
	94,  // 10: tideline.v1.WatchManyRequest.changes:type_name -> tideline.v1.WatchManyRequest.Change
	95,  // 11: tideline.v1.WatchManyResponse.parts:type_name -> tideline.v1.WatchManyResponse.Part
	96,  // 12: tideline.v1.SetTimerRequest.headers:type_name -> tideline.v1.SetTimerRequest.HeadersEntry
	4,   // 13: tideline.v1.SetTimerRequest.fence:type_name -> tideline.v1.FencingToken
	4,   // 14: tideline.v1.CancelTimerRequest.fence:type_name -> tideline.v1.FencingToken
	31,  // 15: tideline.v1.ListTimersResponse.timers:type_name -> tideline.v1.Timer
	97,  // 16: tideline.v1.Timer.headers:type_name -> tideline.v1.Timer.HeadersEntry
	33,  // 17: tideline.v1.WatchRequest.subset:type_name -> tideline.v1.Subset
	1,   // 18: tideline.v1.Event.type:type_name -> tideline.v1.Event.Type
	35,  // 19: tideline.v1.Event.registration:type_name -> tideline.v1.Registration
	35,  // 20: tideline.v1.Event.instances:type_name -> tideline.v1.Registration
	98,  // 21: tideline.v1.Event.headers:type_name -> tideline.v1.Event.HeadersEntry
	85,  // 22: tideline.v1.Event.values:type_name -> tideline.v1.Value
	99,  // 23: tideline.v1.Registration.meta:type_name -> tideline.v1.Registration.MetaEntry
	35,  // 24: tideline.v1.RegisterRequest.registration:type_name -> tideline.v1.Registration
	11,  // 25: tideline.v1.RegisterResponse.write:type_name -> tideline.v1.WriteResponse
	40,  // 26: tideline.v1.RenewManyRequest.leases:type_name -> tideline.v1.LeaseRequest
	35,  // 27: tideline.v1.UpdateRequest.registration:type_name -> tideline.v1.Registration
	100, // 28: tideline.v1.DiscoverRequest.meta:type_name -> tideline.v1.DiscoverRequest.MetaEntry
	33,  // 29: tideline.v1.DiscoverRequest.subset:type_name -> tideline.v1.Subset
	35,  // 30: tideline.v1.DiscoverResponse.instances:type_name -> tideline.v1.Registration
	4,   // 31: tideline.v1.SaveCursorRequest.fence:type_name -> tideline.v1.FencingToken
	57,  // 32: tideline.v1.StatusResponse.nodes:type_name -> tideline.v1.NodeSummary
	52,  // 33: tideline.v1.StatusResponse.findings:type_name -> tideline.v1.Problem
	53,  // 34: tideline.v1.StatusResponse.hot_streams:type_name -> tideline.v1.HotStream
	87,  // 35: tideline.v1.StatusResponse.namespaces:type_name -> tideline.v1.Namespace
	54,  // 36: tideline.v1.StatusResponse.groups:type_name -> tideline.v1.GroupSummary
	55,  // 37: tideline.v1.StatusResponse.shard_list:type_name -> tideline.v1.ShardSummary
	51,  // 38: tideline.v1.StatusResponse.zones:type_name -> tideline.v1.ZoneSummary
	70,  // 39: tideline.v1.GroupSummary.lag:type_name -> tideline.v1.GroupLag
	56,  // 40: tideline.v1.ShardSummary.epochs:type_name -> tideline.v1.EpochSummary
	101, // 41: tideline.v1.NodeSummary.counters:type_name -> tideline.v1.NodeSummary.CountersEntry
	92,  // 42: tideline.v1.NodeSummary.archive:type_name -> tideline.v1.ArchiveStatus
	58,  // 43: tideline.v1.NodeSummary.timers:type_name -> tideline.v1.TimerCounts
	102, // 44: tideline.v1.BackupPart.header:type_name -> tideline.v1.BackupPart.Header
	103, // 45: tideline.v1.BackupPart.cursor:type_name -> tideline.v1.BackupPart.SavedCursor
	106, // 46: tideline.v1.BackupPart.page:type_name -> tideline.v1.BackupPart.Page
	108, // 47: tideline.v1.BackupPart.end:type_name -> tideline.v1.BackupPart.End
	6,   // 48: tideline.v1.BackupPart.fence:type_name -> tideline.v1.FenceRequest
	104, // 49: tideline.v1.BackupPart.state:type_name -> tideline.v1.BackupPart.State
	104, // 50: tideline.v1.BackupPart.timer:type_name -> tideline.v1.BackupPart.State
	109, // 51: tideline.v1.ConsumeRequest.resume:type_name -> tideline.v1.ConsumeRequest.Resume
	34,  // 52: tideline.v1.Batch.events:type_name -> tideline.v1.Event
	111, // 53: tideline.v1.AcknowledgeRequest.failures:type_name -> tideline.v1.AcknowledgeRequest.Failure
	69,  // 54: tideline.v1.GroupsResponse.groups:type_name -> tideline.v1.GroupStatus
	70,  // 55: tideline.v1.GroupStatus.lag:type_name -> tideline.v1.GroupLag
	73,  // 56: tideline.v1.ListPendingResponse.streams:type_name -> tideline.v1.PendingStream
	2,   // 57: tideline.v1.PendingStream.state:type_name -> tideline.v1.PendingStream.State
	74,  // 58: tideline.v1.ParkedResponse.events:type_name -> tideline.v1.ParkedEvent
	112, // 59: tideline.v1.LockQueue.queue:type_name -> tideline.v1.LockQueue.Holder
	4,   // 60: tideline.v1.PutRequest.fence:type_name -> tideline.v1.FencingToken
	4,   // 61: tideline.v1.DeleteRequest.fence:type_name -> tideline.v1.FencingToken
	85,  // 62: tideline.v1.Values.values:type_name -> tideline.v1.Value
	0,   // 63: tideline.v1.Namespace.when_full:type_name -> tideline.v1.WhenFull
	0,   // 64: tideline.v1.SetNamespaceRequest.when_full:type_name -> tideline.v1.WhenFull
	87,  // 65: tideline.v1.NamespacesResponse.namespaces:type_name -> tideline.v1.Namespace
	32,  // 66: tideline.v1.WatchManyRequest.Change.start:type_name -> tideline.v1.WatchRequest
	34,  // 67: tideline.v1.WatchManyResponse.Part.events:type_name -> tideline.v1.Event
	87,  // 68: tideline.v1.BackupPart.Header.namespaces:type_name -> tideline.v1.Namespace
	105, // 69: tideline.v1.BackupPart.State.places:type_name -> tideline.v1.BackupPart.Place
	34,  // 70: tideline.v1.BackupPart.Page.events:type_name -> tideline.v1.Event
	107, // 71: tideline.v1.BackupPart.Page.floors:type_name -> tideline.v1.BackupPart.Floor
	107, // 72: tideline.v1.BackupPart.Page.namespace_floors:type_name -> tideline.v1.BackupPart.Floor
	107, // 73: tideline.v1.BackupPart.Page.left_out:type_name -> tideline.v1.BackupPart.Floor
	107, // 74: tideline.v1.BackupPart.Page.removed:type_name -> tideline.v1.BackupPart.Floor
	87,  // 75: tideline.v1.BackupPart.End.namespaces:type_name -> tideline.v1.Namespace
	110, // 76: tideline.v1.ConsumeRequest.Resume.acknowledged:type_name -> tideline.v1.ConsumeRequest.Acknowledged
	111, // 77: tideline.v1.ConsumeRequest.Acknowledged.failure:type_name -> tideline.v1.AcknowledgeRequest.Failure
	3,   // 78: tideline.v1.Tideline.Append:input_type -> tideline.v1.AppendRequest
	12,  // 79: tideline.v1.Tideline.AppendPipeline:input_type -> tideline.v1.AppendManyRequest
	15,  // 80: tideline.v1.Tideline.Read:input_type -> tideline.v1.ReadRequest
	16,  // 81: tideline.v1.Tideline.ReadLast:input_type -> tideline.v1.ReadLastRequest
	18,  // 82: tideline.v1.Tideline.ListStreams:input_type -> tideline.v1.ListStreamsRequest
	21,  // 83: tideline.v1.Tideline.TrimStream:input_type -> tideline.v1.TrimStreamRequest
	22,  // 84: tideline.v1.Tideline.DeleteStream:input_type -> tideline.v1.DeleteStreamRequest
	32,  // 85: tideline.v1.Tideline.Watch:input_type -> tideline.v1.WatchRequest
	23,  // 86: tideline.v1.Tideline.WatchPipeline:input_type -> tideline.v1.WatchManyRequest
	25,  // 87: tideline.v1.Tideline.Standby:input_type -> tideline.v1.StandbyRequest
	36,  // 88: tideline.v1.Tideline.Register:input_type -> tideline.v1.RegisterRequest
	40,  // 89: tideline.v1.Tideline.Renew:input_type -> tideline.v1.LeaseRequest
	42,  // 90: tideline.v1.Tideline.RenewMany:input_type -> tideline.v1.RenewManyRequest
	42,  // 91: tideline.v1.Tideline.RenewPipeline:input_type -> tideline.v1.RenewManyRequest
	43,  // 92: tideline.v1.Tideline.Update:input_type -> tideline.v1.UpdateRequest
	40,  // 93: tideline.v1.Tideline.Deregister:input_type -> tideline.v1.LeaseRequest
	38,  // 94: tideline.v1.Tideline.DrainInstance:input_type -> tideline.v1.DrainInstanceRequest
	39,  // 95: tideline.v1.Tideline.EvictInstance:input_type -> tideline.v1.EvictInstanceRequest
	44,  // 96: tideline.v1.Tideline.Discover:input_type -> tideline.v1.DiscoverRequest
	44,  // 97: tideline.v1.Tideline.DiscoverPages:input_type -> tideline.v1.DiscoverRequest
	46,  // 98: tideline.v1.Tideline.SaveCursor:input_type -> tideline.v1.SaveCursorRequest
	47,  // 99: tideline.v1.Tideline.LoadCursor:input_type -> tideline.v1.LoadCursorRequest
	6,   // 100: tideline.v1.Tideline.RaiseFence:input_type -> tideline.v1.FenceRequest
	6,   // 101: tideline.v1.Tideline.RemoveFence:input_type -> tideline.v1.FenceRequest
	7,   // 102: tideline.v1.Tideline.ListFences:input_type -> tideline.v1.ListFencesRequest
	9,   // 103: tideline.v1.Tideline.Mark:input_type -> tideline.v1.MarkRequest
	88,  // 104: tideline.v1.Tideline.SetNamespace:input_type -> tideline.v1.SetNamespaceRequest
	90,  // 105: tideline.v1.Tideline.Namespaces:input_type -> tideline.v1.NamespacesRequest
	49,  // 106: tideline.v1.Tideline.Status:input_type -> tideline.v1.StatusRequest
	59,  // 107: tideline.v1.Tideline.Backup:input_type -> tideline.v1.BackupRequest
	63,  // 108: tideline.v1.Tideline.Consume:input_type -> tideline.v1.ConsumeRequest
	65,  // 109: tideline.v1.Tideline.Acknowledge:input_type -> tideline.v1.AcknowledgeRequest
	67,  // 110: tideline.v1.Tideline.Groups:input_type -> tideline.v1.GroupsRequest
	71,  // 111: tideline.v1.Tideline.ListPending:input_type -> tideline.v1.ListPendingRequest
	61,  // 112: tideline.v1.Tideline.CreateGroup:input_type -> tideline.v1.Group
	61,  // 113: tideline.v1.Tideline.UpdateGroup:input_type -> tideline.v1.Group
	61,  // 114: tideline.v1.Tideline.ResetGroup:input_type -> tideline.v1.Group
	61,  // 115: tideline.v1.Tideline.DeleteGroup:input_type -> tideline.v1.Group
	75,  // 116: tideline.v1.Tideline.Parked:input_type -> tideline.v1.ParkedRequest
	75,  // 117: tideline.v1.Tideline.RetryParked:input_type -> tideline.v1.ParkedRequest
	75,  // 118: tideline.v1.Tideline.DiscardParked:input_type -> tideline.v1.ParkedRequest
	77,  // 119: tideline.v1.Tideline.Lock:input_type -> tideline.v1.LockRequest
	77,  // 120: tideline.v1.Tideline.Unlock:input_type -> tideline.v1.LockRequest
	79,  // 121: tideline.v1.Tideline.GetLock:input_type -> tideline.v1.GetLockRequest
	79,  // 122: tideline.v1.Tideline.WatchLock:input_type -> tideline.v1.GetLockRequest
	81,  // 123: tideline.v1.Tideline.Put:input_type -> tideline.v1.PutRequest
	82,  // 124: tideline.v1.Tideline.Delete:input_type -> tideline.v1.DeleteRequest
	83,  // 125: tideline.v1.Tideline.Get:input_type -> tideline.v1.GetRequest
	84,  // 126: tideline.v1.Tideline.ListValues:input_type -> tideline.v1.ListValuesRequest
	27,  // 127: tideline.v1.Tideline.SetTimer:input_type -> tideline.v1.SetTimerRequest
	28,  // 128: tideline.v1.Tideline.CancelTimer:input_type -> tideline.v1.CancelTimerRequest
	29,  // 129: tideline.v1.Tideline.ListTimers:input_type -> tideline.v1.ListTimersRequest
	11,  // 130: tideline.v1.Tideline.Append:output_type -> tideline.v1.WriteResponse
	13,  // 131: tideline.v1.Tideline.AppendPipeline:output_type -> tideline.v1.Outcomes
	17,  // 132: tideline.v1.Tideline.Read:output_type -> tideline.v1.ReadResponse
	17,  // 133: tideline.v1.Tideline.ReadLast:output_type -> tideline.v1.ReadResponse
	19,  // 134: tideline.v1.Tideline.ListStreams:output_type -> tideline.v1.ListStreamsResponse
	11,  // 135: tideline.v1.Tideline.TrimStream:output_type -> tideline.v1.WriteResponse
	11,  // 136: tideline.v1.Tideline.DeleteStream:output_type -> tideline.v1.WriteResponse
	34,  // 137: tideline.v1.Tideline.Watch:output_type -> tideline.v1.Event
	24,  // 138: tideline.v1.Tideline.WatchPipeline:output_type -> tideline.v1.WatchManyResponse
	26,  // 139: tideline.v1.Tideline.Standby:output_type -> tideline.v1.StandbyResponse
	37,  // 140: tideline.v1.Tideline.Register:output_type -> tideline.v1.RegisterResponse
	41,  // 141: tideline.v1.Tideline.Renew:output_type -> tideline.v1.RenewResponse
	13,  // 142: tideline.v1.Tideline.RenewMany:output_type -> tideline.v1.Outcomes
	13,  // 143: tideline.v1.Tideline.RenewPipeline:output_type -> tideline.v1.Outcomes
	11,  // 144: tideline.v1.Tideline.Update:output_type -> tideline.v1.WriteResponse
	11,  // 145: tideline.v1.Tideline.Deregister:output_type -> tideline.v1.WriteResponse
	11,  // 146: tideline.v1.Tideline.DrainInstance:output_type -> tideline.v1.WriteResponse
	11,  // 147: tideline.v1.Tideline.EvictInstance:output_type -> tideline.v1.WriteResponse
	45,  // 148: tideline.v1.Tideline.Discover:output_type -> tideline.v1.DiscoverResponse
	45,  // 149: tideline.v1.Tideline.DiscoverPages:output_type -> tideline.v1.DiscoverResponse
	11,  // 150: tideline.v1.Tideline.SaveCursor:output_type -> tideline.v1.WriteResponse
	48,  // 151: tideline.v1.Tideline.LoadCursor:output_type -> tideline.v1.LoadCursorResponse
	11,  // 152: tideline.v1.Tideline.RaiseFence:output_type -> tideline.v1.WriteResponse
	11,  // 153: tideline.v1.Tideline.RemoveFence:output_type -> tideline.v1.WriteResponse
	8,   // 154: tideline.v1.Tideline.ListFences:output_type -> tideline.v1.ListFencesResponse
	10,  // 155: tideline.v1.Tideline.Mark:output_type -> tideline.v1.MarkResponse
	89,  // 156: tideline.v1.Tideline.SetNamespace:output_type -> tideline.v1.NamespaceChanged
	91,  // 157: tideline.v1.Tideline.Namespaces:output_type -> tideline.v1.NamespacesResponse
	50,  // 158: tideline.v1.Tideline.Status:output_type -> tideline.v1.StatusResponse
	60,  // 159: tideline.v1.Tideline.Backup:output_type -> tideline.v1.BackupPart
	64,  // 160: tideline.v1.Tideline.Consume:output_type -> tideline.v1.Batch
	66,  // 161: tideline.v1.Tideline.Acknowledge:output_type -> tideline.v1.AcknowledgeResponse
	68,  // 162: tideline.v1.Tideline.Groups:output_type -> tideline.v1.GroupsResponse
	72,  // 163: tideline.v1.Tideline.ListPending:output_type -> tideline.v1.ListPendingResponse
	62,  // 164: tideline.v1.Tideline.CreateGroup:output_type -> tideline.v1.GroupChanged
	62,  // 165: tideline.v1.Tideline.UpdateGroup:output_type -> tideline.v1.GroupChanged
	62,  // 166: tideline.v1.Tideline.ResetGroup:output_type -> tideline.v1.GroupChanged
	62,  // 167: tideline.v1.Tideline.DeleteGroup:output_type -> tideline.v1.GroupChanged
	76,  // 168: tideline.v1.Tideline.Parked:output_type -> tideline.v1.ParkedResponse
	76,  // 169: tideline.v1.Tideline.RetryParked:output_type -> tideline.v1.ParkedResponse
	76,  // 170: tideline.v1.Tideline.DiscardParked:output_type -> tideline.v1.ParkedResponse
	78,  // 171: tideline.v1.Tideline.Lock:output_type -> tideline.v1.LockResponse
	11,  // 172: tideline.v1.Tideline.Unlock:output_type -> tideline.v1.WriteResponse
	80,  // 173: tideline.v1.Tideline.GetLock:output_type -> tideline.v1.LockQueue
	80,  // 174: tideline.v1.Tideline.WatchLock:output_type -> tideline.v1.LockQueue
	11,  // 175: tideline.v1.Tideline.Put:output_type -> tideline.v1.WriteResponse
	11,  // 176: tideline.v1.Tideline.Delete:output_type -> tideline.v1.WriteResponse
	85,  // 177: tideline.v1.Tideline.Get:output_type -> tideline.v1.Value
	86,  // 178: tideline.v1.Tideline.ListValues:output_type -> tideline.v1.Values
	11,  // 179: tideline.v1.Tideline.SetTimer:output_type -> tideline.v1.WriteResponse
	11,  // 180: tideline.v1.Tideline.CancelTimer:output_type -> tideline.v1.WriteResponse
	30,  // 181: tideline.v1.Tideline.ListTimers:output_type -> tideline.v1.ListTimersResponse
	130, // [130:182] is the sub-list for method output_type
	78,  // [78:130] is the sub-list for method input_type
	78,  // [78:78] is the sub-list for extension type_name
	78,  // [78:78] is the sub-list for extension extendee
	0,   // [0:78] is the sub-list for field type_name
}

func init() { file_api_tideline_proto_init() }
func file_api_tideline_proto_init() {
	if File_api_tideline_proto != nil {
		return
	}
	file_api_tideline_proto_msgTypes[0].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[3].OneofWrappers = []any{
		(*FenceRequest_Stream)(nil),
		(*FenceRequest_CursorName)(nil),
	}
	file_api_tideline_proto_msgTypes[9].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[12].OneofWrappers = []any{
		(*ReadRequest_Stream)(nil),
		(*ReadRequest_Shard)(nil),
	}
	file_api_tideline_proto_msgTypes[19].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[24].OneofWrappers = []any{
		(*SetTimerRequest_AtMs)(nil),
		(*SetTimerRequest_AfterMs)(nil),
	}
	file_api_tideline_proto_msgTypes[25].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[26].OneofWrappers = []any{
		(*ListTimersRequest_Prefix)(nil),
		(*ListTimersRequest_Stream)(nil),
	}
	file_api_tideline_proto_msgTypes[29].OneofWrappers = []any{
		(*WatchRequest_Stream)(nil),
		(*WatchRequest_Service)(nil),
		(*WatchRequest_Prefix)(nil),
		(*WatchRequest_Shard)(nil),
		(*WatchRequest_Streams)(nil),
		(*WatchRequest_Values)(nil),
	}
	file_api_tideline_proto_msgTypes[31].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[32].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[33].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[35].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[36].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[41].OneofWrappers = []any{
		(*DiscoverRequest_Service)(nil),
		(*DiscoverRequest_Prefix)(nil),
	}
	file_api_tideline_proto_msgTypes[43].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[48].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[57].OneofWrappers = []any{
		(*BackupPart_Header_)(nil),
		(*BackupPart_Cursor)(nil),
		(*BackupPart_Page_)(nil),
		(*BackupPart_End_)(nil),
		(*BackupPart_Fence)(nil),
		(*BackupPart_State_)(nil),
		(*BackupPart_Timer)(nil),
	}
	file_api_tideline_proto_msgTypes[58].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[60].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[64].OneofWrappers = []any{
		(*GroupsRequest_Group)(nil),
		(*GroupsRequest_Prefix)(nil),
	}
	file_api_tideline_proto_msgTypes[72].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[78].OneofWrappers = []any{
		(*PutRequest_Value)(nil),
		(*PutRequest_Text)(nil),
	}
	file_api_tideline_proto_msgTypes[79].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[82].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[85].OneofWrappers = []any{
		(*SetNamespaceRequest_RetentionMs)(nil),
		(*SetNamespaceRequest_Forever)(nil),
	}
	file_api_tideline_proto_msgTypes[100].OneofWrappers = []any{}
	file_api_tideline_proto_msgTypes[107].OneofWrappers = []any{}
	type x struct{}
	out := protoimpl.TypeBuilder{
		File: protoimpl.DescBuilder{
			GoPackagePath: reflect.TypeOf(x{}).PkgPath(),
			RawDescriptor: unsafe.Slice(unsafe.StringData(file_api_tideline_proto_rawDesc), len(file_api_tideline_proto_rawDesc)),
			NumEnums:      3,
			NumMessages:   110,
			NumExtensions: 0,
			NumServices:   1,
		},
		GoTypes:           file_api_tideline_proto_goTypes,
		DependencyIndexes: file_api_tideline_proto_depIdxs,
		EnumInfos:         file_api_tideline_proto_enumTypes,
		MessageInfos:      file_api_tideline_proto_msgTypes,
	}.Build()
	File_api_tideline_proto = out.File
	file_api_tideline_proto_goTypes = nil
	file_api_tideline_proto_depIdxs = nil
}
