# Cold starts, clocks, the finished archive and notices, on real nodes

An independent test ran the changes to storage and histories since 0.4.0, for half an hour. Each node had its own network namespace, and its data in memory, so a power cut was a kill with no proof of the disk and lost no unsynced write. Each trial ran once, unless the table says otherwise.

| found | now |
| --- | --- |
| [One clock that was behind misled the nodes that started beside it](../bugs/one-clock-that-is-behind-misleads-a-start.md) | Fixed. |
| [A quota miscounted around a leap](../bugs/quota-miscounts-around-a-leap.md) | Fixed. |
| [A backup took no turns before a leap](../bugs/backup-takes-no-turns-before-a-leap.md) | Fixed. |
| [A cursor of over 7,000 shards can't be saved after a leap](../bugs/cursor-of-many-shards-outgrows-its-limit.md) | Fixed later. |
| Disks that were put back and started 0.9 s after an earlier start gave its fencing tokens again, since a leap goes by whole seconds. | [Fixed later](../bugs/two-starts-in-one-second-leap-together.md). |
| Backups and the archive lacked the lead, so a second restore gave lower tokens. | Their author had held that part back. With it, those tokens rose. |

Two of these took a difference of offsets for a number of records. A search of the code for other such arithmetic showed no more that matters.

## What held

| trial | checked |
| --- | --- |
| Four runs of five whole restarts under load: clean, killed, twice in a row, with `vouch`, with a wiped disk. Three nodes or five, with and without `--local`. One run mixed 0.4.0 in, and went back to it. | Reads from cursors and times, heads, trims, conditional and keyed appends, revisions, tokens, a lease, watches and groups, by HTTP and both releases' commands. Then backups by both, and restores into 4, 8 and 12 shards. |
| 16 kills of two to five of five nodes | Six Go producers, two watches, a group and four leases lost nothing. |
| Disks put back, twice | Watches got a resync, a lock's holder was told, and Go and Python producers went on. |
| `--above`, and then restarts, put-back disks, `recover` and restores | Tokens rose, but for the two cases above. |
| `archive finish` under load, with a dead node, a failing bucket, restarts, `recover` and put-back disks | A restore of the cluster's own era had every event, or reported a loss. The command of 0.4.0 reports none. |
| The trash after a mistaken claim; a recovery that undid a purge; erasure, eviction and `--max-bytes` across leaps | No event that should stay was lost, and removed ones left. |
| Clocks in 1970 and 2126 at a start, and one far ahead | Tokens rose, and the cluster served once the clocks allowed it. |
| Two moves, a recovery and a rolling restart under clients with every address, twice; a drill with its own authority | No sound node stopped. |
| A quota that trims, with restarts and constant deletions | It kept 95% or more, and passed its limit by about 1% at most. |

## Not tried

S3, the TypeScript package, data of releases before 0.4.0, a clone of running machines, put-back disks that need `accept-loss`, expiring tokens under wrong clocks, a deletion timed into a quota's count, and stranded records.
