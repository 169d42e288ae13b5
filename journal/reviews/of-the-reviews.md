# An independent review of the reviewers' own fixes

The reviews of [consumers](of-consumers.md), [disks](of-disks.md), [security](of-security.md), [copies](of-copies.md) and [callers](of-callers.md) each fixed what they found. This one attacked those fixes.

**Found, and fixed.**

- [A read that failed in one of Pebble's compactions](../bugs/passing-read-error.md) still set the Raft log aside, and a power cut then left none.
- [The control lane's standing in](../bugs/dead-lane-of-renewals.md) more than doubled a renewal's wait at a cut between far nodes. No lease was seen to expire for it.
- `TestAPowerCutAfterTheScrubFailedToReadCostsNoRaftItem` could miss its one failed read, and so fail now and then.
- One known bug's reason, `9 live leases expired`, also matched 19 and 29. The other reasons are specific, and each of the eight marked stories failed with just its own.

**Held, by reading only.**

- The weights of second copies can only lower the history, so they delete nothing more. A log is over its limit by no more than those copies.
- A rewrite leaves out only damaged bytes and records below a floor, and removes all the waste that it was chosen for.
- Serials that come with records end only tokens that were revoked. With no revocation under way they cost one look-up for each envelope.
- A paused look-up of a head sees later appends, and is forgotten at a change of epoch.
- The charge for ended gRPC calls, the turnstile, turns by bytes, the restart of an overtaken shard in a backup, the allowances of stalled shards, `addZones`, and leaving a node that is not ready.

| changed test | verdict |
| --- | --- |
| `TestExcess` | Right. Second copies may now hold a log over its limit, and have a test of their own. Both bounds are kept, and it also wants an excess. It passed 400 runs. |
| The two stories of a second stall | Stricter. One keeps the old stall and its limit, and gives 44 of 64. The other wants no epoch, and every seed fails it without the shared patience. |
| `TestANamedWatchSkipsNothingWhenItsConsumerDies` | As strict. It was only split, and its watch has a longer timeout, which it never judged. |
| `TestALookUpCountsTheTimeThatItWaited` | As strict about staleness. It no longer notices a node that only now and then answers after the deadline. |
| `TestOneTenantCannotHoldAnothersExpiry` | As strict. The crowd is no smaller, and the hold must still be seen. |
| `subscribe` in `budgets_test.go` | Sound. Its counts are still exact, and both ways to be ended for room still fail it. It asks again after any other break of a channel, and not only a silence. |
| `TestStalledStreamsAreBounded`, unchanged | Its margin is set by gRPC's windows, and not by timing. It was 17 or 18 KiB in all of 600 runs under the race detector, 40 at a time on two cores. Another 1,440 runs passed. |

**Still in doubt,** and not reproduced.

- A second failed compaction in one boot, or a table that stays unreadable, still sets the Raft log aside before it is written again.
- A revocation that a node has only heard of is remembered by serial. It outlives a rebuild that keeps that token, until the token is revoked again. After two rebuilds from one old map, it could end another token with that serial.
- A caller that cancels thousands of busy pipelines at once is charged up to 260 KiB for each until the node's next write, which could close its connection.
- `knownbug.Expect` still hides a second failure in a marked test.
