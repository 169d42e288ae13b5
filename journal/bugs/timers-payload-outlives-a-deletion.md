# A timer's payload stays on the disks after its stream is deleted

**Open.** Rank 130: The record that set a timer has a copy of its payload and headers. Deleting or trimming the stream removes the timer's event, but that record stays for the default namespace's retention, and for good under `--retention forever`. No call reads it. Keep personal data out of timers.

**Why it is a bug.** A timer's event is an ordinary one (promise 163), and a deletion takes those off the disks within two hours (27). By reading, the archive (92) and a namespace's shorter retention miss the copy too.

**Cause.** The setting is a command of a state machine, and a purge removes only events.

**Not tried.** A purge could drop a stream's settings below its deletion, as it does events. It must keep those that a replay of the state needs.

**Test.** `TestADeletionErasesTheEventOfATimer` is expected to fail. An appended event of the same stream does leave the disks.
