# Amended promises

Each line of [the promises](../docs/contributing/promises.md) that has changed since b18acb5, as it was and as it is. P1 to P5 have not changed. Lines 75 to 94 are new, and repeat what the pages on groups, locks, values, streams, namespaces and the archive promise. Line 23 stands, and now notes an exception that the limits make.

## 11: idempotency keys

- **Old:** Appends or registrations with one idempotency key, token and name are one write, through any nodes, APIs and failovers, for at least two minutes, whatever the retention. Every call gets the first answer, a refusal too. Another request under that key is refused. A keyed call is never ABORTED. (G, A, P, C)
- **New:** Appends or registrations with one idempotency key, token and name are one write, through any nodes, APIs and failovers, for at least two minutes, whatever the retention. A call of our own clients that begins in that time, or any with a mark, is never a second copy, however late it arrives; a bare key must reach a node in that time. Every call gets the first answer, a refusal too. Another request under that key is refused. A keyed call is never ABORTED. (G, A, P, C)
- **Why:** stronger: see [late keyed attempts](late-keyed-attempts.md).

## 17: writes that replace

- **Old:** An acknowledged registration, update, deregistration or saved cursor is not lost or undone; LoadCursor is linearizable; live registrations and saved cursors are never trimmed. (G, C)
- **New:** An acknowledged registration, update, deregistration or saved cursor is not lost, nor undone by an earlier call that came from our own clients or named what it replaces; without that, an update is only its incarnation's first and a cursor only moves forwards; a stream or cursor that has taken a fencing token refuses earlier ones; LoadCursor is linearizable; live registrations and saved cursors are never trimmed. (G, C)
- **Why:** a late call that names nothing can't be told from a new one, so the old line was impossible for it. See [a write says what it replaces](writes-say-what-they-replace.md) and [fences](fences.md).

## 18: retention under a limit

- **Old:** Events stay for the retention, or less only under `--max-bytes`, which deletes the oldest first and leaves three quarters of the limit. (G, Z)
- **New:** Events stay for their namespace's retention, or less only if that namespace chose to trim at a quota, or under `--max-bytes` while it is the only namespace and, where there are tokens, has asked for that. The limit then deletes the oldest first and leaves three quarters of itself. No namespace's writes shorten another's history, and a change that drops events sooner needs confirming. (G, Z)
- **Why:** stronger by default. Weaker only on request: a quota can trim, and tenants that share a namespace which trims can shorten each other's history. See [namespaces](namespaces.md).

## 34: nothing early

- **Old:** A registration is never reported expired before its TTL has passed since its last acknowledged renewal (counted from sending). An unknown renewal time counts as live.
- **New:** A registration is never reported expired, marked unheard or taken by `if_absent` before its TTL has passed since its last acknowledged renewal (counted from sending). An unknown renewal time counts as live.
- **Why:** stronger: see [unheard leases](unheard-leases.md).

## 36: no expiry storm

- **Old:** **No failover expiry storm:** a holder that keeps trying, and can reach a node that works, never loses its lease to a crash, pause, partition, overload or restart in the cluster, at any TTL from 1 s, by Go, gRPC or HTTP, also if only its way to the writer is cut.
- **New:** **No failover expiry storm:** a holder that keeps trying, and can reach a node that works, never loses its lease to a crash, pause, partition, overload or restart in the cluster, at any TTL from 1 s, by Go, gRPC or HTTP, also if only its way to the writer is cut. That is for a lease that states no linger. If no renewal gets through for a whole TTL it may be marked unheard, and another may then take its name with `if_absent`.
- **Why:** narrower: a lock must pass on when its holder dies with a node, and the cluster can't tell that from a cut. See [unheard leases](unheard-leases.md).

## 37: holders that are cut off with nodes

- **Old:** The same for holders that are cut off together with a minority of the nodes, however few they are: the fault is the cluster's, and they do reach a node.
- **New:** The same for holders that are cut off together with a minority of the nodes, however few they are, for `--away-after` or the linger that they state: the fault is the cluster's, and they do reach a node.
- **Why:** narrower, since [every hold must end](bugs/holders-cut-off-beyond-away-after.md). The guarantees always had that limit.

## 38: an outage of the clients

