# Of the bugs that no system can fix, and of the tests that changed after 0.4.0

An earlier review held that six of 0.4.0's known bugs can't be fixed by any system, and that twelve were misfiled. This one was by a model that had written none of the code or the arguments. For each that was still open, it read the entry, the test and the promise, and looked for a fix that a good system would have.

## No system can do it

| bug | verdict | the attempt to refute it |
| --- | --- | --- |
| [Two histories serve](../bugs/two-histories-serve-until-they-meet.md) | **Agreed in part.** | Nodes that nothing of the new history reaches must serve, and only an outside arbiter could stop them. The notices are real, and tested on real nodes. But only the Go client carries them, and a Python client that had written to the later history was then acknowledged by the earlier. That can be fixed, and is [a new entry](../bugs/packages-go-back-to-a-superseded-history.md). |
| [A claim on a copy](../bugs/claim-on-a-copy-of-a-stopped-cluster.md) | Agreed. | Any sign that tells the copy from the original must be overruled by a claim, or no cluster could move. The trash is real, and its tests fail without it. Its 30 minutes help only an operator who notices at once, but the promise on erasure leaves little more. |
| [A clone of running machines](../bugs/clone-of-running-machines-deletes-objects.md) | Agreed. | Some hypervisors announce a clone. A node could heed that, but not rely on it, and the fault model excludes the case. A running original does take its packs back. |
| [Rot before the scrub](../bugs/status-clean-beside-rot.md) | Agreed. | A wipe gives the cluster no step to hold back. On real nodes the loss is reported, by the read and by status. |
| [A new process group](../bugs/new-process-group-outlives-the-lock.md) | Agreed. | A PID namespace would end the script's own case, a supervisor that is frozen and killed. But it breaks healthy commands, and leaves starvation and a frozen machine, so a lock needs its fence either way. Promise 43 has the exception, if "starved" is read to include a supervisor that is frozen. |
| [Tokens go back with the clocks](../bugs/fencing-tokens-go-back-with-the-clocks.md) | Agreed. | It takes two disasters, a disk from before the first, and most clocks wrong together. To demand `--above` always would only make operators guess. |

### A later verdict

Another model, which had written none of it, judged [old disks behind a finished archive](../bugs/old-disks-write-behind-a-finished-archive.md), and **agreed**. Disks from before the finish, with the bucket out of reach, have the input of an ordinary cluster after a power cut while its bucket is down. Promise 91 has that cluster take appends. The restore has only the bucket, which is unchanged. It takes old copies of more than one disk, and the restore is true of the history that was finished.

| the attempt to refute it | why it fails |
| --- | --- |
| Have the disks of a cluster that may ever be finished wait for the bucket | Every cluster with an archive may be. |
| Let `finish` revoke something that the old disks need | They need nothing outside themselves. An operator can do it by replacing the certificates. |
| Have a starting cluster look for a final marker, and stop if it finds one | That narrows only the case of a working bucket, which a snapshot already closes. It would also stop a drill. |

One part could be narrowed, and was not: a copy that has never archived anything uploads no snapshot until its first upload is due.

## Misfiled

| bug | verdict | why |
| --- | --- | --- |
| [Few holders that reach no node](../bugs/few-holders-that-reach-no-node-lose-leases.md) | Stated behaviour. | It is what a TTL means. A linger outlasts it, on real nodes too. |
| [`ReadLast` after a loss](../bugs/read-last-gives-no-head-after-a-loss.md) | Stated behaviour. | The error is true. Every restore from an unfinished archive now ends in a loss, so more callers will meet it. |
| [A close of the last tick](../bugs/recovery-forgets-a-close-of-the-last-tick.md) | Stated behaviour. | Nothing is lost or false, after two bad disks. The commit that later records note might prove some of these events sure, which would be an improvement and no fix of a wrong answer. |
| [COMMAND is signalled first](../bugs/command-signalled-first-acknowledges.md) | Stated behaviour. | It exited 0 with its work undone. The manual had claimed that such a batch is always repeated, and now doesn't. |
| [A leave beside a death](../bugs/leave-beside-a-busy-members-death-repeats-events.md) | Moved to delays. | Groups deliver at least once. It still breaks promise 78. |
| [Handshakes stop expiry](../bugs/handshakes-stop-all-expiry.md) | Moved to delays. | Marks and locks are on time. A stranger can cause it, so it ranks high there. |
| [Removed events after a whole restart](../bugs/whole-restart-keeps-removed-events.md) | Moved to delays. | It is the price of sparing a drill's original. |
| [Writes that count towards no quota](../bugs/writes-that-count-towards-no-quota.md) | Moved to outages. | Appends may be refused, and nothing is lost. |
| [Go drops a slow renewal](../bugs/go-drops-a-slow-renewal.md) | **Not agreed.** | A lease of 30 s is lost though every renewal would be answered in 4 s. That the holder gives up safely doesn't make it a delay, and the like was fixed in Python. The entry has a fix. |
| [A holder that is cut off with a node](../bugs/holder-cut-off-with-a-node-loses-its-lock.md) | The argument holds. It stays listed. | The majority gets the same input from a dead machine, whose lock must pass. The minority can acknowledge no renewal, so the holder has stopped in any case. Promises 36 and 37 allow it as they stand, but such holders were reserved as a bug until fixed. |

