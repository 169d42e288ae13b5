# A review of unsure records, the lock's fuses, named watches and overtaken backups

## Found

| | |
| --- | --- |
| A firewall or a TCP setting made a fuse kill a healthy command. A command could no longer make a session. A fuse could stop a holder that was renewing, or be aimed at a stranger. | [fixed](../bugs/fuse-killed-a-healthy-command.md) |
| An overtaken backup only warned, and took the place of a complete one. | [fixed](../bugs/backup-overtaken-in-silence.md) |
| Workers that make groups beside a starved supervisor outlast the lock. | [fixed with privileges, and open without](../bugs/group-unseen-by-a-starved-supervisor.md) |
| Hundreds of busy workers can now get a command ended though its lease holds. | [recorded as a cost](../bugs/starved-supervisor.md) |

## Held, by running

- Fuses under firewalls that drop or reset. With a TTL of 1 s and a supervisor that never ran, the command ended at least 0.7 s before the expiry, in seven runs.
- The supervisor's descriptors don't grow with renewals, and the command inherits none of them.
- In a shell with a terminal: typed input, Ctrl-C, Ctrl-Z with `fg` before and after the deadline, and a pipeline with timeout(1).
- A named watch into a half-shut socket, as journald gives, left no gap in 40,000 events over 32 runs, each ended by SIGKILL, SIGTERM or its reader's death.
- The slow tests of the fuses pass on two cores.
- The tests of unsure records fail with their fixes undone. The story of the backward read guards against the fix's own hazard: it fails if the search begins before the unsure records, and not if the whole fix is undone.

## Held, by reading

- Replicas agree after an unsure update. A loss follows it, only the writer goes past a loss, and the others take its checkpoint. A later removal of the ended registration does nothing.
- A condition can't name an unsure event, and a saved cursor among them gets a resync.

## Left as documented

- An acknowledged update that is unsure ends a live lease, and its holder learns of that only at its next renewal.
- Acknowledged events that are unsure stay behind a flag for good.
- Without `--json`, a named watch into a pipe repeats its last event at each restart, or says resync once retention has removed that.

## Changed tests

| | |
| --- | --- |
| The stories' `surviving` | Weakened. It asked for unsure records for all its callers, so a story would have passed if its acknowledged events had become unreadable by default. It is an ordinary read again. Only the four stories that expect such records ask for them. `TestARebuildAfterRandomFaultsHidesNoLoss` is one, since its survivors restart, and it now also demands that an ordinary read gives exactly the unmarked events. |
| `TestABackupThatRetentionOvertakesHasTheNewestEvents` | Stricter. |
| `TestALockOutlastsItsCommandWhenItsSupervisorIsStarved` | Only its mark was removed. It shows just the fuse that wakes the supervisor, and the slow tests show the others. |
| `pipeNumbers` | Split in two, and unchanged in what it does. |
| `TestACrowdOfWorkersIsStoppedBeforeItsLockIsFree` | Changed by this review: it takes away the supervisor's new priority, so that it still tries the fuses. |

## An independent review of this review's fixes

- With a short retention and steady appends, [most backups now failed](../bugs/backup-overtaken-in-silence.md). Fixed. At a `--max-bytes` of 32 MiB, 6 of 30 were overtaken, and all 6 still failed.
- [An older `restore` ignored the unsure marks](../bugs/older-restore-ignores-unsure-marks.md). Fixed.
- The lock held. Under a supervisor at nice -20 the command has nice 0, and the group's dead leader is reaped. An exit status, a fatal signal and a missing program are each reported, and 60 commands that ended at once all succeeded.
  The race detector found nothing in eight locks whose processes had to be killed. By reading, only the new goroutine uses the deadline once it has begun.
- By reading, `surviving` and `expectKeptOrDeclared` are stricter than before. `TestACrowdOfWorkersIsStoppedBeforeItsLockIsFree` is as strict: it gives the supervisor the priority that it had, and keeps its workload, TTL and assertion.
