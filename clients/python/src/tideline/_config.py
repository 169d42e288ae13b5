import os
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import grpc

from ._errors import invalid

_ADDR = re.compile(r"(?:(?:https?|grpc|tcp|tideline)://)?((?:[\w.-]+|\[[\w:.%]+\]):(\d+))/?", re.IGNORECASE | re.ASCII)


@dataclass(frozen=True)
class Config:
    addrs: list[str]
    tls: grpc.ChannelCredentials | None
    token: str = field(repr=False)
    timeout: float
    max_pending_bytes: int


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

    pem = ca if ca is None or isinstance(ca, bytes) else Path(ca).read_bytes()
    if pem is not None and b"-----BEGIN CERTIFICATE-----" not in pem:
        raise invalid("the CA has no certificate in PEM")
    token = (token or "").strip()
    if re.search("[^!-~]", token):
        raise invalid("the token has a space, or a character that is not ASCII")
    secure = pem or token or any(addr.lower().startswith("https:") for addr in given)

    # A call that was repeated for much longer could outlast its idempotency key, and take effect twice.
    if not 0 < timeout <= 60:
        raise invalid("the timeout must be above 0, and at most 60 seconds")
    tls = grpc.ssl_channel_credentials(pem) if secure else None
    return Config(list({_parse_addr(addr) for addr in given}), tls, token, timeout, max_pending_bytes)
