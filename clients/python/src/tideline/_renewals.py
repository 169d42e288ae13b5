import asyncio
import contextlib
import math
import random
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable
from dataclasses import dataclass
from time import monotonic
from typing import TYPE_CHECKING, cast

from ._errors import LeaseLostError, TidelineError, from_code
from ._names import Address
from ._threaded import ThreadedConnection
from ._twin import Twin
from ._waiting import wait
from .tideline_pb2 import AcknowledgeRequest, AcknowledgeResponse, LeaseRequest, Outcome, Outcomes, RenewManyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster
    from ._keeper import Keeper

# A node's limits on a batch, and on its time.
MAX_BATCH, LONGEST_TRY = 1000, 30
# The pause after a failed try, which doubles while they fail. It is at most a sixth of the TTL.
SHORTEST_PAUSE, LONGEST_PAUSE = 0.05, 1.0
# A try joins the batch of another once this much of its own wait is over. So leases come to be renewed together.
READY_AFTER = 0.75

# A lease is renewed only if the program's loop has taken a turn since this much of its TTL has passed.
TURN_AFTER = 0.25

_ENDINGS = {"NOT_FOUND", "ALREADY_EXISTS", "UNAUTHENTICATED", "PERMISSION_DENIED"}


@dataclass(eq=False, slots=True)
class Renewal:
    """How far the renewing of one lease has got."""

    # A group's member is renewed by an Acknowledge that names no batch.
    request: LeaseRequest | AcknowledgeRequest
    ttl: float
    # When the last acknowledged try, or the registration, was sent.
    renewed: float
    # Ends the lease, with the cluster's reason if there is one. It is for the program's loop to call.
    end: Callable[[LeaseLostError | None], None]
    # When the last try was sent, and on which connection. None stands for the program's own.
    sent: float = -math.inf
    way: ThreadedConnection | None = None
    # The next try may be sent from the first of these times, and must be at the second.
    ready: float = math.inf
    due: float = math.inf
    backoff: float = SHORTEST_PAUSE
    # For a member: until when it may work.
    valid_until: float = 0.0

    def extend(self, sent: float, response: AcknowledgeResponse) -> None:
        """Both threads call this. If they race, the time that is kept is still a true one."""
        self.valid_until = max(self.valid_until, sent + response.valid_ms / 1000)


