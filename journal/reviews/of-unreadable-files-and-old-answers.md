# An independent review of unreadable files, and of a stand-in's old answers

**Found and fixed.** [An unreadable file still went with a retained record](../bugs/damaged-file-went-with-another-shard.md), when older records had been backfilled. [A stand-in trusted the answers to an earlier boot](../bugs/paused-stand-in-trusted-old-answers.md).

**What held.** What the Store remembers of a damaged file errs only towards keeping it. No test noticed when it remembered a file that was damaged already, so `TestAFileThatIsDamagedTwiceIsNotJudgedByWhatTheFirstTimeLeft` is new. With the fix, 32 random runs of the real Store, with power cuts, failed reads, backfills and rewrites, lost nothing.
The tests of the four changes under review each fail with their fix undone.

**Left.** On a disk so short of room that repair is waiting, a damaged file still goes with its own or a newer file's expired history, though it may have a retained record. That was [a choice](../bugs/unread-records-were-deleted.md), which cost one copy, and has [since been undone](../bugs/damaged-file-went-for-room.md).

**Changed tests and checkers.**

| change | verdict |
| --- | --- |
| `TestUnreadableFilesLeaveRoomForTheirOwnRepair` | Stricter: it lost its mark, and checks that the retained records come back. |
| `TestAQuietShardsRecordsAreGatheredThroughAnyPowerCut` | Stricter: the same count of files, and every record is checked. |
| `TestAStandInThatWasPausedDoesNotActOnOldAnswers` | The old case is unchanged, and there is a second. |
| L3 counts from when a home answered | Stricter. It caught the answers to an earlier boot. |
| `TestVotersStandOneAfterAnother` | As strict on campaigns, and it still fails without the stagger. Between elections it waits for longer only for a shard whose node is on probation. |
