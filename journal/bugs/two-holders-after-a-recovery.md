# After a recovery, two holders had one lock

**Fixed.** `recover` and `accept-loss` first wait for `--lock-ttl`. [It no longer has a default.](two-holders-after-recover.md)

**How it showed.** An independent review ran `tideline lock`, lost two disks, and recovered. A second `tideline lock` ran beside the first in 2 runs of 3. In the test, the lock was free 8.6 s before its holder had to stop.

**Cause.** The registration was lost or unsure, so the lock was free at once. Its holder goes on until a TTL after its last renewal.

**Options.** These were weighed on paper.

| option | verdict |
| --- | --- |
| Keep an unsure registration in its queue for one TTL. | It does nothing for one that only the lost disks had. |
| Have each writer grant no lock for a while after a fork. | Appends would resume 10 s sooner. But the wait would have to survive failovers and restarts, and every kind of lease that excludes others would need it. |
| **Have the command wait.** | Chosen. A shard that is about to lose records renews nothing, and only the operator can know the longest TTL. It adds 10 s to an outage that has waited for a person already. |

The wait begins again if a survivor restarts during it, since that node may have renewed a lock until then, and forgotten that it was committed.

**Test.** `TestARecoveryGivesNoLockAwayWhileItsLostHolderMayRun`.
