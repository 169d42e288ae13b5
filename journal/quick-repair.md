# Repair at hundreds of megabytes a second

## The problem

An independent test replaced one of five disks. 1,790 MiB took 38 s, or 47 MiB/s, so a day of Harborline would stay on two copies for about 19 hours. With 0 to 10 ms of jitter between zones it copied 0.15 MiB/s. Status said only "catching up".

A pack's bytes are read once, sent once, checked, written and read back. On loopback with disks in memory that is about 5 ms of CPU for each MiB at the new node, so three cores carry 600 MiB/s. Nothing in the design needed more.

## What held it back

We guessed that it was the one page in flight, and that was only half of it. These are five nodes on 14 cores, with 12 million events of 200 bytes, 2,560 appends a second, and one disk of about 1,500 MiB replaced. Each is one or two runs on a shared machine, timed from the node's start.

| step | time | what changed |
| --- | --- | --- |
| Before | 17.6 s | A third of the bytes went by pages. |
| Many shards at once, and pages at up to 256 MiB/s | 6.4, 6.4 s | Two thirds of the bytes still went by pages, though nearly all were in packs. |
| A page ends above a pack that can be offered | 3.9, 4.2 s | All but 3 MiB went as whole files. |
| A bulk frame is read into one buffer | 6.4, 3.4, 3.4 s | The profile had 0.5 s of 7.7 in growing it. In the first of these runs appends waited up to 39 ms, and the budget yielded for 3 s. We don't know why. |

**Whole packs were seldom copied.** A peer offers a pack only if the asker lacks all of it. The newest records go by pages, and the last of those pages reached into the first pack. That pack then went by pages too, and its last page spoilt the next, unless it happened to end at the edge. The peer now cuts a page where a pack begins that it could offer (`endAbovePacks`).
The other way is to take a pack that overlaps what the disk has. That would also save the one pack at each end of a gap, but two copies of a record can differ in whether they are purged, and we did not want a second path through refills.

**Jitter passed for a lack of CPU.** A link whose pings wait 5 ms counts as congested, and repair took that for a saturated cluster: one page of 256 records at a time, and then a rest of two round trips. Repair now heeds only the CPU, and leaves the links to [the budget for bulk flows](one-budget.md), which learns the usual delay.

## The design

- Each shard has one step under way: a question for an age, a page, or a pack. Up to 16 wait for pages, and up to 64 packs or 64 MiB are being copied. A pack's pieces are fetched side by side, and a lost one is asked for again.
- The budget grants each fetch, and the fetch is chosen only then. On a slow link the line would otherwise hold a minute of choices that were checked against an old disk and map.
- Each peer has a window of 1 to 32 fetches, which shrinks once answers take 40 ms more than twice the quickest. The budget alone can't bound that queue, since replication doesn't see it where connections share a link fairly. But a failover's fetches wait behind it.
- A disk that is small, tight or near its limit takes fewer pages at once, down to one, since [their order and their room](repair-and-room.md) matter there.
- The least protected shards go first. The map doesn't say who holds what, so a shard is ranked by its other lasting homes that are in reach, and by those of the gap's first replicas that are. A home on a new disk is not among the second.
- Packs no longer slow down on a busy cluster, beyond what the budget does. Pages still do, but to no less than the rate at which the node follows new records. The budget's own floor is an eighth of that rate on a full link. We considered the whole rate: on a link that appends use three quarters of, it would ration them for hours.
- Status charges each moment to what repair was waiting for, and names the largest over 5 s.

What is copied, and how the disk checks and purges it, has not changed. Stories delete streams while their packs are in flight, with an archive, a failover, a leap and the older cluster version, and a test does so on real nodes.

## Figures

The same five nodes. The rate counts the node's start, about 0.7 s. Appends are timed from 1.2 s after it.

| | MiB/s | the appends' p99, ms | calm, ms |
| --- | --- | --- | --- |
| Before | 90 | 2.4 | 2.5 |
| Now | **440, 437**; status said 507 and 523 meanwhile | **6.4, 8.0** | 2.8 |
| The disturbed run above | 235 | 23.5 | 2.4 |
| `--repair-rate 420MiB/s` | 340 | 5.4 | 2.4 |
| `--repair-rate 150MiB/s` | 137 | 3.2 | 2.4 |

**The rate meets the aim of 400 MiB/s, and the p99 misses that of 1.5 times calm.** Repair adds 4 to 5 ms to it, and 0.1 to 0.4 ms to the median. The budget yields only to turns that are over 2 ms late, and these disks are in memory, so calm is very quick.
We think that the rest is the collector: the new node allocates each byte twice, a gigabyte a second. Reusing those buffers is the next thing to try. No real disk was measured, nor a cluster at Harborline's load.

With peers of release 0.4.0, which don't end their pages above packs, 1,207 MiB took 5.9 s, four fifths of it by pages. Every event was read back with another node down.

Three nodes in three zones, on seven cores, behind a switch in user space, with 1,050 MiB of packs:

| way between zones | time | the appends' p99, ms | calm, ms |
| --- | --- | --- | --- |
| 20 ms there and back, steady | 10 s | 52 | 46 |
| 10 ms, and 0 to 10 of jitter each way | 10 s | 55 | 51 |

Both ran 35 s after the delay had begun. With only 11 s, 700 MiB took 8 s with jitter, but **36 s on the steady way**: [the budget gave 1 to 3 MiB/s for 24 s](one-budget.md#a-repair-that-crawled).
On two cores that the nodes, the switch and the client filled, the review's 107 MiB took 17 s with jitter. It had seen 6 MiB in 40 s.
