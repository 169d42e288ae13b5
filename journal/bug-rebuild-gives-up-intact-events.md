# A rebuild gives up the events of epochs that its map lacks, even if two disks still have them

**Open.**

**How it shows.** An independent tester of [a fix](bug-two-lost-raft-logs.md) found it. The third voter was down while the others changed epochs, and those two then lost only their Raft logs. The loss is reported. After `accept-loss`, 9 to 15 of 24 acknowledged events were behind the gap, though both disks had every byte of them.

**Cause.** A rebuild ends each shard at the open epoch of the newest map that is left. Nothing looks for later epochs on the members' disks.

**What was tried.** Nothing yet. The chain of epochs might be worked out from those disks, and its records kept as unsure.

**Test.** `TestARebuildKeepsTheEventsOfAnEpochThatItsMapLacks` is expected to fail.
