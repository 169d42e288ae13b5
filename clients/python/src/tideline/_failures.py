"""What a handler's exception says about its event."""

import itertools
import traceback
from collections.abc import Iterator
from typing import TypeVar

from ._errors import RetryAfter

E = TypeVar("E", bound=BaseException)


def errors_in(error: BaseException, kind: type[E]) -> Iterator[E]:
    """Yields those of a kind among an exception, those that led to it, and those that it groups."""
    left: list[BaseException | None] = [error]
    seen: set[int] = set()
    while left:
        if (one := left.pop()) is not None and id(one) not in seen:
            seen.add(id(one))
            left += [one.__cause__, one.__context__, *(one.exceptions if isinstance(one, BaseExceptionGroup) else ())]
            if isinstance(one, kind):
                yield one


def retry_after_ms(error: BaseException) -> int:
    """The longest delay that has been asked for, or 0."""
    return max((one.ms for one in errors_in(error, RetryAfter)), default=0)


def only_asks_for_a_retry(error: BaseException) -> bool:
    if isinstance(error, BaseExceptionGroup):
        return all(map(only_asks_for_a_retry, error.exceptions))
    return isinstance(error, RetryAfter)


def comes_from_a_signal(error: BaseException) -> bool:
    """A signal's handler raises in whatever code is running, which is then not to blame.

    It is known by its argument, which is the frame that it has interrupted. It may no longer be installed.
    """
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return any(
        one is caller
        for caller, frame in itertools.pairwise(frames)
        for value in frame.f_locals.values()
        for one in (value if type(value) is tuple else (value,))
    )
