import asyncio
import contextlib
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence

from . import tideline_pb2 as api
from ._cluster import Cluster
from ._errors import LeaseLostError, TidelineError
from ._exclusive import Exclusive
from ._lease import Lease, register
from ._leeway import LEAVING_WAIT, allow
from ._staleness import WatchedList
from ._threaded import post
from ._waiting import pause
from ._watch import watch_registrations

# How often a contender asks whether locks are still in doubt after a loss.
DOUBT_PAUSE = 0.5


class Lock:
    """One turn at holding a name."""

    def __init__(self, name: str, lease: Lease) -> None:
        self.fence = api.FencingToken(lock=name, token=lease.incarnation)
        """A holder can be paused just after checking that it is one. So give this to whatever the lock protects."""
        self._lease = lease

    @property
    def held(self) -> bool:
        """Turns false for good before any other can hold the lock. It is right even if the event loop is blocked."""
        if not self._lease.remaining:
            self._lose()
        return not self._lease.error

    def _lose(self) -> None:
        if not self._lease.error:
            self._lease.error = LeaseLostError(
                "DEADLINE_EXCEEDED", f"the lock {self.fence.lock} has gone a TTL without a renewal"
            )
            self._lease.abandon()


@contextlib.asynccontextmanager
async def _until(failure: Callable[[], Awaitable[TidelineError]]) -> AsyncIterator[None]:
    """Cancels the body if `failure` returns, and raises what it has returned."""

    async def interrupt() -> TidelineError:
        error = await failure()
        scope.reschedule(0)
        return error

    scope, watcher = asyncio.timeout(None), asyncio.create_task(interrupt())
    try:
        async with scope:
            yield
    except TimeoutError:
        if scope.expired():
            raise watcher.result() from None
        raise
    finally:
        watcher.cancel()


@contextlib.contextmanager
def _while_held(lock: Lock) -> Iterator[None]:
    """Cancels the body once the lock is not held, and raises why."""
    lease, loop, task = lock._lease, asyncio.get_running_loop(), asyncio.current_task()
    assert task
    cancellations, interrupted = task.cancelling(), False

    def interrupt() -> None:
        nonlocal interrupted
        lock._lose()
        interrupted = task.cancel()

    timer: asyncio.TimerHandle

    def watch_clock() -> None:
        nonlocal timer
        if lock.held:
            timer = loop.call_later(lease.remaining, watch_clock)
        else:
            body.stop()

    body = Exclusive(lambda: lease.remaining, interrupt)
    timer = loop.call_later(lease.remaining, watch_clock)
    # Not at once: if the body itself is asking, and awaits no more, the cancellation would outlast it.
    lease._on_end = lambda: post(loop, body.stop)
    try:
        with body:
            yield
    except asyncio.CancelledError:
        if not interrupted or task.cancelling() > cancellations + 1:
            raise
    finally:
        timer.cancel()
        if interrupted:
            task.uncancel()
    if not lock.held:  # A body that has blocked the event loop, and not awaited since, could not be cancelled.
        assert lease.error
        raise lease.error


@contextlib.asynccontextmanager
async def hold(cluster: Cluster, name: str, ttl_ms: int, value: str) -> AsyncIterator[Lock]:
    async with await _acquire(cluster, name, ttl_ms, value) as lease:
        lock = Lock(name, lease)
        with _while_held(lock):
            yield lock


async def _acquire(cluster: Cluster, name: str, ttl_ms: int, value: str) -> Lease:
    """Each contender is an instance of the service NAME#lock, and the lowest incarnation holds the lock."""
    passing = {"NOT_FOUND", "DEADLINE_EXCEEDED", "UNKNOWN"}
    waiting = False
    while True:
        place = api.Registration(
            service=f"{name}#lock", instance=str(uuid.uuid4()), ttl_ms=ttl_ms, linger_ms=0, meta={"value": value}
        )
        try:
            # A bad name or a missing right must not join the queue.
            await cluster.call("GetLock", api.GetLockRequest(lock=name), api.LockQueue)
            waiting = True
            async with contextlib.AsyncExitStack() as on_failure:
                registering = asyncio.create_task(register(cluster, place))
                on_failure.push_async_callback(_give_up, cluster, registering)
                lease = await asyncio.shield(registering)
                await _await_turn(cluster, name, lease)
                on_failure.pop_all()
                return lease
        except TidelineError as error:
            if waiting and error.code in ("DATA_LOSS", "ABORTED"):
                await pause(DOUBT_PAUSE)
            elif error.code not in passing:
                raise
            waiting = True


async def _give_up(cluster: Cluster, registering: Awaitable[Lease]) -> None:
    await allow(cluster.farewell(_leave_queue(registering)), LEAVING_WAIT)


async def _leave_queue(registering: Awaitable[Lease]) -> None:
    """Waits for the registration, since one that is given up halfway would hold up the queue for a TTL."""
    with contextlib.suppress(TidelineError):
        await (await registering).deregister()


async def _await_turn(cluster: Cluster, name: str, lease: Lease) -> None:
    """Returns once the lease is first in the queue, and is not at risk."""
    async with _until(lease.ended):
        async with contextlib.aclosing(watch_lock(cluster, name)) as queues:
            async for queue in queues:
                if queue and queue[0].token == lease.incarnation:
                    break
        while not lease.remaining:
            await pause()


def watch_lock(cluster: Cluster, name: str) -> AsyncGenerator[WatchedList[api.LockQueue.Holder]]:
    """Uses Watch rather than WatchLock, which can't tell a quiet lock from a node that has lost the lock's shard."""
    return watch_registrations(cluster, api.WatchRequest(service=f"{name}#lock"), _queue_of)


def _queue_of(contenders: Sequence[api.Registration]) -> list[api.LockQueue.Holder]:
    queue = [api.LockQueue.Holder(token=one.incarnation, value=one.meta.get("value", "")) for one in contenders]
    return sorted(queue, key=lambda holder: holder.token)
