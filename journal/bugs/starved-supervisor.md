# A command with hundreds of busy workers on one CPU could outlast its `--if-absent` lock

**How it showed.** With a TTL of 3 s, a frozen holder, and the supervisor on one CPU and in one CPU cgroup with 1,200 workers, the command wrote after its lock was free in six runs of six.

**Cause.** The supervisor needed a CPU within a tenth of the TTL. One call to kill a whole process group didn't help, since it needs a CPU too.

**Fix.** The kernel now does it at the deadline, with no turn of any process (`cli/fuses_linux.go`). A socket can signal a process group when it fails, and a connection that gets no answer fails at a time that we choose.
The supervisor keeps such a **fuse** for each process group of the command, and moves them at each renewal. It looks for new groups at least once a second.

- Without a terminal, the command is put in a new group, which is killed.
- With one, it stays in the holder's job, so that job control works as before. Others are in that job too, so it is stopped, as by Ctrl-Z. That frees the CPU, and the supervisor kills the command and lets the job go on.
- Another fuse wakes a supervisor that has been stopped by a signal.

At first we did not lower the command's priority, since that slows it beside other work. [Now we do](unprivileged-supervisor-outweighed.md), if the supervisor can't raise its own.

The first fuses [could end a healthy command](fuse-killed-a-healthy-command.md).

**Tests.** `TestACrowdOfWorkersIsStoppedBeforeItsLockIsFree` (slow) has the real workers. `TestTheKernelEndsACommandWhoseSupervisorNeverRuns` (slow) holds the supervisor with `ptrace`.
`TestALockOutlastsItsCommandWhenItsSupervisorIsStarved` stops it with a signal.

**Cost.** A fuse can't know of a renewal that a starved supervisor has yet to read. With 500 or 600 busy workers on the one CPU of an unprivileged holder, and a TTL of 10 s, the command was ended in five runs of six though its lease held, and in none at ad4b8b0.
Neither a thread of its own for the search nor doing without the search ended that. Lowering the command's priority did.
A socket for each group at each renewal, and a walk over the command's processes each second. Without a terminal, a signal to the holder's group no longer reaches a lock's command directly.
If the supervisor is late by a fortieth of the TTL, a terminal's whole job is stopped for a moment, and its shell may report that.
There are no fuses outside Linux. Without loopback [the command is not run](fuse-that-relies-on-the-ttl.md). [A group that the supervisor has never seen](group-unseen-by-a-starved-supervisor.md) has no fuse.
