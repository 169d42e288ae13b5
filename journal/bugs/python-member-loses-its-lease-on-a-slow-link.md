# A Python member on a slow link kept losing its lease

**Found by** an independent test of the clients.

**How it showed.** With a backlog and 1 Mbit/s, it joined again every 15 s, and handled a third of what TypeScript did.

**Cause.** The answer to `Acknowledge` waited behind megabytes of batches, since gRPC widens a connection's window by itself.

**Fix.** Once an answer is late from a node that is still heard, the member resumes with a window of 64 KiB, as TypeScript always has.

**Tried.** With that window from the start, an independent test found only 8 of 32 handlers busy at a round trip of 70 ms.

**Cost.** One resume on a slow link. A member that has met an overloaded node keeps the narrow window too, and then gets about 64 KiB or one batch in each round trip.

**Test.** `TestPackages`, "member on a slow link", and `test_a_member_has_a_narrow_window_only_after_a_late_answer`.
