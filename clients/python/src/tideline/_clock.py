import math
import time
from time import monotonic

# How many milliseconds a node's clock may gain on this process's in a second.
DRIFT = 1


class NodeClock:
    """Tells a node's time of day from one connection's pulses. Make it before dialling. Moments are `monotonic`."""

    def __init__(self) -> None:
        self._dialled = self._heard = monotonic()
        self._own_origin = time.time() - self._dialled
        # The node's time of day when the monotonic clock showed 0, or earlier by at most _error_ms.
        self._origin_ms = -math.inf
        self._error_ms = math.inf

    def hear(self, unix_ms: int) -> None:
        self._heard = monotonic()
        self._origin_ms = max(self._origin_ms, unix_ms - self._heard * 1000)  # The quickest pulse says it best.
        # None can have been sent before the dial, and its time is rounded down.
        self._error_ms = min(self._error_ms, (self._heard - self._dialled) * 1000 + 1)

    def earliest(self, moment: float) -> int:
        return int(self._origin_ms + moment * 1000)

    def latest(self, moment: float) -> int:
        asleep = max(time.time() - monotonic() - self._own_origin, 0)  # The monotonic clock stops with its machine.
        drift_ms = abs(moment - self._heard) * DRIFT
        return math.ceil(self._origin_ms + (moment + asleep) * 1000 + self._error_ms + drift_ms)
