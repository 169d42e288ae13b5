# A deposed holder could remove a fence that was in doubt

**Found by** an independent test of recovery. Between `recover` and `confirm-recovery`, `RemoveFence` succeeded with a token that a lost record had passed. Still older holders could then write.

**Cause.** The check for doubts let every change of a fence through, so that one can be raised again. But a removal rests on where the fence stands.

**Fix.** A removal is refused until the confirmation, as a write with a fence is.

**Test.** `TestStateFromBeforeALossIsRefusedUntilItIsConfirmed`.

**Cost.** No fence can be removed meanwhile, so a tenant whose fences fill its room can raise no new one until then.
