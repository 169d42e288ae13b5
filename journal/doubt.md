# One rule for when expiry waits

**Superseded** in part by [unheard leases](unheard-leases.md): a hold on a guess now delays only the expiry.

**Now:** while a writer doubts that a holder can reach it, its lease doesn't run down, and every answer says why. The rule is in `registry/doubt.go`, and [guarantees.md](../docs/guarantees.md#leases-without-a-linger) has it in full. This page tells how it began. Its limits and its test for a mass silence have since changed: see [proof](bugs/expiry-without-proof.md), [holders that are cut off](bugs/holders-cut-off-together.md) and [the warning](bugs/the-dead-listed-without-a-warning.md).

## The problem

Four mechanisms answered one question, "is this silence ours or theirs?": a lease clock that stopped, a grace of 3 s, a test for being in a minority, and a hold on mass expiry. Each had been added after a failure ([bugs.md](bugs/early-bugs.md#lease-timers-handovers-and-the-hold)). Only the hold had a bound, and only the hold showed in answers.

An independent review found that dead instances stayed listed, without a warning:

- for ever, after three drained nodes of six were stopped, or after half of the nodes died with two voters among them;
- for ever, with a round trip of 220 ms between replicas, or a writer that stalled for 310 ms every 3 s;
- for five minutes, after one zone of three was lost.

On separate machines it found the opposite fault too. With all clients cut from the majority for 8 s, 107 of about 600 leases of 3 s expired during the cut, and 139 gRPC leases of 10 s expired 3 s after it.

## Why the hold leaked

We staged that cut in the simulator: five nodes, 3,000 leases, a fifth of them with a TTL of 3 s, and the clients left with two of the nodes. We have no record of the original run, so these causes fit its numbers, and are not proved to be its own.

| clients | voters on their side | expired in the cut, before | now |
| --- | --- | --- | --- |
| 16 | 0 or 1 | 0 in 10 runs | 0 |
| 16 | 2 | 152 to 269 in 6 runs, 62 to 104 on each node that leaked | 0 |
| 8 | any | 880 to 1,287 in 16 runs | not run: under ten clients are still no mass silence |

1. **A shard that was down hid the silence.** Leases of 10 s outvote those of 3 s at first, so the hold relied on its second test, "no renewal arrives at all". That took the most recent renewal of any shard, each on its own lease clock. A shard that is sealed and can't get a new epoch has a stopped clock, so its last renewal stayed recent for ever. Leaving out those shards, and changing nothing else, brought all six runs to 0. Our first story didn't fail: it had the voters on the majority's side, where every shard gets a new epoch.
2. **Leases ran down during the hold.** It ended when half of the holders were back, and left the rest 3 s. TCP doubles its wait, so a connection that sat through a cut of 8 s resends at about 12.6 s. In a story where 4 holders of 16 return at 13 s, all four lost their leases.
3. **A gateway counted as one client**, however many called it, which can bring a fleet under ten. The gateway now passes on which connection each registration came from.

## What we chose

We built one design. The alternatives here were reasoned, not measured.

**The bounds are in each lease's timer.** A limit on the length of one doubt, kept by the node, is defeated by a doubt that comes and goes, and by every handover. A timer instead counts the doubt and the grace that it has had since its last renewal, and hands both counts on.

**There is no lease clock any more.** Deadlines are on the node's clock, and a sweep in doubt moves each one later, so the rule can't cause an early expiry. That visits every lease ten times a second, as the hold's review did whenever a timer woke, so the heap of timers went too. A sweep of 12,000 leases takes 63 µs (`BenchmarkSweep`).

**The grace is an allowance, not a flag.** With a flag, a hiccup that gives a lease 100 ms would leave it nothing for the outage that follows. After a mass silence the grace is a whole TTL, because half of it has gone before the silence can be seen.

**Old silence is no evidence.** A node that has been silent for `--away-after` leaves the count of the minority test, whether or not the epoch store can mark it away. A lease that has been silent for 3 TTLs leaves the count of a mass silence, so a fleet that really died goes after about 4 TTLs, as before, and not after five minutes.

**A quorum shows in confirmations that keep arriving**, and no longer in their age, which grows with the round trip.

**Losing half of the near nodes is only an early warning.** It ends as soon as a majority of all nodes has been heard since, which takes about a second after the loss of a zone.

**Overload is one more reason.** The poller knows when it last left nothing unread, and the inbox how long renewals have waited, and whether it turned one away. In `limits/overload.json` on two cores, nodes reported this doubt twice and lost no lease; we didn't run it without. At 8% of Harborline on four cores there was no doubt, and the latest expiry was 119 ms after its TTL.

**The 700 ms for short TTLs stay.** A writer can't see that one holder's path has failed, so no doubt covers it. Without them, `TestTheShortestLeaseSurvivesACutBetweenItsHolderAndTheWriter` fails.

## What failed

We first left drained nodes out of the minority test altogether. One seed in 3,000 then lost a live lease: of four nodes, a rack of two was cut from one working node and one drained one that still ran, and took itself for two of three. Drained nodes now count, unless they are the only ones that are missing. After that, 10,000 seeds passed, with overload as a new fault, and so did the audit's run of faults.

## The price

- A rack that is cut off for longer than `--away-after` expires the leases of holders on the other side.
- A client that can keep a node behind on reading can keep its dead instances listed for `--away-after`. Answers and status say so.
- A change of writer that wasn't planned still adds up to a TTL without a warning.

## A handover excused the time since the last sweep

Seed 3956 failed L1 at 9eccf4a. Its disks kept filling, its shard changed epoch some twenty times in 2 s, and a dead lease of 1 s was still listed after 2.04 s.
A writer that handed over asked whether its shard had a quorum only after it had taken up the new epoch, which nobody had confirmed yet. So it excused up to 100 ms each time.

We first blamed sweeps that fall into an epoch change, and made it take two in a row to stop the clock. That cured the seed, but no story could tell the difference, so we took it out.
A handover now goes by the last sweep's finding. Eleven handovers gave a lease 455 to 604 ms before, and 0 to 126 ms now (`TestBriefEpochChangesDoNotStopTheLeaseClock`, six seeds).

## Later: no window

The 20 s after a node, and all that dated an absence, were [removed](bugs/holders-cut-off-long-after-a-node.md) once a hold delayed only `EXPIRED`. Their last form is in 5a5ee95c.
