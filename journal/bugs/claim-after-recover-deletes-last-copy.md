# A claim after a recovery deleted the last copy of acknowledged events

**Fixed.** A claim frees nothing in a shard that has another history's objects. `archive discard` deletes those: see [the decision](../other-histories-in-the-archive.md).

**How it showed.** An independent test of the archive followed the runbook after losing two disks, with a stale survivor. The archive gave 400 events before the claim, and none of that history after it.

**Cause.** A claim made garbage of every object that the map didn't name. Nothing asked whether its records were anywhere else. A pack that a purge had replaced also went without a look at its replacement, which is now read first.

**Cost.** One more step after a recovery, and one more download of each purged pack.

**Tests.** `TestAClaimAfterARecoveryKeepsWhatTheLostNodesArchived`, `TestAnOldPackIsKeptIfWhatReplacedItIsDamaged`, and mutants A3c and A4f. `TestAnUploadThatAPowerCutBrokeOffIsNoOtherHistory` guards against keeping too much.
