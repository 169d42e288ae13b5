# Disks that lost their Raft logs kept the purges of a history that was given up

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md). Two voters lost their Raft logs and ran on. They never copied back events that they had purged by a retention which `recover` gave up. Status was clean, and the events went with the third disk.

**Cause.** Only a disk with a set-aside looked for such stubs, and these kept their identity.

**Fix.** Every home makes the pass after each recovery or fork. Once a pass has asked every member and found nothing, the disk notes that in its file `refilled` (`history/refilled.go`), and later starts go on from there. A move of the cluster calls for no pass.

To pick out the disks at risk was weighed. But a node that has lost its Raft log takes the survivor's older map before the recovery, and then can't be told from the survivor. A note that a pass is owed would also turn the loss of that note into lost events, where this one's loss costs a pass.

A pass with no sign of strays shows in status as catching up, and keeps a removal from relying on that node. It doesn't fail `/readyz` or hold up a listing until it has found something. Otherwise no node would be ready after a recovery until one had read all its history. A pass needs room only once it has found something, so a full survivor can end its own.

**Tests.** `TestDisksThatLostTheirRaftLogsGetThePurgedEventsBack` and the others in `refill_marks_test.go`, and `TestTheAccountOfRefillsOutlivesAPowerCutButNotDamage`.

**Cost.** Nothing without a loss. After one, each node reads its older records once, at the pace of repair, and status is clean that much later. So does each node of a cluster that still retains records from before a loss, when that reaches version 3. A node repeats a shard's pass at each start while a member that it wants to ask is away.

**What it doesn't cover.** Until its pass finds the first stray, such a disk passes `/readyz`, though not `status --check`.
