# A process that leaves its group while its supervisor is already starved can outlast an `--if-absent` lock

**Open.**

The kernel [ends each process group of the command](bug-starved-supervisor.md) at the deadline, but only those that the supervisor has found.
Killing those gives it back its CPU, and it then kills the rest. So this takes a starvation that outlasts them: other programs' work, or hundreds of busy workers that each made a group of their own after it began.

**What was tried.** The fuses, and the search for groups, which needs a CPU. Without privileges Linux offers nothing else that names all of a command's processes.
A cgroup needs rights, and a process to write to it at the deadline. A PID namespace ends only when its first process has had a CPU. A filter that holds `setsid` and `setpgid` for the supervisor takes away the command's `sudo`. Those were not built.

Give the fencing token in `$TIDELINE_INCARNATION` to whatever the lock protects.

**Test.** `TestALockOutlastsAProcessGroupThatItsStarvedSupervisorHasNeverSeen` (slow) is expected to fail.
