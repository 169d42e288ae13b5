# A review of the last fixes to leases

An independent review attacked 7535e10, 9d0251a and abcab20 with stories and the model of five writers. It only read 52dc0ee, and ran its story.

## Found

- [A new tenant's abandoned leases are held](../bugs/new-rate-of-silence-is-held.md) if its holders start together, or after a pause of 400 ms. Open. Either may explain the one real run in which 51 leases went late, but that was not shown. That hold began 0.3 s after some handovers, and a handover caused none in twenty runs of the model.
- L1 raised [a false alarm](../bugs/full-follower-was-no-fault.md) when a full writer finished a follower's seal. Fixed, in the checker.

## Held

- No frozen promise has a node that is alone answer a stale read. Promise 25 only bounds an answer, and 26 allows an error.
- With two voters down for 3 to 61 s, a token's watch that was behind went on within 2 ms of its credit, at each replica of an idle shard.
- After a writer's pause of 1.1 s, a dead lease of 1 s went in 3.2 s, or in 4.6 s with two voters down.
- No renewal was reported as stuck among 3, 5 or 14 nodes, calm or in rolling restarts, with leases of 1 s kept through gateways. By reading, a report takes a lost batch or a channel that acknowledges nothing, which no request causes by itself. No flood was tried.

## Changed tests

| test or checker | verdict |
| --- | --- |
| L1 and a full follower (55ef823, 6a0654c) | The old one was wrong: promise 40 excepts a writer in doubt. The excuse needs a disk that really was full, and covers one shard, for the stop and one grace. The writer's half now has a story, which fails without 6a0654c. |
| `TestLookUpsWarnOfALeaseThatASlowRepeatKeeps` (e289c09) | As strict. Only the staging changed, and its limits count from after the added wait. It passed on twenty seeds. |
| `TestANodeThatThawsTakesGoodTokensAgain/cut off` | The old one wanted a node that is alone to show a token records, as it would a revoked one. The limit on the wait is the same, and the read has moved to a story with two replicas. |
| `TestALeaseOutlivesTheWaitOfAWriterThatThawsWithoutVoters` | Stricter. With a grace of 1 s and no hold in the wait, the old one passes and the new one fails. |
