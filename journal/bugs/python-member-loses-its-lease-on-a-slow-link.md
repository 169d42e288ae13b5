# A Python member on a slow link kept losing its lease

**Found by** an independent test of the clients.

**How it showed.** With a backlog and 1 Mbit/s, it joined again every 15 s, and handled a third of what TypeScript did.

**Cause.** The answer to `Acknowledge` waited behind megabytes of batches, since gRPC widens a connection's window by itself.

**Fix.** A member's connection has a window of 64 KiB, as in TypeScript. Both now handle as many events as Go there.

**Cost.** On a long link, a member gets about 64 KiB or one batch in each round trip.

**Test.** `TestPackages`, "member on a slow link".
