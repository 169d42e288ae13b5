# An independent review of recovery beside the later features, and of unheard leases

It had the code open, and ran three to six real nodes on three cores of a busy machine.

## Found

| finding | shown by | now |
| --- | --- | --- |
| **Two histories served.** Crashed voters that `recover` had given up went on, if the survivor had restarted too. | Real nodes, and a story | [Fixed](../bugs/voters-revived-from-beyond-the-fork.md), if they hear of the recovery within 2 s. |
| **Lost data.** A refused `delete --if-last` erased its stream after a recovery, and in a backup from data directories. | A story, and a unit test | [Fixed](../bugs/refused-deletion-after-a-recovery.md). |
| **Wrong answer.** After a recovery, `--if-revision` replaced a value that its caller had never seen. | A story | [Fixed](../bugs/one-revision-for-two-values.md). |
| After a recovery, a second `tideline lock` ran beside the first, in 2 runs of 3. | Real nodes | Now in [the guarantees](../../docs/guarantees.md#beyond-the-model). No survivor can know of a lock that only the lost disks had. |
| A group counts up to two gaps in each shard for one recovery. Its members get one resync. | Real nodes | Left. |
| `TestNodesWithAQuorumNeverFollowARecovery` can't stage itself under some other seeds than the default. | 5 seeds of 20 | Left. |

[A later review](recovery-races-and-eras.md) went over these fixes, and fixed the lock too.

## What held

- **A recovery inside a handover**, planned or not yet in the Raft log: 150 seeds on three to six nodes. Every acknowledged event was in place, or behind a declared loss.
- **Backups** of a running cluster, of a directory and of a recovered cluster, restored into 4, 5 and 6 shards. Each had packs, a trim, deletions, namespaces, groups, values and a fence.
- **`accept-loss`** without any log and pack, and without any checkpoint. Reads and groups reported the gaps.
- **Leases under TLS and tokens**, with a TTL of 3 s. In 10 trials the holders died with a node that was killed or frozen, or lost their token. They left the list, and their locks passed on, within 3.6 s. In the three that listed incarnations, the living kept theirs, and a frozen holder with a linger was revived.
- **The proof after a crash** was only read, and its tests run.

## `EXPIRED` by gRPC, with a node dead

This is Harborline's churn at scale 0.05 with few appends, on five nodes and 32 shards. The builds ran in turn, each with its own bench. Each figure is a run's latest `EXPIRED`, in seconds after the TTL.

| | b18acb5 | now |
| --- | --- | --- |
| Dead for 35 s, 45 s of warm-up, random seeds | 44.3, 40.5, 44.4 | 45.3, 44.7, 45.0 |
| Dead for 15 s, 30 s of warm-up, seeds 1 to 3 | 30.2, 33.0, 34.2 | 30.8, 43.9, 35.0 |

**So "no later than before" is not shown.** The new build was later in all six pairs, by 1 s or less in four, and we didn't find why. In the last two, expiry was already late before the kill, which fits a crowd at the start of the load. Six more pairs without a fault showed that once in each build, for 12 s.

[Eight later pairs](../measurements/the-last-long-runs.md#expired-with-a-node-dead), with one client for both builds, did not repeat this.

No run broke a promise or lost a live lease. The new build listed no dead instance as heard for over 26 ms beyond its TTL. One more run, with TLS and tokens, gave 41.9 s.

## Not covered

Any load near Harborline's, a sync that fails on a real device, wrong clocks, and the fixes to `init`, tunnels, tenants and the upgrade from [the earlier review](founding-and-authority.md).
