# Tests that were changed after they failed

When a fault test fails, we fix the system. If the test was wrong, its replacement must be as strict, and an independent
review checks the change. These are the verdicts of that check. Those that give no count come from reading the change.

## Too loose, and tightened

| change | verdict |
| --- | --- |
| 73ca343: a rebuild may keep, at a lost write's offset, a record that a forgotten close had dropped | The old test was wrong: a survivor can't tell such a record from an acknowledged one, so passing it would mean discarding acknowledged writes. The cause had only been inferred. In 480 runs the exception was used for 168 writes, and each had a record of an older epoch at its offset. The test now requires that record. A new story stages the case, and wants the watcher that saw the lost write to resync. |
| cef0634: the simulator's last appends are sent again after any error | It now excuses only a full disk, and an unknown outcome where the table of producers was made tiny. Allowing only the first failed 5 of 300 seeds on a forgotten retry, which rule 3 permits. The two that were traced had a table of 2 writes. |
| 1805f90: the operator vouches for every disk if a removal takes 3 s | Rule 8's wait is real, but restarting every node would have hidden any other stall. Now it happens only if a node's status asks for `--trust-disk`. |
| e1dbc5b: a watcher may resync any number of times after a loss | Back to exactly once. 501 seeds pass. |
| e1dbc5b: writers restart at once instead of staying dead until the close | The old story was wrong. It fails on 60 of 60 seeds, and in those that were read it had killed a voter while another was in its restart check. The dead writers are back in a second story, which waits for that check. |
| ec0b223: a frozen cluster answers the queued renewals, instead of getting a new one | The old test assumed that the client drops a silent link. The new one still needs a renewal less than a TTL old. A second test restores the case in which the connection is lost. |

With these, 3,000 new seeds pass.

## Right as they are

| change | why |
| --- | --- |
| 296051f: ask the wiped node, instead of waiting for it to be the writer | Its new identity places it differently. It was not the first home on any of 60 seeds. |
| e1dbc5b: two stories wait for a commit, and for a crash | They assert the same afterwards. |
| d7b22d3: `await` | It fails at the limit that it is given. The version that was wrong was never committed, so the two can't be compared. |
| 2a83672: `Pause` waits for every thread | The checker was told that a fault had begun before it had. No check changed. |
| 9caa55d: L2 exempts clients that can reach no node | That is L2's own exemption, and P5 still applies. It means that `make chaos` no longer tests rule 16 with that fault. |
| cfe1b02: a hold on expiry doesn't count against repair | It excuses that one problem, and no other beside it. |
| 6a141af | It only adds tests. The failure was fixed in the node. |
| a03c74a, 255c52d | Stricter: stuck watchers are reported, leases are remembered longer, and a fault no longer excuses a lease that was already late. |
| 3a28b8f, 20f285a | They change the figures for lag and CPU. Waits still count from when a request was due. |
| ec64aee, 8525fb3: L1 allows for a hold on expiry | It allows rule 16's bound, where it used to start again at every answer that mentioned a hold. A hold at one node excuses leases at all, which is looser than need be. |
| ec64aee: only drains that the map allows are insisted on | The others are rightly refused for ever. |
| 1ca5b99: a disk that is rolled back is scrubbed | The copy may hold old damage, which the real disk's scrub would find. |
| 9c7fffe: a wiped node's `--join` lists a survivor | It can't find a cluster through nodes that were removed. docs/failures.md now says so. |
| 89a278a, a4ddedb | Two nodes down at once was already a fault, and one that is stopping is about to be down. |
| bf823b2: checks can be waived | It is for runs that lose more than the promises cover, which then say what they expect. |

## A removed writer counts as a crash

Seed 59298923348 failed L1 at 58c015a: the scenario removed a running writer without draining it, the process stopped at once, and
its successor gave a 1 s lease a full TTL and the grace. The simulator had not counted that stop as a fault. It now does, only when the
removed node writes a shard.

**Verdict, from reading the change: sound.** A writer that is removed can't hand its timers over, so P5 obliges its successor to give each lease a full TTL, and L1 allows that for a crash. Only L1's deadline moves, once for each such removal, and by as much as for any other fault. A drained node writes no shard, so planned changes are held to the same bound as before. It excuses the leases of every shard, not only the removed writer's, as the other faults do. guarantees.md then named only a crash here, and not a removal.

## The check of a check

8a70d01 tightened the simulator's last appends (`requireWrites`), and then widened them after 5 of 300 seeds failed. So it needed an independent review.

**The widening is sound, and stricter than what 8a70d01 replaced.** A shard that has forgotten whether an earlier attempt was stored can neither acknowledge the retry, nor refuse it, nor store it again, so "outcome unknown" is the only right answer. The excuse buys no time: every shard must still acknowledge an append within the same 10 s, and the excused append is still held to P1. A third of the seeds have the real table, and get no such excuse.

