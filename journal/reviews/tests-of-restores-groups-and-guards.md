# Reviews of the tests of restores, groups, guards and recoveries

Independent testers read each changed test against its old form, and ran none. Those that only lost their expected failure, gained cases or moved into a helper are not listed.

| change | is it as strict? |
| --- | --- |
| 57d5e3e3: the story of a shard that stays down waits 1 s before the crash. | No. The original case, a crash at once after filling, was no longer tested. It is back, as [an open bug](../bugs/down-shard-hides-the-last-second-from-a-quota.md). |
| 52c896f7: the test of a lost first pack became a story. | Stricter at version 3. A snapshot without `KeepsBase` was left untested. It is back, as [an open bug](../bugs/old-archive-without-its-first-pack-forgets-heads.md). |
| fb841236: two stories make one more change of the map first. | The assertions are the same, but no node starts from a map that still has those epochs. A new story has that case. |
| 72e9329d: the recall of epochs across a loss. | Yes. The danger that the old row guarded has a new row and a new test. |
| f5439770: `expectCheckToPass`. | No. Any shard's move home excused one that was short of replicas. It now excuses only the shard that moved. |
| a997956b and efe764db: the mutants 23v and 14e. | Yes. The old stories stay. |
| 4c5b98f3: the limit on the streams that a new writer keeps. | The old limit contradicted the documented four for each group and shard. The new one is exact, but bounds no total. |
| 52a0089d: the resolver's test uses real connections. | Stricter, with a check for leaks. Its new time limit was not read. |
| 551246fc: `greet` asks again after two answers that say to. | Yes as to who is admitted. No as to timing: a new token need not be taken at the first try. |
| 5bdfa0b8: the bench gives a late append no second deadline. | Stricter for each append. The backlog is lighter, so drain times can't be compared with earlier runs. |
| 95e33584: a leap's lead went from 60 s to 600 s. | Yes. Another test now wants the case of 60 s to pass. |
| e67fb0f5: the tests of a loss in the middle of an upgrade. | Stricter for this release. None shows that the older command can still have an older node accept a loss. The downgrade is now tested only in the simulator, and no test wants locks refused after a `recover` at version 2. Those two held by hand on real nodes. |
| b5447211: two checkers take a resync for a shard's late snapshot. | They also excused a watch's very first event, which they now don't. The listing is checked as before. |

One change was read only by a second developer. The simulator's seed 940011804 failed D2 at f050fa20: a quota had removed an event before a disaster, and the recovered map had forgotten that floor. The reader was told, by `thinned_below`. D2 now excuses an event only if both hold: it was below the earlier floor, and the answer says so. That is looser than before.
