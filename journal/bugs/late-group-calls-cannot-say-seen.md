# Over gRPC and HTTP, three calls on groups could not say what their caller had seen

**Fixed.** `CreateGroup`, `RetryParked` and `DiscardParked` take `seen`. The last two then need `stream`, since `seen` is a place in one shard.

**How it showed.** By reading the test of late calls, which exempted them. A late creation brought back a deleted group, and a late discard undid a retry.

**Cause.** The gateway's client stated what it had seen itself, which is always recent.

**Cost.** None without `seen`, and a second call with it.

**Test.** `TestALateCallUndoesNothing`. It and `TestARefusedCallLeavesNoTrace` now exempt no call that writes. The latter has the refusals for a call's content or condition, and not those for rights, quotas or room.
