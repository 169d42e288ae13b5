# A command with hundreds of busy workers on one CPU can outlast its `--if-absent` lock

**Open.**

The supervisor that stops the command needs a CPU within a tenth of the TTL. With a TTL of 3 s, a frozen holder, and the supervisor confined to one CPU with the workers,
the command wrote after its lock was free in none of three runs with 48 workers, one of three with 500, and all three with 1,200.

Those runs kept the supervisor in its session. Where the kernel shares CPU between sessions, the supervisor's own session protects it, and the one run with 500 passed. The kernel doesn't do that inside a CPU cgroup, as in a container.

**What was tried.** We put the command in a process group of its own, and killed that with one call, before any search. With 1,200 workers it still failed in two runs of three.
Without privileges the supervisor can't raise its priority, and for any margin that it leaves, enough workers outlast it.

Use a longer TTL, and give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects. That holds whatever is starved or frozen.

**Test.** `TestALockOutlastsItsCommandWhenItsSupervisorIsStarved` is expected to fail. So that it fails every time, it stops the supervisor with a signal, and not with load.
