"""Keeps grpc.aio from falling behind a slow event loop.

Its thread writes a byte to a socket for each operation that completes, and the loop reads one byte in a turn. If more
complete than that, the socket fills, and all of grpc.aio in the process stops for some 200 turns. And each message
of a call takes over two turns to read, however many have come.

grpcio has no public way to its poller. If a release has moved that, calls work as they do without this module.
"""

import asyncio
import contextlib
import gc
import socket
import threading
import time
import types
from collections.abc import Callable, Coroutine, Generator
from functools import partial
from time import monotonic
from typing import Any, TypeVar

from ._waiting import Pace

# More than the socket holds.
MOST_BYTES = 4096
# A loop that lags by so much has its calls hurried. A step may hold it up for this share of the lag, or so long.
SLOW_LAG, WAIT_SHARE, LONGEST_WAIT = 0.025, 1 / 50, 0.005
# The share of the lag for which a call may go on before it lets the loop take a turn.
HURRY_SHARE = 1 / 4

T = TypeVar("T")


class Poller:
    """Make it after a channel, and use it only while that exists. grpc.aio has one poller for all of its channels."""

    def __init__(self, pace: Pace) -> None:
        self._pace = pace
        self._hurry_until = 0.0
        self._drain: Callable[[], None] | None = None
        loop = asyncio.get_running_loop()
        for thread in threading.enumerate():
            queue: Any = getattr(getattr(thread, "_target", None), "__self__", None)
            if type(queue).__name__ != "PollerCompletionQueue":
                continue
            for bound in (one[loop] for one in gc.get_referents(queue) if isinstance(one, dict) and loop in one):
                with contextlib.suppress(AttributeError, NotImplementedError):  # On Windows, no socket is used.
                    drain = partial(_drain, bound.read_socket, partial(queue._handle_events, loop))
                    loop.add_reader(bound.read_socket, drain)
                    self._drain = drain

    @types.coroutine
    def hurry(self, step: Coroutine[Any, Any, T]) -> Generator[Any, None, T]:
        """Awaits a call's read or write. On a slow loop, one that completes at once takes no turn."""
        if self._pace.lag < SLOW_LAG or not self._drain:
            return (yield from step.__await__())
        try:
            future = step.send(None)
            while future is not None and self._completes(future):
                future = step.send(None)
            while True:
                try:
                    yield future
                except BaseException as error:
                    future = step.throw(error)
                else:
                    self._hurry_until = monotonic() + HURRY_SHARE * self._pace.lag
                    future = step.send(None)
        except StopIteration as done:
            result: T = done.value
            return result

    def _completes(self, future: asyncio.Future[Any]) -> bool:
        deadline = min(monotonic() + min(WAIT_SHARE * self._pace.lag, LONGEST_WAIT), self._hurry_until)
        while self._drain and not future.done() and monotonic() < deadline:
            time.sleep(0.00005)
            self._drain()
        return future.done()


def _drain(wakeups: socket.socket, handle_events: Callable[[], object]) -> None:
    """Each call of `handle_events` reads one byte. Only some releases raise if there is none, so this counts them."""
    try:
        for _ in wakeups.recv(MOST_BYTES, socket.MSG_PEEK):
            handle_events()
    except BlockingIOError:
        pass
