# A full namespace took more at every restart

**Found by** an independent test of quotas. A namespace that refuses had 240% of its quota after nine restarts, clean ones too.

**Cause.** A new process waited for a total for one second, counted from before its shards served. It then went by whatever total it had, in which the shards that were down or not yet counted passed for empty.

**Fix.** It waits for a total with every shard, or for what another writer believes, which the leader now passes on (`quota/room.go`). So one node's restart waits for no count. Only a quota that is set while the node serves still stops waiting after a second.

[A shard that stays down](down-shard-hides-a-full-quota.md) is left.

**Cost.** After a restart of all nodes, appends under a quota that refuses wait for the count, for up to 10 s.

**Test.** `TestAFullNamespaceTakesNoMoreAtARestart` stored 779 more events in a full namespace of 200, and now stores none. The mutant is N2r.
