import asyncio
import contextlib
import uuid
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from time import monotonic

from ._errors import RefusedError, TidelineError, from_code, invalid, unknown
from ._waiting import wait
from .tideline_pb2 import AppendManyRequest, AppendRequest, Outcomes, WriteResponse

# How far a new sequence may be above the floor. Further ahead, a shard might forget an append that is resent.
SEQUENCE_WINDOW = 2048
# How many appends a call begins with, if the last was short. Each outcome adds one.
FIRST_WINDOW = 64
# A message takes no more appends at this size. Several fit in the window, so that both ends work at once.
MESSAGE_APPENDS = 512
# A field takes two bytes or more, so this keeps a message under a node's limit of 32,768 fields.
MESSAGE_BYTES = 48 << 10
# A message of this size is worth a packet of its own, so the next needn't keep to the node's spacing.
FULL_MESSAGE_BYTES = 16 << 10
# How far apart the deadlines in one message may be. All get the earliest.
MESSAGE_SPREAD = 1.0
# A node refuses an append that is a little over its limits. One far over them would end the whole call.
MAX_EVENTS, MAX_HEADERS, MAX_APPEND_BYTES = 1000, 64, 5 << 20
# About what a pending append takes in memory, besides its encoding.
APPEND_OVERHEAD = 512
# How long after its deadline a sent append still waits, since the node's own outcome may be a clear refusal.
GRACE = 0.5

# Says whether a watch that has yet to start is of a stream.
Hold = Callable[[str], bool]


@dataclass(slots=True)
class _Append:
    request: AppendRequest
    size: int
    deadline: float
    outcome: asyncio.Future[WriteResponse]
    # These two are set when it is first sent, and never change.
    sequence: int = 0
    mark: bytes = b""


