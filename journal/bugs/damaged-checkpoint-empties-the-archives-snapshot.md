# A damaged checkpoint was archived as a snapshot without a state

**Fixed.** A snapshot is refused if its state is from before any removed record. A restore takes the sound snapshot that has come furthest, which need not be the newest.

**How it showed.** An independent test of the operator's tools flipped a bit in one node's checkpoint. The restore then refused, and a backup lacked the values, though an older snapshot had them.

**Cause.** The node checked how far its checkpoint had come before it loaded it. An unreadable one then counted as the state before the first record.

**Cost.** The job fails once, and the node saves no snapshot until it has a checkpoint again.

**Tests.** `TestADamagedCheckpointIsNotSavedAsASnapshot` and `TestARestoreTakesAnOlderSnapshotForOneWithoutAState`.
