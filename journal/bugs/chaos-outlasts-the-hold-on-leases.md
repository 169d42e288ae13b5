# A chaos schedule cut off every holder for longer than its own nodes would wait

**Fixed.** The fault was the test's. Such a schedule now runs with the default `--away-after`.

**How it showed.** Chaos seed 303156705 lost 33 live leases. Two later runs lost 15 and 9.

**Cause.** Its nodes had `--away-after=1s`, and it cut all clients off from all nodes for 4.6 s. A lease of 4 s is then kept for 6 s: half its TTL, the hold's second, and the grace. Those that the two reports list were gone 6.1 to 6.2 s after their last renewal, which came 1 s before the cut. With each connection logged, callers were back 0.2 to 0.7 s after the network was, since a dial that began during the cut gets 0.8 s. So the slowest were silent for 6.3 s. The guarantees say that holders lose their leases if they are cut off for longer than `--away-after`. A schedule may draw a cut of 6 s, which no caller could outlast.

**Fix.** Schedules that cut a rack already got the default, for this reason. So now do those that cut off every client for longer than the grace. Their faults and checks are the same, and they must still lose no lease. Shorter cuts keep the short time.

**Cost.** A few seeds fewer replace homes and voters.

**Tests.** The seed, and `TestHoldersThatAreAllCutOffKeepTheirLeasesForTheHoldAndTheGrace`, which holds the short setting to its bound from both sides.
