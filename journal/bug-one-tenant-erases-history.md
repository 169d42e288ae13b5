# Under `--max-bytes`, one tenant's writes erase the other tenants' history

**Open.**

A token that wrote 400 MB to one shard of a cluster with `--max-bytes 128MiB` erased another tenant's events in every shard, a minute into a retention of 24 h. The Kubernetes file set that flag.
The limit drops a node's oldest records, whoever wrote them.

What was mended:

- Nothing in `deploy/` sets the flag any more. A disk that fills then refuses events, and deletes none. The cost is that an operator must size the volume, or set the flag on purpose. `TestNoFileToDeployDeletesBeforeTheRetention` shows it.
- `tideline status`, its JSON, the API (`shards_shortened`) and the status page say of how many shards the limit has shortened the retention. That is not a problem, or `--check` would never again let a rolling restart or the next disk go ahead. The map has a flag for each shard. `TestAShardIsShortenedUntilTheRetentionOvertakesItsLimit` and `TestRepairUnderMaxBytesKeepsTheHistory` show it.

What remains is the bug itself, for whoever sets the flag. `TestOneBusyStreamDoesNotEraseTheOthersHistory` is expected to fail.
We considered trimming the largest shard first, and did not build it: the limit promises to drop the oldest first, tenants share shards, and one can write to all of them. Only a quota for each token would do, which is out of scope.
