import contextlib
import math
import os
import re
import threading
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import grpc

from ._errors import RefusedError, invalid
from ._numbers import number

HISTORY_HEADER = "tideline-history"

# The thread that renews leases hears of histories too.
_noting = threading.Lock()

_ADDR = re.compile(r"(?:(?:https?|grpc|tcp|tideline)://)?((?:[\w.-]+|\[[\w:.%]+\]):(\d+))/?", re.IGNORECASE | re.ASCII)


class Trust:
    """The authorities to trust. It follows a file when that is replaced, so that a new authority needs no restart."""

    def __init__(self, ca: str | os.PathLike[str] | bytes | None) -> None:
        self._ca = ca if ca is None or isinstance(ca, bytes) else Path(ca).absolute()
        self._last = self._load()

    def _load(self) -> grpc.ChannelCredentials:
        pem = self._ca.read_bytes() if isinstance(self._ca, Path) else self._ca
        if pem is not None and b"-----BEGIN CERTIFICATE-----" not in pem:
            raise invalid("the CA has no certificate in PEM")
        return grpc.ssl_channel_credentials(pem)

    def credentials(self) -> grpc.ChannelCredentials:
        with contextlib.suppress(OSError, RefusedError):  # While the file is being replaced, the last good one stands.
            self._last = self._load()
        return self._last


@dataclass(frozen=True)
class Config:
    addrs: list[str]
    tls: Trust | None
    # Sent with every call. It gains the names of the cluster and of its latest history once those are known.
    metadata: dict[str, str] = field(repr=False)
    timeout: float
    max_pending_bytes: int

    @property
    def history(self) -> str:
        """The latest that an answer has named. See ONE HISTORY in api/tideline.proto."""
        return self.metadata.get(HISTORY_HEADER, "")

    def note_history(self, header: Mapping[str, str]) -> str:
        """Returns the history that an answer's header names, or "". Later calls name the latest."""
        name = header.get(HISTORY_HEADER) or ""
        with _noting:
            if name > self.history:
                self.metadata[HISTORY_HEADER] = name
        return name

    def headers(self) -> tuple[tuple[str, str], ...]:
        return tuple(self.metadata.copy().items())


def _parse_addr(text: str) -> str:
    match = _ADDR.fullmatch(text)
    if not match or not 1 <= int(match[2]) <= 65535:
        raise invalid(f"address {text!r}: use HOST:PORT")
    return match[1]


def configure(
    addrs: str | Iterable[str] | None,
    ca: str | os.PathLike[str] | bytes | None,
    token: str | None,
    timeout: float,
    max_pending_bytes: int,
) -> Config:
    if addrs is None:
        addrs = os.environ.get("TIDELINE_ADDR", "").strip() or "127.0.0.1:7400"
        ca = ca or os.environ.get("TIDELINE_CA", "").strip() or None
        token = token or os.environ.get("TIDELINE_TOKEN")
    given = (addrs if isinstance(addrs, str) else ",".join(addrs)).replace(",", " ").split()
    if not given:
        raise invalid("there is no address: use HOST:PORT")

    token = (token or "").strip()
    if re.search("[^!-~]", token):
        raise invalid("the token has a space, or a character that is not ASCII")
    secure = ca is not None or token or any(addr.lower().startswith("https:") for addr in given)

    # A call that was repeated for much longer could outlast its idempotency key, and take effect twice.
    number("timeout", timeout, 0.001, 60)
    number("max_pending_bytes", max_pending_bytes, 0, math.inf, "bytes")
    tls = Trust(ca) if secure else None
    metadata = {"authorization": f"Bearer {token}"} if token else {}
    return Config(list({_parse_addr(addr) for addr in given}), tls, metadata, timeout, max_pending_bytes)