It is a little looser than its comment. With a tiny table it excuses any unknown outcome, whatever the cause, and doesn't check that the table overflowed. To see whether that hides anything, each excuse was printed over 2,000 new seeds, which all passed. There were 33 unknown outcomes in 32 seeds, and every one was a forgotten retry: 29 with a table of 2 writes, and 4 with one of 16. The other 15 excuses were refusals for a full disk, all straight after the faults had stopped. Matching the cause would be stricter still, but package `session` doesn't export it.

## A stop no longer thaws a paused node

`make chaos` seed 605381452 failed P4d at 58c015a: 17 writes were acknowledged by a node that the bench believed frozen for 276 ms. A `stop`
of the same node had begun 7 ms earlier in the schedule, and the injector followed its SIGTERM with a SIGCONT, which ended the pause. The
two peers whose links to it were whole never suspected it. The injector now leaves a paused node frozen until its pause
ends. The checker is unchanged. The change also raised the limit on a stop from 30 s to a minute; the check below objected, and it is 30 s again.

**Verdict, from the logs and the old code: leaving the node frozen is sound, but the minute is not as strict, and should go back to 30 s (not counting time frozen).** Node 0 was running, since nodes 1 and 3, which notice silence in some 20 to 60 ms, never suspected it in the window and no append waited over 30 ms, and the stop's SIGCONT is the only thing in the old injector that could have thawed it; but two of the claims above don't hold, as node 0's nearest log lines fall just outside the window, and node 2 did suspect it, 20 ms after their link was cut.

## The rewrite of the hot path

Every test and checker that changed between efe5c02 and 51517f0 was read in an independent review.

| change | verdict |
| --- | --- |
| 0c7c61f: beyond seven nodes, the numbers of homes may differ by 3 instead of 1 | **Too loose, and back to 1.** They differ by 1 at both 15 and 50 nodes. |
| 0c7c61f: a dead node's shards go to 3 to 6 heirs, instead of at least 4 of 5 nodes and 20 of 50 | **Too loose for 5 nodes, and back to 4.** For 50 it is weaker on purpose: copysets give up that spread, so each heir takes more of a dead node's load. It now checks every node, and not only the first. |
| 355db0e: filters are checked against a naive search for 67 names instead of 200 | **Narrower, and back to 200,** each with all three classes. It also gained longer spans and backward reads. |
| 0c7c61f: one seed in 32 has 7 to 12 nodes | Sound. The draw comes last, from a source that only the configuration uses, so the other 31 play as before. A seed quoted in this journal may need its own commit to replay. |
| d5570e9: the checker remembers where each reader was in the index | The same check. The hint is used only if it is the answer that the search would give. |
| the inbox refuses an input, where it used to make it wait | As strict about the new rule: the same number fit, one more doesn't, and the order holds. |
| the poller's and transport's tests, the tables of producers and attempts, `accept-loss` | They follow new interfaces, and assert the same. The poller's echo and the sample envelope check a little more. |

Two later changes had an independent review of their own.

| change | verdict |
| --- | --- |
| b52a846: `TestANodeDoesNotAskForTheMapWhereItIsNotHeard` makes one new map and holds back the other heartbeats, instead of making 40 tries | **Stricter.** It asserts the same. With the fix of e73b136 taken out, the old story fails on 64 of 100 seeds, and not on the one that `make test` plays. The new one fails on all 100. With the fix, both pass all 100. |
| cd0639c: `routes_version` is listed among the fields that need no right | As strict, from reading. It is not a kind of request: the node reads it only in a hello or a ping, which were listed already. It can only narrow the routes that its own session is sent, and a ping's is ignored until a hello has been accepted. Rights are checked for each field that is set, so it can't carry another past the check. |

## A frozen node puts up its end of a cut late

`make chaos` seed 961458135 failed P4d at dab308c: at least six writes that node 1 had numbered were acknowledged while the bench believed it cut off. A firewall here stops only what comes in, and a
node sets up its own. Node 0 was frozen when the cut began, so its kernel went on taking node 1's records for another 130 ms. It could store them when it woke, and the next epoch would keep them. A retry is then rightly
acknowledged, in the name of the writer that numbered it. The five acknowledgements that the log details came within 7 ms of each other, about 220 ms into the cut, which is when the others suspected node 1.

That account is inferred from the times, and was then staged. Four cuts that each began during another node's pause gave 8 violations. With each pause beginning 10 ms after its cut instead, there were none.

The injector now reports when a frozen node put up its end, and that node's links count as cut only from then. Its pause still counts until it wakes, and every other link from the start. So P4d
is checked on both sides of the wake, and no longer for a request that spans it. The schedule and the checker's rule are unchanged. The staged cuts then passed 3 runs of 3.

