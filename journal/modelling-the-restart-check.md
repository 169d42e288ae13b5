# Modelling the restart check

## The problem

The restart check had a hole at each kind of change of voters, and random seeds found none of them: each takes 12 to 18 particular steps. An independent review found them with an exhaustive model, and proposed [the fence](fencing-the-restart-check.md). That model was not in the project, and it left out things that we promise: several checks at once, an empty disk that answers for a voter, `vouch`, and answers that arrive out of order.

`internal/model/restart` is a new model with those in it. It keeps the review's way of doing without messages, and of choosing what an old disk holds only when its node passes the check. It wants one leader in a term, and each leader to have all that earlier terms committed.

```sh
make model SEARCHES=restart/
go run ./cmd/tideline-model -traces restart/flaw/passes-alone
```

## What it found

**Empty disks could pass a check with no witness.** The voters were a, d and e, and are now a, b and c. New machines stand at the addresses of d and e, and have yet to join.

1. a commits an entry with b, and restarts on an old disk that names d and e.
2. An empty disk answers at each address, so a takes both voters for lost, and passes.
3. a votes for c, which wins without the entry.

Only one disk was bad. We saw the case while reading `succeeds` in order to model it, and the search confirmed it in 11 steps. `TestEmptyDisksAtFormerVotersAddressesDoNotEndTheCheck` then forked the real map on 4 seeds of 4.
A lost disk now excuses a voter only while the others are a majority. If they aren't and the map is current, the store needs a rebuild anyway.

With that rule no search within the fault model has a violation. Checks that overlap add little: a node with a good disk is an ordinary Raft node whatever its check decides, so `vouch` and a true report of a lost disk can't hurt it either. What they could hurt is a farewell, which must not outlive a boot that took part.

## The real rules

All of these are safe. Terms start at 1, with a leader. A restart is on the node's own disk, and a rollback is on any old copy. An idle learner does nothing until some log promotes it. Times are on 10 shared cores, and `make test` runs those marked *.

| search | nodes, voters | terms | at most | states | seconds |
| --- | --- | --- | --- | --- | --- |
| three-voters * | 3, 3 | 5 | 2 candidacies, 1 write, 1 rollback | 0.2 M | 0.2 |
| third-voter * | 3, 2 | 4 | 2 candidacies, 1 change, 1 rollback | 0.2 M | 0.2 |
| farewells * | 3, 3 | 4 | 2 candidacies, 2 rollbacks, farewells | 0.1 M | 0.2 |
| departed-voters * | 5, 3 | 5 | 2 candidacies, 1 rollback, 2 former voters | 0.2 M | 0.2 |
| power-cut * | 3, 3 | 4 | 1 candidacy, 1 write, 2 restarts, 1 rollback | 0.4 M | 0.3 |
| lost-disk * | 3, 3 | 4 | 2 candidacies, 1 change, 1 restart, 1 rollback, 1 lost disk | 0.3 M | 0.2 |
| vouching * | 3, 3 | 3 | 2 candidacies, 1 restart, 1 rollback, farewells, vouching | 0.2 M | 0.2 |
| three-rollbacks | 3, 3 | 7 | 2 candidacies, 3 rollbacks, farewells | 4 M | 1.9 |
| power-cut-and-elections | 3, 3 | 5 | 2 candidacies, 1 write, 2 restarts, 1 rollback | 28 M | 16 |
| power-cut-and-vouching | 3, 3 | 4 | 2 candidacies, 2 restarts, 1 rollback, farewells, vouching | 8 M | 4 |
| third-voter-and-two-checks | 3, 2 | 4 | 2 candidacies, 1 change, 1 write, 1 restart, 1 rollback, vouching | 49 M | 31 |
| promotion | 4, 3 | 5 | 2 candidacies, 1 change, 1 rollback | 29 M | 24 |
| demotion | 4, 4 | 5 | 2 candidacies, 1 change, 1 rollback | 26 M | 21 |
| demotion-and-late-answer | 4, 4 | 3 | 1 candidacy, 1 change, 1 write, 1 rollback, 1 late answer | 6 M | 4 |
| demotion-and-two-checks | 4, 4 | 3 | 1 candidacy, 1 change, 1 restart, 1 rollback | 10 M | 7 |
| demotion-and-farewells | 4, 4 | 3 | 2 candidacies, 1 change, 2 rollbacks, farewells | 18 M | 14 |
| two-changes | 4, 3 | 3 | 2 candidacies, 2 changes, 1 rollback, an idle learner | 65 M | 58 |
| two-changes-and-farewells | 4, 3 | 3 | 1 candidacy, 2 changes, 2 rollbacks, farewells, an idle learner | 20 M | 16 |
| replaced-disk | 4, 3 | 3 | 1 candidacy, 2 changes, 1 write, 1 rollback, 1 lost disk, an idle learner | 31 M | 32 |
| two-moves | 5, 3 | 2 | 1 candidacy, 4 changes, idle learners | 0.9 M | 6 |
| move-and-two-elections | 5, 3 | 3 | 2 candidacies, 3 changes, idle learners | 8 M | 43 |
| two-spares-and-an-old-disk | 5, 3 | 3 | 1 candidacy, 2 changes, 1 rollback, idle learners | 3 M | 10 |

The largest took under 6 GB. A check uses up two terms, so with three there is room for one whole check, and only if no other voter had left term 1 when it answered the first round. Those searches are the shallowest.

## Five nodes and an old disk

