# The independent check

The bench and the simulator were written with the implementation in view, so they can share its blind spots. [audit/](../audit/README.md) was written from the documents and the public client alone, without reading `internal/`. Its README lists the promises and the checks.

**P1 to P5 held in every run. No acknowledged write was lost, no lease ended early, and no cluster got stuck.** Two lesser promises broke: see the findings.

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

1. **A read can state more staleness than it allowed (D4).** With `MaxStaleness` of 200 ms, answers stated up to 959 ms, the worst just after nodes woke from SIGSTOP. The stated figure was true, so P4 held. 4ea9770 fixed it for reads of the log. I took the next two clean runs for the end of it, which was wrong: seed 2 on three nodes still showed it for look-ups, at up to 863 ms. That is still open at 862f1a2.
2. **Leases with a TTL of 1 s expire when the clients lose one healthy node (L2).** Their holders could reach the other four, and kept renewing. All 17 had the shortest TTL allowed, and went within about 1.5 s of the cut; those of 3 s and 10 s survived. None went early, so P5 held. 9ff3ff3 is meant to fix it. The audit has not confirmed that, since it takes a real partition.
3. **`tideline status --check` passed during a repair.** It said "No problems" while a replaced machine had 518,116 records to copy, so a script that replaces disks in turn would have gone on too soon. 9ff3ff3 makes a backlog a problem.

## What this doesn't show

- Flipping bits in *every* file looked stricter, and passed four times, but it destroys both copies of the node's identity. The node then sets its data aside and joins as a new one, which is only a wipe. So the audit damages the large files, and damage to the small ones alone is untested here.
- The latest expiry came 30 s after its TTL, in a run with outages of 12 s. The audit doesn't judge that figure.
- The README lists what isn't checked at all.
