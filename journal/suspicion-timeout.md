# The suspicion timeout

**Superseded** by [the rebuilt reaction](reacting.md) and [detecting by the stream](detecting-by-the-stream.md).

A node that has been silent for `--suspicion` loses its shards. That wait is most of a failover, so shorter is better, until nodes that are only slow start losing theirs. The default of 250 ms had not been tried on a bad network or a starved machine.

## How it was measured

Five 2-core VMs, joined by user-space tunnels, each ran three nodes: one for each timeout. So the three clusters met the same conditions at the same moment. Each got Harborline at scale 0.002 (300 appends/s, 256 shards) from a sixth VM. A run started fresh clusters, stayed calm for 41 s, and then froze three different nodes with SIGSTOP, for 3 s each, 8 s apart. Delay and loss applied to all that a node's VM sent. There is one run for each row, at commit 9ff3ff3.

Epoch changes while calm, all of them false failovers, and in brackets how often one node suspected another by then:

| conditions | 100 ms | 250 ms | 500 ms |
| --- | --- | --- | --- |
| none | 0 (1) | 0 (0) | 0 (0) |
| 10 ms delay, up to 40 ms of jitter | 0 (5) | 0 (1) | 0 (0) |
| 2 ms delay, 2% loss | 161 (40) | 0 (16) | 0 (1) |
| 2 ms delay, 10% loss | 770 (89) | 420 (58) | 82 (30) |
| five times the load, which filled the VMs | 45 (2) | 0 (1) | 0 (0) |
| 4 busy loops for each core | 0 (1) | 0 (0) | 0 (0) |
| 32 busy loops for each core | 954 (50) | 139 (9) | 0 (0) |

The longest append wait in each of the three freezes, in ms:

| conditions | 100 ms | 250 ms | 500 ms |
| --- | --- | --- | --- |
| none | 91, 200, 113 | 228, 302, 234 | 495, 492, 473 |
| 10 ms delay, up to 40 ms of jitter | 648, 674, 676 | 797, 796, 794 | 1059, 1057, 1076 |
| 2 ms delay, 2% loss | 508, 494, 439 | 342, 463, 414 | 513, 675, 517 |
| 2 ms delay, 10% loss | 2127, 2114, 1078 | 1866, 1724, 1499 | 1514, 1230, 1495 |
| five times the load | 464, 313, 216 | 443, 441, 427 | 987, 677, 635 |
| 4 busy loops for each core | 160, 388, 181 | 341, 339, 374 | 518, 617, 506 |
| 32 busy loops for each core | 3243, 11143, 4639 | 1102, 12231, 6450 | 1862, 1794, 891 |

In all 21 runs every append was acknowledged, no promise was broken and no live lease was lost.

## What it shows

- **In good conditions the wait is about the timeout.** With the jitter, where a plain append took 143 ms, it was 550 ms more.
- **A suspicion is not yet a failover.** At 2% loss and 250 ms there were 16 suspicions and no epoch change. A node is down only if a second one agrees, and lost packets seldom silence two links at once.
- **A timeout that is too short makes real failovers slower.** At 2% loss 100 ms was no faster than 250, and at 10% it was the slowest. The likely reason is that each false alarm earns a node more patience, up to 2 s, which is still there when it really stops.
- **False failovers are cheap until they pile up.** At 10% loss the calm append p99 was 465, 474 and 486 ms, with 770, 420 and 82 of them. But under the worst starvation a freeze set off a chain. Nodes suspected one another in turn, shards waited for more than one suspected replica, and waits reached 12 s. At 500 ms there was no such wait. We did not trace the chain any further.

[Full load on five 4-core VMs](scaling-out.md), which had no CPU to spare, points the same way. With one node cut off for 10 s, the longest wait was 7.1 s at 250 ms and 0.99 s at 500 ms. That is one run each.

## The first choice

250 ms stayed. It is the shortest of the three with no false failover at 2% loss, and 500 ms would put every silent failure at about half a second or more. 100 ms saves some 130 ms, and suits only a clean network with idle cores. On machines that are shared, throttled or nearly full, use `--suspicion 500ms`.

41 s is too short to show a rare false failover: a 0 above means no more than about one a minute.

## A timeout that follows the jitter

Once the rest of a failover was down to about 100 ms, the timeout was two thirds of [the wait](measurements/inside-a-failover.md), and it had been chosen for conditions that a healthy cluster is seldom in. We tried two ways to shorten it.

**A fixed 150 ms.** At full load on one 32-thread machine, with the busiest node cut off three times a run, and three runs of each in turn (ea65476 and 0e249cf), the longest waits were 321 to 469 ms at 250 ms, and 244 to 320 ms at 150.
Neither had a false failover. But a fixed timeout can't know when the machine is starved.

**One that follows the jitter** (`detector/timeout.go`, 315a310). A node remembers the worst lateness of any near node's heartbeat, or of its own tick, and lets that fade with a time constant of 15 s. A heartbeat may be late by 2.5 times as much,
and always by 100 ms. `--suspicion` is now the upper limit, so no failure is noticed later than before. We guessed that full load would keep it near 200 ms. In fact it was at its floor at each of these faults:

| longest wait in ms, first two faults of failover.json, runs in turn | fixed 250 ms | follows the jitter |
| --- | --- | --- |
| busiest node silent | 345, 418, 343 | 254, 260, 218 |
| leader frozen | 409, 401, 387 | 287, 271, 233 |
| CPU-seconds lost to the host | 67, 81, 4 | 24, 6, 1 |

The fixed timeout had the noisier hosts. The last pair is the evenest.

What it costs shows under starvation. Three clusters at scale 0.002 shared two cores with busy loops for 92 calm seconds, one run a row. These are the calm epoch changes, of which one false failover makes 100 to 150:

| busy loops for each core | fixed 150 ms | follows the jitter | fixed 250 ms |
| --- | --- | --- | --- |
| 4 | 0 | 0 | 0 |
| 12 | 121 | 0 | 0 |
| 20 | 177 | 118 | 1 |
| 32 | 103 | 153 | 214 |

Six more runs with 20 loops a core, on a machine whose disk and other cores were now busy too, were far worse for all three, and didn't tell them apart. In the order of the table, they had 158 to 826, 254 to 1,732 and 246 to 814 changes.
A freeze then cost 1 to 17 s with a fixed timeout. With the jitter it cost 2 to 25 s, and in one run over 1% of the appends were never acknowledged. That run's log was overwritten before we read it. At such delays its timeout is the full 250 ms, so we take that for chance, but haven't shown it.
No run broke a promise or lost a live lease.

On five separate machines, the start of 2% packet loss set off a false failover within 3 s, through suspicions at 150 ms. After those, every timeout was back at 250 ms or more. A second burst came late in that minute.

We chose the one that follows the jitter: it has the gain of 150 ms, and gives it up when there are signs of trouble. **It is not free.** A stall of 100 to 200 ms that comes with no warning now costs a failover, where it used to be sat out.
Each append then waits about as long as for a real failure, and no promise is at stake. `--suspicion 420ms` brings back a floor of 250 ms.
