import asyncio
import contextlib
import functools
import json
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any

import grpc
from google.protobuf.message import Message
from google.protobuf.message_factory import GetMessageClass

from . import tideline_pb2
from ._config import Config
from ._errors import TidelineError, from_status
from ._waiting import Watchdog

SERVICE = tideline_pb2.DESCRIPTOR.services_by_name["Tideline"]

_OPTIONS = {
    # A shared socket could be the very one that has gone silent.
    "grpc.use_local_subchannel_pool": 1,
    "grpc.enable_http_proxy": 0,
    "grpc.enable_retries": 0,
    "grpc.max_receive_message_length": -1,
    # A conflict's trailer has a whole registration in it.
    "grpc.max_metadata_size": 1 << 20,
    "grpc.service_config_disable_resolution": 1,
    # One name may stand for all the nodes.
    "grpc.service_config": json.dumps({"loadBalancingConfig": [{"pick_first": {"shuffleAddressList": True}}]}),
}


class SilenceError(TidelineError):
    """A stream has had no message for too long."""


@functools.cache
def _describe(method: str) -> tuple[str, Any, Any]:
    """Returns a method's path, encoder and decoder."""
    found = SERVICE.methods_by_name[method]
    request, response = GetMessageClass(found.input_type), GetMessageClass(found.output_type)
    return f"/{SERVICE.full_name}/{method}", request.SerializeToString, response.FromString


class Connection:
    """One connection to one node. It repeats nothing, and fails only with TidelineError."""

    def __init__(self, addr: str, config: Config, on_close: Callable[["Connection"], None]) -> None:
        self.addr = addr
        target, options = f"dns:///{addr}", list(_OPTIONS.items())
        self.channel = (
            grpc.aio.secure_channel(target, config.tls, options)
            if config.tls
            else grpc.aio.insecure_channel(target, options)
        )
        self._metadata = [("authorization", f"Bearer {config.token}")] if config.token else []
        self._on_close = on_close
        self._calls: set[grpc.aio.Call] = set()
        self._closed = ""

    @contextlib.contextmanager
    def _call(self, kind: Any, method: str, *request: Message, seconds: float | None = None) -> Iterator[Any]:
        if self._closed:
            raise TidelineError("UNAVAILABLE", self._closed)
        call = kind(*_describe(method))(*request, metadata=self._metadata, timeout=seconds)
        self._calls.add(call)
        try:
            yield call
        finally:
            self._calls.remove(call)
            call.cancel()

    async def result(self, step: Any) -> Any:
        """Awaits a step of a call. gRPC's CancelledError for a cancelled call must not pass for the task's own."""
        task = asyncio.current_task()
        assert task
        cancellations = task.cancelling()
        try:
            return await step
        except grpc.aio.AioRpcError as status:
            raise from_status(status) from None
        except asyncio.CancelledError:
            if task.cancelling() > cancellations:
                raise
            raise TidelineError("UNAVAILABLE", self._closed or "the call was given up") from None

    async def unary(self, method: str, request: Message, seconds: float) -> Any:
        with self._call(self.channel.unary_unary, method, request, seconds=seconds) as call:
            return await self.result(call)

    async def pages(self, method: str, request: Message, seconds: float) -> list[Any]:
        with self._call(self.channel.unary_stream, method, request, seconds=seconds) as call:
            pages = []
            while (page := await self.result(call.read())) is not grpc.aio.EOF:
                pages.append(page)
            return pages

    async def stream(self, method: str, request: Message, silence: float) -> AsyncGenerator[Any]:
        """Yields the answers of a call that has no end. It raises SilenceError after so many seconds without one."""
        with (
            self._call(self.channel.unary_stream, method, request) as call,
            contextlib.closing(Watchdog(silence, call.cancel)) as watchdog,
        ):
            while True:
                try:
                    answer = await self.read(call)
                except TidelineError:
                    if call.cancelled() and not self._closed:
                        raise SilenceError("UNAVAILABLE", f"{self.addr} is silent") from None
                    raise
                watchdog.suspend()
                yield answer
                watchdog.heard()

    def pipeline(self) -> contextlib.AbstractContextManager[Any]:
        return self._call(self.channel.stream_stream, "AppendPipeline")

    async def read(self, call: Any) -> Any:
        if (answer := await self.result(call.read())) is grpc.aio.EOF:
            raise TidelineError("UNAVAILABLE", f"{self.addr} has ended the call")
        return answer

    def close(self, why: str = "the connection is closed") -> None:
        """Ends every call. Each fails as UNAVAILABLE, which leaves its outcome open."""
        if not self._closed:
            self._closed = why
            for call in self._calls:
                call.cancel()
            self._on_close(self)
