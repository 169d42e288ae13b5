# A process that leaves its group while its supervisor is already starved can outlast an `--if-absent` lock

**Open.**

The kernel [ends each process group of the command](bug-starved-supervisor.md) at the deadline, but only those that the supervisor has found.
Killing those gives it back its CPU, and it then kills the rest. So this takes a starvation that outlasts them: other programs' work. A kernel that shares the CPU between sessions ignores niceness between them, so hundreds of workers that each make a session may do it too, though in two runs they didn't.

**What was mended.** A supervisor that has the right, as root has, now takes the highest priority (`TestAPrivilegedSupervisorStopsACrowdOfNewGroups`, slow). The command keeps its own. Any other [lowers the command's](bug-unprivileged-supervisor-outweighed.md).

**What was tried.** In each run 1,200 workers shared one CPU and one cgroup with the supervisor, and each made a session just as the holder was frozen. The TTL was 3 s.

| Besides the fuses | Runs that wrote after the lock was free | |
| --- | --- | --- |
| Nothing | 4 of 4 | |
| The supervisor at nice -20 | 0 of 4 | Kept. It takes a privilege. |
| The supervisor at a real-time priority | | The kernel refused it in a CPU cgroup, even to root. |
| The command in a PID namespace, whose first process a fuse kills | 2 of 3 | That process needs a CPU to end the others. |
| The command at nice 19 | 0 of 3 | Kept, where there is no privilege. Other programs can starve the supervisor as before. |

A cgroup needs rights, and a process to write to it at the deadline. A filter that holds `setsid` and `setpgid` for the supervisor takes away the command's `sudo`. Those two were not built. The filter needs no CPU to hold a process, so it would probably close the hole: nothing here shows that no fix is possible.

Give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects.

**Test.** `TestALockOutlastsAProcessGroupThatItsStarvedSupervisorHasNeverSeen` (slow) is expected to fail. It gives the supervisor no CPU at all, which no priority can mend.
