import asyncio
import contextlib
import itertools
import logging
import math
import os
import weakref
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import ContextVar
from time import monotonic
from typing import Any, Literal, TypeVar

import grpc
from google.protobuf.message import Message

from ._clock import NodeClock
from ._config import Config
from ._connection import Connection
from ._detours import Detours
from ._errors import RefusedError, TidelineError, is_transient, unknown
from ._keeper import Keeper
from ._leeway import allow
from ._names import Address, Names
from ._producer import Producer
from ._standby import Standby
from ._waiting import Pace, StartingLine, TimeSlice, Watchdog, ms_since, pause, wait
from .tideline_pb2 import (
    AppendRequest,
    ConsumeRequest,
    DeleteStreamRequest,
    Outcomes,
    ReadRequest,
    SetTimerRequest,
    WatchRequest,
)

# The silence that a node is allowed. It doubles after each lap in which no node would do.
SHORTEST_SILENCE, LONGEST_SILENCE = 0.4, 1.6
# A dial with TLS takes three round trips. If so many have each met only silence, every third gets so long.
UNHEARD_DIALS, LONGEST_DIAL = 9, 6.4
# On a slow link the pulse waits behind watches' large events, and gRPC doesn't say that bytes are coming. So once this
# many nodes in a row have soon fallen silent beside watches, those get a connection of their own.
CLOGGED_VISITS = 3
# Pulses that are read so much later than their call's first are dropped, or they would hide a node's silence.
STALE_PULSE = 1
# A node that has kept the client for this long ends a series of failures.
SETTLED_AFTER = 10
# How long a node keeps a caller that waits for a shard beyond its reach.
STRANDED_AFTER = 1
# How long closing waits for what is being deregistered. The rest expires.
LONGEST_FAREWELL = 2
# It waits for longer while a member leaves, even between two nodes, or the member's finished work would be repeated.
LONGEST_LEAVE = 6
# A lock or a member waits through any outage, even at a wrong address. So the client warns of one that lasts so long.
WARN_AFTER = 5
# A client keeps a standby once it has made so many calls in a second, or has a watch or a member.
BUSY_CALLS = 3

# The writes that give a stream an event, which a watch that has yet to start must not miss.
_MAKES_EVENTS = AppendRequest, DeleteStreamRequest, SetTimerRequest

log = logging.getLogger("tideline")

T = TypeVar("T")
# What a write does after a try whose outcome is unknown. A read has None.
InDoubt = Literal["repeat", "fail"] | None

# The process that made each client that is still open.
_open: "weakref.WeakKeyDictionary[Cluster, int]" = weakref.WeakKeyDictionary()
# A client may go on closing when its caller has dropped it.
_draining: set[asyncio.Task[None]] = set()
# The client whose member the present task is a handler of, or was started by one.
handling: "ContextVar[Cluster | None]" = ContextVar("handling", default=None)


def closed_error() -> RefusedError:
    return RefusedError("CANCELLED", "the client is closed")


def halted_error() -> RefusedError:
    return RefusedError("CANCELLED", "the client's own tasks have been cancelled, as at the end of asyncio.run")


