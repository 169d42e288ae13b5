import asyncio
import threading
from collections.abc import Callable
from functools import partial
from time import monotonic
from typing import TYPE_CHECKING

from ._errors import LeaseLostError, TidelineError
from ._renewals import Renewal, Renewals
from ._threaded import post
from .tideline_pb2 import Outcomes, RenewManyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster

Answer = Outcomes | TidelineError


class Keeper:
    """Has a client's leases renewed on a thread with a loop and connections of its own.

    Each step of a dial or a call takes a turn of a loop, so a slow one would lose its leases with every node that goes.
    This way a renewal takes one turn of the program's loop, however many tries it needs. It does take that one,
    so a program that has hung loses its leases as one that has died does.
    """

    def __init__(self, cluster: "Cluster") -> None:
        self._cluster = cluster
        self._leases: set[Renewal] = set()
        self._own_loop = asyncio.get_running_loop()
        # These begin with the first lease. If the task is cancelled, every lease ends, and so does the thread.
        self._task: asyncio.Task[None] | None = None
        self._renewals: Renewals | None = None

    def add(self, lease: Renewal) -> None:
        self._leases.add(lease)
        renewals = self._renewals or self._start()
        post(renewals.loop, renewals.add, lease)

    def remove(self, lease: Renewal) -> None:
        self._leases.discard(lease)
        if self._renewals:
            post(self._renewals.loop, self._renewals.remove, lease)

    def _start(self) -> Renewals:
        renewals = self._renewals = Renewals(self._cluster, self)
        threading.Thread(target=renewals.run, name="tideline-renewals", daemon=True).start()
        self._task = self._cluster.spawn(self._stay())
        self._task.add_done_callback(lambda _: self._stop(renewals))
        return renewals

    async def _stay(self) -> None:
        if not self._cluster.closed:
            await asyncio.Future()

    def _stop(self, renewals: Renewals) -> None:
        self._task = self._renewals = None
        post(renewals.loop, renewals.stop)
        for lease in list(self._leases):
            lease.end(None)

    def _take_turn(self) -> None:
        if self._renewals:
            post(self._renewals.loop, self._renewals.note_turn, monotonic())

    async def _renew(self, request: RenewManyRequest, seconds: float, tell: Callable[[Answer], None]) -> None:
        try:
            node = await self._cluster.current(monotonic())
            tell(await node.unary("RenewMany", request, seconds))
        except TidelineError as error:
            tell(error)

    # The thread calls the rest, and the program's loop all of the above.

    def ask_for_turn(self) -> None:
        post(self._own_loop, self._take_turn)

    def lose(self, lease: Renewal, why: LeaseLostError) -> None:
        post(self._own_loop, lease.end, why)

    async def renew_on_own_loop(self, request: RenewManyRequest, seconds: float) -> Outcomes:
        answers: asyncio.Queue[Answer] = asyncio.Queue()
        loop = asyncio.get_running_loop()
        tell = partial(post, loop, answers.put_nowait)
        post(self._own_loop, lambda: self._renewals and self._cluster.spawn(self._renew(request, seconds, tell)))
        timer = loop.call_later(seconds, answers.put_nowait, TidelineError("UNAVAILABLE", "the event loop is blocked"))
        answer = await answers.get()
        timer.cancel()
        if isinstance(answer, TidelineError):
            raise answer
        return answer
