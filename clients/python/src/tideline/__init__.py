"""The asyncio client of Tideline, an event log and a service registry. Start with `Tideline`.

Answers are the messages of api/tideline.proto, which are all in `api`.
"""

from . import tideline_pb2 as api
from ._client import Tideline
from ._errors import (
    ConflictError,
    GapError,
    LeaseLostError,
    RefusedError,
    RetryAfter,
    TidelineError,
    UnknownOutcomeError,
)
from ._group import draining
from ._lease import Lease
from ._lock import Lock
from ._staleness import WatchedList
from ._tracing import Tracing
from ._watch import offered
from .tideline_pb2 import Event

__all__ = [
    "ConflictError",
    "Event",
    "GapError",
    "Lease",
    "LeaseLostError",
    "Lock",
    "RefusedError",
    "RetryAfter",
    "Tideline",
    "TidelineError",
    "Tracing",
    "UnknownOutcomeError",
    "WatchedList",
    "api",
    "draining",
    "offered",
]
