# With every checkpoint lost, records that three logs had were reported as gone

**Found by** an independent check of the promises. The docs listed it as a limit.

**How it showed.** The checkpoints of all three nodes were removed. The shard was down until `accept-loss`, and a read then gave none of 14 events.

**Cause.** Only checkpoints had the ends of old epochs, which tell a committed record from a stranded one.

**Fix.** Before it reports that loss, a replica asks every member which records it holds. Each names its epoch, and no epoch reaches past a record of a later one. So it gives the map the epochs back (`shardmap/recall.go`), and the state is replayed without an operator.

It goes back only while three disks have each record, and no member has a later epoch's at or before it. With fewer, two old disks that were put back could pass off a stranded tail. This is evidence, and no proof: it errs if rival recoveries have copied a stranded tail to three disks, and every copy of the records that replaced it is lost as well.

Writing epochs into the log would be exact, but would do nothing for stored data. Calling the records unsure would void their deletions.

**Test.** `TestThreeLogsAreEnoughToReadForgottenEpochs` and `TestEpochsAreRecalledOnlyAsFarAsThreeDisksAgree`. Two stories that expected this loss now also lose every copy of one record, and expect what they did.

**Cost.** None until the checkpoints are lost. It needs a finished upgrade. [Records from before a purge](lost-checkpoints-lose-records-before-a-purge.md) needed a further fix.
