# A consumer that started during an outage gave up after its timeout

**Fixed.** In all three clients the first join is tried again, like any later one.

**How it showed.** An independent test of groups and commands found it. `consume` exited after 30 s without a majority.

**Cause.** The wait through any outage exempted the first call.

**Cost.** With a wrong address a member waits until it is stopped. Go logs a warning after each timeout.

**Test.** `TestAMemberWaitsThroughAnOutageThatBeganBeforeIt`, and `TestPackages`, "early member".
