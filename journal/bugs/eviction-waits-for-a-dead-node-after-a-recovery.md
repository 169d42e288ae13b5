# After a loss, one dead node stops eviction

**Open.** Rank 302: After a `recover` or an accepted loss, `--local` may evict nothing while any member is down, until the records from before the loss have left the disks. The others can then fill up and refuse appends. Status may not name the cause. Start that node, or remove it.

**Found by** an independent test of [the fix for eviction after a recovery](eviction-drops-events-that-the-archive-lacks.md), which brought it. With two retentions and `--max-bytes 64MiB`, appends were refused after 105 s.

**Cause.** A hole that a shorter retention has left has no name, so it can't be told from one that a lost history made. Eviction asks every member for it, and goes in order. Any other job of the archive that succeeds clears the failure from status.

**Why it stays.** The fix is kept, since the bug that it mends lost events in silence. A node whose own pass of `history/refill.go` has ended could evict without asking. But a disk that was put back after that pass may have the last copy, and the pass doesn't record whom it asked. That was reasoned, and not tried.

**Test.** `TestEvictionGoesOnBesideADeadNodeAfterARecovery` is expected to fail.
