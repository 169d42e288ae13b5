# A review of thaws, founders and the Raft log

An independent review of 579bd35, 959d062, 189ba29 and 6bf4080 found three bugs in the fixes, and one open bug that the README had stopped listing.

## Found

- **A writer that was paused again and again lost a live lease**, while [it waited for voters](../bugs/revoked-token-at-a-node-that-thaws.md) that were down. Fixed. The fix's own test of leases crashed half of the nodes, which holds expiry anyway. It now crashes only two voters.
- **One error at a start removed the only Raft log**, if that was [`raft.next`](../bugs/second-failed-compaction.md). Fixed.
- **Status no longer warned of [founders of one zone](../bugs/wiped-founders.md) that had been restarted without `--zone`.** Fixed.
- **[A node that is cut off still served a revoked token](../bugs/revoked-token-at-nodes-that-are-cut-off.md).** One that is alone now shows it no records. The rest is open, and listed again.
  The outside check's case passed afterwards, but there the node found the revocation in its sockets. It shows only that a good token's stale reads are not answered either. The stories show the rest.

## Held

- **The Raft log.** Each file operation of setting it aside failed in turn, the first time and the second in one boot, and then the power was cut or the node restarted. No confirmed item was lost (`TestAnErrorAndAPowerCutWhileARaftLogIsSetAsideCostNoItem`).
- **Founders,** on real processes. Three of one zone found nothing and say why, even beside a fourth of another zone. Nor do two that are listed as three, by a repeat or by an alias. Three with no zone do, as do two of one zone with one of none, and `tideline dev`.
  Nothing in deploy/ or examples/ gives a `--zone`, and the audit lists all its nodes. Promise 49 is narrower than it was: the same command founds nothing if all the founders name one zone.
- **Tokens,** by reading only. Sessions, gRPC and HTTP all tell a good token to try again during the wait. A watch keeps its cursor. A forwarder leaves the check of an open session to its target.
- The storage, guard, overview and server packages, and the real-process tests of revocations, passed under the race detector.

## Changed tests

| test | verdict |
| --- | --- |
| Three stories whose wiped founders have no zone | Right. With a zone, the new rule would stop them first. With the older rules taken out, the two that guard those fail. The third needs a second cluster to be founded. |
| `TestPebblesFatalErrorKeepsItsCause` | As strict in effect. It demands the same cause, of a real failed sync, and fails if `die` drops it. The old one called `die` with an error, where Pebble gives words. |
| `TestAFounderThatCrashesAsItStartsFoundsOneCluster` | The original, word for word. |
| Two tests that lost their marks as known bugs | Otherwise unchanged. |
| `TestTheAdviceToRebuildSaysWhichMembersItAssumes` | It fails on the old code. |

## Not tried

A node that only forwards refuses new gRPC and HTTP calls during its wait too, and the writers don't know of that. A holder that renews by single calls, and tries no other node, relies on one grace. Repeated pauses of that node, with the voters down, could use it up.
