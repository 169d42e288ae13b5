# A quota's trim left less than fifteen sixteenths

**How it showed.** CI: `TestAQuotaDropsOnlyWhatDoesNotFit` failed once, with 3,735,508 bytes left of a quota of 4,000,000. It takes no fault. With the test's first step alone, and no pause between its two fills, 7 of 48 runs on real nodes left too little, and the worst 91.9%.

**Cause.** A writer that still had a shard to count made all its ladders anew for each report, by which time its events were older. One writer trimmed by the first sum, which had the other keep more, and that one then trimmed by the second. The younger the events, the more a fifth of a second moves them. A writer that began its survey again within a round did the same. And a writer that trimmed twice in a round let each trim's rounding add to the other's.

| option | outcome |
| --- | --- |
| Trim only once every shard is counted. | Not tried. Namespaces take turns of a second when many are over, so one slow shard could keep a quota from ever trimming. |
| **A shard's ladder stands for the whole round.** | Chosen. The sum then only grows, so an earlier answer never keeps less than a later one. |

**Fix.** That, in `quota/ladder.go`. A writer whose shards change sits out the rest of the round, and no trim takes a writer's shards together below their share. With the fix, none of 96 such runs left too little. Three left 98%, which was [another bug](quota-trim-stops-half-way.md). Under a leader of a2e46cfa, which has no rounds, ladders are made anew as before.

**Cost.** After a change of writer, a trim can come one round later, about half a second. The append path is untouched.

**Test.** `TestWritersThatCountAtDifferentMomentsLeaveFifteenSixteenths` failed for 46 of its 1,000 seeds before, and the worst left 88.8%. `TestRoundingDoesNotAddUpOverTheAnswersOfARound` failed too. The simulator checks the same bound, and had not met this.
