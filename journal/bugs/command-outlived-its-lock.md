# The command of `register --if-absent` could run on after its lock was free

**How it showed.** A command with 48 busy workers on one core worked for 1.3 s after its lease had expired. The same fault made
`TestRegisterRunsOneCommandAtATime/frozen` fail now and then. And after Ctrl-Z, a command under `timeout` ran beside the next holder's.

**Cause.** The supervisor shared the fate of what it had to stop. It read about every process on the machine before it signalled any,
once for SIGTERM and again for SIGKILL, on a CPU that the command kept busy. And it was in the job's process group, so a signal to the job stopped or killed it too.

**Fix.** It follows the kernel's lists of children, kills each process as it finds it, and never lets the search for SIGTERM delay SIGKILL.
Once the command has started, it moves to a session of its own. That also covers SIGSTOP and SIGKILL to the whole job.

**Tests.** `TestABusyCommandIsStoppedBeforeItsLockIsFree` (slow) and `TestALockOutlastsItsCommandWhenTheWholeJobIsSignalled`.

**Cost.** None known. A kernel without `/proc/PID/task/*/children` still gets the old search. A supervisor that gets no CPU for a tenth of the TTL was
as good as frozen, until [the kernel took over](starved-supervisor.md).
