# While two zones had no link, starved nodes were deposed after 60 ms, whatever the timeout

**How it showed.** The first reproduction of [writers that were traded](writers-traded-over-a-broken-link.md) was run again on a crowded machine. In two runs of five, the minute after the cut took 7,500 and 9,800 epochs, where the others took under 200.
The logs had nodes suspected after 60 ms of silence, with a timeout of 480 ms.

**Cause.** A node doesn't wait out its timeout for one that two others suspect already. But each node of those zones was suspected by two others for as long as the cut lasted. So the third zone never lengthened its timeout, however late all were.

**Fix.** Only a suspicion that began since this node last heard the suspect counts (`detector/detector.go`).

**Tests.** `TestNodesThatAllStallInTurnAreWaitedForWhileTwoZonesHaveNoLink`. It cost 9 to 17 epochs on each of twenty seeds, and now none.
Side by side with starved real processes, the old code took 1,457 epochs and the new 171.

**Cost.** If a node fails while others have no link to it, the rest wait for their own timeout, as they would with no cut.