No test was deleted. Those of the closed entries now assert the stated behaviour, and what narrows it.

## Tests that changed after 0.4.0

The review read the changed parts of the existing tests and checkers between 5a5ee95c and the merged fixes, and the names of the tests that had gone. It did not judge new tests, or the deleted scripts' successors line by line.

### Three had lost strength, which is restored

| what | what was lost | now |
| --- | --- | --- |
| The simulator's L1 | A stopped member excused an expiry for as long as it stayed stopped, though a hold ends after `--away-after`. | The excuse has that bound. |
| `TestAClaimAfterARecoveryKeepsWhatTheLostNodesArchived`, `TestAnotherHistoryInOneShardHoldsThemAll` | They waited for the trash before they looked for any event, though `archive discard` has no trash. | They want the other history's events gone at once, and wait only for the cluster's own. |
| `TestARestoreIntoFewerShardsKeepsEveryTime` | It went with merging, and none took its place for more shards. | `TestARestoreIntoMoreShardsKeepsEveryTime`. |

### One checker was too strict

Seeds 3066 and 4120 failed L1, with and without that bound. In each, a lease was held beside a stopped member, and a keyed repeat of its registration then reached the writer and was refused as `KEY_OUTDATED`. That renews nothing, but the checker took it for a renewal after the stop, and so allowed no hold. Now only an acknowledged renewal ends the excuse, which still ends a grace after the member's return. The review made this change itself, so it has not checked it independently.

### Accepted

| what | why |
| --- | --- |
| The stories of leases that want a mark in place of `EXPIRED`, and the audit's lateness | The requirements bound only how early a lease expires, and take an unknown renewal for live. Promise 40 allows a mark on time and an expiry within a hold. The mark's time is checked as strictly as the expiry's was, and several stories go on to the expiry. No holder can be kept in promise 37 without keeping the dead that look like it. But this is a real cost, and not only of tests: while any node is down, `EXPIRED` can be five minutes late. |
| `TestReview`, a shard that has just moved | The old case asserted [the bug](../bugs/lossy-node-keeps-recently-moved-shards.md). Both sides of the new rule have a case. |
| The deleted tests of cluster versions 1 and 2, b18acb5's client, merging, origins, brief freezes and nginx | Their code is gone. Refusals, the raising of an old map and the upgrade from 0.4.0 have tests, and nginx's were ported to HAProxy. |
| Restores that end in a loss, or first run `archive finish` | Both ends are tested, and the contents are compared as before. The simulator's check is stricter: a shard that ends in no loss must have every committed event. |
| Offsets after a cold start | They still count the records exactly, on each side of the leap. |
| `TestARecoveryBesideASoundStoreNeverPassesForIt` without TLS | Its assertions are the same, and a new story has what happens with TLS. |
| `TestALateAckSaysNothingOfALaterEpoch`, `TestASharedTailOfAClosedEpochChangesNothing`, `TestMembersThatAreCutOffJustAfterTheFirstTokenMissNoRevocation` | Each still fails when its check is taken out of the code. That was run. |
| `TestARecoveryErasesNoStreamByADeletionThatWasRefused` | The old read was an old client's, which got no deletions. The stream is still whole, and the deletion must now be marked unsure. |
| `TestAProducerIsPrivateToItsToken` | A resend must keep its mark now. A producer that two tokens shared would have the second refused, which fails the test too. |
| `TestANodeThatThawsOverwritesNothingForACallThatMayHaveTimedOut` | The late registration now meets a retry, and must not replace it. It may take a free name, as the guarantees say. |
| `TestARevocationReturnsThoughOnlySomeOfAMajorityAreRemoved` | It waits 15 minutes, where it wanted 6 s and failed. No shorter wait is safe unless two dead voters stop every caller as soon. |
| The adapted copies of 17 outside scripts | They add `force` to calls that set a case up, and never to the late call. One uses HAProxy for nginx, one tolerates a missing origin file, and one demands the loss at the end of an archive. |

### The promises

Lines 17, 37, 43, 44, 93, 140 and 142 changed, and each is on record, as are the earlier changes of 48, 79 and 92. Four are stronger, and the changes of 140 and 142 had been asked for.

- **44 is weaker, and had not been asked for by number.** The fallback that had been allowed, of voters alone, would have weakened it more.
- **40 has its old words, and means less**, since it points to the limits on a hold, which grew. The record says so under 37.
- **17 no longer says that `only_forwards` moves a cursor only forwards.** `TestAWriteSaysWhatItReplaces` still checks it.
