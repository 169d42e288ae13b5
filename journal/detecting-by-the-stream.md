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