class Renewals:
    """Renews all of a client's leases, in batches. All but its constructor runs on the thread of its `loop`.

    A lease is renewed at one of two nodes after a third of its TTL. If that fails, or has no answer for a sixth,
    further tries go to the other, to the program's own connection, and to the first in turn. Behind a balancer, the
    program's may be the only one that has not reached a frozen node. Each try runs on for half the TTL, and any answer
    counts. So however long an outage lasts, a lease has about four tries under way at most, and no task of its own.

    First tries go by RenewMany, which has only one answer. That waits for the slowest shard, so the
    node gets only a tenth of the TTL. Further tries go by RenewPipeline, which answers each by itself.
    """

    def __init__(self, cluster: "Cluster", keeper: "Keeper") -> None:
        self.loop = asyncio.SelectorEventLoop()
        self._config = cluster.config
        self._keeper = keeper
        # The first begins at the client's own node. They change places when only the second has answered.
        one: Twin[ThreadedConnection] = Twin(cluster, self._dial, lambda: other.connection, first_step=0)
        other: Twin[ThreadedConnection] = Twin(cluster, self._dial, lambda: one.connection)
        self._first, self._second = one, other
        self._connections: set[ThreadedConnection] = set()
        self._tries: set[asyncio.Task[None]] = set()
        self._leases: set[Renewal] = set()
        self._wake_at = math.inf
        self._woken, self._stopped = asyncio.Event(), asyncio.Event()
        # When the program's loop is last known to have taken a turn, and whether it has been asked for another.
        self._turned, self._asked = -math.inf, False

    def run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._serve())
        for connection in list(self._connections):
            connection.close()

    async def _serve(self) -> None:
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(work) for work in (self._run(), self._first.keep(), self._second.keep())]
            await self._stopped.wait()
            for task in tasks:
                task.cancel()

    def stop(self) -> None:
        self._stopped.set()

    def _dial(self, addr: Address) -> ThreadedConnection:
        connection = ThreadedConnection(addr, self._config, self._connections.remove)
        self._connections.add(connection)
        return connection

    def add(self, lease: Renewal) -> None:
        self._leases.add(lease)
        self._schedule(lease, lease.renewed, lease.ttl / 3)

    def remove(self, lease: Renewal) -> None:
        self._leases.discard(lease)

    def note_turn(self, at: float) -> None:
        self._turned, self._asked = at, False
        self._woken.set()

    def _needs_turn(self, lease: Renewal) -> bool:
        return self._turned < lease.renewed + TURN_AFTER * lease.ttl

    def _schedule(self, lease: Renewal, start: float, seconds: float) -> None:
        lease.ready = start + READY_AFTER * seconds
        lease.due = start + seconds
        if lease.due < self._wake_at:
            self._wake_at = lease.due
            self._woken.set()

    async def _run(self) -> None:
        while True:
            # Further tries of one lease don't wait for the turn that another's first has asked for.
            leases = [lease for lease in self._leases if not (self._asked and self._needs_turn(lease))]
            self._wake_at = min((lease.due for lease in leases), default=math.inf)
            now = monotonic()
            if self._wake_at > now:
                await wait(self._woken, self._wake_at - now)
            elif any(lease.due <= now and self._needs_turn(lease) for lease in leases):
                self._asked = True
                self._keeper.ask_for_turn()
            else:
                self._send_ready()
                await asyncio.sleep(0)

    def _send_ready(self) -> None:
        ways = [*filter(None, (self._first.connection, self._second.connection)), None]
        now = monotonic()
        batches: defaultdict[tuple[ThreadedConnection | None, bool], list[Renewal]] = defaultdict(list)
        for lease in self._leases:
            if lease.ready > now or self._needs_turn(lease):
                continue
            unanswered = lease.sent > lease.renewed
            if unanswered and lease.way and lease.way is self._second.connection:
                self._second.doubt()
            lease.way = ways[(ways.index(lease.way) + 1) % len(ways) if unanswered and lease.way in ways else 0]
            lease.sent = now
            self._schedule(lease, now, lease.ttl / 6)
            if isinstance(lease.request, AcknowledgeRequest):
                self._start_try(lease.way, [lease], now, unanswered)
            else:
                batches[lease.way, unanswered].append(lease)
        for (node, again), leases in batches.items():
            for first in range(0, len(leases), MAX_BATCH):
                self._start_try(node, leases[first : first + MAX_BATCH], now, again)

    def _start_try(self, node: ThreadedConnection | None, batch: list[Renewal], sent: float, again: bool) -> None:
        task = asyncio.create_task(self._try(node, batch, sent, again))
        self._tries.add(task)
        task.add_done_callback(self._tries.remove)

    async def _try(self, node: ThreadedConnection | None, batch: list[Renewal], sent: float, again: bool) -> None:
        waiting = dict(enumerate(batch))
        why = TidelineError("UNAVAILABLE", "the node has ended the call")
        jitter = 0.5 + random.random()  # One for the batch, so that its leases stay together.
        try:
            async with contextlib.aclosing(self._call(node, batch, again)) as messages:
                async for message in messages:
                    for outcome in message.outcomes:
                        lease = waiting.pop(outcome.index)
                        if outcome.code:
                            self._fail(lease, sent, from_code(outcome.code, outcome.message), jitter)
                        else:
                            self._succeed(lease, sent, node)
        except TidelineError as error:
            why = error
        for lease in waiting.values():
            self._fail(lease, sent, why, jitter)

    def _succeed(self, lease: Renewal, sent: float, node: ThreadedConnection | None) -> None:
        if node and node is self._second.connection and sent > lease.renewed:
            self._first, self._second = self._second, self._first
        lease.renewed = max(lease.renewed, sent)
        lease.backoff = SHORTEST_PAUSE
        if sent == lease.sent or sent + lease.ttl / 3 > lease.due:  # A late answer brings no try forward.
            self._schedule(lease, sent, lease.ttl / 3)

    def _fail(self, lease: Renewal, sent: float, why: TidelineError, jitter: float) -> None:
        if why.code in _ENDINGS and isinstance(lease.request, LeaseRequest):  # A member may be between two calls.
            self.remove(lease)
            self._keeper.lose(lease, LeaseLostError(why.code, why.message))
        elif sent == lease.sent:  # An earlier try has had its successor.
            seconds = min(lease.backoff * jitter, lease.due - monotonic())
            self._schedule(lease, monotonic(), seconds)
            lease.backoff = min(2 * lease.backoff, LONGEST_PAUSE)

    async def _call(
        self, node: ThreadedConnection | None, batch: list[Renewal], again: bool
    ) -> AsyncGenerator[Outcomes]:
        # Answers that each take over half the TTL could not keep a lease.
        seconds = min(max(lease.ttl for lease in batch) / 2, LONGEST_TRY)
        if isinstance(batch[0].request, AcknowledgeRequest):
            if node:  # Any node passes it on to the member's.
                sent = monotonic()
                batch[0].extend(sent, await node.unary("Acknowledge", batch[0].request, seconds))
                yield Outcomes(outcomes=[Outcome()])
            return
        at_node = seconds if again and node else min(min(lease.ttl for lease in batch) / 10, LONGEST_TRY / 2)
        request = RenewManyRequest(
            leases=[cast(LeaseRequest, lease.request) for lease in batch], timeout_ms=int(at_node * 1000)
        )
        if not node:
            yield await self._keeper.renew_on_own_loop(request, seconds)
        elif not again:
            yield await node.unary("RenewMany", request, seconds)
        else:
            async with contextlib.aclosing(node.stream("RenewPipeline", request, seconds)) as messages:
                async for message in messages:
                    yield message
