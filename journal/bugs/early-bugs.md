# Bugs, and what found each

They are sorted by subject, since each subject's bugs show why its design is as it is.

## Lease timers, handovers and the hold

**Deploys kept dead leases alive.** Found by the simulator's L1 check, in about one seed in twenty of its first run (seed 9 among
them). Timers were passed on in a handover, but each new writer also gave the whole shard 3 s of grace, so a rolling restart with a
step every 3 s expired nothing. Now the grace is part of the guess that a passed timer replaces, and a clock that stops only for
the moment of a handover grants none. A rarer seed (13004) then led to a smaller leak: each handover lost the time since the
last sweep, up to 100 ms.

**Each handover started the hold on expiry afresh.** Found by the simulator, L1, one seed in 10,000. Rule 16 holds a lease for 3 TTLs
past its deadline, but a timer was handed over as "nothing left", however overdue it was. Passing negative times was my first
fix, and the seed still failed: the fix above had folded the grace into each deadline, and the hold then counted from there.
The grace now travels apart from the timers. `TestHandoversDoNotLengthenTheHold`.

**Handovers kept the dead alive after all.** Found by `TestRollingRestartsDoNotKeepTheDeadAlive`, on 48 of 100 seeds: after 20 s
of back-to-back restarts, a lease with a TTL of 20 s was still there a second late. The first guess was that the lease clock
loses a sweep whenever it meets a sealed shard. Counting that time changed nothing, and was taken out again. The cause was that
each new writer padded what was left of a timer by 0.1% for clock drift. One padding of the TTL covers any series of clocks. Now 0 of 100 fail.

**Leases expired just after all clients had been cut off for 3 s.** Found by `make chaos`, seed 127: 5 leases with a TTL of 4 s.
Four nodes held expiry (rule 16) and two didn't. One had just been handed a shard by a node that was holding, so the hold now
travels with the timers. For the other the guess was that its leases with a TTL of 10 s, which didn't look silent yet, outvoted
the rest; a story confirmed that this can happen, and a node now also holds when no renewal reaches it at all. The seed still
lost one lease after that, on a node that writes few shards and didn't hold. L2 exempts a holder that can reach no node of a
healthy cluster, and the checker knew that only for `cut_machines`. It now applies the same rule, with the same second to
come back in, to `isolate` of all nodes from the clients. P5 is checked on those leases as before.

**Leases of 1 s expired when their writer was cut off from clients alone.** Found by the independent check on separate machines: 12
holders kept renewing, but a client takes about a second to go round by another node. A TTL under 2.5 s is now kept up to 700 ms longer,
which stays inside the second that a silent lease may outlive its TTL.

**Not a bug: silent leases that outlived their TTL by half a minute.** The audit prints its latest expiry without judging it, and that reached 32 s.
That run's record was not kept, so three that were kept were replayed, with 2,496 expiries. In the worst, 29.8 s late, a lease of 10 s was due at 72.7 s.
Its shard had a new writer at 73.0 s, which gave it a full TTL; all nodes were down from 79.7 to 92.7 s; the next writer gave it another, and it went at 102.5 s.
Allowing the time that a shard was down, a TTL for each change of writer and the grace, 10 expiries were still over 1.2 s late, and none over 2.1 s. Nine of those came
within 3 s of a stall of their shard, which is the grace again, and the tenth at the same moment as one of the nine. No node held expiry. The record doesn't tell a
handover from a crash, so this would not show timers lost in a handover; the simulator's planned stories check that.

**A lease expired on a timer that was out of date.** Found by the simulator, L2, seed 930001070333 at 628e488. A holder came back just after its expiry was
proposed, and was told to retry. The epoch ended without that record, and the next writer got a timer that was overdue, so it expired the lease as soon as it
served. A renewal now resets the timer even when the answer is "retry". `TestAHolderThatWasHeardWhileItsExpiryWasOnItsWayGetsAFullTerm`.

**Two nodes that were unplugged together evicted the living.** Found by the audit on separate machines, L2, at b78d4f0. Two nodes of five were cut from the other three and from the clients for 12 s. A writer with its follower beside it
kept its quorum, heard no renewal, and expired ten leases, of every TTL. The hold didn't help: it wants ten holders, and ends after 3 TTLs. So rule 15, as designed, was too narrow: a quorum shows that the writer *could* acknowledge, not that
holders can reach it. Lease time now also stops while half of the nodes are out of reach. The price is that the dead stay listed meanwhile, and `status` says so. The simulator had missed it because it
exempts from L2 any client that was ever cut from a node. It now unplugs such a pair too, and catches the old rule (mutant 15a). `TestAWriterThatIsCutOffWithAFollowerEvictsNobody` fails without the fix.

