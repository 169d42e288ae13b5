# Tests that were replaced since b18acb5

A test that is replaced must be as strict, and be checked by somebody who didn't write the change. This is that independent review. It also checked
[the amended promises](../amended-promises.md), and modelled the one new safety rule that had no model. What it added has had no second review.

**Method.** The authors' lists were not taken on trust. Every function and table in the tests and in `lab/` was compared with b18acb5's, token by token, less the renames.
Of 1,592 tests and fuzzers, 50 have lost their names and about 200 have other bodies, as have over 240 helpers, checkers and tables. Each difference was read.
Build tags, skips, known-bug marks, workloads and CI were compared too. No test has moved to a slower tag, none is newly skipped, and no old workload has changed.

A test can also weaken with no edit, when the product stops saying what it looks for. So the tests were searched for text that the product no longer has, and every heuristic was switched off again.
Verdicts that name no trial come from reading.

## Weaker, and mended

| change | what was lost | now |
| --- | --- | --- |
| `TestASecondClusterSaysSoOnceTheFirstCallsIt` was deleted with automatic founding. | A protection. `init` can still found a second cluster on wiped founders that are cut off. After the heal, none of nine nodes listed a problem. | The report is back (`epochstore/rival.go`), and so is the story. |
| `TestAHoldCoversTheGatewayAndShowsEverywhere` looks for marks, not warnings. | Promise 41 still has warnings, and no test saw one reach gRPC, HTTP, a view or the command line. | `TestAWarningShowsEverywhere` tries the same eight ways, at a writer in a minority. With the reason dropped in the gateway it fails, and the edited test passes. |
| The bench's gRPC caller drops stale appends and ends overdue ones itself. | P4e could no longer fail for a node that overruns `timeout_ms`, in any workload or in `make chaos`. | It sheds only where links or shared cores are limited, which no old workload does. `TestAPipelinedAppendToASilentShardHasItsOutcomeByItsTimeout` checks the node's side. It fails if the timeout is doubled. |
| The heuristics `lag-median` and `margin-for-general-delay` | Their stories were not edited, but passed with the heuristic off once queues and losses were measured. At b18acb5 they failed. | Two more stories, in which 21 and 14 epochs end without them, and none with them. |
| The heuristic `slow-keeps-its-place` | An idle cluster now relieves both slow nodes, so its story passed without it. | A story at 40% of the CPU, in which no epoch ends in 30 s once it has settled. **Settling is slow:** 43 epochs ended in the 30 s before that, and at 50% some still ended after a minute. The cause was not looked for. |
| A killed node now proves its disk. | 37 stories were not edited, but no longer went through the restart check, which a machine without a note still does. | `TestWithoutProofs` tells them again that way. All pass. |
| The dead lock behind waiting handshakes | Its bound went from 2 s after the TTL to a minute. | 2 s again. |
| The simulator's check of one client's order skips a write that was overtaken. | The exemption covered appends too. | It doesn't. |
| Mutant 9b became a late order. | No mutant founded a cluster on a node that is in one. | Mutant 9c does, and a story catches it. |
| A revoked token at a pair that wakes alone; a token's order to recover | Both would pass if the request failed for any other reason. | Each first or afterwards shows the request working. |
| The audit's D7 | It excused a revoked token near any freeze of two nodes, which promise 73 no longer does. | No excuse. A run with `-tls` and 239 revocations keeps every promise. |

## Weaker, because the promise is narrower

These can't be mended without undoing a design. Each new test is as strict about the new promise.

