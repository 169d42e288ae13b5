# A revoked token can still write at a writer that was cut off or frozen while another replica of its shard was down.

**Open.**

**How it showed.** An independent review cut off a shard's writer and stopped one follower, in a cluster whose epoch store kept its quorum. It revoked a token, and two seconds later had it append at that writer. When the cut ended, the event was committed. A frozen writer should do the same, but that was not tried.

**Cause.** Only the writer checks the token of an ordinary write, against its own map, before it numbers it. A writer that is away for so long has as a rule lost its shard, and what it numbers is dropped. With a second replica down, the shard can't move. The follower that knew of the revocation takes the record, which it must, to take any later one.

**What was tried.** No code. Refusing a token's writes while the shard is unconfirmed is not enough, since a confirmation can arrive before the map does. Confirmations would have to carry the map's version, and a token's write wait for a recent one. The token keeps only its own rights, and loses them as soon as the writer hears of the map.

**Tests.** The story `TestARevokedTokenAppendsNothingAtAWriterThatCouldNotBeReplaced` is expected to fail. `TestARevokedTokenAppendsNothingAtAWriterThatWasCutOff` shows that nothing is committed when the other two replicas are up.
