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

## Bugs, one by one

These were found at ad4b8b0 or later. Each entry says how the bug showed, its cause, the fix with its cost, and the test.

### Open

- [bug-abandoned-registration.md](bug-abandoned-registration.md): A registration without an idempotency key, which its caller has given up, can replace the caller's own retry.
- [bug-abandoned-update.md](bug-abandoned-update.md): An update or a saved cursor that its gRPC or HTTP caller has given up can undo a later one.
- [bug-admins-cursors-take-all-the-room.md](bug-admins-cursors-take-all-the-room.md): The saved cursors of an admin over all names can take the other tokens' room in a shard.
- [bug-busy-cluster-keeps-a-silent-follower.md](bug-busy-cluster-keeps-a-silent-follower.md): A cluster with no CPU to spare keeps a silent follower for 20 s.
- [bug-command-that-becomes-another-user.md](bug-command-that-becomes-another-user.md): A process that becomes another user can outlast an `--if-absent` lock.
- [bug-compacted-log-looks-blank.md](bug-compacted-log-looks-blank.md): A Raft log that was just compacted looks like one that was lost.
- [bug-consumer-that-reads-ahead.md](bug-consumer-that-reads-ahead.md): A named watch can skip events that its consumer had read, but not handled, when it crashed.
- [bug-contested-name-holds-up-a-gateway.md](bug-contested-name-holds-up-a-gateway.md): While many clients fight over one name, a registration of it holds up its gateway's writes for seconds.
- [bug-cut-off-beside-another-cluster.md](bug-cut-off-beside-another-cluster.md): A node that missed the founders' retirement exits if it hears only another cluster.
- [bug-cut-off-in-a-change-of-epoch.md](bug-cut-off-in-a-change-of-epoch.md): Two replicas that are cut off in a change of epoch serve nothing until a link returns.
- [bug-dead-lease-among-long-ones.md](bug-dead-lease-among-long-ones.md): A dead lease among long ones stays listed for up to `--away-after`.
- [bug-dead-leases-outlive-their-bound.md](bug-dead-leases-outlive-their-bound.md): In four cases a dead lease stays listed, with the warning, for longer than promise 40 allows.
- [bug-drained-nodes-wait-for-each-other.md](bug-drained-nodes-wait-for-each-other.md): Two drained nodes that were stopped together may not be removable until one is started.
- [bug-few-clients-that-reach-no-node.md](bug-few-clients-that-reach-no-node.md): Fewer than ten clients that can reach no node lose their leases.
- [bug-founders-of-one-zone.md](bug-founders-of-one-zone.md): Nodes that all name the same `--zone` found no cluster.
- [bug-group-unseen-by-a-starved-supervisor.md](bug-group-unseen-by-a-starved-supervisor.md): A process that leaves its group while its supervisor is already starved can outlast an `--if-absent` lock.
- [bug-holders-cut-off-beyond-away-after.md](bug-holders-cut-off-beyond-away-after.md): Holders that are cut off with a node for longer than `--away-after` lose their leases.
- [bug-holders-cut-off-long-after-a-node.md](bug-holders-cut-off-long-after-a-node.md): Holders that are left with a node over 20 s after it was cut off lose their leases.
- [bug-hung-checkpoint-save.md](bug-hung-checkpoint-save.md): A node whose saves of checkpoints hang is not called stuck.
- [bug-keyed-registrations-take-the-appends-share.md](bug-keyed-registrations-take-the-appends-share.md): A flood of keyed registrations stops the same token's keyed appends to that shard.
- [bug-lease-timers-are-sent-once.md](bug-lease-timers-are-sent-once.md): One lost message in a change of writer starts every TTL of the shard afresh.
- [bug-long-leases-keep-a-dead-crowd.md](bug-long-leases-keep-a-dead-crowd.md): After a crash, live leases with long TTLs keep a dead crowd listed until they are renewed.
- [bug-lossy-node-keeps-its-shards.md](bug-lossy-node-keeps-its-shards.md): A node that loses packets keeps its shards, though the others have room.
- [bug-minority-keeps-the-callers-it-serves.md](bug-minority-keeps-the-callers-it-serves.md): A node that has lost most of the cluster doesn't say `cut_off` to a caller that it is serving.
- [bug-new-rate-of-silence-is-held.md](bug-new-rate-of-silence-is-held.md): When gRPC callers begin to abandon many leases, as in a new cluster, the dead stay listed until that rate is usual.
- [bug-new-watch-silent-behind-a-crowd.md](bug-new-watch-silent-behind-a-crowd.md): A new gRPC or HTTP watch can be silent for over 5 s behind its token's other new watches.
- [bug-no-port-for-a-fuse.md](bug-no-port-for-a-fuse.md): A lock's healthy command is stopped if other programs take the local ports.
- [bug-one-tenant-erases-history.md](bug-one-tenant-erases-history.md): Under `--max-bytes`, one tenant's writes erase the other tenants' history.
- [bug-one-tenant-fills-the-disks.md](bug-one-tenant-fills-the-disks.md): One tenant can fill the disks, and then every tenant's appends are refused.
- [bug-pause-renews-an-absence.md](bug-pause-renews-an-absence.md): A node that was paused while another died holds leases that die after its thaw.
- [bug-reacting-lengthens-waits.md](bug-reacting-lengthens-waits.md): On noisy or busy machines, reacting to a late node can make appends wait longer.
- [bug-rebuild-beside-a-sound-store.md](bug-rebuild-beside-a-sound-store.md): `accept-loss` was advised, and rebuilt the epoch store, beside one that worked.
- [bug-resolver-forgets-beyond-its-limit.md](bug-resolver-forgets-beyond-its-limit.md): Beyond 1,024 idle services, a resolver's connection can have no list in an outage.
- [bug-restart-waits-for-an-absent-node.md](bug-restart-waits-for-an-absent-node.md): After a power cut or a crash, two nodes of three wait for the third.
- [bug-revoked-token-at-nodes-that-are-cut-off.md](bug-revoked-token-at-nodes-that-are-cut-off.md): Nodes that are cut off during a revocation still serve that token.
- [bug-rot-unseen-until-the-scrub.md](bug-rot-unseen-until-the-scrub.md): Status passes beside damage that the scrub has yet to reach.
- [bug-second-rebuild-with-a-wrong-clock.md](bug-second-rebuild-with-a-wrong-clock.md): A second rebuild from the same old map, when the command's clock and half the nodes' are wrong together, gives out lower offsets.
- [bug-second-resync-after-a-loss.md](bug-second-resync-after-a-loss.md): After an accepted loss, a registry watcher can be told to resync twice.
- [bug-second-slow-node-keeps-its-shards.md](bug-second-slow-node-keeps-its-shards.md): Of two nodes that are slow at once, one keeps its shards though the others have room.
- [bug-stand-in-for-an-absent-home.md](bug-stand-in-for-an-absent-home.md): A stand-in's log grows beyond its `--max-bytes` while a home is down.
- [bug-start-grows-with-the-history.md](bug-start-grows-with-the-history.md): A node's restart and its memory grow with the history that it retains.
- [bug-stop-unseen-by-a-node-that-was-cut-off.md](bug-stop-unseen-by-a-node-that-was-cut-off.md): A node that was cut off while another stopped holds dead leases for `--away-after`.
- [bug-stopped-watchers-hold-the-room.md](bug-stopped-watchers-hold-the-room.md): gRPC or HTTP watchers that stop reading can hold up their token's other watches and reads for seconds.
- [bug-strangers-keep-the-dead.md](bug-strangers-keep-the-dead.md): Strangers that keep TLS handshakes waiting keep every tenant's dead leases listed.
- [bug-subscriptions-on-a-starved-node.md](bug-subscriptions-on-a-starved-node.md): On a machine with no CPU to spare, one token's subscriptions can still cost a node its shards.
- [bug-unreadable-files-hold-the-room.md](bug-unreadable-files-hold-the-room.md): On a nearly full disk, log files that can't be read hold the room that their repair needs, if the node has restarted since.
- [bug-wiped-founders-without-a-zone.md](bug-wiped-founders-without-a-zone.md): Founders without a `--zone` that are all wiped and cut off found a second cluster.
- [bug-wrong-directory-waits.md](bug-wrong-directory-waits.md): Another cluster's directory waits, and is not refused, while one of its members is silent.

