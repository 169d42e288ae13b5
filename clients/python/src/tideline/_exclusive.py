"""Work that must begin no step once its lease has run out: a lock's body, or a group's handler.

A timer can't see to that. It runs after the tasks that are ready already, so after a step that has blocked the loop,
another would begin. Every step of a task is scheduled by its loop's `call_soon`, though. So while there is such work,
that method is wrapped, and the clock is read just before each of the work's steps.
"""

import asyncio
import contextlib
from collections.abc import Callable
from contextvars import Context, ContextVar
from typing import Any

# How many turns the tasks that the work has started wait for its cancellation. Each level of TaskGroup takes one.
PASSING_TURNS = 5


class Exclusive:
    """Marks the present task's work, in a `with`. Once no seconds are `remaining`, `cancel` must cancel that task."""

    def __init__(self, remaining: Callable[[], float], cancel: Callable[[], object]) -> None:
        self.remaining = remaining
        self._cancel = cancel
        self._loop = asyncio.get_running_loop()
        self._task = asyncio.current_task()
        self._is_stopped = False
        self._passing_turns = 0

    def __enter__(self) -> None:
        # Tasks inherit this. It is never reset, since a generator may be finalised in another context.
        _enclosing.set((*(work for work in _enclosing.get(()) if work in under_way), self))
        under_way.add(self)
        self._checks = _checks.get(self._loop) or _Checks(self._loop)
        self._checks.users += 1

    def __exit__(self, *_: object) -> None:
        under_way.remove(self)
        self._checks.release()

    def stop(self) -> None:
        """Cancels the work, unless that has been done or it is over."""
        if not self._is_stopped and self in under_way:
            self._is_stopped = True
            self._cancel()
            self._count_down(PASSING_TURNS)

    def _count_down(self, turns: int) -> None:
        self._passing_turns = turns
        if turns:
            self._loop.call_soon(self._count_down, turns - 1)

    def admits(self, task: asyncio.Task[Any]) -> bool:
        """Whether a task's step may run now. That of a cancelled one only raises CancelledError in it."""
        if task.get_loop() is not self._loop:
            return True
        if self.remaining() <= 0:
            self.stop()
        return not self._passing_turns or task is self._task or task.cancelling() > 0


under_way: set[Exclusive] = set()
_enclosing: ContextVar[tuple[Exclusive, ...]] = ContextVar("enclosing")


class _Checks:
    """Stands in for one loop's `call_soon`, for as long as it has users."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.users = 0
        self._loop = loop
        self._call_soon = loop.call_soon
        _checks[loop] = self
        with contextlib.suppress(AttributeError):  # A loop that takes no attributes has only the timers.
            loop.call_soon = self.call_soon  # type: ignore[method-assign, assignment]

    def release(self) -> None:
        self.users -= 1
        if not self.users:
            del _checks[self._loop]
            if self._loop.call_soon == self.call_soon:  # Otherwise another has wrapped it in turn.
                self._loop.call_soon = self._call_soon  # type: ignore[method-assign]

    def call_soon(self, callback: Any, *arguments: Any, context: Context | None = None) -> asyncio.Handle:
        works = context.get(_enclosing) if context else None
        if works and isinstance(task := getattr(callback, "__self__", None), asyncio.Task):
            return self._call_soon(self._step, works, task, context, callback, arguments, context=context)
        return self._call_soon(callback, *arguments, context=context)

    def _step(
        self, works: tuple[Exclusive, ...], task: asyncio.Task[Any], context: Any, step: Any, arguments: Any
    ) -> None:
        for work in works:
            if work in under_way and not work.admits(task):
                self._call_soon(self._step, works, task, context, step, arguments, context=context)
                return
        step(*arguments)


_checks: dict[asyncio.AbstractEventLoop, _Checks] = {}