- **Old:** An outage of the clients' rack or network evicts no holder that keeps trying, if ten clients or more hold leases on that writer, for 3 TTLs and at most `--away-after`.
- **New:** An outage of the clients' rack or network evicts no holder that keeps trying, for the linger that it states. Without one, that holds if they are a crowd as G counts one, for 3 TTLs and at most `--away-after`.
- **Why:** stronger with a linger, and narrower without: [some racks of ten are no crowd](bugs/few-clients-that-reach-no-node.md).

## 40: a silent lease goes

- **Old:** A silent lease goes within 2 s after its TTL, through rolling restarts too, unless the writer is in doubt or changed unplanned; then it still goes, within the limits on doubt.
- **New:** A silent lease is marked unheard or expires within 2 s after its TTL, through rolling restarts too, and whoever asks for its lock then gets it. Only these delay that: time stops at its writer, the writer changes unplanned, a commit is slow, a node has over 5,000 marks and revivals a second to write, or the TTL is over half an hour. It expires after its linger, or within the limits on a hold.
- **Why:** stronger for traffic and locks, which no hold keeps any more ([unheard leases](unheard-leases.md)). Narrower in that it names [the delays that no rule can avoid](bugs/dead-leases-outlive-their-bound.md).

## 41: warnings

- **Old:** While expiry is held, look-ups, snapshots and progress marks say so, from any replica, and status lists it. (G, P) *Check:* a lease listed well past its TTL with no change of writer comes with `expiry_held`.
- **New:** A dead instance is listed late only as unheard, or with a warning in look-ups, snapshots and progress marks, from any replica. Status lists a problem for a warning, and none for marks. (G, P) *Check:* a lease listed well past its TTL with no change of writer comes with `unheard` or `expiry_held`.
- **Why:** the mark names the instance, where the warning was for a whole shard ([unheard leases](unheard-leases.md)).

## 43: a lock's command

- **Old:** `tideline register --if-absent` stops its command before the lease can have expired, even if `register` is killed or frozen; without `--if-absent` it registers again after an expiry. (G, H)
- **New:** `tideline register --if-absent` stops its command before the lease can have expired, even if `register` is killed or frozen, unless a process of the command becomes another user or makes a new group that a starved supervisor can't see; a fenced write of any process that outlives the lock is refused once the next holder has written; without `--if-absent` it registers again after an expiry. (G, H)
- **Why:** narrower for two kinds of process that no supervisor can end, and stronger for all of them, a frozen machine's included. See [fences](fences.md).

## 44: a shard in a minority

- **Old:** A shard serves while two of its three replicas can talk, and fails over while two of three voters can. Losing any one machine, disk and all, costs "a fraction of a second". (R, G) *Check:* L4-serve: during any single-node fault every shard takes appends again within seconds. *Exception* in G: after a restart beside an absent node the rest wait for it, or for `vouch`.
- **New:** A shard serves while two of its three replicas can talk, and fails over while two of three voters can. For callers with tokens, the two must also reach most of the members or most of the voters. Losing any one machine, disk and all, costs "a fraction of a second". (R, G) *Check:* L4-serve: during any single-node fault every shard takes appends again within seconds. *Exception* in G: after a power cut beside an absent node, or another restart that can't prove its disk current, the rest wait for it, or for `vouch`. A killed process on a machine that stays up can, on the conditions in G.
- **Why:** narrower. A minority can't tell a good token from a revoked one, and a right answer comes first: see [a node's authority lapses](authority-lapses.md). Also, a killed process now [proves its disk](proving-a-disk-after-a-crash.md), so only a power cut needs an operator. The fault model now says that a machine is never rolled back with its memory, which was a case of a directory that is copied back under a running process.

## 49: founding

- **Old:** The same `serve` command founds, restarts, replaces a wiped node and adds one.
- **New:** Only `init` founds a cluster, and it changes nothing if a node belongs to one. The same `serve` command restarts a node, replaces a wiped one and adds one.
- **Why:** a first start can't be told from one after a wipe ([founding by command](founding-by-command.md)).

## 53: damage

