# A recovery calls a trim unsure that a copied checkpoint has obeyed

**Open.** Rank 140: If a `recover` follows soon after a node came back and copied a shard's state, a trim or deletion that was committed can be called unsure and still have removed its events. `confirm-recovery` doesn't list it. The events just before it may be unsure too, so read them with `--include-unsure`, and restore a backup of them with `--unsure keep`.

**Found by** reading, and then shown in the simulator. No random seed of the present code has hit it.

**Cause.** A rebuild asks only the open epoch's replicas how far it was committed. A home that is no replica copies a peer's checkpoint when a purge has passed its own, and that copy may reach further than the map and the surviving replica know. The shard then goes on from the copy, in which the trim has taken effect.

**Harm.** A checkpoint has only committed records, so the trim was right to obey. In the story no event that the trim left is lost, and a reader is told of the loss. But the manual says that an unsure trim removes nothing. And a stream that was trimmed up to a summary shows neither the older events nor the summary, unless the reader asks for unsure ones.

**What could be done.** The recovery could ask every survivor how far its checkpoint reaches, and not only the replicas. That changes how an epoch is ended, so it belongs in the model first. It was not tried.

**Tests.** `TestATrimThatACopiedCheckpointHasObeyedIsEitherSureOrVoid` is expected to fail. `TestARecoveryBesideACopiedCheckpointKeepsWhatTheTrimLeft` passes.
