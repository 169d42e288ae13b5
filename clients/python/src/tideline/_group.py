import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from time import monotonic
from typing import Any

from . import tideline_pb2 as api
from ._cluster import Cluster, closed_error, halted_error, handling, log
from ._connection import Connection
from ._errors import LeaseLostError, TidelineError, may_resume
from ._leeway import LEAVING_WAIT, allow, exclusive
from ._waiting import pause, wait

# How long a node has to take a new member in, and to let one go.
JOIN_TIMEOUT, LEAVE_TIMEOUT = 10, 2
# A member that can't acknowledge waits twice as long each time before it joins again, until one has lasted for STEADY.
FIRST_BACKOFF, LONGEST_BACKOFF, STEADY = 0.1, 10, 10

Handler = Callable[[api.Event], Awaitable[object]]


async def warn(event: api.Event) -> None:
    log.warning("events of shard %d may have been gone before the group got to them", event.shard)


async def consume(cluster: Cluster, request: api.ConsumeRequest, handler: Handler, on_resync: Handler) -> None:
    joined, backoff, asked = False, FIRST_BACKOFF, monotonic()
    while not cluster.halted:
        # A member that moves leaves its streams waiting for a TTL. So it has its own connection, and stays there.
        node = cluster.dial((await cluster.current(math.inf)).addr)
        cluster.date(request, asked)
        member = _Member(node, request, handler, on_resync)
        began = monotonic()
        running = asyncio.create_task(member.run(cluster))
        try:
            why = await asyncio.shield(running)
        except asyncio.CancelledError:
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
    """One call of Consume."""

    def __init__(self, node: Connection, request: api.ConsumeRequest, handler: Handler, on_resync: Handler) -> None:
        self.name = ""
        # Set if it has been cancelled.
        self.stopped = False
        self._node = node
        self._request = request
        self._handler = handler
        self._on_resync = on_resync
        # Set once no more work may begin.
        self._why: TidelineError | None = None
        self._changed = asyncio.Event()
        self._valid = asyncio.Event()
        self._valid_until = 0.0
        self._expiry = asyncio.get_running_loop().call_later(JOIN_TIMEOUT, self._expire)
        self._running: set[asyncio.Task[None]] = set()
        # What the next Acknowledge has to say.
        self._handled: list[int] = []
        self._unfinished: list[api.AcknowledgeRequest.Failure] = []
        # By stream, the offset of an event whose handler has ended by a cancellation that may have been its own doing.
        self._suspects: dict[str, int] = {}
        self._warned = False

    async def run(self, cluster: Cluster) -> TidelineError:
        """Returns why the member has ended, once no handler runs."""
        handling.set(cluster)
        receiving = _Receiver(self._receive(), self._stop)
        cluster.members[self] = lambda: self.end(closed_error())
        if cluster.halted:
            self._stop()
        try:
            await self._serve(cluster)
            await self._leave()
        except asyncio.CancelledError:
            await self.interrupt()
            await self._leave()
            raise
        finally:
            del cluster.members[self]
            self._expiry.cancel()
            self._node.close()
            receiving.hang_up()
        assert self._why
        return self._why

    async def _serve(self, cluster: Cluster) -> None:
        while not self.name and not self._why:
            await wait(self._changed, 1)
            if not self.name and cluster.addr != self._node.addr:
                self.end(TidelineError("UNAVAILABLE", "the client has left the node that was to take the member in"))

        # This goes on while handlers finish, or their streams could pass to another member under them.
        interval = min(self._request.ttl_ms / 4000, 2)
        while not self._is_over():
            try:
                await self._acknowledge(2 * interval)
                if not (self._handled or self._unfinished or self._is_over()):
                    await wait(self._changed, interval)
            except TidelineError as error:
                if not may_resume(error, True):
                    self.end(error)
                await pause()

    async def _leave(self) -> None:
        if self.name:
            with contextlib.suppress(TidelineError):  # The lease then expires.
                await self._acknowledge(LEAVE_TIMEOUT, leave=True)

    def _is_over(self) -> bool:
        return self._why is not None and not self._running

    def end(self, why: TidelineError) -> None:
        if not self._why:
            self._why = why
            for task in self._running:
                task.cancel()
            self._changed.set()

    def _stop(self) -> None:
        self.stopped = True
        self.end(TidelineError("CANCELLED", "the member is leaving"))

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

    async def _acknowledge(self, seconds: float, leave: bool = False) -> None:
        sent = monotonic()
        request = api.AcknowledgeRequest(member=self.name, ids=self._handled, failures=self._unfinished, leave=leave)
        response: api.AcknowledgeResponse = await self._node.unary("Acknowledge", request, seconds)
        del self._handled[: len(request.ids)], self._unfinished[: len(request.failures)]
        self._valid_until = max(self._valid_until, sent + response.valid_ms / 1000)
        self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(self._valid_until - monotonic(), self._expire)
        self._valid.set()

    async def _receive(self) -> None:
        try:
            async for batch in self._node.stream("Consume", self._request, JOIN_TIMEOUT):
                if not self.name:
                    self.name = batch.member
                    self._request.generation = batch.generation  # The next member must not make the group anew.
                    self._changed.set()
                    await self._valid.wait()
                if batch.events and self._may_work():
                    task = asyncio.create_task(self._handle(batch))
                    self._running.add(task)
                    task.add_done_callback(self._finish)
        except TidelineError as error:
            self.end(error)

    def _finish(self, task: asyncio.Task[None]) -> None:
        self._running.remove(task)
        self._changed.set()

    async def _handle(self, batch: api.Batch) -> None:
        rest = api.AcknowledgeRequest.Failure(id=batch.id, interrupted=True)
        stream = batch.events[0].stream
        suspect = self._suspects.pop(stream, None)
        try:
            while rest.handled < len(batch.events) and self._may_work():
                event = batch.events[rest.handled]
                with exclusive(lambda: self._valid_until - monotonic()):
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
                log.warning("an event of %s has failed", stream, exc_info=True)
                rest.interrupted, rest.error = False, repr(error)[:1000]
        if rest.handled == len(batch.events):
            self._handled.append(batch.id)
        else:
            self._unfinished.append(rest)

    async def _hold_back(self, error: BaseException) -> None:
        """Keeps an event that is not to blame from coming again at once."""
        if not self._warned:
            self._warned = True
            log.warning("a handler of %s uses a client that has ended", self._request.group, exc_info=error)
        with contextlib.suppress(asyncio.CancelledError):
            await pause(FIRST_BACKOFF)
