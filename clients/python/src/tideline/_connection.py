import asyncio
import contextlib
import functools
import re
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any
from urllib.parse import quote

import grpc
from google.protobuf.message import Message
from google.protobuf.message_factory import GetMessageClass

from . import tideline_pb2
from ._config import Config
from ._errors import SilenceError, TidelineError, from_status
from ._feeds import Feeds
from ._names import Address
from ._poller import Poller
from ._waiting import Pace, Watchdog

SERVICE = tideline_pb2.DESCRIPTOR.services_by_name["Tideline"]

READS = re.compile("Read|Get|List|Load|Discover|Groups$|Parked$|Namespaces$|Status$|Mark$")
# These writes lose nothing by being repeated at another node.
_KEYED = {"Register"}

# A node takes 4,096 calls on a connection, and further ones wait. Calls that have no end must leave room for the rest.
CROWDED_AT = 2048

_OPTIONS = {
    # A shared socket could be the very one that has gone silent.
    "grpc.use_local_subchannel_pool": 1,
    # A proxy that balances calls knows the packages by this. See docs/load-balancers.md.
    "grpc.primary_user_agent": "tideline-python",
    "grpc.enable_http_proxy": 0,
    "grpc.enable_retries": 0,
    "grpc.max_receive_message_length": -1,
    # A conflict's trailer has a whole registration in it.
    "grpc.max_metadata_size": 1 << 20,
}

# The node may send only so far ahead. An answer would otherwise wait behind megabytes of batches on a slow link.
_NARROW = {"grpc.http2.bdp_probe": 0, "grpc.http2.lookahead_bytes": 64 << 10}


@functools.cache
def describe(method: str) -> tuple[str, Any, Any]:
    """Returns a method's path, encoder and decoder."""
    found = SERVICE.methods_by_name[method]
    request, response = GetMessageClass(found.input_type), GetMessageClass(found.output_type)
    return f"/{SERVICE.full_name}/{method}", request.SerializeToString, response.FromString


def channel_for(interface: Any, addr: Address, config: Config, narrow: bool = False) -> Any:
    """Dials with `grpc` or `grpc.aio`."""
    target = f"{'ipv6' if ':' in addr.ip else 'ipv4'}:{quote(addr.target, safe='[]:')}"
    options = [*_OPTIONS.items(), ("grpc.default_authority", addr.given)]  # TLS checks the authority's host.
    options += _NARROW.items() if narrow else ()
    if config.tls:
        return interface.secure_channel(target, config.tls.credentials(), options)
    return interface.insecure_channel(target, options)


class _Ended:
    """Takes the place of gRPC's own part of a call that is over.

    A closed channel keeps its socket until that part is freed. The tracebacks of errors and of cancelled tasks keep
    it in cycles, which a program may not collect for hours.
    """

    # This is all that the call's cancelled tasks, and the closing of any channel, may still ask of it.
    _channel = None

    def done(self) -> bool:
        return True

    cancelled = is_locally_cancelled = done

    def is_ok(self) -> bool:
        return False

    def set_internal_error(self, _: str) -> None:
        pass


_ENDED = _Ended()


