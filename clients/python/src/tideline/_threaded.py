"""As much of grpc.aio's channel as Connection uses, on gRPC's blocking API.

grpc.aio takes over two turns of the event loop for each message. So on a busy loop a pipeline's pulses come faster
than they are read, and outcomes wait behind them for good. Here a thread reads ahead, and a turn takes all that it has.
A second event loop would not do: beside a program's own use of grpc.aio, that logs an error for many messages.
"""

import asyncio
import contextlib
import queue
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

import grpc

# How far a thread reads ahead. A message counts MESSAGE_OVERHEAD besides its bytes.
READ_AHEAD_BYTES, MESSAGE_OVERHEAD = 256 << 10, 256


class ThreadedChannel:
    def __init__(self, channel: grpc.Channel) -> None:
        self._channel = channel

    def unary_unary(self, *method: Any) -> Callable[..., asyncio.Future[Any]]:
        return lambda request, **options: _awaitable(self._channel.unary_unary(*method).future(request, **options))

    def unary_stream(self, path: str, encode: Any, decode: Any) -> Callable[..., "_Stream"]:
        start = self._channel.unary_stream(path, encode)
        return lambda request, **options: _Stream(lambda _: start(request, **options), encode, decode)

    def stream_stream(self, path: str, encode: Any, decode: Any) -> Callable[..., "_Stream"]:
        start = self._channel.stream_stream(path)
        return lambda **options: _Stream(lambda requests: start(requests, **options), encode, decode)

    async def close(self) -> None:
        self._channel.close()  # It waits only for gRPC's thread to see the end of calls that have been cancelled.


def _soon(loop: asyncio.AbstractEventLoop, callback: Callable[[], object]) -> None:
    with contextlib.suppress(RuntimeError):  # The loop has closed, so nobody waits.
        loop.call_soon_threadsafe(callback)


def _awaitable(call: Any) -> asyncio.Future[Any]:
    loop = asyncio.get_running_loop()
    outcome = loop.create_future()

    def settle() -> None:
        if outcome.cancelled():
            return
        if error := call.exception():
            outcome.set_exception(error)
        else:
            outcome.set_result(call.result())

    outcome.add_done_callback(lambda _: call.cancel())
    call.add_done_callback(lambda _: _soon(loop, settle))
    return outcome


class _Stream:
    """A call with many answers. As in grpc.aio, `read` raises CancelledError once the call has been cancelled."""

    def __init__(self, start: Callable[[Any], Any], encode: Any, decode: Any) -> None:
        self._loop = asyncio.get_running_loop()
        self._encode, self._decode = encode, decode
        self._requests: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        self._arrived, self._written = asyncio.Event(), asyncio.Event()
        # The condition guards the next four, and tells the thread of room.
        self._room = threading.Condition()
        self._answers: deque[bytes] = deque()
        self._bytes = 0
        self._end: Any = None
        self._cancelled = False
        self._call = start(self._send())
        threading.Thread(target=self._receive, name="tideline", daemon=True).start()

    def _send(self) -> Any:
        """Runs on a thread of gRPC's, which asks for a request once it has sent the last."""
        while (request := self._requests.get()) is not None:
            yield request
            _soon(self._loop, self._written.set)

    def _receive(self) -> None:
        end = grpc.aio.EOF
        try:
            for answer in self._call:
                with self._room:
                    self._answers.append(answer)
                    self._bytes += len(answer) + MESSAGE_OVERHEAD
                    first = len(self._answers) == 1
                if first:
                    _soon(self._loop, self._arrived.set)
                with self._room:
                    self._room.wait_for(lambda: self._bytes < READ_AHEAD_BYTES or self._cancelled)
        except grpc.RpcError as error:
            end = error
        with self._room:
            self._end = end
        _soon(self._loop, self._arrived.set)

    async def read(self) -> Any:
        """Takes no turn of the loop if an answer is waiting."""
        while not self._cancelled:
            with self._room:
                if self._answers:
                    self._bytes -= len(self._answers[0]) + MESSAGE_OVERHEAD
                    self._room.notify()
                    return self._decode(self._answers.popleft())
                if self._end is grpc.aio.EOF:
                    return self._end
                if self._end is not None:
                    raise self._end
            self._arrived.clear()
            await self._arrived.wait()
        raise asyncio.CancelledError

    async def write(self, request: Any) -> None:
        self._written.clear()
        self._requests.put(self._encode(request))
        await self._written.wait()

    def cancel(self) -> None:
        with self._room:
            self._cancelled = True
            self._room.notify()
        self._call.cancel()
        self._requests.put(None)
        self._arrived.set()
