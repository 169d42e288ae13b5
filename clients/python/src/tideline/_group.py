import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextvars import ContextVar
from time import monotonic
from typing import Any

from . import tideline_pb2 as api
from ._cluster import Cluster, closed_error, halted_error, handling, log
from ._connection import Connection
from ._errors import LeaseLostError, RetryAfter, TidelineError, may_resume
from ._exclusive import Exclusive
from ._leeway import LEAVING_WAIT, allow
from ._receipts import Receipts
from ._waiting import pause, wait

# How long a node has to take a new member in, and to let one go.
JOIN_TIMEOUT, LEAVE_TIMEOUT = 10, 2
# The least time that a node has to answer a member which could go on at another, and the first pause before it does.
LEAST_PATIENCE, FIRST_RESUME_PAUSE = 0.25, 0.05
# A member that can't acknowledge waits twice as long each time before it joins again, until one has lasted for STEADY.
FIRST_BACKOFF, LONGEST_BACKOFF, STEADY = 0.1, 10, 10

Handler = Callable[[api.Event], Awaitable[object]]


_draining: ContextVar[asyncio.Event] = ContextVar("draining")


def draining() -> asyncio.Event:
    """Returns an event that is set once the running handler's member has been stopped, and takes no more events.

    The member still has its lease, so the handler may finish. Outside a handler it raises LookupError.
    """
    return _draining.get()


async def warn(event: api.Event) -> None:
    log.warning("events of shard %d may have been gone before the group got to them", event.shard)


async def consume(
    cluster: Cluster, request: api.ConsumeRequest, handler: Handler, on_resync: Handler, drain: float
) -> None:
    joined, backoff, asked = False, FIRST_BACKOFF, monotonic()
    while not cluster.halted:
        via = await cluster.current(math.inf)
        cluster.standby.start()
        cluster.date(request, asked)
        member = _Member(cluster, via, request, handler, on_resync)
        began = monotonic()
        running = asyncio.create_task(member.run())
        try:
            why = await asyncio.shield(running)
        except asyncio.CancelledError:
            await member.drain(drain)
            await member.interrupt()
            await allow(cluster.farewell(_await_leave(running)), LEAVING_WAIT)
            if cluster.unawaited:  # It may be too new for asyncio.run to know of.
                await allow(cluster.unawaited, LEAVING_WAIT)
            raise
        if member.stopped or cluster.halted:  # One of its tasks, or of the client's, was cancelled before this one.
            raise asyncio.CancelledError
        joined |= bool(member.name)
        if not may_resume(why, joined) and not (member.name and why.code == "NOT_FOUND"):
            raise why
        if monotonic() - began >= STEADY:
            backoff = FIRST_BACKOFF
        if member.name and (why.code == "NOT_FOUND" or isinstance(why, LeaseLostError)):
            log.warning("a member of %s could not acknowledge, and will join again: %s", request.group, why)
            await pause(backoff)
            backoff = min(2 * backoff, LONGEST_BACKOFF)
        else:
            await pause()
    raise halted_error()


async def _await_leave(running: asyncio.Task[TidelineError]) -> None:
    await running


def _errors_in(error: BaseException) -> Iterator[TidelineError]:
    """Yields this package's errors among an exception, those that led to it, and those that it groups."""
    left: list[BaseException | None] = [error]
    seen: set[int] = set()
    while left:
        if (one := left.pop()) is not None and id(one) not in seen:
            seen.add(id(one))
            left += [one.__cause__, one.__context__, *(one.exceptions if isinstance(one, BaseExceptionGroup) else ())]
            if isinstance(one, TidelineError):
                yield one


class _Receiver(asyncio.Task[None]):
    """The task that has a member's call. To cancel it only ends the member, which can't leave once the call is gone.

    That is for `asyncio.run`, which ends by cancelling every task at once.
    """

    def __init__(self, work: Coroutine[Any, Any, None], end: Callable[[], None]) -> None:
        super().__init__(work)
        self._end = end

    def cancel(self, msg: object = None) -> bool:
        self._end()
        return False

    def hang_up(self) -> None:
        super().cancel()


