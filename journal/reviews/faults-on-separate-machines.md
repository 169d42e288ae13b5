# Faults on separate machines, repeated

An independent review repeated its earlier faults on [the new rule of health](../reacting.md), before the last few fixes. The guarantees now state the limits in notes 1 and 2, and the message in note 4 was changed. Notes 3 and 5 are open.

**P1 to P5 held in all six histories, with 11.4 million acknowledged appends.** Live leases were lost in one row, and some silent ones went late: see the notes.

## What is promised

- **P1** An acknowledged write is saved once, at one position. A refused one never appears.
- **P2** A sealed epoch stays sealed, and has one writer.
- **P3** A watch is ordered, complete and free of duplicates, or says resync.
- **P4** Reads state a true staleness. A minority takes no write, and no write hangs.
- **P5** No lease expires early, and expiry is final.
- **Progress:** a silent lease goes within 2 s of its TTL, unless expiry is on hold (L1). A holder that keeps trying keeps its lease (L2). No resync comes within the retention (L3). With a quorum, the cluster goes on (L4).
- **The documents add** one client's order, whole batches, linearizable conditional appends and saved cursors, that an old or empty disk catches up before it votes or answers, and that status names what is wrong.

## The runs

Five 2-core servers in three zones (2, 2, 1), or three in three, with a round trip of 2 to 4 ms, default flags, and about 3,600 appends/s with leases, watches and look-ups.
The busiest VMs were near 100% busy, tunnels included. Each fault ran once, for 15 to 30 s unless stated.
The recorder was the audit, with 1,536 streams so that all 256 shards had load. The earlier review had another recorder and an MTU of 1,500, not 60,000, and its calm p99 was 33 ms, not 21. So compare rows with calm, rather than trust small differences.

Waits are in ms, and the earlier review's figure is in brackets. "Settled" is from 3 s into the fault. Epoch changes include the return.
Calls have a deadline of 10 s, so a wait given in seconds is the length of the outage, in which appends failed.
Leases were held through 6 clients, or through 32 in rows with a †.

