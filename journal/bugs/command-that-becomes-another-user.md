# A process that becomes another user can outlast an `--if-absent` lock

**Fixed.** By [a fence](../fences.md), and a narrower promise. The process still outlives the lock, since nothing can end it, but its fenced writes are refused once the next holder has written. Later, [a lock's command was kept from becoming another user](another-users-process-outlives-the-lock.md).

**How it showed.** An independent review found it by reading. In the test, an ordinary user's `register` runs a worker that changes its user, as one under `sudo` does. `register` was killed, the lease expired, and the worker still ran. With the user left unchanged, the same test passed.

**Cause.** Only a privileged process may signal another user's, and the kernel applies that rule to [the fuses](starved-supervisor.md) too. A setuid program is in reach for as long as it keeps its caller's real user.
While `register` runs and reaches the cluster, it keeps the lock until such a process has ended. So this takes a fault too: `register` is killed, frozen or cut off.

**What was mended.** Whoever owns a cgroup may move any process in it to a new one, and kill all that are there. The supervisor now does that to each process that it may not signal (`cli/cgroup_linux.go`).
That takes Linux 5.14 and a cgroup v2 of the user's own, as in a systemd unit with `Delegate=yes` or under `systemd-run --user`. It also takes a supervisor that runs: a fuse can only signal.
The command is not started in a new cgroup, where it would not see its limits, so a healthy one pays nothing. With the real `sudo` and a cgroup given by hand, 300 of root's processes had gone 0.1 s after the holder or the supervisor was killed, and within the TTL when the holder was frozen. systemd itself was not run.

**What is left has no fix that lets such a command run.** Without a cgroup, the kernel gives an ordinary user no way to end another user's process.

| Way | Why not |
| --- | --- |
| `kill`, a pidfd, a fuse, the parent-death signal | Each is checked against the sender's user. A fuse ignores even `CAP_KILL`, and root in a user namespace. |
| A terminal's signals | They pass that check, but can be caught or ignored, and a new session leaves them behind. |
| `ptrace`, or a PID namespace inside a user namespace | They could kill it, but `sudo` doesn't become root under either. |
| `no_new_privs` | It keeps a command from becoming another user, so [setuid programs fail or answer wrongly](group-unseen-by-a-starved-supervisor.md), with no fault at all. |

The last row was tried. The others are the kernel's rules. A process that has become root can also leave any cgroup.

Run `register` as root, or as the user that does the work: `sudo tideline register ... -- job`, and not `tideline register ... -- sudo job`. Give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects.

**Tests.** `TestAHolderThatOwnsItsCgroupEndsAProcessThatHasBecomeAnotherUser` (slow, as root) failed before. Where no cgroup can be made, it gives the holder `CAP_KILL` instead.
A second test, without a cgroup, showed the fence until such a process could no longer be made.
