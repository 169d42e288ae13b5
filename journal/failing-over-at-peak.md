# Keeping the quick failover on at peak load

## The problem

[Timing by the stream](detecting-by-the-stream.md) and [hedges](hedging-to-the-successor.md) both switched themselves off when a node was short of CPU. At Harborline's peak on a shared machine that was much of the time, and a silent node then cost 400 to 1,100 ms: more than without them.

We built a tracer that marks each step of a failover in every process, with each collection, long round and slow sync beside it. It is patched in at build time, so the product carries none of it.

The first traces showed three things.

- **"Busy" did not mean full.** In one run nodes said so in 88 of 104 samples, while turns took half of their time. The flag is set by a mean wait of 4 ms and cleared at 2 ms, and a crowd's rounds are 2 ms apart.
- **Most long waits had nothing to do with the fault.** The median calm second had a wait of 70 ms. The generator's collections took 70 to 130 ms, and all five nodes collected in the same moment every 2.1 s.
- **After the new epochs, the machine is full.** Clients merged 4,100 messages of routes, and sent up to 8,400 hedges where 3,000 appends waited.

## Detection

| what turned stream timing off | now |
| --- | --- |
| The partner says that it is busy. | Nothing. Its keepalives don't wait for its turns. |
| Most nodes' heartbeats have been late. | Only lateness that neither end's long turns explain, or lateness together with gaps of over 24 ms. |
| This node had a turn of over 60 ms, and the cluster has no room. | Only if another node missed it meanwhile. |
| Real stalls of a whole process. | As before, since [they still need patience](reacting.md). |

A failover needs both followers, so it waited for the one that had learnt the longest gap. A node now agrees with another's suspicion after the least timeout, 20 ms. In the simulator that takes one such failover from 57 ms to under 35.

Hedges are now refused only when turns take over 80% of the time, or nodes are overloaded, ration or have full links. A hedge also stays for 30 ms though its writer is heard, since a write is hedged only once.

### What failed

- **Dropping the rule for late nodes altogether.** A growing overload on all nodes then ended 7 epochs.
- **Counting the partners that had stalled,** to notice packet loss. Each node sees too few of those stalls.
- **More patience with a second node while one is silent.** One cell of the sweep got worse (635 ms against 536), and the cell that it was meant for hardly changed.
- **Letting followers stream too.** With two slow nodes, 45 to 84 batches of epochs ended, against 41 to 66.

## Harm that we found on the way

These are from the simulator, each change by itself.

| cause | change | before | after |
| --- | --- | --- | --- |
| A follower sealed an epoch whose other replicas were both silent. The writer had only stalled, and lost its shards after it was back. | Such a seal waits 400 ms. | `5n-0z-load70-stall10s-nofault`: 709 ms | 542 ms |
| A node that had thawed was swamped by its own repair. | With no CPU to spare, repair takes short pages, and rests twice as long as each took. | `9n-3z-load70-calm-frozen`: 2,477 ms | 593 ms |
| A verdict of slowness lapsed whenever the others were late for a moment, and replicas moved back and forth. | Time spent slow is made up for slowly. | Two slow nodes, on six seeds: 74 to 117 batches of epochs | 41 to 66 |
| With light packet loss everywhere, two unrelated stalls made a node slow. | The margin grows sooner. | 5 of 30 seeds | 2 of 30 |
| One node kept an idle disk's verdict of "stuck" that the others had dropped, so a shard moved every 5 s for ever. | A disk whose mean is over 100 ms goes on being measured. | | |
