import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from typing import TypeVar

from . import tideline_pb2 as api
from ._cluster import Cluster, closed_error, halted_error
from ._connection import Connection
from ._detours import Detour
from ._errors import RefusedError, SilenceError, TidelineError, invalid, may_resume
from ._producer import Hold
from ._staleness import Freshness, WatchedList
from ._waiting import pause
from .tideline_pb2 import Event

# A watch hears something every 2 s. The limit doubles while no node does better, as behind a crowd of new watches.
SHORTEST_SILENCE, LONGEST_SILENCE = 5, 40
# The bound that as_of_ms gives loosens by 0.6 s in this long, so a watch that uses it then calls again.
LONGEST_DATED_CALL = 600

_SPECIAL = {Event.WAITING, Event.PAGE, Event.SNAPSHOT, Event.RESYNC}

T = TypeVar("T")


def watch(cluster: Cluster, request: api.WatchRequest) -> AsyncGenerator[Event]:
    if request.since.strip().lower() == "now" and not request.after:
        raise invalid(
            'a watch can\'t start since "now", since this call returns before a node can fix that moment:'
            ' leave out since, and await the first event, or use "0s" to start just before this call'
        )
    events = _follow(cluster, request, time.monotonic())
    is_fixed = request.after or request.since == "oldest" or ":" in request.since  # Only a time of day has a colon.
    if is_fixed or request.WhichOneof("source") not in ("stream", "streams"):
        return events

    def covers(stream: str) -> bool:
        return stream.startswith(request.streams) if request.HasField("streams") else stream == request.stream

    started = _start_at_once(cluster, events, covers)
    with contextlib.suppress(StopIteration):
        started.asend(None).send(None)
    return started


async def _start_at_once(cluster: Cluster, events: AsyncGenerator[Event], covers: Hold) -> AsyncGenerator[Event]:
    """Has a node fix where a watch starts, and keeps back the client's appends to its streams until then.

    `watch` runs it up to its first yield, which is no event. So it starts, and can be closed, before any is asked for.
    """

    async def fetch() -> Event | TidelineError:
        try:
            return await anext(events)
        except TidelineError as error:
            return error

    holding = contextlib.ExitStack()
    holding.enter_context(cluster.producer.hold(covers))
    fetching = cluster.spawn(fetch())
    fetching.add_done_callback(lambda _: holding.close())
    try:
        yield Event()
        await asyncio.wait([fetching])
        if fetching.cancelled():
            raise closed_error() if cluster.closed else halted_error()
        if isinstance(first := fetching.result(), TidelineError):
            raise first
        yield first
        async for event in events:
            yield event
    finally:
        if not fetching.cancel():  # Otherwise its cancellation ends the call.
            await events.aclose()


async def _follow(
    cluster: Cluster, request: api.WatchRequest, asked: float, on_call: Callable[[float], None] | None = None
) -> AsyncGenerator[Event]:
    """Yields each event once and in order, through any number of calls. `on_call` gets the time of each."""
    request.pages = request.waiting = True
    begun, silences, time_slice = False, 0, cluster.time_slice
    while True:
        async with contextlib.AsyncExitStack() as stack:
            if not silences:  # So that no turn is spent on waiting for a node.
                await cluster.current(math.inf if begun else cluster.deadline())
            started = await cluster.starting.enter()
            stack.callback(started)
            # A node that has a pulse may still be unable to hear the watched shards.
            detour = stack.enter_context(cluster.detours.take(silences)) if silences else None
            node = detour.node if detour else await cluster.current(math.inf if begun else cluster.deadline())
            cluster.standby.start()
            called = time.monotonic()
            cluster.date(request, asked)
            if on_call:
                on_call(called)
            silence = min(SHORTEST_SILENCE << silences, LONGEST_SILENCE)
            parts = _whole_events(node, request, silence, detour)
            stack.push_async_callback(parts.aclose)
            try:
                async for events in parts:
                    started()
                    request.after = next((event.cursor for event in reversed(events) if event.cursor), request.after)
                    begun, silences = True, 0
                    for event in events:
                        if time.monotonic() > time_slice.end:
                            await time_slice.await_next()
                        yield event
                    if on_call and events[-1].type == Event.PROGRESS and time.monotonic() - called > LONGEST_DATED_CALL:
                        break
            except TidelineError as error:
                if error.code == "DATA_LOSS":
                    raise RefusedError(error.code, error.message) from None
                if not may_resume(error, begun):
                    raise
                if detour and isinstance(error, SilenceError):
                    detour.doubt(silence)
                silences = silences + 1 if isinstance(error, SilenceError) or (detour and detour.is_silent) else 0
                if not node.is_open:  # The next call is at another.
                    continue
        await pause()


async def _whole_events(
    node: Connection, request: api.WatchRequest, silence: float, detour: Detour | None
) -> AsyncGenerator[list[Event]]:
    """Yields one call's events, some at a time, with the pages of each snapshot put together."""
    pages = Event()
    async with contextlib.aclosing(node.watch(request, silence)) as parts:
        async for events in parts:
            if detour:
                detour.heard = time.monotonic()
            whole = []
            for event in events:
                if (kind := event.type) not in _SPECIAL:
                    whole.append(event)
                elif kind != Event.WAITING:  # That keeps its place in the node's line.
                    pages.MergeFrom(event)
                    if kind != Event.PAGE:
                        whole.append(pages)
                        pages = Event()
            if whole:
                yield whole


async def watch_registrations(
    cluster: Cluster, request: api.WatchRequest, view: Callable[[Sequence[api.Registration]], list[T]]
) -> AsyncGenerator[WatchedList[T]]:
    """Yields a view of all of a service's instances, the unheard included, now and after each change."""
    instances: dict[str, api.Registration] = {}
    called, freshness = 0.0, Freshness()

    def note_call(at: float) -> None:
        nonlocal called
        called = at

    async with contextlib.aclosing(_follow(cluster, request, time.monotonic(), note_call)) as events:
        async for event in events:
            as_of = freshness.as_of
            match event.type:
                case Event.PROGRESS:
                    freshness.as_of = max(as_of, called + event.as_of_ms / 1000)
                    continue
                case Event.SNAPSHOT | Event.RESYNC:
                    as_of = called + event.as_of_ms / 1000
                    instances = {one.instance: one for one in event.instances}
                case Event.REGISTERED | Event.UPDATED:
                    instances[event.registration.instance] = event.registration
                case Event.DEREGISTERED | Event.EXPIRED:
                    instances.pop(event.registration.instance, None)
                case _:
                    continue
            freshness = Freshness(as_of)  # The last list only ages from now on.
            yield WatchedList(view(list(instances.values())), freshness)


def offered(service: Sequence[api.Registration]) -> list[api.Registration]:
    """Those of a service's instances that a look-up would list: the heard, and some unheard if those are over half."""
    heard = [i for i in service if not i.unheard]
    spares = sorted((i for i in service if i.unheard and not i.draining and not i.lock), key=lambda i: -i.marked_at)
    serving = sum(not i.draining for i in heard)
    size = min(max([1] + [i.heard_among for i in spares]), serving + len(spares))
    return heard + spares[: max(size - 2 * serving, 0)]
