import asyncio
import contextlib
import math
import random
from typing import TYPE_CHECKING

from ._connection import Connection
from ._errors import TidelineError
from ._twin import Twin
from .tideline_pb2 import StandbyRequest

if TYPE_CHECKING:
    from ._cluster import Cluster

# How long another node has to say whether it has fewer callers.
LOOK_PATIENCE = 1
# How long the writes that are under way get at a node that the client has left, if that is silent and if it is well.
SILENT_GRACE, CROWDED_GRACE = 0.4, 10


class Standby(Twin[Connection]):
    """The node that the client goes to next. It says when the client's own has fallen silent, long before the pulse."""

    def __init__(self, cluster: "Cluster") -> None:
        super().__init__(cluster, cluster.dial, lambda: cluster.node)
        self._keeping: asyncio.Task[None] | None = None
        # The task that has a call of Standby, and the two connections that it is about.
        self._listening: asyncio.Task[None] | None = None
        self._pair: tuple[Connection, Connection] | None = None
        self._looking: asyncio.Task[None] | None = None
        # The connection to a node that has fewer callers, while the client is on its way there.
        self._roomier: Connection | None = None

    def start(self) -> None:
        """A client that seldom calls has no standby, since it would seldom gain by the connection."""
        if not self._keeping and self._cluster.node and not self._cluster.halted:
            self._keeping = self._cluster.spawn(self.keep())

    def take(self) -> Connection | None:
        """Gives the client its next connection, if there is one."""
        self._checked(None)
        if roomier := self._roomier:
            self._roomier = None
            return roomier
        taken, self.connection = self.connection, None
        if taken and not self._is_good:
            taken.close()
            return None
        return taken

    def _checked(self, connection: Connection | None) -> None:
        own = self._cluster.node
        pair = (connection, own) if connection and own and own.name else None
        if pair != self._pair:
            if self._listening:
                self._listening.cancel()
            self._pair, self._listening = pair, self._cluster.spawn(self._listen(*pair)) if pair else None

    async def _listen(self, twin: Connection, own: Connection) -> None:
        try:
            request = StandbyRequest(node=own.name)
            async with contextlib.aclosing(twin.stream("Standby", request, math.inf)) as answers:
                while not (await anext(answers)).take_over:
                    pass
        except TidelineError as error:
            if error.code != "UNIMPLEMENTED" and self._pair == (twin, own):
                self._pair = None  # The next check calls again.
            return
        self._pair = None
        if own is self._cluster.node and twin is self.connection and self._cluster.is_settled:
            self._cluster.leave(f"{own.addr} is silent to other nodes", SILENT_GRACE)
            for tell in list(self._cluster.on_silence):
                tell(own.name)

    def look_around(self, own: Connection, callers: int) -> None:
        """Moves the client to some other node, if that has far fewer callers."""
        if not self._looking or self._looking.done():
            self._looking = self._cluster.spawn(self._look(own, callers))

    async def _look(self, own: Connection, callers: int) -> None:
        cluster = self._cluster
        cluster.names.refresh(own.addr)  # It may have a new node by now.
        other = cluster.dial(cluster.addr_after(random.randint(1, max(len(cluster.names.addresses) - 1, 1))))
        request = StandbyRequest(node=own.name, callers=callers)
        with contextlib.suppress(TidelineError):
            async with contextlib.aclosing(other.stream("Standby", request, LOOK_PATIENCE)) as answers:
                if (await anext(answers)).take_over and own is cluster.node:
                    self._roomier = other
                    cluster.leave(f"{own.addr} has over its share of callers", CROWDED_GRACE)
                    return
        other.close()
