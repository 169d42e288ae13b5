# A disk may start at a new address, and a whole cluster that does so is a new history

## The problem

A node exited if its map had another address for it. So a cluster whose machines were renumbered, or whose disks were attached to new ones, had every byte and could not start.
Three copies of disks at new addresses look just the same, and their originals may still run.

## Options

These were weighed on paper.

| option | why not, or why |
| --- | --- |
| Keep the map's addresses, and dial wherever each node was last heard | A copy and its original could both be heard, by different voters, and vote twice as one member. |
| Hold the moved nodes until an operator's order | It is safe, but a move gives nothing up, so there is nothing for an operator to decide. Where addresses change at every start, nobody is there to give it. |
| **Change one address through Raft. Without a quorum, begin a history from the newest log of all the voters.** | A member is heeded at one address only. Copies of a whole cluster become a history of their own, which no node, client or cursor takes for the original. |

## Why every voter must answer

A majority would do if no disk could be an old copy. With one, the only other holder of the last commit may be the voter that is absent.
The model shows this in five steps (`restart/flaw/move-with-majority`), and finds no violation with the rule (`restart/move`). It covers the choice of the log, and not the change of one address, which has only stories.

## Figures

With three processes on loopback, status passes 3.9 s after one node has moved, and 1.4 s after all three have. Most of the first is the wait for the old address to be silent.

## What is left

A lone directory can be backed up only by recovering from it and adding two nodes. No command reads one offline.
