"""Makes any call that has one answer, and has a write say what it replaces. See REVISIONS in api/tideline.proto."""

import hashlib
from copy import deepcopy
from typing import Any

from . import tideline_pb2 as api
from ._cluster import Cluster
from ._connection import READS
from ._errors import ConflictError, TidelineError, UnknownOutcomeError, unknown

# A write that has any of these is the caller's own business.
_CONDITIONS = {"seen", "revision", "incarnation", "replaces", "if_absent", "if_last", "only_forwards", "force"}
# By method, the field of a conflict that the request's next try must name.
_NAMED = {
    "DeleteStream": "seen",
    "Register": "seen",
    "DrainInstance": "seen",
    "EvictInstance": "incarnation",
    "SaveCursor": "seen",
    "Put": "seen",
    "Delete": "seen",
    "SetTimer": "seen",
    "CancelTimer": "seen",
    "RemoveFence": "seen",
    "UpdateGroup": "seen",
    "ResetGroup": "seen",
    "DeleteGroup": "seen",
    "RetryParked": "seen",
    "DiscardParked": "seen",
    "SetNamespace": "revision",
}


async def call(cluster: Cluster, method: str, request: Any, deadline: float) -> Any:
    if READS.match(method):
        return await cluster.call(method, request, object, None, deadline)
    if method not in _NAMED or any(field.name in _CONDITIONS for field, _ in request.ListFields()):
        return await cluster.call(method, request, object, "fail", deadline)
    request = deepcopy(request)
    if method == "SaveCursor" and request.cursor:
        request.only_forwards = True
        return await cluster.call(method, request, object, "fail", deadline)
    if isinstance(request, api.ParkedRequest) and not request.stream:
        return await _for_each_stream(cluster, method, request, deadline)
    return await _replace(cluster, method, request, deadline)


async def _replace(cluster: Cluster, method: str, request: Any, deadline: float) -> Any:
    """Repeats a write with what each conflict has found. No try can undo a write that is made after this has ended."""
    field = _NAMED[method]
    while True:
        try:
            return await cluster.call(method, request, object, "fail", deadline)
        except ConflictError as error:
            if not error.found or error.found.fencing_token:
                raise
            found = getattr(error.found, field)
            if request.HasField(field) and getattr(request, field) == found:
                raise
            setattr(request, field, found)
        if getattr(request, "idempotency_key", ""):
            # A key keeps its refusal. The next follows from it, so the caller's own repeat comes to the same keys.
            request.idempotency_key = hashlib.sha256(request.idempotency_key.encode()).hexdigest()


async def _for_each_stream(cluster: Cluster, method: str, request: api.ParkedRequest, deadline: float) -> Any:
    """Retries or discards parked events one stream at a time, since what a call has seen is good for only one."""
    parked = await cluster.call("Parked", request, api.ParkedResponse, None, deadline)
    picked = api.ParkedResponse()
    for stream in dict.fromkeys(event.stream for event in parked.events):
        one = deepcopy(request)
        one.stream = stream
        try:
            picked.MergeFrom(await _replace(cluster, method, one, deadline))
        except TidelineError as error:
            if picked.events and not isinstance(error, UnknownOutcomeError):
                raise unknown(error) from error
            raise
    return picked
