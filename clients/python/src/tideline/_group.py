import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import ContextVar
from time import monotonic
from typing import Any

from . import tideline_pb2 as api
from ._cluster import Cluster, closed_error, halted_error, handling, log
from ._connection import Connection
from ._errors import LeaseLostError, TidelineError, may_resume
from ._exclusive import Exclusive
from ._failures import comes_from_a_signal, errors_in, only_asks_for_a_retry, retry_after_ms
from ._leeway import LEAVING_WAIT, allow
from ._receipts import Receipts
from ._renewals import Renewal
from ._waiting import pause, wait

# How long a node has to take a new member in, and to let one go.
JOIN_TIMEOUT, LEAVE_TIMEOUT = 10, 6
# After so much work the rest of a batch is given back, since only that reports its progress.
LONGEST_UNREPORTED = 0.1
# A loop is slow if it lags by this share of the TTL, and by at least so long. A thread then helps to keep the lease.
SLOW_SHARE, LEAST_SLOW = 1 / 30, 0.15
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
        # Set once an answer has been late behind batches. Only then do calls get a narrow window: it slows a long link.
        self._is_clogged = False
        self._heard_at = -math.inf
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
        self._ttl = request.ttl_ms / 1000
        # An answer may be valid for only two thirds of the TTL, so the thread renews as if that were shorter.
        self._lease = Renewal(api.AcknowledgeRequest(), self._ttl / 2, monotonic() - self._ttl, lambda _: None)
        self._is_helped = False
        self._expiry = asyncio.get_running_loop().call_later(self._allow(JOIN_TIMEOUT), self._check_lease)
        self._running: set[asyncio.Task[None]] = set()
        self._receipts = Receipts(request.max_batches or 32)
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
        cluster.pace.on_lag.add(self._seek_help)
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
            cluster.pace.on_lag.remove(self._seek_help)
            cluster.keeper.remove(self._lease)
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
        interval = min(self._ttl / 4, 2)
        while not self._is_over():
            drains = self._draining.is_set()
            if self._lost:
                await wait(self._changed, interval)
            elif not self._node:
                await self._resume(self._patience(JOIN_TIMEOUT, 2))
            elif await self._report(self._node, self._patience(2 * interval, 4)):
                has_news = self._receipts.has_outcomes() or drains != self._draining.is_set() or self._is_over()
                if self._node and not has_news:  # What the lease has left must outlast a block of half the TTL.
                    await wait(self._changed, min(self._ttl / 8, interval))

    async def _leave(self) -> None:
        """If this fails, the lease expires."""
        self._leaving = True
        deadline = monotonic() + self._allow(LEAVE_TIMEOUT)
        while self.name and not self._lost and (seconds := deadline - monotonic()) > 0:
            if not self._node:
                await self._resume(min(self._patience(LEAVE_TIMEOUT / 3, 2), seconds))
                continue
            if self._is_resumable():
                seconds = min(self._patience(LEAVE_TIMEOUT / 3, 3), seconds)
            if await self._report(self._node, seconds, leave=True) or not self._is_resumable():
                return

    def _seek_help(self) -> None:
        """An Acknowledge takes several turns of this loop. One from the thread that renews leases takes one."""
        cluster = self._cluster
        if self.name and not self._is_helped and cluster.pace.lag >= max(SLOW_SHARE * self._ttl, LEAST_SLOW):
            self._is_helped = True
            cluster.keeper.add(self._lease)

    def _allow(self, seconds: float) -> float:
        """Adds the time that a call takes in this loop to that which a node may take."""
        return seconds + 2 * self._cluster.pace.lag

    def _flee(self, silent: str) -> None:
        if silent == self._node_name and self._answered and self._is_resumable():
            self._hang_up()

    def _is_resumable(self) -> bool:
        """One that has never acknowledged has nothing to keep, and may fail alike at every node."""
        return self._portable and self._valid.is_set()

    def _patience(self, longest: float, parts: int) -> float:
        """How long a node may take, so that the lease has time left for another."""
        if (left := self._remaining()) > 0 and self._is_resumable():
            return self._allow(min(max(left / parts, LEAST_PATIENCE), longest))
        return self._allow(longest)

    async def _resume(self, seconds: float) -> None:
        """Has the client's present node take the member over."""
        cluster = self._cluster
        if monotonic() - self._resumed_at >= STEADY:
            self._resume_pause = FIRST_RESUME_PAUSE
        await pause(self._resume_pause)
        if cluster.closed or (cluster.halted and not self._leaving):
            self._lose(closed_error() if cluster.closed else halted_error())
        if self._lost or not (cluster.node or cluster.halted):
            return
        self._term += 1
        self._resumed_at, self._resume_pause = monotonic(), min(1.5 * self._resume_pause, LEAST_PATIENCE)
        request = api.ConsumeRequest(resume=self._receipts.to_resume())
        request.MergeFrom(self._request)
        request.resume.member, request.resume.term = self.name, self._term
        self._via = cluster.node or self._via
        # A halted client looks for no node, and the member that it ends must still leave.
        self._node = cluster.dial(
            cluster.addr_after(self._term) if cluster.halted else self._via.addr, self._is_clogged
        )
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

    def _remaining(self) -> float:
        return self._lease.valid_until - monotonic()

    def _check_lease(self) -> None:
        self._expiry.cancel()
        if self._may_work():
            self._expiry = asyncio.get_running_loop().call_later(self._remaining(), self._check_lease)

    def _may_work(self) -> bool:
        """It reads the clock, since the timer is late if the event loop has been blocked."""
        if self._remaining() <= 0:
            self._expire()
        return not self._why

    async def _report(self, node: Connection, seconds: float, leave: bool = False) -> bool:
        """Sends one Acknowledge, and returns whether it was answered."""
        sent, lag, request = monotonic(), self._cluster.pace.lag, self._receipts.to_acknowledge()
        request.member, request.leave, request.drain = self.name, leave, self._draining.is_set() or bool(self._why)
        try:
            response: api.AcknowledgeResponse = await node.unary("Acknowledge", request, seconds)
        except TidelineError as error:
            if node is not self._node:
                return False
            if error.code == "DEADLINE_EXCEEDED" and self._cluster.pace.lag > lag + seconds / 4:
                return False  # This loop has been blocked meanwhile, and the node may be well.
            if error.code == "DEADLINE_EXCEEDED":
                self._is_clogged |= self._heard_at > sent + seconds / 4 or self._cluster.node is self._via
            if self._is_resumable() and (may_resume(error, True) or error.code == "NOT_FOUND"):
                self._hang_up()
            elif not may_resume(error, True):
                self._lose(error)
            elif not leave:
                await pause()
            return False
        self._receipts.acknowledged(request)
        self._lease.extend(sent, response)
        self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(self._remaining(), self._check_lease)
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
                self._heard_at = monotonic()
                if not self._answered:
                    self._answered, self.name, self._node_name = True, batch.member, batch.node
                    self._request.generation = batch.generation  # The next member must not make the group anew.
                    self._lease.request = api.AcknowledgeRequest(member=self.name)
                    self._seek_help()
                    self._changed.set()
                    await self._valid.wait()
                while batch.events and self._receipts.is_full():
                    await pause()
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
        stream, time_slice = batch.events[0].stream, self._cluster.handlers_slice
        suspect, event = self._suspects.pop(stream, None), batch.events[0]
        worked, report_by = 0.0, math.inf
        try:
            while rest.handled < len(batch.events) and worked < LONGEST_UNREPORTED:
                if monotonic() > time_slice.end:  # Handlers that block would otherwise add up in one turn of the loop.
                    await time_slice.await_share(report_by)
                if not self._may_work() or self._draining.is_set() or monotonic() >= report_by:
                    return
                event = batch.events[rest.handled]
                event.attempt = 1 if rest.handled else batch.failures + 1  # An older node doesn't say.
                began = monotonic()
                with Exclusive(self._remaining, self._expire):
                    await (self._on_resync if event.type == api.Event.RESYNC else self._handler)(event)
                worked += monotonic() - began
                if not rest.handled:
                    report_by = began + self._allow(LONGEST_UNREPORTED)
                rest.handled += 1
                await asyncio.sleep(0)  # A handler that never waits must not keep the acknowledgements from going out.
        except SystemExit as error:
            if not comes_from_a_signal(error):  # Otherwise it would end one worker after another, and never be parked.
                self._fail(stream, rest, error)
            raise
        except (KeyboardInterrupt, GeneratorExit):
            raise
        except BaseException as error:
            task, causes = asyncio.current_task(), list(errors_in(error, TidelineError))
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
                self._fail(stream, rest, error)

    def _fail(self, stream: str, rest: api.AcknowledgeRequest.Failure, error: BaseException) -> None:
        rest.interrupted, rest.error, rest.retry_after_ms = False, repr(error)[:1000], retry_after_ms(error)
        if not only_asks_for_a_retry(error):
            log.warning("an event of %s has failed", stream, exc_info=error)

    async def _hold_back(self, error: BaseException) -> None:
        """Keeps an event that is not to blame from coming again at once."""
        if not self._warned:
            self._warned = True
            log.warning("a handler of %s uses a client that has ended", self._request.group, exc_info=error)
        with contextlib.suppress(asyncio.CancelledError):
            await pause(FIRST_BACKOFF)