**That fix came too late in two cases.** Found by a review of it, which staged both in the simulator, and then seen by the audit on separate machines (two leases of 1 s, at 718faf1). It waited until nodes were *suspected*. A far node is suspected only
after 5 s, and one that has flapped after up to 2.25 s. Of 12 random cuts of 7 nodes from 16, seven lost leases. For this purpose a node is now out of reach as soon as its heartbeat is 200 ms overdue, since being wrong only delays an expiry.
`TestAWriterThatIsCutOffWithItsPartnersEvictsNobody` and `TestARackThatFlapsBeforeItIsCutOffEvictsNobody` fail without that.

**A renewal came back from a closed connection.** Found by the same run, L1: a silent lease went 7.2 s late. We infer from the timing, which fits TCP's sixth retransmission to 10 ms, that the client had given up a connection with a renewal in it,
and the kernel delivered that after the heal. Clients and relays now reset such a connection when they close it.

## Elections and voters

**With slow disks, the epoch store never elected a leader.** Found by `make chaos`, seed 119, on a starved machine: two of three
voters were up for 6 s, and then for 7 s, with no leader, and a quarter of the appends timed out. The logs didn't say why, so
the two suspects were each turned into a case of `TestSlowDisksStillFailOver`, and both hung. With syncs of 400 ms, voters stood
again every 150 to 300 ms, sooner than a vote can be synced, and cut every election short. With syncs of 1.1 s, every node
called its own disk stuck, and none would lead or write. Now the time given to a vote doubles, and stretches while the node's
own sync is under way; and a stuck disk is avoided only while the others could do without it.

**After a blackout, the cluster waited for a voter that had been removed long before.** Found by the simulator's progress check, seed
147. A node started from its last Raft *snapshot*, and applied the committed entries after it only once the restart check had
passed; but that check asks the voters of the map. It also made the check ask the wrong witnesses. The entries are now applied on
opening, and the commit of a change of members is synced. `TestAfterABlackoutNobodyWaitsForARemovedVoter`.

**Two of three voters were up, and no leader could be elected.** Found by the simulator, seed 207971, as a lease that never expired. The
leader demoted itself and one voter lost its disk. Another knew of the demotion only from a peer's map, so its Raft still wanted three
votes of four. The former leader had the longest log: it refused its vote, and would not stand. With no leader, a node now gives
Raft a newer map as a snapshot. `TestVotersElectWithoutOneWhoseDemotionRaftNeverToldThemOf`.

**Two voters stayed in one zone.** Found by `TestAWholeZoneIsLost`. While a zone was down its vote went to another, and never came
back, so losing that other zone would have taken the quorum. The leader now moves a vote to a zone that has none.

**Removing a node could wedge the epoch store.** Found by reading, and shown by `TestAChangeThatWouldLeaveTooFewIsRefused`. With one
voter down, removing a live one left two voters and no quorum to undo it with. That is now refused.

**After a spell of lost messages, the only voter that could win slept for nine seconds.** Found by the simulator, seed 1002135, as a lease
that outlived L1's bound. The time given to an election doubles, for the sake of slow disks, and it had doubled up through elections that
a bad network had spoiled. The long waits now apply only while some voter says that its disk is stuck.

**A calm cluster took five seconds to elect a leader.** Found by the simulator, seed 910005035112 at 9e84924, the only failure in 320,000, as a lease that
outlived L1's bound. A voter leaves each new term alone for a time that doubles, so as not to cut a slow vote short. But a restart begins a term too, and the only
voter that could win sat out two terms, in the second of which nobody had stood. My first fix was to wait only in a term in which it had voted. Seeds 920004014228 and
920007013090, at 4091293, showed that to be too narrow: in one the vote requests were lost, and in the other the voter sat for 4.6 s after its own vote. All of these waits
were guesses that a disk might be slow. A voter now says in its heartbeat that its vote is waiting for a sync, and only then does a wait exceed 0.8 s. With every
disk operation slowed by up to 0.8 s, 60 simulated elections after a crash took at most 2.2 s, where they had taken 2.7 s; by up to 2.2 s, 5.4 s against 7.8 s.
`TestAVoterDoesNotWaitOutATermInWhichNobodyStands`.

**A node kept asking for the map where it couldn't be heard.** Found by the simulator, seed 950005038579 at 48b0dc0, one in 670,000. A node that Raft doesn't reach asks
the first peer whose heartbeat shows a newer map. Its link to the leader was cut one way, the leader's heartbeat came first every time, and it went on for 11 s as the writer
of a closed epoch. It now passes over a peer that says that it doesn't hear it. `TestANodeDoesNotAskForTheMapWhereItIsNotHeard`.

