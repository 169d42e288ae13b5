# Repeats of an uncommitted write took memory without bound, and then overflowed the stack.

**How it showed.** An independent review froze both followers and repeated one write. 20,000 repeats took 1.7 GiB, and 12 million crashed the writer when the quorum came back.

**Cause.** Each repeat wrapped the write's callback in another. With an idempotency key, each also kept its whole registration. So did a keyed registration that was numbered as a refusal, which weighs a few bytes.

**Fix.** A pending write keeps its newest four repeats in a list, and an older one is told "interrupted", which says nothing of the outcome. A callback keeps only the registration's names.

**Tests.** The stories `TestOnlyTheNewestRepeatsOfAPendingWriteAreKept` and `TestAPendingRefusalDoesNotKeepItsRegistration`.

**Cost.** If more than five callers wait for one write, some of them send it again.
