# Rare failures of the tests that run real processes

The tests under `test/` were looped on six shared cores for 100 minutes, on several commits. The aim was 20 runs of each form, and the cores gave far fewer.
Plain repetition found little. Most came from an uncommitted change to `localcluster`, which froze each node about once a second for 30 to 280 ms, and in the last runs sometimes for 1.3 s.

| form | runs (failed) | with stalls (failed) |
| --- | --- | --- |
| `./test` | 3 (1) | 8 (4) |
| `./test`, race | 5 (0) | |
| `./test`, slow | 9 (2) | 2 (0) |
| `test/faults`, all forms | 15 (0) | 10 (0) |
| `test/released`, all forms | 15 (0) | 5 (0) |
| tools | 9 (1) | 8 (1) |
| packages | 8 (1) | 2 (0) |

Two more runs, one of them under the race detector, were abandoned with failures during the overload below. No test was skipped.

| failure | cause | fix |
| --- | --- | --- |
| A browser behind nginx got no more events. | Probably [a 503 from a stopping node](../bugs/event-source-ends-at-a-stopping-node.md). | In the product. |
| A lock's watch got a mark before the expiry. | A stall makes the writer hold expiries. | The tests check at the mark, when the lock is free. |
| `status --check` failed, or `vouch` refused. | Both report a stalled node. | The tests allow that only if a node has logged a stall. |
| A restored group repeated an event. | Its member had left during a failover, which may repeat events. | After a failover, another member handles the repeats before the backup. |
| A volume that was mounted again passed for proved. | Another test's mount namespace was alive then, and would keep a copy of the mount. | The test waits for the loop device's release. |
| A directory was not empty at clean-up. | Probably a starved worker made its file late. | It is removed after the workers' end. |
| A put to SeaweedFS timed out. | Two servers shared sockets in `/tmp`. | Each has its own gRPC ports. |
| Many tests ran out of time. | Five suites ran at once, each on about a sixth of its lane's cores. | None. `make race` now runs half as many tests at once, for headroom. |

Under that overload `TestCommands` also lost a lease of 3 s, so a host that is starved as badly would still fail CI. The conformance suite draws its load at random, and can't be replayed.

## A second loop

Two suites at a time ran on five cores for 85 minutes, beside builds and simulations, from 242724a3 through the commits that followed. The aim of 20 runs was missed again, and the race detector was not looped.

| form | runs (failed) |
| --- | --- |
| `./test` | 8 (2) |
| `./test`, slow | 4 (0) |
| tools | 4 (1) |
| packages | 5 (0) |
| `internal/backup`, with the slow tests | 7 (1) |
| eleven other packages, with their slow tests | at least 7 each (0) |

| failure | cause | fix |
| --- | --- | --- |
| The rolling upgrade: a Python watch had no new event. | [The suite's load outran a starved driver.](the-last-changes-to-tests.md#the-conformance-suites-load) | The load waits for the driver. |
| A denied renewal over HTTP got 500. | That is the code of an unknown outcome. Nodes had just stalled, so the renewal was probably sent twice. | The test repeats it after that outcome, and still wants 403. |
| A restored stream had 32 events, and its source 30. | A quota's trim can take two steps, and the second came after the backup. One of 215 further runs showed that at the source. | The count must lie between the source's during the backup and at the end. |
| `TestRegisterStopsItsCommandWhenItCannotRenew` got no line from its command, once. | **Not shown.** Probably the starved command was killed before its trap ran, since it has 450 ms, and `register` then waited for the frozen nodes. The log doesn't prove that it was stopped. With 24 clusters on two cores, all 84 runs that got as far as the freeze passed. 15 others failed before it. | None: see below. |

### The command that didn't tidy up

The test wanted a shell to run its trap in the 450 ms between SIGTERM and SIGKILL, but nothing promises a command a CPU. The failed run's log also lacks the shell's "Terminated", which 351 of 360 holders printed in passing trials. So that shell probably never ran after its signal.

| 30 runs on five cores, 15 at a time, beside 30 busy loops | TTL of 3 s | TTL of 20 s |
| --- | --- | --- |
| The supervisor may not raise its priority, so the command runs at nice 19 | 22 failed | 2 failed |
| It may | not run | none failed |

With that right, none of 360 holders of 3 s missed its trap, 40 of them beside 150 busy loops. The run that failed probably had the right too, so its cause is still an inference.

A form with a TTL of 20 s was tried, which gives the trap 3 s. It also bounded the signal's time on both sides: of four broken programs it failed all, and the test passes the two that signalled at half the TTL and after the TTL. It was not kept. It missed a SIGTERM that is late by between 450 ms and 3 s, and nothing showed the test to be wrong.

## A third loop

Ten cores ran the tests of 2866f6db. This search also read the figures that passing tests log, to see how near their limits they come.

| test | cause | fix |
| --- | --- | --- |
| `TestNoCallMakesANodeHoldOverThreeTimesItsTokensMemory` never failed, but came within 17 MiB of its 192. | It counted whatever the node allocated during a collection as live. The limit is for live memory, and `docs/limits.md` says that garbage comes on top. | Its nodes stand still while they collect. |
| `TestWatchersThatStopReadingHoldUpNoOtherWatchOfTheirToken` is expected to fail, and once saw no long wait before its minute was over. | The wait shows only while stopped watchers are left, and the node ends them one by one. A slow run can miss it. | It stages the same watchers in `internal/server/guard`, on a fake clock, with the same limit of 2 s. The wait is 8.004 s in 300 runs of 300. With watchers that read, it passes. |
| `TestADrainSavesTheOnlyCopyThatHasNotRotted` had its drain refused once, with delays added. | By the logs, it asked just as the fourth node joined, so probably a node whose map still had three. 20 more runs didn't repeat that. | It waits until every node lists four. |

### Garbage that passed for live

Medians in MiB, from two runs side by side on crowded cores:

| | `Acknowledge` | `RenewMany` | `AppendPipeline` | `SaveCursor` |
| --- | --- | --- | --- | --- |
| before | 104 to 175 | 128 to 160 | 29 to 110 | 55 to 99 |
| with the node still | 15 to 34 | 46 to 123 | 29 to 72 | 32 to 46 |

On quiet cores, twelve runs of `RenewMany` gave 10 to 41. The test still finds the bug that it was written for. Against the node from before ebec493b, six of seven cases fail, and five did with garbage counted.

### Runs

They are of 2866f6db and the commits that followed. Too few were whole to rule out a test that fails once in twenty.

| form | runs (failed) | with delays (failed) |
| --- | --- | --- |
| `./test` | 4 (0) | 4 (1) |
| `./test`, slow | 3 (0) | |
| The same without the seven heaviest tests | 7 (1) | 1 (0) |
| `./test`, race | 1 (0 but for a misnamed binary) | |
| `client` | 2 (0), and 3 (0) with race | 6 (0) |
| `internal/backup` | 2 (0) | 6 (0) |
| The newest tests of those three packages | 3 (0) | 3 (1) |
| tools | 1 (0), and 13 (0) of its newest tests | 1 (0) |
| packages | 4 (0), and 30 (0) of each one's own tests | |
| `make test-open` | 2 (0) | |

The delays came from an uncommitted build. Its turns and syncs slept at random for up to 25, 200 or 250 ms, or a third of its nodes took 60 to 120 ms for each sync of Pebble. Run singly, the open bugs' scripts showed their bug in 38 runs of 39, and one was not staged.

`TestCommands` is unchanged, though it failed twice. It found no moment with a clean status while the delays went on. It did the same, and lost a lease of 3 s, in an abandoned run under the race detector with 15 runnable threads for each core.
