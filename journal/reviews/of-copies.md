# Review of the fixes for copies and `--max-bytes`

An independent review, with the code open, of the release and rewrite of records, of placement, and of what a clean status promises.

**Found, and fixed:**

- [Second copies counted as history](../bugs/second-copies-were-history.md). That also failed `make sim` now and then.
- [A stand-in's records kept its trimmed files](../bugs/stand-in-keeps-trimmed-files.md), so its log outgrew the limit.
- [Heirs could crowd a zone for good](../bugs/heirs-crowd-a-zone.md) under a limit.
- [A damaged file could go before its repair](../bugs/damaged-file-went-with-released-records.md).
- No test failed if a former home kept its inventory of records that it had released. `TestAFormerHomeCopiesAgainWhatItHasReleased` does.

**Held:**

- In 800 seeds with a limit on every node, disks released about 13,600 runs. All but 84 had three other copies. Those were in six seeds, in each of which disks were lost after the homes had answered. With the first fix, 2,500 such seeds passed.
- Reads and searches on a real disk, through groups and beside the scrub, returned every record while their files were rewritten again and again.
- Homes were distinct, complete and in as many zones as possible through 8,000 series of 30 changes, with and without a limit, once zones were mended.
- By reading and by those seeds, no way was found for status to pass with fewer than three copies.
- The original reproductions of bugs in these fixes pass, but for one case: a join gives other nodes new homes in a cluster that has never had a limit. That deletes nothing. A limit that is set later reaches the map in about a second, and finds the former homes' copies to be no history. With the flag in the map, that case passes too.

**Changed tests:**

| test | verdict |
| --- | --- |
| `AwaitRepair`, `SettleAfterProbation` | The old wait was wrong. Only the homes' copies of the open epoch get longer, and the demand on the replicas is new. |
| L3 | Stricter about trims, which is how second copies showed. It must now allow a release, and counts any three disks that have ever had the record. The check of a clean status covers the rest. |
| Mutant 11a | The same fault in the new formula. 11a to 11d are caught. |
| `TestAClusterOfTwoHasProblems`, `TestAPlannedMoveIsNoProblem` | One wants more, and the other has a truer answer. |
| `excess_test.go` | The old test's limits are the same. |
| `TestRepairUnderMaxBytesKeepsTheHistory` | Stricter without its wait. It passed 18 runs of 18. |
| `TestOneNodesStallMakesABusyClusterPatientWithAll` | It had lost its demand of no epoch, and the reason in its comment was wrong: no cluster had room. [The demand is back](../bugs/busy-stories-on-one-seed.md), on all twenty. |

**Left as costs.** A stand-in holds an open epoch on top of its limit, up to what the homes retain of it. Repair waits, and status says so, on a disk with more damage than spare room. Records past a closed end count as history.
`status --check` can fail for a moment during a planned move. Each test that wants it to pass waits for that.
