from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from dataclasses import dataclass

from . import tideline_pb2 as api
from ._group import Handler


@dataclass(frozen=True)
class Tracing:
    """Carries a trace from an append or a timer to the handler of its event, in headers such as traceparent.

    Attributes:
        inject: Adds the caller's headers to an empty dict, within `append` and `set_timer`.
            The call's own take precedence.
        around: Returns a context manager in which `consume` runs its handler. It must let exceptions pass.
    """

    inject: Callable[[dict[str, str]], object] | None = None
    around: Callable[[api.Event], AbstractContextManager[object]] | None = None


def with_trace(tracing: Tracing, own: Mapping[str, str] | None) -> Mapping[str, str] | None:
    if tracing.inject is None:
        return own
    headers: dict[str, str] = {}
    tracing.inject(headers)
    return {**headers, **(own or {})}


def traced(tracing: Tracing, handler: Handler) -> Handler:
    around = tracing.around
    if around is None:
        return handler

    async def handle(event: api.Event) -> None:
        with around(event):
            await handler(event)

    return handle