| change | was the old demand impossible? |
| --- | --- |
| A lone node, or a minority, serves no token (three stories; promises 44 and 59). | Yes, together with promise 73. Exactly half of the members, without voters, could be served instead, if a revocation needed most members. That is a trade, not a necessity. |
| Rot is found within a period (53 and 58). | Yes: a disk can rot after any read. |
| One tenant may use `--max-bytes` as a ring (18). | No: the flood could be refused, as it is with two tenants. It is a choice. |
| A process that outlives its lock is fenced, not ended (43). | Yes, for another user's process. |
| Two recoveries from one disk have no order (62). | Yes: they share nothing. A cursor of one gets a resync from the other. |
| A node on another cluster's directory waits, and doesn't exit (63). | Yes: a sound node whose fellows were retired sees the same. The new test also wants reads refused. |
| Small racks and long cuts keep their leases only by a linger (six tests; 37 and 38). | For the long cut, yes. For racks that are no crowd, no, but a wider guess delays other expiries. The tests now want the loss without a linger. |
| Dead leases are marked on time, where twelve known-bug tests wanted them expired (40). | **Not for all.** A pause that renews an absence, a stop that was unseen, and long leases that keep a crowd are faults of the guess, and remain. They now delay only `EXPIRED`, within the limit of a hold. |
| Four dead leases are late with a warning (40). | Yes for stuck disks and the clock's margin. The slow registration and the minority are late by choice, and each test now bounds the delay. |
| A `--join` address that is silent no longer holds up a recovery. | No. Only a silent `--addr` does now, so an operator can recover from an old disk beside a sound store. That begins another history, which both sides report. `TestAnOldDiskRebuildsNothingWhileAListedNodeIsSilent` shows only that nothing happens unasked. |
| In the bench's overload workloads, the gRPC caller keeps its own deadline. | A node can't time what it hasn't read. There P4e checks the caller, not the node. |
| Half of the simulator's registrations state a linger, and L2 holds for those only when calm. | Yes. Each seed has half as many leases under the old L2, and CI now plays 100 more seeds for each core. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| Lease stories that wanted a warning | As strict. Each keeps its count of expiries and its times, and wants the mark and the writer's reason. Their listings include the unheard, so "gone" still means expired. |
| The three checkers, on marks | Stricter. A mark is held to the TTL as an expiry is, and a crowd excuses no unmarked lease. Mutants 13b to 13h are caught. |
| The bench's excuse for a lease lost while no node could be reached | Stricter: it is gone. |
| Stories that run `init` or `recover`, in place of waiting or `accept-loss` | As strict about records. Four now want the refusal's reason. |
| The four tests that were overwritten, and put back in `test/losses_test.go` | As strict. One is identical, two run `recover`, and one no longer wants `--zone` ignored. |
| The client's pacing | As strict, but for one that a second review found weaker (below). Two keep their assertions, and one is rewritten for bytes. The additive increase went with its code, and the node's equal shares have a test. |
| The client's pings to writers in a revocation (five tests) | Replaced by 60 patterns of cuts, and mutants 22a to 22g. As strict, though all missed the two holes below. |
| Late updates and cursors | As strict: the last change must be the later write. The thawed node's test now also checks that the later writes stand. |
| A named watch's consumers | As strict or stricter: the same deaths and offsets, and four more. |
| Two slow nodes, and a distant zone | As strict. The budget's story now keeps the others busy, and still fails without the budget. |
| Nodes that a recovery gave up while they ran | Stricter: they must go on while they have a quorum, and stop only afterwards. |
| Eight tests of the wait after a restart | As strict: they lose the machine's note, and are otherwise the same. Mutant 8j now also removes the fence's slack, which would mask it. |
| DNS | Stricter, but for one odd endpoint, which now hides no others. |
| A request for credit needs no right. | The list of such requests grew by one. It names no stream, and the append is still checked. |
| CI in lanes | Stricter. Every old stage runs, as do script linters and fixed seeds. A failed stage or lane fails the run. |
| Mutants with a story play no seeds. | As strict: those seeds never decided the verdict. |

## The amended promises

Each changed line of docs/promises.md is in the entry, old and new. Promise 73 was misquoted, 44, 59 and 63 were in two parts, and the changed checks of 41 and 66 were missing: all are mended.
None bends P1 to P5. The nearest is 17: a late call that names nothing may take effect once, which P1 allows for an unknown outcome.

## The model of the lease on tokens

`lab/model/authority` has twelve searches of the real rules, with up to six nodes and 47 million states, and thirteen with a flaw. The quick ones take 2 s.
Writing it showed two holes. Each failed a story first, and is now a flaw of the model and a mutant.

