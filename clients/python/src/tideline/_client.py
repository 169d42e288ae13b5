import asyncio
import math
import os
from collections.abc import AsyncGenerator, Awaitable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from datetime import datetime, timedelta
from time import monotonic
from typing import Self, TypeVar

from google.protobuf.message import Message

from . import _calls, _group, _lock, _timers, _values, _watch
from . import tideline_pb2 as api
from ._cluster import Cluster, InDoubt, closed_error, halted_error
from ._config import configure
from ._connection import SERVICE, Connection
from ._errors import ConflictError
from ._lease import Lease, register
from ._numbers import ms, number, ttl_ms, whole
from ._staleness import WatchedList
from ._tracing import Tracing, traced, with_trace

Response = TypeVar("Response", bound=Message)


def _bytes(payload: str | bytes) -> bytes:
    return payload.encode() if isinstance(payload, str) else bytes(memoryview(payload))


class Tideline:
    """A client of a Tideline cluster. Make it inside the event loop that will use it. One is enough for a process.

    It connects in the background, leaves a node that falls silent, and repeats calls where that is safe.
    A call that fails raises RefusedError if it has had no effect, and otherwise UnknownOutcomeError.
    A write that is cancelled may still take effect. Times are in seconds, and a str is stored as UTF-8.

    Args:
        addrs: Several of the cluster's nodes, each as HOST:PORT. Without this, the variables TIDELINE_ADDR,
            TIDELINE_CA and TIDELINE_TOKEN give the defaults, as on the command line.
        ca: The certificates to trust, as the path of a PEM file or as its bytes. The default is gRPC's.
        token: From `tideline token create`. It turns on TLS, and so do `ca` and an address with https://.
        timeout: How long a call may take, with all its tries. The limit is 60.
        max_pending_bytes: Appends are refused while those without an outcome have this many bytes.
        tracing: Carries traces in events' headers. By default none is carried.
    """

    def __init__(
        self,
        addrs: str | Iterable[str] | None = None,
        *,
        ca: str | os.PathLike[str] | bytes | None = None,
        token: str | None = None,
        timeout: float = 30,
        max_pending_bytes: int = 64 << 20,
        tracing: Tracing | None = None,
    ) -> None:
        self._cluster = Cluster(configure(addrs, ca, token, timeout, max_pending_bytes))
        self._tracing = tracing or Tracing()

    def append(
        self,
        stream: str,
        *events: str | bytes,
        headers: Mapping[str, str] | None = None,
        if_last: str | None = None,
        fence: api.FencingToken | None = None,
    ) -> asyncio.Future[api.WriteResponse]:
        """Adds events to a stream, all or none and at most once. The future is done when they are on two disks.

        Appends to one stream that succeed are stored in the order of the calls, so there is no need to await
        each before the next. It is a ConflictError if a later holder of `fence`'s lock has written the stream,
        or if `if_last` is given and is not the cursor of the stream's last event, or "" for an empty stream.
        """
        if self._cluster.closed:
            raise closed_error()
        if self._cluster.halted:
            raise halted_error()
        headers = with_trace(self._tracing, headers)
        request = api.AppendRequest(
            stream=stream, events=map(_bytes, events), headers=headers, if_last=if_last, fence=fence
        )
        self._cluster.calls += 1
        return self._cluster.producer.append(request)

    async def read(
        self,
        stream: str,
        *,
        after: str = "",
        limit: int = 0,
        since: str = "",
        until: str = "",
        max_staleness: float = 0,
    ) -> api.ReadResponse:
        """Returns one page of a stream, from its oldest retained event. While it has `more`, go on `after` its cursor.

        `since` and `until` bound it by times in RFC 3339, or by durations ago such as "2h".
        With `max_staleness`, any replica may answer that is at most so stale. The default is linearizable.
        """
        request = api.ReadRequest(
            stream=stream,
            after=after,
            limit=whole("limit", limit),
            since=since,
            until=until,
            max_staleness_ms=ms("max_staleness", max_staleness),
        )
        asked = monotonic()

        def attempt(node: Connection, seconds: float) -> Awaitable[api.ReadResponse]:
            self._cluster.date(request, asked)
            return node.unary("Read", request, seconds)

        return await self._cluster.repeat(attempt)

    async def read_last(self, stream: str, count: int = 1, *, max_staleness: float = 0) -> api.ReadResponse:
        """Returns a stream's newest events, oldest first."""
        request = api.ReadLastRequest(
            stream=stream, count=whole("count", count), max_staleness_ms=ms("max_staleness", max_staleness)
        )
        return await self._cluster.call("ReadLast", request, api.ReadResponse)

    async def streams(self, prefix: str) -> AsyncGenerator[api.StreamInfo]:
        """Yields the streams under a prefix that have a retained event, in order of name."""
        request = api.ListStreamsRequest(prefix=prefix)
        while True:
            page = await self._cluster.call("ListStreams", request, api.ListStreamsResponse)
            for stream in page.streams:
                yield stream
            if not page.next:
                return
            request.after = page.next

    async def trim_stream(self, stream: str, before: str) -> None:
        """Removes a stream's events up to a cursor. It takes the admin right over the stream."""
        request = api.TrimStreamRequest(stream=stream, before=before)
        await self._cluster.call("TrimStream", request, api.WriteResponse, "repeat")

    async def delete_stream(self, stream: str, *, if_last: str | None = None) -> None:
        """Removes all of a stream's events. A call that fails deletes none that is appended after it has ended."""
        request = api.DeleteStreamRequest(stream=stream, if_last=if_last, seen=0 if if_last is None else None)
        deadline = self._cluster.deadline()
        while True:
            try:
                in_doubt: InDoubt = "repeat" if if_last else "fail"
                await self._cluster.call("DeleteStream", request, api.WriteResponse, in_doubt, deadline)
            except ConflictError as error:
                if if_last is not None or not error.found:
                    raise
                request.seen = error.found.seen
            else:
                return

    async def set_timer(
        self,
        stream: str,
        id: str,
        data: str | bytes = b"",
        *,
        at: datetime | None = None,
        after: float | timedelta | None = None,
        headers: Mapping[str, str] | None = None,
        if_last: str | None = None,
        fence: api.FencingToken | None = None,
    ) -> None:
        """Has the cluster append `data` to a stream `at` a time, or `after` a delay: once, and never early.

        The event has the header "timer", with the id. A pending timer of that stream and id is replaced.
        `if_last` and `fence` are as in `append`. A timer's event moves the stream's head, so a handler that gives
        `if_last` can't set a fired timer again when it is repeated. A call that fails undoes no later one.
        """
        headers = with_trace(self._tracing, headers)
        request = api.SetTimerRequest(
            stream=stream, id=id, data=_bytes(data), headers=headers, if_last=if_last, fence=fence
        )
        await _timers.set_timer(self._cluster, request, at, after)

    async def cancel_timer(
        self, stream: str, id: str, *, if_last: str | None = None, fence: api.FencingToken | None = None
    ) -> bool:
        """Ends a pending timer, which then never fires. It is False if there is none, as when that has fired."""
        request = api.CancelTimerRequest(stream=stream, id=id, if_last=if_last, fence=fence)
        return await _timers.cancel_timer(self._cluster, request)

    def timers(
        self, stream: str | None = None, *, prefix: str | None = None, include_unsure: bool = False
    ) -> AsyncGenerator[api.Timer]:
        """Yields the pending timers of a stream, or of all under a prefix, in order of stream and id.

        After a loss that is yet to be confirmed it raises DATA_LOSS, unless `include_unsure` asks for what is left.
        """
        if (stream is None) == (prefix is None):
            raise TypeError("give either stream or prefix")
        request = api.ListTimersRequest(stream=stream, prefix=prefix, include_unsure=include_unsure)
        return _timers.list_timers(self._cluster, request)

    def watch(
        self,
        stream: str | None = None,
        *,
        streams: str | None = None,
        service: str | None = None,
        prefix: str | None = None,
        values: str | None = None,
        after: str = "",
        since: str = "",
    ) -> AsyncGenerator[api.Event]:
        """Follows one stream or service, or the `streams`, services (`prefix`) or `values` under a prefix.

        It starts `after` a cursor. Without one, it misses nothing that anyone writes after its first event, a PROGRESS
        or SNAPSHOT that comes at once. Nor does it miss what this client writes to the streams after this call.

        Events come in order within each stream, service or key, once each, and with no gap but after a RESYNC.
        Once it has begun it outlasts any outage. It raises DATA_LOSS at lost records, until that loss is accepted.
        A PROGRESS comes every 2 s, with a newer cursor. Streams can also start `since` "oldest", or a time.
        "now" is refused, since this call returns before a node can fix that moment.
        """
        if [stream, streams, service, prefix, values].count(None) != 4:
            raise TypeError("give one of stream, streams, service, prefix and values")
        request = api.WatchRequest(
            stream=stream, streams=streams, service=service, prefix=prefix, values=values, after=after, since=since
        )
        return _watch.watch(self._cluster, request)

    async def register(
        self,
        service: str,
        instance: str,
        *,
        endpoint: str = "",
        meta: Mapping[str, str] | None = None,
        draining: bool = False,
        ttl: float = 10,
        linger: float | None = None,
        if_absent: bool = False,
    ) -> Lease:
        """Registers an instance, in place of any of that name, and renews it until the lease ends.

        It outlives its last renewal by `ttl`, and then stays unheard for `linger`. By default the cluster decides that.
        With `if_absent`, it is a ConflictError if the instance is live.
        """
        registration = api.Registration(
            service=service, instance=instance, endpoint=endpoint, meta=meta, draining=draining, ttl_ms=ttl_ms(ttl)
        )
        if linger is not None:
            registration.linger_ms = ms("linger", linger)
        return await register(self._cluster, registration, if_absent)

    async def discover(
        self,
        service: str | None = None,
        *,
        prefix: str | None = None,
        meta: Mapping[str, str] | None = None,
        subset: api.Subset | None = None,
        include_unheard: bool = False,
        max_staleness: float = 0,
    ) -> api.DiscoverResponse:
        """Lists the live instances of a service, or of all under a prefix, that have all of `meta`.

        With `subset` it lists at most so many, and the same ones for the same key.
        """
        if (service is None) == (prefix is None):
            raise TypeError("give either service or prefix")
        request = api.DiscoverRequest(service=service, prefix=prefix, meta=meta, subset=subset)
        request.include_unheard, request.max_staleness_ms = include_unheard, ms("max_staleness", max_staleness)
        listing = api.DiscoverResponse()
        for page in await self._cluster.repeat(lambda node, seconds: node.pages("DiscoverPages", request, seconds)):
            listing.MergeFrom(page)
        return listing

    def watch_instances(
        self, service: str, *, subset: api.Subset | None = None
    ) -> AsyncGenerator[WatchedList[api.Registration]]:
        """Yields the list that `discover` would return, now and after each change."""
        request = api.WatchRequest(service=service, subset=subset)
        return _watch.watch_registrations(self._cluster, request, list if subset else _watch.offered)

    def lock(self, name: str, *, ttl: float = 10, value: str = "") -> AbstractAsyncContextManager[_lock.Lock]:
        """Waits for its turn at a lock, through any outage, and holds it for the body of `async with`.

        If its lease is at risk, the body is cancelled before any other can hold the lock, and LeaseLostError is raised.
        A holder that dies keeps it for `ttl`. To elect a leader, have every candidate give its address as `value`.
        """
        return _lock.hold(self._cluster, name, ttl_ms(ttl), value)

    async def lock_queue(self, name: str) -> list[api.LockQueue.Holder]:
        """Returns a lock's holder, and then those who wait. It is linearizable."""
        return list((await self._cluster.call("GetLock", api.GetLockRequest(lock=name), api.LockQueue)).queue)

    def watch_lock(self, name: str) -> AsyncGenerator[WatchedList[api.LockQueue.Holder]]:
        """Yields `lock_queue` now and after each change. In an outage, the last list's `staleness` grows."""
        return _lock.watch_lock(self._cluster, name)

    async def get(self, key: str) -> api.Value | None:
        """Returns a key's value and revision, if it has one. It is linearizable. A saved cursor is a value too."""
        return await _values.get(self._cluster, key)

    async def put(
        self, key: str, value: str | bytes, *, if_revision: int | None = None, fence: api.FencingToken | None = None
    ) -> int:
        """Gives a key a value of up to 64 KiB, and returns its revision.

        It is a ConflictError if a later holder of `fence`'s lock has written the key,
        or if `if_revision` is given and is not the key's. That of an absent key is 0.
        """
        return await _values.store(self._cluster, key, _bytes(value), whole("if_revision", if_revision, 64), fence)

    async def delete(self, key: str, *, if_revision: int | None = None, fence: api.FencingToken | None = None) -> None:
        """Removes a key's value, if it has one."""
        await _values.store(self._cluster, key, None, whole("if_revision", if_revision, 64), fence)

    async def values(self, prefix: str, *, include_unsure: bool = False) -> list[api.Value]:
        """Returns the values whose keys start with a prefix, in order of key.

        After a loss that is yet to be confirmed it raises DATA_LOSS, unless `include_unsure` asks for what is left.
        """
        request = api.ListValuesRequest(prefix=prefix, include_unsure=include_unsure)
        return list((await self._cluster.call("ListValues", request, api.Values)).values)

    async def consume(
        self,
        group: str,
        streams: str,
        handler: _group.Handler,
        *,
        start: str = "oldest",
        park_after: int = 0,
        ttl: float = 10,
        concurrency: int = 32,
        max_bytes: int = 256 << 20,
        drain: float = 0,
        on_resync: _group.Handler = _group.warn,
    ) -> None:
        """Is a member of a consumer group, through any outage, until it is cancelled. It then passes its streams on.

        `handler` gets each stream's events one at a time, in order, and at least once. To return acknowledges the
        event. If it raises, the event is tried again after a growing pause, or as a `RetryAfter` says. Only its own
        stream waits. An event's `attempt` counts its tries from 1, and its type is APPENDED or STREAM_DELETED.

        A handler is cancelled when the member's lease is at risk, since another may then be given the event. The
        CancelledError's argument is then a LeaseLostError. A node's failure or restart cancels none.

        Args:
            streams: The prefix of the streams' names. The group is created if need be.
            start: For a new group: "oldest", a time in RFC 3339, or a duration ago such as "2h". For "now",
                first make the group with `call("CreateGroup", ...)`, which returns once that moment is fixed.
            park_after: For a new group: an event that has failed so often is set aside. With 0 none ever is.
            ttl: How long this member's streams wait for it if it dies.
            concurrency: How many streams are handled side by side, up to 1,000.
            max_bytes: No more events are begun while those in hand have about so many bytes.
            drain: How long running handlers may go on once this call has been cancelled. See `draining`.
                A second cancellation, or closing the client, cancels them at once.
            on_resync: Hears that retention may have removed events before the group got to them.
        """
        request = api.ConsumeRequest(
            group=group,
            streams=streams,
            park_after=whole("park_after", park_after),
            ttl_ms=ttl_ms(ttl),
            max_batches=whole("concurrency", concurrency),
            max_bytes=whole("max_bytes", max_bytes, 63),
        )
        setattr(request, "from", start)
        handler = traced(self._tracing, handler)
        await _group.consume(self._cluster, request, handler, on_resync, number("drain", drain, 0, math.inf))

    async def call(self, method: str, request: Message, response: type[Response]) -> Response:
        """Makes any call of api/tideline.proto that has one answer, such as those that manage groups and fences.

        Only reads are repeated. A write whose answer is lost raises UnknownOutcomeError.
        A write that has no condition replaces or deletes what it finds, and never what is written after it has ended.
        But SaveCursor then only moves a cursor forwards, and may do so late.
        """
        found = SERVICE.methods_by_name[method]
        if found.server_streaming or (found.input_type, found.output_type) != (request.DESCRIPTOR, response.DESCRIPTOR):
            raise TypeError(f"{method} is no call from one {type(request).__name__} to one {response.__name__}")
        answer: Response = await _calls.call(self._cluster, method, request, self._cluster.deadline())
        return answer

    async def close(self) -> None:
        """Waits for the outcomes of appends, has members leave, and ends all else. Leases expire after their TTL."""
        await self._cluster.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
