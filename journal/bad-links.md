# A node with a bad link loses its shards within a second

**The problem.** An independent check dropped one node's full-sized packets, as a wrong MTU does, and appends waited 5.2 and 9.6 s.
With 2% loss the node kept its shards, and some appends waited 0.2 to 0.6 s for as long as that lasted.

**The first guess was one new rule: judge a writer by how long its commits take.** Measuring showed that this would have helped neither case, so it wasn't built.
All runs are `workloads/lossy.json` at scale 0.5, with five nodes and their clients on four cores of a busy machine.

## A wrong MTU

The node was found slow after 0.3 s already. The time went on ending its epochs.
Its answer to a seal is small, so it got through, and named a longer tail than the followers had. The recovery then waited for a copy of records that could never leave that node, until `CopyTimeout` began it again. That repeats whenever the writer answers before the second follower.

Any two replicas' answers are enough, which the model of recovery checks for every choice of answers. So when the writer is relieved, a recovery now goes by the followers' answers alone if they suffice, and decides again if they come later.

One run then took 1.1 s to find the node slow. Clients' large appends never reached it, so it had only small records to send, and its pongs passed. The lanes **to** it were stuck, and pings don't use those.
Its own pings showed that, and heartbeats already carry their delay for [flow control](flow-control.md). A partner's lateness is now the longer of the two directions.

| | longest wait |
| --- | --- |
| before | 2.5 s; 2.3 s in the story |
| the followers' answers alone | 1.2 s; 0.37 s in the story |
| and both directions | 0.39, 0.41, 0.42 s |

## Lost packets

A commit needs one of two followers, on connections so busy that TCP resends within milliseconds. So neither commits nor pings show 2% loss.
The waits are on clients' connections, which are quiet: there a lost packet is the last one, and waits 200 ms for a timeout.

The kernel counts what it resends, and the transport already asked it about each link ten times a second. A link is lossy if over 0.5% of its packets in either direction were resent in about the last 4 s, and three times the share of the node's other links together.
That counts as lateness, so the verdict, the budget and the probation are those of any slow node. When all nodes lose packets none is blamed, as `TestPacketLossEverywhereMovesNothingOnceItIsKnown` checks. One sample counts for at most 5%, so a brief cut is no loss.

| 2% loss for 25 s | longest wait in each second |
| --- | --- |
| before | 176 to 356 ms throughout |
| after | 308 ms once. Relieved after 0.6 s, and then 11 to 30 ms |

The simulator has no TCP. It counts envelopes as resent while a story holds up their whole connection.

**Not covered.** Loss only between clients and a node, an idle cluster that sends too few packets for a verdict, and systems other than Linux.

## Tried and dropped

Rationing keeps a weak node's queues short, so we feared that it would hide slowness, and had a node report itself if it took a third as much as the others while clients waited. No story or cell of the sweep was better for it: such a node's pings are late anyway.
