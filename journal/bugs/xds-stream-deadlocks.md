# An xDS stream of many services hung, and kept dead instances

**Found by** an independent test of the registry.

**How it showed.** A caller asked one stream for 500 services, and acknowledged each list before it read the next. It got about a hundred, and then nothing, with no error.

**Cause.** The node read no request while it sent lists. Each acknowledgement repeats all the names, so a few filled the stream's window, and both ends waited to write.

**Fix.** Requests are always read, and only the latest of each kind waits (`xds/requests.go`).

**Cost.** None.

**Test.** `TestACallerThatAcknowledgesEachListBeforeItReadsOnGetsThemAll`.
