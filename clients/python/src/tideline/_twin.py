import asyncio
import contextlib
import itertools
from typing import TYPE_CHECKING

from ._connection import Connection
from ._errors import TidelineError
from ._waiting import pause, wait
from .tideline_pb2 import RenewManyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster

# How often a twin that seems well is asked whether it is.
CHECK_EVERY = 2
# The pause after a dial, which doubles while no twin lasts. The address may have only one node behind it.
SHORTEST_REST, LONGEST_REST = 0.02, 10
# How long a node has to answer. That grows by the first with each such dial, since the link may be slow.
SHORTEST_PATIENCE, LONGEST_PATIENCE = 1, 10


class Twin:
    """A standing connection to another node than the client's, so that no renewal has to wait for a dial.

    Behind a balancer, a dial may reach a frozen node again and again until the balancer notices.
    """

    def __init__(self, cluster: "Cluster") -> None:
        self.connection: Connection | None = None
        self._cluster = cluster
        self._doubted = False
        self._woken = asyncio.Event()
        self._turns = itertools.count()

    def doubt(self) -> None:
        """Asks for another, since a node that answers may still be unable to reach a lease's shard."""
        self._doubted = True
        self._woken.set()

    async def keep(self) -> None:
        rest, patience = SHORTEST_REST, SHORTEST_PATIENCE
        while not self._cluster.closed:
            twin = self.connection
            answers = twin is not None and await self._answers(twin, patience)
            if twin and answers and self._is_apart(twin) and not self._doubted:
                await wait(self._woken, CHECK_EVERY)
                if not self._doubted:
                    rest, patience = SHORTEST_REST, SHORTEST_PATIENCE
            elif not self._cluster.closed:
                await self._replace(patience, any_will_do=not answers)
                await pause(rest)
                rest = min(2 * rest, LONGEST_REST)
                patience = min(patience + SHORTEST_PATIENCE, LONGEST_PATIENCE)

    async def _replace(self, patience: float, any_will_do: bool) -> None:
        """Dials the next address. The old twin stays unless the new one is better."""
        cluster = self._cluster
        # It goes backwards, so that the client's next move is not to the twin's node.
        # The client's own address comes last. It may be a balancer's, and the only one that works.
        steps = -1 - next(self._turns) % len(cluster.names.addresses)
        new = cluster.dial(cluster.addr_after(steps))
        answers = await self._answers(new, patience)
        if not (answers and self._is_apart(new)):
            cluster.names.refresh(new.addr)
        if not (answers and (any_will_do or self._is_apart(new))):
            new.close()
            return
        if self.connection:
            self.connection.close_when_idle()  # Its slow renewals still count.
        self.connection = new
        self._doubted = False

    async def _answers(self, node: Connection, seconds: float) -> bool:
        """Sends an empty batch, whose answer names the node. gRPC may have connected anew since the last."""
        try:
            async with contextlib.aclosing(node.stream("RenewPipeline", RenewManyRequest(), seconds)) as messages:
                first = await anext(messages)
        except TidelineError:
            return False
        node.name = first.node
        return not first.cut_off

    def _is_apart(self, node: Connection) -> bool:
        """Whether a connection has reached another node than the client's, as far as can be told."""
        own = self._cluster.node
        if own and own.name and node.name:
            return own.name != node.name
        return not own or own.addr != node.addr or len(self._cluster.names.addresses) == 1