[The demotion that two voters commit](bugs/spare-fails-at-promotion.md) had been searched with five nodes, and with an old disk, but not with both. The larger searches don't fit in memory breadth first, so we ran them once with a throwaway explorer that goes depth first and keeps no traces. It finds the violations of two flaws in that world, `skipsCheck` and `newcomerCountsAsStaying`, and counts about as many states in `two-spares-and-an-old-disk` as the real one.

| 5 nodes, 3 voters, 3 terms, 1 rollback, idle learners | states | result |
| --- | --- | --- |
| 2 candidacies, 2 changes | 123 M | safe |
| 1 candidacy, 3 changes | 180 M | no violation, **stopped unfinished** |
| 1 candidacy, 4 changes | 83 M | no violation, **stopped unfinished** |

So one whole move is covered, and two moves in a row only in part. All 90 other searches of `make model` were run again then, and each ended as expected.

## Broken rules

Each of these must have a violation, or the model has lost sight of something. The last five break an assumption of the [fault model](../docs/guarantees.md#the-fault-model), and not a rule.

| search | what is broken | mutant | steps | states |
| --- | --- | --- | --- | --- |
| flaw/unfenced-two-voters | No fence, and one of two voters doesn't wait for a promoted third. |  | 12 | 9,000 |
| flaw/unfenced-fourth-voter | No fence. A fourth voter stands unseen. | 8h | 15 | 1.7 M |
| flaw/unfenced-demoted-voter | No fence, but a wait for every pending promotion. A voter is demoted. |  | 15 | 0.2 M |
| flaw/unfenced-two-changes | The same, with two changes in a row. |  | 15 | 0.6 M |
| flaw/no-check | A restarted voter takes part at once. | 8b | 8 | 1,000 |
| flaw/elects-any-log | It votes for a log older than those in the answers. | 8c | 13 | 2,000 |
| flaw/no-second-round | It sets a fence, but goes by the first answers. | 8i | 14 | 1.8 M |
| flaw/pre-votes-move-nobody | A pre-vote moves nobody to the candidate's term. | 8j | 18 | 2.5 M |
| flaw/no-wait-for-third-voter | With the fence, one of two voters doesn't wait for a promoted third. | 8k | 14 | 27,000 |
| flaw/stale-pre-votes | A candidate counts the pre-votes for its previous term. | 8l | 18 | 2.7 M |
| flaw/late-answers | A late answer to the first round replaces one to the second. | 8m | 17 | 6 M |
| flaw/newcomer-stays | The spare counts as one of the two that commit a demotion. | 8n | 9 | 3,000 |
| flaw/starts-at-fence | The node starts in its fence's term, and not in the next. |  | 18 | 0.3 M |
| flaw/passes-alone | Empty disks may stand for most of the voters. |  | 11 | 10,000 |
| flaw/farewell-kept-forever | A keeper gives a farewell to every later boot. | 8d | 12 | 29,000 |
| flaw/farewell-taken-late | A keeper takes a farewell however late. | 8e | 17 | 0.1 M |
| flaw/farewell-log-ignored | A voter elects a log older than its farewell. | 8f | 9 | 2,000 |
| flaw/farewell-with-two-keepers | A farewell is left with both other voters. | 8g | 12 | 22,000 |
| beyond/two-old-disks | Two disks are old at once. |  | 14 | 14,000 |
| beyond/old-disk-and-lost-disk | One is old and another lost. |  | 13 | 4,000 |
| beyond/repair-skips-stale-node | A disk is rolled back while some node still takes a lost one for a voter. |  | 17 | 2.1 M |
| beyond/vouched-old-disk | An operator vouches for an old disk. |  | 10 | 7,000 |
| beyond/vouched-past-running-keeper | An operator vouches while the keeper of a farewell is only cut off. |  | 11 | 22,000 |

## Where it allows more than the code

- A majority without the node ends its check whether or not its members have passed their own.
- A node whose disk is good may elect any log, and a vouched one heeds no answer.
- Pre-votes are granted without regard to logs, and a node that was ever rolled back may have forgotten any that it granted.
- An old disk counts as repaired as soon as its node has caught up, which is sooner than status says so.

## What is left out

- **Liveness.** Nothing here shows that a check ever ends.
- Founding, joining and rebuilding, and so mutant 9b. [Removals](bugs/removed-unbeknown.md), [a map of one voter](bugs/map-with-one-voter.md) and [a demotion that two voters commit](bugs/spare-fails-at-promotion.md) were added later, as were [proofs after a crash](proving-a-disk-after-a-crash.md). Mutants 8a and 9a are about shards.
- The gap between a write and its sync. A node moves to a term and syncs it in one step, which is why the code reports only a synced term.
- An append that stops short of its leader's own term, and an old disk's own term, which is taken to be 1 until the node passes.
- A removed node that runs again, and one that is removed while it is still a running voter.
- A farewell's ticket. A farewell arrives at once or never, which is what the ticket is there to ensure.

Two more searches were too large, and we stopped each after 75 to 90 s and about 18 GB, with no violation so far:

- Two checks, a demotion and two candidacies. The one in the table has one candidacy.
- A keeper that holds its farewell through two changes of voters. That is a flaw, and by our count its trace has about 24 steps and two candidacies, so `two-changes-and-farewells` would not see it either. Only `TestAKeeperForgetsAFarewellWhenTheVotersChange` covers that rule.

States are remembered as 64-bit hashes, so the largest search has about one chance in 10,000 of having skipped one. The counts vary slightly from run to run, because the renaming of nodes merges most equivalent states and not all.
The model is written by hand from the code, and no test ties the two together. A change to `epochstore/check.go`, `fence.go`, `farewell.go` or `proof.go` needs the same change here.
