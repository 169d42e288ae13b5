# After a mistaken `vouch`, writes that waited at a deposed writer got the offsets of lost ones

**Found by** the story for [the missing leap](vouch-beside-a-deposed-writer-makes-no-leap.md), when it appended straight after the `vouch`.

**Cause.** The writer numbers writes until it is sealed or hears of the leap. The close kept them, and the leap began only after them.

**Fix.** If the writer has answered the seal without a restart, the leap begins at its commit point, and the clients retry the rest. We first thought that unsafe, since the absent replica may have those records too. But followers learn of commits only from the writer and the map, so nobody has seen them. `lab/model/leaps` checks that.

**Test.** `TestAWriteThatWaitsAtADeposedWriterDuringAMistakenVouchGetsANewOffset`, `TestAWriteThatADeposedWriterNumberedBeforeAMistakenVouchGetsANewOffset`, and a mutant.

**Cost.** A flag in each close. If the forgotten close had kept some of that tail, it is lost with the epoch that followed, and reported with it.

[A writer that has restarted](mistaken-vouch-keeps-a-restarted-writers-tail.md) needed another fix.
