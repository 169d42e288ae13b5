"""How long a cancelled call may take to tidy up.

Its cancellation may be on the way to other tasks, as in a TaskGroup, which must stop before a lease passes on.
Any task may await any other, of any client, so every such lease in the process counts.
"""

import asyncio
import math
from time import monotonic

from ._exclusive import under_way

# How long a contender or a member that gives up waits to have left, since its program may be about to exit.
LEAVING_WAIT = 0.5


async def allow(tidying: asyncio.Task[None], seconds: float = math.inf) -> None:
    """Waits up to so long for a task, but not once exclusive work must stop. The task goes on regardless."""
    deadline = monotonic() + seconds
    while not tidying.done():
        left = min([deadline - monotonic(), *(work.remaining() for work in under_way.copy())])
        if left <= 0:
            return
        await asyncio.wait([tidying], timeout=left if left < math.inf else None)
