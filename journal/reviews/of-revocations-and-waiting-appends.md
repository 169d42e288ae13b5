# An independent review of confirmed revocations, and of appends that wait

It covered 29a7b97, 98b63c9, and the rule for tokens in 204161d.

**Found, and fixed.**

- A revocation was [still confirmed too soon](../bugs/revocation-confirmed-too-soon.md) if the token revoked itself, or if a restarted node that was cut off with the pair forwarded the pings.
- [Appends for a dead shard took the room of renewals](../bugs/appends-took-the-room-of-renewals.md).
- The README didn't say that such a pair also stores the token's writes, or that a lone node gives it metrics.

**What held.**

- On five real nodes with a pair cut off, the command failed whether the operator reached that pair, all the others, or only one of them. There is no revocation over gRPC or HTTP.
- In stories with `--suspicion` from the default to 3 s, a writer or follower that was cut off, or only deaf, showed the token nothing. A pair with one way to the leader had the revocation within two seconds. With 1 s, a good token's watch at a follower waited at most 3 ms for older records, in 150 tries.
- Pauses of 600 and 900 ms cost a pipeline none of 10,000 appends, in eight runs on real nodes.
- The story of the patient node, and the three tests of the wait, fail when their fixes are undone.

**Not tried.** A long-lived client may have routes that are a second old, and so look for the wrong pair. [A new watch behind a crowd](../bugs/new-watch-silent-behind-a-crowd.md) stays open: to end those that wait would send a whole crowd to the back of the line.

**Tests that were changed.** Those commits gave the gateway in memory the smallest budget, which is stricter, and changed no assertion.
With room kept for renewals, `TestPipelinesThatWaitLeaveRoomForRenewalsAndForOtherShards` passed without the bound of 32 MiB. Its append is now large enough to be charged, and it fails without the bound again. Its fake node takes larger events for that.
