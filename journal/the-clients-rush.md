# Appends go first in a failover, and hedges are there when they are needed

**Problem.** At peak, 50 ms passed between a moved shard's first acknowledgement and the last of the appends that had waited. In a profile of that time, 1,500 clients spent 122 ms of CPU on new routes: 50 in writing subscriptions and cancellations, 32 in decoding, 19 in growing stacks, and 19 in merging.

| change | why | gain by itself |
| --- | --- | --- |
| **Watches follow a route later,** by 1.25 to 2.5 times the client's usual wait for a write, and 24 ms at most | 4,000 subscriptions competed with 2,500 appends, in the clients and in the nodes. | See below. |
| A late answer to an inquiry pauses hedges for a patience, and eight times as long each time, up to 5 s | It was 5 s at once. But what makes a node seem silent often delays the ping too, so clients were paused when the real fault came. | Not measured alone. |
| No inquiry after a connection breaks | Load doesn't break connections. | One round trip, by reasoning. |
| For 300 ms after a silence or a change of writer, other nodes get four patiences | A trace had 5,000 to 8,400 hedges where 3,000 appends waited. Most were for nodes that were only busy. A second node that fails at the same moment is now hedged later. | Not measured alone. |
| No cancellation goes to a silent node until it speaks | It cost each client a system call. | 16 of the 122 ms, by the profile. |
| Routes are decoded with a few allocations, and shards share lists of replicas | They took three for each shard. | Not measured alone. |
| A watch leaves a follower that has lost all its shards | No route told it, so it waited up to 800 ms for a ping. | Not measured alone. |

## Moving watches later

`workloads/silent.json` on 32 quiet threads, in turn, with a fixed delay of 12 to 24 ms. All figures are in ms.

| | at once | later |
| --- | --- | --- |
| from the median end of an epoch to the median held append's acknowledgement | 35; 27; 32 | 14; 17; 20 |
| longest append wait | 120; 123; 94 | 96; 82; 692 |
| longest delivery wait | 569; 794; 790 | 149; 136; 704 |

The last run's generator stalled outside the failover. The delay does nothing for the long deliveries on the left.

**A wrong guess.** I put those down to watches at the silent follower. A trace then showed one or two registrations, delivered to the ten watches by prefix. Each of those read every moved shard's events since its last progress mark. A replica now remembers the offsets of the registry's last 16 changes, and such a watch skips to the first that it may have missed (`watch/quiet.go`).

**What failed.** On four shared cores, with 2,400 appends a second, the delay made both waits longer in three runs of three, and I nearly dropped it. A fixed delay also failed `TestAFailoversWatchersAreSoonCurrent`. So it follows the load, and is about 2 ms in an idle cluster.

## All together

`silent.json` on 32 threads, in turn with b18acb5 under the same generator. The nodes' changes of the same day are included. The host withheld CPU from the first pair.

| ms | b18acb5 | aa6c472 |
| --- | --- | --- |
| longest append wait | 282; 204; 209 | 121; 86; 84 |
| longest delivery wait | not reported | 183; 141; 448 |
| from the first held append's acknowledgement to the median's | | 13; 18; 13 |
| the same, to the last's | | 68; 50; 57 |

**The last held append is no earlier than before.** It fell due later than the longest did, so it no longer sets the longest wait. Deliveries miss the aim of 40 ms more than appends, and the 448 was not traced.
In single runs, a planned stop cost appends 53 ms and deliveries 60. Behind one address, at half the load, a silent node cost 104 and 663.

## gRPC callers

A caller whose own node was silent waited 400 ms for the pulse. Now it opens a pipeline to the next node after 100 ms, and moves if that pulse comes first.
At scale 0.03 on four cores, the longest waits were 102, 115 and 191 ms, against 410, 430 and 425.
A pulse every 25 ms was not built. It would triple the messages of every waiting pipeline, just when a node is overloaded.

**At half of Harborline's load this is lost in the queues.** One run took 17.8 server cores with a calm p99 of 116 ms, against 6.1 and 12 by the Go client, and its longest wait was 486 ms.
A small run's profile is flat: gRPC's writers 14%, its readers 5%, the handlers 19%, Go's scheduler 12%, and the protocol and socket threads 37%. No one patch would find a factor of two.
Go clients behind one address share the forwarding. One run at full load had a calm p99 of 300 ms, and a longest wait of 579.
Not tried: one subscription for all of a gateway's watchers of a source, and forwarding answers as bytes, off the protocol thread.