| hole | fix |
| --- | --- |
| A node heard of a revocation ahead of its map. Every member of its old map knew, so it let the revocation return, while a newer member that was cut off still took the token. | A node counts only the revocations that its own map has (22h). |
| No member was introduced until about 400 ms after the first token. Three of five that were cut off in that time kept their leases, while a sixth that joined made up half for a revocation. | The first token introduces the members (22i). |

**What is left.**
- A node that is removed while it still runs can renew other members' leases (`beyond/removed-while-running`). The manual says to stop it first.
- A cluster that already had tokens at b18acb5 has the second hole once, for the moment after its upgrade.
- The model has one revocation, and no clocks. It leaves out recoveries, and a token that revokes itself.

## A second review

It read the 28 changes to tests that came with flow control and with the proof after a crash, and found three weaker.

| change | why it was weaker | now |
| --- | --- | --- |
| `TestABusyNodeIsSparedForAllItsShards` | Its node had come to refuse `Want`s too, which is an easier fault. The first review missed that. | The old staging and limit are back as a second test, which [fails](../bugs/busy-node-that-answers-wants-is-not-spared.md). |
| The bench's gRPC caller | Its messages had shrunk from 256 to 64 KiB in every workload. | Only where it sheds. There, P4e checks the caller and not the node, and [still fails](../bugs/grpc-appends-end-late-under-overload.md). |
| Random scenarios | Only about half of the crashes still led to the restart check. | `TestFixedSeedsWithoutProofs` plays 300 seeds in which all do. |

## A review of the tests that changed with hedges, packs and handovers

It read the differences to existing tests and checkers from f4c5d16 to 0e03b942, and that commit's own. Verdicts that name no trial come from reading. The mutants and heuristics were not run again.

| weaker | why | now |
| --- | --- | --- |
| The simulator's check that no call hangs | It was skipped for good if the client was frozen at the deadline. | It is made again after the thaw. |
| `TestASearchForARareNameSkipsMostFiles`, and the skim | They now search packs. The product itself is slower on a log that is not packed. | [An open bug](../bugs/an-unpacked-log-is-searched-file-by-file.md) keeps the search's old limit. |
| A repeated search visits no span twice. | The count went with the groups of files, and packs have no such test. | Not mended. The limit of ten reads bounds the disk's work only. |
| The fixture of a table in format 1 | Its counts of records and bytes are no longer compared. | Not mended. `Find` ignores them. |

| as strict | why |
| --- | --- |
| The dead lock behind waiting handshakes (f4c5d16) | It now stages the caller that it had relied on by chance. Its limit and assertions are the same. |
| The bench cuts a connection by its least time to live. | The kernel drops the same packets as silently, and listeners keep their filters. The cut takes effect sooner, so waits from before that change don't compare with later ones. |
| `socketio/conn_test.go` | Stricter: it adds TLS, and tests each direction by itself. |
| The search of a watch whose caller has gone, now by prefix | It fails when the watch's read is made to go on. |
| `TestAWriterDoesNotReplaceTheReasonForClosing` | It fails ten times of ten with that race put back. |
| The poller's and the inbox's other tests | The same demands on the new threads, and two are stricter. One now waits for its connection to settle before it begins. |
| Two stories in which a writer answers nothing during a change | They run unchanged at cluster version 1. A handover serves on by design, and has its own stories and mutants. Four more stories run both ways. |
| The largest batches on a full link | The limits are the same. It passes because the simulator now sends the server's sign of life, so it shows no gain in the product. |
| A scenario harms no second disk until hidden damage is made up for. | The failing seed had two bad disks at once, which is beyond the fault model. A clean status still allows the next at once. |
| A group's progress is a record that no client sent. | The check of groups judges it. Clients' records are checked as before. |
| A noisy run's crash must cost 12 ms, not 50. | That only shows that the harness crashed a node. |
| Four more fields of a request need no right. | Each only qualifies a request, or steers the session's own routes, subscription or seat. |
| HTTP's credentials, and the rights of every way in | Stricter: a real guard, and a token for every set of rights. |
| The directory's deleted tests | Their code went too. Its model test now has overlaps. |