class Connection:
    """One connection to one node. It repeats nothing, and fails only with TidelineError."""

    def __init__(
        self, addr: Address, config: Config, pace: Pace, on_close: Callable[["Connection"], None], narrow: bool
    ) -> None:
        self.addr = addr
        # What the node calls itself, once it has said.
        self.name = ""
        # The one in which its appends are stored, once its pipeline has answered.
        self.history: str | None = None
        # Set for the client's own connection, which is closed when its node falls silent.
        self.has_pulse = False
        # Set if watches are to have a channel of their own.
        self.keeps_watches_apart = False
        self._apart: grpc.aio.Channel | None = None
        self.pace = pace
        self._config = config
        self._narrow = narrow
        self.channel = self._dial()
        self.hurry = Poller(pace).hurry
        # Each channel, with the number of its calls that have no end. More are dialled only for those.
        self.channels = {self.channel: 0}
        self._on_close = on_close
        # Each call, and whether it is a write whose outcome would be unknown if it were cancelled.
        self._calls: dict[grpc.aio.Call, bool] = {}
        self._feeds: Feeds | None = None
        # Why it takes no more calls. Some may go on until it is gone.
        self._closed = ""
        self._closing = self._gone = False

    def _dial(self) -> grpc.aio.Channel:
        return channel_for(grpc.aio, self.addr, self._config, self._narrow)

    @contextlib.contextmanager
    def _uncrowded_channel(self) -> Iterator[grpc.aio.Channel]:
        self.check_open()
        channel = next((one for one, calls in self.channels.items() if calls < CROWDED_AT), None) or self._dial()
        self.channels[channel] = self.channels.get(channel, 0) + 1
        try:
            yield channel
        finally:
            self.channels[channel] -= 1

    @property
    def is_open(self) -> bool:
        return not self._closed

    def check_open(self) -> None:
        if self._closed:
            raise TidelineError("UNAVAILABLE", self._closed)

    @contextlib.contextmanager
    def _call(
        self, kind: Any, method: str, *request: Message, seconds: float | None = None, quiet: bool = False
    ) -> Iterator[Any]:
        self.check_open()
        metadata = (*self._config.headers(), *([("tideline-quiet", "1")] if quiet else []))
        call = kind(*describe(method))(*request, metadata=metadata, timeout=seconds)
        self._calls[call] = kind == self.channel.unary_unary and not READS.match(method) and method not in _KEYED
        try:
            yield call
        finally:
            del self._calls[call]
            call.cancel()
            call._cython_call = _ENDED
            if self._closing and not self._calls:
                self.close()

    async def result(self, step: Any, watchdog: Watchdog | None = None) -> Any:
        """Awaits a step of a call. gRPC's CancelledError for a cancelled call must not pass for the task's own.

        The count of cancellations can't tell alone. It has risen already if the task was cancelled while it ran,
        as by Ctrl-C.
        """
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
            if self._closed:
                raise TidelineError("UNAVAILABLE", self._closed) from None
            if watchdog and watchdog.fired:
                raise SilenceError("UNAVAILABLE", f"{self.addr} is silent") from None
            raise

    async def note_history(self, call: Any) -> str:
        return self._config.note_history(await call.initial_metadata())

    async def unary(self, method: str, request: Message, seconds: float) -> Any:
        with self._call(self.channel.unary_unary, method, request, seconds=seconds) as call:
            answer = await self.result(call)
            await self.note_history(call)
            return answer

    async def pages(self, method: str, request: Message, seconds: float) -> list[Any]:
        """Returns the answers of a call that has one request and an end."""
        pages = []
        with self._call(self.channel.unary_stream, method, request, seconds=seconds) as call:
            while (answer := await self.result(call.read())) is not grpc.aio.EOF:
                await self.note_history(call)
                pages.append(answer)
        return pages

    async def stream(self, method: str, request: Message, silence: float) -> AsyncGenerator[Any]:
        """Yields the answers of a call that has no end. It raises SilenceError after so many seconds without one."""
        with (
            self._uncrowded_channel() as channel,
            self._call(channel.unary_stream, method, request) as call,
            contextlib.closing(Watchdog(silence, call.cancel)) as watchdog,
        ):
            answer = await self.read(call, watchdog)
            await self.note_history(call)
            while True:
                watchdog.suspend()
                yield answer
                watchdog.heard()
                answer = await self.read(call, watchdog)

    async def watch(self, request: tideline_pb2.WatchRequest, silence: float) -> AsyncGenerator[list[Any]]:
        """Is `stream` for a watch, and yields its events some at a time."""
        self.check_open()
        if not self._feeds or (self._feeds.error and not self._lacks_feeds()):
            self._feeds = Feeds(self)
        if not self._lacks_feeds():
            try:
                async with contextlib.aclosing(self._feeds.watch(request, silence)) as parts:
                    async for events in parts:
                        yield events
            except TidelineError:
                if not self._lacks_feeds():
                    raise
        async with contextlib.aclosing(self.stream("Watch", request, silence)) as answers:
            async for event in answers:
                yield [event]

    def _lacks_feeds(self) -> bool:
        """Whether the node is of release 0.4.0."""
        return bool(self._feeds and self._feeds.error and self._feeds.error.code == "UNIMPLEMENTED")

    def watch_pipeline(self) -> contextlib.AbstractContextManager[Any]:
        self.check_open()
        if self.keeps_watches_apart and not self._apart:
            self._apart = self._dial()
            self.channels[self._apart] = CROWDED_AT
        return self._call((self._apart or self.channel).stream_stream, "WatchPipeline")

    @property
    def has_watched(self) -> bool:
        return self._feeds is not None

    def pipeline(self) -> contextlib.AbstractContextManager[Any]:
        """A call for appends. It has no pulse, behind which a busy event loop would never get to the outcomes."""
        return self._call(self.channel.stream_stream, "AppendPipeline", quiet=True)

    def pulse(self) -> contextlib.AbstractContextManager[Any]:
        """A call that has nothing but the node's pulse."""
        return self._call(self.channel.stream_stream, "RenewPipeline")

    async def read(self, call: Any, watchdog: Watchdog | None = None) -> Any:
        if (answer := await self.result(self.hurry(call.read()), watchdog)) is grpc.aio.EOF:
            raise TidelineError("UNAVAILABLE", f"{self.addr} has ended the call")
        return answer

    def close_when_idle(self) -> None:
        self._closing = True
        if not self._calls:
            self.close()

    def retire(self, why: str, grace: float) -> None:
        """Is `close`, but the writes that are under way have so long to finish. The node may well answer them."""
        self._closed = self._closed or why
        for call, is_write in self._calls.items():
            if not is_write:
                call.cancel()
        asyncio.get_running_loop().call_later(grace, self.close)
        self.close_when_idle()

    def close(self, why: str = "the connection is closed") -> None:
        """Ends every call. Each fails as UNAVAILABLE, which leaves its outcome open."""
        if not self._gone:
            self._closed, self._gone = self._closed or why, True
            for call in self._calls:
                call.cancel()
            self._on_close(self)
