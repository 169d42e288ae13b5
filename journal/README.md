# The journal

Each entry is one decision or one hunt: the problem, what was tried, the numbers, and the wrong guesses.
Entries describe the commits that they name, so the code may have moved on. P1 to P5 and L1 to L4 are the
[promises](../docs/testing.md#the-promises-by-number), and "rule 8" is one of [the rules](../ARCHITECTURE.md#the-rules).

## The protocol

- [protocol.md](protocol.md): where it departs from the paper design that it began with, and why.
- [renewals.md](renewals.md): renewals confirmed in memory, against renewals written to the log.
- [renewing-in-batches.md](renewing-in-batches.md): leases that share a packet and keep their phase through an outage, and a bench that uses them.
- [who-serves-watches.md](who-serves-watches.md): the writer, against its followers.
- [suspicion-timeout.md](suspicion-timeout.md): 100, 250 and 500 ms, on bad networks and starved machines, and a timeout that follows the jitter.
- [limping.md](limping.md): slow, full and flapping machines: heartbeats alone, against overdue work.
- [reacting.md](reacting.md): why that rule was worse than the faults, and the one that replaced it: room, a budget, and a timeout that learns.
- [old-epochs.md](old-epochs.md): making a day's closed epochs, and a large checkpoint, cheap.
- [what-status-counts.md](what-status-counts.md): what is a problem, and what is only a move.
- [placing-writers-by-load.md](placing-writers-by-load.md): the order of a shard's homes.
- [shortening-rule-8.md](shortening-rule-8.md): a clean stop's farewell, and an operator who vouches.
- [fencing-the-restart-check.md](fencing-the-restart-check.md): two writers in one epoch, and making an answer a promise.
- [modelling-the-restart-check.md](modelling-the-restart-check.md) and [modelling-recovery.md](modelling-recovery.md): two exhaustive models, and what they leave out.
- [doubt.md](doubt.md): one rule for when expiry waits.
- [bounding-a-shards-state.md](bounding-a-shards-state.md): a limit that every checkpoint fits.
- [idempotency-keys.md](idempotency-keys.md): retries that cross nodes, for callers without the Go client.
- [producers-in-pipelines.md](producers-in-pipelines.md): the same at any rate, by numbering appends.
- [pushing-routes.md](pushing-routes.md): who tells clients of a new writer, and why a node's return hurt.
- [rebuilding-the-epoch-store.md](rebuilding-the-epoch-store.md): going on after two voters' disks are lost.
- In bugs.md, three designs that their failures shaped: [lease timers](bugs.md#lease-timers-handovers-and-the-hold),
  [elections](bugs.md#elections-and-voters), and [telling boots apart](bugs.md#boots-and-heartbeats).

## Disks, connections and clients

- [storage.md](storage.md): one log, an index beside each file, and one cure for damage.
- [repair-and-room.md](repair-and-room.md): files in order of age, and a disk that runs out.
- [sessions-over-framed-tcp.md](sessions-over-framed-tcp.md): why the Go client left gRPC.
- [links-after-a-partition.md](links-after-a-partition.md): not waiting for TCP's back-off.
- [renewals-behind-appends.md](renewals-behind-appends.md): leases lost to a queue in front of the node's priorities.
- [pacing-writes.md](pacing-writes.md): the same trouble, from the client's side.
- [ways-in.md](ways-in.md): one service behind gRPC, HTTP, DNS and Prometheus.
- [pipelines.md](pipelines.md): many requests in one gRPC call, and a pulse.
- [budgets.md](budgets.md): what a caller can make a node hold.
- [two-rules-for-room.md](two-rules-for-room.md): one budget of bytes in place of eight resources, and turns that no token can make long.
- [stopping-a-locks-command.md](stopping-a-locks-command.md): ending a command before its lease ends.
- [tokens.md](tokens.md): where they live, and who checks them.
- [backup.md](backup.md): copying the events, and not the disks.
- [datagrams.md](datagrams.md): direct connections, one connection and datagrams, compared.
- [forwarding.md](forwarding.md): any node passes a request on, in place of tunnels, relays and trial connections.
- [gateway.md](gateway.md): a session in memory for each token, in place of one client with every right and its breaker.

## Measurements

- [baseline.md](baseline.md): the first figures, before any tuning.
- [calm-waits.md](calm-waits.md): waits at full load, and why they miss the aim.
- [closed-loops.md](closed-loops.md): callers that wait for each answer, and why rounds don't wait for them.
- [rounds.md](rounds.md): the second attempt at those waits: wake-ups, the scheduler's cliff, and the collector.
- [cost-of-a-round.md](cost-of-a-round.md): cores against waits, the poller's control experiment, and the end of the hand-driven collector.
- [inside-a-failover.md](inside-a-failover.md): where its milliseconds go.
- [limits.md](limits.md): a storm, churn, overload, fifty nodes and a long history.
- [herd.md](herd.md): 20,000 watchers that return at once: mapped files, a rate that gives way, and shared pages.
- [the-clients-side.md](the-clients-side.md): where the clients' CPU goes, six other shapes of load, and whose wait a herd is.
- [scaling-out.md](scaling-out.md): all with all, or a few partners each: 5, 15 and 50 nodes on separate machines, and what gives out.
- [comparing-with-rivals.md](comparing-with-rivals.md): being fair to etcd and NATS.

## Testing, and what it found

- [bugs.md](bugs.md): the bugs, by subject, and what found each.
- [findings.md](findings.md): what an independent review found, each with its cause, fix and test.
- [heuristics.md](heuristics.md): a test that fails without each heuristic.
- [sweep.md](sweep.md): a finite CPU and noise in the simulator, and a control to compare the rule with.
- [long-runs.md](long-runs.md): simulated disks that fill, and runs that last.
- [watch-that-hung-after-a-failover.md](watch-that-hung-after-a-failover.md): a bug that a scripted node couldn't show.
- [simulator.md](simulator.md): checking against the truth, choosing faults, and breaking the rules on purpose.
- [checking-every-record.md](checking-every-record.md): the bench's checker, at full load and in bounded memory.
- [faults-without-root.md](faults-without-root.md): real partitions and power cuts, with no privileges.
- [independent-check.md](independent-check.md): an audit written from the documents alone.
- [review-of-half-failed-machines.md](review-of-half-failed-machines.md): another, of keys, pipelines and restarts on old disks.
- [review-of-producers-and-the-gateway.md](review-of-producers-and-the-gateway.md): another, of producers, the gateway's sessions and the rules for room, with starved runs.
- [review-of-datagrams-and-forwarding.md](review-of-datagrams-and-forwarding.md): another, of their security and of what tenants can do to each other.
- [faults-on-separate-machines.md](faults-on-separate-machines.md): another, with real partitions and power cuts.
- [changed-tests.md](changed-tests.md): the tests that were changed after they failed, and the verdict on each.
- [final-checks.md](final-checks.md): the last runs before the release.
