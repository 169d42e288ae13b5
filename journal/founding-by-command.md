# Only `tideline init` founds a cluster

## The problem

`serve` founded a cluster once every node in `--join` had answered that it was empty. Three nodes that have lost their disks and are cut off from
the rest answer just the same, so they [founded a second cluster](bugs/wiped-founders-without-a-zone.md), which acknowledged writes. Four guards had
grown round that: a delay of a second, a refusal once a member had called, a refusal of [founders in one zone](bugs/founders-of-one-zone.md), and
`--join-only`, with advice in status and a report of rivals. None could close it, since the two starts have the same disks, flags and messages.

## Options

These were weighed on paper, and the last was built.

- **A flag for the first start.** It stays in the unit file, and is then as good as none.
- **A token in `--join` that is spent.** What says that it is spent is on the disks that were lost.
- **A command.** The operator supplies the one fact that the nodes lack. It costs one step for each new cluster.

## How the order is made safe

- **It names each founder's boot.** A copy that a network or a retry delivers after a wipe finds other boots. A mutant without this fails `TestALateCopyOfInitFoundsNothing`.
- **It carries the cluster's id.** So of two commands at once, each knows whether the cluster is its own, and exactly one exits 0.
- **Each founder pledges itself to one order** for 2 s after it was last asked. Otherwise `init` on A, B, C and on B, C, D could each find all three empty. The pledge is in memory and
  lapses, so a failed `init` leaves nothing to clean up. The price is that it is no proof: an answer that is delayed for over a second may be believed after the pledge has gone. Two
  clusters then need two different orders at once as well, and both commands fail, since neither gets all of its nodes.
- **A founder that hears the cluster that it is to join refuses.** That is a fact that it sees. The old guard also counted callers that it couldn't ask.

The rule that all founders have the same `--join` went too. It only made them agree on who they were, and the order now says that.

## Another cluster at a node's addresses

A node used to exit if most of its `--join` answered as another cluster. That was right for [a wrong directory](bugs/wrong-directory-waits.md), wrong for
[a sound one whose fellows had been retired](bugs/cut-off-beside-another-cluster.md), and the two look the same. It now always waits.

Waiting alone would have been worse than the exit in one way. A client takes the cluster of the first node that answers it, so a stray node that stays up would keep some new
clients from ever reaching the right one. Such a node now answers a Hello with "try again".

## What it gains

Four bugs close. Founding in the simulator no longer waits a second. A cluster that is never told to found waits for ever, and its log and status say what to run.
