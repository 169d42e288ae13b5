# A busy command outweighed an unprivileged supervisor, and so outlasted its lock or was ended for nothing

**How it showed.** 1,200 workers shared one CPU and one cgroup with a supervisor that had no right to raise its priority, and the TTL was 10 s.
If each made a session as the holder was frozen, they wrote after the lock was free in 4 runs of 4. If they only computed, and the holder ran on that CPU too, the command was ended in 4 runs of 4 though nothing had failed.

**Cause.** The supervisor needs a CPU to find new groups and to move [the fuses](starved-supervisor.md), and the holder needs one to renew. Each had one worker's share.

**Fix.** A supervisor that can't raise its own priority gives a lock's command the lowest, nice 19 (`cli/descendants_linux.go`). It does that from outside, several times in the first second, since a thread of its own at that priority could hold it up.

**Tests.** `TestAnUnprivilegedSupervisorStopsACrowdOfNewGroups` and `TestACrowdOfWorkersKeepsALockWhoseLeaseIsRenewed` (both slow) are those two cases. Each passed 10 runs of 10.

**Cost.** An unprivileged lock's command gets a seventieth of a CPU that it shares with a busy program of its own cgroup or session, and less of the disk if that is shared by niceness. It loses nothing on an idle CPU. With `CAP_SYS_NICE` it keeps its priority.
[Other programs can still starve the supervisor](group-unseen-by-a-starved-supervisor.md).