## Boots and heartbeats

**Late heartbeats put dead boots into new epochs.** Found by the simulator once it required progress under a fault that lasts (2 seeds in
10,000). The detector remembered one former boot of each node. After several quick restarts, late heartbeats made it flip between
them, and the writer changed the epoch at each flip: seven times in a second, in seed 203905. When that writer then died, its
epoch named a dead boot, and rule 8 made the shard wait for good. A heartbeat now echoes the receiver's last, and a boot displaces one
that is still heard only by echoing a later one. `TestHeartbeatsOfDeadBootsChangeNoEpoch`.

**A writer that heard no one took a dead boot for a new one.** Found by the simulator, seed 787499887512 at 39a0db1, one in 100,000. An epoch
opened with an earlier boot of a follower, its writer was lost, and the shard waited as rule 8 demands. The first guess was a close that had been
delayed. The trace showed a fresh close and a delayed *heartbeat*: a boot had to prove that it lived later only while the known one was still
heard, and this writer had just been cut off one way. It must now always prove it, unless the known boot never proved anything either.
`TestADeadBootIsNotTakenForASuspectedFollower`.

## Members, readiness and status

**A restarted node said it was ready while its shards were one failure from an outage.** Found by the first run of
`TestWriterKilledFrozenAndCutOffThenAllKilled`. A node was killed and was back in 0.2 s. Where it had been a follower, the
epoch still named its old boot, because the writer waited 500 ms before replacing any follower. The node reported ready, the
test froze the next writer, and two shards waited for that writer for good: rule 8 can't take a restarted replica's word. That
wait is correct, but a rolling restart gated on readiness would have walked into it. Now a writer replaces a restarted follower
as soon as it hears it, and a node is not ready while an open epoch names an earlier boot of it. The test is unchanged.

**A drain and then a removal left two copies, with a healthy third node standing by.** Found by the simulator's wait for three copies,
in 10 of 4,000 seeds. A draining node can be neither a home nor a voter. A removal now cancels drains that would leave fewer
than three. `TestADrainIsCancelledWhenTheNodeIsNeededAfterAll`.

**Three things that status or a node failed to say.** Found by the stories. A new writer that needed an absent node's history was
down with no problem listed. A node with another cluster's directory ran alone for ever if it had `--trust-disk`, or had founded
that cluster itself after a wipe. And `accept-loss` listed an epoch of unknown end as lost "from offset 0".

**`status --check` passed while a replaced disk was still being filled.** Found by the independent check. A script that rolls disks
on it would have wiped a second one too early. A repair backlog is now listed as a problem.

**A restarted voter said it was ready before it could vote.** Found by the simulator, in 1 of 30,000 seeds. The node had passed the
restart check but still lacked two entries that only the leader had. It reported ready, the leader was stopped, and no one could be
elected, as rule 8 demands; `status` only said that there was no leader. Now such a node is not ready, and names whom it waits for.

**A wiped node never found its cluster.** Found by the simulator, seed 787499938726 at 39a0db1. The other nodes in its `--join` had been removed
since. The members were sending heartbeats to its address all along, so it now asks them too. Any cluster that once had a member there might call,
so it joins only one whose map knows another address in its `--join`. That was not enough: in seed 920006021208 at 4091293 the node restarted after its
old disk was struck off and before the new one had joined, so no heartbeats came any more. The leader now keeps calling at such an address.
`TestAWipedNodeIsFoundThoughItsJoinListsOnlyRemovedNodes`.

## Retention, catching up and lost records

**A watcher was not told that the registry had lost instances.** Found by `TestEveryCheckpointIsLost`. After the loss was accepted
the table was rebuilt from the retained log, and a watcher whose cursor lay past the lost range resumed as if nothing had happened,
keeping instances that no record would ever remove. A checkpoint now says where the state last skipped a loss, and a registry watch from at or before there resyncs.

**`--max-bytes` waited for checkpoints that weren't due.** Found by reading, and shown by `TestTheLimitOnRetainedBytesShortensRetention`:
7,268 bytes were kept 5 s after passing a limit of 2,000. The horizon can't pass the checkpoints, which came every 30 s or 4 MiB.
One that holds the horizon back is now due at once.

**A replica could wait for a record that it didn't need.** Found by reading, and shown by `TestALostRecordDoesNotKeepAReplicaFromItsPeersState`.
Less than a page behind, it only ever replayed, even when a record was unreachable and a peer had the state. It now asks for a checkpoint when replay stalls.