An independent review then checked the change, 091f70f. **The test was wrong, but its replacement was too loose in one case, and has been tightened.**

- **No breach is hidden.** Node 1's records could reach a second replica, so P4d didn't apply, and a correct system could fail. The five staged violations that the log details were all sent in the cut's first 63 ms,
  and node 0 had about 130 ms left to sleep. The original seed was not played again, so its account remains an inference.
- **Too loose where the frozen node is itself the one cut off.** Its peers drop its packets from the start, yet its outage was split at the wake too. That excused a deposed writer that wakes and acknowledges,
  alone, what was waiting in its sockets. Lateness now counts only for the node that receives. `TestANodeThatIsCutOffWhileFrozenHasOneOutage` fails without that.
- **Otherwise as strict.** A cut for which every agent has answered is judged as before. What is still excused is a request sent before a late receiver put up its end, whether or not that node held the shard,
  since the checker doesn't know placement.

With the tighter rule, the four staged cuts passed, and so did four in which each node in turn was frozen and then cut off. Each schedule was run once.

Seed 30660261 later failed in the same way at f71e767, under the old rule: node 3 was cut off while node 0 was frozen. At 32ba5b2 it passed, and so did 961458135 at 091f70f. Each was played once more.

## After the shorter timeout

An independent review checked four changes. Each rule was broken on purpose, to see whether its test noticed.

| change | verdict |
| --- | --- |
| 5eba6da: `TestARestartDoesNotUndoASeal` holds proposals instead of all of Raft, and drops the writer's own | **The old story was wrong.** It failed 17 of 100 seeds before the detector changed, and 11 after. In the one that was traced, the followers' close was not recorded, and the writer sealed, copied its record to a second disk and proposed its own: rules 1 and 6 allow that. The new story was about as strict, but both missed a broken rule 7 on a fifth of the seeds (18 and 20 of 100). In the one that was traced, b sealed a again before a could acknowledge. **b's seals are now held too:** it passes 200 seeds, and fails all 200 with the rule broken. |
| ec13fae: `fillPlaced` counts the open file only if there is one | **The old wait was wrong, and the new one is stricter.** The 40th run fills its file, so the old condition held only until the janitor had saved the last sidecar. With 300 ms of delay before it, both cases timed out, with two files, two sidecars and none open; the new one passed. It wants a sidecar for every closed file, and no assertion changed. |
| ee0d558: the simulator's `accept-loss` names the losses that are listed | Right, since the command does. But **the stories of refusal had become too loose**: with nothing listed, they asked for nothing. With the checks in `Rebuild` taken out, `TestTheEpochStoreIsNotRebuiltForVotersThatAreOnlyDown` used to fail, and no longer did. They now name the loss anyway. Two more breaks had passed every story about losses: a rebuild that doesn't ask whether the store is lost, and giving up all that is seen when something else is named. Each now fails one. |
| 8514e35, 06536d9: the audit's L1 is told when faults on other machines began and ended | It needed those times: a new writer may add a TTL, and an old one that is heard again passes on its 3 s. But the check was **looser than guarantees.md, and has been tightened.** Any fault's beginning or end, and any new epoch near one, excused 3 s on every shard. That made the one real breach on record, 7.2 s late, look 2.4 s late, against a limit of 2. Now a fault excuses only shards that stalled or changed writer. Of that record's 1,990 expiries, 1,479 get no excuse, where 851 did, and that breach is still the only one. Three more such records pass it, and so does a new run on loopback. |

The audit still excuses more than it need in two ways, since a client can't see a lease clock: a probe that waits 100 ms counts as a stop, and a fault marked `split` stops every shard, not only the minority's.

## Four last changes to the audit and the stories

An independent review read each. None was broken on purpose again.

| change | verdict |
| --- | --- |
| 440afc2: for L1, a skipped epoch may have had another writer | **Looser, and it had to be.** A client can't see who wrote an epoch that no probe met, so the old check could fail a correct system. In the case reported, the probe stalled for 377 ms, 2.7 s into an epoch, which is when writers move home. That fits a handover to a node that had just been cut off. It was not staged. Two changes by one writer during a fault are now excused too, though they pass their timers on. |
| 75c712d: the lie about a resync is told of the first | As strict. No check changed. The old lie could land on a resync that had no gap to cross, where it was no lie. |
| 04b11a7 and 3c16457, the tightenings above | They only add to what is asked. |

## Full disks, doubt, keys and the new detector

The changes to existing tests, checkers, mutants and scenarios between f6971e2 and 9eccf4a were read in an independent review. A verdict that names no run is from reading only.

These were too loose, and have been tightened:

