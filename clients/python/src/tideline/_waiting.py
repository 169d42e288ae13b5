import asyncio
import contextlib
import math
import random
from collections.abc import Callable
from time import monotonic


def ms_since(moment: float) -> int:
    return int((monotonic() - moment) * 1000)


def jittered(seconds: float) -> float:
    """So long, give or take half, so that clients which failed together don't retry together."""
    return seconds * (0.5 + random.random())


async def pause(seconds: float = 0.05) -> None:
    await asyncio.sleep(jittered(seconds))


async def wait(event: asyncio.Event, seconds: float) -> None:
    """Returns when the event is next set, or after so long."""
    event.clear()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds if seconds < math.inf else None):
            await event.wait()


class Watchdog:
    """Calls `silent` once `heard` has not been called for `limit` seconds.

    It counts ticks, not time. Otherwise a program that blocks its event loop would take
    that for the node's silence, though the messages are waiting in its socket.
    """

    def __init__(self, limit: float, silent: Callable[[], object]) -> None:
        self.limit = limit
        self.fired = False
        self._silent = silent
        self._ticks = -1.0
        self._tick()

    def _tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(self.limit / 8, self._tick)
        self._ticks += 1
        if self._ticks > 8:
            self.fired = True
            self._silent()

    def heard(self) -> None:
        self._ticks = 0

    def suspend(self) -> None:
        """Stops counting until the next `heard`."""
        self._ticks = -math.inf

    def close(self) -> None:
        self._timer.cancel()


class Pace:
    """Tells how slow the event loop has lately been."""

    HALF_LIFE = 3

    def __init__(self) -> None:
        # How late a task has woken from its sleep, which is two or three turns. An old reading counts for less.
        self.lag = 0.0
        # Each is called when that has risen.
        self.on_lag: set[Callable[[], None]] = set()

    async def sleep(self, seconds: float) -> None:
        began = monotonic()
        await asyncio.sleep(seconds)
        late = monotonic() - began - seconds
        self.lag *= 0.5 ** ((seconds + late) / self.HALF_LIFE)
        if late > self.lag:
            self.lag = late
            for tell in self.on_lag:
                tell()


class TimeSlice:
    """Bounds how long a client's watches, or its handlers, go on with events that have come already, in one turn.

    Readers that never wait would otherwise keep the loop from all else until their buffers were empty.
    """

    SECONDS = 0.01

    def __init__(self) -> None:
        self.end = 0.0
        self._is_new = False
        # Those that wait for a share, in order.
        self._line: dict[object, None] = {}

    async def await_next(self) -> None:
        await asyncio.sleep(0)
        self._begin()

    async def await_share(self, deadline: float) -> None:
        """Waits in line until a slice has time left, but not beyond the deadline."""
        if not self._line and not self._is_new:
            return self._begin()
        place = object()
        self._line[place] = None
        try:
            while self.end < monotonic() < deadline:
                await asyncio.sleep(0)
                if next(iter(self._line)) is place and not self._is_new:
                    return self._begin()
        finally:
            del self._line[place]

    def _begin(self) -> None:
        if not self._is_new:
            self.end, self._is_new = monotonic() + self.SECONDS, True
            asyncio.get_running_loop().call_soon(setattr, self, "_is_new", False)


class StartingLine:
    """Lets only so many watches at a time wait for their first answer, each for a moment, since a shard may be down.

    Thousands of calls at once keep both ends from their pulse. The client would then leave the node, and start over.
    """

    AT_ONCE, LONGEST_TURN = 64, 1.0

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(self.AT_ONCE)

    async def enter(self) -> Callable[[], None]:
        """Waits for a turn, and returns what ends it. That may be called more than once."""
        await self._turns.acquire()
        ended = False

        def leave() -> None:
            nonlocal ended
            if not ended:
                ended = True
                timer.cancel()
                self._turns.release()

        timer = asyncio.get_running_loop().call_later(self.LONGEST_TURN, leave)
        return leave
