# `tideline consume` dropped the delay that COMMAND asked for

**Fixed.** Two independent tests found two ways.

**In a drain.** After SIGTERM, COMMAND ended within `--drain`, and asked for 5 minutes. The next member ran the event at once, as attempt 1. Any failure after the signal was taken for an interruption. Now only a run without a verdict of COMMAND's own is: one that was signalled, or whose lease was at risk.

**In a batch.** COMMAND asked for 30 s for 20 events, and got them all again at once, in a process each, since the member went looking for the one that fails. A batch that asks for a pause now fails the first event of each of its streams, with that pause. Each then comes alone.

**Cost.** Such a batch counts one failure against events that may be good. To hold them in the member instead would lose the delay at a leave, and keep its slots for up to an hour.

**Tests.** `TestACommandThatFailsInADrainKeepsItsDelay` and `TestTheDelayThatABatchAsksForHoldsForEachOfItsStreams`.
