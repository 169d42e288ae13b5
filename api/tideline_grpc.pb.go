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

// Code generated by protoc-gen-go-grpc. DO NOT EDIT.
// versions:
// - protoc-gen-go-grpc v1.6.2
// - protoc             (unknown)
// source: api/tideline.proto

package api

import (
	context "context"
	grpc "google.golang.org/grpc"
	codes "google.golang.org/grpc/codes"
	status "google.golang.org/grpc/status"
)

// This is a compile-time assertion to ensure that this generated file
// is compatible with the grpc package it is being compiled against.
// Requires gRPC-Go v1.64.0 or later.
const _ = grpc.SupportPackageIsVersion9

const (
	Tideline_Append_FullMethodName         = "/tideline.v1.Tideline/Append"
	Tideline_AppendPipeline_FullMethodName = "/tideline.v1.Tideline/AppendPipeline"
	Tideline_Read_FullMethodName           = "/tideline.v1.Tideline/Read"
	Tideline_ReadLast_FullMethodName       = "/tideline.v1.Tideline/ReadLast"
	Tideline_ListStreams_FullMethodName    = "/tideline.v1.Tideline/ListStreams"
	Tideline_TrimStream_FullMethodName     = "/tideline.v1.Tideline/TrimStream"
	Tideline_DeleteStream_FullMethodName   = "/tideline.v1.Tideline/DeleteStream"
	Tideline_Watch_FullMethodName          = "/tideline.v1.Tideline/Watch"
	Tideline_WatchPipeline_FullMethodName  = "/tideline.v1.Tideline/WatchPipeline"
	Tideline_Standby_FullMethodName        = "/tideline.v1.Tideline/Standby"
	Tideline_Register_FullMethodName       = "/tideline.v1.Tideline/Register"
	Tideline_Renew_FullMethodName          = "/tideline.v1.Tideline/Renew"
	Tideline_RenewMany_FullMethodName      = "/tideline.v1.Tideline/RenewMany"
	Tideline_RenewPipeline_FullMethodName  = "/tideline.v1.Tideline/RenewPipeline"
	Tideline_Update_FullMethodName         = "/tideline.v1.Tideline/Update"
	Tideline_Deregister_FullMethodName     = "/tideline.v1.Tideline/Deregister"
	Tideline_DrainInstance_FullMethodName  = "/tideline.v1.Tideline/DrainInstance"
	Tideline_EvictInstance_FullMethodName  = "/tideline.v1.Tideline/EvictInstance"
	Tideline_Discover_FullMethodName       = "/tideline.v1.Tideline/Discover"
	Tideline_DiscoverPages_FullMethodName  = "/tideline.v1.Tideline/DiscoverPages"
	Tideline_SaveCursor_FullMethodName     = "/tideline.v1.Tideline/SaveCursor"
	Tideline_LoadCursor_FullMethodName     = "/tideline.v1.Tideline/LoadCursor"
	Tideline_RaiseFence_FullMethodName     = "/tideline.v1.Tideline/RaiseFence"
	Tideline_RemoveFence_FullMethodName    = "/tideline.v1.Tideline/RemoveFence"
	Tideline_ListFences_FullMethodName     = "/tideline.v1.Tideline/ListFences"
	Tideline_Mark_FullMethodName           = "/tideline.v1.Tideline/Mark"
	Tideline_SetNamespace_FullMethodName   = "/tideline.v1.Tideline/SetNamespace"
	Tideline_Namespaces_FullMethodName     = "/tideline.v1.Tideline/Namespaces"
	Tideline_Status_FullMethodName         = "/tideline.v1.Tideline/Status"
	Tideline_Backup_FullMethodName         = "/tideline.v1.Tideline/Backup"
	Tideline_Consume_FullMethodName        = "/tideline.v1.Tideline/Consume"
	Tideline_Acknowledge_FullMethodName    = "/tideline.v1.Tideline/Acknowledge"
	Tideline_Groups_FullMethodName         = "/tideline.v1.Tideline/Groups"
	Tideline_ListPending_FullMethodName    = "/tideline.v1.Tideline/ListPending"
	Tideline_CreateGroup_FullMethodName    = "/tideline.v1.Tideline/CreateGroup"
	Tideline_UpdateGroup_FullMethodName    = "/tideline.v1.Tideline/UpdateGroup"
	Tideline_ResetGroup_FullMethodName     = "/tideline.v1.Tideline/ResetGroup"
	Tideline_DeleteGroup_FullMethodName    = "/tideline.v1.Tideline/DeleteGroup"
	Tideline_Parked_FullMethodName         = "/tideline.v1.Tideline/Parked"
	Tideline_RetryParked_FullMethodName    = "/tideline.v1.Tideline/RetryParked"
	Tideline_DiscardParked_FullMethodName  = "/tideline.v1.Tideline/DiscardParked"
	Tideline_Lock_FullMethodName           = "/tideline.v1.Tideline/Lock"
	Tideline_Unlock_FullMethodName         = "/tideline.v1.Tideline/Unlock"
	Tideline_GetLock_FullMethodName        = "/tideline.v1.Tideline/GetLock"
	Tideline_WatchLock_FullMethodName      = "/tideline.v1.Tideline/WatchLock"
	Tideline_Put_FullMethodName            = "/tideline.v1.Tideline/Put"
	Tideline_Delete_FullMethodName         = "/tideline.v1.Tideline/Delete"
	Tideline_Get_FullMethodName            = "/tideline.v1.Tideline/Get"
	Tideline_ListValues_FullMethodName     = "/tideline.v1.Tideline/ListValues"
	Tideline_SetTimer_FullMethodName       = "/tideline.v1.Tideline/SetTimer"
	Tideline_CancelTimer_FullMethodName    = "/tideline.v1.Tideline/CancelTimer"
	Tideline_ListTimers_FullMethodName     = "/tideline.v1.Tideline/ListTimers"
)

