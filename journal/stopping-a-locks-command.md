# Stopping a lock's command in time

`tideline register --if-absent -- COMMAND` said "only one at a time", and an independent review ran two.
COMMAND outlived a wrapper that was killed, and still ran five TTLs after its wrapper had lost touch with the cluster.

## Options

We built only the last. The others were ruled out on paper.

| option | what it misses |
| --- | --- |
| Stop COMMAND when the lease becomes `AtRisk`, and set Linux's parent-death signal, as the review proposed | `AtRisk` comes at 99% of the TTL, which leaves no time between SIGTERM and SIGKILL. The parent-death signal reaches COMMAND but not its children, so a shell script's current step goes on. A frozen wrapper stops nothing. |
| Put COMMAND in a process group, and kill the group | A killed or frozen wrapper can't send the signal. A daemon leaves the group. A group that is not the terminal's foreground can't read from it. |
| A cgroup | It needs privileges that a command-line tool can't assume. |
| A supervisor process between the wrapper and COMMAND | It costs one more process, and fails if it is frozen together with the wrapper. |

## What we built

The wrapper sends the supervisor a deadline after each acknowledged renewal, as a reading of the machine's monotonic clock, so a message that is late can't extend it.
The supervisor sends SIGTERM a quarter of the TTL before the lease is at risk, and SIGKILL a tenth before. If the pipe closes, the wrapper is dead, and it kills at once.
On Linux it adopts orphans (`PR_SET_CHILD_SUBREAPER`) and finds its descendants in `/proc`, so daemons end too, and it exits only when none is left. Only then does the wrapper deregister.
If the supervisor is the one that is killed, the wrapper does that work.

The price is that an outage of the cluster now stops a lock's command, although the cluster would have expired nothing: the holder can't tell an outage from being cut off.
So the deadline applies only with `--if-absent`. An ordinary service runs on, and is registered again.

`TestRegisterRunsOneCommandAtATime` runs a job that ignores SIGTERM and leaves a daemon, kills or freezes the wrapper or kills the job's parent, and looks for the daemon once the lock is free.
All three cases failed before the change, as did `TestRegisterStopsItsCommandWhenItCannotRenew`.
