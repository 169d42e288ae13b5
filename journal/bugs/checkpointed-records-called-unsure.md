# A recovery called records unsure that the survivor's checkpoint had, and obeyed a trim among them

**Fixed.** A recovery that began before a rebuild asks its restarted replicas again.

**How it showed.** The simulator, seed 3869 at 34536d69, broke D2. Two of a shard's three disks were lost, and the third node restarted with a checkpoint at offset 265. After `recover`, all from 239 on was unsure, so plain reads hid 26 records that were known to be committed. One was a trim. The state came from the checkpoint, so that trim removed its events, though an unsure one is to remove nothing. A stream that was compacted there loses its old events, and has its summary hidden too.

**Cause.** A restarted replica says whether its checkpoint is sure [only once the map is rebuilt](unsure-tail-after-a-rebuild.md). This one had answered its own seal three seconds before. The rebuilt map made that old answer enough to end the epoch, so nobody asked again. The stories had a lone survivor, with which it doesn't show.

**Fix.** When the map is rebuilt, a running recovery drops the answers that are not sure, and any end that it chose by them. To read the checkpoint before every answer would also do, but would slow each failover after a restart.

**Cost.** One more round of seals after `recover`. No format changes.

**Tests.** `TestATrimThatTheSurvivorsCheckpointHasObeyedIsNotCalledUnsure`, and mutant 25e.
