import math
from datetime import timedelta

import grpc

from .status_pb2 import Status
from .tideline_pb2 import Conflict


class TidelineError(Exception):
    """The base of every error of this package. `code` is the name of a gRPC code, as in api/tideline.proto."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class RefusedError(TidelineError):
    """The call has had no effect, and never will."""


class ConflictError(RefusedError):
    """A write's condition, revision or fence does not hold. Except for an append, `found` says what is there."""

    found: Conflict | None = None


class GapError(RefusedError):
    """Events after a read's cursor were trimmed or lost. `resume` is the next cursor that can be read."""

    resume: str


class UnknownOutcomeError(TidelineError):
    """The write takes effect at most once, and perhaps later. To make it again may store a second copy."""


class LeaseLostError(TidelineError):
    """A lease has ended, or has gone a TTL without a renewal. Another holder may have taken over."""


class SilenceError(TidelineError):
    """A stream has had no message for too long."""


class RetryAfter(Exception):
    """A handler raises this to have its event tried again no sooner than `seconds`, up to an hour.

    It counts as a failure. It is also found in an ExceptionGroup, or as the cause of another exception.
    """

    def __init__(self, seconds: float | timedelta, message: str = "the handler has asked for a retry") -> None:
        super().__init__(seconds, message)
        seconds = seconds.total_seconds() if isinstance(seconds, timedelta) else seconds
        self.ms = math.ceil(min(max(seconds * 1000.0, 1), 3_600_000))


_NAMES = {code.value[0]: code.name for code in grpc.StatusCode}
_REFUSALS = {
    "INVALID_ARGUMENT",
    "OUT_OF_RANGE",
    "NOT_FOUND",
    "ALREADY_EXISTS",
    "RESOURCE_EXHAUSTED",
    "UNAUTHENTICATED",
    "PERMISSION_DENIED",
    "ABORTED",
    "UNIMPLEMENTED",
    "DATA_LOSS",
}


def invalid(message: str) -> RefusedError:
    return RefusedError("INVALID_ARGUMENT", message)


def unknown(cause: TidelineError) -> UnknownOutcomeError:
    error = UnknownOutcomeError("UNKNOWN", f"the write may have taken effect: {cause.message}")
    error.__cause__ = cause
    return error


def from_code(number: int, message: str) -> TidelineError:
    code = _NAMES.get(number, "UNKNOWN")
    if code == "FAILED_PRECONDITION":
        return ConflictError(code, message)
    return (RefusedError if code in _REFUSALS else TidelineError)(code, message)


def from_status(status: grpc.aio.AioRpcError) -> TidelineError:
    error = from_code(status.code().value[0], status.details() or "")
    for name, trailer in status.trailing_metadata() or ():
        if name == "tideline-resume":
            error = GapError(error.code, error.message)
            error.resume = trailer
        elif name == "grpc-status-details-bin" and isinstance(error, ConflictError):
            for detail in Status.FromString(trailer).details:
                if detail.type_url.endswith("/tideline.v1.Conflict"):
                    error.found = Conflict.FromString(detail.value)
    return error


def is_transient(error: TidelineError) -> bool:
    """Whether the same call may succeed later, or at another node."""
    return not isinstance(error, RefusedError) or error.code == "ABORTED"


def may_resume(error: TidelineError, begun: bool) -> bool:
    """Whether a stream that has failed should be opened again. A full node may end one that has begun."""
    return is_transient(error) or error.code == "DATA_LOSS" or (begun and error.code == "RESOURCE_EXHAUSTED")


def last_answer(error: TidelineError) -> TidelineError:
    """The answer to a write's last try, whatever became of the earlier ones."""
    cause = error.__cause__
    return cause if isinstance(error, UnknownOutcomeError) and isinstance(cause, TidelineError) else error