class Producer:
    """Holds appends until they have an outcome, through any number of AppendPipeline calls.

    It follows PRODUCERS in api/tideline.proto, so each is stored at most once, and in order within its stream.
    """

    def __init__(self, timeout: float, max_pending_bytes: int) -> None:
        self.pending_bytes = 0
        self._timeout = timeout
        self._max_pending_bytes = max_pending_bytes
        self._loop = asyncio.get_running_loop()
        self._name = str(uuid.uuid4())
        self._sequence = 0
        self._mark = b""
        self._changed = asyncio.Event()
        self._holds: Counter[Hold] = Counter()
        self._released = asyncio.Event()
        # The appends that wait for holds, oldest first.
        self._held: deque[tuple[_Append, set[Hold]]] = deque()
        self._unsent: deque[_Append] = deque()
        # The present call's appends that have no outcome, by their index in it, oldest first.
        self._sent: OrderedDict[int, _Append] = OrderedDict()
        self._next_index = 0
        # Up to two streams of the present call's appends whose time has run out. One may be why the call ends.
        self._overdue: set[str] = set()
        # The bound on _sent, and what it was when the call began.
        self._window = SEQUENCE_WINDOW
        self._first_window = FIRST_WINDOW
        # One of the appends up to this sequence is to a stream that the token may not write.
        self._suspects = 0
        # The seconds that the node wants between small messages, and when the next may therefore go.
        self._spacing = 0.0
        self._next_at = 0.0

    def append(self, request: AppendRequest) -> asyncio.Future[WriteResponse]:
        size = request.ByteSize()
        outcome: asyncio.Future[WriteResponse] = self._loop.create_future()
        if size > MAX_APPEND_BYTES or len(request.events) > MAX_EVENTS or len(request.headers) > MAX_HEADERS:
            outcome.set_exception(invalid(f"an append may have 4 MiB, {MAX_EVENTS} events and {MAX_HEADERS} headers"))
        elif self.pending_bytes >= self._max_pending_bytes:
            outcome.set_exception(
                RefusedError("RESOURCE_EXHAUSTED", "max_pending_bytes is reached: await some appends")
            )
        else:
            self.pending_bytes += size + APPEND_OVERHEAD
            append = _Append(request, size, monotonic() + self._timeout, outcome)
            if self._holds and (holds := self._holds_on(request.stream)):
                self._held.append((append, holds))
            else:
                self._unsent.append(append)
                self._changed.set()
        return outcome

    @contextlib.contextmanager
    def hold(self, covers: Hold) -> Iterator[None]:
        """Keeps back the appends to some streams that are made meanwhile."""
        self._holds[covers] += 1
        try:
            yield
        finally:
            self._holds[covers] -= 1
            if not self._holds[covers]:
                del self._holds[covers]
            held, self._held = self._held, deque()
            for append, holds in held:
                if self._holds.keys().isdisjoint(holds):
                    self._unsent.append(append)
                else:
                    self._held.append((append, holds))
            self._changed.set()
            self._released.set()

    def _holds_on(self, stream: str) -> set[Hold]:
        return {covers for covers in self._holds if covers(stream)}

    async def await_release(self, stream: str, deadline: float) -> bool:
        """Has a write that goes another way wait as an append would. It returns False if the deadline comes first."""
        holds = self._holds_on(stream)
        while not self._holds.keys().isdisjoint(holds):
            if monotonic() >= deadline:
                return False
            await wait(self._released, deadline - monotonic())
        return True

    def receive(self, message: Outcomes) -> None:
        self._mark = message.mark or self._mark
        self._spacing = message.spacing_us / 1e6
        for outcome in message.outcomes:
            if not (append := self._sent.pop(outcome.index, None)):
                continue  # Its time ran out.
            if outcome.code:
                error = from_code(outcome.code, outcome.message)
                self._settle(append, error if isinstance(error, RefusedError) else unknown(error))
            else:
                self._settle(append, outcome.write)
        self._window += len(message.outcomes)
        self._changed.set()

    def detach(self, why: TidelineError) -> None:
        """Follows the end of a call. What it left without an outcome goes first on the next, in the same order."""
        streams = {append.request.stream for append in self._sent.values()} | self._overdue
        self._overdue = set()
        self._unsent.extendleft(reversed(self._sent.values()))
        self._sent.clear()
        self._next_index = 0
        self._spacing = self._next_at = 0.0
        if why.code == "UNAUTHENTICATED":
            self._mark = b""  # Nothing is sent until a node takes the token again, so later appends are refused.
        if why.code != "PERMISSION_DENIED":
            return

        # One forbidden stream ends the whole call. To find it, the suspects are resent one stream at a time.
        self._suspects = self._sequence
        if len(streams) == 1:
            pending, self._unsent = self._unsent, deque()
            for append in pending:
                if append.request.stream in streams:
                    self._settle(append, RefusedError(why.code, why.message))
                else:
                    self._unsent.append(append)

    def slow_start(self, stranded: bool) -> None:
        """Keeps the next call from being sent a whole backlog that it may never answer.

        If the last was stranded, the oldest appends may all be for a shard that is down, and the rest must get past.
        """
        if not stranded:
            self._first_window = FIRST_WINDOW
        elif self._window == self._first_window:
            self._first_window = min(2 * self._first_window, SEQUENCE_WINDOW)
        self._window = self._first_window

    def expire(self, time: float, why: Callable[[], TidelineError]) -> None:
        """Fails the appends whose deadlines are before `time`."""
        while self._held and self._held[0][0].deadline <= time:
            error = why()
            message = f"{error.message}, while a watch of the stream had yet to start"
            self._give_up(self._held.popleft()[0], TidelineError(error.code, message))
        while self._sent and self._oldest().deadline + GRACE <= time:
            append = self._sent.popitem(last=False)[1]
            if len(self._overdue) < 2:
                self._overdue.add(append.request.stream)
            self._give_up(append, why())
        while self._unsent and self._unsent[0].deadline <= time:
            self._give_up(self._unsent.popleft(), why())

    def _give_up(self, append: _Append, why: TidelineError) -> None:
        self._settle(append, unknown(why) if append.sequence else RefusedError(why.code, why.message))

    def _settle(self, append: _Append, outcome: WriteResponse | TidelineError) -> None:
        self.pending_bytes -= append.size + APPEND_OVERHEAD
        if append.outcome.cancelled():
            return
        if isinstance(outcome, TidelineError):
            append.outcome.set_exception(outcome)
        else:
            append.outcome.set_result(outcome)

    def _oldest(self) -> _Append:
        return next(iter(self._sent.values() or self._unsent))

    def _may_send(self, append: _Append, oldest: _Append) -> bool:
        if len(self._sent) >= self._window:
            return False
        if append is oldest:
            return True
        if oldest.sequence <= self._suspects and append.request.stream != oldest.request.stream:
            return False
        return append.sequence != 0 or self._sequence + 1 - oldest.sequence < SEQUENCE_WINDOW

    async def next_message(self) -> AppendManyRequest:
        """Waits until some appends may be sent, and counts them as sent."""
        if (spacing := self._next_at - monotonic()) > 0:
            await asyncio.sleep(spacing)
        while not (self._mark and self._unsent and self._may_send(self._unsent[0], self._oldest())):
            self._changed.clear()
            await self._changed.wait()

        oldest, mark, deadline = self._oldest(), self._unsent[0].mark, self._unsent[0].deadline
        requests: list[AppendRequest] = []
        size = 0
        while self._unsent and len(requests) < MESSAGE_APPENDS and size < MESSAGE_BYTES:
            append = self._unsent[0]
            if (
                not self._may_send(append, oldest)
                or append.mark != mark
                or abs(append.deadline - deadline) > MESSAGE_SPREAD
            ):
                break
            if not append.sequence:
                self._sequence += 1
                append.sequence = append.request.sequence = self._sequence
                append.mark = self._mark
            self._sent[self._next_index] = self._unsent.popleft()
            self._next_index += 1
            requests.append(append.request)
            size += append.size
        if self._spacing and size < FULL_MESSAGE_BYTES:
            self._next_at = monotonic() + self._spacing
        return AppendManyRequest(
            appends=requests,
            producer=self._name,
            mark=mark or self._mark,
            resent=bool(mark),
            floor=oldest.sequence,
            timeout_ms=max(int((deadline - monotonic()) * 1000), 1),
        )
