# An idle node took itself to be busy, so repair ran at an eighth of its rate.

**How it showed.** A replaced disk was refilled at the full `--repair-rate` under load, and at an eighth of it once the load stopped: 160 MiB at 16 MiB/s took 80 s. History had two copies for eight times as long. All else that asks whether the cluster has room was wrong on a quiet cluster too.

**Cause.** `Poller.Lag` counted the time that a round had slept with nothing to read. That was about 10 ms at most ticks, and the detector takes over 4 ms for a node that has no CPU to spare. The simulator has a lag of its own, so no seed could see it.

**Fix.** While a round sleeps, `Lag` asks the kernel whether a connection is ready. If none is, there is no lag. If one is, the round has been paused or starved, and the lag counts in full as before. The same repair takes 11 s.

**Tests.** `TestSleepWithNothingToReadIsNoLag` and `TestBytesThatFailToWakeARoundAreLag`, in internal/server/poller.

**Cost.** One more `epoll_wait` each time that an idle node asks for its lag, a few hundred times a second.