### Checks and reviews of the fixes

- [checking-the-fixes-from-outside.md](checking-the-fixes-from-outside.md): The promises, checked from outside before and after the fixes.
- [limits-after-failures.md](limits-after-failures.md): The limits that the documents gained after a failure, and what became of each.
- [long-runs-after-the-fixes.md](long-runs-after-the-fixes.md): The long runs, after the fixes.
- [long-runs-after-the-third-fixes.md](long-runs-after-the-third-fixes.md): The long runs, after the third set of fixes.
- [rerunning-the-first-reproductions.md](rerunning-the-first-reproductions.md): The reproductions that first showed the bugs, run again.
- [review-of-callers.md](review-of-callers.md): An independent review of the fixes for callers: sessions, forwarding and the gateway.
- [review-of-changed-tests.md](review-of-changed-tests.md): Review of the tests that changed with the fixes.
- [review-of-claims-thaws-and-crowds.md](review-of-claims-thaws-and-crowds.md): A review of claims on names, thaws and crowds.
- [review-of-consumers.md](review-of-consumers.md): Review of the fixes for backups, consumers and locks.
- [review-of-copies.md](review-of-copies.md): Review of the fixes for copies and `--max-bytes`.
- [review-of-deleting-data.md](review-of-deleting-data.md): An independent review of what deletes data, and of searches.
- [review-of-disks.md](review-of-disks.md): An independent review of the fixes for disks and searches.
- [review-of-elections-and-releases.md](review-of-elections-and-releases.md): An independent review of elections, patience, releases and forks.
- [review-of-forks.md](review-of-forks.md): An independent review of forks, after an accepted loss.
- [review-of-fuses-routes-and-what-was-removed.md](review-of-fuses-routes-and-what-was-removed.md): An independent review of three late fixes, and of what tests and documents lost since b68258c.
- [review-of-holds-and-priorities.md](review-of-holds-and-priorities.md): A review of backups' holds, of a lock's priority, and of two open bugs of `--max-bytes`.
- [review-of-late-revocations-and-other-users.md](review-of-late-revocations-and-other-users.md): An independent review of slow revocations, room for renewals, and a lock's other users.
- [review-of-lease-tests.md](review-of-lease-tests.md): A review of the lease tests that changed with the holds.
- [review-of-leases.md](review-of-leases.md): An independent review of the writer's side of leases.
- [review-of-links.md](review-of-links.md): An independent review of the fixes for broken links, and for answers after a loss.
- [review-of-new-tenants-and-leases.md](review-of-new-tenants-and-leases.md): A review of the rule for new tenants, and of the latest fixes to leases.
- [review-of-revocations-and-waiting-appends.md](review-of-revocations-and-waiting-appends.md): An independent review of confirmed revocations, and of appends that wait.
- [review-of-rewriting-trimmed-files.md](review-of-rewriting-trimmed-files.md): A review of the rewriting of trimmed log files.
- [review-of-room-boots-and-late-moves.md](review-of-room-boots-and-late-moves.md): An independent review of damaged files on a full disk, old boots' answers, and moves during a revocation.
- [review-of-security.md](review-of-security.md): An independent review of the fixes to security and limits.
- [review-of-ten-fixes-and-the-gateway.md](review-of-ten-fixes-and-the-gateway.md): An independent review of ten fixes, the gateway and revocations.
- [review-of-thaws-founders-and-the-raft-log.md](review-of-thaws-founders-and-the-raft-log.md): A review of thaws, founders and the Raft log.
- [review-of-the-clock-check.md](review-of-the-clock-check.md): An independent review of the check on an operator's clock, two stories, and the known issues.
- [review-of-the-epoch-store.md](review-of-the-epoch-store.md): An independent review of the epoch store's fixes.
- [review-of-the-last-fixes-to-leases.md](review-of-the-last-fixes-to-leases.md): A review of the last fixes to leases.
- [review-of-the-last-fixes-to-losses.md](review-of-the-last-fixes-to-losses.md): An independent review of the last fixes to losses.
- [review-of-the-last-fixes-to-sessions.md](review-of-the-last-fixes-to-sessions.md): An independent review of the last fixes to sessions.
- [review-of-the-last-fixes.md](review-of-the-last-fixes.md): An independent review of the last fixes.
- [review-of-the-last-lease-fixes.md](review-of-the-last-lease-fixes.md): A review of the last fixes to leases.
- [review-of-the-later-fixes.md](review-of-the-later-fixes.md): An independent review of the later fixes.
- [review-of-the-open-bugs.md](review-of-the-open-bugs.md): An independent review of the reasons for leaving bugs open.
- [review-of-the-reviews.md](review-of-the-reviews.md): An independent review of the reviewers' own fixes.
- [review-of-unread-records.md](review-of-unread-records.md): An independent review of the fixes for records that could not be read.
- [review-of-unreadable-files-and-old-answers.md](review-of-unreadable-files-and-old-answers.md): An independent review of unreadable files, and of a stand-in's old answers.
- [review-of-unsure-records-and-locks.md](review-of-unsure-records-and-locks.md): A review of unsure records, the lock's fuses, named watches and overtaken backups.
- [review-of-waiting-pipelines-and-turns.md](review-of-waiting-pipelines-and-turns.md): An independent review of pipelines that wait, of subscriptions that take turns, and of a watch's pulse.
- [review-of-watches-keys-and-timeouts.md](review-of-watches-keys-and-timeouts.md): Review of crowds of watches, waiting keys and timeouts.
- [starved-generators.md](starved-generators.md): Two starved runs of the bench failed through their own callers.
- [what-the-fixes-cost.md](what-the-fixes-cost.md): What the fixes since ad4b8b0 cost at Harborline's load.