- **Old:** Damage on one disk is found, never served, and repaired from a peer. (F, G)
- **New:** Damage on one disk is never served, and is repaired from a peer once it is found. It is found within the scrub's period, or status fails. (F, G)
- **Why:** it now has a deadline: see [the scrub's period](scrub-period.md).

## 58: a clean status

- **Old:** `tideline status` lists every problem in the table of F, and none when all is well; `--check` exits 1 exactly then. **No problem listed means that repair is done and the next disk may be lost.** (F, G, D, H)
- **New:** `tideline status` lists every problem in the table of F, and none when all is well; `--check` exits 1 exactly then. **No problem listed means that repair is done and the next disk may be lost,** unless another has rotted within the scrub's period. (F, G, D, H)
- **Why:** narrower, since the old line is impossible: a disk can rot between the last read and the answer. See [the scrub's period](scrub-period.md).

## 59: status without a quorum

- **Old:** Status works with no quorum, and names the absent node that the cluster waits for. (F, G, C) *Check:* kill all, and start all but one.
- **New:** Status works with no quorum, and names the absent node that the cluster waits for. At a node that reaches neither most members nor most voters it takes `--certs`, and no token. (F, G, C) *Check:* cut the power to all, and start all but one.
- **Why:** narrower, for the same reason as 44. Also, a killed process now [proves its disk](proving-a-disk-after-a-crash.md), so only a power cut needs an operator.

## 61: readiness

- **Old:** `/readyz` is 200 only while the node is a member and reaches the epoch store; `/healthz` is 200 unless the node is stuck. (D)
- **New:** `/readyz` is 200 only while the node is a member, reaches the epoch store, and lacks no history that its peers can give it; `/healthz` is 200 unless the node is stuck. (D)
- **Why:** stronger: see [the probes](probes.md).

## 62: going on without a quorum

- **Old:** nothing is given up before `accept-loss --yes`, watchers then resync, and no position or incarnation is reused.
- **New:** nothing is given up before `accept-loss --yes` or `recover`, watchers then resync, and no position or incarnation is reused within a line of histories. Status never advises `recover`. Each recovery begins a history, which no node, Go client or cursor takes for another: a cursor from beyond its fork, or from a sibling, gets one resync. Its incarnations exceed the clock's floor, and `--above`.
- **Why:** no node can know that a quorum is gone, and two recoveries from one disk share nothing by which to order their numbers ([recovering by command](recovering-by-command.md)). In promise 73, "a rebuild" is now `recover`.

## 63: another cluster's directory, and another node's directory

- **Old:** `node drain` returns when the others have all that the node held; `node remove` warns if a member doesn't answer; a removed node, or another cluster's or node's directory, is refused. (F, H) *Check:* run them under faults.
- **New:** `node drain` returns when the others have all that the node held; `node remove` warns if a member doesn't answer; a removed node is refused, and so is a copy of a directory whose node it reaches; a directory may move to a new address, one while the cluster runs or all while it is stopped, and loses nothing; a node on another cluster's directory says so, and serves nobody. (D, F, H) *Check:* run them under faults.
- **Why:** a wrong directory can't be told from a sound one whose fellows were retired ([founding by command](founding-by-command.md)). Also, a cluster whose machines were renumbered could not start ([moving disks](moving-disks.md)). A stopped node's directory at another address can't be told from a move.

## 65: DNS

- **Old:** DNS answers are whole or SERVFAIL, at most 1 s stale, and only for the published prefixes.
- **New:** A DNS answer has every endpoint of one service that DNS can carry, or is SERVFAIL. It is never another service's, nor empty for a service with such instances, even under a name that only looks like that service's. It is at most 1 s stale, and only for the published prefixes.
- **Why:** one odd endpoint failed a whole service, and one name could stand for two ([names in DNS](names-in-dns.md)).

## 66: a named watch

- **Old:** A named `tideline watch` resumes from its saved cursor with no gap; a flag that differs from the founding value is reported. (H, D) *Check:* kill and restart it; status.
- **New:** A named `tideline watch` resumes from its saved cursor with no gap, and that cursor passes only events that COMMAND has acknowledged by exit status 0, or that are synced to its output file; with any other output it exits 2; a flag that differs from the founding value is reported. (H, D) *Check:* kill it or its COMMAND, and restart it; status.
- **Why:** a pipe can't show what its reader has handled ([acknowledged batches](acknowledged-batches.md)).

## 68: quotas

- **Old:** Whatever a caller can make a node hold is charged to it and bounded as in L; one token can't take another's share of connections, memory, state, keys or queues; strangers can't exhaust a node. (L, S) *Check:* flood with one token, and watch the node's memory and a second token. *Exception* in S: no quota on rate or disk.
- **New:** Whatever a caller can make a node hold is charged to it and bounded as in L; one token can't take another's share of connections, memory, state, keys or queues; strangers can't exhaust a node; a quota or a rate refuses only its own namespace's appends, which pass the quota by about two seconds' worth at most while the cluster is well and the namespace is not being counted again. (L, S) *Check:* flood with one token, and watch the node's memory and a second token. *Exception* in S: no quota on reads, or on writes other than appends.
- **Why:** stronger: see [namespaces](namespaces.md).

## 73: revocation

- **Old:** When `token revoke` returns, no node that answers takes the token; its watches and sessions end and get nothing later; a restarted node takes no token until it has caught up; a rebuild revokes all. (S, F) *Check:* revoke under faults. *Exception* in S: a node that is cut off still takes it.
- **New:** When `token revoke` returns, no node takes the token, even one that is paused or cut off, and `token list` never shows it; a token that has made others is revoked only with `--descendants`; its watches and sessions end and get nothing later; a restarted node takes no token until it has caught up; `recover` revokes all. (S, F) *Check:* revoke under faults.
- **Why:** stronger: see [a node's authority lapses](authority-lapses.md).

## 40: expiry on time

- **Old:** A silent lease is marked unheard or expires within 2 s after its TTL, through rolling restarts too, and whoever asks for its lock then gets it. Only these delay that: time stops at its writer, the writer changes unplanned, a commit is slow, a node has over 5,000 marks and revivals a second to write, or the TTL is over half an hour. It expires after its linger, or within the limits on a hold. (G) *Check:* L1, L1-late.
- **New:** A silent lease is marked unheard or expires within 2 s after its TTL, through rolling restarts too, and whoever asks for its lock then gets it. Only these delay that: time stops at its writer, the writer changes unplanned, a commit is slow, a node has over 5,000 marks and revivals a second to write, a shard has over 64,000 expiries at once, or the TTL is over half an hour. It expires after its linger, or within the limits on a hold. (G) *Check:* L1, L1-late.
- **Why:** weaker: a shard could not hold so many before. It expires at most 40,000 a second, and its answers warn meanwhile ([large services](large-services.md)).

## 65: DNS

- **Old:** A DNS answer has every endpoint of one service that DNS can carry, or is SERVFAIL. It is never another service's, nor empty for a service with such instances, even under a name that only looks like that service's. It is at most 1 s stale, and only for the published prefixes. The resolver leaves an instance that ends or drains, and keeps its last list in an outage. (A, C) *Check:* compare with the record.
- **New:** A DNS answer has every endpoint of one service that DNS can carry, or as many as fit in it, or is SERVFAIL. It is never another service's, nor empty for a service with such instances, even under a name that only looks like that service's. It is at most 1 s stale, and only for the published prefixes. The resolver leaves an instance that ends or drains, and keeps its last list in an outage. (A, C) *Check:* compare with the record.
- **Why:** weaker: all or nothing gave HAProxy nothing from 29 instances on ([large services](large-services.md)). An answer over TCP, or of addresses to HAProxy, doesn't say that it is partial.

## 16: conditions after retention

- **Old:** A conditional append and a register-if-absent are linearizable; a trimmed condition is refused as trimmed, not as a conflict. (G, P) *Check:* D-cond, D-lock.
- **New:** A conditional append and a register-if-absent are linearizable; a stream's head outlasts its events by 30 days, but for `--max-bytes`, a loss or a restore, and a forgotten condition is refused as trimmed, not as a conflict. (G, P) *Check:* D-cond, D-lock.
- **Why:** stronger: a finished stream could begin again ([removing records](removing-records.md)).

## 27: reads of what was removed

- **Old:** A read from a cursor that retention has overtaken fails, and names where to go on; one from the start says where history begins and whether the start may be trimmed. (G, A, P) *Check:* P4c, D-trim.
- **New:** A read of a stream that would skip a removed event fails, and names where to go on, as does one of a shard from below its horizon; above that it says that it is thinned; a trim or a deletion hides events from their stream's readers at once, and takes them off the running replicas' disks within two hours; one from the start says where history begins and whether the start may be trimmed. (G, A, P) *Check:* P4c, D-trim.
- **Why:** a quiet stream's read no longer fails, and one namespace's events can go before another's ([removing records](removing-records.md)).

## 29: resync

- **Old:** If compaction has passed the cursor, the watch gives an explicit resync before anything later, and a registry watch then an exact snapshot. (B, G) *Check:* P3a, P3d with a short retention.
- **New:** If a record after the cursor that it would have delivered is gone, the watch gives an explicit resync before anything later, and a registry watch then an exact snapshot. (B, G) *Check:* P3a, P3d with a short retention.
- **Why:** a watcher of events that has missed nothing needs no resync ([removing records](removing-records.md)).

## 140: older releases

- **Old:** b18acb5's data opens whole, and programs built with its Go client keep working. (D, CHANGELOG)
- **New:** Data directories, archives, backups and cursors of 0.2.0 and later open whole, and backups of 0.1.0 restore. Nodes upgrade from 0.4.0 one at a time, and programs built with its clients keep working, but for the steps in the changelog. Older nodes, and the reads and watches of 0.2.0's Go client, are refused with what to do. (D, CHANGELOG)
- **Why:** stronger for stored data, and weaker for programs: those built with b18acb5 (0.2.0) must be rebuilt. Running beside old nodes and clients was the cause of three bugs that nothing else could fix. See [the oldest release that runs](oldest-release.md).

## 142: a restore into other shards

- **Old:** A restore into another number of shards keeps each stream's order, and no cursor of a stream or prefix, nor any group, skips an event. (D)
- **New:** A restore into a multiple of the shards keeps each stream's order, and no cursor of a stream or prefix, nor any group, skips or repeats an event. Any other number is refused, and nothing is written. (D)
- **Why:** narrower, since no cluster can shrink, and stronger for those that grow. Merging shards [misplaced floors](bugs/merged-shards-put-floors-before-a-loss.md) and [made cursors repeat events](bugs/twice-resharded-cursor-repeats.md). See [salvage](salvage.md#only-multiples).

## 17: late calls

- **Old:** ... nor undone by an earlier call that came from our own clients or named what it replaces; without that, an update is only its incarnation's first and a cursor only moves forwards; ...
- **New:** ... nor undone by an earlier call, unless that has `force` or `only_forwards`; ...
- **Why:** stronger: a call that names nothing is now [refused](bugs/late-put-undoes-the-next.md).

## 43: a lock's command, as another user

- **Old:** … unless a process of the command becomes another user or makes a new group that a starved supervisor can't see; …
- **New:** … unless its supervisor is starved, and a process of the command makes a new group or, under the root of a user namespace, becomes another user; …
- **Why:** stronger: [a lock's command can't become a user whom its supervisor may not signal](bugs/another-users-process-outlives-the-lock.md).

## 48: a node's exits

- **Old:** No node exits unless it is asked to, is removed, or has a failed sync or a file that it can't open.
- **New:** No node exits unless it is asked to, is removed, is superseded by another history, or has a failed sync or a file that it can't open.
- **Why:** weaker, and it can't be restored without losing writes. A superseded node that serves on acknowledges writes which the surviving history never gets, as [real nodes showed](bugs/given-up-voters-serve-on.md). One that stays up and serves nothing would keep the old words, but not their meaning: every path that answers would need a guard, and it would hold its address until an operator came. Such a node has been given up by an operator's `recover`, `vouch` or move, much as a removed one has. [The decision](one-history-serves.md) has the options. The line changed in 0.4.0, and was not recorded here then.

## 79: what a failing event holds up

- **Old:** A failing event or a dead member holds up only its own streams, while fewer than 4,096 of a shard's have unacknowledged events.
- **New:** The same, while the group is also within its share of a node's 1,572,864.
- **Why:** weaker, and not restored. The old line lets one tenant's groups hold 53 GB on a node, against promise 68, and a node that runs out of memory holds up every stream ([the bug](bugs/groups-with-members-hold-uncharged-memory.md)). Keeping both would take a dispatcher that keeps its waiting streams on disk. A group that is alone meets the new bound at 393,216 such streams on a node, which is more than the old one allows while that node writes fewer than 96 shards. The line changed in 0.4.0, and was not recorded here then.

## 44: tokens without the voters

- **Old:** For callers with tokens, the two must also reach most of the members or most of the voters.
- **New:** For callers with tokens, the two must also reach most of the voters, or for 15 minutes most of the members.
- **Why:** weaker. It is the only way to keep promise 73 when [most members are removed](bugs/removed-majority-keeps-a-revoked-token.md).

## 37: holders that are cut off with a minority

- **Old:** it noted an exception for fewer than ten clients.
- **New:** the exception is gone, and the line stands.
- **Why:** [any absent node now holds every silent lease](bugs/holders-cut-off-long-after-a-node.md). Promise 40 is unchanged, but its "limits on a hold" are wider.

## 92: erasure in the archive

- **Old:** … Objects from before a restart of the whole cluster or a `recover` stay until `archive claim`.
- **New:** … Objects from before a restart of the whole cluster, a `recover` or an accepted loss of state stay until `archive claim`.
- **Why:** weaker, and not restored. After such a loss the archive has the last copy of the lost values, fences and groups. Under the old line [the next snapshots displaced it](bugs/accepted-loss-displaces-the-last-snapshot.md) within a minute. To hold only that snapshot would not do, since a restore needs the packs that go with it, and the snapshot itself has deleted values. Saved data comes before erasure, the operator is present at an `accept-loss`, and status names the hold. The line also notes that another history's objects stay beyond a claim. That is [an open bug](bugs/whole-restart-keeps-removed-events.md), and no exception. The time has not changed: [the trash](archive-trash.md) fits within it.

## 93: a restore from the archive

- **Old:** `restore --from-archive` gives each shard's events up to its last upload, or refuses, and changes none of the old cluster's objects.
- **New:** The same. Each shard then ends in a loss, unless `archive finish` had returned and writes had not resumed, in which case it has every acknowledged write that the cluster had.
- **Why:** stronger: [no reader passes over writes that were never uploaded](bugs/half-uploaded-archive-restores-with-success.md).
- **Later:** its note on [disks from before the finish](bugs/old-disks-write-behind-a-finished-archive.md) called them an open bug, and now calls them an exception. That is weaker, and had not been asked for. [A review agreed](reviews/of-what-no-system-can-do.md#a-later-verdict) that no restore can tell.

## 78: which streams move

- **Old:** Neither a failover nor a clean leave repeats an event, even together, unless the shard is down for over 6 s. A join moves streams only to the newcomer, and a leave only the leaver's.
- **New:** Neither a failover, a move nor a clean leave repeats an event, even together, unless the shard is down for over 6 s. While every member has a free slot, a join moves streams only to the newcomer, and a leave only the leaver's. Otherwise a stream also moves as 156 says, and later back.
- **Why:** the old line kept a task waiting at a busy member beside idle ones: with one slot each, the p99 wait was 30 to 42 s. See [long tasks](long-tasks.md). Order, one member at a time and the absence of repeats are unchanged, and now cover those moves. Lines 156 to 161 are new.

## 126: retries

- **Old:** A failed event is retried after 100 ms, doubling to 30 s, and is parked only after N failures. Retrying an aged-out one counts a gap.
- **New:** A failed event is retried after 100 ms, doubling to 30 s, or as 160 says, and is parked only after N failures, which the deaths of 161 count among. Retrying an aged-out one counts a gap.
- **Why:** a handler can now choose its pause, and [an event that ends its members](bugs/event-that-crashes-its-member-is-never-parked.md) is parked.

## Exceptions that were noted after failing runs

These lines stand as they were, so the runs count as breaches. Only the pages have changed, to say what an independent check measured.

- **89:** in a storm of restarts and partitions, five nodes took 155 appends in 10 s at a rate of 10. The line allows 150. That is now [an open bug](bugs/faults-let-more-than-the-rate-through.md), and no exception.
- **27:** with `--pack-after 2s` under load, trimmed events left the disks after 44 to 58 s, where the page gave 24. The line's two hours are for the default. [The cause is not found](measurements/slow-purge-under-load.md).

## 134: ready for a second failure

- **Old:** A silent follower is replaced after 1.5 s (20 s if busy), and a dead voter after 2 s, given a spare node. (F, G)
- **New:** Given a spare node, a node that falls silent loses its vote and its places as a follower within 1 s, busy or not, and one that is stopped by SIGTERM before it exits; a second failure then stops no shard. A busy cluster may leave those places empty for 20 s. (F, G)
- **Why:** stronger: see [ready for a second failure](second-failure.md). The price is that a stall of 0.65 to 1.5 s now moves followers, and one of up to 2 s a vote.

## 32: a watch that waits in line

- **Old:** A gRPC or HTTP watch has a PROGRESS about every 2 s; over 5 s of silence means that the node hears from none of its shards.
- **New:** A gRPC or HTTP watch has a PROGRESS about every 2 s; over 5 s of silence means that the node hears from none of its shards. One that sets `waiting` gets WAITING as often, for up to a minute, while it is in line for its first event.
- **Why:** a new watch behind a crowd was [silent all the same](bugs/new-watch-silent-behind-a-crowd.md), which breaks this promise, and is still listed for callers that don't ask. The old sentence is unchanged.

## 149: what passes rationed appends

- **Old:** Under overload, renewals, reads and watches pass rationed appends, and tenants take turns.
- **New:** Under overload, renewals, small reads and current watches pass rationed appends, and tenants take turns. Other reads and watches give way to appends, and never stop.
- **Why:** weaker for readers, as had been asked: twelve of them cut appends to a fifth, so [bulk flows now give way first](one-budget.md).

## 162 to 172: timers

These lines are new, and change no earlier one. See [durable timers](timers.md).

## 173: a timer's payload is erased

This line is new, and changes no earlier one. See [the bug](bugs/timers-payload-outlives-a-deletion.md).

## Deletions without a quorum

No numbered line changed. The guarantees said that a shard serves while two of its replicas can talk, and now add that a deletion or a trim may wait for a quorum in a namespace that trims at its quota. That is the price of [putting the two in order](removals-and-a-quotas-trim.md): saved data comes before promptness.

## 164 and 165: timers beside absent members

- **Old 164:** It never fires before most members' clocks have passed its time.
- **New 164:** The same, and: If its writer has heard no more than half of the members since it started, most of those count, and at least two.
- **Why:** 164 and 165 contradicted each other while [half of the members were absent](bugs/timers-stop-without-half-the-members.md), and it was asked that a timer fire whenever its shard would take the append. With right clocks no timer is early, nor with one wrong clock. 165 now also says that one timer holds up no other stream's.

## 212: a refused name beside others

- **Old:** A name outside the prefixes or the token's read right ends gRPC's stream with `PERMISSION_DENIED`. Envoy gets no endpoints for it, and its others go on.
- **New:** The stream ends if it is for such names alone. Envoy, and a caller with one stream for all its targets, get no endpoints for it, and their others go on.
- **Why:** ending that stream [froze a process's other services](bugs/xds-in-node.md). Nobody gets a list that it didn't before.

## 37: held leases give way

- **Old:** Holders that are cut off with a minority keep their leases for `--away-after`, or the linger that they state.
- **New:** The same, but when a shard's room is short, marked leases without a linger give way to new writes, the longest silent first.
- **Why:** it was asked that [held leases never cause a refusal](bugs/dead-held-leases-fill-a-shard.md), and that the cost be recorded here. A stated linger is kept as before.

## 139 and 257: an upgrade finishes by itself

- **Old:** Until `upgrade finish`, each node can go back.
- **New:** The cluster finishes by itself once every member has run the new release for 10 minutes, unless a node has `--hold-upgrade`.
- **Why:** it was asked that [an upgrade which nobody finishes](bugs/unfinished-upgrade-stays-unsafe.md) not stay unsafe.

## A deletion's 30 minutes under `--max-bytes`

- **Old:** Groups and readers of a prefix get removed events for at least 30 minutes.
- **New:** The same, but `--max-bytes` purges removed events that take an eighth of it before it drops live ones. Those readers then get a resync.
- **Why:** it was asked that [deleted events push out no live ones](bugs/deleted-events-push-out-live-ones.md).

## 156 and 160: failures on a nearly full disk

The words stand, and are broken there: only an event's first failure is saved, and no stream is lent, so that [a failing group spares the reserve](bugs/failing-group-uses-up-a-disks-reserve.md). An independent review calls that an open bug. It suggests that members keep their counts until these are committed, and that streams without failures be lent.
