import asyncio
import contextlib
import math
import random
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from time import monotonic
from typing import TYPE_CHECKING

from ._connection import Connection
from ._errors import LeaseLostError, TidelineError, from_code
from ._twin import Twin
from ._waiting import pause, wait
from .tideline_pb2 import LeaseRequest, Outcomes, RenewManyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster

# A node's limits on a batch, and on its time.
MAX_BATCH, LONGEST_TRY = 1000, 30
# The pause after a failed try, which doubles while they fail. It is at most a sixth of the TTL.
SHORTEST_PAUSE, LONGEST_PAUSE = 0.05, 1.0
# A try joins the batch of another once this much of its own wait is over. So leases come to be renewed together.
READY_AFTER = 0.75

_ENDINGS = {"NOT_FOUND", "ALREADY_EXISTS", "UNAUTHENTICATED", "PERMISSION_DENIED"}


@dataclass(eq=False, slots=True)
class Renewal:
    """How far the renewing of one lease has got."""

    request: LeaseRequest
    ttl: float
    # When the last acknowledged try, or the registration, was sent.
    renewed: float
    # Ends the lease, with the cluster's reason if there is one.
    end: Callable[[LeaseLostError | None], None]
    # When the last try was sent, and on which connection.
    sent: float = -math.inf
    way: Connection | None = None
    # The next try may be sent from the first of these times, and must be at the second.
    ready: float = math.inf
    due: float = math.inf
    backoff: float = SHORTEST_PAUSE


class Renewals:
    """Renews all of a client's leases, in batches.

    A lease is renewed at the client's node after a third of its TTL. If that fails, or has no answer for a sixth,
    further tries go to the twin and the client's node in turn. Each try runs on for half the TTL, and any answer
    counts. So however long an outage lasts, a lease has about four tries under way at most, and no task of its own.

    First tries go by RenewMany, whose one answer takes a busy event loop the fewest turns. That waits for the slowest
    shard, so the node gets only a tenth of the TTL. Further tries go by RenewPipeline, which answers each by itself.
    """

    def __init__(self, cluster: "Cluster") -> None:
        self._cluster = cluster
        self._twin = Twin(cluster)
        self._leases: set[Renewal] = set()
        self._wake_at = math.inf
        self._woken = asyncio.Event()
        # It begins with the first lease.
        self._loop: asyncio.Task[None] | None = None

    def add(self, lease: Renewal) -> None:
        self._leases.add(lease)
        self._schedule(lease, lease.renewed, lease.ttl / 3)
        if not self._loop:
            keeping = self._cluster.spawn(self._twin.keep())
            self._loop = self._cluster.spawn(self._run())
            self._loop.add_done_callback(lambda _: self._end_all(keeping))

    def remove(self, lease: Renewal) -> None:
        self._leases.discard(lease)

    def _end_all(self, keeping: asyncio.Task[None]) -> None:
        keeping.cancel()
        self._loop = None
        for lease in list(self._leases):
            lease.end(None)

    def _schedule(self, lease: Renewal, start: float, seconds: float) -> None:
        lease.ready = start + READY_AFTER * seconds
        lease.due = start + seconds
        if lease.due < self._wake_at:
            self._wake_at = lease.due
            self._woken.set()

    async def _run(self) -> None:
        while not self._cluster.closed:
            self._wake_at = min((lease.due for lease in self._leases), default=math.inf)
            own, twin = self._cluster.node, self._twin.connection
            if self._wake_at > monotonic():
                await wait(self._woken, self._wake_at - monotonic())
            elif either := own or twin:
                self._send_ready(own or either, twin or either)
                await asyncio.sleep(0)
            else:
                await pause()

    def _send_ready(self, own: Connection, twin: Connection) -> None:
        now = monotonic()
        batches: defaultdict[tuple[Connection, bool], list[Renewal]] = defaultdict(list)
        for lease in self._leases:
            if lease.ready > now:
                continue
            unanswered = lease.sent > lease.renewed
            if unanswered and lease.way is self._twin.connection:
                self._twin.doubt()
            lease.way = twin if unanswered and lease.way is not twin else own
            lease.sent = now
            self._schedule(lease, now, lease.ttl / 6)
            batches[lease.way, unanswered].append(lease)
        for (node, again), leases in batches.items():
            for first in range(0, len(leases), MAX_BATCH):
                self._cluster.spawn(self._try(node, leases[first : first + MAX_BATCH], now, again))

    async def _try(self, node: Connection, batch: list[Renewal], sent: float, again: bool) -> None:
        waiting = dict(enumerate(batch))
        why = TidelineError("UNAVAILABLE", f"{node.addr} has ended the call")
        jitter = 0.5 + random.random()  # One for the batch, so that its leases stay together.
        try:
            async with contextlib.aclosing(_call(node, batch, again)) as messages:
                async for message in messages:
                    for outcome in message.outcomes:
                        lease = waiting.pop(outcome.index)
                        if outcome.code:
                            self._fail(lease, sent, from_code(outcome.code, outcome.message), jitter)
                        else:
                            self._succeed(lease, sent)
        except TidelineError as error:
            why = error
        for lease in waiting.values():
            self._fail(lease, sent, why, jitter)

    def _succeed(self, lease: Renewal, sent: float) -> None:
        lease.renewed = max(lease.renewed, sent)
        lease.backoff = SHORTEST_PAUSE
        if sent == lease.sent or sent + lease.ttl / 3 > lease.due:  # A late answer brings no try forward.
            self._schedule(lease, sent, lease.ttl / 3)

    def _fail(self, lease: Renewal, sent: float, why: TidelineError, jitter: float) -> None:
        if why.code in _ENDINGS:
            lease.end(LeaseLostError(why.code, why.message))
        elif sent == lease.sent:  # An earlier try has had its successor.
            seconds = min(lease.backoff * jitter, lease.due - monotonic())
            self._schedule(lease, monotonic(), seconds)
            lease.backoff = min(2 * lease.backoff, LONGEST_PAUSE)


async def _call(node: Connection, batch: list[Renewal], again: bool) -> AsyncGenerator[Outcomes]:
    # Answers that each take over half the TTL could not keep a lease.
    seconds = min(max(lease.ttl for lease in batch) / 2, LONGEST_TRY)
    at_node = seconds if again else min(min(lease.ttl for lease in batch) / 10, LONGEST_TRY / 2)
    request = RenewManyRequest(leases=[lease.request for lease in batch], timeout_ms=int(at_node * 1000))
    if not again:
        yield await node.unary("RenewMany", request, seconds)
        return
    async with contextlib.aclosing(node.answers("RenewPipeline", request, seconds)) as messages:
        async for message in messages:
            yield message