class _Member:
    """One registration in a group. It lasts through any number of calls of Consume, at any nodes."""

    def __init__(
        self, cluster: Cluster, via: Connection, request: api.ConsumeRequest, handler: Handler, on_resync: Handler
    ) -> None:
        self.name = ""
        # Set if it has been cancelled.
        self.stopped = False
        self._cluster = cluster
        self._request = request
        self._handler = handler
        self._on_resync = on_resync
        # The client's connection when the last call was made.
        self._via = via
        # The call's own connection, which the member keeps when the client leaves a node. It is None between calls.
        self._node: Connection | None = cluster.dial(via.addr)
        self._receiver: _Receiver | None = None
        # What the call's node calls itself.
        self._node_name = ""
        self._answered = self._leaving = False
        # Set once a node has said that another can take the member over, and once no node has it or can be given it.
        self._portable = self._lost = False
        self._term, self._resumed_at, self._resume_pause = 0, -math.inf, FIRST_RESUME_PAUSE
        # Set once no more work may begin, and once that which has begun must stop too.
        self._draining = asyncio.Event()
        self._why: TidelineError | None = None
        self._changed = asyncio.Event()
        self._valid = asyncio.Event()
        self._valid_until = 0.0
        self._expiry = asyncio.get_running_loop().call_later(JOIN_TIMEOUT, self._expire)
        self._running: set[asyncio.Task[None]] = set()
        self._receipts = Receipts()
        # By stream, the offset of an event whose handler has ended by a cancellation that may have been its own doing.
        self._suspects: dict[str, int] = {}
        self._warned = False

    async def run(self) -> TidelineError:
        """Returns why the member has ended, once no handler runs."""
        cluster = self._cluster
        handling.set(cluster)
        _draining.set(self._draining)
        self._call(self._request)
        cluster.members[self] = lambda: self.end(closed_error())
        cluster.on_silence.add(self._flee)
        if cluster.halted:
            self._stop()
        try:
            await self._serve()
            await self._leave()
        except asyncio.CancelledError:
            await self.interrupt()
            await self._leave()
            raise
        finally:
            del cluster.members[self]
            cluster.on_silence.remove(self._flee)
            self._expiry.cancel()
            self._hang_up()
        assert self._why
        return self._why

    async def _serve(self) -> None:
        while not self.name and not self._why:
            await wait(self._changed, 1)
            if not self.name and self._cluster.addr != self._via.addr:
                self.end(TidelineError("UNAVAILABLE", "the client has left the node that was to take the member in"))

        # This goes on while handlers finish, or their streams could pass to another member under them.
        interval = min(self._request.ttl_ms / 4000, 2)
        while not self._is_over():
            drains = self._draining.is_set()
            if self._lost:
                await wait(self._changed, interval)
            elif not self._node:
                await self._resume(self._patience(JOIN_TIMEOUT, 2))
            elif await self._report(self._node, self._patience(2 * interval, 4)):
                has_news = self._receipts.has_outcomes() or drains != self._draining.is_set() or self._is_over()
                if self._node and not has_news:
                    await wait(self._changed, interval)

    async def _leave(self) -> None:
        """If this fails, the lease expires."""
        self._leaving = True
        deadline = monotonic() + LEAVE_TIMEOUT
        while self.name and not self._lost and (seconds := deadline - monotonic()) > 0:
            if not self._node:
                await self._resume(seconds)
            elif await self._report(self._node, seconds, leave=True) or not self._is_resumable():
                return

    def _flee(self, silent: str) -> None:
        if silent == self._node_name and self._answered and self._is_resumable():
            self._hang_up()

    def _is_resumable(self) -> bool:
        """One that has never acknowledged has nothing to keep, and may fail alike at every node."""
        return self._portable and self._valid.is_set()

    def _patience(self, longest: float, parts: int) -> float:
        """How long a node may take, so that the lease has time left for another."""
        left = self._valid_until - monotonic()
        return min(max(left / parts, LEAST_PATIENCE), longest) if left > 0 and self._is_resumable() else longest

    async def _resume(self, seconds: float) -> None:
        """Has the client's present node take the member over."""
        cluster = self._cluster
        if monotonic() - self._resumed_at >= STEADY:
            self._resume_pause = FIRST_RESUME_PAUSE
        await pause(self._resume_pause)
        if cluster.closed or cluster.halted:
            self._lose(closed_error() if cluster.closed else halted_error())
        if self._lost or not cluster.node:
            return
        self._term += 1
        self._resumed_at, self._resume_pause = monotonic(), min(1.5 * self._resume_pause, LEAST_PATIENCE)
        request = api.ConsumeRequest(resume=self._receipts.to_resume())
        request.MergeFrom(self._request)
        request.resume.member, request.resume.term = self.name, self._term
        self._via, self._node = cluster.node, cluster.dial(cluster.node.addr)
        self._call(request)
        deadline = monotonic() + seconds
        while self._node and not self._answered and not self._lost and monotonic() < deadline:
            await wait(self._changed, deadline - monotonic())
        if not self._answered:
            self._hang_up()

    def _is_over(self) -> bool:
        return self._why is not None and not self._running

    def end(self, why: TidelineError) -> None:
        if not self._why:
            self._why = why
            for task in self._running:
                task.cancel(why)
            self._changed.set()

    def _lose(self, why: TidelineError) -> None:
        self._lost = True
        self._changed.set()
        self.end(LeaseLostError(why.code, why.message) if self.name and why.code == "NOT_FOUND" else why)

    def _stop(self) -> None:
        self.stopped = True
        self._draining.set()
        self.end(TidelineError("CANCELLED", "the member is leaving"))

    async def drain(self, seconds: float) -> None:
        """Begins no more work, and waits up to so long for the handlers. A cancellation ends the wait."""
        self._draining.set()
        self._changed.set()
        if self._running and seconds:
            with contextlib.suppress(asyncio.CancelledError):  # Its caller is about to raise the first.
                await asyncio.wait(self._running, timeout=seconds if seconds < math.inf else None)

    async def interrupt(self) -> None:
        """Ends the member, and returns once no handler runs."""
        self._stop()
        if self._running:
            await asyncio.wait(self._running)

    def _expire(self) -> None:
        self.end(LeaseLostError("DEADLINE_EXCEEDED", "the member's lease is at risk"))

    def _may_work(self) -> bool:
        """It reads the clock, since the timer is late if the event loop has been blocked."""
        if monotonic() >= self._valid_until:
            self._expire()
        return not self._why

    async def _report(self, node: Connection, seconds: float, leave: bool = False) -> bool:
        """Sends one Acknowledge, and returns whether it was answered."""
        sent, request = monotonic(), self._receipts.to_acknowledge()
        request.member, request.leave, request.drain = self.name, leave, self._draining.is_set() or bool(self._why)
        try:
            response: api.AcknowledgeResponse = await node.unary("Acknowledge", request, seconds)
        except TidelineError as error:
            if node is not self._node:
                return False
            if self._is_resumable() and (may_resume(error, True) or error.code == "NOT_FOUND"):
                self._hang_up()
            elif not may_resume(error, True):
                self._lose(error)
            elif not leave:
                await pause()
            return False
        self._receipts.acknowledged(request)
        self._valid_until = max(self._valid_until, sent + response.valid_ms / 1000)
        self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(self._valid_until - monotonic(), self._expire)
        self._valid.set()
        late, elsewhere = response.valid_ms < self._request.ttl_ms / 2, self._cluster.node not in (None, self._via)
        if late and elsewhere and self._portable:  # The node is late in renewing, and the client has found another.
            self._hang_up()
        return True

    def _call(self, request: api.ConsumeRequest) -> None:
        assert self._node
        self._answered = False
        self._receiver = _Receiver(self._receive(self._node, request), self._stop)

    def _hang_up(self) -> None:
        """Ends the call. None of its batches begins from now on."""
        if self._node:
            self._node.close()
        if self._receiver:
            self._receiver.hang_up()
        self._node = self._receiver = None
        self._changed.set()

    async def _receive(self, node: Connection, request: api.ConsumeRequest) -> None:
        try:
            async for batch in node.stream("Consume", request, JOIN_TIMEOUT):
                if node is not self._node:
                    return
                self._portable |= batch.resumable
                if not self._answered:
                    self._answered, self.name, self._node_name = True, batch.member, batch.node
                    self._request.generation = batch.generation  # The next member must not make the group anew.
                    self._changed.set()
                    await self._valid.wait()
                if batch.events:
                    self._begin(batch)
        except TidelineError as error:
            if node is not self._node or (self._leaving and self._answered):  # A leave ends the call before its answer.
                return
            if self._is_resumable() and (may_resume(error, True) or (self._answered and error.code == "NOT_FOUND")):
                self._hang_up()
            else:
                self._lose(error)

    def _begin(self, batch: api.Batch) -> None:
        rest = api.AcknowledgeRequest.Failure(id=batch.id, interrupted=True)
        if self._may_work() and not self._draining.is_set():
            self._receipts.take(batch)
            task = asyncio.create_task(self._handle(batch, rest))
            self._running.add(task)
            task.add_done_callback(lambda _: self._finish(task, rest))
        elif self._portable:  # An older node doesn't drain, and would send again at once what is given back.
            self._receipts.take(batch)
            self._receipts.finish(rest)
            self._changed.set()

    def _finish(self, task: asyncio.Task[None], rest: api.AcknowledgeRequest.Failure) -> None:
        self._receipts.finish(rest)
        self._running.remove(task)
        self._changed.set()

    async def _handle(self, batch: api.Batch, rest: api.AcknowledgeRequest.Failure) -> None:
        """Notes in `rest` how far it gets."""
        stream = batch.events[0].stream
        suspect = self._suspects.pop(stream, None)
        try:
            while rest.handled < len(batch.events) and self._may_work() and not self._draining.is_set():
                event = batch.events[rest.handled]
                event.attempt = 1 if rest.handled else batch.failures + 1  # An older node doesn't say.
                with Exclusive(lambda: self._valid_until - monotonic(), self._expire):
                    await (self._on_resync if event.type == api.Event.RESYNC else self._handler)(event)
                rest.handled += 1
                await asyncio.sleep(0)  # A handler that never waits must not keep the acknowledgements from going out.
        except (Exception, asyncio.CancelledError) as error:
            task, causes = asyncio.current_task(), list(_errors_in(error))
            cancelled, raised = bool(task and task.cancelling()), isinstance(error, asyncio.CancelledError)
            failed = self._may_work() and not (cancelled and raised)  # An interruption is no fault of the event's.
            if failed and any(halted_error().message in cause.message for cause in causes):
                failed = False  # It used another client, which will refuse every event alike.
                await self._hold_back(error)
            # A task that it awaited, or that kept its lock, was cancelled. Or it raised as it tidied up.
            # That is a failure only if it recurs.
            unlocked = any(isinstance(cause, LeaseLostError) and cause.code == "CANCELLED" for cause in causes)
            if failed and (raised or unlocked or (cancelled and isinstance(error.__context__, asyncio.CancelledError))):
                self._suspects[stream] = event.offset
                failed = suspect == event.offset
            if failed:
                rest.interrupted, rest.error = False, repr(error)[:1000]
                if isinstance(error, RetryAfter):
                    rest.retry_after_ms = error.ms
                else:
                    log.warning("an event of %s has failed", stream, exc_info=True)

    async def _hold_back(self, error: BaseException) -> None:
        """Keeps an event that is not to blame from coming again at once."""
        if not self._warned:
            self._warned = True
            log.warning("a handler of %s uses a client that has ended", self._request.group, exc_info=error)
        with contextlib.suppress(asyncio.CancelledError):
            await pause(FIRST_BACKOFF)