| fault | longest wait | settled p99 | epoch changes | leases lost | P1-P5 | status |
| --- | --- | --- | --- | --- | --- | --- |
| none, 95 s † (5 minutes) | 47 (94) | 25 (33) | 0 (5) | 0 | held | true |
| the leader cut off | 101 (169) | 24 (30) | 354 (276) | 0 | held | true |
| a node cut off from its peers only | 98 (199) | 20 (35) | 358 (560) | 0 | held | true |
| one-way partition | 134 (227) | 22 (30) | 614 (479) | 0 | held | true; note 5 |
| one link cut | 54 (283) | 21 (35) | 160 (150) | 0 | held | names the link |
| another link cut † | 126 | 21 | 150 | 0 | held | names the link; note 5 |
| a zone of two cut off | 178 (376) | 19 (30) | 731 (697) | 0 | held | true |
| the clients cut off with that minority, 8 s | 8,337 (9,200) | - | 396 (721) | **67** (0); note 1 | held | true: 0 serving |
| the same, twice † | 9,149 and 9,172 | - | 434 and 438 | 0 | held | true |
| pause | 110 (118) | 25 (32) | 372 (314) | 0 | held | true |
| power cut of one | 96 (156) | 24 (29) | 364 (312) | 0 | held | true |
| power cut of all, 15 s | 16.5 s (16,943) | - | 329 (423) | 0 | held | true |
| the same, one stays dead, `vouch` after 9 s † | 9,833 (10,201) | 26 afterwards (32) | 701 (555) | 0 | held | true |
| a disk at 20 IOPS, 70 s | 129 (85) | 36 (31) | 362 (310) | 0 | held | named after 9 s; notes 4, 5 |
| a disk at 500 IOPS, 45 s † | 61 (157) | 24 (43) | 0 (836) | 0 | held | named only after 40 s; note 4 |
| two disks at 100 IOPS † | 477 (526) | **105** (35); 23 after 6 s | 597 (654) | 0 | held | names both; notes 4, 5 |
| full disk, on the node that is alone in its zone | 71 (152) | 26 (34) | 560 (560) | 0 | held | true |
| 1% loss on one node | 232 (217) | 30 (34) | 0 (0) | 0 | held | "No problems" |
| 5% loss on one node | 658 (735) | **125** (45) | **54** (0) | 0 | held | "No problems" |
| 1% loss everywhere | 226 (697) | 30 (40) | 22 (0) | 0 | held | "No problems" |
| 5% loss everywhere | 755 (765) | 296 (272) | 80 (182) | 0 | held | names no fault; one node had 2 minutes of probation |
| 50 ms more delay on one node | 243 (187) | 33 (39) | 144 (315) | 0 | held | true: "slow network" |
| a clock an hour on, and back † | 44 (60) | 22 (33) | 0 (0) | 0 | held | true |
| a machine replaced by an empty one | 142 (160) | 27 (33) | 407 (336) | 0 | held | true |
| rolling restart, 12 s apart | 73 (155) | 28 (43) | 1,751 (1,921) | 0 | held | true |
| **with a retention of 40 s †:** a voter back on an old copy, another frozen for 20 s | 20 s, for 152 shards | 23 afterwards | 427 | 0 | held | names the frozen node |
| a node back empty, another frozen for 15 s † | 15 s, for 40 shards | 26 afterwards | 619 | 0 | held | names the frozen node |
| one node killed and started five times, 8 s apart † | 115 | 18 | 1,402 | 0 | held | true |
| power cut of all, 2 s, one back on an old copy † | 3,025 | 18 afterwards | 348 | 0 | held | true |
| **three nodes:** one killed | 90 (149) | 30 (40) | 85, with no return (256) | 0 | held | true |
| then another stopped by SIGTERM for 6 s | 6,474 (6,741) | 23 afterwards (75) | **983**, with both returns (385) | 0 | held | true |
| power cut, one absent for 20 s, `vouch` after 6 s † (17 s) | 6,734 (19,249) | 19 afterwards (77) | 728, with its return (364) | 0 | held | true |
| that twice over, with a different node absent † | 5,738 and 6,250 (5,497 and 6,397) | 18 afterwards (80 and 39) | 384 and 726 (381 and 386) | 0 | held | true |
| the same, a minute after a copy was restored and synced † | 5,561 | 20 afterwards | 730 | 0 | held | true |
| the same, where that copy was never synced | 42 s: `vouch` can't help; note 3 | 22 afterwards | 460 | 0 | held | names the damage |
| one dead, another back on a copy from a clean stop | 614 (1,954) | 381, over the restart (165) | **979**, with both returns (389) | 0 | held | true |
| that copy and a stale node, the good one frozen for 20 s | 21 s: it rightly waits (24,330) | - | 427 (779) | 0 | held | names the frozen node |
| one back on an old copy, another frozen for 15 s † | 15 s: it rightly waits | 21 afterwards | 555 | 0 | held | names the frozen node |
| one back empty, another frozen for 15 s † | 15 s: it rightly waits | 21 afterwards | 820 | 0 | held | true |
| one dead, another killed and back on an old copy † | 18 s, until the dead one was back | 19 afterwards | 566 | 0 | held | names the dead node |
| a disk at 20 IOPS, 40 s | 55 (419) | 24 (140) | 400 (1,316) | 0 | held | named after 11 s |
| a full disk | 76 (227) | 23 (124) | 555 (725) | 0 | held | true |

## Notes

1. **With six clients, 67 live leases expired** while all clients were cut off with a minority for 8 s (L2). None expired early. They could still reach two nodes, and kept trying.
   The hold for a mass silence takes ten clients. With 32, the same fault lost none, twice. So "an outage of a rack or of the clients' network evicts no holder that keeps trying" is true only from ten clients up.
2. **With 32 clients, 342 silent leases went later than the audit's L1 allows.** It allows no hold on expiry, since it was written for six. Status showed a hold each time.
   338 fell silent in the last 8 s of the load, at whose end half of the holders go silent together. Leases with a TTL of 1 s then stayed for up to 31 s, and those with 10 s for up to 43 s. The guarantee says "3 TTLs", and not whose. The other four were 2 to 4 s late, just after an outage.
3. A data directory was restored by `cp` with no sync, and the power cut 215 s later damaged its six log files. The node found that and couldn't be vouched for, as documented.
   `vouch` said only "No node is in a wait that vouching would end", and exited 0. With logs cut short on one machine, repair restored every record.
4. Of any slow disk, status says "it still writes its shards, because the cluster can't spare another node". It said so with four healthy nodes of five, and for 5 s of a node whose WRITES was 0. The documents say that a slow disk moves nothing by design.
5. Four times, 2 to 5 s after a fault was noticed, one poll said that 3 or 4 shards had "no writer that answers and can commit". No append waited over 477 ms then.

Not run: five calm minutes, an MTU of 1,500, TLS, `node remove` after `vouch`, and the gRPC, HTTP and DNS ways in.
