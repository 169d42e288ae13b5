# A plain watch away from a distant writer falls behind for good

**Open.** Rank 328: A plain gRPC or HTTP watch gets about 32 KiB for each round trip between its node and the writer. With 70 ms between them it can't follow 1 MB a second, and ends in a resync. Watch at the writer, or by `WatchPipeline`, as the packages do.

**Found by** an independent test of the core, with delay between real nodes.

**Cause.** Such a watch reads 64 KiB ahead (`gateway/log.go`). Only a pipeline's credit shows that its caller would take more, and widens that.

**What could be done.** Widen a plain watch whose sends don't block. But a caller that has stopped reading looks the same until its transport's window is full, and would then hold sixteen times as much. It has not been tried.

**Test.** The script of this name in `test/open`.
