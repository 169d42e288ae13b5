# After `recover`, values, fences, groups and deletions went back in silence

**Fixed.** A shard whose state lacks lost records refuses to answer from it, until `tideline confirm-recovery --yes`.

**How it showed.** An independent check of every promise recovered from a node that had missed some writes. It got an old value, an append with an old fencing token, and a deleted stream in the list.

**Cause.** Only the log had marks of a loss.

**Fix.** [The map says which shards are in doubt](../doubt-after-a-loss.md), after `accept-loss` too.

**Cost.** Those look-ups and all fenced writes fail until the operator acts. After `accept-loss` it needs cluster version 3.

**Tests.** `TestStateFromBeforeALossIsRefusedUntilItIsConfirmed`, and the simulator's check D3.
