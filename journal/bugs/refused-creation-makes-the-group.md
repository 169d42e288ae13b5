# `CreateGroup` was refused, and created the group

**Fixed.** An independent test of the clients made 24 groups after a recovery that left some shards in doubt. All got `DATA_LOSS`, which is a refusal, and half of them existed.

**Cause.** A creation or a reset stores the definition, and then has every shard begin. It returned the second step's error as if it were the first's.

**Fix.** Once the definition is stored, any error is an unknown outcome, with its cause. A conflict then means that a later reset or deletion has followed, so the call succeeds. It costs nothing, and a creation asks the shards once in place of twice.

**Test.** `TestACreationThatIsStoredIsNeverSaidToBeRefused`.
