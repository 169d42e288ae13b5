# What an independent review found

Once the first version worked, independent reviews ran the cluster as an operator, a tenant and an attacker would. They broke none of the five promises inside the fault model, and found much else: our tests had asked only what we had thought of.
Each row begins with the review's subject (log, leases, machines, hostile, using it, code) and the finding's number. The reviews themselves are not in the repository, so the numbers only show which rows belong together. The half-failed machines are in [limping.md](../limping.md).

Some findings were **not mended** at the time: hostile 7, 8, 10 and 11, leases 3, machines 9, and two about size. With [a day of history](../measurements/limits.md#a-day-of-history), a node's memory and its restart grew with its files, and a conditional append to a new stream took seconds. What is still open is in the [known issues](../../README.md).

## History and disks

The design is in [repair-and-room.md](../repair-and-room.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| log 2: replacing a disk or adding a node under `--max-bytes` deleted most of the history | Repair put old records in the same files as live ones, and the limit took the first files for the oldest. | Repaired records go to files of their own, newest first across all shards. Files are numbered by the age of their records, which the peer sends with each page. | `TestRepairUnderMaxBytesKeepsTheHistory`, `TestTheExcessOfARefilledDiskIsItsOldestRecords`, `TestRepairCopiesWholeWritesNewestFirstFromEveryShardInTurn`, `TestAPeersWrongClockCostsNoHistory` |
| log 2: a refilled node needed 1.62 times its peers' room | None of its mixed files could go until a whole retention after the refill. | The same. It now peaks at 1.01 times. | `TestARefilledDiskFreesRoomAsItsRecordsExpire` |
| log 2: nothing was logged when the limit moved horizons | There was no such message. | A warning with the count of records, at most once a minute. | `TestRepairUnderMaxBytesKeepsTheHistory` |
| log 2: a returning node didn't get its own homes back | The map forgot an absent member's homes, and dealt them afresh. | The map keeps each shard's usual homes, and a temporary home covers only the absent member's place. It never copies past `--max-bytes`. | `TestNodesThatReturnGetTheirOwnHomesBack`, `TestTheHomesOfANodeThatNeverReturns` |
| log 2: five nodes in three zones have uneven homes | No fault: each zone holds a whole copy, which is what survives the loss of a zone. | `docs/sizing.md` gives each layout's largest share. | none |
| log 1: one dead node filled the other disks, and stopped those nodes | Repair checked for room once for each plan, and a write that found none stopped the node. | Repair checks before each page, stops well short of full, and says so in status. A write with no room waits for some. The ballast grows with the log. | `TestRepairStopsInTheMiddleOfItsPlanWhenRoomRunsLow`, `TestADiskIsLowWellBeforeBackfillsMakeItFull`, `TestAStoreOutlastsAProgramThatFillsItsDisk` |
| log 1: a node couldn't start on a full disk | Opening wrote the identity, indexes and Pebble's files. | On a full disk it writes nothing, and retention runs while writes wait. | `TestAStoreOpensOnAFullDiskAndRunsRetention` |
| hostile 15: any local user could read the data | Default file modes. | Files are 0600 and directories 0700; open subdirectories are closed at start. | `TestOnlyTheNodesUserCanReadItsData` |
| log 3: a few stuck shards stopped the healthy ones | Writes that can't commit stay pending, and two shards could take a node's whole pool. | Each shard has a small reserve, and one without a follower has only that. | `TestStuckShardsLeaveRoomForTheOthers` |

## A shard's state

See [bounding-a-shards-state.md](../bounding-a-shards-state.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| hostile 1: many saved cursors kill a shard at a restart | The CBOR decoder refused maps of over 131,072 pairs, which the encoder wrote. It also refused strings that are not UTF-8. | The decoder takes whatever the encoder writes, for checkpoints, the map and envelopes alike. | `TestWhateverIsEncodedCanBeDecoded`, `TestALargeCheckpointInTheEarlierFormatCanBeRead` |
| hostile 1: the node said it was ready | A checkpoint that couldn't be decoded was treated like none. | It is a problem in the status, and the node is not ready until it has the state. It tries other peers, and replaces the bad file. | `TestANodeWithAnUnusableCheckpointIsNotReady`, `TestAnUnusableCheckpointFromAPeerIsReportedAndAnotherIsTried` |
| hostile 17: an append acknowledged and not stored | Producer ids were shared by all tokens. | The node hashes each id with the session's token. | `TestTenantsOfOneShardDoNotHarmEachOther` |
| hostile 3, leases 11: ending subscriptions freezes a node | Each removal copied two lists. | A removal leaves a gap, and gaps are closed when they are the majority. | `TestEndingASubscriptionCostsTheSameAmongMany` |
| hostile 6, log 9: a shard's state has no bound | There was none. | 32 MiB a shard, of which a token may hold no more than it leaves free. The refusal is a record. The build fails unless the largest checkpoint fits an envelope. | `TestAFullShardRefusesGrowthAndNothingElse`, `TestTenantsOfOneShardDoNotHarmEachOther`, `TestTheCheckpointOfAFullShardIsWithinTheLimit` |
| hostile 6: these writes ignore a full disk | Only events were refused. | They have an allowance of 64 MiB a writer while a disk is full. Removals are free. | `TestTheRegistryTakesOnlySoMuchOfAFullDisk` |
| log 9: a new replica never gets the state | Beside the size: a checkpoint that took over a second was discarded, and all those of one turn shared an envelope. | A late checkpoint is taken. They are made at a pace, and large ones travel alone. | `TestANewDiskGetsCheckpointsOverASlowLink`, `TestCheckpointsOfManyShardsAreSentAFewAtATime` |
| log 7: first conditional appends never end | A full table of heads threw away those still being looked up, and nothing bounded the look-ups. | Only known heads are evicted. A node has at most 512 look-ups, shared among tokens, and answers BUSY beyond. | `TestManyFirstConditionalAppendsAllEnd` |
| leases 9: a burst of look-ups sets off a reconnect storm | Answers were queued however much was unsent, until the node dropped the connection. | Look-ups and watch snapshots wait as requests while the connection is congested, 1,024 a session. | `TestLookUpsAndSnapshotsWaitForACongestedConnection` |
| machines 10: "outcome unknown" after a power cut | Long pipelines pushed quiet producers out of the table of remembered writes. | Half of a table twice as large is kept for each producer's newest write. A quiet producer's earlier pipelined writes can still be forgotten. | `TestABacklogDoesNotMakeAShardForgetAQuietClient` |
| code 7: equal states had different checkpoints | They were encoded in the order of hash tables, one with a seed that the simulator didn't control. | They are sorted, the seed comes from the node's randomness, and the protocol may not import `hash/maphash`. | `TestEqualTablesHaveEqualCheckpoints`, `TestEqualTablesOfProducersEncodeAlike`, `TestTheProtocolHasNoWorldOfItsOwn` |
| found on the way: a look-up by prefix walks every service of the shard | The names weren't kept in order. | They are. | `TestAPrefixLookUpCostsOnlyWhatItFinds` |

## Ends and restarts

See [shortening-rule-8.md](../shortening-rule-8.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| log 8: a lost disk and a damaged one lost acknowledged writes in silence. | With one disk lost, recovery took the others for good, and ended the epoch at a gap. | Records after a gap prove a second bad disk. That is a loss to accept, and accepting it keeps those records. | `TestALostDiskAndADamagedOneAreReportedAsALoss` |
| The choice of an end could be tested only through the simulator. | It was two methods that read the shard's state. | `ChooseEnd` is a pure function that returns the range and its evidence. | `TestChooseEnd`, `TestChooseEndAgreesWithItsTwinAndKeepsEveryCommit` |
| On three nodes with one dead, a clean restart of another stopped everything. | The restarted voter could learn what it had promised only from the dead one. | A stopping voter leaves its term and last entry in another's memory, for its next boot only, and first helps to drop the dead replica. | `TestTwoNodesRestartInTurnBesideADeadThird`, `TestAFarewellIsGoodForOneBootOnly`, `TestACleanRestartBesideADeadNodeNeedsNoOperator` |
| After a power cut, one dead machine stopped the cluster until several nodes were restarted with a flag. | Only a flag at start-up could vouch for a disk. | `tideline vouch` does it for the running nodes, for this boot, with no leader. `--trust-disk` is gone. | `TestVouchingEndsTheWaitAfterAPowerCut`, `TestVouchingHoldsForOneBoot`, `TestOneCommandEndsTheWaitAfterAPowerCut` |
| A node that had found damage could still be vouched for. | The protocol was never told of damage. | Damage overrules the operator's word. | `TestANodeThatFindsDamageIsNotVouchedFor` |
| Status first advised `node remove` with no leader, and contradicted itself. | The advice ignored the state of the epoch store. | It names `vouch` first where that would help, a removal only with a leader, and warns when no voter can be spared. | `TestAdviceOnAnAbsentNodeIsWhatCanWork`, `TestVouchingIsNotAdvisedWhereItWouldLeaveNoQuorum`, `TestStatusWarnsWhenNoVoterCanBeSpared` |
| For 10 s after a voter's death, a second voter's restart left no leader. | The vote moved late, and SIGTERM didn't wait for it. | It moves after 2 s, and a stopping voter waits for that. | `TestASecondVoterMayCrashAFewSecondsAfterTheFirst`, `TestAStoppingVoterWaitsUntilADeadOneIsReplaced` |
| Found on the way: one old disk could lose acknowledged writes just after two voters promoted a third. | The restart check asked only the voters of a map that might lack the promotion. | It also waits for a member whose promotion is pending, and two voters append nothing behind a promotion. | `TestARolledBackVoterHearsFromOneThatMayHaveBeenPromoted`, `TestTwoVotersCommitNothingBehindAPromotion` |

## Leases that stayed, or went too soon

See [doubt.md](../doubt.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| leases 6: nothing expires after drained nodes are stopped | The minority test counted them, and a draining node is never marked away. | A node that misses only drained nodes is in no minority. | `TestDrainedNodesThatAreStoppedDoNotDelayExpiry`, `TestARackThatIsCutOffFromADrainedNodeAndOneMoreEvictsNobody` |
| leases 7: nothing expires over slow links | A quorum was judged by the age of the last confirmed probe, which grows with the round trip. | It is judged by when a confirmation last arrived. | `TestSlowLinksDoNotDelayExpiry` |
| leases 7: nothing expires at a writer that keeps stalling | Every stall gave a new grace. | One grace between two renewals, through handovers too. | `TestAWriterThatKeepsStallingGivesOneGrace`, `TestHowLongASilentLeaseLives`, `TestADoubtThatEndsInAHandoverEarnsTheOneGrace` |
| leases 8: losing a zone stops expiry for five minutes | Losing half of the near nodes counted as a minority for as long as they were gone. | It counts only until a majority of all nodes has been heard again. | `TestLosingOneZoneOfThreeDoesNotStopExpiry`, `TestInMinority` |
| leases 6 to 8: answers gave no warning | Only the hold on mass expiry set the flag, and only in the writer's look-ups. | Every doubt sets it, with a reason, in look-ups, snapshots and progress marks of every replica, in status and in a metric. | `TestEveryReplicaSaysThatExpiryIsHeldUntilTheDeadAreGone`, `TestAHoldCoversTheGatewayAndShowsEverywhere` |
| leases (a): handovers in a minority cost a lease time | The handover had its own, shorter list of reasons to stop the clock. | It uses the same doubt as a sweep. | `TestHandoversInAMinorityCostALeaseNoTime` |
| leases (b): overload can lose live leases | The timers knew nothing of renewals that waited unread or were turned away. | Being behind on reading clients is a reason for doubt. | `TestAWriterThatIsBehindOnItsClientsEvictsNobody`, `TestRenewalsThatWaitOrAreTurnedAwayCountAsLag`, `TestTheLagGrowsUntilTheSocketsAreRead`, mutant 15c |
| leases (e): nothing expires once half of the nodes are gone | Only the epoch store could end the doubt, and it may have no leader. | Each node stops counting a member after `--away-after`, and no lease is excused more than that. | `TestNodesThatAreGoneForGoodDelayExpiryOnlyForAwayAfter`, `TestHandoversDoNotRenewTheLimitsOnDoubtAndGrace` |
| leases 1: the hold doesn't cover gRPC or HTTP holders | A gateway counted as one holder. | It names the caller's connection as the holder. | `TestAHoldCoversTheGatewayAndShowsEverywhere` |
| machines 5: short leases expire during a cut | A sealed shard's stopped clock made its last renewal look recent, which hid that none arrived. | Rates of renewals are compared on the node's clock, without the shards that are down. | `TestClientsThatAreCutOffWithAMinorityKeepTheirLeases`, `TestMassSilence` |
| machines 5: leases expire 3 s after a cut heals | They ran down during the hold, and TCP can take longer than the grace to resend. | They don't run down in doubt, and a mass silence ends in a grace of one TTL. | `TestHoldersThatReturnLateAfterAMassSilenceKeepTheirLeases` |
| code 1: no test needs the 700 ms for short TTLs | None cut a holder from its writer just after a renewal. | Kept; a story now fails without it. | `TestTheShortestLeaseSurvivesACutBetweenItsHolderAndTheWriter` |

## Hostile callers

See [budgets.md](../budgets.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| hostile 2: unfinished calls exhaust memory | Health checks skipped the guard, and other calls were counted only after their request had been read. | Every call is counted from its headers and has a time limit to send its request. Bytes received for unfinished gRPC and HTTP requests are charged to the token, or to a small budget for strangers. | `TestACallerIsChargedForWhatItMakesANodeHold`, `TestAStrangersUnfinishedRequestsAreBounded` |
| hostile 4: one denied frame stalls a node | A frame of millions of empty fields was decoded under the lock that also reads peers. | Fields are counted before decoding, in sessions and in gRPC, and JSON is charged for its elements. A round looks at the clock after every 16 KiB. | `TestACallerIsChargedForWhatItMakesANodeHold`, `TestFieldsAreCountedAtEveryDepth`, `TestAListIsChargedForItsElementsBeforeItIsDecoded`, `TestARoundStopsReadingOnceCostlyFramesHaveUsedItsTime` |
| hostile 5: small reads pin gigabytes | `ReadLast` bounded events and not bytes. Unread answers were bounded for each session and not for a token, and scans under way not at all. | `ReadLast` is refused above 16 MiB. Reads take room before they fetch. Unread answers and stalled watches are budgets of the token, by every way in. | `TestACallerIsChargedForWhatItMakesANodeHold`, `TestAnAnswerIsChargedUntilItIsRead`, `TestStalledStreamsAreBounded`, `TestAReadWaitsForRoomAndGivesItBack`, `TestWhatTheOtherEndHasNotReadIsReported`, `TestAClosedConnectionKeepsNoAnswers` |
| hostile 9: running out of descriptors stops a node | Connections had no total limit, and strangers could stay for ever. | Connections, those of DNS too, fit under the limit on open files, with a reserve for the disk and peers. The oldest stranger makes way. Idle connections and missing bodies time out after a minute. | `TestStrangersLeaveDescriptorsForTheDiskAndForOtherCallers` |
| hostile 12: pings crowd out renewals | A full queue refused whoever came next. | A caller may queue no more than it leaves free. Costly requests weigh more. | `TestFloodsOfPingsLeaveRoomForAnotherCallersRenewals`, `TestATurnTakesOnlyAFewListsOfTokens` |
| hostile 13: DNS rebinding | Any `Host` was accepted. | Without TLS a node answers only to addresses, names without a dot, its own names and `--http-host`. | `TestANodeWithoutTLSAnswersOnlyToItsOwnNames` |
| hostile 14: shared limits can be used up | Token slots, HTTP watches and the count for each address were first come, first served. | A full node takes room from the caller that holds most. Tokens made by an admin of a prefix share its budget and 128 slots. HTTP has no shared cap. Connections are charged to tokens, not to addresses. | `TestAdminsOfPrefixesLeaveRoomForOtherTokens`, `TestWatchesOverHTTPDoNotCrowdOutOtherRequests`, `TestACallerIsChargedForWhatItMakesANodeHold`, `TestAFullPoolGivesANewcomerAnEqualShare` |
| hostile 18: short deadlines bypass the status cache | A caller that gave up left the cache empty, after the node had been asked. | One status is built at a time, and outlives its caller. | `TestCallersThatGiveUpShareOneStatus` |
| hostile 16: a registration could forge lines in a terminal | Names and endpoints were printed as they came. | Tables and registry changes escape control characters. | `TestARegistrationCannotForgeLinesInATerminal` |

## The client and the commands

| finding | cause | fix | test |
| --- | --- | --- | --- |
| leases 12: `register --if-absent` ran two commands | Nothing tied the command's life to the wrapper or to the lease. | A supervisor process holds the lease's deadline, and kills the command and its descendants before that, or when the wrapper dies. | `TestRegisterRunsOneCommandAtATime`, `TestRegisterStopsItsCommandWhenItCannotRenew` |
| leases 13: `Client.Close` could deadlock | It ran callbacks on its caller's goroutine. | They run on another goroutine, as for every other call. | `TestCloseRunsNoCallbackOnItsCaller` |
| leases 14: a resumed prefix watch had no pulse while a shard was down | The merged progress mark waited for every shard. | It is sent while any shard is heard, with unknown staleness. We used no timer, so that silence still tells a reader to leave a node that is cut off. | `TestAResumedPrefixWatchHasAPulseWhileAShardIsDown` |
| leases 15: a gateway watch's staleness was no bound for a slow reader | It counted to the sending, which the reader can't date. | `as_of_ms` dates each mark from the start of the call. | `TestAReaderCanDateAProgressMarkByItsOwnClock` |
| leases, read only: a revoked token's lease never ended | A denied session ended its calls and watches, but not its leases. | They end with `ErrDenied`. | `TestALeaseEndsWhenItsTokenIsRevoked`, `TestRevokingEndsALease` |
| leases, read only: another filter's cursor gave no snapshot | A cursor named only its shards. | It names its service or prefix, and a registry watch refuses any other. | `TestARegistryWatchRefusesTheCursorOfAnotherFilter` |
| using it 1: a read gave a stream's tail as if it were whole | Only the Go page had the horizon, and nothing said what it meant. | Go, gRPC, HTTP and the command line give the horizon and `start_may_be_trimmed`. | `TestAStreamThatLostItsStartSaysSo` |
| using it 1: a trimmed `--if-last` looked like a conflict | One refusal covered both. | It is `ErrTrimmed` (`OUT_OF_RANGE`) unless the stream has a later event. | `TestAStreamThatLostItsStartSaysSo` |
| using it 1: "an execution runs once" was false | The cluster forgets an execution after the retention. The worker also counted steps, so it repeated some once the first were trimmed. | The README states the limit. The worker goes on from the last step's name. | `TestGoExampleRepeatsNoStepWhenTheFirstAreTrimmed` |
| using it 1: flags were ignored in silence | `--shards`, `--retention` and `--max-event-bytes` were read only at the founding, and `--zone` only on joining. | One that is given and differs is a logged warning and a status problem. | `TestAFlagThatCannotTakeEffectIsReported` |
| using it 2: `watch --prefix` seemed to cover streams | Its help didn't rule that out. | The help says that it means services only. | None: wording only. |
| using it 6: the page showed "undefined" | It drew epoch 0, which has no replicas. | It leaves that epoch out. | `TestPageShowsAFreshShardsFirstEpochOnly` |
| using it 6: the example token couldn't run a named consumer | It lacked the read right over the cursor's name. | The example has it, and a test runs the document's own line. | `TestTheDocumentedTokenCanRunANamedConsumer` |

## gRPC and HTTP

See [idempotency-keys.md](../idempotency-keys.md) and [pipelines.md](../pipelines.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| using-it 3: a gRPC or HTTP caller that retries on another node stores duplicates | Each node's gateway is a producer of its own, so the shard saw two writes | Idempotency keys: replicated state, private to the token and the name, kept for at least two minutes by ticks in the log | `TestARetryOnAnotherNodeWhileTheFirstIsFrozen`, `TestAKeyBelongsToItsToken`, `TestAKeyIsStoredOnceThoughBothAttemptsArePending`, `TestAKeyOutlivesItsRecordAndEveryProcess`, `TestAFullTableRefusesNewKeysUntilOldOnesExpire`, mutants 3d to 3h |
| leases 4: an abandoned registration evicts its own retry | A thawed node committed the old request as a new registration | With a key, the late request gets the retry's incarnation and changes nothing | `TestARetryOnAnotherNodeWhileTheFirstIsFrozen`, `TestARepeatedRegistrationNeitherReplacesNorRevivesItself`, `TestASlowAttemptCannotSucceedAfterItsKeyWasRefused` |
| leases 2: a dead shard harms gRPC and HTTP callers of healthy shards | Calls to it held their token's read slots, and the gateway's one bound on pending appends, until their deadlines. | A circuit breaker for each shard: calls to silent shards share a small allowance, and the rest fail early. The shared bound is gone. | `TestCallsToADeadShardLeaveRoomForTheOthers` |
| leases 2: DNS answers SERVFAIL for healthy names | Look-ups in a dead shard held all 256 slots, and a query that found none failed at once. | The breaker ends those look-ups, and a query waits for a slot. | `TestAQueryWaitsForASlot` |
| leases 5: the Python example loses its lease when a node freezes | It waited 5 s for a renewal, with 4 s of its TTL left. | It waits a sixth of the TTL, and registers with a key. The .proto file and docs/api.md state the rule. | `TestPythonExampleKeepsItsLeaseWhenItsNodeFreezes` (`make test-tools`) |
| leases 10: a stalled gateway watcher holds megabytes | The gateway read 4 MiB ahead for each. | It reads 256 KiB ahead: 274 KiB each, from 5,183. | `TestAStalledWatcherHoldsLittleOfANodesMemory` |
| A gRPC caller waits 11 s at a silent node | Nothing told it a silent node from a slow one. | Pipelines for appends and renewals, with a pulse. | `TestPipelines`, `TestAPipelineIsHeldToItsToken`, `TestAPipelinesMessagesAndRequestsAreCharged`, `TestARunOverGRPC` |

## Wrong answers and lost leases

A later independent review looked at keys, pipelines, doubt and budgets.

| finding | cause | fix | test |
| --- | --- | --- | --- |
| One tenant's look-ups cost another its leases | The breaker's probe was a look-up, which waited behind the others, so a healthy shard seemed silent. The breaker then refused renewals, and the writer never heard of them. | The probe is a renewal of a lease that doesn't exist. A renewal is always sent. Beyond the allowance it waits only 500 ms, so that a dead shard's can't fill a pipeline. | `TestAProbeDoesNotWaitBehindLookUps`, `TestTheBreakerNeverRefusesARenewal` |
| After an outage of 35 s, holders that came back 12 s after the nodes lost every lease | A silent lease was evidence of a mass silence for 3 TTLs, and the outage used those up. | Time without a quorum or in a minority doesn't age the evidence, through handovers too. | `TestHoldersThatReturnLateAfterALongOutageKeepTheirLeases`, `TestAHandoverDoesNotAgeTheEvidenceOfAMassSilence` |
| A repeated registration was acknowledged for a lease that it didn't renew, or that had ended | It got the first answer, and the simulator held it to no more. | [It is a renewal](../idempotency-keys.md#a-repeated-registration-is-a-renewal), and the simulator checks it as one. | `TestARepeatedRegistrationIsARenewal`, `TestADeposedWriterDoesNotAcknowledgeARepeatedRegistration`, mutant 12c |
| Two tokens could fill a shard | A replacement that was no larger moved the charge to its writer, unchecked. | It leaves the charge where it was. | `TestTwoTokensCannotFillAShardByTakingOverEachOthersEntries` |
| The repeat of a stored write was told `ABORTED` | A restarted node gave that code while it couldn't check tokens. We then found that an HTTP body that didn't arrive whole got `INVALID_ARGUMENT`, which is as final. | Both are `UNAVAILABLE`. | `TestANodeThatCannotCheckTokensYetIsUnavailable`, `TestARequestThatArrivesInPartIsNotCalledInvalid` |
| A full shard's refusal stuck to the idempotency key | It was stored under the key, as a failed condition is. | The key stays free, and the outcome is unknown, or `UNAVAILABLE`. | `TestAKeyedRegistrationSucceedsOnceThereIsRoom` |
| Three guards could be removed with no test failing: the name in a key's scope, the epoch of a look-up that waits, and the breaker's code for a keyed write | The first test used names of different lengths, and the length is hashed too. The others had none. | Tests only. | `TestAKeyWithOtherContentsIsRefused`, `TestALookUpThatWaitsIsNotAnsweredByANodeThatHasLostTheShard`, `TestTheBreakerCallsOnlyAWriteWithoutAKeyRefused` |

## What let them hide

See [long-runs.md](../long-runs.md) and [heuristics.md](../heuristics.md).

| finding | cause | fix | test |
| --- | --- | --- | --- |
| log 1, in the simulator | A full disk was a flag, so repair could not fill one. | Simulated disks have a capacity, shared with other programs. Random seeds use it. | `TestRepairAfterADeathLeavesTheOtherDisksRoomForEvents`, `TestANodeWithNoRoomAtAllIsLeftBehindAndComesBack` |
| log 2, in the simulator | With a limit on retained bytes, the checkers allowed any trim. | Every run checks that a trim within the retention is demanded by some disk's limit, and that no disk drops a retained record. | `TestRefillingADiskAtTheLimitOnRetainedBytesCostsNoHistory`; mutants 11a to 11c |
| New, found by that check: `--max-bytes` trimmed newer records than it had to | A deposed writer's records past the closed end were reported as excess by offset alone, and the next epoch had given those offsets to newer records. | Excess names the epoch, and stops at that epoch's end. | `TestRecordsPastAClosedEndCostNoNewerHistory` |
| Runs were too short to show growth | The checkers kept everything, and some took quadratic time. | They forget what was trimmed long ago. `make sim-long` measures each field of the nodes' memory, the heap, the map and the disks, and `make sim-flap` the map under a flapping node. | `TestNothingGrowsUnderSteadyLoad`, `TestNothingGrowsUnderALimitOnRetainedBytes`; four planted leaks in `make sim-mutants` |
| No target ran the race detector or the fuzzers | | `make race`, in CI and with the nodes' processes too, and `make fuzz`. Neither found anything. | |
| `make chaos` had no rack cuts or full disks | | It has both, and throttled nodes. | `TestSchedulesAreValidAndLoseOneDiskAtATime`, `TestOnlyAFullDiskExcusesAFailedAppend` |
| code 2: the protocol's invariants were only implied | Nothing checked them outside the simulator. | `shardlog/invariants.go` and `shardmap/invariants.go` assert them on every node. | Every test that runs a node; `TestSyncedOnTwoAgreesWithCounting` |
| Heuristics could be switched off with no test failing | The checkers see only wrong answers, and a heuristic only saves time or work | Each has a test of what it saves, and `make heuristics` shows that the test needs it | the table above; `TestEveryHeuristicStillAppliesAndHasItsTest` |
| The durations were scattered, and no relation was checked | Each was declared beside its use | One file for the protocol and one for the client | `TestTheDurationsFitTogether`, `TestTheDurationsFitTheNodes`, `TestAnIdlePollerDoesNotLookOverloaded`, `TestDurationsAreDeclaredOnlyInTheTimingFiles` |
| The mutant of rule 3b no longer compiled | A function had gained an argument, and `make test` only parses mutants | The edit passes it | `make sim-mutants RULES=3b` |
| The bench could not starve a node of CPU | It had only signals that hold for a whole event | `throttle`: a small process of its own stops and wakes the node, through restarts and pauses | `TestANodeRunsOnlyWhenEveryThrottleAllows`, `TestAThrottleOutlivesARestartAndYieldsToAPause` |
| The bench could not fill a disk | Its "full" disk only reported little room, and took every write | `fill_disk`: a quota on the node's directory, with ENOSPC and reuse of what the node frees | `TestAFullDiskHasOnlyTheRoomThatIsFreed` |
| The bench could not make nodes small | All processes shared all cores | `node_cores` pins each node before it starts, and the bench to the other cores | `TestNobodyGetsTheSiblingOfANodesCPU`, `TestAPinnedNodeKeepsItsCPUAtEveryStart` |
| The report did not show what an event did to writers and epochs | It kept only waits for each event | Epoch changes, settled waits, shards lost and regained, time to a fair share, balance, and a timeline by the second, all from the acknowledgements | `TestANodeThatLosesItsShardAndGetsItBack`, `TestShardsThatComeBackTogetherOrByDegreesAreOneReturn`, `TestAnIdleNodeCountsInTheMean` |
| Our first "calm waits are back" figure passed a backlog as calm | A backlog that takes over 10 s to clear raises the run's own calm p99 | Compare with the calm p99 before the burst | `TestABurstAndItsBacklog` |