| change | verdict |
| --- | --- |
| e0f5011, ccc33c9: `make chaos` excuses failed appends from 1 s before a disk fills until 7 s after it has room, and `linear` accepts `ErrFull` in such a run | Right when written, and **too loose since adad12a,** which promises that one full disk refuses nothing. Both now need a second fault at that time. Four schedules with one full disk of three pass. With the wait for roomier replicas taken out, the one that was played lost 22 appends and failed, in a second that used to be excused. Beside a second fault, any failure is still excused and not only a refusal, since the report doesn't give the cause. `linear` then accepts `ErrFull` for the whole run, but checks that no refused append is in the log. |
| 791e1af: a schedule with a rack cut keeps the default `--away-after` | The old test was wrong: guarantees.md lets a longer cut cost leases. But **most schedules have a rack cut,** so only 263 of 2,000 seeds still had the short time, instead of about half. Now all those without one have it: 539 of 2,000. No seed's events changed. |
| 74df3f3: `TestRepairUnderMaxBytesKeepsTheHistory` wants 75% of the history instead of 85% | The load is harder, and each shard is now judged by itself, but **the limit didn't need lowering.** Three runs kept 96 to 97%. It is 85% again, and passed twice. |
| 3f51dff: a voter whose keeper never answers has 2 s to stop instead of 1 | The node's own wait rose by only 500 ms, so **the slack had doubled.** It is that wait and 500 ms again, and passes 30 seeds. |
| 9eccf4a: a writer keeps records longer for a follower that lacks them | No test changed, but **one stopped noticing** when `KeepInMemory` was switched off, and `make heuristics` failed. Its follower now misses 350 ms instead of 250. It passes 50 seeds, and fails all 50 without the heuristic. |

One change left a promise with no story of its own:

| change | verdict |
| --- | --- |
| 99e1385: two stories fill two disks instead of one | The behaviour changed on purpose, and they assert the same. But **every story passed with the wait for roomier replicas taken out.** A story that appends every half millisecond while one disk fills does notice, on 47 of 50 seeds. It also **fails on 3 of 200 seeds with nothing taken out,** each time where the full disk is that of the epoch store's leader. In the one that was traced, the epoch store counted as unavailable during the election that followed, so an append was refused instead of held. That was a fault of the node. Appends now wait through that election, and `TestOneFullDiskRefusesNothing` passes all 200. |

These are sound:

| change | verdict |
| --- | --- |
| 0b0ca76: `TestBallastMakesRoom` expects a write without room to wait | The promise changed on purpose. It still wants the write unconfirmed and the cause reported, and now also reads the records back once there is room. |
| e2e6109, ec3608b: the check of trims forgives one misdated page of each shard | Stricter than before e2e6109, when a limit on bytes excused any trim. The allowance is a shard's largest backfilled page, whether or not that one was misdated. Mutants 11a, 11b and 11c are caught, by seeds 2, 9 and 2. |
| 02f8f4d, 073301d: the long runs ignore growth under 8 KiB, and have ample disks | The 512 bytes were never committed, so we couldn't compare the two. All four planted leaks are caught in 20 simulated minutes. |
| 30108a5: L1 learns of a mass silence from a counter | The same bounds. The status flag now covers every doubt, and would have excused more. |
| Mutants 3b, 8b, 14a, 15a and 15b follow the new code | They break the same rules, and are caught by seeds 28, 6, 2, 975 and 125. |
| The scenario's overload leaves out clusters with a short `AwayAfter` | A new fault, and the exception is the one in guarantees.md. Mutant 15c is caught, but only by seed 1,812, so a short sweep says little about that rule. |
| Other changes to the scenarios: throttling, farewells, keyed writes, disks with a capacity | They add faults and load. Capacity is made ample when the faults stop, as other faults are lifted. A write that finds no room counts as a fault for L1, as a stalled disk does. Old seeds play differently. |
| 4a6b98a: stories and scenarios vouch by the command | As strict, and one story also checks the advice. The scenario's operator now looks every 500 ms instead of once, but still acts only when a status asks, and no longer restarts the nodes. |
| 99e1385: a hiccup lasts 85 ms instead of 180, and chaos uses a `--suspicion` of 60 or 30 ms | They follow the shorter timeout. Both stories pass 30 seeds, and the patient one fails without its heuristic. Chaos's shortest timeout is 30 ms as before, and its usual one is harsher. |
| adad12a: a slow simulated disk doesn't delay a sync with nothing to write | The real one doesn't touch the device then. The delay would have made a slow idle disk easier to find than it is. |
| 4b73d8b, c0e312b: rows of `TestProbation`, and the fixture of `TestJudge` | The same histories against the real limit, and a new field with one more row. Both tests fail without their heuristics. |
| 83cf081: a stand-in, instead of a wiped node, must not ask a limping source | It fails without the heuristic, and passes 30 seeds. It is narrower: no story says how often a wiped node asks one. |
| 1d429ed: P1 exempts the repeat of an idempotency key from the checks of position and order | Only a keyed write that stored nothing is exempt. Its answer must match a committed write with that key and those contents, which was itself checked. Mutants 3d to 3h are all caught within the first 41 seeds. |
| f26ceaf: the checkers forget old records, and compare a write only with its neighbours | An answer that reaches into what was forgotten fails the run. The other writes are already in order, so two neighbours are enough. |
| 572befb: limits in the new stories of heuristics | Two were reported as raised before they were committed, so we couldn't compare them. Every heuristic was switched off in turn, and 91 of 92 failed their tests. The other is above. |
| 0d1bc25: the test of a dead shard appends to the healthy one last | It asserts the same, and each order passed 8 runs of 8. |
| 3dca09c: two stories keep newer maps from a stale keeper | The keeper is as stale or staler, and they assert the same. |
| 293af29: the list of routes gains `/v1/renew-many`; `FuzzRequestCodec` moves to package `guard`; other tests follow new signatures | They assert the same or more. |

