# `tideline consume` dropped the delay that COMMAND asked for

**Fixed.** Two independent tests found two ways.

**In a drain.** After SIGTERM, COMMAND ended within `--drain`, and asked for 5 minutes. The next member ran the event at once, as attempt 1. Any failure after the signal was taken for an interruption. Now only a run without a verdict of COMMAND's own is: one that was signalled, or whose lease was at risk.

**In a batch.** COMMAND asked for 30 s for 20 events, and got them all again at once, in a process each, since the member went looking for the one that fails. A batch that asks for a pause now fails the first event of each of its streams, with that pause. Each then comes alone.

**Cost.** Such a batch counts one failure against events that may be good. To hold them in the member instead would lose the delay at a leave, and keep its slots for up to an hour.

**A regression.** An independent test of this fix had one bad event ask for an hour. With `--park-after 1`, 20 good events were parked untried. A group that parks at once, or whose setting can't be read, now has its events tried one by one. In other groups the good events wait out the pause, where 0.5.0 handled them at once. Only a new run of COMMAND could tell that case from a rate limit, and that run is what the pause forbids.

**Tests.** `TestABatchThatAsksForADelayParksNoGoodEvent`, `TestACommandThatFailsInADrainKeepsItsDelay` and `TestTheDelayThatABatchAsksForHoldsForEachOfItsStreams`.