class Cluster:
    """Uses one node at a time, and leaves it when its pulse stops. See THE PULSE in api/tideline.proto."""

    def __init__(self, config: Config) -> None:
        if any(pid != os.getpid() for pid in _open.values()):
            raise RuntimeError(
                "this process was forked while a Tideline client was open, and gRPC would stall both:"
                ' start it with multiprocessing.get_context("spawn"), or before the first client'
            )
        self.config = config
        self.producer = Producer(config.timeout, config.max_pending_bytes)
        self.closed = False
        # Set if others have cancelled the tasks that send appends and find nodes.
        self.halted = False
        # The closing that a handler has asked for, and can't wait for.
        self.unawaited: asyncio.Task[None] | None = None
        # Each group's member that has yet to leave, and what tells it that the client is closing.
        self.members: dict[object, Callable[[], None]] = {}
        self.names = Names(config.addrs)
        self.keeper = Keeper(self)
        self.standby = Standby(self)
        self.detours = Detours(self)
        # Each is given the name of a node that the other nodes have found silent.
        self.on_silence: set[Callable[[str], None]] = set()
        # The calls and appends of the present second.
        self.calls = 0
        # The address that the client is at, or is trying, and its connection while the node has a pulse.
        self.addr: Address | None = None
        self.node: Connection | None = None
        # Why the last node was left, while there is no current one.
        self._trouble: TidelineError | None = None
        self._warn_at = monotonic() + WARN_AFTER
        # That of the last node to tell the time.
        self._clock: NodeClock | None = None
        # Set from `leave` until the client has left.
        self._is_invited = False
        self._left_at = -math.inf
        # How many nodes in a row have been silent from the dial on, and whether the last to answer was that far away.
        self._unheard, self._is_far = 0, False
        self._clogged = 0
        self.starting = StartingLine()
        self.time_slice, self.handlers_slice = TimeSlice(), TimeSlice()
        self.pace = Pace()
        self._changed = asyncio.Event()
        self._connections: set[Connection] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._farewells: set[asyncio.Task[None]] = set()
        self._closings: set[asyncio.Task[None]] = set()
        _open[self] = os.getpid()
        self.spawn(self._roam()).add_done_callback(self._halt)
        self.spawn(self._sweep()).add_done_callback(self._halt)

    def _halt(self, _: asyncio.Task[None]) -> None:
        """Ends what would otherwise wait for ever. Other calls, such as farewells, go on at the present node."""
        if not self.closed:
            self.halted = True
            self._changed.set()
            for end in self.members.values():  # First, since a refused append is no fault of a handler's event.
                end()
            self.producer.expire(math.inf, halted_error)

    def _halt_if_cancelled(self, sending: asyncio.Task[None]) -> None:
        if sending.cancelling():  # Not `cancelled`, which it also is if gRPC raises that for a call that has ended.
            self._halt(sending)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Starts a task that ends with the client."""
        return _track(work, self._tasks)

    def farewell(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Starts a deregistration that goes on without its caller."""
        return _track(work, self._farewells)

    def dial(self, addr: Address, narrow: bool = False) -> Connection:
        if self.closed:
            raise closed_error()
        connection = Connection(addr, self.config, self.pace, self._forget, narrow)
        self._connections.add(connection)
        return connection

    def _forget(self, connection: Connection) -> None:
        self._connections.remove(connection)
        for channel in connection.channels:
            _track(channel.close(), self._closings)

    async def close(self) -> None:
        caller = asyncio.current_task()
        if handling.get() is self:  # Its member cancels it, and can leave only once it has returned.
            self.unawaited = self.unawaited or _track(self._drain(), _draining)
            if not (caller and caller.cancelling()):
                await asyncio.shield(self.unawaited)
            return
        closing = _track(self._drain(), _draining)
        try:
            await (allow(closing) if caller and caller.cancelling() else asyncio.shield(closing))
        except asyncio.CancelledError:
            closing.cancel()
            await allow(closing)
            raise

    async def _drain(self) -> None:
        deadline = self.deadline()
        try:
            while self.producer.pending_bytes and monotonic() < deadline:
                await pause(0.005)
        finally:
            await self._leave()

    async def _leave(self) -> None:
        began = monotonic()

        def may_wait() -> bool:
            if self.members and monotonic() - began < LONGEST_LEAVE + 2 * self.pace.lag:
                return True
            return bool(self._farewells and self.node) and monotonic() - began < LONGEST_FAREWELL

        try:
            while may_wait():
                for end in self.members.values():
                    end()
                await pause(0.005)
        finally:
            await self._end()

    async def _end(self) -> None:
        self.closed = True
        _open.pop(self, None)
        self._changed.set()
        self.producer.expire(math.inf, closed_error)
        for task in self._tasks:
            task.cancel()
        for connection in list(self._connections):
            connection.close()
        await asyncio.gather(*self._tasks, *self._farewells, *self._closings, return_exceptions=True)
        await asyncio.sleep(0.05)  # gRPC's thread reports cancelled calls late, and complains if the loop has closed.

    def deadline(self) -> float:
        return monotonic() + self.config.timeout

    def date(self, request: ReadRequest | WatchRequest | ConsumeRequest, asked: float) -> None:
        """Has a request's durations count from when it was first made, however late this try arrives."""
        request.waited_ms = ms_since(asked)
        if self._clock:
            request.asked_unix_ms = self._clock.earliest(asked)
            if not isinstance(request, ConsumeRequest):  # A member has no "now" and no end.
                request.asked_by_unix_ms = self._clock.latest(asked)

    async def _sweep(self) -> None:
        for tick in itertools.count():
            await self.pace.sleep(0.1)
            self.producer.expire(monotonic(), lambda: self._timed_out(self._trouble))
            self.detours.sweep()
            if self.calls >= BUSY_CALLS:
                self.standby.start()
            if tick % 10 == 0:
                self.calls = 0

    async def _roam(self) -> None:
        silence, failures = SHORTEST_SILENCE, 0
        await self._await_addresses()
        while True:
            began = monotonic()
            node = self.standby.take() or self.dial(self.addr_after(1))
            self.addr, self._is_invited = node.addr, False
            await self._visit(node, silence)
            self._left_at = monotonic()
            self.names.refresh(self.addr)
            if monotonic() - began >= SETTLED_AFTER:
                silence, failures = SHORTEST_SILENCE, 0
                continue
            if self._is_invited:
                continue
            self.producer.slow_start(monotonic() - began >= STRANDED_AFTER)
            failures += 1
            if failures % len(self.names.addresses) == 0:
                # The whole cluster may be busy, with a crowd such as this client is part of.
                await pause(silence / 8)
            if failures % max(len(self.names.addresses), 3) == 0:  # One address may stand for several nodes.
                silence = min(2 * silence, LONGEST_SILENCE)

    async def _await_addresses(self) -> None:
        self.names.refresh()
        while not self.names.addresses:
            self._move(None, self.names.explain(None))
            await self.names.await_answer(0.25)
            self.names.refresh()

    @property
    def is_settled(self) -> bool:
        """One that has lately moved waits out a silence. Each move adds to a load, as all its watches begin again."""
        return monotonic() - self._left_at >= SETTLED_AFTER

    def leave(self, why: str, grace: float) -> None:
        """Moves to the standby, which has asked for that. See Connection.retire."""
        assert self.node
        self._is_invited = True
        self.node.retire(why, grace)

    async def _visit(self, node: Connection, silence: float) -> None:
        """Uses a node for as long as it is good."""
        clock, began = NodeClock(), monotonic()
        node.keeps_watches_apart = self._clogged >= CLOGGED_VISITS
        # It runs from the dial on, since a frozen node's kernel still accepts connections.
        may_be_far = self._is_far or (self._unheard >= UNHEARD_DIALS and self._unheard % 3 == 0)
        watchdog = Watchdog(LONGEST_DIAL if may_be_far else silence, lambda: node.close(f"{node.addr} is silent"))
        with contextlib.closing(watchdog), node.pipeline() as call:
            sending = self.spawn(self._send(node, call))
            sending.add_done_callback(self._halt_if_cancelled)
            listening = self.spawn(self._listen(node, watchdog, clock))
            try:
                await self._receive(node, call, watchdog, clock, silence)
            except TidelineError as error:
                why = error
            listening.cancel()
            if not sending.cancelling():
                sending.remove_done_callback(self._halt_if_cancelled)
            sending.cancel()
        self._unheard = self._unheard + 1 if watchdog.fired and not self.node else 0
        if self.node and not node.keeps_watches_apart:
            is_clogged = watchdog.fired and node.has_watched and monotonic() - began < SETTLED_AFTER
            self._clogged = self._clogged + 1 if is_clogged else 0
        self._move(None, self.names.explain(why))
        if node.is_open:
            node.close(why.message)
        self.producer.detach(why)
        if why.code == "UNAUTHENTICATED":
            self.producer.expire(math.inf, lambda: why)

    async def _send(self, node: Connection, call: Any) -> None:
        began = monotonic()
        with contextlib.suppress(grpc.RpcError, grpc.aio.BaseError, asyncio.InvalidStateError):  # _receive learns why.
            while True:
                message = await self.producer.next_message()
                message.sent_ms = int((monotonic() - began) * 1000)
                await node.hurry(call.write(message))

    async def _listen(self, node: Connection, watchdog: Watchdog, clock: NodeClock) -> None:
        """Reads the node's pulse, on a new call whenever this event loop has fallen behind it."""
        settled = monotonic() + SETTLED_AFTER
        while node.is_open:  # gRPC swallows a cancellation that comes while a call is failing to start.
            try:
                with node.pulse() as call:
                    least_delay = delay = math.inf
                    while delay <= least_delay + STALE_PULSE:
                        message = await node.read(call)
                        self._hear(node, message, watchdog, clock)
                        if monotonic() > settled:
                            watchdog.limit = SHORTEST_SILENCE
                        delay = monotonic() - message.unix_ms / 1000
                        least_delay = min(least_delay, delay)
            except TidelineError:
                await pause()  # The call for appends learns why, or else the watchdog leaves the node.

    def _hear(self, node: Connection, message: Outcomes, watchdog: Watchdog, clock: NodeClock) -> None:
        if node.history not in (None, self.config.history):  # The later history would never get what it acknowledges.
            why = f"{node.addr} is in an earlier history than another node"
            node.close(why)
            raise TidelineError("UNAVAILABLE", why)
        watchdog.heard()
        if message.unix_ms:
            clock.hear(message.unix_ms)
            self._clock = clock

    async def _receive(self, node: Connection, call: Any, watchdog: Watchdog, clock: NodeClock, silence: float) -> None:
        named, began = self.config.history, monotonic()
        while True:
            message = await node.read(call)
            if node.history is None:
                took = monotonic() - began - 2 * self.pace.lag
                self._is_far = took > (SHORTEST_SILENCE if self._is_far else LONGEST_SILENCE)
                watchdog.limit, node.has_pulse = silence, True
                node.history = await node.note_history(call) or named
            self._hear(node, message, watchdog, clock)
            node.name = message.node or node.name
            if message.cluster:
                self.config.metadata["tideline-cluster"] = message.cluster  # No other will serve it now.
            self.producer.receive(message)
            if message.cut_off and not message.still_serves:
                raise TidelineError("UNAVAILABLE", f"{node.addr} is cut off from the cluster, or from a shard")
            if not self.node:
                self._move(node, None)
                self.standby.review()
            if message.members and node.name in (node.addr.given, node.addr.target):  # It has passed no balancer.
                self.names.learn(message.members)
            if message.callers:
                self.standby.look_around(node, message.callers)

    def _move(self, to: Connection | None, trouble: TidelineError | None) -> None:
        if self.node:
            self._warn_at = monotonic() + WARN_AFTER
        elif trouble and monotonic() >= self._warn_at:
            self._warn_at = math.inf
            warning = "no node has served this client for %d s, and it goes on trying %s: %s"
            log.warning(warning, WARN_AFTER, ",".join(self.config.addrs), trouble.message)
        self.node, self._trouble = to, trouble
        self._changed.set()

    def _timed_out(self, why: TidelineError | None) -> RefusedError:
        detail = f": {why.message}" if why else ""
        return RefusedError("DEADLINE_EXCEEDED", f"no answer in {self.config.timeout} s{detail}")

    async def current(self, deadline: float) -> Connection:
        """Waits until the client is with a node that has a pulse."""
        while not self.closed:
            # A crowd of watches that kept trying a closed connection would starve the task that replaces it.
            if self.node and self.node.is_open:
                return self.node
            if self.halted:
                raise halted_error()
            if monotonic() >= deadline:
                raise self._timed_out(self._trouble)
            await wait(self._changed, deadline - monotonic())
            if self._trouble and self._trouble.code == "UNAUTHENTICATED":
                raise RefusedError(self._trouble.code, self._trouble.message)
        raise closed_error()

    def addr_after(self, steps: int) -> Address:
        """The address that is so many steps after the current node's."""
        return self.names.after(self.addr, steps)

    async def call(self, method: str, request: Message, _: type[T], in_doubt: InDoubt = None, deadline: float = 0) -> T:
        deadline = deadline or self.deadline()
        if isinstance(request, _MAKES_EVENTS) and not await self.producer.await_release(request.stream, deadline):
            raise self._timed_out(
                self._trouble or TidelineError("UNAVAILABLE", "a watch of the stream had yet to start")
            )
        return await self.repeat(lambda node, seconds: node.unary(method, request, seconds), in_doubt, deadline)

    async def repeat(
        self, attempt: Callable[[Connection, float], Awaitable[T]], in_doubt: InDoubt = None, deadline: float = 0
    ) -> T:
        """Makes a call until it has a final answer, at whichever node the client is with."""
        deadline, doubtful = deadline or self.deadline(), False
        self.calls += 1
        try:
            while True:
                node = await self.current(deadline)
                try:
                    return await attempt(node, deadline - monotonic())
                except TidelineError as error:
                    if not is_transient(error):
                        raise
                    doubtful |= in_doubt is not None and error.code != "ABORTED"
                    if doubtful and in_doubt == "fail":
                        raise
                    if node.is_open:  # Otherwise the next try is at another.
                        await pause()
                    if monotonic() >= deadline:
                        raise self._timed_out(error) from None
        except TidelineError as error:
            if doubtful:
                raise unknown(error) from error
            raise


def _track(work: Coroutine[Any, Any, T], tasks: set[asyncio.Task[Any]]) -> asyncio.Task[T]:
    task = asyncio.create_task(work)
    tasks.add(task)
    task.add_done_callback(tasks.remove)
    return task
