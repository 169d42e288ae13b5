# The packages lost a lock when every answer took over a sixth of its TTL

**Superseded** by [renewing in batches](../package-renewals.md), in both packages. This fix stayed only in TypeScript: in Python it [did more harm](python-renewals-choke-after-a-stall.md).

**How it showed.** Found by reading, and shown on three nodes behind a proxy that delayed both ways. Each client held a lock of 3 s for 20 s:

| round trip | TypeScript and Python, before | with the fix | Go, with `OnlyAddrs` |
| --- | --- | --- | --- |
| 0.3 s | held | held | held |
| 0.65 and 0.9 s | lost | held | held |
| 1.2 and 1.4 s | lost | held | [lost](go-drops-a-slow-renewal.md) |

Registrations and members renew by the same code.

**Cause.** One time served both as the wait before the next try and as the try's deadline. It is a sixth of the TTL for the first three tries, so the first one that could be answered began too late.

**Fix.** The next try begins, and a slow spare is replaced, at the same times as before. But each try runs for half the TTL, or 5 s if that is less, and the first answer ends them all. The lease counts from when the answered try was sent. Renewals that follow each other can't keep a lease on answers slower than half its TTL.

**Cost.** While renewals go unanswered, a lease has up to about six under way instead of two. They are sent no more often.

**Test.** `TestPackages`, "node/slow renewals".
