# A late discard undid a retry

**Fixed.** A discard or a retry of parked events says how far its client had seen the shard, and is [judged as other changes to a group are](../late-requests.md).

**How it showed.** An independent test of the fixes for late requests found it. `group discard` was held for 5 s and gave up. `group retry` succeeded. The discard then arrived, and the event was never delivered.

**Cause.** The discard named only offsets, which a retry doesn't change.

**Cost.** One more round trip, unless the client has seen the shard's whole log.

**Test.** "a discard before a retry" in `TestGoSaysWhatItHasSeenWheneverItReplacesOrDestroys`.