**Records lost from every disk of an open epoch were not reported.** Found by deleting `log/` on all three nodes by hand: the stream
read as empty and its offsets were given out again. That is beyond the promise, but must not be papered over. Recovery now never closes
an epoch below what the map's retention marks show was committed, so the gap is reported as a loss. Records newer than the last mark
can still vanish unreported if all three disks lose them at once.

**Records past a closed end pinned a log file for as long as their shard stayed idle.** Found by reading. Files go when all their records
are below the shards' floors, and a floor never passes the end of the log. A floor now names an epoch too, and all of an earlier epoch may
go. A shard that has never had a record committed still keeps such a file, until it has had one and retention has passed that.

**A rebuild could bring a revoked token back, and a second rebuild could reuse the first one's positions.** Found by a review. Both follow from
a stale map: see [rebuilding-the-epoch-store.md](../rebuilding-the-epoch-store.md#two-more-things-that-a-stale-map-forgets).

**`accept-loss` could say yes and do nothing.** Found by `make test`, once: `TestLosingEveryCopyIsReportedUntilAccepted` waited in vain, just after all three nodes had restarted. Looped on four busy cores, it failed
6 times in 777. In the simulator, with slow disks, the same story failed for 4 seeds in 600, and in each the epoch store's term rose after the command. A node proposed the loss once and said yes, and an election can drop a proposal.
The first fix, 64275c8, had the node propose again each sweep. Staging showed three things still wrong:

- A node that restarted after its yes forgot. `TestALossIsAcceptedOnlyOnceTheMapHasIt`.
- The request named no loss, so a node gave up whatever it saw by then, whether the command had listed it or not. `TestALossThatWasNotNamedIsNotGivenUp`.
- A loss stayed listed for 5 s after a disk with the record was put back, and could be given up in that time. `TestARecordThatIsFoundAgainIsNotGivenUp`.

Now the request names its losses. A node proposes those that it still sees, and says "try again" until its map has them all, so the client does the repeating. A node forgets the losses that it saw when any member starts again.
A rebuild of the epoch store is answered once the new map is on a disk: nodes used to say yes at once, even those that would not do it. The test then passed 800 times in 800, and the story for all 600 seeds.
A proposal that is already on its way when a disk comes back still takes effect.

## Reads, writes and their answers

**A page of a scan could state a horizon above its own entries.** Found by the simulator, P4, in 3 of 590 seeds. The horizon moved
while the page was being read, and the answer took it from after the read. A forward page now states the one that it began at.

**A read could state more staleness than it was allowed.** Found by the independent check: 4 of 59,000 reads that allowed 200 ms stated
up to 202 ms. The node tested the bound when the read began and added the time spent reading. My first fix left that time out at the node,
and the simulator refused it at once: it holds a node's figure to the moment of answering. The client's figure counts from when the
request was sent, so the client now caps it at the bound that the node had met. The same check then
found it in look-ups, just after a pause, which now share that cap.

**A denial could make a watch look fresher than it was.** Found by reading. A client dates a progress mark from its latest answered
request, since answers leave a node in order. BUSY and DENIED don't: they are sent from beside the node's thread, and can overtake a mark
that the thread is still holding. The client allowed for BUSY only. The simulator can't reach this, having no second thread.

**A write ended as "outcome unknown" though no attempt had been numbered.** Found by the simulator, in 3 of the first 30,000 seeds
after its progress check was made stricter. New routes overtook the old writer's "not my shard", so the client stopped listening for
that answer and had to assume the worst. The new writer had forgotten that far back, and the write failed for nothing. The client now
keeps listening for such an attempt, and a write whose fate depends on the answer waits up to a second for it.

**Clients stayed slow long after an overload.** Found by the simulator, in 3 of 80,000 seeds, all with a tiny limit on pending writes.
The node committed each small burst in a millisecond, but the clients waited some 80 ms between bursts, and a backlog took over 10 s to
clear. Their pause shrank by one step for each acknowledgement, about as fast as refusals grew it. It now shrinks by a quarter as well.

**The first write after an accepted loss ended as "outcome unknown".** Found by the simulator, seed 930003030807 at 628e488. The shard had forgotten all writes from
before the loss, and the client dated its attempt from before then, because it had heard no offset since. That refusal is harmless unless it is lost, and the client
hung up on it, swapping a tunnel for a direct link. A route now says where its epoch starts. `TestTheFirstWriteAfterALossSurvivesABrokenConnection`.

**Appending to an event's data could overwrite the next event.** Found by reading. The client decodes in place, and the slice's capacity ran on to the end of the frame.

## Links, tunnels and relays

**A client lost a 1 s lease because a node that it didn't need was paused.** Found by the simulator, L2, seed 1018. Its writer came back
just as the client, after six refusals, tried a tunnel. The tunnel worked and was kept for 5 s, the relay was paused, and noticing
that takes a second. A client now tries the direct way as soon as a tunnel opens.

**A client tunnelled through a frozen node, and lost a lease.** Found by `make chaos`, seed 203: one node was cut off from the
clients while another was paused. A lease with a TTL of 4 s expired, and the longest append wait was 3.54 s, which is what the
client's timeouts add up to if its first tunnel fails. The relay was drawn from the links that looked healthy, and an idle link
looks so for 3 s after its node freezes. The client now pings the possible relays when a link first goes quiet, and takes the one
that answered most lately.

**A link could forget why it had closed.** Found by reading the poller. `Close` first marks a connection as abandoned and then closes it, and a writer that came in between
closed it itself, for "too much is unsent". A reset from a killed peer would then not count as a hang-up until the next dial was refused. The first reason now stands.
`TestAWriterDoesNotReplaceTheReasonForClosing` fails without that.

**TLS could write past the bound on what is unsent.** Found by reading. TLS answers a key update from inside `Read`, so a client with a token that sent them and never read
could grow the socket's buffer without limit. `TestAStreamsOwnAnswersAreBounded` stages it with a stream that answers as it reads, not with real key updates.

**A link that was stuck in one direction was trusted.** Found by `make chaos`, L2, seeds 115725648 and 689662987 at d2247af. After a cut, a node's events arrived while the client's
renewals waited out TCP's back-off. The first fix missed one state of the kernel's. See [links-after-a-partition.md](../links-after-a-partition.md#the-clients-links).
`TestALinkThatLosesRequestsIsReplacedThoughItsNodeIsHeard`.

**Links between nodes missed the same state of TCP as the client's first fix.** Found by reading: the two had a function each to ask the kernel, and only the client's had been mended. They now share one. We never saw a link stall for it.

**A client waited on a dead relay while its writer was back.** Found by the simulator, L2, seed 570764322345 at f71e767, one in 201,000. The writer was killed, and after enough refusals the client
tried a tunnel, through a node that had just crashed. The writer restarted and took the next epoch too. The client heard that route, but dialled afresh only for a different writer, so it gave the
tunnel its 3 s. It now does so for any writer that it has no link to. The fix changes how that seed plays, so its passing shows little: `TestAWriterThatRestartsIsDialledAfresh` stages the case, and fails without it.

**A client whose relay died tried the direct way first.** Found by the audit on separate machines, L2, at 8a96e93. Clients were cut off from a node and had tunnels to it when a relay, we
infer, lost power. The next trial was direct, which was known not to work and took seconds to fail, and two leases with a TTL of 1 s expired. A tunnel that falls silent or breaks is now replaced
by another first. `TestATunnelWhoseRelayDiesIsSoonReplacedByAnother` fails without that.

**A tunnel was redialled through its dead relay.** Found by staging 2b05fb1's case with TCP in back-off, as it would really be. The check for lost requests came before the relays were pinged, so it could choose the dead one
again, and that trial held up the next. In the session's scripted world, 605 of 1,280 tries took 3.6 to 4.7 s to leave the relay. Such a trial is now ended once the relays have been sounded, and all take 650 ms or less.
`TestATunnelWhoseRelayDiesIsSoonReplacedByAnother`.

**A node that had been slow bought its dead relay 2 s.** Found with the last. A client is patient with a node that has just proved merely slow, and that patience covered any way to it, so leaving the relay took 2.1 to 2.5 s.
A slow node's kernel still acknowledges, so the patience now ends when TCP is resending. `TestASlowNodeEarnsNoPatienceForADeadRelay` fails without that. A relay that is frozen, not dead, still gets the 2 s.

## The tests' own

**The injector counted a node as frozen before it was.** Found by `make chaos`, seed 104, as a breach of P4d: an append that was
sent 23 ms after a node was paused was acknowledged, by its successor, at a position in the paused node's epoch. The machine's
load average was about 200, and SIGSTOP stops a process only once one of its threads is scheduled to take it. Under the same
load, a node made further write calls after 39 of 200 signals, and up to 61 ms passed before all its threads were seen stopped.
So this was the test's mistake, not the node's. `Pause` now returns only when every thread is stopped. The check is unchanged.

**Two test clusters chose one port.** Found by `make test`, once: a node could not bind the port that had just been found free, and its peer linked to whoever had it. A local cluster now holds a claim on each of its ports.