## Repeated registrations, the disks' clock and full disks in a calm run

The changes to existing tests, checkers and scenarios after bbc4ec4 were read by someone who wrote none of them. A verdict that names no run is from reading only.

These were too loose, and have been tightened. With both, seeds 1 to 1,500 pass, and mutants 3h and 12c are caught by seeds 6 and 1.

| change | verdict |
| --- | --- |
| 803ba4b: L1 counts a keyed registration as heard | Right for a repeat, which is now a renewal. But **it also counted a client's retry of the first write,** which renews nothing. That no longer counts. |
| 803ba4b: a keyed refusal that says the lease has ended is checked on the wire | The old check would have failed a true answer. But **the exemption covered appends too,** for which the wire checks nothing, and the lease was looked at only if the repeat's own record was known to be committed. Now only registrations are exempt, and every such answer must name a lease that has ended. |

These are sound:

| change | verdict |
| --- | --- |
| 19e44d0: L1 allows a fresh TTL when a shard is taken from a full disk | The test was wrong: that change of writer isn't planned. Seed 69256049313 fails at bbc4ec4 and passes with only this change, and its trace shows shard 0 leaving a full disk at 2.5 s. The allowance is narrower than that for a scripted fault: one shard, its earlier leases, one TTL or the grace, and only if the simulated disk said that it was full. |
| 29872e2: the stop beside an absent voter keeps the keeper behind | No check changed, and the fault lasts longer. The third voter is now cut off both ways and for at least 250 ms, so this scenario no longer has short or one-way cuts. Others have them. Mutants 8a, 8b, 8c and 8e are caught by seeds 26, 19, 221 and 823, and 8d, 8f and 8g by their stories. |
| 803ba4b: `STATE_FULL` no longer decides a key | The promise changed on purpose. Calling such a write refused now fails a run, and a key may still be decided only once. |
| 803ba4b: `TestARepeatedRegistrationNeitherReplacesNorRevivesItself` wants `ErrReplaced` | The old answer acknowledged a lease that had ended. The wire check still wants the first write's position, and the successor must still be live. |
| 3353a94: `TestAnOldDiskDoesNotBringATokenBack` wants 503 instead of 409 | Still one exact status, and a 200 at any time still fails it. |
| 2118f10: `TestSmallRepairsShareAFileUnlessAnotherLiesBetweenThem` | The rule changed on purpose, and the counts are still exact. The old counts protected history, which the new property test checks directly. It passes 600 seeds. |
| 2118f10: storage tests begin with the disk's clock at 48 hours | The clock now starts at 0, where every age would be cut to nothing. No limit changed. |
| be31652: `TestStuckShardsLeaveRoomForTheOthers` | Stricter: the same two cases, a third, and an append that is too large for the shard's own reserve. |

## After health came to move writers, and not copies

An independent review read every change that "a reaction that is never worse than the fault" made to an existing test. Counts are of story seeds, before and after that change.

**The stories that now seal an epoch still reach their states.** Five rules of the restart check were broken in turn, under the 15 stories that use `closeWithout` or a wiped voter, with 10 seeds each.
The same stories caught each break as before. Mutants 8b, 8f and 8k, and a leader that commits behind a promotion, fail them on every seed. Mutant 8c fails two on every seed, and four others on some.
No rule of a rebuild was broken on purpose. `closeWithout` now requires that the isolated node doesn't know of the close, which the rebuild's stories had only assumed.

These were too loose or wrong, and have been mended:

