# The independent check

The bench and the simulator were written with the implementation in view, so they can share its blind spots. [audit/](../../lab/audit/README.md) was written from the documents and the public client alone, without reading `internal/`. Its README lists the promises and the checks.

**P1 to P5 held in every run. No acknowledged write was lost, no lease ended early, and no cluster got stuck.** Two lesser promises broke: see the findings. Both held in [the repeat after the last fixes](#the-repeat-after-the-last-fixes). [The third check](#the-third-check) found a rarer way to lose a live lease of 1 s, and did not see it again after the fix. [The fourth](#the-fourth-check) found two more, and a silent lease that went late. None of the three came back after its fix.

## What was run

On loopback, with 32 shards, on a machine that was busy with other work. Each run injects all eleven faults of `make audit`.

| commit | run | appends acknowledged | renewals | deliveries | broken |
| --- | --- | --- | --- | --- | --- |
| 1530451 | seed 1, 5 nodes | 322,397 | 32,967 | 517,799 | D4, 4 times |
| 9caa55d | seed 2, 3 nodes | 182,225 | 21,142 | 286,816 | D4, 8 times |
| 89a278a | seed 1, 5 nodes (`make audit`) | 314,427 | 32,255 | 504,378 | nothing |
| a4ddedb | seed 2, 3 nodes | 191,690 | 21,684 | 302,293 | D4, 7 times |
| a4ddedb | seed 3, 5 nodes, two rounds, half the rate | 239,732 | 45,058 | 395,807 | nothing |
| 862f1a2 | seed 1, 5 nodes (`make audit`) | 323,146 | 34,490 | 516,246 | nothing |

On virtual machines: five servers of 2 cores with 256 shards, and a client of 4 cores that sent 3,000 appends a second beside its reads, leases and watches. The power cuts drop unsynced writes: a file written without a sync just before one came back empty on all five.

| commit | faults | appends acknowledged | renewals | deliveries | broken |
| --- | --- | --- | --- | --- | --- |
| 9caa55d | Power cut of one, and five of all. Partitions: a node, a minority, one-way in each direction, a node from the clients, and every node from every other. Wall clocks moved by 30 to 80 hours, both ways, also across a power cut, with 24 h of retention. A machine destroyed and replaced, with the last power cut during its repair. | 938,813 | 73,335 | 1,518,547 | D4, 9 times; L2, 12 times |
| 9caa55d | 20 s of retention. Wall clocks moved by 3 to 25 hours, both ways. Two power cuts of all; one node off for longer than the retention; a minority cut off. | 528,696 | 44,767 | 837,363 | D4, 4 times |
| 89a278a | Power cut of one, and five of all: two on disks capped at 200 operations a second, one a second after a start, one inside a partition, and one that also wiped a disk. A node cut from the clients, two-way and one-way; two nodes from each other; a minority. | 543,958 | 40,648 | 857,109 | L2, 5 times |

With 20 s of retention, 6,943 reads met the horizon and 32 watches were resynced, and none of them for an entry younger than that.

The checker caught all 29 falsified records, on four different runs. It was not changed after any failure.

## Findings

1. **A read can state more staleness than it allowed (D4).** With `MaxStaleness` of 200 ms, answers stated up to 959 ms, the worst just after nodes woke from SIGSTOP. The stated figure was true, so P4 held. 4ea9770 fixed it for reads of the log. I took the next two clean runs for the end of it, which was wrong: seed 2 on three nodes still showed it for look-ups, at up to 863 ms. That was still open at 862f1a2, and is gone in the repeat.
2. **Leases with a TTL of 1 s expire when the clients lose one healthy node (L2).** Their holders could reach the other four, and kept renewing. All 17 had the shortest TTL allowed, and went within about 1.5 s of the cut; those of 3 s and 10 s survived. None went early, so P5 held. 9ff3ff3 fixed it, as the repeat confirms.
3. **`tideline status --check` passed during a repair.** It said "No problems" while a replaced machine had 518,116 records to copy, so a script that replaces disks in turn would have gone on too soon. 9ff3ff3 makes a backlog a problem.

## The repeat after the last fixes

An independent review listed the promises afresh, and ran the audit on 24333c0, and again as more fixes landed: on 58c015a and, on loopback only, on 39a0db1. Of the implementation, it read only what [its verdicts on changed tests](changed-tests.md#the-check-of-a-check) needed. Saved cursors were promised and not checked, so the load now has them (D6), and there is a 30th lie. The README's list of what isn't checked grew by five rows.

**Every promise was kept in every run, and every lie was caught in each of the eight runs that told them.** These are all the runs that were made. The loopback machine had a load average of about 100.

| commit | run | appends acknowledged | renewals | deliveries | cursors saved |
| --- | --- | --- | --- | --- | --- |
| 24333c0 | seed 1107, 5 nodes | 217,833 | 22,985 | 343,970 | |
| 24333c0 | seed 52361, 5 nodes | 226,462 | 24,997 | 357,832 | |
| 24333c0 | seed 2, 3 nodes | 180,536 | 20,280 | 283,190 | |
| 24333c0 | seed 7741, 5 nodes | 209,746 | 22,442 | 335,941 | 2,106 |
| 24333c0 | two rolling restarts of 5 nodes, 10 s of retention | 106,507 | 11,854 | 167,178 | |
| 24333c0 | the same, with saved cursors | 107,340 | 12,494 | 166,110 | 1,121 |
| 24333c0 | virtual machines | 615,778 | 48,038 | 971,362 | 4,381 |
| 58c015a | seed 90413, 5 nodes | 232,811 | 25,338 | 366,571 | 2,280 |
| 58c015a | seed 2, 3 nodes | 177,778 | 21,566 | 278,892 | 1,851 |
| 58c015a | virtual machines | 687,444 | 53,977 | 1,089,606 | 4,839 |
| 39a0db1 | seed 66029, 5 nodes | 230,091 | 25,732 | 367,842 | 1,782 |
| 39a0db1 | seed 2, 3 nodes | 187,445 | 22,990 | 295,146 | 1,701 |

The virtual machines were of the same sizes as before, under the same load. Each run had four cuts of a node from the clients (a different node each time, one cut one-way), a power cut of one node, a minority of two cut off, wall clocks moved by +50 and -30 hours, and a power cut of all. An unsynced file again came back empty on all five.

- **Finding 1 is gone.** Seed 2 on three nodes, which had shown it in both its runs, passed on all three commits.
- **Finding 2 is gone, and the cuts did reach it.** At 58c015a, 47 leases of 1 s went over a second without an acknowledged renewal, and none was lost; at 24333c0, 42. The longest gap was 1.35 s, and such a lease is kept for 1.7 s, so about a third of a second was to spare, with round trips of 1 to 2 ms.
- **Silent leases go on time through rolling restarts.** The latest expiry came 1.08 s and 0.85 s after its TTL. With crashes and outages it was up to 32 s, which is still not judged.
- **One gap in the documents.** guarantees.md gave a passed deadline as the only cause of an unknown outcome. A write can also end that way sooner, as when the shard has forgotten an earlier attempt at it.

## The third check

An independent review listed the promises again after the hot path was rewritten, and read none of the implementation. The audit gained tokens (D7), two lost disks and `accept-loss` (D8), a wiped zone, a short retention, and nine lies. No check was loosened. The first run of `-loss` was abandoned: the script took the exit status of a dry `accept-loss` for a failure.

**P1 to P5 held in every run. L2 broke in two, before it was fixed.**

On loopback, on a virtual machine of 8 cores, up to three runs at a time, with 3 to 12 nodes and new seeds. Every promise was kept, and every lie was caught. In each of the 16 runs with `-loss`, about 11,500 acknowledged records were lost, and every reader was told.

| commit | runs | of them `-tls` / `-zones` / `-loss` | appends acknowledged | renewals | deliveries |
| --- | --- | --- | --- | --- | --- |
| d2247af | 16 | 5 / 3 / 3 | 3,229,433 | 343,006 | 5,104,961 |
| f34b184 | 5 | 1 / 1 / 1 | 1,020,633 | 110,056 | 1,609,407 |
| 8a96e93 | 9 | 2 / 1 / 3 | 1,707,838 | 171,437 | 2,700,633 |
| dab308c | 7 | 1 / 1 / 3 | 1,348,261 | 139,034 | 2,129,243 |
| 2b05fb1 | 7 | 1 / 1 / 3 | 1,297,611 | 126,484 | 2,044,875 |
| 32ba5b2 | 6 | 0 / 0 / 3 | 1,001,308 | 100,397 | 1,567,681 |

On separate virtual machines, of the same sizes and under the same load as before:

| commit | faults | appends acknowledged | renewals | deliveries | broken |
| --- | --- | --- | --- | --- | --- |
| d2247af | Power cuts: two of one node, and six of all (on slow disks, in a partition, during a repair, with a wipe). Partitions of each earlier shape. Packet loss. Wall clocks moved by up to 80 hours. The epoch store's leader destroyed and replaced. | 1,897,009 | 150,022 | 3,043,486 | nothing |
| f34b184 | 20 s of retention. Nodes flapping from the clients. Four power cuts of all; a node and a minority away for longer than the retention. Wall clocks moved. | 862,015 | 68,864 | 1,367,499 | nothing |
| 8a96e93 | Flapping. Power cuts of one node while the clients are cut from another, and two of all. Partitions, one-way too. Wall clocks moved. The leader destroyed and replaced. | 919,046 | 73,435 | 1,472,695 | L2, twice |
| dab308c | The same, up to the replacement. | 673,870 | 54,899 | 1,084,898 | nothing |
| dab308c | Ten times: the clients are cut from one node, and 5 s later another loses power. | 614,434 | 50,899 | 972,007 | L2, twice |
| 2b05fb1 | The same ten, and ten more power cuts during one long cut. | 992,880 | 81,373 | 1,576,613 | nothing |
| 32ba5b2 | As at 8a96e93, up to the replacement. | 606,027 | 45,962 | 970,589 | nothing |

**Finding 4: a lease of 1 s could expire when the clients were cut from its writer and a second node then lost power.** It happened in two of twelve such cases, to two leases each time, though the holders could reach three healthy nodes. Appends to the first node's shards waited up to 2.8 s and 1.8 s, where 0.5 s is usual, and such a lease is kept for 1.7 s. None went early, and no lease of 3 s or 10 s was lost. My guess is that the second node was the client's relay, and that the client was slow to give it up. The record can't show that. The clean run on dab308c was luck: only the timing of garbage collection had changed.

2b05fb1 and 32ba5b2 fix it. On the first, no write waited over 680 ms in 20 such cases. That is fair evidence, not proof: a scripted test found a path that was still slow there, which these runs didn't reach. The second closes that path, and met only one such case here.

## The fourth check

An independent review listed the promises again, and read none of the implementation. The audit now judges [how late a silent lease goes](../../lab/audit/README.md#when-a-silent-lease-is-due) (L1). The load gained updates by old holders, partial listings and watches that start at a listing, and there are two more lies. guarantees.md was too vague to judge L1 by, and was rewritten.

**P1 to P5 held in every run. L2 broke in two runs and L1 in one, before they were fixed.** These are all the runs, with 3 to 9 nodes and new seeds on loopback, at load averages of 70 to 190:

| commit | runs | of them `-tls` / `-zones` / `-retention` / `-loss` | appends acknowledged | renewals | expiries | failed |
| --- | --- | --- | --- | --- | --- | --- |
| ea65476 | 1, L1 not judged | 0 / 0 / 0 / 0 | 215,223 | 25,329 | 654 | nothing |
| 0e249cf | 6 | 1 / 1 / 1 / 1 | 1,485,440 | 152,705 | 4,582 | nothing |
| 8514e35 | 2 | 0 / 0 / 0 / 0 | 486,068 | 41,992 | 1,346 | nothing |
| 718faf1 | 9 | 2 / 1 / 2 / 2 | 2,008,998 | 188,243 | 5,581 | nothing |
| 78627e4 | 11 | 2 / 1 / 2 / 3 | 2,406,618 | 217,366 | 6,866 | one lie was missed: finding 8 |

On separate virtual machines, as before, but with a client of 8 cores from 718faf1 on. A *rack* is two nodes, cut off from the other three and from the clients. The last four records were falsified too, and all 32 lies were caught in each.

| commit | faults | appends acknowledged | renewals | expiries | broken |
| --- | --- | --- | --- | --- | --- |
| b78d4f0 | Power cuts of one node, and two of all. A node and a rack cut off; one-way cuts. Clients cut from a node that was lately paused or slow, and then another loses power (7 times) or is paused (4). Wall clocks moved by +50 and -30 hours. | 1,048,973 | 76,301 | 1,990 | L2, 10 times; L1, once |
| 8514e35 | Five cuts of a rack, for 1.5 to 28 s, two of them one-way. A minority that the clients still reach. Clients cut from one or two nodes. | 678,361 | 49,986 | 1,346 | nothing |
| 718faf1 | As at b78d4f0, without the four pauses. A minority that the clients still reach. A machine destroyed and replaced, and a power cut of all as it starts. | 1,252,452 | 91,299 | 2,366 | nothing |
| 718faf1 | 20 s of retention. A minute of 2% packet loss. Wall clocks moved. A node and a rack away for longer than the retention. A power cut of all. A rack flaps four times, and is then cut. | 858,055 | 62,404 | 1,673 | L2, twice |
| 78627e4 | The same, and four more cuts of that rack. | 1,022,780 | 74,911 | 2,049 | L1, once: the checker's mistake, we think |
| 78627e4 | As in the first run of 718faf1. | 1,233,699 | 90,885 | 2,303 | nothing |

- **Finding 5: unplugging a rack evicted live leases**, of 1, 3 and 10 s, whose holders reached three healthy nodes. A shard with two replicas in the rack kept its quorum there, heard no renewals, and expired them all. a3bceac stops lease time for a writer in a minority.
- **Finding 6: a silent lease went 7.2 s late.** By its timing, a renewal went into a connection that had just been cut, and the kernel delivered it 13 s later, after the client had given that connection up. a3bceac resets such connections.
- **Finding 7: after a rack had flapped, cutting it still evicted two leases of 1 s.** False alarms had made the writer slow to notice. An independent review found this in the simulator first, and the machines confirmed it. 2b6b67e fixes it.
- **Finding 8: after `accept-loss`, a watcher that resumes from the cursor of its resync is told to resync again**, in 11 of 11 such resumptions, all of registry watches. It is told, and gets a snapshot, so no answer is wrong. It is by design, since a watcher that had seen the lost changes can have the same cursor, and guarantees.md now says so.
- **Silent leases go on time.** At 78627e4 none was known later than 0.85 s after it was due, and that includes the 700 ms of a short TTL. With the documented delays, the latest went 40 s after its TTL.
- **2% packet loss causes needless failovers**, and broke no promise. On the 104 shards that the load writes, its minute brought 167 epoch changes at 718faf1 and 28 at 78627e4, of which 75 and 10 changed the writer. Writes waited about 170 ms at p99, and 754 ms at most. That is one run each.

The checker was changed three times after it failed, and each time the same record was checked again:

1. At b78d4f0 it also reported three leases that waited 3 s after a heal, since `audit record` didn't know when faults ended. 8514e35 gives it the times. [An independent review](changed-tests.md) found that too loose, and tightened it.
2. The L1 report at 78627e4 was a 10 s lease that went 4.1 s late, 10.09 s after its shard had skipped an epoch and kept its writer. The timing fits a handover to a node that had just been cut off, and a failover back, which may add a TTL. The record can't prove that. 440afc2 lets a skipped epoch count as a change of writer.
3. The missed lie had landed on one of finding 8's second resyncs, where it crosses no loss. It is now told about the first resync.

## What this doesn't show

- Flipping bits in *every* file looked stricter, and passed four times, but it destroys both copies of the node's identity. The node then sets its data aside and joins as a new one, which is only a wipe. So the audit damages the large files, and damage to the small ones alone is untested here.
- The latest expiry came 30 s after its TTL, in a run with outages of 12 s, and 39 s in the third check. Those checks didn't judge that figure. The fourth judges each expiry, but only a probe tells it what the writer went through.
- The README lists what isn't checked at all.

## After forwarding and producers

Another independent check was written from the documents and the public API alone. In six runs on five nodes it made 64 faults, and recorded 1.33 million appends by direct, forwarded and gRPC callers. It found no breach of P1 to P5, L2 or L3, and caught 30 planted lies.
Its first run failed two checks of its own, and it changed both. One had taken the documented hold after a mass silence for late expiry. The other wanted a read's *stated* staleness within the bound that was asked for, which no document promises. It now allows the call's duration on top. Nobody has checked those changes.

It passed again at c093469, without its parts for datagrams. It doesn't cover power cuts, partitions between nodes or retention.
