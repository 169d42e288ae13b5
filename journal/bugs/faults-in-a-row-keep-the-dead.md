# Each crash of a writer gave dead leases a whole TTL again

**How it showed.** In an independent run at full size, with one fault after another, dead instances were listed for 78 s after their TTL without a mark. In a story with a TTL of 30 s, the writer crashes after 17, 23 and 28 s, and the dead were still listed as heard after 36 s. That run was not repeated, so this may not be its only cause.

**Cause.** Renewals write nothing, so only the writer knows who is silent, and one that crashes hands no timers over.

**Fix.** Once a second, a writer sends its followers a note of the leases that have missed a renewal, with the time that each has left. A follower that takes over goes on from that, and leaves each lease at least 3 s.

A note must never outlive an acknowledged renewal. So the renewal of a noted lease raises a count, which goes beside the probes that confirm it. Either follower may have confirmed it, so the new writer asks the other for its count. It uses the note only if that answers, in the same boot and after it has left the epoch, and neither count is higher than the note's. The messages need cluster version 5. See `shard/notes.go`.

| also considered | why not |
| --- | --- |
| A record in the log for each missed renewal | It doubles the records of every death, and a late renewal would wait for a commit. |
| Telling followers of every renewal | It needs no missed renewal first, but adds work to every renewal on three nodes. |
| Retracting a note at both followers before the answer | One silent follower would then hold up renewals. |

**Cost.** A message a second to each follower, for a shard with silent leases. A holder that had already missed renewals when its writer crashed has less time to find the next. A lease without a linger is only marked sooner, and expires no sooner than before.

A TTL still starts afresh if the lease was silent for under half of it, if a follower fails with the writer, beyond 1,024 silent leases in a shard, or if a noted lease was renewed in the last second. A marked lease's linger or hold starts afresh too. The guarantees allow all of those.

**Tests.** `TestCrashesInARowDoNotAddUpForADeadLease` and `TestAVoidNoteIsReplacedAndItsCountIsNotSentForEver`. `TestANoteIsVoidOnceEitherFollowerHasConfirmedARenewal` finds an early expiry if either count, or the boot, is ignored. `lab/model/notes` checks the rule in every state of one lease, with six flaws. It was written after the code.
