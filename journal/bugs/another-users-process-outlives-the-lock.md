# A lock's command outlived the lock if it became another user

**Fixed.** It can no longer become one, unless its supervisor is root and may signal anybody.

**How it showed.** An independent check of every promise showed it on real nodes. An ordinary user's `tideline lock` ran a command through a setuid program, as under `sudo -u`, and was cut off. The command ran beside the next holder for as long as it was watched, which was 2.9 s.

**Cause.** [The kernel gives an ordinary user no way to end another user's process](command-that-becomes-another-user.md), except through a cgroup of that user's own and a supervisor that runs.

**Fix.** `keepUser` sets `no_new_privs` on the thread that starts a lock's command, so `sudo` fails at once and says why. That had been tried, and rejected because setuid programs stop working with no fault at all. But a refusal at the first run is better than two holders in an outage, and `sudo tideline lock` does what such a user wants. A review tried it again, in 13 lines.

That trial left two ways open. `no_new_privs` doesn't take away a `CAP_SETUID` that the holder has already, as from systemd's `AmbientCapabilities`, so that is dropped too. And root without `CAP_KILL`, as in a container, can't signal other users either, so it is treated like any user.

**The kill by cgroup stays.** A lock no longer needs it. But a plain `register` and a batch's command may still use `sudo`, and their processes are to end with them too. Its test now uses a plain registration. `no_new_privs` for those would break working programs, and they promise no single holder.

**What is left.** Root in a user namespace may change users, as the entry points of rootless containers do. Its supervisor can end such a process, but a fuse can't, so it [outlives the lock only while the supervisor is starved](new-process-group-outlives-the-lock.md). Work that a command hands to another service, as by `systemd-run` or `docker run`, was never in reach.

**Cost.** Under an ordinary user's lock, setuid and setgid programs and those with file capabilities run without their rights. Some fail, and `passwd -S` gives a wrong answer.

**Test.** `TestALocksCommandBecomesAnotherUserOnlyIfItsHolderCanEndThat` (slow, as root). It replaces the open bug's script, and a test that such a process is fenced, which can no longer be staged. The fence is still tested with a new process group.
