# An independent review of producers, the gateway's sessions and the rules for room

It read the code of [producers](../producers-in-pipelines.md), [the gateway](../gateway.md) and [the guard](../two-rules-for-room.md), and found no wrong answer.
Its verdicts on their tests are in [changed-tests.md](changed-tests.md).

## Why `since` needn't rise

A write is taken as new only if its sequence is above the producer's newest, and its `known` is at least `since`. Suppose that it is stored already.

- If the producer has been remembered ever since, its newest is at least that sequence, since it never falls. Dropping earlier writes leaves the newest alone.
- Otherwise the producer was forgotten later, so `since` is above that copy's offset. And `known` is at or below it, if it dates from before the first attempt.

A ping's `next` is what some node has applied, so it is committed, and does as a `known` whichever node answers and however far behind that is.
It tells any token how many records each shard has. One that may write under a prefix could learn that already, from the answers to its writes.

## What it mended

| fault | fix |
| --- | --- |
| A node that had just met a token put 0 in its marks for a shard that took over 250 ms to answer, and kept to that for 5 s. A caller must keep the newest mark, so a shard that had ever forgotten a producer would refuse its appends. That is likeliest in a failover, when callers move. | Such a shard is asked again for the next mark, and a pipeline's marks don't fall below the last that its caller sent. |
| A stream that went by a third member stayed there while anything was under way, which with a watch or a steady load is for ever. | New requests go straight as soon as they can. Subscriptions stay where they are. |
| A producer's writes didn't leave a former forwarder that froze. The two changes had met in a merge. It can't affect a gateway, which has one link. | The rule visits every queue. |

A caller that has sent no mark on its call can still get one with such a 0. Its appends to that shard are then refused, truthfully, until the next.

## Starved nodes do worse than before

The runs are `tideline bench workloads/harborline.json --api grpc --scale 0.2`, cut to 8 s of warm-up and 15 s. All five nodes and the bench had four cores, which is far too few.
Old and new ran side by side, on a machine with other work. "Old" is 40711d0, with its own bench. "New" has the fixes above. Both had counters added, except in the first old run.

| | acknowledged | median wait | live leases lost |
| --- | --- | --- | --- |
| old, three runs | all | 11, 15 and 15 s | none |
| old, `GOGC=100` | all but 9 | 19 s | none |
| new, two runs | 84% and 86% | 27 and 33 s | 203 and 88 |
| new, `GOGC=500`, two runs | all, and 99.8% | 15 and 19 s | 4 and 52 |

With six cores, the new code acknowledged everything and lost no lease. No run broke a safety promise.

- **There is no storm inside the node.** The token's session sent about one write for each append that it was given. It was never told BUSY or UNREACHABLE, no channel fell silent, and nothing went by a third member.
- **The storm is the callers'.** Each of the 300 left its node about every 1.5 s, with old and new code alike, and sent its whole backlog again. With the new code, about 80% of the appends that reached a gateway were resent. The nodes' handlers seldom missed a pulse, so it was late in gRPC's writers, the sockets or the bench.
- **Much of the difference goes with `GOGC=500`**, which the bench got too. The old nodes had the hand-driven collector, and 2.3 to 2.6 GB, where the new have under 1 GB.
- **The lost leases are not explained.** The bench's own renewing changed between the two as well. Locks were not profiled.

## Left as it is

- A credit or a cancellation that finds the node's inbox full ends the token's whole session, and all its watches subscribe again.
- A token's session paces its writes when a node says BUSY, but not when one is only slow: its pings go to its own node.
- Nothing bounds how long a forwarded request waits for its channel's window, and one whose caller has gone is still sent.

## With the collector back

At c093469, two more pairs of those starved runs had all but 4,969 and all appends acknowledged by the old code, and all but 1,872 and all by the new. The old lost no live lease, and **the new lost 13 in one run.**
The old bench renewed by other code, and the generator itself was 7 to 24 s late, so we don't know whose fault that is.
