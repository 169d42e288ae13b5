"""Many watches on one call. See WatchPipeline in api/tideline.proto."""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import AsyncGenerator
from time import monotonic
from typing import TYPE_CHECKING, Any

import grpc

from ._errors import SilenceError, TidelineError, from_code
from ._waiting import Watchdog
from .tideline_pb2 import Event, WatchManyRequest, WatchManyResponse, WatchRequest

if TYPE_CHECKING:
    from ._connection import Connection

# How far a watch may be sent ahead of its reader. That doubles whenever it has read so much within a second.
FIRST_WINDOW, LARGEST_WINDOW = 64 << 10, 4 << 20
# A node's limit on a message.
MESSAGE_CHANGES = 100


class _Feed:
    """What has come for one watch, and has yet to be read."""

    def __init__(self) -> None:
        self.parts: deque[tuple[list[Event], int]] = deque()
        self.error: TidelineError | None = None
        self.changed = asyncio.Event()
        self._window = FIRST_WINDOW
        self._owed = self._lately = 0
        self._since = monotonic()

    def end(self, why: TidelineError) -> None:
        self.error = self.error or why
        self.changed.set()

    def credit_after(self, cost: int) -> int:
        """Returns the credit to give once events of this cost have been read. Most often that is none."""
        self._owed += cost
        self._lately += cost
        if self._lately >= self._window:
            if monotonic() - self._since < 1 and self._window < LARGEST_WINDOW:
                self._owed += self._window
                self._window *= 2
            self._lately, self._since = 0, monotonic()
        if self._owed < self._window / 4:
            return 0
        credit, self._owed = self._owed, 0
        return credit


class Feeds:
    """One call of WatchPipeline. It is always read, and each watch's credit bounds what waits for its reader."""

    def __init__(self, node: "Connection") -> None:
        # Set once the call has ended.
        self.error: TidelineError | None = None
        self._node = node
        self._feeds: dict[int, _Feed] = {}
        self._ids = itertools.count(1)
        self._changes: list[WatchManyRequest.Change] = []
        self._changed = asyncio.Event()
        self._task = asyncio.create_task(self._run())
        self._task.add_done_callback(lambda _: self._end(TidelineError("UNAVAILABLE", "the call was cancelled")))

    async def watch(self, request: WatchRequest, silence: float) -> AsyncGenerator[list[Event]]:
        """Yields a watch's events, some at a time. It raises SilenceError after so many seconds without any."""
        feed, number = _Feed(), next(self._ids)
        self._feeds[number] = feed
        self._change(id=number, start=request, credit=FIRST_WINDOW)
        watchdog = Watchdog(silence, lambda: feed.end(SilenceError("UNAVAILABLE", f"{self._node.addr} is silent")))
        try:
            while True:
                while not feed.parts:
                    if feed.error:
                        raise feed.error
                    feed.changed.clear()
                    await feed.changed.wait()
                self._node.check_open()
                events, cost = feed.parts.popleft()
                watchdog.suspend()
                yield events
                watchdog.heard()
                if credit := feed.credit_after(cost):
                    self._change(id=number, credit=credit)
        finally:
            watchdog.close()
            del self._feeds[number]
            self._change(id=number, stop=True)

    def _change(self, **fields: Any) -> None:
        self._changes.append(WatchManyRequest.Change(**fields))
        self._changed.set()

    async def _run(self) -> None:
        try:
            with self._node.duplex("WatchPipeline") as call:
                sending = asyncio.create_task(self._send(call))
                sending.add_done_callback(lambda _: sending.cancelling() and self._task.cancel())
                try:
                    self._receive(await self._node.read(call))
                    await self._node.note_history(call)
                    while True:
                        self._receive(await self._node.read(call))
                finally:
                    sending.cancel()
        except TidelineError as error:
            self._end(error)

    async def _send(self, call: Any) -> None:
        with contextlib.suppress(grpc.RpcError, grpc.aio.BaseError, asyncio.InvalidStateError):  # _run learns why.
            while not self.error:
                await self._changed.wait()
                some, self._changes = self._changes[:MESSAGE_CHANGES], self._changes[MESSAGE_CHANGES:]
                if not self._changes:
                    self._changed.clear()
                await self._node.hurry(call.write(WatchManyRequest(changes=some)))

    def _receive(self, message: WatchManyResponse) -> None:
        for part in message.parts:
            if not (feed := self._feeds.get(part.id)):
                continue
            if part.events:
                feed.parts.append((list(map(_copy, part.events)), part.cost))
                feed.changed.set()
            if part.code:
                feed.end(from_code(part.code, part.message))

    def _end(self, why: TidelineError) -> None:
        self.error = self.error or why
        for feed in self._feeds.values():
            feed.end(type(self.error)(self.error.code, self.error.message))  # Each has a traceback of its own.


def _copy(event: Event) -> Event:
    """An event that was kept would otherwise keep the whole message in memory."""
    copy = Event()
    copy.CopyFrom(event)
    return copy
