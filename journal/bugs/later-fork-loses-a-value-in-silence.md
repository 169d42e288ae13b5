# A later fork over a confirmed loss took a value in silence

**Fixed.** A fork that skips more records than the last one begins a doubt.

**How it showed.** An independent test of recoveries let a put's record rot everywhere, and accepted and confirmed that. The checkpoints still had the value. When they rotted too, the key was absent and status was clean.

**Cause.** Any fork with no order since the last one was taken for a repeat.

**Fix.** A fork says where its skipping began, and the map compares. Offsets that never had records do not count. To begin a doubt at every fork would have stopped locks for a day after a mere repeat.

**Cost.** Such a shard refuses its state and locks until they are confirmed again. It needs cluster version 3.

**Test.** `TestAStateThatLaterSkipsAConfirmedLossIsInDoubtAgain`.