// TidelineClient is the client API for Tideline service.
//
// For semantics around ctx use and closing/ending streaming RPCs, please refer to https://pkg.go.dev/google.golang.org/grpc/?tab=doc#ClientConn.NewStream.
type TidelineClient interface {
	// Append adds events to a stream, all or none. It returns once they are synced
	// to disk on two nodes.
	Append(ctx context.Context, in *AppendRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// AppendPipeline is Append for many requests at once. Those to one stream that
	// succeed are stored in the order of the call. One that fails doesn't stop the rest.
	AppendPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[AppendManyRequest, Outcomes], error)
	// Read returns one page of a stream or a shard, oldest first.
	Read(ctx context.Context, in *ReadRequest, opts ...grpc.CallOption) (*ReadResponse, error)
	// ReadLast returns a stream's newest events, oldest first.
	ReadLast(ctx context.Context, in *ReadLastRequest, opts ...grpc.CallOption) (*ReadResponse, error)
	// ListStreams returns a page of the streams under a prefix that have a retained event.
	ListStreams(ctx context.Context, in *ListStreamsRequest, opts ...grpc.CallOption) (*ListStreamsResponse, error)
	// TrimStream removes a stream's events up to a cursor, and DeleteStream all of them, after which its name is new again.
	// Both take the admin right over the stream. Its readers obey at once, and the disks within two hours.
	TrimStream(ctx context.Context, in *TrimStreamRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	DeleteStream(ctx context.Context, in *DeleteStreamRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// Watch delivers what is committed after a cursor: in order within each shard,
	// once each, and with no gap but after a RESYNC. It outlasts failovers. If the
	// call itself breaks, call any node with the last cursor that you handled.
	Watch(ctx context.Context, in *WatchRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[Event], error)
	// WatchPipeline is Watch for many watches at once, with many events in a message. Each watch has its own
	// rights, limits, credit and end, so none holds up another. The call and all its watches end when you
	// close your side. Release 0.4.0 answers UNIMPLEMENTED: call Watch there.
	WatchPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[WatchManyRequest, WatchManyResponse], error)
	// Standby asks whether to leave another node for this one. It takes one request, answers at once, and
	// ends after any answer with take_over. Any token may call it. Release 0.4.0 answers UNIMPLEMENTED.
	Standby(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[StandbyRequest, StandbyResponse], error)
	// Register starts a lease on an instance's name. To replace a live one, see REVISIONS above.
	Register(ctx context.Context, in *RegisterRequest, opts ...grpc.CallOption) (*RegisterResponse, error)
	// Renew keeps a lease for at least its TTL, counted from when you sent the
	// call. Renew about every third of the TTL.
	Renew(ctx context.Context, in *LeaseRequest, opts ...grpc.CallOption) (*RenewResponse, error)
	// RenewMany renews each lease by itself, and answers when all have an outcome.
	RenewMany(ctx context.Context, in *RenewManyRequest, opts ...grpc.CallOption) (*Outcomes, error)
	// RenewPipeline is Renew for many requests at once.
	RenewPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[RenewManyRequest, Outcomes], error)
	// Update replaces a registration's endpoint, meta and draining.
	Update(ctx context.Context, in *UpdateRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// Deregister ends a lease at once.
	Deregister(ctx context.Context, in *LeaseRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// DrainInstance keeps an instance draining until that is undone, or its incarnation ends.
	DrainInstance(ctx context.Context, in *DrainInstanceRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// EvictInstance ends another's incarnation. A holder that still runs may register again.
	EvictInstance(ctx context.Context, in *EvictInstanceRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// Discover lists live instances. It leaves out the unheard: see DiscoverRequest.
	Discover(ctx context.Context, in *DiscoverRequest, opts ...grpc.CallOption) (*DiscoverResponse, error)
	// DiscoverPages is Discover in messages of about 1 MiB, since a stock gRPC client takes none over 4 MiB.
	// Their instances together are one answer, of one state. Only the last has the other fields.
	DiscoverPages(ctx context.Context, in *DiscoverRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[DiscoverResponse], error)
	// SaveCursor keeps a cursor in the cluster, for a consumer's own restarts.
	SaveCursor(ctx context.Context, in *SaveCursorRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// LoadCursor returns what was last saved under a name.
	LoadCursor(ctx context.Context, in *LoadCursorRequest, opts ...grpc.CallOption) (*LoadCursorResponse, error)
	// RaiseFence has a stream or a saved cursor take a token without a write, so that a new
	// holder can shut the last one out before it reads. See FENCES above.
	RaiseFence(ctx context.Context, in *FenceRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// RemoveFence gives a fence's room back, unless it stands at a later token. Nothing else removes one.
	RemoveFence(ctx context.Context, in *FenceRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// ListFences lists the fences of the streams and saved cursors under a prefix.
	ListFences(ctx context.Context, in *ListFencesRequest, opts ...grpc.CallOption) (*ListFencesResponse, error)
	// Mark returns a mark for calls with idempotency keys. It serves for any number of
	// keys that are first sent in the next 20 seconds. Every token may ask.
	Mark(ctx context.Context, in *MarkRequest, opts ...grpc.CallOption) (*MarkResponse, error)
	// SetNamespace creates, changes or removes a namespace. It takes an admin of all names.
	SetNamespace(ctx context.Context, in *SetNamespaceRequest, opts ...grpc.CallOption) (*NamespaceChanged, error)
	// Namespaces lists them, with their use. It takes the right to read the prefix, or to monitor.
	Namespaces(ctx context.Context, in *NamespacesRequest, opts ...grpc.CallOption) (*NamespacesResponse, error)
	// Status asks every node how it is, and sums up the answers.
	Status(ctx context.Context, in *StatusRequest, opts ...grpc.CallOption) (*StatusResponse, error)
	// Backup streams the saved cursors and the retained events, while the cluster
	// goes on working. It has every event that was acknowledged before the call.
	Backup(ctx context.Context, in *BackupRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[BackupPart], error)
	// Consume is one member of a consumer group, which it creates if need be. The members share the
	// streams under a prefix: each goes to one at a time, in order, and at least once. There are two rules:
	//  1. Acknowledge every batch. Its own node saves a hop. One without events is to be acknowledged at once.
	//  2. Work on a batch only while the last Acknowledge's valid_ms has not run out.
	//
	// If the call ends or an Acknowledge fails, call any node with resume, and go on working while valid_ms lasts.
	// Or else drop the call's batches, and join anew.
	Consume(ctx context.Context, in *ConsumeRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[Batch], error)
	Acknowledge(ctx context.Context, in *AcknowledgeRequest, opts ...grpc.CallOption) (*AcknowledgeResponse, error)
	// Groups lists groups, with their members and lag.
	Groups(ctx context.Context, in *GroupsRequest, opts ...grpc.CallOption) (*GroupsResponse, error)
	// ListPending lists a group's streams with unacknowledged events: the 1,000 oldest, in that order. It needs cluster version 4.
	ListPending(ctx context.Context, in *ListPendingRequest, opts ...grpc.CallOption) (*ListPendingResponse, error)
	// CreateGroup does nothing if the group exists. It is FAILED_PRECONDITION if that has other streams or another park_after.
	// Like ResetGroup, it returns once the start is fixed: a group from "now" gets every append that is made afterwards.
	CreateGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error)
	// UpdateGroup changes only park_after.
	UpdateGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error)
	// ResetGroup has a group start again at from, and discards its parked events. Like
	// DeleteGroup, it is FAILED_PRECONDITION while the group has members.
	ResetGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error)
	DeleteGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error)
	// These list parked events, have them delivered again, or give them up. Each returns those that it picked.
	Parked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error)
	RetryParked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error)
	DiscardParked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error)
	// Lock queues for a lock, or with a ticket and token renews that place. It answers once the lock is held,
	// or after a third of the TTL, and 3 s at most. So call it again at once while it is not held, and
	// every third of the TTL while it is, at any node. An answer with held is good for the TTL from
	// when you sent the call. NOT_FOUND says that the place has expired. To elect a leader, have each candidate do this.
	Lock(ctx context.Context, in *LockRequest, opts ...grpc.CallOption) (*LockResponse, error)
	// Unlock gives up a place, held or not.
	Unlock(ctx context.Context, in *LockRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// GetLock returns a lock's holder and those who wait, and WatchLock does so again after each change.
	GetLock(ctx context.Context, in *GetLockRequest, opts ...grpc.CallOption) (*LockQueue, error)
	WatchLock(ctx context.Context, in *GetLockRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[LockQueue], error)
	// Put gives a key a value, which stays until it is replaced or deleted. A saved cursor is a value too.
	// To replace or delete a value, see REVISIONS above.
	Put(ctx context.Context, in *PutRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	Delete(ctx context.Context, in *DeleteRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// Get is linearizable. It is NOT_FOUND if the key has no value.
	Get(ctx context.Context, in *GetRequest, opts ...grpc.CallOption) (*Value, error)
	// ListValues returns those under a prefix, in order of key. Watch follows them.
	ListValues(ctx context.Context, in *ListValuesRequest, opts ...grpc.CallOption) (*Values, error)
	// SetTimer has the cluster append one event to a stream when a time has come: once, and never early. The event
	// has the header "timer", with the id. To replace a pending timer of that stream and id, see SEEN above.
	SetTimer(ctx context.Context, in *SetTimerRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// CancelTimer succeeds only if the timer will not fire. It needs seen or force, as above.
	// NOT_FOUND says that no such timer is pending: it has fired, was cancelled, or was never set.
	CancelTimer(ctx context.Context, in *CancelTimerRequest, opts ...grpc.CallOption) (*WriteResponse, error)
	// ListTimers returns a page of the pending timers, in order of stream and id.
	ListTimers(ctx context.Context, in *ListTimersRequest, opts ...grpc.CallOption) (*ListTimersResponse, error)
}

type tidelineClient struct {
	cc grpc.ClientConnInterface
}

func NewTidelineClient(cc grpc.ClientConnInterface) TidelineClient {
	return &tidelineClient{cc}
}

func (c *tidelineClient) Append(ctx context.Context, in *AppendRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Append_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) AppendPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[AppendManyRequest, Outcomes], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[0], Tideline_AppendPipeline_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[AppendManyRequest, Outcomes]{ClientStream: stream}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_AppendPipelineClient = grpc.BidiStreamingClient[AppendManyRequest, Outcomes]

func (c *tidelineClient) Read(ctx context.Context, in *ReadRequest, opts ...grpc.CallOption) (*ReadResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ReadResponse)
	err := c.cc.Invoke(ctx, Tideline_Read_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ReadLast(ctx context.Context, in *ReadLastRequest, opts ...grpc.CallOption) (*ReadResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ReadResponse)
	err := c.cc.Invoke(ctx, Tideline_ReadLast_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ListStreams(ctx context.Context, in *ListStreamsRequest, opts ...grpc.CallOption) (*ListStreamsResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ListStreamsResponse)
	err := c.cc.Invoke(ctx, Tideline_ListStreams_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) TrimStream(ctx context.Context, in *TrimStreamRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_TrimStream_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) DeleteStream(ctx context.Context, in *DeleteStreamRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_DeleteStream_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Watch(ctx context.Context, in *WatchRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[Event], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[1], Tideline_Watch_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[WatchRequest, Event]{ClientStream: stream}
	if err := x.ClientStream.SendMsg(in); err != nil {
		return nil, err
	}
	if err := x.ClientStream.CloseSend(); err != nil {
		return nil, err
	}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchClient = grpc.ServerStreamingClient[Event]

func (c *tidelineClient) WatchPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[WatchManyRequest, WatchManyResponse], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[2], Tideline_WatchPipeline_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[WatchManyRequest, WatchManyResponse]{ClientStream: stream}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchPipelineClient = grpc.BidiStreamingClient[WatchManyRequest, WatchManyResponse]

func (c *tidelineClient) Standby(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[StandbyRequest, StandbyResponse], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[3], Tideline_Standby_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[StandbyRequest, StandbyResponse]{ClientStream: stream}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_StandbyClient = grpc.BidiStreamingClient[StandbyRequest, StandbyResponse]

func (c *tidelineClient) Register(ctx context.Context, in *RegisterRequest, opts ...grpc.CallOption) (*RegisterResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(RegisterResponse)
	err := c.cc.Invoke(ctx, Tideline_Register_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Renew(ctx context.Context, in *LeaseRequest, opts ...grpc.CallOption) (*RenewResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(RenewResponse)
	err := c.cc.Invoke(ctx, Tideline_Renew_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) RenewMany(ctx context.Context, in *RenewManyRequest, opts ...grpc.CallOption) (*Outcomes, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(Outcomes)
	err := c.cc.Invoke(ctx, Tideline_RenewMany_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) RenewPipeline(ctx context.Context, opts ...grpc.CallOption) (grpc.BidiStreamingClient[RenewManyRequest, Outcomes], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[4], Tideline_RenewPipeline_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[RenewManyRequest, Outcomes]{ClientStream: stream}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_RenewPipelineClient = grpc.BidiStreamingClient[RenewManyRequest, Outcomes]

func (c *tidelineClient) Update(ctx context.Context, in *UpdateRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Update_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Deregister(ctx context.Context, in *LeaseRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Deregister_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) DrainInstance(ctx context.Context, in *DrainInstanceRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_DrainInstance_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) EvictInstance(ctx context.Context, in *EvictInstanceRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_EvictInstance_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Discover(ctx context.Context, in *DiscoverRequest, opts ...grpc.CallOption) (*DiscoverResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(DiscoverResponse)
	err := c.cc.Invoke(ctx, Tideline_Discover_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) DiscoverPages(ctx context.Context, in *DiscoverRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[DiscoverResponse], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[5], Tideline_DiscoverPages_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[DiscoverRequest, DiscoverResponse]{ClientStream: stream}
	if err := x.ClientStream.SendMsg(in); err != nil {
		return nil, err
	}
	if err := x.ClientStream.CloseSend(); err != nil {
		return nil, err
	}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_DiscoverPagesClient = grpc.ServerStreamingClient[DiscoverResponse]

func (c *tidelineClient) SaveCursor(ctx context.Context, in *SaveCursorRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_SaveCursor_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) LoadCursor(ctx context.Context, in *LoadCursorRequest, opts ...grpc.CallOption) (*LoadCursorResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(LoadCursorResponse)
	err := c.cc.Invoke(ctx, Tideline_LoadCursor_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) RaiseFence(ctx context.Context, in *FenceRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_RaiseFence_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) RemoveFence(ctx context.Context, in *FenceRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_RemoveFence_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ListFences(ctx context.Context, in *ListFencesRequest, opts ...grpc.CallOption) (*ListFencesResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ListFencesResponse)
	err := c.cc.Invoke(ctx, Tideline_ListFences_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Mark(ctx context.Context, in *MarkRequest, opts ...grpc.CallOption) (*MarkResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(MarkResponse)
	err := c.cc.Invoke(ctx, Tideline_Mark_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) SetNamespace(ctx context.Context, in *SetNamespaceRequest, opts ...grpc.CallOption) (*NamespaceChanged, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(NamespaceChanged)
	err := c.cc.Invoke(ctx, Tideline_SetNamespace_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Namespaces(ctx context.Context, in *NamespacesRequest, opts ...grpc.CallOption) (*NamespacesResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(NamespacesResponse)
	err := c.cc.Invoke(ctx, Tideline_Namespaces_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Status(ctx context.Context, in *StatusRequest, opts ...grpc.CallOption) (*StatusResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(StatusResponse)
	err := c.cc.Invoke(ctx, Tideline_Status_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Backup(ctx context.Context, in *BackupRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[BackupPart], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[6], Tideline_Backup_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[BackupRequest, BackupPart]{ClientStream: stream}
	if err := x.ClientStream.SendMsg(in); err != nil {
		return nil, err
	}
	if err := x.ClientStream.CloseSend(); err != nil {
		return nil, err
	}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_BackupClient = grpc.ServerStreamingClient[BackupPart]

func (c *tidelineClient) Consume(ctx context.Context, in *ConsumeRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[Batch], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[7], Tideline_Consume_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[ConsumeRequest, Batch]{ClientStream: stream}
	if err := x.ClientStream.SendMsg(in); err != nil {
		return nil, err
	}
	if err := x.ClientStream.CloseSend(); err != nil {
		return nil, err
	}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_ConsumeClient = grpc.ServerStreamingClient[Batch]

func (c *tidelineClient) Acknowledge(ctx context.Context, in *AcknowledgeRequest, opts ...grpc.CallOption) (*AcknowledgeResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(AcknowledgeResponse)
	err := c.cc.Invoke(ctx, Tideline_Acknowledge_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Groups(ctx context.Context, in *GroupsRequest, opts ...grpc.CallOption) (*GroupsResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(GroupsResponse)
	err := c.cc.Invoke(ctx, Tideline_Groups_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ListPending(ctx context.Context, in *ListPendingRequest, opts ...grpc.CallOption) (*ListPendingResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ListPendingResponse)
	err := c.cc.Invoke(ctx, Tideline_ListPending_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) CreateGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(GroupChanged)
	err := c.cc.Invoke(ctx, Tideline_CreateGroup_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) UpdateGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(GroupChanged)
	err := c.cc.Invoke(ctx, Tideline_UpdateGroup_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ResetGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(GroupChanged)
	err := c.cc.Invoke(ctx, Tideline_ResetGroup_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) DeleteGroup(ctx context.Context, in *Group, opts ...grpc.CallOption) (*GroupChanged, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(GroupChanged)
	err := c.cc.Invoke(ctx, Tideline_DeleteGroup_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Parked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ParkedResponse)
	err := c.cc.Invoke(ctx, Tideline_Parked_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) RetryParked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ParkedResponse)
	err := c.cc.Invoke(ctx, Tideline_RetryParked_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) DiscardParked(ctx context.Context, in *ParkedRequest, opts ...grpc.CallOption) (*ParkedResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ParkedResponse)
	err := c.cc.Invoke(ctx, Tideline_DiscardParked_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Lock(ctx context.Context, in *LockRequest, opts ...grpc.CallOption) (*LockResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(LockResponse)
	err := c.cc.Invoke(ctx, Tideline_Lock_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Unlock(ctx context.Context, in *LockRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Unlock_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) GetLock(ctx context.Context, in *GetLockRequest, opts ...grpc.CallOption) (*LockQueue, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(LockQueue)
	err := c.cc.Invoke(ctx, Tideline_GetLock_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) WatchLock(ctx context.Context, in *GetLockRequest, opts ...grpc.CallOption) (grpc.ServerStreamingClient[LockQueue], error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	stream, err := c.cc.NewStream(ctx, &Tideline_ServiceDesc.Streams[8], Tideline_WatchLock_FullMethodName, cOpts...)
	if err != nil {
		return nil, err
	}
	x := &grpc.GenericClientStream[GetLockRequest, LockQueue]{ClientStream: stream}
	if err := x.ClientStream.SendMsg(in); err != nil {
		return nil, err
	}
	if err := x.ClientStream.CloseSend(); err != nil {
		return nil, err
	}
	return x, nil
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchLockClient = grpc.ServerStreamingClient[LockQueue]

func (c *tidelineClient) Put(ctx context.Context, in *PutRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Put_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Delete(ctx context.Context, in *DeleteRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_Delete_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) Get(ctx context.Context, in *GetRequest, opts ...grpc.CallOption) (*Value, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(Value)
	err := c.cc.Invoke(ctx, Tideline_Get_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ListValues(ctx context.Context, in *ListValuesRequest, opts ...grpc.CallOption) (*Values, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(Values)
	err := c.cc.Invoke(ctx, Tideline_ListValues_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) SetTimer(ctx context.Context, in *SetTimerRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_SetTimer_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) CancelTimer(ctx context.Context, in *CancelTimerRequest, opts ...grpc.CallOption) (*WriteResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(WriteResponse)
	err := c.cc.Invoke(ctx, Tideline_CancelTimer_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

func (c *tidelineClient) ListTimers(ctx context.Context, in *ListTimersRequest, opts ...grpc.CallOption) (*ListTimersResponse, error) {
	cOpts := append([]grpc.CallOption{grpc.StaticMethod()}, opts...)
	out := new(ListTimersResponse)
	err := c.cc.Invoke(ctx, Tideline_ListTimers_FullMethodName, in, out, cOpts...)
	if err != nil {
		return nil, err
	}
	return out, nil
}

// TidelineServer is the server API for Tideline service.
// All implementations must embed UnimplementedTidelineServer
// for forward compatibility.
type TidelineServer interface {
	// Append adds events to a stream, all or none. It returns once they are synced
	// to disk on two nodes.
	Append(context.Context, *AppendRequest) (*WriteResponse, error)
	// AppendPipeline is Append for many requests at once. Those to one stream that
	// succeed are stored in the order of the call. One that fails doesn't stop the rest.
	AppendPipeline(grpc.BidiStreamingServer[AppendManyRequest, Outcomes]) error
	// Read returns one page of a stream or a shard, oldest first.
	Read(context.Context, *ReadRequest) (*ReadResponse, error)
	// ReadLast returns a stream's newest events, oldest first.
	ReadLast(context.Context, *ReadLastRequest) (*ReadResponse, error)
	// ListStreams returns a page of the streams under a prefix that have a retained event.
	ListStreams(context.Context, *ListStreamsRequest) (*ListStreamsResponse, error)
	// TrimStream removes a stream's events up to a cursor, and DeleteStream all of them, after which its name is new again.
	// Both take the admin right over the stream. Its readers obey at once, and the disks within two hours.
	TrimStream(context.Context, *TrimStreamRequest) (*WriteResponse, error)
	DeleteStream(context.Context, *DeleteStreamRequest) (*WriteResponse, error)
	// Watch delivers what is committed after a cursor: in order within each shard,
	// once each, and with no gap but after a RESYNC. It outlasts failovers. If the
	// call itself breaks, call any node with the last cursor that you handled.
	Watch(*WatchRequest, grpc.ServerStreamingServer[Event]) error
	// WatchPipeline is Watch for many watches at once, with many events in a message. Each watch has its own
	// rights, limits, credit and end, so none holds up another. The call and all its watches end when you
	// close your side. Release 0.4.0 answers UNIMPLEMENTED: call Watch there.
	WatchPipeline(grpc.BidiStreamingServer[WatchManyRequest, WatchManyResponse]) error
	// Standby asks whether to leave another node for this one. It takes one request, answers at once, and
	// ends after any answer with take_over. Any token may call it. Release 0.4.0 answers UNIMPLEMENTED.
	Standby(grpc.BidiStreamingServer[StandbyRequest, StandbyResponse]) error
	// Register starts a lease on an instance's name. To replace a live one, see REVISIONS above.
	Register(context.Context, *RegisterRequest) (*RegisterResponse, error)
	// Renew keeps a lease for at least its TTL, counted from when you sent the
	// call. Renew about every third of the TTL.
	Renew(context.Context, *LeaseRequest) (*RenewResponse, error)
	// RenewMany renews each lease by itself, and answers when all have an outcome.
	RenewMany(context.Context, *RenewManyRequest) (*Outcomes, error)
	// RenewPipeline is Renew for many requests at once.
	RenewPipeline(grpc.BidiStreamingServer[RenewManyRequest, Outcomes]) error
	// Update replaces a registration's endpoint, meta and draining.
	Update(context.Context, *UpdateRequest) (*WriteResponse, error)
	// Deregister ends a lease at once.
	Deregister(context.Context, *LeaseRequest) (*WriteResponse, error)
	// DrainInstance keeps an instance draining until that is undone, or its incarnation ends.
	DrainInstance(context.Context, *DrainInstanceRequest) (*WriteResponse, error)
	// EvictInstance ends another's incarnation. A holder that still runs may register again.
	EvictInstance(context.Context, *EvictInstanceRequest) (*WriteResponse, error)
	// Discover lists live instances. It leaves out the unheard: see DiscoverRequest.
	Discover(context.Context, *DiscoverRequest) (*DiscoverResponse, error)
	// DiscoverPages is Discover in messages of about 1 MiB, since a stock gRPC client takes none over 4 MiB.
	// Their instances together are one answer, of one state. Only the last has the other fields.
	DiscoverPages(*DiscoverRequest, grpc.ServerStreamingServer[DiscoverResponse]) error
	// SaveCursor keeps a cursor in the cluster, for a consumer's own restarts.
	SaveCursor(context.Context, *SaveCursorRequest) (*WriteResponse, error)
	// LoadCursor returns what was last saved under a name.
	LoadCursor(context.Context, *LoadCursorRequest) (*LoadCursorResponse, error)
	// RaiseFence has a stream or a saved cursor take a token without a write, so that a new
	// holder can shut the last one out before it reads. See FENCES above.
	RaiseFence(context.Context, *FenceRequest) (*WriteResponse, error)
	// RemoveFence gives a fence's room back, unless it stands at a later token. Nothing else removes one.
	RemoveFence(context.Context, *FenceRequest) (*WriteResponse, error)
	// ListFences lists the fences of the streams and saved cursors under a prefix.
	ListFences(context.Context, *ListFencesRequest) (*ListFencesResponse, error)
	// Mark returns a mark for calls with idempotency keys. It serves for any number of
	// keys that are first sent in the next 20 seconds. Every token may ask.
	Mark(context.Context, *MarkRequest) (*MarkResponse, error)
	// SetNamespace creates, changes or removes a namespace. It takes an admin of all names.
	SetNamespace(context.Context, *SetNamespaceRequest) (*NamespaceChanged, error)
	// Namespaces lists them, with their use. It takes the right to read the prefix, or to monitor.
	Namespaces(context.Context, *NamespacesRequest) (*NamespacesResponse, error)
	// Status asks every node how it is, and sums up the answers.
	Status(context.Context, *StatusRequest) (*StatusResponse, error)
	// Backup streams the saved cursors and the retained events, while the cluster
	// goes on working. It has every event that was acknowledged before the call.
	Backup(*BackupRequest, grpc.ServerStreamingServer[BackupPart]) error
	// Consume is one member of a consumer group, which it creates if need be. The members share the
	// streams under a prefix: each goes to one at a time, in order, and at least once. There are two rules:
	//  1. Acknowledge every batch. Its own node saves a hop. One without events is to be acknowledged at once.
	//  2. Work on a batch only while the last Acknowledge's valid_ms has not run out.
	//
	// If the call ends or an Acknowledge fails, call any node with resume, and go on working while valid_ms lasts.
	// Or else drop the call's batches, and join anew.
	Consume(*ConsumeRequest, grpc.ServerStreamingServer[Batch]) error
	Acknowledge(context.Context, *AcknowledgeRequest) (*AcknowledgeResponse, error)
	// Groups lists groups, with their members and lag.
	Groups(context.Context, *GroupsRequest) (*GroupsResponse, error)
	// ListPending lists a group's streams with unacknowledged events: the 1,000 oldest, in that order. It needs cluster version 4.
	ListPending(context.Context, *ListPendingRequest) (*ListPendingResponse, error)
	// CreateGroup does nothing if the group exists. It is FAILED_PRECONDITION if that has other streams or another park_after.
	// Like ResetGroup, it returns once the start is fixed: a group from "now" gets every append that is made afterwards.
	CreateGroup(context.Context, *Group) (*GroupChanged, error)
	// UpdateGroup changes only park_after.
	UpdateGroup(context.Context, *Group) (*GroupChanged, error)
	// ResetGroup has a group start again at from, and discards its parked events. Like
	// DeleteGroup, it is FAILED_PRECONDITION while the group has members.
	ResetGroup(context.Context, *Group) (*GroupChanged, error)
	DeleteGroup(context.Context, *Group) (*GroupChanged, error)
	// These list parked events, have them delivered again, or give them up. Each returns those that it picked.
	Parked(context.Context, *ParkedRequest) (*ParkedResponse, error)
	RetryParked(context.Context, *ParkedRequest) (*ParkedResponse, error)
	DiscardParked(context.Context, *ParkedRequest) (*ParkedResponse, error)
	// Lock queues for a lock, or with a ticket and token renews that place. It answers once the lock is held,
	// or after a third of the TTL, and 3 s at most. So call it again at once while it is not held, and
	// every third of the TTL while it is, at any node. An answer with held is good for the TTL from
	// when you sent the call. NOT_FOUND says that the place has expired. To elect a leader, have each candidate do this.
	Lock(context.Context, *LockRequest) (*LockResponse, error)
	// Unlock gives up a place, held or not.
	Unlock(context.Context, *LockRequest) (*WriteResponse, error)
	// GetLock returns a lock's holder and those who wait, and WatchLock does so again after each change.
	GetLock(context.Context, *GetLockRequest) (*LockQueue, error)
	WatchLock(*GetLockRequest, grpc.ServerStreamingServer[LockQueue]) error
	// Put gives a key a value, which stays until it is replaced or deleted. A saved cursor is a value too.
	// To replace or delete a value, see REVISIONS above.
	Put(context.Context, *PutRequest) (*WriteResponse, error)
	Delete(context.Context, *DeleteRequest) (*WriteResponse, error)
	// Get is linearizable. It is NOT_FOUND if the key has no value.
	Get(context.Context, *GetRequest) (*Value, error)
	// ListValues returns those under a prefix, in order of key. Watch follows them.
	ListValues(context.Context, *ListValuesRequest) (*Values, error)
	// SetTimer has the cluster append one event to a stream when a time has come: once, and never early. The event
	// has the header "timer", with the id. To replace a pending timer of that stream and id, see SEEN above.
	SetTimer(context.Context, *SetTimerRequest) (*WriteResponse, error)
	// CancelTimer succeeds only if the timer will not fire. It needs seen or force, as above.
	// NOT_FOUND says that no such timer is pending: it has fired, was cancelled, or was never set.
	CancelTimer(context.Context, *CancelTimerRequest) (*WriteResponse, error)
	// ListTimers returns a page of the pending timers, in order of stream and id.
	ListTimers(context.Context, *ListTimersRequest) (*ListTimersResponse, error)
	mustEmbedUnimplementedTidelineServer()
}

// UnimplementedTidelineServer must be embedded to have
// forward compatible implementations.
//
// NOTE: this should be embedded by value instead of pointer to avoid a nil
// pointer dereference when methods are called.
type UnimplementedTidelineServer struct{}

func (UnimplementedTidelineServer) Append(context.Context, *AppendRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Append not implemented")
}
func (UnimplementedTidelineServer) AppendPipeline(grpc.BidiStreamingServer[AppendManyRequest, Outcomes]) error {
	return status.Error(codes.Unimplemented, "method AppendPipeline not implemented")
}
func (UnimplementedTidelineServer) Read(context.Context, *ReadRequest) (*ReadResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Read not implemented")
}
func (UnimplementedTidelineServer) ReadLast(context.Context, *ReadLastRequest) (*ReadResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method ReadLast not implemented")
}
func (UnimplementedTidelineServer) ListStreams(context.Context, *ListStreamsRequest) (*ListStreamsResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method ListStreams not implemented")
}
func (UnimplementedTidelineServer) TrimStream(context.Context, *TrimStreamRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method TrimStream not implemented")
}
func (UnimplementedTidelineServer) DeleteStream(context.Context, *DeleteStreamRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method DeleteStream not implemented")
}
func (UnimplementedTidelineServer) Watch(*WatchRequest, grpc.ServerStreamingServer[Event]) error {
	return status.Error(codes.Unimplemented, "method Watch not implemented")
}
func (UnimplementedTidelineServer) WatchPipeline(grpc.BidiStreamingServer[WatchManyRequest, WatchManyResponse]) error {
	return status.Error(codes.Unimplemented, "method WatchPipeline not implemented")
}
func (UnimplementedTidelineServer) Standby(grpc.BidiStreamingServer[StandbyRequest, StandbyResponse]) error {
	return status.Error(codes.Unimplemented, "method Standby not implemented")
}
func (UnimplementedTidelineServer) Register(context.Context, *RegisterRequest) (*RegisterResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Register not implemented")
}
func (UnimplementedTidelineServer) Renew(context.Context, *LeaseRequest) (*RenewResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Renew not implemented")
}
func (UnimplementedTidelineServer) RenewMany(context.Context, *RenewManyRequest) (*Outcomes, error) {
	return nil, status.Error(codes.Unimplemented, "method RenewMany not implemented")
}
func (UnimplementedTidelineServer) RenewPipeline(grpc.BidiStreamingServer[RenewManyRequest, Outcomes]) error {
	return status.Error(codes.Unimplemented, "method RenewPipeline not implemented")
}
func (UnimplementedTidelineServer) Update(context.Context, *UpdateRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Update not implemented")
}
func (UnimplementedTidelineServer) Deregister(context.Context, *LeaseRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Deregister not implemented")
}
func (UnimplementedTidelineServer) DrainInstance(context.Context, *DrainInstanceRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method DrainInstance not implemented")
}
func (UnimplementedTidelineServer) EvictInstance(context.Context, *EvictInstanceRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method EvictInstance not implemented")
}
func (UnimplementedTidelineServer) Discover(context.Context, *DiscoverRequest) (*DiscoverResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Discover not implemented")
}
func (UnimplementedTidelineServer) DiscoverPages(*DiscoverRequest, grpc.ServerStreamingServer[DiscoverResponse]) error {
	return status.Error(codes.Unimplemented, "method DiscoverPages not implemented")
}
func (UnimplementedTidelineServer) SaveCursor(context.Context, *SaveCursorRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method SaveCursor not implemented")
}
func (UnimplementedTidelineServer) LoadCursor(context.Context, *LoadCursorRequest) (*LoadCursorResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method LoadCursor not implemented")
}
func (UnimplementedTidelineServer) RaiseFence(context.Context, *FenceRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method RaiseFence not implemented")
}
func (UnimplementedTidelineServer) RemoveFence(context.Context, *FenceRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method RemoveFence not implemented")
}
func (UnimplementedTidelineServer) ListFences(context.Context, *ListFencesRequest) (*ListFencesResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method ListFences not implemented")
}
func (UnimplementedTidelineServer) Mark(context.Context, *MarkRequest) (*MarkResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Mark not implemented")
}
func (UnimplementedTidelineServer) SetNamespace(context.Context, *SetNamespaceRequest) (*NamespaceChanged, error) {
	return nil, status.Error(codes.Unimplemented, "method SetNamespace not implemented")
}
func (UnimplementedTidelineServer) Namespaces(context.Context, *NamespacesRequest) (*NamespacesResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Namespaces not implemented")
}
func (UnimplementedTidelineServer) Status(context.Context, *StatusRequest) (*StatusResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Status not implemented")
}
func (UnimplementedTidelineServer) Backup(*BackupRequest, grpc.ServerStreamingServer[BackupPart]) error {
	return status.Error(codes.Unimplemented, "method Backup not implemented")
}
func (UnimplementedTidelineServer) Consume(*ConsumeRequest, grpc.ServerStreamingServer[Batch]) error {
	return status.Error(codes.Unimplemented, "method Consume not implemented")
}
func (UnimplementedTidelineServer) Acknowledge(context.Context, *AcknowledgeRequest) (*AcknowledgeResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Acknowledge not implemented")
}
func (UnimplementedTidelineServer) Groups(context.Context, *GroupsRequest) (*GroupsResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Groups not implemented")
}
func (UnimplementedTidelineServer) ListPending(context.Context, *ListPendingRequest) (*ListPendingResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method ListPending not implemented")
}
func (UnimplementedTidelineServer) CreateGroup(context.Context, *Group) (*GroupChanged, error) {
	return nil, status.Error(codes.Unimplemented, "method CreateGroup not implemented")
}
func (UnimplementedTidelineServer) UpdateGroup(context.Context, *Group) (*GroupChanged, error) {
	return nil, status.Error(codes.Unimplemented, "method UpdateGroup not implemented")
}
func (UnimplementedTidelineServer) ResetGroup(context.Context, *Group) (*GroupChanged, error) {
	return nil, status.Error(codes.Unimplemented, "method ResetGroup not implemented")
}
func (UnimplementedTidelineServer) DeleteGroup(context.Context, *Group) (*GroupChanged, error) {
	return nil, status.Error(codes.Unimplemented, "method DeleteGroup not implemented")
}
func (UnimplementedTidelineServer) Parked(context.Context, *ParkedRequest) (*ParkedResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Parked not implemented")
}
func (UnimplementedTidelineServer) RetryParked(context.Context, *ParkedRequest) (*ParkedResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method RetryParked not implemented")
}
func (UnimplementedTidelineServer) DiscardParked(context.Context, *ParkedRequest) (*ParkedResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method DiscardParked not implemented")
}
func (UnimplementedTidelineServer) Lock(context.Context, *LockRequest) (*LockResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Lock not implemented")
}
func (UnimplementedTidelineServer) Unlock(context.Context, *LockRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Unlock not implemented")
}
func (UnimplementedTidelineServer) GetLock(context.Context, *GetLockRequest) (*LockQueue, error) {
	return nil, status.Error(codes.Unimplemented, "method GetLock not implemented")
}
func (UnimplementedTidelineServer) WatchLock(*GetLockRequest, grpc.ServerStreamingServer[LockQueue]) error {
	return status.Error(codes.Unimplemented, "method WatchLock not implemented")
}
func (UnimplementedTidelineServer) Put(context.Context, *PutRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Put not implemented")
}
func (UnimplementedTidelineServer) Delete(context.Context, *DeleteRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method Delete not implemented")
}
func (UnimplementedTidelineServer) Get(context.Context, *GetRequest) (*Value, error) {
	return nil, status.Error(codes.Unimplemented, "method Get not implemented")
}
func (UnimplementedTidelineServer) ListValues(context.Context, *ListValuesRequest) (*Values, error) {
	return nil, status.Error(codes.Unimplemented, "method ListValues not implemented")
}
func (UnimplementedTidelineServer) SetTimer(context.Context, *SetTimerRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method SetTimer not implemented")
}
func (UnimplementedTidelineServer) CancelTimer(context.Context, *CancelTimerRequest) (*WriteResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method CancelTimer not implemented")
}
func (UnimplementedTidelineServer) ListTimers(context.Context, *ListTimersRequest) (*ListTimersResponse, error) {
	return nil, status.Error(codes.Unimplemented, "method ListTimers not implemented")
}
func (UnimplementedTidelineServer) mustEmbedUnimplementedTidelineServer() {}
func (UnimplementedTidelineServer) testEmbeddedByValue()                  {}

// UnsafeTidelineServer may be embedded to opt out of forward compatibility for this service.
// Use of this interface is not recommended, as added methods to TidelineServer will
// result in compilation errors.
type UnsafeTidelineServer interface {
	mustEmbedUnimplementedTidelineServer()
}

func RegisterTidelineServer(s grpc.ServiceRegistrar, srv TidelineServer) {
	// If the following call panics, it indicates UnimplementedTidelineServer was
	// embedded by pointer and is nil.  This will cause panics if an
	// unimplemented method is ever invoked, so we test this at initialization
	// time to prevent it from happening at runtime later due to I/O.
	if t, ok := srv.(interface{ testEmbeddedByValue() }); ok {
		t.testEmbeddedByValue()
	}
	s.RegisterService(&Tideline_ServiceDesc, srv)
}

func _Tideline_Append_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(AppendRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Append(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Append_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Append(ctx, req.(*AppendRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_AppendPipeline_Handler(srv interface{}, stream grpc.ServerStream) error {
	return srv.(TidelineServer).AppendPipeline(&grpc.GenericServerStream[AppendManyRequest, Outcomes]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_AppendPipelineServer = grpc.BidiStreamingServer[AppendManyRequest, Outcomes]

func _Tideline_Read_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ReadRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Read(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Read_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Read(ctx, req.(*ReadRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ReadLast_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ReadLastRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ReadLast(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ReadLast_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ReadLast(ctx, req.(*ReadLastRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ListStreams_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ListStreamsRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ListStreams(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ListStreams_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ListStreams(ctx, req.(*ListStreamsRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_TrimStream_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(TrimStreamRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).TrimStream(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_TrimStream_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).TrimStream(ctx, req.(*TrimStreamRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_DeleteStream_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(DeleteStreamRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).DeleteStream(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_DeleteStream_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).DeleteStream(ctx, req.(*DeleteStreamRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Watch_Handler(srv interface{}, stream grpc.ServerStream) error {
	m := new(WatchRequest)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return srv.(TidelineServer).Watch(m, &grpc.GenericServerStream[WatchRequest, Event]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchServer = grpc.ServerStreamingServer[Event]

func _Tideline_WatchPipeline_Handler(srv interface{}, stream grpc.ServerStream) error {
	return srv.(TidelineServer).WatchPipeline(&grpc.GenericServerStream[WatchManyRequest, WatchManyResponse]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchPipelineServer = grpc.BidiStreamingServer[WatchManyRequest, WatchManyResponse]

func _Tideline_Standby_Handler(srv interface{}, stream grpc.ServerStream) error {
	return srv.(TidelineServer).Standby(&grpc.GenericServerStream[StandbyRequest, StandbyResponse]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_StandbyServer = grpc.BidiStreamingServer[StandbyRequest, StandbyResponse]

func _Tideline_Register_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(RegisterRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Register(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Register_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Register(ctx, req.(*RegisterRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Renew_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(LeaseRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Renew(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Renew_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Renew(ctx, req.(*LeaseRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_RenewMany_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(RenewManyRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).RenewMany(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_RenewMany_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).RenewMany(ctx, req.(*RenewManyRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_RenewPipeline_Handler(srv interface{}, stream grpc.ServerStream) error {
	return srv.(TidelineServer).RenewPipeline(&grpc.GenericServerStream[RenewManyRequest, Outcomes]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_RenewPipelineServer = grpc.BidiStreamingServer[RenewManyRequest, Outcomes]

func _Tideline_Update_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(UpdateRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Update(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Update_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Update(ctx, req.(*UpdateRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Deregister_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(LeaseRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Deregister(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Deregister_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Deregister(ctx, req.(*LeaseRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_DrainInstance_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(DrainInstanceRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).DrainInstance(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_DrainInstance_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).DrainInstance(ctx, req.(*DrainInstanceRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_EvictInstance_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(EvictInstanceRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).EvictInstance(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_EvictInstance_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).EvictInstance(ctx, req.(*EvictInstanceRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Discover_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(DiscoverRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Discover(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Discover_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Discover(ctx, req.(*DiscoverRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_DiscoverPages_Handler(srv interface{}, stream grpc.ServerStream) error {
	m := new(DiscoverRequest)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return srv.(TidelineServer).DiscoverPages(m, &grpc.GenericServerStream[DiscoverRequest, DiscoverResponse]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_DiscoverPagesServer = grpc.ServerStreamingServer[DiscoverResponse]

func _Tideline_SaveCursor_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(SaveCursorRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).SaveCursor(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_SaveCursor_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).SaveCursor(ctx, req.(*SaveCursorRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_LoadCursor_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(LoadCursorRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).LoadCursor(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_LoadCursor_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).LoadCursor(ctx, req.(*LoadCursorRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_RaiseFence_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(FenceRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).RaiseFence(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_RaiseFence_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).RaiseFence(ctx, req.(*FenceRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_RemoveFence_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(FenceRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).RemoveFence(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_RemoveFence_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).RemoveFence(ctx, req.(*FenceRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ListFences_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ListFencesRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ListFences(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ListFences_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ListFences(ctx, req.(*ListFencesRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Mark_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(MarkRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Mark(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Mark_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Mark(ctx, req.(*MarkRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_SetNamespace_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(SetNamespaceRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).SetNamespace(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_SetNamespace_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).SetNamespace(ctx, req.(*SetNamespaceRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Namespaces_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(NamespacesRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Namespaces(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Namespaces_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Namespaces(ctx, req.(*NamespacesRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Status_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(StatusRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Status(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Status_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Status(ctx, req.(*StatusRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Backup_Handler(srv interface{}, stream grpc.ServerStream) error {
	m := new(BackupRequest)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return srv.(TidelineServer).Backup(m, &grpc.GenericServerStream[BackupRequest, BackupPart]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_BackupServer = grpc.ServerStreamingServer[BackupPart]

func _Tideline_Consume_Handler(srv interface{}, stream grpc.ServerStream) error {
	m := new(ConsumeRequest)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return srv.(TidelineServer).Consume(m, &grpc.GenericServerStream[ConsumeRequest, Batch]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_ConsumeServer = grpc.ServerStreamingServer[Batch]

func _Tideline_Acknowledge_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(AcknowledgeRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Acknowledge(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Acknowledge_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Acknowledge(ctx, req.(*AcknowledgeRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Groups_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(GroupsRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Groups(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Groups_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Groups(ctx, req.(*GroupsRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ListPending_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ListPendingRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ListPending(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ListPending_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ListPending(ctx, req.(*ListPendingRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_CreateGroup_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(Group)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).CreateGroup(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_CreateGroup_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).CreateGroup(ctx, req.(*Group))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_UpdateGroup_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(Group)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).UpdateGroup(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_UpdateGroup_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).UpdateGroup(ctx, req.(*Group))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ResetGroup_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(Group)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ResetGroup(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ResetGroup_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ResetGroup(ctx, req.(*Group))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_DeleteGroup_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(Group)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).DeleteGroup(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_DeleteGroup_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).DeleteGroup(ctx, req.(*Group))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Parked_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ParkedRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Parked(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Parked_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Parked(ctx, req.(*ParkedRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_RetryParked_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ParkedRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).RetryParked(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_RetryParked_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).RetryParked(ctx, req.(*ParkedRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_DiscardParked_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ParkedRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).DiscardParked(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_DiscardParked_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).DiscardParked(ctx, req.(*ParkedRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Lock_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(LockRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Lock(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Lock_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Lock(ctx, req.(*LockRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Unlock_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(LockRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Unlock(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Unlock_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Unlock(ctx, req.(*LockRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_GetLock_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(GetLockRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).GetLock(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_GetLock_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).GetLock(ctx, req.(*GetLockRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_WatchLock_Handler(srv interface{}, stream grpc.ServerStream) error {
	m := new(GetLockRequest)
	if err := stream.RecvMsg(m); err != nil {
		return err
	}
	return srv.(TidelineServer).WatchLock(m, &grpc.GenericServerStream[GetLockRequest, LockQueue]{ServerStream: stream})
}

// This type alias is provided for backwards compatibility with existing code that references the prior non-generic stream type by name.
type Tideline_WatchLockServer = grpc.ServerStreamingServer[LockQueue]

func _Tideline_Put_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(PutRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Put(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Put_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Put(ctx, req.(*PutRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Delete_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(DeleteRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Delete(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Delete_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Delete(ctx, req.(*DeleteRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_Get_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(GetRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).Get(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_Get_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).Get(ctx, req.(*GetRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ListValues_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ListValuesRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ListValues(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ListValues_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ListValues(ctx, req.(*ListValuesRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_SetTimer_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(SetTimerRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).SetTimer(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_SetTimer_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).SetTimer(ctx, req.(*SetTimerRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_CancelTimer_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(CancelTimerRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).CancelTimer(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_CancelTimer_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).CancelTimer(ctx, req.(*CancelTimerRequest))
	}
	return interceptor(ctx, in, info, handler)
}

func _Tideline_ListTimers_Handler(srv interface{}, ctx context.Context, dec func(interface{}) error, interceptor grpc.UnaryServerInterceptor) (interface{}, error) {
	in := new(ListTimersRequest)
	if err := dec(in); err != nil {
		return nil, err
	}
	if interceptor == nil {
		return srv.(TidelineServer).ListTimers(ctx, in)
	}
	info := &grpc.UnaryServerInfo{
		Server:     srv,
		FullMethod: Tideline_ListTimers_FullMethodName,
	}
	handler := func(ctx context.Context, req interface{}) (interface{}, error) {
		return srv.(TidelineServer).ListTimers(ctx, req.(*ListTimersRequest))
	}
	return interceptor(ctx, in, info, handler)
}

// Tideline_ServiceDesc is the grpc.ServiceDesc for Tideline service.
// It's only intended for direct use with grpc.RegisterService,
// and not to be introspected or modified (even as a copy)
var Tideline_ServiceDesc = grpc.ServiceDesc{
	ServiceName: "tideline.v1.Tideline",
	HandlerType: (*TidelineServer)(nil),
	Methods: []grpc.MethodDesc{
		{
			MethodName: "Append",
			Handler:    _Tideline_Append_Handler,
		},
		{
			MethodName: "Read",
			Handler:    _Tideline_Read_Handler,
		},
		{
			MethodName: "ReadLast",
			Handler:    _Tideline_ReadLast_Handler,
		},
		{
			MethodName: "ListStreams",
			Handler:    _Tideline_ListStreams_Handler,
		},
		{
			MethodName: "TrimStream",
			Handler:    _Tideline_TrimStream_Handler,
		},
		{
			MethodName: "DeleteStream",
			Handler:    _Tideline_DeleteStream_Handler,
		},
		{
			MethodName: "Register",
			Handler:    _Tideline_Register_Handler,
		},
		{
			MethodName: "Renew",
			Handler:    _Tideline_Renew_Handler,
		},
		{
			MethodName: "RenewMany",
			Handler:    _Tideline_RenewMany_Handler,
		},
		{
			MethodName: "Update",
			Handler:    _Tideline_Update_Handler,
		},
		{
			MethodName: "Deregister",
			Handler:    _Tideline_Deregister_Handler,
		},
		{
			MethodName: "DrainInstance",
			Handler:    _Tideline_DrainInstance_Handler,
		},
		{
			MethodName: "EvictInstance",
			Handler:    _Tideline_EvictInstance_Handler,
		},
		{
			MethodName: "Discover",
			Handler:    _Tideline_Discover_Handler,
		},
		{
			MethodName: "SaveCursor",
			Handler:    _Tideline_SaveCursor_Handler,
		},
		{
			MethodName: "LoadCursor",
			Handler:    _Tideline_LoadCursor_Handler,
		},
		{
			MethodName: "RaiseFence",
			Handler:    _Tideline_RaiseFence_Handler,
		},
		{
			MethodName: "RemoveFence",
			Handler:    _Tideline_RemoveFence_Handler,
		},
		{
			MethodName: "ListFences",
			Handler:    _Tideline_ListFences_Handler,
		},
		{
			MethodName: "Mark",
			Handler:    _Tideline_Mark_Handler,
		},
		{
			MethodName: "SetNamespace",
			Handler:    _Tideline_SetNamespace_Handler,
		},
		{
			MethodName: "Namespaces",
			Handler:    _Tideline_Namespaces_Handler,
		},
		{
			MethodName: "Status",
			Handler:    _Tideline_Status_Handler,
		},
		{
			MethodName: "Acknowledge",
			Handler:    _Tideline_Acknowledge_Handler,
		},
		{
			MethodName: "Groups",
			Handler:    _Tideline_Groups_Handler,
		},
		{
			MethodName: "ListPending",
			Handler:    _Tideline_ListPending_Handler,
		},
		{
			MethodName: "CreateGroup",
			Handler:    _Tideline_CreateGroup_Handler,
		},
		{
			MethodName: "UpdateGroup",
			Handler:    _Tideline_UpdateGroup_Handler,
		},
		{
			MethodName: "ResetGroup",
			Handler:    _Tideline_ResetGroup_Handler,
		},
		{
			MethodName: "DeleteGroup",
			Handler:    _Tideline_DeleteGroup_Handler,
		},
		{
			MethodName: "Parked",
			Handler:    _Tideline_Parked_Handler,
		},
		{
			MethodName: "RetryParked",
			Handler:    _Tideline_RetryParked_Handler,
		},
		{
			MethodName: "DiscardParked",
			Handler:    _Tideline_DiscardParked_Handler,
		},
		{
			MethodName: "Lock",
			Handler:    _Tideline_Lock_Handler,
		},
		{
			MethodName: "Unlock",
			Handler:    _Tideline_Unlock_Handler,
		},
		{
			MethodName: "GetLock",
			Handler:    _Tideline_GetLock_Handler,
		},
		{
			MethodName: "Put",
			Handler:    _Tideline_Put_Handler,
		},
		{
			MethodName: "Delete",
			Handler:    _Tideline_Delete_Handler,
		},
		{
			MethodName: "Get",
			Handler:    _Tideline_Get_Handler,
		},
		{
			MethodName: "ListValues",
			Handler:    _Tideline_ListValues_Handler,
		},
		{
			MethodName: "SetTimer",
			Handler:    _Tideline_SetTimer_Handler,
		},
		{
			MethodName: "CancelTimer",
			Handler:    _Tideline_CancelTimer_Handler,
		},
		{
			MethodName: "ListTimers",
			Handler:    _Tideline_ListTimers_Handler,
		},
	},
	Streams: []grpc.StreamDesc{
		{
			StreamName:    "AppendPipeline",
			Handler:       _Tideline_AppendPipeline_Handler,
			ServerStreams: true,
			ClientStreams: true,
		},
		{
			StreamName:    "Watch",
			Handler:       _Tideline_Watch_Handler,
			ServerStreams: true,
		},
		{
			StreamName:    "WatchPipeline",
			Handler:       _Tideline_WatchPipeline_Handler,
			ServerStreams: true,
			ClientStreams: true,
		},
		{
			StreamName:    "Standby",
			Handler:       _Tideline_Standby_Handler,
			ServerStreams: true,
			ClientStreams: true,
		},
		{
			StreamName:    "RenewPipeline",
			Handler:       _Tideline_RenewPipeline_Handler,
			ServerStreams: true,
			ClientStreams: true,
		},
		{
			StreamName:    "DiscoverPages",
			Handler:       _Tideline_DiscoverPages_Handler,
			ServerStreams: true,
		},
		{
			StreamName:    "Backup",
			Handler:       _Tideline_Backup_Handler,
			ServerStreams: true,
		},
		{
			StreamName:    "Consume",
			Handler:       _Tideline_Consume_Handler,
			ServerStreams: true,
		},
		{
			StreamName:    "WatchLock",
			Handler:       _Tideline_WatchLock_Handler,
			ServerStreams: true,
		},
	},
	Metadata: "api/tideline.proto",
}
