# An independent review of the fixes for disks and searches

**Found, and fixed.**
- [One failed read threw a sound Raft log away](../bugs/passing-read-error.md), two the identity, and a power cut in the scrub's cure the log again. The fix for unreadable files had brought that in. On three real nodes whose Raft logs all could not be opened at one start, the cluster now came back at the next.
- [A look-up ran to its end](../bugs/searches-of-a-long-history.md) after a gateway's caller had left.
- [A log file that was taken back could count twice](../bugs/orphaned-data.md).

**Left open,** with tests that are expected to fail: [bad inodes that stop a node](../bugs/bad-inode-stops-a-node.md) (since fixed), and [a search's step for each epoch](../bugs/search-steps-through-epochs.md).

**What held.**
- Searches through groups, with overlaps, gaps and backfilled files: 300,000 random queries of every class agreed with the slow way. `TestGroupsHideNoRecordAmongOverlappingSpans` keeps eight of those seeds, and fails without either of two conditions in `catalog.pass`.
- A power cut at every write of setting a log aside and taking it back lost no file.
- By reading: short and empty pages in `ReadLast`, watches and heads; the scrub of the Raft log during a save or a flush; checkpoints, sidecars and the identity after a failed sync; and `Poller.Lag`, which is 0 only while the kernel has nothing to read.
- We reran 19 of the original reproductions, and all pass. The soaks and the 200 s scrub were not among them. The tests on loop devices passed eleven times and left no mount. Both fail without direct reads.

| changed test | verdict |
| --- | --- |
| `TestPebblesFatalErrorKeepsItsCause`, replaced | Right. It tested the parsing that was the bug. Its successors refuse every write of a start, and check the cause that `Close` gives. |
| `disktest`'s `Check` | As strict. Only a filtered page may stop short, it must get somewhere, and the whole is compared as before. But its small groups were never waited for, hence the new test. |
| `TestHandlesAreBoundedAndOutliveEviction` | As strict. The bound is still exact, and another test holds it to the limit. |
| `TestRepairUnderMaxBytesKeepsTheHistory` | The wait that the fix for idle nodes added is gone again, and so is the journal's paragraph on it. |

**Still in doubt.** A checkpoint that a start can't read is taken back only by the next start.
