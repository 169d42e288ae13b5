# Soon after a loss, one dead node stops eviction

**Open.** Rank 302: After a `recover` or an accepted loss, the cluster checks its archive against the disks. If a member dies before that has ended, `--local` may evict nothing more, and the others can fill up and refuse appends. Status names the cause. Start that node, or remove it.

**Found by** an independent test of [the fix for eviction after a recovery](eviction-drops-events-that-the-archive-lacks.md), which brought it. With two retentions and `--max-bytes 64MiB`, appends were refused after 105 s.

**Cause.** A hole that a shorter retention has left has no name, so it can't be told from one that a lost history made. The check asks every member for it, and goes in order.

**What is mended.** The check ran at each eviction, so a node that died at any time within `--local` of the loss stopped it. Any other job that succeeded also cleared the failure from status. Now [it runs once, right after the loss](archive-keeps-a-lost-purge-until-eviction.md), when every member has just answered, and its failure stays in status.

**Why the rest stays.** Until it has been asked, the dead node may really have the last copy of an event.

**Tests.** `TestEvictionGoesOnBesideADeadNodeAfterARecovery` passes. `TestEvictionGoesOnBesideANodeThatDiesBeforeTheCheck` is expected to fail.