| change | verdict |
| --- | --- |
| `TestALimpingNodeLosesOnlyWhatItMust` looks at replicas after 6 s instead of 3 | Right for a stuck disk, which now keeps its place for a while. **Too loose for a full one,** which must go at once. That has 3 s again. The check of the ramp went with the ramp. |
| `TestOneLateNodeMakesTheClusterPatientForAWhile` times a crash, instead of wanting an 85 ms stall to depose the writer | The old check was wrong for a writer that has stalled before, but **130 ms would pass a timeout that had doubled for good.** The old check is back, on the next writer. The 130 ms also fails 2 of 20 seeds by under a millisecond, and was left as it is. |
| `TestRecoveryDoesNotWaitForAWriterThatHangs` no longer wants an epoch of two replicas | Right, but **no story was left that wanted one.** `TestTwoNodesRestartInTurnBesideADeadThird` now does. |
| `TestAFarewellHasOneKeeper` was not changed | It should have been: it waits for an isolated follower to be dropped, and **timed out on 10 of 30 seeds,** against none before. It now seals the epoch, and passes all 30. Mutant 8g fails it on 16, against 17 before. |

These are sound, by reading:

| change | verdict |
| --- | --- |
| Three stories wait `ReplaceAfter` longer, and one waits until the old writer is no replica | The behaviour changed on purpose, and they assert the same. The last, `TestAWriterCannotReviveAnEpochThatTheMapHasForgotten`, now fails on 1 of 20 seeds because it doesn't reach its branch. That was not traced. |
| `TestOfThreeNodesASlowOneStaysAFollowerAndAFullOneDoesNot` throttles a node, instead of slowing its disk | One slow disk now moves nothing. The counts are the same. |
| `TestADistantZoneKeepsItsCopiesAndItsVote` wants one of two nodes without writers | The budget is one, and the count is exact. |
| `TestANodeThatIsStillMarkedAwayHasABacklog` drops the node's heartbeats | A node is now marked back at once, so the state has to be held. It also checks that the node knows it is away. |
| `RepairShards` replaces `RepairBacklog` in waits and checks | It counts every shard that the old number did, and is what still counts a missing checkpoint. |
| `TestReview`, `TestSuccessors`, `TestJudge`, and `TestBackoff` for `TestProbation` | The rules changed on purpose, and answers are still exact. Two rows had no successor: a writer on probation keeps its shard, and a probation has a limit. A clean stop is now a strike, so shards go home 7 to 19 s after a rolling restart's step, instead of 5. |

Two show faults of the system, not of the tests:

| change | verdict |
| --- | --- |
| `TestANodeThatReturnsWithASlowDiskIsGivenNoWork` was deleted | Right for a disk that is only slow. But one whose syncs take seconds also passed for fast once it was idle, and was given shards again and again. `TestADiskWhoseSyncsTakeSecondsStaysOutOfEveryShard` takes its place. |
| `TestASecondVoterMayCrashAFewSecondsAfterTheFirst` was not changed | It **failed on 12 of 20 seeds,** against none before, since a dead follower kept its place for the whole 3 s. `TestASecondNodeMayCrashThreeSecondsAfterTheFirst` has enough shards to show that with the default seed. |

## After patience came to need a second stall

An independent review broke what each of these guards. Counts are of story seeds.

| change | verdict |
| --- | --- |
| `TestFalseAlarmsLengthenThatNodesTimeoutOnly` stalls the node twice before it wants patience | Right: the behaviour changed on purpose. It is stricter, since the count of epochs is now exact. It fails without patience, and on 10 of 10 seeds with patience from the first stall, or for every node. Unbroken, it passes all 10. |
| `TestAStallIsForgottenInTime` and `TestAnOutageDoesNotLengthenThatNodesTimeout` were not changed | They should have been: with one silence each, **both passed with their heuristics off.** The review gave each a second one, and left the limits. Both now fail with the heuristic off, and pass 10 seeds with it on. Nobody else has checked that change. |
| 99a8b00: `TestCheckpointsOfManyShardsAreSentAFewAtATime` waits until every shard has been trimmed, instead of 8 s | As strict: it waits for the state that the 8 s stood for, and asserts the same. It fails on 10 of 10 seeds without the pace, and without the bound on checkpoints being prepared. Without the limit on an envelope it fails on only 2, but `TestLargeAnswersGoInEnvelopesOfTheirOwn` is there for that. |
| e2c396b: `TestVotersThatGiveWayStandIfNobodyElseCanWin` drops pre-votes for 50 ms, and `TestAPatientFollowerTakesTheWordOfTwoOthers` stalls the follower's reading instead of restarting it | As strict: the limits are the same. Each fails with its heuristic off, and passes 10 seeds with it on. |
| e2c396b: `TestAStandInDoesNotWaitForALimpingSource` watches for `ReplaceAfter` longer | Stricter, and it fails with its heuristic off. It also **fails unbroken on seed 9,** alone of 30: the slow node is asked once. That was not traced. |
| f7e7862: `make measure WHAT=epochs` lets the old cluster rest for 40 s, instead of 10 | Fair, by reading. The made-up past has no checkpoints, whereas a node that had lived through it would have saved one within 30 s of each change. The rest comes before the measured processes start. It does leave nothing to replay, where a real node has up to 30 s of records, but that holds for the new cluster too. The figure says nothing about a node that has lost its checkpoints, and runs from before the change can't be compared with later ones. |

