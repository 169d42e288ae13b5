# A process that leaves its group while its supervisor is already starved can outlast an `--if-absent` lock

**Fixed.** By [a fence](../fences.md), and a narrower promise. The process still outlives the lock, since nothing can end it, but its fenced writes are refused once the next holder has written.

The kernel [ends each process group of the command](starved-supervisor.md) at the deadline, but only those that the supervisor has found.
Killing those gives it back its CPU, and it then kills the rest. So this takes a starvation that outlasts them: other programs' work. A kernel that shares the CPU between sessions ignores niceness between them, so hundreds of workers that each make a session may do it too, though in two runs they didn't.

**A group that the supervisor has no descriptors for is in the same position.** A fuse takes one and a tripwire two, so [under a hard limit of 1,024](supervisor-short-of-descriptors-or-ports.md) about 320 groups have both, and about 920 a fuse. At a terminal each process of the job needs a tripwire. The supervisor still ends the rest, but not while it is frozen or starved, or if it is killed with the holder. A higher `ulimit -Hn` avoids that.

**What was mended.** A supervisor that has the right, as root has, now takes the highest priority (`TestAPrivilegedSupervisorStopsACrowdOfNewGroups`, slow). The command keeps its own. Any other [lowers the command's](unprivileged-supervisor-outweighed.md), and asks for the shortest time slice, which since Linux 6.12 gets it a CPU sooner behind any program (`TestAnUnprivilegedSupervisorTakesShortTurns`, slow).

**What was tried.** In each run 1,200 workers shared one CPU and one cgroup with the supervisor, and each made a session just as the holder was frozen. The TTL was 3 s.

| Besides the fuses | Runs that wrote after the lock was free | |
| --- | --- | --- |
| Nothing | 4 of 4 | |
| The supervisor at nice -20 | 0 of 4 | Kept. It takes a privilege. |
| The supervisor at a real-time priority | | The kernel refused it in a CPU cgroup, even to root. |
| The command in a PID namespace, whose first process a fuse kills | 2 of 3 | That process needs a CPU to end the others. |
| The command at nice 19 | 0 of 3 | Kept, where there is no privilege. Other programs can starve the supervisor as before. |

**A cgroup was built, and not kept.** The command started in a new one, and the supervisor wrote to its `cgroup.kill` at the deadline. But that write needs a CPU, and a cgroup has no timer, so the test below still failed.
In these runs 1,200 busy processes of another program shared the CPU of a supervisor that could not raise its priority. The worker made a session as the holder was frozen, and the TTL was 3 s. With 10 s, none of four runs of each was late.

| | Workers that ran over 3 s after that | The longest |
| --- | --- | --- |
| Neither | 15 of 16 | 13.7 s |
| The cgroup | 10 of 16 | 10.0 s |
| Time slices of 0.1 ms, which were kept | 1 of 16 | 5.2 s |
| Both | 0 of 16 | 2.7 s |

The last two are too close to tell apart. A cgroup also needs rights, and a command in a new one no longer finds its limits of memory and CPU there.
A process that did nothing but that write was 0.9 to 4.1 s late in ten tries, and up to 0.7 s with short slices.

**A filter of system calls was built, and not kept.** Where it could be installed it closed the hole, but it made healthy commands fail.

The thread that starts the command took a seccomp filter with user notification, which held each `setsid` and `setpgid`. The supervisor found the id of the group to be made, among the caller and its children, lit a fuse for it, and let the call go on. Within a second of the deadline, which is too late for a fuse, it waited for a renewal first. The search spared the new fuses. That came to about 180 lines.

Until the supervisor has picked up a held call, a signal interrupts it, and it fails with `EINTR` unless the handler has `SA_RESTART`. These calls never fail so otherwise, and programs don't try again. The flag `WAIT_KILLABLE_RECV` was set, but it covers only the time after that. A second version therefore let a `setpgid` through if it named a process, as a shell's does for its child.

These runs were on Linux 7.3, with 32 cores and a load average of about 160. Nothing was frozen or killed in those of the last four rows.

| | No filter | Every call held | Second version |
| --- | --- | --- | --- |
| A session made beside a supervisor that never runs | outlasts the lock | is held, and killed in time | is held, and killed in time |
| A job of `bash` with `set -m`, just before the supervisor is starved | not run | killed in time | **outlasts the lock** |
| `dash` with `set -m` at a terminal, 1,200 pipelines: runs with errors | 0 of 5 | **5 of 5** | 0 of 3 |
| `bash`, likewise | 0 of 2 | 0 of 2 | not run |
| `setpgid(0, 0)` in C as a child exits, with a handler for `SIGCHLD`: failures in 500 | 0, 0 | **8, 10** | **2** |
| Python's `os.setpgrp()`, likewise | 0 | **3** | **4** |

In each of those five runs `dash` said "Cannot set tty process group" several times, and in three of them a pipeline's last process ran in the shell's own group. Probably `SIGCHLD` interrupted the shell's call for the first process, so that the next had no group to join.

- **Privilege.** The kernel wants `CAP_SYS_ADMIN` or `no_new_privs`. Under the latter, setuid and setgid programs lose their rights: `passwd -S` gave a wrong answer, and `sudo` would fail. So the supervisor did not set it, and an ordinary user still had the bug. One who had set it got the filter.
- **Refusals.** With `EINVAL` injected, the command ran as it does today. A filter that is there already may kill a process that asks for another, so the supervisor did not ask under one, and the command ran. That leaves the bug in most containers, and in the inner of two nested locks, which otherwise worked.
- **Orphans.** When the holder and the supervisor were both killed, a survivor's `setsid` failed with `ENOSYS`.
- **What worked.** The right group got its fuse after a 32-bit call, a call from a second thread, and one in a PID namespace. Python's `subprocess` with new sessions and groups had no failure in 600, nor `timeout` with `setsid` in 1,000. The lock's other tests passed with the first version as root, and so did those that were run with `no_new_privs` and without `CAP_SYS_ADMIN` and `CAP_SYS_NICE`, which were all but two of the crowds.
- **Cost.** A held call took about 60 µs instead of 0.2, and a fork with a new session 1.4 ms instead of 0.7. `getppid` was no slower.

So the filter would mostly serve root outside a container, whose supervisor has the highest priority already, and its commands could fail with no fault at all. The second version fails less and closes less.

**A filter that holds only `setsid` was built too, and has both faults.** A session made beside a supervisor that never runs was held, and killed in time, but a job under `timeout` outlasted the lock. And with no fault, `setsid` in C as a child exits, with a handler for `SIGCHLD`, failed 148 and 161 times in 2,000, against none without the filter.

We know of no fix that is left to try. With no process running, the kernel signals only a process or a group that was named beforehand. So a new group must either be held up or refused, which breaks healthy commands, or be found by a process, which needs a CPU.

Give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects.

**Test.** `TestAProcessGroupThatItsStarvedSupervisorHasNeverSeenIsFenced` (slow) gives the supervisor no CPU at all, which no priority can mend. It replaces a test that wanted the worker to have ended.
