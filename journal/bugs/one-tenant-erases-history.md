# Under `--max-bytes`, one tenant's writes erase the other tenants' history

**Fixed.** While several tenants have history, the limit drops nothing and [the flood is refused](../limit-and-tenants.md). `TestOneTenantsFloodDoesNotEraseAnothersHistory` shows it. The rest of this entry is from before.

A token that wrote 400 MB to one shard of a cluster with `--max-bytes 128MiB` erased another tenant's events in every shard, a minute into a retention of 24 h. The Kubernetes file set that flag.
The limit drops a node's oldest records, whoever wrote them.

What was mended:

- Nothing in `deploy/` sets the flag any more. A disk that fills then refuses events, and deletes none. The cost is that an operator must size the volume, or set the flag on purpose. `TestNoFileToDeployDeletesBeforeTheRetention` shows it.
- `tideline status`, its JSON, the API (`shards_shortened`) and the status page say of how many shards the limit has shortened the retention. That is not a problem, or `--check` would never again let a rolling restart or the next disk go ahead. The map has a flag for each shard. `TestAShardIsShortenedUntilTheRetentionOvertakesItsLimit` and `TestRepairUnderMaxBytesKeepsTheHistory` show it.

That left the bug itself, for whoever set the flag. Its test had one caller, and wanted the flood stored too.

**What was tried.** Both candidates were built as prototypes, and neither was kept.

- **Trim the largest shard first**, in the store and in the simulator's disk, with files rewritten to free what was trimmed. The test passed. But with both streams in one shard the quiet event was still erased, since a shard has one horizon, and real tenants share every shard.
  It also deletes newer records before older ones with no flood at all: `TestTheLimitLeavesMostOfItselfWhateverHappens` failed in all 15 runs with true clocks, where a shard with larger events kept 72 to 90 of its 131. Four more of the store's tests failed.
- **Refuse a token's events near the limit** once it has its `fairshare`. The test failed, because the busy stream's appends were refused. A cluster with one tenant would stop at its limit, which is what the flag is there to avoid.

**Why no rule keeps both.** In the test, the quiet event is the oldest record, and twice the limit is acknowledged after it. To stay within the limit a node must delete something, and [promise 18](../../docs/contributing/promises.md) says that the oldest goes first.
So the event is safe only if the flood is refused. Without the flag it is, by a full disk. To refuse only the flood takes a quota for each token, which is out of scope. A quota that the operator sets has not been tried, and nothing here shows that it would fail.
