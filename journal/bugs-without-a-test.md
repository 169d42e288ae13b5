# Bugs without a test that shows them

## Not yet shown by a test

Each of these was seen, or follows from the code. A passing test may accept it, but none is expected to fail for it.

### Lost data

- Until an upgrade from 0.4.0 [is finished](../docs/upgrading.md), 0.4.0's bugs remain. A gRPC producer that reuses its name can have appends acknowledged and not stored, a quota can drop events that fit, a moved cluster's old disks can replace its events, and a restore can lack what lost nodes had purged. Afterwards, one reused producer name and sequence in 2^20 is still mistaken for the old one.
- After a `recover` or a move, a caller that reaches both histories stops neither if it uses gRPC, HTTP or a package, if there is no TLS, or if `vouch` parted them. It can have writes acknowledged by the old one. Stop the old nodes. ([Details](../journal/notices-of-histories.md))
- The archive's trash can fail to protect against a clone: a clock that is ahead shortens its 30 minutes, and indexes and snapshots skip it. ([Details](../journal/archive-trash.md))
- `accept-loss` can give up the events of a planned handover that the map had yet to record, if that left out one of the old replicas. It reports the loss. ([Details](../journal/bugs/accept-loss-skips-an-unrecorded-epoch.md))
- After `recover`, a backup can omit events that a lost trim had removed and that the cluster serves again. ([Details](../journal/bugs/backup-obeys-a-lost-purge.md))
- Acknowledged writes vanish with no report if two disks are old copies, one is old and another lost, all are put back from snapshots, damage looks like a torn write, or `vouch` is mistaken. ([Details](../docs/guarantees.md#beyond-the-model))
- If every checkpoint of a shard is lost, `accept-loss` drops the pending timers and fences whose records were removed. ([Details](../journal/bugs/timers-payload-outlives-a-deletion.md))
- A COMMAND that is signalled before its supervisor, and exits 0, acknowledges a batch that it didn't finish. ([Details](../journal/bugs/command-signalled-first-acknowledges.md))

### A wrong answer

- If old disks forget a failover from before cluster version 4, a cursor skips events with no resync, and a fencing token is given twice. After any forgotten failover, a lock that the deposed writer granted keeps a token below ones already given. ([Details](../journal/bugs/mistaken-vouch-keeps-a-restarted-writers-tail.md))
- If only two of three nodes have run since they started and one clock is far behind, events are dated back, and `--since` misses them. ([Details](../journal/bugs/one-clock-that-is-behind-misleads-a-start.md))
- If most clocks are ahead for over a minute or at a start, shards keep dating events in the future. If they are set back within 6 h, an expired token works again. ([Details](../journal/bugs/two-wrong-clocks-revoke-tokens.md))
- After a recovery from one survivor, a restore from an unfinished archive, or a power cut within 10 ms of a failover that also costs two voters their logs, readers can meet a loss though nothing was lost. ([Details](../journal/bugs/read-last-gives-no-head-after-a-loss.md))
- A cursor can get a needless resync after two restores into more shards, and repeats events if 0.2.0's client made it after a move. ([Details](../journal/bugs/twice-resharded-cursor-repeats.md))
- A new group can count a gap that is none, if its writer changes before it has read past deleted streams. ([Details](../journal/bugs/groups-count-gaps-that-are-none.md))
- On overloaded nodes, a dead member's acknowledged events of the last seconds come again. ([Details](../journal/measurements/starved-holders-and-nodes.md))
- In a full shard or on a nearly full disk, a failover can forget how often an event has failed, and its delay if its member has ended too. Waiting streams don't move to free members there. ([Details](../journal/bugs/failing-group-uses-up-a-disks-reserve.md))
- A write that was given up can still take a free name, and so bring back what was deleted since. With `force` it undoes later writes. ([Details](../journal/bugs/late-put-undoes-the-next.md))
- A timer fires again, or though it was cancelled, if a recovery or a restore lost its end. Over HTTP without `seen`, a late setting can bring one back. ([Details](../journal/timers.md))
- If its producer dies in mid-line, `tideline append` stores the cut line as if whole. ([Details](../journal/bugs/append-stored-half-its-input.md))
- A package's read until now can count from up to about 50 ms after its call. ([Details](../journal/bugs/now-counts-from-a-late-arrival.md))
- After a restore or a recovery, xDS can send an empty list for a service whose instances have yet to register again. ([Details](../journal/xds.md))
- A repeated `token create --from` forgets the makers whose secrets it lacks, and says so. ([Details](../journal/bugs/token-list-misread.md))
- Under an ordinary user's lock, setuid programs run without their rights. ([Details](../journal/bugs/another-users-process-outlives-the-lock.md))
- After a power cut, status can report `records_left_out` for a tail that was never committed.

### Security

- One tenant can slow all others. Reads have no rate limit, single gRPC and HTTP calls can fill a link, and deleting a stream with 100,000 timers stalls its node. ([Details](../journal/bugs/one-tenants-flood-slows-others-calls.md))
- Removed nodes that run on together accept a revoked token for up to 15 minutes, and without limit before cluster version 4. ([Details](../journal/bugs/removed-majority-keeps-a-revoked-token.md))
- Handlers' error texts, old values and cancelled timers' payloads can stay on disk after they are erased. ([Details](../journal/bugs/timers-payload-outlives-a-deletion.md))
- With xDS on, a node decodes up to 512 KiB from a caller with no token.
- A tenant needs `--monitor` to see its quota, and then sees every tenant's.

### A live lease is lost

- A renewal can be dropped if its caller hangs up at once, and clients that are starved of CPU lose leases in bulk. ([Details](../journal/measurements/starved-holders-and-nodes.md))
- A package's member on a very slow event loop can lose its membership, and its events repeat. ([Details](../journal/bugs/slow-python-loop-loses-a-lease.md))
- A holder gives up its lease if answers take over half the TTL. ([Details](../journal/bugs/go-drops-a-slow-renewal.md))
- Behind a balancer, a frozen node holds plain callers for about 3 s, which ends shorter leases. It has also cost TypeScript a few locks, untraced. ([Details](../journal/bugs/one-address-loses-locks-to-a-frozen-node.md))
- Holders that stay cut off with a node for longer than `--away-after` lose leases that have no linger. ([Details](../journal/bugs/holders-cut-off-beyond-away-after.md))

### An outage, or a delay

- While a node has crashed or is cut off, a dead lease without a linger is marked on time, but expires up to five minutes late. Under stuck disks or in a minority it stays listed, with a warning. While none of a service's instances is heard, the last that died is still offered. A writer's crash restarts a linger, and a TTL that was less than half over. ([Details](../journal/bugs/holders-cut-off-long-after-a-node.md))
- Two voters that stay down for 15 minutes stop every caller with a token.
- A writer that loses both followers needs its witness too, or its shard waits for a follower. ([Details](../journal/agreed-takeover.md))
- In a namespace that trims at its quota, a deletion can wait for seconds, or for a quorum. Quotas can also miscount by up to an eighth after a restart of all nodes. ([Details](../journal/removals-and-a-quotas-trim.md))
- A Go client without a lease can't connect where a dial takes over 3 s. On starved cores, a package's client with thousands of watches can get no events for a while.
- A handler that never returns holds its stream for good. ([Details](../journal/bugs/event-that-crashes-its-member-is-never-parked.md))
- Clients that return from a long outage, or begin together in thousands, can wait for over 10 s. A node's restart or a zone's return on nearly full links holds appends for seconds.
- Clusters with no CPU to spare, relayed clients on small machines, and loads of several times the reference have waits of seconds or collapse. ([Details](../docs/performance.md#separate-machines))
- A second silence of a node, a stall of every disk, a herd of watchers and a repair over a longer route all take longer than their aims, untraced. ([Details](../journal/the-longer-failover.md))
- On a full link, a watcher that waits for its snapshot can hear nothing for slightly longer than the interval of progress marks. After an overload, shedding can go on for some seconds. ([Details](../journal/bugs/shed-after-the-overload.md))
