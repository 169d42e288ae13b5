import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from time import monotonic
from typing import TYPE_CHECKING

from ._connection import Connection

if TYPE_CHECKING:
    from ._cluster import Cluster

# How long an unused detour is kept. Watches that fail one after another would otherwise each dial and close one.
LINGER = 2


@dataclass
class Detour:
    node: Connection
    # When it was dialled, or last had an answer for any watch.
    heard: float
    left: float = 0.0
    watches: int = 0
    # Set if it has been closed for its silence.
    is_silent: bool = False

    def doubt(self, silence: float) -> None:
        """Follows a watch's silence. If no other has heard anything either, the connection itself may be dead."""
        if monotonic() - self.heard >= silence:
            self.is_silent = True
            self.node.close(f"{self.node.addr} is silent")


class Detours:
    """Connections to other nodes, for watches that hear nothing at the client's own. All watches share one to each."""

    def __init__(self, cluster: "Cluster") -> None:
        self._cluster = cluster
        # By how many steps the address was after the client's.
        self._detours: dict[int, Detour] = {}

    @contextlib.contextmanager
    def take(self, silences: int) -> Iterator[Detour]:
        cluster = self._cluster
        steps = silences % max(len(cluster.names.addresses), 3)  # One address may stand for several nodes.
        detour = self._detours.get(steps)
        if not (detour and detour.node.is_open):
            detour = self._detours[steps] = Detour(cluster.dial(cluster.addr_after(steps)), monotonic())
        detour.watches += 1
        try:
            yield detour
        finally:
            detour.watches -= 1
            detour.left = monotonic()

    def sweep(self) -> None:
        for steps, detour in list(self._detours.items()):
            if not detour.watches and monotonic() - detour.left >= LINGER:
                del self._detours[steps]
                detour.node.close()
