# A recovery called a trim unsure that a copied checkpoint had obeyed

**Found by** reading, and then shown in the simulator. A review of the design found the fix.

**How it showed.** After `recover`, a committed trim was called unsure, and so void, though it had removed its events. A stream that was trimmed up to a summary showed neither the older events nor the summary.

**Cause.** Two sets of nodes decided one fact. A rebuild asked only the open epoch's replicas how far that was committed. But the state goes on from any member's checkpoint, and a home that is no replica may have copied a newer one.

**Fix.** A rebuild that will end on a guess seals every member, and takes for sure what any checkpoint has applied (`shardlog/survivors.go`). It waits for a member that is out of reach, and status names that one. No message is new.

**Cost.** One more round trip in a rebuild. The wait adds no downtime, since the next writer would wait for the same member before it passed the loss.

**Not covered.** No model has a rebuild, so only stories and seeds check the rule. A disk that was given up, and is added again between that close and the fork, is not heard.

**Test.** `TestATrimThatACopiedCheckpointHasObeyedIsEitherSureOrVoid`, with the home in reach and cut off.
