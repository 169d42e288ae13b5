# An independent review of the epoch store's fixes

It read the fixes to voters, removals, founding and rebuilding beside Raft's source, and staged what it suspected. Each test below failed before its fix.

## Found and fixed

- [An old disk ignored the calls of members that it didn't know](../bugs/rebuild-beside-a-sound-store.md), and advised a rebuild with no partition. That lost acknowledged appends in a check from outside, which now passes.
- [Two removals at once](../bugs/removal-of-last-copies.md) took both copies of a write.
- [A snapshot could overtake a change of members](../bugs/snapshot-overtook-a-change.md), and leave Raft with the wrong voters.
- [A second rebuild gave a position twice](../bugs/rebuild-reused-offsets.md) if its clock was no later than the first's.
- [Status passed for two clusters](../bugs/clean-status-of-two-clusters.md).
- [The spare's death still stopped the store](../bugs/spare-fails-at-promotion.md) in two ways: after a slow sync at the leader, and behind a join.

What is left of [the rebuild beside a sound store](../bugs/rebuild-beside-a-sound-store.md) and of [the wiped founders](../bugs/wiped-founders.md) had no test. Each now has one that is expected to fail.

## What held

- **Two of four voters committing a demotion.** The leader tells Raft of the change only when Raft will then find it committed at once, so no change of leader can come between. Telling it twice changes nothing. A demotion names no token, so the map never ignores one that it allows. Only a promotion makes a fourth voter, so `Newcomer` is never stale while there are four.
  The model is safe with five nodes, for two moves in a row and for two elections, though not searched there with an old disk. Mutant 8n now guards the rule. The searches with removals gave what the journal says.
- By reading: a map that comes unasked is a committed one, a rebuilt map has at least two voters, and a founding needs as many different nodes as `--join` has names.
- 19 of the 20 original reproductions pass. The other waits for the end of a voter's drain while another voter is away, which is now rightly refused. `TestAVoterIsNotRemovedUnbeknownToAnother` plays the rest of it.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAKeeperForgetsAFarewellWhenTheVotersChange` | As strict. It still forks the map without its rule. |
| `TestAFounderThatCrashesAtAnyMomentFoundsOneCluster`, `TestFirstEpochsWaitForAFounderThatHearsOfTheFoundingLate` | Right. Unchanged, they would have ended their faults before the founding. |
| `TestAWriterWhoseRecordsReachNobodyAlwaysLosesItsShards` | Right, with the same limits. A dead lane has its own stories. |
| `TestWritersDoNotChaseALoadThatKeepsShifting` | Stricter, and it catches its heuristic. |
| The simulator's operator | Right. A node that is heard can't be removed now, and a removed one still runs on. |
| Mutants 8g and 9b, and the heuristics `prompt-voter-first`, `no-slow-for-slow`, `slow-zone-keeps-vote` and `wait-for-founders` | Each breaks the same rule as before, and is caught. |
| `test/operator_test.go` | Its three tests fail on the old code, though the one of a drain only because `--force` is new. |
