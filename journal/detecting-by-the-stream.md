# A silent writer is found by a gap in its stream, which keepalives fill from outside the turns

## The problem

Heartbeats are 20 ms apart, and a node was suspected after 60 ms, or 120 ms in its first 14 s. That was up to half of a failover. A trial with a fixed 30 ms had raised false alarms in two runs of six.

At full load on a quiet 32-thread machine, we logged every gap between two envelopes from a partner. Most were about a millisecond. But **each node was silent for 18 to 28 ms about once in 2 s.** The collector's mark phase comes as often, and takes as long.

## Options

| option | result |
| --- | --- |
| Faster heartbeats | Not built. An idle cluster would pay, and a long turn delays them like any envelope. |
| The longest recent gap and 15 ms, with an empty envelope in each tick | The timeout settled at 34 to 40 ms at full load, because of those long turns. The first suspicion came 42 and 47 ms after the fault. |
| The same and 12 ms, with **keepalives from a goroutine of their own,** 8 ms apart | Kept. Only a stall of the whole process, or of the network, makes a gap. |

A node promises such a stream only for a second after an append, so an idle cluster sends nothing new. Gaps aren't timed for a second after some node's health has changed, since that is when turns are longest.

The second node's agreement costs one message, since both followers time the same gap. Announcing a doubt at half the timeout would save under a millisecond, and was not built.

## Where the longest wait goes

`tideline bench workloads/silent.json --steps` at 8d919d43, with a few more lines logged, on a quiet 32-thread machine. The second column is the same with the epoch store's leader frozen. Each had three runs, and times are in ms after the fault.

| | the busiest node silent | the leader frozen |
| --- | --- | --- |
| first suspicion | **81,** 36, 36 | 31, 28, 27 |
| the median tail is on two disks | 109, 56, 56 | 62, 56, 57 |
| the last epoch is closed | 142, 91, 93 | 96, 78, 87 |
| the median shard acknowledges again | 145, 94, 96 | 112, 90, 101 |
| longest wait of an append to a moved shard | **294,** 145, 147 | 171, 146, 156 |
| longest wait of a delivery | 420, 167, 193 | 196, 147, 194 |

**The aim of 60 ms is missed.** The learnt timeout was 20 to 35 ms. What follows it takes over 100 ms, half of that for the backlog. The machine is nearly full: with no fault, each second's longest wait was 40 to 230 ms, and once 383.

In the slow run a node had counted as busy until a few seconds before the fault, and the suspicion came from the heartbeats' timeout or later. Another append waited 411 ms there, 2 s after the fault. A busy node's gaps are [now timed too](failing-over-at-peak.md).

No run had a false failover. One logged two suspicions in its warm-up. These are only 14 calm seconds each, so **ten calm minutes are untested.**

## What it costs elsewhere

`make sweep` fails 3 of 39 cells, as b18acb5 does, though not the same three. That was before the excuse for a backlog was limited to short outages. Two cells have much longer waits than at b18acb5:

| cell | longest wait | at b18acb5 | the control's |
| --- | --- | --- | --- |
| 5n-3z-load50-stall60s-frozen, which fails | 1,950 ms | 980 ms | 1,443 ms |
| 9n-3z-load70-calm-frozen, with the excuse limited | 2,014 ms | 809 ms | 4,040 ms |

The second is the thaw, and not the failover, which takes about 100 ms. Neither keepalives for 150 ms nor a slower repair changed it.

On four cores of an overloaded machine, one run each, side by side with b18acb5: `noisy.json` had a longest wait of 327 ms against 336, and 1,200 changes of epoch against 1,106. `hiccups.json` had waits of 68, 142 and 63 ms against 91, 93 and 92. `squeezed.json` was not run.

**`limping.json` looks worse there,** at scale 0.02. Its flapping node cost 422 and 329 ms in two runs, against 217 and 102. There were 845 and 914 changes of epoch, against 603 and 612. That fault alone then cost 170 ms against 182, and the node got shards back three times against two. No link counted as full. This is untraced, and needs a quiet machine.

## What each later change gained

These are from the simulator.

