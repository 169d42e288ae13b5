# An overload takes over a minute to drain from a busy cluster

**Open.** Rank 310: After an overload, appends to a cluster with little to spare can go on waiting for over a minute. A shorter timeout in the clients shortens that.

**How it shows.** The benchmark of overloaded CPUs found it. In the simulator, the load is 70% of the capacity, but three times the capacity for 20 s. A minute later about 5,400 appends still wait.

**Cause.** Clients queue appends oldest first for their whole deadline (`clientcore/line.go`), and only the spare capacity works that off. With a deadline D, a load L and a capacity C, that takes up to D·C/(C−L).

**What could be done.** Shed appends that have waited long for credit. A flat limit would also refuse a bulk writer that is content to wait.

**Test.** `TestABusyClusterHasDrainedAMinuteAfterAnOverload` is expected to fail.
