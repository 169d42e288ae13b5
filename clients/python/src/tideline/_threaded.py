"""Connections for the thread that renews leases.

grpc.aio has one poller for a whole process, and any loop that uses it may be handed another's events.
So these use gRPC's blocking interface, whose own threads report to the loop that has asked.
"""

import asyncio
import contextlib
import threading
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any

import grpc
from google.protobuf.message import Message

from ._config import Config
from ._connection import channel_for, describe
from ._errors import TidelineError, from_status
from ._names import Address


def post(loop: asyncio.AbstractEventLoop, work: Callable[..., object], *arguments: object) -> None:
    """Has another thread's loop do some work, unless that loop has closed."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(work, *arguments)


class ThreadedConnection:
    """Is like a Connection, for calls that have one request and an end."""

    def __init__(self, addr: Address, config: Config, on_close: Callable[["ThreadedConnection"], None]) -> None:
        self.addr = addr
        self.name = ""
        self._config = config
        self._channel = channel_for(grpc, addr, config)
        self._on_close = on_close
        self._calls = 0
        self._closing = self._closed = False

    @contextlib.contextmanager
    def _call(self, start: Any, request: Message, seconds: float) -> Iterator[Any]:
        call = start(request, metadata=self._config.headers(), timeout=seconds)
        self._calls += 1
        try:
            yield call
        finally:
            self._calls -= 1
            call.cancel()
            if self._closing:
                self.close_when_idle()

    def _check_open(self) -> None:
        if self._closed:
            raise TidelineError("UNAVAILABLE", "the connection is closed")

    async def unary(self, method: str, request: Message, seconds: float) -> Any:
        self._check_open()
        loop, done = asyncio.get_running_loop(), asyncio.Event()
        with self._call(self._channel.unary_unary(*describe(method)).future, request, seconds) as call:
            call.add_done_callback(lambda _: post(loop, done.set))
            await done.wait()
            if call.code() != grpc.StatusCode.OK:
                raise from_status(call)
            self._config.note_history(dict(call.initial_metadata()))
            return call.result()

    async def stream(self, method: str, request: Message, seconds: float) -> AsyncGenerator[Any]:
        self._check_open()
        loop = asyncio.get_running_loop()
        answers: asyncio.Queue[Any] = asyncio.Queue()

        def read(call: Any) -> None:
            with contextlib.suppress(grpc.RpcError):  # The call has its status.
                for answer in call:
                    self._config.note_history(dict(call.initial_metadata()))
                    post(loop, answers.put_nowait, answer)
            post(loop, answers.put_nowait, None)

        with self._call(self._channel.unary_stream(*describe(method)), request, seconds) as call:
            threading.Thread(target=read, args=(call,), daemon=True).start()
            while (answer := await answers.get()) is not None:
                yield answer
            if call.code() != grpc.StatusCode.OK:
                raise from_status(call)

    def close_when_idle(self) -> None:
        self._closing = True
        if not self._calls:
            self.close()

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            self._channel.close()
            self._on_close(self)
