# The simulator

**The problem.** The core of the protocol had been model-checked, but not restarts, Raft, readers, trimming or leases, and the code
had never run. The races that matter last a millisecond, so real processes meet them too seldom, and can't meet one twice.

## Checking against the truth, not against a history

The usual way is to record what clients see and search it for contradictions. The bench does that. Here it would waste most runs: a
record acknowledged with one copy shows only if that disk is then lost as well. So the checkers see every sync, every map and every
answer as it leaves a node, and keep a ledger of each shard's true log. A broken rule then fails at the step where it is broken.
All four mutants of rule 1 fall within the first 8 seeds and the first simulated second.

Twice a check on outcomes was too blunt, and a mutant showed it:

| mutant | checking the outcome | checking the cause |
| --- | --- | --- |
| 12a, a renewal needs no second replica | an early expiry: survived 2,000 seeds | a deposed writer acknowledged: seed 455 |
| 17c, no allowance for drift | a record that the answer lacks: survived 6,000 seeds | a claim about a time after the last word from a peer: seed 32 |

(Between the two runs of 12a I also added the fault that cuts off a node together with a client, so the credit is shared.)

## Choosing faults

- **Each seed turns on a random part of the faults and operations,** and makes the limits tiny about half the time.
- **Ambushes** wait for a seal, a copy, a proposal or the like, and strike its sender or receiver within 2 ms.
- **One disk at a time.** The next is harmed only when the disks themselves, not the nodes' word, show three copies again.
- **A fault that never ends.** At first every run healed everything and then asked for progress. That can't see a cluster that waits for a node
  that it shouldn't need. Adding one lasting fault after the repair found the bug with dead boots, which 20,000 seeds had missed.
- **Two disks at once,** in a few runs. The checkers stop there, and only recovery by `accept-loss` is required.

## What it found

Nine bugs, in [bugs.md](bugs/early-bugs.md). None lost or repeated a record: they were waits without end, leases that lived too long or too briefly, and one
wrong horizon. That was suspicious enough to write the mutants early. There are 32, for rules 1 to 9, 12 to 15, 17 and 18, and all
are caught, the slowest by seed 1,295 in the last hunt. Rule 2's restart is broken together with rule 7, which backs it up. Rule 7's own mutant, and that
of a voter who skips the restart check, have failed first as a stuck read and as a panic in Raft, not as a wrong answer.

## Where the simulator was wrong

Each of these failed a run, and the fault was the test's.

- The last append of a run had to succeed at its first call. But "full" a heartbeat after a disk has room, and "unknown" from a table of two writes, are right answers.
  Now a shard must acknowledge some append within the same 10 s.
- A voter was gone for good and another restarted before it could be removed. Waiting is rule 8's stated price, so the scenario's operator now does what the node asks.
- The operator insisted on a drain that the cluster rightly refused, and once started empty disks with a list of founders that were all gone.
- L1 knew of a hold on expiry only if some answer happened to mention it. It now asks the nodes, and allows the hold's bound and no more.
- Two nodes stopped together, for 7 ms, so the second had no heir. L1 already exempted that, but looked only every 250 ms. It now looks at each exit too.
- A node that was still handing over counted as present, so the fault that never ends struck a second voter, and rule 8 rightly waited.
- A backup of a damaged disk was restored, and nothing ever scrubbed it. That one passed for a caught mutant, so the hunt now replays each seed without the mutant too.
- L1 failed seed 69256049313: a lease of 1 s was live after 2.08 s in a calm cluster. Two small disks had filled by themselves, 13 ms apart. A follower took the shard from the second before that writer had served its new epoch, so no timers were passed on, and the lease got the 3 s of any failover. Its expiry was appended 3.07 s after the takeover.
  The checker knew only of disks that a script had filled. Counting any full disk as a fault would have switched L1 off for the rest of such a run. Instead it allows that one fresh term, to that shard's earlier leases, and only if the former writer's simulated disk was full.

## Comparing Raft's entries

The simulator compared the versions of the map that nodes published, and a batch of entries skips versions. So in the story of [a fourth voter](fencing-the-restart-check.md), without the fence, it missed the fork of the log and saw only two records at one position, 100 ms later.
It now compares the term and contents of every entry that a node applies. It names the forked entry in all 16 of the 20 timings that go wrong. The contents matter too: mutant 8g gives two leaders in one term.

## Keeping the mutants caught

Mutant 8f survived 10,000 seeds, and nothing ran the hunt. An independent review counted why: the scenario ran in 1,478 of 6,768 seeds, and the rule decided anything in 3. A keeper that is only deaf seldom misses a commit, and it caught up before any election.
We cut it off both ways, and for longer. That is not enough to rely on, because any change of timing deals the seeds afresh. These are the first seeds to catch each mutant, with a draft of the fence and then with the final one:

| mutant | draft | final |
| --- | --- | --- |
| 8f | 239 | none of 1,000, and 560 a few unrelated commits later |
| 15a | 1,847 | 72 |
| 15b | 158 | 1,227 |
| 15c | 1,812 | none of 1,000 |

Keeping a known seed for each would break at the same changes, and more seeds cost minutes for each mutant. So a mutant that seeds seldom catch now names a story, which decides. All but one of those caught their mutant under at least 18 of 20 timings, and 8g's under 10, so the hunt tries 30.
The whole hunt took 36 minutes of CPU, and CI runs it.

Breaking the fence's rules showed that its first three stories guarded only the second round. Nothing failed when unfenced answers counted, when a late answer replaced a fenced one, or when a stale pre-vote counted. Each has a story now.
And the story for the rule on pre-votes passed without that rule in 6 timings of 8, because a newer map reached the last voter and made it refuse the candidate.

## Speed

A seed took 52 ms of one core at first, and takes more since a twentieth of the runs last 30 s longer. I aimed for 20 to 50.
The last 10,000 took 3 min 14 s on 8 cores of a crowded machine. The
profile is flat: a quarter of it is `Flush`, every 10 ms on each node, and a fifth the collector, so I only made the collector lazier.

## What it doesn't cover

The real storage, transport and server; a pause in the middle of a handler; more than 16 shards or about a dozen nodes, and more than 4 and 6 only in one seed of 32; large records. Two machines
with copies of one disk, running at once, are outside the fault model.

## Three and a half million more seeds

On 64 cores, which play about 1,100 seeds a second. Each run had new seeds, and these are all the runs that were made. The protocol was also changing for other reasons
between them. Counts are rounded down, since most runs were stopped for the next. Each failure was mended in the node or the client, and is in [bugs.md](bugs/early-bugs.md).
None was a wrong answer, and no checker was changed.

| commit | seeds | failed | why |
| --- | --- | --- | --- |
| 9e84924 | 320,000 | 1 | a slow election |
| 4091293 | 640,000 | 4 | three slow elections, and a wiped node that was not found |
| 628e488 | 1,000,000 | 2 | a lease lost on an old timer, and a needless "outcome unknown" |
| a9b67dc, without 2729451 | 480,000 | 0 | |
| 48b0dc0 | 670,000 | 1 | a node that asked for the map where it wasn't heard |
| 024eb4f | 70,000 | 0 | |
| e73b136 | 340,000 | 0 | |

The bug in the fifth row was there during the clean run before it. So a clean run of this size bounds the rate of failures, and doesn't show that there are none.
