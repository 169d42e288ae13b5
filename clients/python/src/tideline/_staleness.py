import math
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TypeVar

T = TypeVar("T")


@dataclass
class Freshness:
    """A list reflects every change that was acknowledged before `as_of`, on the monotonic clock."""

    as_of: float = -math.inf


class WatchedList(list[T]):
    """A list that a watch has yielded."""

    def __init__(self, items: Iterable[T] = (), freshness: Freshness | None = None) -> None:
        super().__init__(items)
        self._freshness = freshness or Freshness()

    @property
    def staleness(self) -> float:
        """How many seconds old it may be just now. It is kept low while you wait for the watch's next list."""
        return max(time.monotonic() - self._freshness.as_of, 0)
