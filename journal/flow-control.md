# Appends wait in the clients, for credit that a node grants by the delay of replication

It supersedes [pacing writes in the client](pacing-writes.md).

## The problem

With links of 100 Mbit/s that were 63% used, freezing one of three nodes for 5 s left 8 of 890 appends a second acknowledged 45 s later. After a burst, none were.
The report blamed resent payloads. Treating every refusal as BUSY had not helped.

Unless a line says otherwise, real runs are `workloads/overload/*.json` on four cores of a busy machine, once each. The figures of a larger machine are in [performance](../docs/performance.md#overload-and-bad-networks).

## The causes, as measured

1. **A full link is shared by connection.** In the simulator, three times the capacity gave 7 appends a second within 2 s, with no epoch change and before anything was resent. Fifty clients' connections left the two that replicate a few percent. Resending only keeps the link full afterwards.
2. **A node that returns fetched everything at once, and twice.** Each of 256 shards replayed what it had missed, which repair then fetched again: 65 MB for 36 MB in the story.
3. **A full link was taken for a slow node.** The bench also watches every shard, so a writer sends each event three times. After the thaw the two writers' links were 92% used. One was relieved, which overloaded the other. With everything else in place, that alone gave waits of 2 to 4 s for 20 s.

## What was built

- **One signal.** The detector's pongs already travel behind records on the replication lane, 50 times a second. Their delay beyond the quickest, in either direction, is the queue that matters. It leaves out the disks, so a slow disk or a far node is no congestion. A calm cluster sends nothing new.
- **Credit, only under overload.** After 100 ms of delay for 100 ms, or when pending writes fill their memory, a node tells its clients. They then send a `Want` behind their writes, and the node grants tenants and then sessions in turn.
- **A rate, held by a proportional-integral controller** at a delay of 30 ms. A wait for the CPU counts for a third.
- **An allowance in the client** of bytes that aren't known to have arrived, for a slow link at its own end. It begins at 256 KiB, and doubles with each prompt `Want`.
- **Offers.** A retry of 8 KiB or more first asks, without its payload, whether it is stored or would be taken. A failover's resend doesn't, since that would cost a round trip.
- **Giving up early.** In a backlog older than the timeout, every write at the front is about to expire. One that has waited in line gets no more than its last second, and is refused.
- **A window for each follower**: 512 KiB and what it has acknowledged in the last 250 ms.
- **Repair and catching up yield** at a mean delay of 8 ms, and a replica that lacks more bytes than a checkpoint has fetches that.
- **A link that has been full has no room** for 15 s. So nobody is relieved onto it, and its node hands shards back at once.
- **A gRPC pipeline** reads only what it has finished in the last 250 ms while its token's appends wait for credit.

| the freeze, on real processes | acknowledged | longest wait | calm again |
| --- | --- | --- | --- |
| before | 47%, and none at the end | never | never |
| credit, windows and offers; repair by a window that heeded only this node's link | all | 4.4 s | 23 s after the thaw |
| and a checkpoint in place of the replay; repair heeds its source's link too | all | 2.9 s | 26 s |
| and a full link has no room | all | 1.7 s | 15 s |
| and shards go back at once; repair by a rate | all | 0.10 s | 14 s; p99 under 50 ms meanwhile |

## Designs that were weighed

| design | why not |
| --- | --- |
| Stop reading, as Kafka does | Renewals share the socket, so each client would need a second connection. The link's queue also stays full, since TCP stops only when its buffers do. Reasoned, not built. |
| A window in each client | With 100 clients, one 8 KB event each already fills the queue, so a window must go below one write. Each of 1,500 clients gets too few samples to find it. Reasoned. The old pacing was of this kind. |
| Credit at all times | A lone append would wait a round trip, or a node would have promised more than it can take. |
| A pool of bytes in flight, in place of a rate | A frozen client or a dead shard holds part of it, and it needs the time of a commit with no queue, which a slow disk changes. Reasoned. |

## What was tried, and wrong guesses

- **One target for all nodes.** A node sees its partners' queues too, so any split lasted: 470, 470 and 104 appends a second, for 74% of the capacity. With a target that grows by a node's shortfall it is 470 each within 6 s, and 96%.
- **Signs of life for clients that wait.** Five a second for each took a tenth of a simulated node. Clients now ping, as they do for a watch.
- **Dropping a `Want` when the line was empty for a moment** lost the client its place, again and again.
- **A rationing node heeding its worst partner,** so as not to starve one that forwards. It showed no gain, and one weak partner could have throttled all. Removed.
- **How much repair yields is a trade-off.** To copy 5 s of traffic with 37% of a link takes 8.5 s at best, with a full link. Yielding at any sample over 5 ms gave a calm p99 at once in the story, but 150 kB/s: five minutes with two copies. A mean of 8 ms gives 3.7 MB/s, and a p99 of 30 to 50 ms against 10 for 14 s. We kept the second.
- **Repair that grew e-fold in 500 ms after yielding** overshot about once a second. Over four seeds of the story, the longest wait during repair was 40 to 54 ms. With 2 s, and shrinking half as fast, it was 28 to 39 ms, and repair took no longer.
- **The quickest ping, remembered for good,** made a longer route look like a queue, and repair crawled from then on. It is now forgotten after 3 to 6 s, unless either end rations.
- **Pings at the heartbeats' rate** made the controller useless with `--suspicion 1s`: a p99 of 3.7 s against 0.17 in one cell of the sweep. They are now at most 20 ms apart while there is a queue.

## Hedged writes

A hedge must never be able to feed a collapse, which is when every write has waited and would be hedged.

1. **A hedge spends the successor's budget** (`hasRoomFor`, `spend`), and never joins the line or sends a `Want`. So none goes to a node that rations, and all of a client's are within one allowance.
2. **None is sent for a write that has not been sent, or while its writer rations.** That wait is a queue, and no silence.
3. **The successor counts a hedge as an append that has arrived,** which `noteAppend` does before it is parked. If hedges delay replication it rations, and they stop within a round trip.
4. **A hedge of `worthOffering` or more is an `Offer`.** It is parked like a write, and answered SEND the moment the successor serves.

## What is left

- A single `Append` over gRPC or HTTP has crossed the link before the node can object. It waits for credit in the gateway, which holds back callers with a bounded number of calls. [Callers without a bound can fill a link](../docs/limits.md#overload).
- Go programs from before credit ignore it. They still pace themselves, and newer clients are left at least a quarter of what those send.
- Reads of history and watchers that were behind didn't yield to replication. They now share [one budget](one-budget.md) with repair.
