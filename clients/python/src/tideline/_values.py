from . import tideline_pb2 as api
from ._cluster import Cluster
from ._errors import ConflictError, RefusedError, TidelineError, last_answer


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
    undo a later write. Only revision 0 comes round again, so a try that may have created the key is not repeated.
    """
    deadline = cluster.deadline()
    revision = await _guess_revision(cluster, key, deadline) if if_revision is None else if_revision
    while True:
        try:
            if value is None:
                deletion = api.DeleteRequest(key=key, revision=revision, fence=fence)
                return (await cluster.call("Delete", deletion, api.WriteResponse, "repeat", deadline)).revision
            put = api.PutRequest(key=key, value=value, revision=revision, fence=fence)
            write = await cluster.call("Put", put, api.WriteResponse, "repeat" if revision else "fail", deadline)
            return write.revision
        except TidelineError as error:
            answer = last_answer(error)
            found = answer.found if isinstance(answer, ConflictError) else None
            if if_revision is not None or not found or found.fencing_token:
                raise
            if answer is not error:
                return await _confirm(cluster, key, value, deadline, error)
            revision = found.revision


async def _guess_revision(cluster: Cluster, key: str, deadline: float) -> int:
    try:
        present = await get(cluster, key, deadline)
    except RefusedError as error:
        if error.code != "PERMISSION_DENIED":
            raise
        return 0  # A token that may not read learns the revision from a conflict.
    return present.revision if present else 0


async def _confirm(cluster: Cluster, key: str, value: bytes | None, deadline: float, doubt: TidelineError) -> int:
    """Follows a conflict that may be with a try whose answer was lost. If the key is as wanted, it is all the same."""
    try:
        present = await get(cluster, key, deadline)
    except RefusedError:
        raise doubt from None
    if (present.value if present else None) != value:
        raise doubt
    return present.revision if present else 0
