from collections import OrderedDict
from dataclasses import dataclass

from . import tideline_pb2 as api

# Bounds the receipts of acknowledged batches. That is thousands of streams, and the older ones have been saved.
MAX_BYTES = 512 << 10


@dataclass
class _Held:
    receipt: bytes
    events: int
    stream: str | int
    # A later batch with the same key makes this one's receipt needless.
    key: tuple[str | int, int]
    handled: int = 0
    # As it was reported, if the next event has failed.
    failure: api.AcknowledgeRequest.Failure | None = None

    def size(self) -> int:
        return len(self.receipt) + (self.failure.ByteSize() if self.failure else 0)


class Receipts:
    """What a member has to tell its node of its batches, and what another node needs to take it over."""

    def __init__(self, max_batches: int) -> None:
        self._max_batches = max_batches
        # Batches that no Acknowledge is known to have named, and the outcomes of those that are over.
        self._in_hand: dict[int, _Held] = {}
        self._by_stream: dict[str | int, int] = {}
        self._ids: list[int] = []
        self._failures: list[api.AcknowledgeRequest.Failure] = []
        # The oldest comes first.
        self._acknowledged: OrderedDict[tuple[str | int, int], _Held] = OrderedDict()
        self._bytes = 0

    def is_full(self) -> bool:
        """Whether no node would take the member over with another batch. Only lost answers can lead to that."""
        return len(self._in_hand) >= 2 * self._max_batches

    def take(self, batch: api.Batch) -> None:
        stream = batch.events[0].stream or batch.events[0].shard
        if stream in self._by_stream:  # Its last batch has been acknowledged, though the answer to that may be lost.
            self._keep(self._by_stream[stream])
        self._by_stream[stream] = batch.id
        key = (stream, batch.id if batch.was_parked else 0)
        self._in_hand[batch.id] = _Held(batch.receipt, len(batch.events), stream, key)

    def finish(self, rest: api.AcknowledgeRequest.Failure) -> None:
        """Notes how far a batch has got."""
        held = self._in_hand[rest.id]
        held.handled = rest.handled
        held.failure = None if rest.interrupted else rest
        if held.handled == held.events:
            self._ids.append(rest.id)
        else:
            self._failures.append(rest)

    def has_outcomes(self) -> bool:
        return bool(self._ids or self._failures)

    def to_acknowledge(self) -> api.AcknowledgeRequest:
        return api.AcknowledgeRequest(ids=self._ids, failures=self._failures)

    def acknowledged(self, request: api.AcknowledgeRequest) -> None:
        """Notes that a node has taken what `to_acknowledge` last returned."""
        del self._ids[: len(request.ids)], self._failures[: len(request.failures)]
        for batch_id in (*request.ids, *(failure.id for failure in request.failures)):
            self._keep(batch_id)
        while self._bytes > MAX_BYTES:
            self._forget(next(iter(self._acknowledged)))

    def to_resume(self) -> api.ConsumeRequest.Resume:
        resume = api.ConsumeRequest.Resume(in_hand=[held.receipt for held in self._in_hand.values()])
        for held in self._acknowledged.values():
            resume.acknowledged.add(receipt=held.receipt, handled=held.handled, failure=held.failure)
        return resume

    def _keep(self, batch_id: int) -> None:
        if not (held := self._in_hand.pop(batch_id, None)):
            return
        del self._by_stream[held.stream]
        if not (held.receipt and (held.handled or held.failure)):
            return
        # A batch that has failed at once must not replace the last one of which something was handled.
        failed_key = (held.stream, -1 - held.key[1])
        key = held.key if held.handled else failed_key
        self._forget(failed_key)
        self._forget(key)
        self._acknowledged[key] = held
        self._bytes += held.size()

    def _forget(self, key: tuple[str | int, int]) -> None:
        if held := self._acknowledged.pop(key, None):
            self._bytes -= held.size()
