import asyncio
import contextlib
import ipaddress
import math
import random
import socket
import threading
from collections.abc import Iterable
from dataclasses import dataclass
from time import monotonic

from ._errors import TidelineError
from ._waiting import wait

# The pause between a name's look-ups. A failed one may have been a query for each search domain.
AFTER_ANSWER, AFTER_FAILURE = 1, 2


@dataclass(frozen=True)
class Address:
    """One of the IP addresses that a HOST:PORT stands for."""

    # As the user gave it. TLS checks its host.
    given: str
    ip: str

    @property
    def target(self) -> str:
        port = self.given.rpartition(":")[2]
        return f"[{self.ip}]:{port}" if ":" in self.ip else f"{self.ip}:{port}"

    def __str__(self) -> str:
        return self.given if self.given == self.target else f"{self.given} at {self.ip}"


@dataclass
class _Name:
    host: str
    # When the next look-up may begin. It is infinite during one.
    next_at: float = 0
    has_addresses: bool = False
    # Why the last look-up failed, if it did.
    failure: str = ""


class Names:
    """Keeps the last good addresses of each name. No dial waits for a look-up, and none cancels one.

    The thread that renews leases uses it too, so `addresses` is replaced and never changed.
    """

    def __init__(self, addrs: list[str]) -> None:
        # Each client has an order of its own, so those that leave a node spread over all the others.
        self.addresses: list[Address] = []
        self._names: dict[str, _Name] = {}
        self._given = set(addrs)
        # The members' own addresses, but for those that were given.
        self._learnt: set[str] = set()
        self._lock = threading.Lock()
        self._loop = asyncio.get_running_loop()
        self._answered = asyncio.Event()
        for given in addrs:
            self._add(given)

    def _add(self, given: str) -> None:
        host = given.rpartition(":")[0].strip("[]")
        if _is_ip(host):
            self._set(given, {Address(given, host)})
        else:
            self._names[given] = _Name(host)

    def _set(self, given: str, found: set[Address]) -> None:
        addresses = [one for one in self.addresses if one.given != given or one in found]
        for new in found.difference(addresses):
            addresses.insert(random.randint(0, len(addresses)), new)
        self.addresses = addresses

    def learn(self, members: Iterable[str]) -> None:
        """Adds the members' addresses to those that were given, and drops those of former members."""
        with self._lock:
            known = self._given | {one.target for one in self.addresses if one.given in self._given}
            learnt = set(members) - known
            for former in self._learnt - learnt:
                self._names.pop(former, None)
                self._set(former, set())
            for new in learnt - self._learnt:
                self._add(new)
            self._learnt = learnt
        self.refresh()

    def after(self, address: Address | None, steps: int) -> Address:
        """The address that is so many steps after one. There must be some."""
        addresses = self.addresses
        index = addresses.index(address) if address in addresses else 0
        return addresses[(index + steps) % len(addresses)]

    def refresh(self, failed: Address | None = None) -> None:
        """Looks up the name of an address that has failed, and the names that have none, unless that is too soon."""
        with self._lock:
            for given, name in self._names.items():
                wanted = not name.has_addresses or (failed and failed.given == given)
                if wanted and monotonic() >= name.next_at:
                    name.next_at = math.inf
                    # The loop's own threads may all be busy, and asyncio.run would wait for them at its end.
                    threading.Thread(target=self._look_up, args=(given, name), daemon=True).start()

    async def await_answer(self, seconds: float) -> None:
        await wait(self._answered, seconds)

    def _look_up(self, given: str, name: _Name) -> None:
        found: set[Address] = set()
        failure = ""
        try:
            answers = socket.getaddrinfo(name.host, None, type=socket.SOCK_STREAM)
            found = {Address(given, str(answer[4][0])) for answer in answers}
        except (OSError, UnicodeError) as error:
            failure = str(error)
        with self._lock:
            name.failure = failure
            name.next_at = monotonic() + (AFTER_FAILURE if failure else AFTER_ANSWER)
            if found and self._names.get(given) is name:
                name.has_addresses = True
                self._set(given, found)
        with contextlib.suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(self._answered.set)

    def explain(self, why: TidelineError | None) -> TidelineError:
        """Adds the first trouble with a look-up, if there is any, to why no node serves the client."""
        causes = [why.message] if why else []
        for name in (name for given, name in self._names.items() if given in self._given):
            if name.failure:
                causes.append(f"the look-up of {name.host} has failed: {name.failure}")
                break
            if not name.has_addresses:
                causes.append(f"the look-up of {name.host} has had no answer")
                break
        return TidelineError(why.code if why else "UNAVAILABLE", "; ".join(causes))


def _is_ip(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
