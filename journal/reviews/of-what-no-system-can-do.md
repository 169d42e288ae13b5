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
