# A timeout said that a fresh key's mark had expired

**Fixed.** A timeout no longer quotes an answer of `KEY_OUTDATED`.

A session that is new or has been idle gets `KEY_OUTDATED` for a write without a mark, and sends it again by itself. A timeout quoted the last answer that had stalled its shard's queue, even another write's.
So a write that timed out in that moment said "this call stored nothing, and nor will a repeat", and advised a new key. Its code and outcome were right. A caller that followed the text could store its event twice.

The outside check met it once in 85,746 keyed calls, in an [independent review](../reviews/of-shared-tails-and-the-append-path.md): a marked call with 4 ms to run got that text, and its repeat was stored.
The record lacks the whole message, so the cause is inferred. `TestATimeoutDoesNotSayThatItsKeyIsOutdated` reproduces it, and failed before the fix.
