<!-- Generated from the entries in journal/ by `go run ./lab/cmd/journal-index`. Edit those instead. -->
# The journal

Each entry here is one design decision: the problem, what was tried, the numbers, and the wrong guesses.
Entries describe the commits that they name, so the code may have moved on. P1 to P5 and L1 to L4 are the
[promises](../docs/contributing/testing.md#the-promises-by-number), and "rule 8" is one of [the rules](../ARCHITECTURE.md#the-rules).

## The ten key decisions

1. [Where the protocol departs from the paper design](protocol.md). Epochs, seals and the one Raft group that records them.
2. [The simulator](simulator.md). The real protocol code runs from a seed, under faults.
3. [Storage: one log, an index beside each file, one cure for damage](storage.md). All of a node's shards share one log and its syncs.
4. [Long history goes into packs, below `disk.History`](packs.md). How a long history stays quick to search, remove and copy.
5. [Renewals: confirmed in memory, or written to the log](renewals.md). Why a renewal writes nothing to disk.
6. [A lease that lapses and may not expire yet is marked unheard](unheard-leases.md). How dead instances leave the lists on time, though an outage evicts no live one.
7. [A silent writer is found by a gap in its stream, which keepalives fill from outside the turns](detecting-by-the-stream.md). How a failure is noticed in about 20 ms.
8. [Waiting work goes to the successor, and one node tells each client](hedging-to-the-successor.md). Why clients need not wait to learn of a new writer.
9. [Appends wait in the clients, for credit that a node grants by the delay of replication](flow-control.md). What keeps an overloaded cluster working.
10. [Socket threads around a protocol thread](socket-threads.md). How a single-threaded protocol uses many cores.

## Replication and restarts

- [Two followers take over without waiting for the epoch store](agreed-takeover.md)
- [Fencing the restart check](fencing-the-restart-check.md)
- [Five replicas: tried, and not built](five-replicas.md)
- [Only `tideline init` founds a cluster](founding-by-command.md)
- [A planned handover without waiting for the epoch store](handover.md)
- [A shard leaps after an end that may be too early](leaping-after-a-doubtful-end.md)
- [Making old epochs cheap](old-epochs.md)
- [Proving a disk after a crash](proving-a-disk-after-a-crash.md)
- [Ready for a second failure](second-failure.md)
- [Shortening rule 8's waits](shortening-rule-8.md)
- [Every epoch begins 30,011 offsets after the last one's end](skipping-between-epochs.md)
- [Shortening a takeover that waits for Raft](takeover.md)

## Failure detection and failover

- [A node with a bad link loses its shards within a second](bad-links.md)
- [Keeping the quick failover on at peak load](failing-over-at-peak.md)
- [Links after a silent partition](links-after-a-partition.md)
- [Placing writers by load](placing-writers-by-load.md)
- [A reaction that is no worse than the fault](reacting.md)
- [Watches stand by at the successor, and nodes sound an alarm](standbys-and-the-alarm.md)
- [Appends go first in a failover, and hedges are there when they are needed](the-clients-rush.md)
- [The failover grew longer, probably by the new pacing](the-longer-failover.md)

## Speed and scale

- [A node's timers visit only its own shards](a-nodes-fixed-cost.md)
- [Deadlines no longer undo the spacing of turns, and acknowledgements stay as they are](packets-between-nodes.md)
- [A relay's channels follow the spacing of both their ends](relayed-packets.md)
- [Appends without allocations](appends-without-allocations.md)
- [Callers that wait for each answer](closed-loops.md)
- [Direct connections, one connection, or datagrams](datagrams.md)
- [The protocol thread does a quarter less, and shares more of the rest](dividing-the-turn.md)
- [Long-lived goroutines pass through Go's scheduler, and nodes collect at random](go-scheduler.md)
- [Turns that set the pace made the median quicker and the failover longer, and were taken out](pacing-by-need.md)
- [A turn asks for its memory first](prefetching.md)
- [Scaling out](scaling-out.md)
- [One loop, which shares its applying by fork and join](several-loops.md)
- [A node that is short of CPU works in larger batches](short-of-cpu.md)
- [Ten times Harborline](ten-times-harborline.md)
- [Where the time goes: appends mostly wait for a turn, and a failover for a timeout and a rush](where-the-time-goes.md)

## Overload and limits

- [Bounding a shard's state](bounding-a-shards-state.md)
- [A node that is short of packets or CPU spaces its clients' packets](exchanges.md)
- [All bulk flows share one budget, and give way before appends are rationed](one-budget.md)
- [A follower that can't keep up stays away for its probation](overloaded-followers.md)
- [Renewals that waited behind appends](renewals-behind-appends.md)
- [A caller may have its appends shed in a lasting overload](shedding.md)
- [A link with few requests has a short spacing](sparse-links.md)
- [Two rules for sharing room](two-rules-for-room.md)

## Storage, retention and repair

- [Packing takes half the CPU, and adds a tenth to the usual p99](cheap-packing.md)
- [Disks are evened out by swapping shards' homes, on request](homes-by-bytes.md)
- [Disks that fill, and runs that last](long-runs.md)
- [A namespace is a prefix with a floor in each shard, and its writers keep its limits alone](namespaces.md)
- [Packs and the directory share one sorted file format of our own](pack-format.md)
- [Repair at hundreds of megabytes a second](quick-repair.md)
- [A batch overwrites its file, and seldom lengthens it](recycled-log-files.md)
- [The map puts a deletion and a quota's trim in order](removals-and-a-quotas-trim.md)
- [Retention, trims and deletions all leave stubs in the packs](removing-records.md)
- [Repair and room: files in order of age, and a disk that runs out](repair-and-room.md)
- [The scrub is paced by a period, and an overdue check fails status](scrub-period.md)
- [Packing keeps pace with the log, and stands still during a failover](steady-packing.md)
- [A quota trims only by an exact count](trimming-by-exact-counts.md)

## Backups and the archive

- [The archive has packs of its own, and the map says which count](archive.md)
- [A cluster deletes from the archive only what it has uploaded since it last started](archive-eras.md)
- [A pack stays in the trash before it is deleted](archive-trash.md)
- [Backup: copy the events, not the disks](backup.md)
- [A backup cuts every shard at one moment](backup-at-one-moment.md)
- [A backup reads ahead, in the command's own process](backups-that-keep-up.md)
- [Finishing the archive](finishing-the-archive.md)
- [A claim frees nothing while the bucket has another history's objects](other-histories-in-the-archive.md)
- [A restore skips to the floor first, and readers pass the gap in silence](restoring-above-the-floor.md)
- [A restore makes heads by removing something of each stream](restoring-heads.md)
- [Archives, lone disks and other shards all go through the ordinary restore](salvage.md)

## Disaster recovery

- [After a recovery, no floor rises until an operator confirms the namespaces](confirming-a-recovery.md)
- [After a loss, a shard refuses its older state and its locks until an operator speaks](doubt-after-a-loss.md)
- [A disk may start at a new address, and a whole cluster that does so is a new history](moving-disks.md)
- [A client that reaches two histories carries signed notices between them](notices-of-histories.md)
- [Of two histories that have heard of each other, the later one serves](one-history-serves.md)
- [`tideline recover` begins a new history, which cursors name](recovering-by-command.md)
- [A far zone is the standby, and says how far behind it is](standby.md)

## Leases, locks and discovery

- [Fences: the log refuses a lock's former holder](fences.md)
- [The holder checks its own health, and the shard keeps an operator's drain](instance-health.md)
- [Large services are sent in pages of one state](large-services.md)
- [A lock is a queue in the registry, and a value is a saved cursor](locks-are-queues.md)
- [One DNS name for each service](names-in-dns.md)
- [The packages renew in batches, beside a twin](package-renewals.md)
- [Renewals in batches that keep their phase](renewing-in-batches.md)
- [Stopping a lock's command in time](stopping-a-locks-command.md)
- [xDS inside the node](xds.md)

## Watches, groups and timers

- [A named watch's cursor moves only when its consumer acknowledges a batch](acknowledged-batches.md)
- [Each shard's writer dispatches for a consumer group](consumer-groups.md)
- [Recaps: a handled event comes again only if its member's lease has ended](group-recaps.md)
- [The herd: 20,000 watchers that return at once](herd.md)
- [Groups that run long tasks](long-tasks.md)
- [A prefix has one subscription to each node](prefix-subscriptions.md)
- [Durable timers](timers.md)
- [Who serves watches: the writer or its followers](who-serves-watches.md)

## Clients and APIs

- [A client behind one address keeps links to two nodes](behind-a-load-balancer.md)
- [Forwarding, in place of tunnels](forwarding.md)
- [A session in memory for each token](gateway.md)
- [Many watches on one gRPC call, and what a gRPC caller costs a node](grpc-batches.md)
- [A standby tells a gRPC caller when to move, and callers spread by comparing two nodes](grpc-standby.md)
- [Idempotency keys](idempotency-keys.md)
- [A late attempt with an idempotency key is never a second copy](late-keyed-attempts.md)
- [A late request undoes nothing](late-requests.md)
- [One rule for names](names.md)
- [One table of calls, and no gRPC connection in memory](one-front-end.md)
- [Packages for TypeScript and Python, and one suite for all clients](packages-for-other-languages.md)
- [Pipelines and the pulse: a first-class way in for other languages](pipelines.md)
- [Producers in pipelines](producers-in-pipelines.md)
- [A relay outside the turn, on the forwarder's channels](relay.md)
- [gRPC streams against framed TCP, for the Go client](sessions-over-framed-tcp.md)
- [What the Go clients cost in the bench, and why their calm waits were long](the-go-clients-cost.md)
- [A write says what it replaces](writes-say-what-they-replace.md)

## Security and operations

- [A node's right to accept tokens is a lease](authority-lapses.md)
- [Records, envelopes and clusters that can grow](formats-that-can-grow.md)
- [The oldest release that runs](oldest-release.md)
- [Switches that are off for what they cost, and were never measured](plain-switches.md)
- [`/readyz` approves the next step, and `/servingz` steers traffic](probes.md)
- [Every flag, variable and file is read by one package, and its help says how](reading-input.md)
- [Tenants are seen through the status, which a token that only monitors may read](seeing-tenants.md)
- [Waits are split into stages by stamps on every 64th offset](stamps.md)
- [Tokens: where they live and who checks them](tokens.md)
- [What status counts](what-status-counts.md)
- [A node times a bounded sample of its requests by stage](why-is-it-slow.md)

## Code structure

- [The node is cut at the session](cutting-the-node.md)
- [One package for requests, and an origin in place of context values](request-package.md)
- [State machines plug in, behind one table and one list of checks](state-machines.md)

## Testing, measuring and documents

- [Amended promises](amended-promises.md)
- [Checking every record of a run, as it happens](checking-every-record.md)
- [A large run's record is checked by shard, on several cores](checking-on-many-cores.md)
- [CI runs in lanes, each on its own cores](ci-in-lanes.md)
- [Comparing with etcd and NATS](comparing-with-rivals.md)
- [Real faults without root](faults-without-root.md)
- [A test for each heuristic](heuristics.md)
- [Modelling a shard's recovery](modelling-recovery.md)
- [Modelling the restart check](modelling-the-restart-check.md)
- [Seeing the harm of a reaction in the simulator](sweep.md)
- [The manual says what a user needs, and points to the rest](the-manual.md)
- [Nodes are measured through thin clients, beside a floor](thin-clients-and-the-floor.md)

## Other decisions

- [Bugs without a test that shows them](bugs-without-a-test.md)
- [What is sent again shrinks as its receiver slows](repeats-and-transfers.md)

## Superseded

- [Half-failed machines](limping.md). Superseded by [a rebuilt reaction](reacting.md), since this rule did harm on busy and noisy machines.
- [Who tells clients of a new writer](pushing-routes.md). Superseded by [hedging to the successor](hedging-to-the-successor.md).
- [The suspicion timeout](suspicion-timeout.md). Superseded by [the rebuilt reaction](reacting.md) and [detecting by the stream](detecting-by-the-stream.md).
- [The cost of a round](cost-of-a-round.md). Superseded in part by [socket threads](socket-threads.md): rounds no longer overlap. The pace, the poller and the collector are still as chosen here.
- [Rounds without wake-ups](rounds.md). Superseded in part by [socket threads](socket-threads.md): clients and peers no longer share a round.
- [Budgets: what a caller can make a node hold](budgets.md). Superseded by [two rules for sharing room](two-rules-for-room.md).
- [Pacing writes in the client](pacing-writes.md). Superseded by [flow control](flow-control.md).
- [`--max-bytes` is a ring for one tenant, and a cap for several](limit-and-tenants.md). Superseded by [namespaces](namespaces.md), except for who is refused.
- [Going on after two voters' disks are lost](rebuilding-the-epoch-store.md). Superseded by [recovering by command](recovering-by-command.md), as to who decides and how. What becomes of the records and the tokens still holds.
- [One rule for when expiry waits](doubt.md). Superseded in part by [unheard leases](unheard-leases.md): a hold on a guess now delays only the expiry.
- [One service behind every way in](ways-in.md). Superseded in part by [one table of calls](one-front-end.md): there is no gRPC connection in memory.

## Bugs, reviews and measurements

| folder | has |
| --- | --- |
| [bugs/](bugs) | One entry for each bug: how it showed, its cause, its fix and its test. The open ones are the [known issues](../docs/known-issues.md). |
| [reviews/](reviews) | Independent reviews and checks, with what they found. |
| [measurements/](measurements) | Runs that decided nothing by themselves. |
