# A stand-in that had been paused dropped its copy on old answers, and the checker forgave too much of such drops

**How it showed.** L3 let any node that is no home drop a record that three homes held, even one far below its `--max-bytes`. It also counted a home that was harmed after it had answered, however long ago that was, and whether or not it had had the record.
A story for that showed a fault of the system. A stand-in was paused for 10 s with the homes' answers unread, and one home lost the records meanwhile. The stand-in then dropped what was by now the third copy.

**Cause.** The 5 s for which a release holds counted from when the last answer was read.

**Fix.** They count from the question (`shardlog/release.go`). L3 allows a drop only on a disk that has been near its limit. It counts a harmed home only for records that its disk had when it answered, and only for 5 s after it answered (`sim/release.go`).

**Tests.** `TestAStandInThatWasPausedDoesNotActOnOldAnswers` failed on all of twenty seeds before, and passes on them. L3 catches the new mutants 11e, with `TestAStandInFarBelowItsLimitKeepsItsCopy`, and 11f. The old L3 missed both.

**Cost.** None that matters: a release holds for a round trip less.

**Fixed again.** At first an answer didn't name its question. An independent review had the stand-in ask again as it woke, before it read the old answers. They passed for new, and it dropped the third copy as before. L3 forgave that, since it too counted from the reading.
An answer now returns its question's time. The test's case "it has asked again by then" failed first, and both cases pass on twenty seeds. That changes two messages of the peer protocol's version 10.

**And again.** That time is on the clock of the boot that asked. A second review delivered old answers to a later boot, which took them for new and dropped the third copy. The two messages now name the boot too. `TestAStandInThatHasRestartedDoesNotActOnOldAnswers` failed on all of six seeds before, and passes on twenty.
