# A gRPC producer with 64 appends for a dead shard could append to no other

**How it showed.** A producer that followed the rules for callers had 128 appends waiting for a shard that was down. Its next append, to a shard that worked, was never sent.

**Cause.** Two new rules met. A node sends such a caller away after a second, and a caller that keeps moving begins with its 64 oldest appends, and adds one for each outcome. None came.

**Fix.** The rule, and the bench, now double the 64 after each call that had no outcome in a second and ended with `cut_off`.

**Test.** `TestADeadShardsBacklogDoesNotStopTheOtherAppendsOfACallerThatItKeepsMoving`.

**Cost.** The other appends still wait a second for each doubling. Under [the load that needed the slow start](overloaded-callers-collapse.md), on a busy machine, one run had 90% of its appends acknowledged, and two without this fix 53 and 99.9%.
