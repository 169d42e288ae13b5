import asyncio
import contextlib
import hashlib
import itertools
import uuid
from collections.abc import Mapping
from copy import deepcopy
from time import monotonic
from typing import Self

from . import tideline_pb2 as api
from ._cluster import SPARE_LIFE, Cluster
from ._errors import ConflictError, LeaseLostError, TidelineError, last_answer
from ._waiting import pause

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


def _description(registration: api.Registration) -> object:
    return registration.endpoint, dict(registration.meta), registration.draining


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
        self._registration = registration
        self._name = api.LeaseRequest(
            service=registration.service, instance=registration.instance, incarnation=self.incarnation
        )
        self._ttl = registration.ttl_ms / 1000
        # When the last acknowledged renewal, or the registration, was sent.
        self._renewed = sent
        self._updating = asyncio.Lock()
        self._keeper = cluster.spawn(self._keep())
        self._keeper.add_done_callback(lambda _: self.abandon())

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
        return 0 if self.error else max(self._renewed + self._ttl - monotonic(), 0)

    async def ended(self) -> LeaseLostError:
        """Waits until the lease has ended, and returns why."""
        await asyncio.wait([self._keeper])
        assert self.error
        return self.error

    async def _keep(self) -> None:
        while not self._cluster.closed:
            await asyncio.sleep(self._renewed + self._ttl / 3 - monotonic())
            for tries in itertools.count():
                try:
                    await self._renew(tries)
                    break
                except TidelineError as error:
                    if error.code in ("NOT_FOUND", "ALREADY_EXISTS", "UNAUTHENTICATED", "PERMISSION_DENIED"):
                        self.error = LeaseLostError(error.code, error.message)
                        return
                await pause()

    async def _renew(self, tries: int) -> None:
        """Each try after the first goes to another node, however well the client's own looks."""
        cluster, sent = self._cluster, monotonic()
        laps = tries // len(cluster.config.addrs)
        deadline = sent + min(self._ttl / 6 * min(1 + laps / 2, 3), SPARE_LIFE)
        node = cluster.spare(cluster.addr_after(tries)) if tries else await cluster.current(deadline)
        await node.unary("Renew", self._name, deadline - monotonic())
        self._renewed = sent

    async def update(
        self, *, endpoint: str | None = None, meta: Mapping[str, str] | None = None, draining: bool | None = None
    ) -> None:
        """Changes what the registry says about the instance. What is left out stays as it is."""
        async with self._updating:
            new, deadline = deepcopy(self._registration), self._cluster.deadline()
            new.endpoint = new.endpoint if endpoint is None else endpoint
            new.draining = new.draining if draining is None else draining
            if meta is not None:
                new.meta.clear()
                new.meta.update(meta)
            while not await self._try_update(new, deadline):
                pass
            self._registration = new

    async def _try_update(self, new: api.Registration, deadline: float) -> bool:
        """Gives `new` the present revision, and reports whether the registry now agrees with it."""
        try:
            request = api.UpdateRequest(registration=new)
            new.revision = (await self._cluster.call("Update", request, api.WriteResponse, "repeat", deadline)).revision
        except TidelineError as error:
            # The conflict is with an update whose answer was lost: this one, or an earlier one.
            answer = last_answer(error)
            if not (isinstance(answer, ConflictError) and (found := answer.found)):
                raise
            new.revision = found.revision
            return found.HasField("registration") and _description(found.registration) == _description(new)
        return True

    def abandon(self) -> None:
        """Stops renewing, and leaves the instance to expire."""
        self.error = self.error or LeaseLostError("CANCELLED", "the holder has ended the lease")
        self._keeper.cancel()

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

    async def __aexit__(self, *_: object) -> None:
        with contextlib.suppress(TidelineError):
            await self.deregister()
