import asyncio
import contextlib
import hashlib
import uuid
from collections.abc import Callable, Mapping
from copy import deepcopy
from time import monotonic
from typing import Self

from . import tideline_pb2 as api
from ._cluster import Cluster
from ._errors import ConflictError, LeaseLostError, TidelineError, UnknownOutcomeError, last_answer
from ._renewals import Renewal

MAX_NAME_BYTES = 255


async def register(cluster: Cluster, registration: api.Registration, if_absent: bool = False) -> "Lease":
    deadline = cluster.deadline()
    # The request names the incarnation that it replaces, so it can't end a later one if it arrives late.
    request = api.RegisterRequest(registration=registration, if_absent=if_absent, replaces=None if if_absent else 0)
    while True:
        sent, request.idempotency_key = monotonic(), str(uuid.uuid4())
        try:
            response = await cluster.call("Register", request, api.RegisterResponse, "repeat", deadline)
        except TidelineError as error:
            answer = last_answer(error)
            if not isinstance(answer, ConflictError):
                raise
            if if_absent:
                raise answer from None  # A conflict speaks for every try with the key.
            request.replaces = answer.found.incarnation if answer.found else 0
            if answer.found and answer.found.seen:
                request.seen = answer.found.seen  # Nor can it then undo a later update.
        else:
            registration.incarnation = registration.revision = response.incarnation
            return Lease(cluster, registration, response.write, sent)


class Lease:
    """A registration that renews itself, through any failover, until it ends. Leaving `async with` deregisters it."""

    def __init__(self, cluster: Cluster, registration: api.Registration, write: api.WriteResponse, sent: float) -> None:
        self.incarnation = registration.incarnation
        """Rises with every registration of this name."""
        self.write = write
        """Where the registration is in the log. A watch of the service can go on from its cursor."""
        self.error: LeaseLostError | None = None
        """Why the lease has ended for good, if it has. To come back, register again."""
        self._cluster = cluster
        # As it was last acknowledged, and as it was last sent in an update that may have been stored.
        self._registration = self._asked = registration
        self._name = api.LeaseRequest(
            service=registration.service, instance=registration.instance, incarnation=self.incarnation
        )
        self._updating = asyncio.Lock()
        self._ended = asyncio.Event()
        self._on_end: Callable[[], None] = lambda: None
        self._renewal = Renewal(self._name, registration.ttl_ms / 1000, sent, self._end)
        cluster.keeper.add(self._renewal)

    @property
    def fence(self) -> api.FencingToken:
        """The incarnation as a fencing token, for appends and values."""
        lock = f"{self._name.service}/{self._name.instance}"
        if len(lock.encode()) > MAX_NAME_BYTES:
            lock = hashlib.sha256(lock.encode()).hexdigest()
        return api.FencingToken(lock=lock, token=self.incarnation)

    @property
    def remaining(self) -> float:
        """For how many more seconds the lease is sure to be held. It is right even just after a pause.

        At 0 it is at risk, and a holder that must be the only one should stop. Renewing goes on, so it may rise again.
        """
        return 0 if self.error else max(self._renewal.renewed + self._renewal.ttl - monotonic(), 0)

    async def ended(self) -> LeaseLostError:
        """Waits until the lease has ended, and returns why."""
        await self._ended.wait()
        assert self.error
        return self.error

    def _end(self, why: LeaseLostError | None) -> None:
        self.error = self.error or why or LeaseLostError("CANCELLED", "the holder has ended the lease")
        self._cluster.keeper.remove(self._renewal)
        self._ended.set()
        self._on_end()

    async def update(
        self, *, endpoint: str | None = None, meta: Mapping[str, str] | None = None, draining: bool | None = None
    ) -> None:
        """Changes what the registry says about the instance. What is left out stays as it is. It is safe to repeat."""
        meta = None if meta is None else dict(meta)
        async with self._updating:
            base, deadline = self._registration, self._cluster.deadline()
            while True:
                new = deepcopy(self._registration)
                new.revision = base.revision
                new.endpoint = base.endpoint if endpoint is None else endpoint
                new.draining = base.draining if draining is None else draining
                new.meta.clear()
                new.meta.update(base.meta if meta is None else meta)
                try:
                    return await self._store(new, deadline)
                except ConflictError as error:
                    if not error.found:
                        raise
                    base = await self._stored(error.found, deadline)

    async def _store(self, new: api.Registration, deadline: float) -> None:
        """A conflict after a try whose answer was lost leaves the outcome unknown: an equal state may be another's."""
        request = api.UpdateRequest(registration=new)
        try:
            new.revision = (await self._cluster.call("Update", request, api.WriteResponse, "repeat", deadline)).revision
        except (UnknownOutcomeError, asyncio.CancelledError):
            self._asked = new
            raise
        self._registration = self._asked = new
        self._name.revision = new.revision  # The lease then ends if a recovery undoes the update.

    async def _stored(self, found: api.Conflict, deadline: float) -> api.Registration:
        """Returns what an update must build on after a conflict."""
        stored = found.registration if found.HasField("registration") else await self._look_up(deadline)
        if not stored:
            stored = deepcopy(self._asked)
            stored.revision = found.revision
        if stored.drained:  # An operator's drain hides what the holder has said.
            stored.draining = self._asked.draining
        return stored

    async def _look_up(self, deadline: float) -> api.Registration | None:
        """Fetches a registration that is too large for a conflict, if it is live and the token may read it."""
        request = api.DiscoverRequest(service=self._name.service, include_unheard=True)
        try:
            pages = await self._cluster.repeat(
                lambda node, seconds: node.pages("DiscoverPages", request, seconds), deadline=deadline
            )
        except TidelineError as error:
            if error.code != "PERMISSION_DENIED":
                raise
            return None
        return next((one for page in pages for one in page.instances if one.instance == self._name.instance), None)

    def abandon(self) -> None:
        """Stops renewing, and leaves the instance to expire."""
        self._end(None)

    async def deregister(self) -> None:
        """Ends the lease and removes the instance, unless it is gone. If this fails, it still goes after its TTL."""
        self.abandon()
        try:
            await self._cluster.call("Deregister", self._name, api.WriteResponse, "repeat")
        except TidelineError as error:
            if last_answer(error).code not in ("NOT_FOUND", "ALREADY_EXISTS"):
                raise

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        # A cancellation may be on its way to work that must stop before a lock passes on, so nothing may hold it up.
        task = asyncio.current_task()
        urgent = kind is asyncio.CancelledError or (task and task.cancelling()) or not self.remaining
        self.abandon()
        leaving = self._cluster.farewell(self._leave())
        if not urgent:
            await asyncio.shield(leaving)

    async def _leave(self) -> None:
        with contextlib.suppress(TidelineError):
            await self.deregister()
