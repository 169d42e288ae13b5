from copy import deepcopy

from . import tideline_pb2 as api
from ._cluster import Cluster
from ._errors import ConflictError, RefusedError


async def get(cluster: Cluster, key: str, deadline: float = 0) -> api.Value | None:
    try:
        return await cluster.call("Get", api.GetRequest(key=key), api.Value, deadline=deadline)
    except RefusedError as error:
        if error.code != "NOT_FOUND":
            raise
        return None


async def store(
    cluster: Cluster, key: str, value: bytes | None, if_revision: int | None, fence: api.FencingToken | None
) -> int:
    """Gives a key a value, or deletes it, and returns its new revision.

    Every try names the revision that it replaces. So of several tries one at most takes effect, and a late one can't
    undo a later write. Revision 0 comes round again, so a try with that also says what it has seen.
    A conflict after a try whose answer was lost leaves the outcome unknown: an equal value may be another's.
    """
    deadline, fence = cluster.deadline(), deepcopy(fence)
    revision: int | None = await _guess_revision(cluster, key, deadline) if if_revision is None else if_revision
    latest = 0
    while True:
        seen = None if revision else latest
        try:
            if value is None:
                deletion = api.DeleteRequest(key=key, revision=revision, fence=fence, seen=seen)
                return (await cluster.call("Delete", deletion, api.WriteResponse, "repeat", deadline)).revision
            put = api.PutRequest(key=key, value=value, revision=revision, fence=fence, seen=seen)
            write = await cluster.call("Put", put, api.WriteResponse, "repeat" if revision else "fail", deadline)
            return write.revision
        except ConflictError as error:
            found = error.found
            if not found or found.fencing_token:
                raise
            if if_revision is not None and (if_revision or found.revision):
                raise
            revision, latest = found.revision, found.seen
        except RefusedError as error:
            if error.code != "DATA_LOSS" or if_revision is not None or revision is None:
                raise
            revision = None  # A loss has left it in doubt, so what the try has seen must do.


async def _guess_revision(cluster: Cluster, key: str, deadline: float) -> int:
    try:
        present = await get(cluster, key, deadline)
    except RefusedError as error:
        if error.code not in ("PERMISSION_DENIED", "DATA_LOSS"):
            raise
        return 0  # A token that may not read learns the revision from a conflict.
    return present.revision if present else 0
