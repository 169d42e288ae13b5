# After a restart, a steady load at half of the rate was refused for seconds

**How it showed.** An independent test of the fixes found it. a2e46cfa did not have it.

**Cause.** [A new process's bucket begins empty](faults-let-more-than-the-rate-through.md), and shares go by how empty a bucket is. So idle nodes took as much as the busy one.

**Fix.** A bucket that no append has asked wants a thirty-second as much. A new process puts off its first second's worth of appends, where it would refuse them.

**Test.** `TestIdleWritersThatHaveJustStartedLeaveTheRateToABusyOne`.