## Stories that failed on other seeds

Counts are of story seeds 1 to 200. None of the failures broke a promise.

| story | cause | change |
| --- | --- | --- |
| `TestCheckpointsOfManyShardsAreSentAFewAtATime` failed on 7 | It counted an envelope's answers as checkpoints. In the seed that we traced, one of the two was a page of records. | It counts checkpoints, and passes on all. Without the pace it fails on 20 of 20, as it did before. |
| `TestAStandInDoesNotWaitForALimpingSource` failed on 8 | The mean time of syncs is damped, so with four syncs a second the verdict took 4.3 s in one seed and 5.4 s in another. The stand-in chose its source after 5.2 s. | None. We made it wait for the verdict, but an independent review found that this raised its limit from about 5.2 s to 33 s, so the story is as it was. |
| `TestAWriterCannotReviveAnEpochThatTheMapHasForgotten` fails on 5 | Both of the sleeper's followers had been restarted. It wakes to their closed links, and seals its epoch before anyone tells it to, so the story misses its branch. | None. Without the check of that branch, it passes on all. |
| `TestTwoNodesThatAreAboutAsSlowDoNotTakeTurns` fails on 21 of seeds 0 to 39, the same at ad4b8b0 and b68258c | It wants no epoch to end after 9 s. On those seeds a follower or a writer moves once more, at 12 or 14 s, and then nothing does. That follows the first ordering of homes by load. | [The nodes turn slow after that](of-the-open-bugs.md), and it passes on all. |
| `TestARolledBackVoterElectsNoStaleLeader` fails on 7 of seeds 0 to 30, since [a close's commit is saved at once](../bugs/rebuild-forgot-the-last-close.md) | In the seed that we traced, the absent voter had saved that commit. It hands its map to the rolled-back one, which is then rightly elected with the commit. The story wants no leader at all. | None. On its own seed it still reaches the withheld vote. |
| `TestOneLateNodeMakesTheClusterPatientForAWhile` fails on none | The failover that was near its limit of 130 ms now takes 61 to 71 ms. | None. |

The same review found the change to `TestCheckpointsOfManyShardsAreSentAFewAtATime` as strict as before.

## Stories that went with their heuristics

Each asserted only what [a deleted heuristic](../reacting.md#which-heuristics-save-a-client-anything) did. No other story changed. An independent review of them is below.

- `TestAStandInIsNotChosenFromTheSlowDisks`
- `TestASlowNodeOfALargeClusterIsSoonRelieved`
- `TestAStoppingLeaderGivesWayBeforeItsShardsMove`
- `TestStandInsAreChosenAmongPartners`
- `TestADiskThatIsSlowForAMomentKeepsTheLead`
- `TestAStallThatIsWaitedForIsNotSlowness`

`TestABusyClusterGivesNoWorkToANodeThatIsBackForAMoment` had **stopped noticing** when shortest-probation was switched off, by 2fca59d. We didn't trace why, and left it as it is. That heuristic's entry now names `TestAFlappingNodeComesToRestBesideAnotherFault`, which ends 6 epochs without it and none with it.

## Tests that changed with the gateway

See [gateway.md](../gateway.md). The verdicts are in the next section.

- `TestOneTokenHoldsOnlySoMuch` failed, because a token's HTTP watches now count among its subscriptions. Raising its limit by two was wrong, since that depends on which node writes the stream. It now tries the old limit with a token that has no streams.
- `TestKeysArePrivateToATokenAndSharedFairlyByTenant` named its tokens in fields that are gone, and now opens a session for each. It wants the same answers and the same log, but runs without the checkers, which know no tokens.
- The three tests of the breaker went with it. `session/stall_test.go` and `gateway/tenants_test.go` have their counterparts.

## A review of leases, the hot path and probation

The review wrote the mends that are named here, so they need another's check.

| change | verdict |
| --- | --- |
| 8ac8ce1: the bench's renewals are the client's own | P5a and P4d are stricter. **P4e was looser:** a try has one interval, but was checked against 30 s. It now has its own deadline. |
| The same: an answer after the holder ended the lease is not seen | **P5a was looser** for a lease that ended with a renewal in flight, since it counted from the one before. The bench now repeats that renewal. No test reaches that on purpose. |
| The same: an answer after its try timed out is not seen | No weaker, by reading. Another try follows at once, and its answer promises more. |
| aa78252: the catalog lengthens an entry when it is read | Sound by reading. Storage's tests fail without either call of `settle`. |
| fd54c75: repair plans over several ticks | Sound by reading: each tick gets through at least one shard. Copying pauses meanwhile. `TestANodeWithManyEpochsOfManyShardsCopiesWhatItMissed` fails if planning doesn't resume. |
| 59bfe4b: `frame.Splitter` | Sound by reading, and its fuzzer compares it with `Read`. |
| Rounds wait for a crowd | **It halved the rate of [closed loops](../closed-loops.md).** Mended. |
| 23c0d56: a stuck disk's time counts across epochs | **It counted the time of any fault.** A disk that had long been slow lost every copy, and its zone's, once one sync took a second. `TestASlowDiskThatIsStuckForAMomentKeepsItsZonesCopies` passes 10 of 10 seeds without that rule, none with it, and all now. |
| The six stories that were deleted | Four asserted only their heuristics. But one was the only story of a slow node in a large cluster, and one was the story of a leader's planned stop. `TestASlowNodeOfALargeClusterIsRelieved` allows 1.5 s, where the old one allowed 0.5: far nodes now hear within a second. `TestALeadersPlannedStopCostsClientsLittle` asserts the wait. Each passes 20 seeds. |

**L4's wait for shards to go home was wrong.** A shard's fourth departure earns it a probation of 32 s, by design, and the check gave up after 30.
Seed 7000753 failed so at 23c0d56, and its shard goes home 0.9 s after that. At f917037, the shard of seed 977071433121 goes home 3.7 s after.

Random seeds now end with `SettleAfterProbation`. It counts each shard's departures from the maps, without asking a node, and allows that shard alone the probation that they justify and 5 s.
With up to three departures that is the old 30 s. All else must still hold within 30 s, and the shard must be served. Stories keep the old check.

Both seeds pass. If a shard never moves home after four strikes, seed 7000753 fails again, and so does `TestAShardThatKeptLeavingGoesHomeAfterItsProbation`. That story also fails if probations are twice as long.
The count is an upper bound, since a node forgets strikes when it restarts and excuses some planned stops: seed 7000753 is allowed 69 s, and needs 31.

## An independent review of those, and of the tests of producers and of room

Nobody else has checked the tests that [this review](of-producers-and-the-gateway.md) added.

| change | verdict |
| --- | --- |
| `TestAWriteIsRecalledOrKnownToBeForgotten` has the new invariant | The invariant is right, but the test was **weaker**. It no longer asked that any earlier write be recalled, and it passed with `since` always 0, because its producers come back only with higher sequences. It now has a second table that must recall everything, and `TestAProducerThatComesBackWithALowerSequenceKeepsItsSince` is new. Each fails with its fault. |
| The breaker's three tests went | The session's rules are tested as strictly, but **nothing showed that the gateway used them.** `TestCallsToADeadShardLeaveRoomForTheOthers` passed with the bound off, and with the client not asking `AdmitWrite`. `TestATokensClientTurnsWritesAwayFromADeadShard` has the old test's calls and codes, and fails with either. |
| `TestKeysArePrivateToATokenAndSharedFairlyByTenant` runs without the checkers | As strict about its subject. It fails if keys are not scoped, if they are scoped by family, and if shares are by token. It still compares the log on every replica. |
| The hold test's gRPC holders share a connection | Stricter, since a connection no longer counts as a holder. With one name for all holders it was still waiting after 70 s. |
| `TestOneTokenHoldsOnlySoMuch`, and `TestACallerIsChargedForWhatItMakesANodeHold` | As strict, by reading: each still finds the last that fits and the first that doesn't. |
| `TestAPipelineIsHeldToItsToken` lost `--max-streams 1` | **Weaker:** it stopped showing that pipelines don't count as watches. Its token now has no room for watches. |
| `TestWhatHasWaitedLongestGivesWay`, and the rest of the guard's tests | As strict for the new rule, by reading. |
| `TestReadsOfPagesWaitForRoomAndLookupsDoNotWaitForThem` went | The bound is tested in `gather_test.go`. The second half is **no longer true:** only a small look-up is sure not to wait behind pages. |
| `TestAReadWaitsForRoomAndGivesItBack` went | `TestLargeAnswersStayWithinATokensMemory` fails if HTTP doesn't give its room back. That HTTP answers 429 when there is none is no longer asserted. |
| `TestAQueryWaitsForASlot` went | Right, since the slots went. DNS is now bounded as its token's calls are, by reading. No test floods it. |
