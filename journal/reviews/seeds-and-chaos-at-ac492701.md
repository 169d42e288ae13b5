# New seeds and an hour of chaos at ac492701

## The simulator

Three of 50,000 seeds failed, from 945000001 on.

| seed | what failed |
| --- | --- |
| 945006970 | [A late expiry](../bugs/stop-while-joining-delays-an-expiry.md). |
| 945024982 | [A member got an event before a notice of a gap](../bugs/member-misses-a-streams-deletion.md). |
| 945030601 | A cluster of seven was not ready 30 s after its founding, in which a node had restarted. Its nodes said that their disks were nearly full, and some that they were slow. It was [the scenario's mistake](../bugs/founding-on-disks-too-small-for-the-map.md). |

Before that, 20,000 seeds passed at 242724a3, and one of 8,000 at 13a4de39 showed [another late expiry](../bugs/return-from-a-stop-delays-an-expiry.md).

## Chaos

Two seeds ran at a time, on four cores that other work shared. **65 passed and 21 failed.** No run that reported its leases lost a live one. The hour has not been repeated on a quiet machine, or since [the fix](../bugs/ended-call-passes-an-append.md) that it led to.

Of the first 57 seeds (843692676 to 843692732), 12 failed. The machine's load average was 100 to 400. No failure is a regression since 242724a3, and none shows a lost write, a wrong answer or a lost live lease. Seeds are named by their last three digits.

| seeds | what they got | why | replays at ac492701 | at 242724a3 |
| --- | --- | --- | --- | --- |
| 683, 689, 697 | 51, 5 and 19 appends over gRPC: "the shard no longer remembers whether an earlier attempt took effect" | [A new bug](../bugs/ended-call-passes-an-append.md), which a2e46cfa has too | 683 and 697 passed, 689 failed alike | 683 and 697 failed alike, 689 passed |
| 704, 707, 713, 716, 722 | P1a in the read-back, for entries 30 to 44 s old with a retention of 20 s | [The bench's mistake](../bugs/bench-takes-expired-records-for-lost.md) | All passed | Not replayed, but 684 showed it there |
| 684, 726 | Refusals for a full disk, and some unknown outcomes | The judge's mistake | 684 failed twice (once with the bench's mistake too), 726 passed | Both failed alike (684 with the bench's mistake too) |
| 705, 721 | Timeouts at 30 s, in 655 and 216 appends (2 of the 216 had the first row's error) | Too little CPU | Both passed, with waits of up to 12.8 and 5.7 s | See below |

**The unknown outcomes.** The cause was shown with a build that logged it, under pauses, and the seeds' own logs can't confirm it. In 689 and 697 no disk was full and few appends waited, so we know of no other way. In 683 up to 18,000 waited. Some of those may be the documented case, in which a refusal is lost with its call. A logged run of 689's workload on one core had 59 such outcomes, while its disks were full.

**The read-back.** The bench doesn't keep `thinned_below`, so these five are judged by their pattern. Of six runs of 704's and 684's workloads with a bench that logged it, one had a thinned page, and reported exactly that range as lost. The other five had neither. We did not trace why some entries were still there after 44 s.

**The judge** excuses a refusal only for appends that were due from 1 s before the disks filled. In 684 all disks fill 1.05 s after a power cut of every node and a cut link. In 726 they fill about 1 s after two paused nodes thaw. Appends that those faults still held up were truthfully refused. The judge and the schedule are unchanged, so these seeds can fail again.

**Too little CPU.** Both seeds have 64 shards and 2,000 appends a second over gRPC. The nodes got 0.7 and 1.1 cores in all, logged 41 and 65 stalls for want of CPU, and rationed appends. In 705 they were acknowledging half of the load before the first crash. Played side by side on two shared cores, 721's workload left 5,454 appends unacknowledged at ac492701 and 4,604 at 242724a3, each with 0.8 cores.

**The last nine failures** were sorted only by their messages, and not replayed. 743, 749 and 750 have the bench's mistake in the read-back, for entries that were 38 to 57 s old. 737, 739, 741 and 753 have the unknown outcomes of the first row, and 739 timeouts too. 745 has timeouts, and 758 refusals for a full disk.