| change | before | after |
| --- | --- | --- |
| Any envelope stands in for a keepalive | A cluster at 80% with one slow node had a p99 of 313 ms. | 285 ms. It was 284 with no keepalives. |
| No timing while most nodes are late | Light packet loss everywhere ended 15 epochs in 40 s. | None. |
| Keepalives cover a turn of 300 ms, not 100 | With two slow nodes, healthy ones were suspected as followers were replaced, and 16 epochs ended in 30 s. | None, and 3 and 0 on two other seeds. The price is that a stuck event loop is found after 320 ms, not 60. |
| A busy node sends one in 30 ms, and isn't timed | A p99 of 539 ms after a freeze. | 533 ms, which is within the noise. |
| Pings from before an outage are forgotten | A node that thawed saw a queue of 2 s, and rationed appends. | That p99 was 531 ms. |
| A node that returns within 3 s has 500 ms before it is judged slow | It got no shard back for 2 s. | Under the story's limit of 520 ms. Excusing any outage took the longest wait around a 12 s freeze from 162 to 2,206 ms. |

## Wrong guesses

- **That `--suspicion` should scale the short timeout too.** Then `--suspicion 1s` deposed a writer after a third of a second, and changed the sweep's control. A given value now turns the stream off.
- **That a heartbeat always ends the promise.** A former stand-in becomes far, and gets no more heartbeats. It suspected the writer for half a second, which a random seed showed as a lease that expired late.
- **That a node needn't learn from its own stalls any more.** Without that, a second stall cost twenty busy clusters 38 epochs, not 5.
- **That a rush of work is taken for a full link,** and so keeps two slow nodes unsettled. Taking the nodes' own pauses off the measured queue gave 0, 1 and 26 epochs against 0, 3 and 0. Not kept.

## Changes of epoch when calm

Short runs at full load had 4 to 8, and logged no suspicion before the fault. They fit the balancer's first plan, 10 s after the start. The 54 to 274 of a whole `failover.json` were not traced. Shards that move home over 10 s after a fault, once their probation has doubled, count as calm there.

The balancer also acted on chance: in an even load of bursts, a window now and then moved writers. Carrying half of each window over to the next left the first one unprotected. Each shard's load now has four typical standard errors added, which makes chance differences too small to act on.

## The bench's own part

At full load, `isolate` took 125 to 141 ms to attach its socket filters, which the kernel compiles one by one. The peers were cut within about 15 ms, but the rest of that work ran beside the failover. A connection that is wholly cut now gets a socket option instead. To compare with b18acb5, apply [this patch](measurements/quick-cut-for-b18acb5.patch) to its tree.

## Closer keepalives under load

At Harborline's load the learnt timeout was 25 to 29 ms, though envelopes come every millisecond or two. A trial (c8054b7a) logged every long gap on a quiet 32-thread machine, in three runs of 22 s for each spacing of keepalives, in turn. These are the counts of gaps over so many ms, in all three runs:

| keepalives | gap | 8 | 10 | 12 | 14 | 16 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 ms apart | as it was learnt | 4,121 | 487 | 105 | 47 | 15 | 0 |
| | without the watcher's own last turn | 280 | 31 | 13 | 2 | 0 | 0 |
| | that, at two watchers together | 58 | 7 | 3 | 0 | 0 | 0 |
| 3 ms apart | as it was learnt | 2,115 | 177 | 32 | 13 | 5 | 0 |
| | without the watcher's own last turn | 20 | 2 | 0 | 0 | 0 | 0 |
| | that, at two watchers together | 3 | 0 | 0 | 0 | 0 | 0 |

**Most of what a node learnt was its own lateness.** An envelope that lay unread during a long turn ended its gap only when that turn did. Such a gap can raise no alarm, so it is now left out, where two busy partners' envelopes show that the watcher was late and not asleep. That alone takes about 3 ms off the longest gap.
A node with over 2,000 appends a second also keeps its gaps to 3 ms, which takes off about 4 more. It says so in its heartbeats, and stops while its pings queue. The servers took 10.0 to 10.2 cores, against 9.9 to 10.2. Lighter loads are as before.

The margin of 12 ms over the longest gap stays, though no gap came near it. A minute of samples says nothing of the rare pause of a virtual machine, and a shorter timeout that buys false alarms is no gain. Even so, a pause of 19 to 27 ms of a busy node is now an alarm, where it was not. A calm hour has not been run.