### Fixed

- [bug-accept-loss-piled-up-questions.md](bug-accept-loss-piled-up-questions.md): While a member was slow, each retry of `accept-loss` asked everyone about every loss again.
- [bug-accepted-loss-written-over.md](bug-accepted-loss-written-over.md): After a restart, new events could be stored at offsets whose loss had been accepted.
- [bug-another-cluster-at-retired-addresses.md](bug-another-cluster-at-retired-addresses.md): A member exited, and never started again, once its retired founders' addresses served another cluster.
- [bug-append-stored-half-its-input.md](bug-append-stored-half-its-input.md): On Ctrl-C or a read error, `tideline append` could store half a batch or half a line.
- [bug-appends-never-waited-again.md](bug-appends-never-waited-again.md): After an outage, a client's keyed appends to new streams never again waited for room.
- [bug-appends-took-the-room-of-renewals.md](bug-appends-took-the-room-of-renewals.md): Appends that waited for a dead shard could take their token's room, and fail its renewals.
- [bug-audit-blames-a-watcher-before-a-loss.md](bug-audit-blames-a-watcher-before-a-loss.md): The audit wanted a resync from watchers before anything was lost.
- [bug-audit-lied-about-a-lease-without-a-holder.md](bug-audit-lied-about-a-lease-without-a-holder.md): The audit failed its own check, by a lie about a lease that nobody held.
- [bug-audit-lost-its-frozen-nodes.md](bug-audit-lost-its-frozen-nodes.md): An audit in the background lost two frozen nodes, and nothing said how they had ended.
- [bug-backlog-ends-as-unknown.md](bug-backlog-ends-as-unknown.md): After a short loss of answers, half of a backlog ended as "outcome unknown".
- [bug-backup-gave-up-at-a-stalled-shard.md](bug-backup-gave-up-at-a-stalled-shard.md): A backup failed at once if a shard stalled while its token's other reads waited.
- [bug-backup-lacks-events-that-age-out.md](bug-backup-lacks-events-that-age-out.md): A backup could succeed without events that outlived the retention while it copied.
- [bug-backup-of-the-other-side.md](bug-backup-of-the-other-side.md): After a split, backups of both sides were of the same side.
- [bug-backup-overtaken-in-silence.md](bug-backup-overtaken-in-silence.md): A backup that retention overtook lacked events that were retained when it began, and said nothing.
- [bug-backup-passed-over-a-loss.md](bug-backup-passed-over-a-loss.md): `backup` succeeded beside a loss that nobody had accepted, and replaced the last copy.
- [bug-backup-trimmed-while-it-waited.md](bug-backup-trimmed-while-it-waited.md): A backup that waited for one shard passed for complete, though others had been trimmed meanwhile.
- [bug-bad-inode-and-lost-identity.md](bug-bad-inode-and-lost-identity.md): A node that had lost both identities didn't start if what it had to set aside had a bad inode.
- [bug-bad-inode-stops-a-node.md](bug-bad-inode-stops-a-node.md): A bad inode of a directory, or of an identity that must be written, stopped its node.
- [bug-brief-stall-refuses-a-pipeline.md](bug-brief-stall-refuses-a-pipeline.md): A writer that was slow for half a second had a busy pipeline's next appends refused.
- [bug-broken-link-cut-timeouts-short.md](bug-broken-link-cut-timeouts-short.md): While two zones had no link, starved nodes were deposed after 60 ms, whatever the timeout.
- [bug-busy-stories-on-one-seed.md](bug-busy-stories-on-one-seed.md): The busy stories judged the code by one lucky cluster.
- [bug-call-deadline-settled-appends.md](bug-call-deadline-settled-appends.md): A pipeline's own deadline settled a producer's appends as unknown before their timeout.
- [bug-callers-stay-where-they-cannot-be-served.md](bug-callers-stay-where-they-cannot-be-served.md): `cut_off` counted nodes, so it sent callers away from the only ones that could serve them, and kept them at ones that couldn't.
- [bug-catching-up-drops-a-warning.md](bug-catching-up-drops-a-warning.md): A view that was catching up listed the dead as fresh, without `expiry_held`.
- [bug-certificates-end-unannounced.md](bug-certificates-end-unannounced.md): Status said "No problems" until all of a cluster's certificates ended together.
- [bug-change-of-epoch-hid-a-holds-reason.md](bug-change-of-epoch-hid-a-holds-reason.md): A lease that was late because of an absent node was listed with the reason `no_quorum`.
- [bug-chaos-passed-stuck-watchers.md](bug-chaos-passed-stuck-watchers.md): `make chaos` would pass a seed whose watchers never caught up.
- [bug-checker-and-probation.md](bug-checker-and-probation.md): `make sim` could fail a correct system, because its wait for repair ignored probation.
- [bug-checker-missed-a-late-departure.md](bug-checker-missed-a-late-departure.md): The simulator's wait for a probation left out a departure that came just after the last fault.
- [bug-checker-missed-an-early-repeat.md](bug-checker-missed-an-early-repeat.md): The simulator's checker didn't count a repeat that arrived before its registration had committed.
- [bug-checkpoint-back-after-accept-loss.md](bug-checkpoint-back-after-accept-loss.md): A checkpoint that came back after its loss was accepted left the replicas with different registries.
- [bug-clean-status-before-a-check.md](bug-clean-status-before-a-check.md): Status passed before a restarted node had checked log files that changed while it was stopped.
- [bug-clean-status-of-two-clusters.md](bug-clean-status-of-two-clusters.md): `status --check` passed though the nodes in `--addr` were two clusters.
- [bug-clean-status-with-two-copies.md](bug-clean-status-with-two-copies.md): Status passed while records had only two copies, in three ways.
- [bug-client-stays-with-an-unready-node.md](bug-client-stays-with-an-unready-node.md): The Go client stayed with a node that was not ready, where a new connection would have found another.
- [bug-client-tests-shared-a-port.md](bug-client-tests-shared-a-port.md): The client's tests sometimes lost a port.
- [bug-command-outlived-its-lock.md](bug-command-outlived-its-lock.md): The command of `register --if-absent` could run on after its lock was free.
- [bug-crash-broke-up-a-crowd.md](bug-crash-broke-up-a-crowd.md): A writer's crash during a rack outage evicted holders that were being held as a crowd.
- [bug-crowd-of-subscriptions.md](bug-crowd-of-subscriptions.md): One token's subscriptions could make a turn so long that other nodes took the node for silent.
- [bug-crowd-of-tls-callers.md](bug-crowd-of-tls-callers.md): With TLS, a crowd of callers that reconnected together never got back in.
- [bug-cursor-ahead-of-its-consumer.md](bug-cursor-ahead-of-its-consumer.md): A named watch saved its cursor beyond what its consumer had handled.
- [bug-cursor-ahead-of-its-file.md](bug-cursor-ahead-of-its-file.md): A named watch into a file saved its cursor beyond what the file's disk had.
- [bug-damaged-file-went-for-room.md](bug-damaged-file-went-for-room.md): On a nearly full disk, a file that could not be read was deleted with its retained records.
- [bug-damaged-file-went-with-another-shard.md](bug-damaged-file-went-with-another-shard.md): A file that could not be read was deleted when another node's limit trimmed a busy shard.
- [bug-damaged-file-went-with-released-records.md](bug-damaged-file-went-with-released-records.md): A file that could not be read might be deleted before it was repaired.
- [bug-damaged-leftover-checkpoint.md](bug-damaged-leftover-checkpoint.md): One damaged checkpoint that nothing replaced made `vouch` useless after every power cut.
- [bug-damaged-sidecar-was-a-loss.md](bug-damaged-sidecar-was-a-loss.md): A damaged sidecar counted as lost records, and two of them stopped every shard.
- [bug-damaged-tail-on-two-disks.md](bug-damaged-tail-on-two-disks.md): An epoch was closed without its last records, though two of its disks were known to be bad.
- [bug-dead-lane-of-renewals.md](bug-dead-lane-of-renewals.md): A gateway's holder lost its lease when the writer's lane of renewals was dead from every node.
- [bug-dead-lanes.md](bug-dead-lanes.md): One dead lane between two nodes stopped a shard, and nothing named it.
- [bug-dead-shard-fills-the-pace.md](bug-dead-shard-fills-the-pace.md): Appends to a dead shard held up its writer's other shards at a gateway.
- [bug-deaf-node-passed-for-a-detour.md](bug-deaf-node-passed-for-a-detour.md): A holder lost its lease when its node, which had lost the writer, stopped hearing the others.
- [bug-decoding-bomb.md](bug-decoding-bomb.md): One request of 1 MiB, from any token, made a node allocate gigabytes.
- [bug-detour-by-a-node-that-just-came-back.md](bug-detour-by-a-node-that-just-came-back.md): A holder lost its lease if its last detour ended just after that node came back.
- [bug-detour-to-a-node-without-shards.md](bug-detour-to-a-node-without-shards.md): Beyond seven nodes, a holder lost its lease when a node that has no shard was cut off in two steps.
- [bug-dial-takes-any-certificate.md](bug-dial-takes-any-certificate.md): A node that dialled another took any certificate for that host, and not only a node's.
- [bug-dials-use-up-descriptors.md](bug-dials-use-up-descriptors.md): A node that had lost touch with many peers used up its descriptors on dials.
- [bug-disk-out-of-descriptors.md](bug-disk-out-of-descriptors.md): A node's files took more than their share of its descriptors, and it exited when it found none.
- [bug-dns-escaped-names.md](bug-dns-escaped-names.md): DNS said that a service had no instances if its name had a character such as `@`.
- [bug-dns-header-alone.md](bug-dns-header-alone.md): Twelve bytes over UDP stopped any node that served DNS.
- [bug-dns-read-every-dot-as-a-slash.md](bug-dns-read-every-dot-as-a-slash.md): DNS gave an empty list, or another service's, for a service with a dot in its name.
- [bug-doubt-began-a-surge-anew.md](bug-doubt-began-a-surge-anew.md): Each brief doubt made a writer begin to learn the usual silence anew, so a hold could go on and on.
- [bug-down-while-the-founders-retired.md](bug-down-while-the-founders-retired.md): A node that was down while the founders retired exited at every start.
- [bug-drain-beside-a-dead-node.md](bug-drain-beside-a-dead-node.md): A drain beside a dead node never ended, or was called off in silence.
- [bug-ended-calls-uncharged.md](bug-ended-calls-uncharged.md): A caller with no token could still fill a node's memory, through gRPC calls that had ended.
- [bug-every-byte-was-history.md](bug-every-byte-was-history.md): `--max-bytes` deleted history on every node for bytes that were no history.
- [bug-expiry-without-proof.md](bug-expiry-without-proof.md): A writer expired leases without proof that it could have heard their holders.
- [bug-false-statements.md](bug-false-statements.md): Some statements in the documents and in `deploy/` were false.
- [bug-farewell-excused-a-second-bad-disk.md](bug-farewell-excused-a-second-bad-disk.md): After a clean stop, two bad disks elected a voter that lacked their entries, in silence.
- [bug-foreign-node-ends-leases.md](bug-foreign-node-ends-leases.md): One node of another cluster could end all of a client's leases.
- [bug-fork-past-a-silent-peer.md](bug-fork-past-a-silent-peer.md): A writer that had missed its peers once went on without a lost record, and voided their states, which had it.
- [bug-forwarded-flood.md](bug-forwarded-flood.md): Any token could keep every other tenant's forwarded renewals from being acknowledged.
- [bug-forwarder-paused-again-and-again.md](bug-forwarder-paused-again-and-again.md): A holder lost its lease when its only node was paused again soon after a thaw.
- [bug-forwarding-tries-one-way.md](bug-forwarding-tries-one-way.md): A node that forwarded calls tried only one way to the writer, and kept to a dead one for a second.
- [bug-frozen-forwarder-stored-keyed-writes-again.md](bug-frozen-forwarder-stored-keyed-writes-again.md): A forwarder that was frozen for three minutes stored a Go client's keyed writes a second time.
- [bug-full-follower-was-no-fault.md](bug-full-follower-was-no-fault.md): A leader whose disk filled deposed its own successor, and the simulator's checker had been made to excuse that.
- [bug-full-table-of-keys.md](bug-full-table-of-keys.md): At a high rate of idempotency keys, a shard took no keyed append or registration for 50 s at a time.
- [bug-fuse-killed-a-healthy-command.md](bug-fuse-killed-a-healthy-command.md): The kernel's deadline for a lock's command ended commands whose lease was sound.
- [bug-fuse-that-relies-on-the-ttl.md](bug-fuse-that-relies-on-the-ttl.md): A lock's command ran without a fuse, or was killed by one, under a firewall that raises the TTL.
- [bug-gap-cursor-resumed-a-service-watch.md](bug-gap-cursor-resumed-a-service-watch.md): A service's watch took the resume cursor of a stream's read, and gave no snapshot.
- [bug-given-up-append-stored-late.md](bug-given-up-append-stored-late.md): An append that had timed out could be stored after its client's next one to that stream.
- [bug-good-checkpoint-overwritten.md](bug-good-checkpoint-overwritten.md): A damaged checkpoint was set aside over the good one that had replaced it.
- [bug-half-a-snapshot.md](bug-half-a-snapshot.md): `tideline watch`, resumed inside a snapshot, left dead instances with its consumer.
- [bug-healthy-watch-loses-its-pulse.md](bug-healthy-watch-loses-its-pulse.md): A healthy watch could go without its pulse.
- [bug-heirs-crowd-a-zone.md](bug-heirs-crowd-a-zone.md): Under `--max-bytes`, a removal could leave a shard's homes in too few zones for good.
- [bug-hold-test-outlasted-its-leases.md](bug-hold-test-outlasted-its-leases.md): A test of holds made its calls one after another, and outlasted its own leases.
- [bug-hold-told-late-after-its-verdict.md](bug-hold-told-late-after-its-verdict.md): A hold that had waited for its verdict was told too late.
- [bug-holder-and-supervisor-killed-together.md](bug-holder-and-supervisor-killed-together.md): When both of a lock's `tideline` processes were killed, the command's children ran on.
- [bug-holder-waits-for-a-handshake.md](bug-holder-waits-for-a-handshake.md): A holder that had to reconnect lost its lease while its TLS handshake waited.
- [bug-holders-cut-off-in-two-steps.md](bug-holders-cut-off-in-two-steps.md): Holders that were cut off with a node lost their leases if the writer had lost that node earlier.
- [bug-holders-cut-off-together.md](bug-holders-cut-off-together.md): Holders that were cut off together lost their leases, and a hold could last for ever, for all tenants.
- [bug-holders-cut-off-with-a-drained-node.md](bug-holders-cut-off-with-a-drained-node.md): Holders that were cut off with a drained node lost their leases.
- [bug-holders-that-follow-a-node.md](bug-holders-that-follow-a-node.md): Holders lost their leases if they were cut off a moment after their node, or renewed seldom.
- [bug-http-ignored-a-meta-filter.md](bug-http-ignored-a-meta-filter.md): HTTP ignored a `meta` filter whose key had a bracket, and listed every instance.
- [bug-http-ignored-the-body-of-a-get.md](bug-http-ignored-the-body-of-a-get.md): HTTP ignored the body of a GET.
- [bug-hung-checkpoint-read.md](bug-hung-checkpoint-read.md): A read of a checkpoint could hang for good, and status listed no problem.
- [bug-hung-reads-kept-their-shards.md](bug-hung-reads-kept-their-shards.md): A disk whose reads hung kept its shards, and status listed no problem.
- [bug-idle-connection-lost-its-list.md](bug-idle-connection-lost-its-list.md): A resolver's connection that gRPC had put to sleep had no list if it woke in an outage.
- [bug-idle-node-seems-busy.md](bug-idle-node-seems-busy.md): An idle node took itself to be busy, so repair ran at an eighth of its rate.
- [bug-keyed-call-waited-out-a-freeze.md](bug-keyed-call-waited-out-a-freeze.md): A node that was frozen for three minutes stored keyed appends a second time.
- [bug-keyed-write-outlasted-its-key.md](bug-keyed-write-outlasted-its-key.md): A keyed write with a long timeout was stored a second time after an outage of three minutes.
- [bug-large-answer-asked-for-again.md](bug-large-answer-asked-for-again.md): A large answer on a slow link was abandoned while it was arriving, and asked for again for ever.
- [bug-large-checkpoint-looked-stuck.md](bug-large-checkpoint-looked-stuck.md): A large checkpoint made a slow disk count as stuck.
- [bug-large-http-request-got-a-reset.md](bug-large-http-request-got-a-reset.md): An HTTP request over 8 MiB could get a reset in place of its refusal.
- [bug-largest-instance-could-not-drain.md](bug-largest-instance-could-not-drain.md): An instance within four bytes of the limit could not be drained from Go.
- [bug-last-event-counted-as-handled.md](bug-last-event-counted-as-handled.md): A named watch skipped the event that its consumer died over, if no other followed, and all that waited in a socket.
- [bug-late-pages.md](bug-late-pages.md): Pages that were late on a slow link were thrown away and asked for again, for ever.
- [bug-late-repeat-outwaited-its-key.md](bug-late-repeat-outwaited-its-key.md): A repeat that was made within two minutes could wait until its key had expired, and be stored twice.
- [bug-later-crowds-kept-the-dead.md](bug-later-crowds-kept-the-dead.md): Each new crowd kept the dead of all earlier ones.
- [bug-lease-runs-down-in-a-long-thaw.md](bug-lease-runs-down-in-a-long-thaw.md): Leases ran down while nodes that kept pausing turned their renewals away.
- [bug-limit-leaves-too-little.md](bug-limit-leaves-too-little.md): `--max-bytes` could leave less than three quarters of the limit, when another node trimmed some of the same files.
- [bug-log-reader-stops-a-node.md](bug-log-reader-stops-a-node.md): A node died, or froze, with the program that read its log.
- [bug-long-http-call-got-no-answer.md](bug-long-http-call-got-no-answer.md): An HTTP call that took over three minutes was closed with no answer.
- [bug-longest-retention.md](bug-longest-retention.md): The longest `--retention` overflowed, and events were deleted after 31 s.
- [bug-map-with-one-voter.md](bug-map-with-one-voter.md): A rebuilder whose disk went back to the moment of the rebuild elected itself, and panicked.
- [bug-marks-slow-after-a-crowd-left.md](bug-marks-slow-after-a-crowd-left.md): After a client with many watches had left, the others' progress marks came only every 8 s.
- [bug-misspelt-query.md](bug-misspelt-query.md): HTTP ignored a misspelt cursor, and started now.
- [bug-move-hid-a-lost-replica.md](bug-move-hid-a-lost-replica.md): Status passed during a planned move of an epoch that had lost a replica.
- [bug-named-watch-joined-half-a-line.md](bug-named-watch-joined-half-a-line.md): A named watch joined an event to half a line that it had left in its file.
- [bug-named-watch-skipped-over-tcp.md](bug-named-watch-skipped-over-tcp.md): A named watch whose output was a TCP socket skipped events.
- [bug-new-bytes-under-an-old-version.md](bug-new-bytes-under-an-old-version.md): Nodes that could not read each other's envelopes had the same version.
- [bug-no-fuse-where-the-ttl-is-raised.md](bug-no-fuse-where-the-ttl-is-raised.md): An ordinary user's lock had no fuses where packets on loopback have a TTL of 255.
- [bug-no-fuses-for-an-ordinary-user.md](bug-no-fuses-for-an-ordinary-user.md): On a newer kernel an ordinary user's lock had no fuses, so its command could outlast it.
- [bug-no-room-taken-for-damage.md](bug-no-room-taken-for-damage.md): A start on a nearly full disk threw a sound Raft log away as damage, or never ended.
- [bug-old-copy-forgot-its-farewell.md](bug-old-copy-forgot-its-farewell.md): An old copy forgot what its farewell had shown, and a restart hid the loss.
- [bug-old-log-under-new-rules.md](bug-old-log-under-new-rules.md): A directory from before the fixes was taken, and its Raft log replayed by other rules.
- [bug-older-restore-ignores-unsure-marks.md](bug-older-restore-ignores-unsure-marks.md): An older `restore` took a backup's unsure events for ordinary history.
- [bug-one-line-for-all-new-watches.md](bug-one-line-for-all-new-watches.md): Without tokens, one client's flood of subscriptions held up everyone's new watches.
- [bug-orphaned-data.md](bug-orphaned-data.md): Data that was set aside after a lost identity took the room for its own repair.
- [bug-other-contents-passed-for-a-repeat.md](bug-other-contents-passed-for-a-repeat.md): Another request under the same key was acknowledged and not stored.
- [bug-overloaded-callers-collapse.md](bug-overloaded-callers-collapse.md): Overloaded gRPC callers collapsed: almost no append got through.
- [bug-overwrite-after-brief-pauses.md](bug-overwrite-after-brief-pauses.md): After brief pauses, an update that had timed out undid a later one.
- [bug-own-absence-taken-for-anothers.md](bug-own-absence-taken-for-anothers.md): A node that had been cut off took its own absence for another's, and live leases were lost.
- [bug-own-stall-taught-no-patience.md](bug-own-stall-taught-no-patience.md): In a busy cluster, a node that had stalled was the only one to learn no patience from it.
- [bug-page-cache-taken-for-the-disk.md](bug-page-cache-taken-for-the-disk.md): Records that only the page cache had counted as a copy, and the scrub never reached the device.
- [bug-partition-moved-to-the-holders.md](bug-partition-moved-to-the-holders.md): Holders lost their leases when a partition moved from another node to theirs.
- [bug-passing-read-error.md](bug-passing-read-error.md): One read that failed threw a sound Raft log away, and two the identity.
- [bug-patient-node-shows-a-revoked-token.md](bug-patient-node-shows-a-revoked-token.md): With a long `--suspicion`, a node that was cut off alone showed records to a revoked token.
- [bug-paused-caller-blames-the-node.md](bug-paused-caller-blames-the-node.md): A client that was itself paused reported "no answer from" a healthy node.
- [bug-paused-stand-in-trusted-old-answers.md](bug-paused-stand-in-trusted-old-answers.md): A stand-in that had been paused dropped its copy on old answers, and the checker forgave too much of such drops.
- [bug-producer-named-before-its-mark.md](bug-producer-named-before-its-mark.md): A producer that named itself and then waited for its first mark, as the rules say, had its call ended.
- [bug-prometheus-label-flapped.md](bug-prometheus-label-flapped.md): A Prometheus label changed at random when two keys of the metadata shared it.
- [bug-pulse-without-slack.md](bug-pulse-without-slack.md): An idle pipeline's pulse came a little less often than every 100 ms.
- [bug-python-example-reported-a-false-loss.md](bug-python-example-reported-a-false-loss.md): The Python example reported a loss after its stream had been quiet.
- [bug-race-for-serials.md](bug-race-for-serials.md): An admin of a prefix could keep the cluster's admin from making any token.
- [bug-rack-in-a-tenants-first-seconds.md](bug-rack-in-a-tenants-first-seconds.md): A rack that failed in a tenant's first seconds could pass for abandoned leases.
- [bug-raft-log-of-another-identity.md](bug-raft-log-of-another-identity.md): A Raft log from a disk's earlier identity made the node panic at every start.
- [bug-read-skipped-trimmed-events.md](bug-read-skipped-trimmed-events.md): `tideline read --after` skipped trimmed events, and exited 0.
- [bug-read-stated-its-first-pages-staleness.md](bug-read-stated-its-first-pages-staleness.md): `tideline read --max-staleness` could state a fresher replica's staleness than that of the one that ended the read.
- [bug-reads-hold-more-than-their-price.md](bug-reads-hold-more-than-their-price.md): Watches, look-ups and renewals could hold far more memory than they were charged.
- [bug-rebuild-forgot-the-last-close.md](bug-rebuild-forgot-the-last-close.md): A rebuild gave up an epoch that had begun within a second of a power cut, though every disk had it.
- [bug-rebuild-gives-up-intact-events.md](bug-rebuild-gives-up-intact-events.md): A rebuild gave up the events of epochs that its map lacked, even if two disks still had them.
- [bug-rebuild-reused-offsets.md](bug-rebuild-reused-offsets.md): A rebuild could give out offsets again, or lower ones.
- [bug-register-gave-up.md](bug-register-gave-up.md): `register` stopped a healthy service after one failed try at registering again.
- [bug-release-was-never-taken-back.md](bug-release-was-never-taken-back.md): A node that was no home could delete its copy long after a home had lost its own.
- [bug-removal-of-last-copies.md](bug-removal-of-last-copies.md): `node remove` dropped running nodes that held the last copies.
- [bug-removed-by-an-old-map.md](bug-removed-by-an-old-map.md): `node remove` said "is removed" on the word of a map from before the member had joined.
- [bug-removed-log-directory.md](bug-removed-log-directory.md): A node did not notice that `log/` was gone.
- [bug-removed-unbeknown.md](bug-removed-unbeknown.md): A voter could be removed unbeknown to another, and its address and one old disk then forked the map.
- [bug-renew-many-holds-up-a-stop.md](bug-renew-many-holds-up-a-stop.md): A node that was serving `RenewMany` took 30 s to exit after SIGTERM.
- [bug-renew-many-outlasted-its-timeout.md](bug-renew-many-outlasted-its-timeout.md): `RenewMany` took 30 s at a node that had yet to join, whatever its timeout.
- [bug-renewal-keeps-to-a-link-that-looks-well.md](bug-renewal-keeps-to-a-link-that-looks-well.md): The Go client lost leases while it kept to a link that looked well.
- [bug-renewals-dropped-once-at-each-gateway.md](bug-renewals-dropped-once-at-each-gateway.md): A holder lost its lease when one gateway after another dropped a single renewal.
- [bug-renewals-lost-in-breaking-channels.md](bug-renewals-lost-in-breaking-channels.md): A holder lost its lease while the channels that forwarded its renewals kept breaking.
- [bug-repaired-before-the-limit.md](bug-repaired-before-the-limit.md): A `--max-bytes` that was first given after a repair deleted newer events, and kept the oldest.
- [bug-repaired-loss-found-again.md](bug-repaired-loss-found-again.md): A loss that had been repaired was found again at the next start, and one more bad disk then stopped every shard.
- [bug-repaired-page-passes-for-new.md](bug-repaired-page-passes-for-new.md): Under `--max-bytes`, old records that repair had copied passed for new, and newer ones were deleted first.
- [bug-repeats-of-a-pending-write.md](bug-repeats-of-a-pending-write.md): Repeats of an uncommitted write took memory without bound, and then overflowed the stack.
- [bug-replaced-full-disk-exited.md](bug-replaced-full-disk-exited.md): A replaced disk that was put back full made its node exit.
- [bug-replicas-far-from-the-store.md](bug-replicas-far-from-the-store.md): When many links failed, two replicas that could talk stayed down, though some way to the epoch store was left.
- [bug-resent-append-unknown-on-a-full-disk.md](bug-resent-append-unknown-on-a-full-disk.md): A resent append was "unknown" at once while a disk was nearly full.
- [bug-resent-append-without-room.md](bug-resent-append-without-room.md): A resent append that found its token's budget full was settled as unknown at once.
- [bug-restart-beside-a-stalled-voter.md](bug-restart-beside-a-stalled-voter.md): A clean restart beside a voter that had just stalled or frozen stopped the epoch store.
- [bug-restart-renewed-an-absence.md](bug-restart-renewed-an-absence.md): Beside a node that had long gone, each restart held dead leases again.
- [bug-restart-waited-for-nobody.md](bug-restart-waited-for-nobody.md): A restarted node that waited for its own disk said that it waited for other nodes, and named none.
- [bug-restore-emptied-shards.md](bug-restore-emptied-shards.md): A restore under `--max-bytes` reported success with whole shards empty.
- [bug-restore-over-a-slow-link.md](bug-restore-over-a-slow-link.md): Over a link slower than about 27 Mbit/s, a restore always stopped part way.
- [bug-restore-saved-cursors-one-by-one.md](bug-restore-saved-cursors-one-by-one.md): A restore saved its cursors one by one, so its test ran out of time on a busy disk.
- [bug-restored-cursors.md](bug-restored-cursors.md): After a restore, a saved cursor could skip events, or keep dead instances, in silence.
- [bug-revocation-confirmed-right-after-a-split.md](bug-revocation-confirmed-right-after-a-split.md): `token revoke` succeeded right after a split, before a writer that had missed it noticed.
- [bug-revocation-confirmed-too-soon.md](bug-revocation-confirmed-too-soon.md): `token revoke` succeeded though two absent replicas could go on serving the token.
- [bug-revocation-ignored-close.md](bug-revocation-ignored-close.md): A revocation went on waiting after its client was closed.
- [bug-revocation-went-by-old-routes.md](bug-revocation-went-by-old-routes.md): `token revoke` succeeded without a shard's writer and its new follower.
- [bug-revoked-admin-commits.md](bug-revoked-admin-commits.md): A revoked admin could make a new token, or remove a node, through a node that had been frozen.
- [bug-revoked-crowd-was-held.md](bug-revoked-crowd-was-held.md): The leases of a revoked token were held as a crowd.
- [bug-revoked-token-at-a-node-that-thaws.md](bug-revoked-token-at-a-node-that-thaws.md): A node that thawed served a revoked token older data.
- [bug-revoked-token-at-a-stranded-writer.md](bug-revoked-token-at-a-stranded-writer.md): A revoked token could still write at a writer that was cut off or frozen while another replica of its shard was down.
- [bug-revoked-token-reads-later-events.md](bug-revoked-token-reads-later-events.md): A node that thawed showed a revoked token an event that was appended after its revocation.
- [bug-revoking-a-replaced-token.md](bug-revoking-a-replaced-token.md): `token revoke` said that a token was revoked while a newer one of its name worked.
- [bug-rewrite-left-its-temporary-file.md](bug-rewrite-left-its-temporary-file.md): A rewrite whose rename found no room left its temporary file until the next start.
- [bug-rewriting-fell-behind.md](bug-rewriting-fell-behind.md): A log could grow without end under `--max-bytes`, when rewriting its trimmed files fell behind the appends.
- [bug-routes-at-once-unguarded.md](bug-routes-at-once-unguarded.md): No test noticed when the heuristic `routes-at-once` was switched off.
- [bug-seal-without-an-answer.md](bug-seal-without-an-answer.md): In a one-way partition, a node sealed working shards that it could not close.
- [bug-sealed-as-a-partition-began.md](bug-sealed-as-a-partition-began.md): A writer sealed working shards just after a partition had taken the epoch store from it.
- [bug-search-steps-through-epochs.md](bug-search-steps-through-epochs.md): A search for a rare name read the disk once for each retained epoch of its shard.
- [bug-searches-of-a-long-history.md](bug-searches-of-a-long-history.md): With a day of history, conditional appends failed, and then kept others from reading.
- [bug-second-copies-were-history.md](bug-second-copies-were-history.md): `--max-bytes` deleted history for records that one disk held twice.
- [bug-second-failed-compaction.md](bug-second-failed-compaction.md): A second failed compaction set a sound Raft log aside before there was another.
- [bug-service-without-pods.md](bug-service-without-pods.md): On Kubernetes, two dead voters took every pod out of the Service.
- [bug-shard-read-passed-its-limit.md](bug-shard-read-passed-its-limit.md): A shard's read returned a whole batch beyond its limit.
- [bug-short-elements-uncharged.md](bug-short-elements-uncharged.md): Requests made of many short elements held ten or twenty times what they were charged.
- [bug-slow-dial-broke-a-new-channel.md](bug-slow-dial-broke-a-new-channel.md): A slow dial broke a new channel, and ended the forwarded requests that waited for it.
- [bug-slow-registration-hides-a-silence.md](bug-slow-registration-hides-a-silence.md): A registration that was slow to commit was listed late without a warning.
- [bug-slow-repeat-hides-a-silence.md](bug-slow-repeat-hides-a-silence.md): A repeat that was slow to commit kept a dead lease listed without a warning.
- [bug-slow-shard-beside-a-dead-one.md](bug-slow-shard-beside-a-dead-one.md): A dead shard's backlog ended the calls to a shard that was only slow.
- [bug-slow-start-behind-a-dead-shard.md](bug-slow-start-behind-a-dead-shard.md): A gRPC producer with 64 appends for a dead shard could append to no other.
- [bug-snapshot-overtook-a-change.md](bug-snapshot-overtook-a-change.md): A snapshot could overtake a change of members, and leave Raft with the wrong voters.
- [bug-spare-fails-at-promotion.md](bug-spare-fails-at-promotion.md): A spare that failed as it was given a dead voter's vote stopped the epoch store.
- [bug-staleness-left-out-the-wait.md](bug-staleness-left-out-the-wait.md): A look-up over gRPC or HTTP said that it was 1 ms stale, when it was 9 s stale.
- [bug-stand-in-beyond-its-limit.md](bug-stand-in-beyond-its-limit.md): A stand-in stayed far over its `--max-bytes` for as long as a home was on probation.
- [bug-stand-in-keeps-trimmed-files.md](bug-stand-in-keeps-trimmed-files.md): A stand-in's few records kept all of its trimmed files, so `--max-bytes` capped nothing.
- [bug-starved-supervisor.md](bug-starved-supervisor.md): A command with hundreds of busy workers on one CPU could outlast its `--if-absent` lock.
- [bug-stop-beside-a-full-disk.md](bug-stop-beside-a-full-disk.md): A node that was stopped beside a full disk skipped its handover, and lost the leases' timers.
- [bug-stop-without-room-exited-1.md](bug-stop-without-room-exited-1.md): A node whose disk had no room exited with status 1 on SIGTERM.
- [bug-stopped-node-ran-again.md](bug-stopped-node-ran-again.md): A node was still taken to be stopped after it had started again, and its holders lost their leases.
- [bug-stray-comma-published-every-service.md](bug-stray-comma-published-every-service.md): An empty element of `--dns-prefix` published every service.
- [bug-stuck-beside-a-lost-range.md](bug-stuck-beside-a-lost-range.md): Beside a lost range, a conditional append held up its client's others, and ReadLast had no way on.
- [bug-subscriptions-made-at-full-speed.md](bug-subscriptions-made-at-full-speed.md): A node made one token's subscriptions as fast as it could, and was found slow.
- [bug-supervisor-short-of-descriptors-or-ports.md](bug-supervisor-short-of-descriptors-or-ports.md): A lock's supervisor ran out of descriptors or ports and stopped a healthy command, and had too few tripwires.
- [bug-tenants-cursors-spoiled-a-restore.md](bug-tenants-cursors-spoiled-a-restore.md): One tenant's saved cursors made every restore with a token fail.
- [bug-test-block-not-private.md](bug-test-block-not-private.md): The file that times an idle disk was not private.
- [bug-test-of-limits-assumed-one-writer.md](bug-test-of-limits-assumed-one-writer.md): A test of one node's limits failed when its shard moved.
- [bug-test-took-retry-for-a-refusal.md](bug-test-took-retry-for-a-refusal.md): A test of budgets took "try again" for a refusal.
- [bug-thaw-held-unrelated-leases.md](bug-thaw-held-unrelated-leases.md): A node that thawed made writers hold leases that had nothing to do with it.
- [bug-the-dead-listed-without-a-warning.md](bug-the-dead-listed-without-a-warning.md): Dead instances were listed long after their TTL, without `expiry_held`.
- [bug-timeout-beyond-its-limit.md](bug-timeout-beyond-its-limit.md): After links had blinked, a silent node was waited for up to 3 s, where the documents say 480 ms.
- [bug-token-made-though-refused.md](bug-token-made-though-refused.md): `token create` said "invalid", and made the token.
- [bug-tokens-before-a-rebuild.md](bug-tokens-before-a-rebuild.md): Tokens could not be listed before a rebuild, when the documents say to check them.
- [bug-two-lost-raft-logs.md](bug-two-lost-raft-logs.md): Two voters that knew their Raft logs to be lost went on from an old map, in silence.
- [bug-two-new-tests-under-the-race-detector.md](bug-two-new-tests-under-the-race-detector.md): Two new tests depended on a fast machine.
- [bug-unit-kills-nodes.md](bug-unit-kills-nodes.md): Under the systemd unit, ordinary reads killed a node, and a node that had panicked stayed down.
- [bug-unprivileged-supervisor-outweighed.md](bug-unprivileged-supervisor-outweighed.md): A busy command outweighed an unprivileged supervisor, and so outlasted its lock or was ended for nothing.
- [bug-unread-errors.md](bug-unread-errors.md): A caller with no token could fill a node's memory with gRPC errors that it never read.
- [bug-unread-records-were-deleted.md](bug-unread-records-were-deleted.md): Retained records that could not be read for a moment might be deleted before their repair.
- [bug-unreadable-files.md](bug-unreadable-files.md): A file that couldn't be opened or read was not repaired, or kept its node from starting.
- [bug-unreadable-was-taken-for-lost.md](bug-unreadable-was-taken-for-lost.md): Records that could not be read for a while were reported as lost, and `accept-loss` would give them up.
- [bug-unsure-records-read-as-history.md](bug-unsure-records-read-as-history.md): After a rebuild, reads, look-ups and backups passed off a deposed writer's records as history.
- [bug-unsure-tail-after-a-rebuild.md](bug-unsure-tail-after-a-rebuild.md): After a rebuild, a deposed writer's write was acknowledged, and two holders had the same fencing token.
- [bug-unsynced-data-directory.md](bug-unsynced-data-directory.md): A power cut could take a whole data directory, if the start that made it had failed.
- [bug-unusable-checkpoint-outlasts-accept-loss.md](bug-unusable-checkpoint-outlasts-accept-loss.md): A shard whose last checkpoint couldn't be decoded stayed down after `accept-loss`.
- [bug-updated-leases-counted-as-one-client.md](bug-updated-leases-counted-as-one-client.md): Leases that one tool had updated counted as one client, so a rack outage evicted them all.
- [bug-vacant-homes.md](bug-vacant-homes.md): A new disk that died while joining left shards a copy short, with a clean status.
- [bug-void-checkpoint-counted-as-saved.md](bug-void-checkpoint-counted-as-saved.md): A checkpoint from before an accepted loss counted as a saved copy, and on an idle shard could stay for good.
- [bug-voter-in-a-crash-loop.md](bug-voter-in-a-crash-loop.md): A voter in a fast crash loop put off every election, and kept its vote.
- [bug-voters-never-at-rest.md](bug-voters-never-at-rest.md): A slow spare was promoted and demoted for ever, so a dead voter stayed.
- [bug-vouch-claimed-too-much.md](bug-vouch-claimed-too-much.md): `vouch` said that the cluster goes on, and advised a removal, while shards stayed down.
- [bug-vouched-past-a-keeper.md](bug-vouched-past-a-keeper.md): A boot was vouched for past a keeper that it could hear, and a later one inherited a stale farewell.
- [bug-waiting-pipelines-took-the-room.md](bug-waiting-pipelines-took-the-room.md): Pipelines that waited for a stalled shard could take their token's room, and fail its renewals.
- [bug-waking-stall-taught-no-patience.md](bug-waking-stall-taught-no-patience.md): A stall that ended with a long turn taught a busy cluster no patience.
- [bug-watch-silenced-while-its-shards-answer.md](bug-watch-silenced-while-its-shards-answer.md): A watch over gRPC or HTTP could lose its pulse while its node heard from its shards.
- [bug-watch-with-an-empty-name.md](bug-watch-with-an-empty-name.md): `watch --name ""` saved no cursor, and said nothing.
- [bug-wiped-founders.md](bug-wiped-founders.md): A wiped zone founded a second, empty cluster, with a clean status.
- [bug-write-just-after-a-rebuild.md](bug-write-just-after-a-rebuild.md): A write that began just after a rebuild ended as unknown.
- [bug-writers-traded-over-a-broken-link.md](bug-writers-traded-over-a-broken-link.md): When some links failed, two nodes took a working shard from each other without end.
- [bug-writes-that-were-given-up.md](bug-writes-that-were-given-up.md): A writer went on naming records that an operator had given up.
- [bug-wrong-node-at-a-name.md](bug-wrong-node-at-a-name.md): A node that answered at another's name was taken as proof that the other's disk was lost.
