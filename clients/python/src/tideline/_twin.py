import asyncio
import contextlib
from collections.abc import Callable
from time import monotonic
from typing import TYPE_CHECKING, Generic, TypeVar

from ._connection import Connection
from ._errors import TidelineError
from ._names import Address
from ._threaded import ThreadedConnection
from ._waiting import jittered, wait
from .tideline_pb2 import RenewManyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster

# How often a twin that seems well is asked whether it is.
CHECK_EVERY = 2
# The pause after a dial, which doubles while no twin lasts. The address may have only one node behind it.
SHORTEST_REST, LONGEST_REST = 0.02, 10
# How long a node has to answer. That grows by the first with each such dial, since the link may be slow.
SHORTEST_PATIENCE, LONGEST_PATIENCE = 1, 10

Way = TypeVar("Way", Connection, ThreadedConnection)


class Twin(Generic[Way]):
    """A standing connection to another node than that of `other`, so that no work has to wait for a dial.

    Behind a balancer, a dial may reach a frozen node again and again until the balancer notices.
    """

    def __init__(
        self, cluster: "Cluster", dial: Callable[[Address], Way], other: Callable[[], Way | None], first_step: int = 1
    ) -> None:
        self.connection: Way | None = None
        self._cluster = cluster
        self._dial: Callable[[Address], Way] = dial
        self._other: Callable[[], Way | None] = other
        # Whether it has answered its last check, from another node.
        self._is_good = False
        self._doubted = self._moved = False
        self._woken = asyncio.Event()
        # How far the next address to dial is after the client's. That itself comes last, and may be a balancer's.
        self._steps = first_step

    def doubt(self) -> None:
        """Asks for another, since a node that answers may still be unable to reach a lease's shard."""
        self._doubted = True
        self._woken.set()

    def review(self) -> None:
        """Follows a move of the client."""
        self._moved, self._steps = True, 1
        self._woken.set()

    def _checked(self, connection: Way | None) -> None:
        """Is told of a connection that has been found good, or of None before that is given up."""

    async def keep(self) -> None:
        rest, patience = SHORTEST_REST, SHORTEST_PATIENCE
        while not self._cluster.closed:
            self._moved, twin = False, self.connection
            answers = twin is not None and await self._answers(twin, patience)
            if twin is not self.connection:
                continue
            self._is_good = twin is not None and answers and self._is_apart(twin)
            if self._is_good and not self._doubted:
                self._checked(twin)
                if not self._moved:
                    await wait(self._woken, CHECK_EVERY)
                if not self._doubted:
                    rest, patience = SHORTEST_REST, SHORTEST_PATIENCE
            elif not self._cluster.closed:
                await self._replace(patience, any_will_do=not answers)
                rested = monotonic() + jittered(rest)
                while not self._moved and monotonic() < rested:
                    await wait(self._woken, rested - monotonic())
                rest = min(2 * rest, LONGEST_REST)
                patience = min(patience + SHORTEST_PATIENCE, LONGEST_PATIENCE)

    async def _replace(self, patience: float, any_will_do: bool) -> None:
        """Dials the next address. The old twin stays unless the new one is better."""
        cluster = self._cluster
        new = self._dial(cluster.addr_after(self._steps))
        self._steps += 1
        answers = await self._answers(new, patience)
        if not (answers and self._is_apart(new)):
            cluster.names.refresh(new.addr)
        if not (answers and (any_will_do or self._is_apart(new))):
            new.close()
            return
        if self.connection:
            self._checked(None)
            self.connection.close_when_idle()  # Its slow renewals still count.
        self.connection, self._is_good = new, self._is_apart(new)
        self._doubted = False

    async def _answers(self, node: Way, seconds: float) -> bool:
        """Sends an empty batch, whose answer names the node. gRPC may have connected anew since the last."""
        try:
            async with contextlib.aclosing(node.stream("RenewPipeline", RenewManyRequest(), seconds)) as messages:
                first = await anext(messages, None)
        except TidelineError:
            return False
        if first is None:
            return False
        node.name = first.node
        return not first.cut_off

    def _is_apart(self, node: Way) -> bool:
        """Whether a connection has reached another node than the other, as far as can be told."""
        other = self._other()
        if other and other.name and node.name:
            return other.name != node.name
        return not other or other.addr != node.addr or len(self._cluster.names.addresses) == 1
