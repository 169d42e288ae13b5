"""Many watches on one call. See WatchPipeline in api/tideline.proto."""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import AsyncGenerator, Callable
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
# A call is behind if an answer takes so long, or comes in a message of this cost. One that takes longer still is dead.
PROMPT_ANSWER, FULL_MESSAGE, LATEST_ANSWER = 1, 512 << 10, 60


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
        # The id and time of the question whether the call is behind, and those who have asked it.
        self._probe, self._probed = 0, 0.0
        self._askers: list[Callable[[bool], None]] = []
        self._task = asyncio.create_task(self._run())
        self._task.add_done_callback(lambda _: self._end(TidelineError("UNAVAILABLE", "the call was cancelled")))

    async def watch(self, request: WatchRequest, silence: float) -> AsyncGenerator[list[Event]]:
        """Yields a watch's events, some at a time. It raises SilenceError after so many seconds without any."""
        feed, number = _Feed(), next(self._ids)
        self._feeds[number] = feed
        self._change(id=number, start=request, credit=FIRST_WINDOW)
        doubted = False

        def doubt() -> None:
            nonlocal doubted
            if not self._node.has_pulse or (doubted and monotonic() - self._probed > LATEST_ANSWER):
                feed.end(SilenceError("UNAVAILABLE", f"{self._node.addr} is silent"))
            elif not doubted:
                doubted = True
                self._ask_if_behind(judge)

        def judge(is_behind: bool) -> None:
            nonlocal doubted
            if doubted and not feed.parts:
                watchdog.heard()
                if not is_behind:
                    feed.end(SilenceError("UNAVAILABLE", f"{self._node.addr} is silent"))
            doubted = False

        watchdog = Watchdog(silence, doubt)
        try:
            while True:
                while not feed.parts:
                    if feed.error:
                        raise feed.error
                    feed.changed.clear()
                    await feed.changed.wait()
                self._node.check_open()
                events, cost = feed.parts.popleft()
                doubted = False
                watchdog.suspend()
                yield events
                watchdog.heard()
                if credit := feed.credit_after(cost):
                    self._change(id=number, credit=credit)
        finally:
            watchdog.close()
            del self._feeds[number]
            self._change(id=number, stop=True)

    def _ask_if_behind(self, tell: Callable[[bool], None]) -> None:
        """On a slow link, a watch is silent while others' events are ahead of its own. A new call would add to those.

        A watch of nothing is refused at once, and that answer takes the same way.
        """
        if not self._askers:
            self._probe, self._probed = next(self._ids), monotonic()
            self._change(id=self._probe, start=WatchRequest(), credit=1)
        self._askers.append(tell)

    def _change(self, **fields: Any) -> None:
        self._changes.append(WatchManyRequest.Change(**fields))
        self._changed.set()

    async def _run(self) -> None:
        try:
            with self._node.watch_pipeline() as call:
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
        if self._askers and any(part.id == self._probe for part in message.parts):
            is_late = monotonic() - self._probed > PROMPT_ANSWER + 2 * self._node.pace.lag
            is_behind = is_late or sum(part.cost for part in message.parts) >= FULL_MESSAGE
            askers, self._askers = self._askers, []
            for tell in askers:
                tell(is_behind)

    def _end(self, why: TidelineError) -> None:
        self.error = self.error or why
        for feed in self._feeds.values():
            feed.end(type(self.error)(self.error.code, self.error.message))  # Each has a traceback of its own.


def _copy(event: Event) -> Event:
    """An event that was kept would otherwise keep the whole message in memory."""
    copy = Event()
    copy.CopyFrom(event)
    return copy
