import math
from collections.abc import AsyncGenerator
from datetime import UTC, datetime, timedelta

from . import tideline_pb2 as api
from ._cluster import Cluster
from ._errors import ConflictError, RefusedError, invalid
from ._numbers import number

_EPOCH = datetime.fromtimestamp(0, UTC)
_CENTURY = 36_525 * 24 * 3600


async def set_timer(
    cluster: Cluster, request: api.SetTimerRequest, at: datetime | None, after: float | timedelta | None
) -> None:
    if (at is None) == (after is None):
        raise TypeError("give either at or after")
    if after is not None:
        seconds = after.total_seconds() if isinstance(after, timedelta) else after
        request.after_ms = max(math.ceil(number("after", seconds, -_CENTURY, _CENTURY) * 1000), 0)
    elif isinstance(at, datetime) and at.utcoffset() is not None:
        request.at_ms = -((_EPOCH - at) // timedelta(milliseconds=1))  # This rounds up.
    else:
        raise invalid(f"at must be a datetime with a time zone, not {at!r}")
    await _change(cluster, "SetTimer", request)


async def cancel_timer(cluster: Cluster, request: api.CancelTimerRequest) -> bool:
    try:
        await _change(cluster, "CancelTimer", request)
    except RefusedError as error:
        if error.code != "NOT_FOUND":
            raise
        return False
    return True


async def _change(cluster: Cluster, method: str, request: api.SetTimerRequest | api.CancelTimerRequest) -> None:
    """Every try says what it has seen. So of several one at most takes effect, and a late one can't undo a later call.

    A conflict without `found` is that of `if_last`.
    """
    deadline = cluster.deadline()
    request.seen = 0
    while True:
        try:
            await cluster.call(method, request, api.WriteResponse, "repeat", deadline)
        except ConflictError as error:
            if not error.found or error.found.fencing_token:
                raise
            request.seen = error.found.seen
        else:
            return


async def list_timers(cluster: Cluster, request: api.ListTimersRequest) -> AsyncGenerator[api.Timer]:
    while True:
        page = await cluster.call("ListTimers", request, api.ListTimersResponse)
        for timer in page.timers:
            yield timer
        if not page.next:
            return
        request.after = page.next
