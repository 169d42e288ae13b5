# On noisy or busy machines, reacting to a late node can make appends wait longer

**Open.** Rank 358: On busy or noisy machines, false alarms and failovers can make appends wait longer than not reacting would, and with no CPU to spare a failover can take seconds.

**How it showed.** At 272d62b, `make sweep` failed in 6 of its 39 cells: the p99 or the longest wait was over 1.25 times that of a control which reacts only to a second of silence. In `make sim-noisy`, one crash made an append wait 453 ms, against a target of 450. [The figures](../measurements/long-runs-after-the-fixes.md#the-sweep) are with the long runs. These are delays only: no append failed in the sweep. Just before and after [flow control](../flow-control.md) it failed in 3 cells, though not the same three.

**Cause.** One cell is traced, `9n-3z-light-stall10s-slowdisk` on seed 3. A writer stalled for 299 ms, and was replaced just before it woke. Its successor was the shard's first home, whose syncs took 80 ms. A node applies a map from Raft only after its own syncs, so the new writer learned of its epoch 131 ms after the leader, and an append waited 461 ms.

The rest is not traced. In the four cells with stalls, the cluster changed epochs 90 to 633 times and the control never, so false alarms are the likely cause there. The other two have a frozen or throttled node at 70% load. The crash took 360 ms to notice, which is the longest timeout for a node that has stalled before, and its answer came 100 ms later.

**What was tried.** [Earlier work](../reacting.md#in-the-simulator) made false alarms rarer and cheaper. In a trial, a node whose Raft sync had taken over 10 ms asked a peer for the newer map at once. That cell then passed, with 290 ms. But `3n-0z-load50-stall60s-slowdisk` still failed on two of three sets of seeds, and the trial changes how the epoch store's maps spread, so it was not kept. Nothing was tried for the other cells, or for the crash.

With [detection by the stream](../detecting-by-the-stream.md#what-it-costs-elsewhere), 3 cells failed. [One is left](../short-of-cpu.md#the-reaction-against-the-fault): when a second node stalls while one is frozen, the stand-in for both is swamped. On [a starved host](../short-of-cpu.md), calm waits are longer than at b18acb5, and false alarms more frequent.

Since [heartbeats go at least every 100 ms](late-timers-pass-with-a-long-suspicion.md), the control plays differently, and 3 cells failed where one had. They were played again at 242724a3 and at f050fa20, and show no new harm:

| cell | what it shows |
| --- | --- |
| `3n-0z-load70-calm-nofault` | Chance. No epoch ends in either run, so nothing reacts. The default's longest wait is 88 ms at both commits, and the control's went from 110 to 61 ms. |
| `5n-3z-load50-stall10s-nofault` | It is near the limit. It failed at f050fa20, with 621 ms against 458, and now passes with 536. |
| `5n-3z-load50-stall60s-frozen` | This bug, as before. On 13 of 15 seeds the default's figures are the same at both commits. Of five sets of three seeds, two failed then and three do now: seed 1's longest wait went from 1.0 to 2.3 s. Seed 10's is 2.2 s at both. |

A whole sweep then failed in the first and the last of these, and in no other. That last cell also fails for its time short of a zone, which flatters the control. On some seeds, at both commits, the control never replaces the frozen follower, probably because it judges that it has no room. The map then still has three zones, and that is what is counted.

Since a dead follower is dropped after 650 ms, [four frozen cells and a throttled one are worse](../second-failure.md#the-sweep), with longest waits of up to 2.1 s where they had 1.0. The control drops it too, so those cells pass, and the sweep can't show this loss. It is not traced, and no whole sweep is on record since.

**Test.** `TestReactingToStallsMakesNoWaitMuchLonger`, a slow test that is expected to fail. It plays one cell of the sweep, on one set of seeds after another until one fails. Two of the first four sets do. The crash needs a simulated hour, so only `make sim-noisy` shows it.
