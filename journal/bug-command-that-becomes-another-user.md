# A process that becomes another user can outlast an `--if-absent` lock

**Open.**

**How it showed.** An independent review found it by reading. In the test, an ordinary user's `register` runs a worker that changes its user, as one under `sudo` does. `register` was killed, the lease expired, and the worker still ran. With the user left unchanged, the same test passed.

**Cause.** Only a privileged process may signal another user's, and the kernel applies that rule to [the fuses](bug-starved-supervisor.md) too. A setuid program is in reach for as long as it keeps its caller's real user.
While `register` runs and reaches the cluster, it keeps the lock until such a process has ended. So this takes a fault too: `register` is killed, frozen or cut off.

**What was tried.** `no_new_privs` keeps a command from becoming another user, but [setuid programs then fail or answer wrongly](bug-group-unseen-by-a-starved-supervisor.md), with no fault at all. Killing a whole cgroup would reach any user's process, but needs a delegated cgroup, and was not built. Nothing here shows that no fix is possible.

Run `register` as root, or as the user that does the work: `sudo tideline register ... -- job`, and not `tideline register ... -- sudo job`. Give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects.

**Test.** `TestALockOutlastsAProcessThatHasBecomeAnotherUser` (slow, as root) is expected to fail. Its holder has the right to change users, which stands in for `sudo`. That program itself was not run.
