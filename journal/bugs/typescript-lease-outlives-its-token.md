# A TypeScript lease never ended once its token was revoked

**Found by** an independent test of the clients.

**How it showed.** 20 s after its instance had expired, no holder's `signal` had aborted. Go and Python holders were told at once.

**Cause.** Only a renewal's answer ended a lease. With a refused token the client has no node, and so sent none.

**Fix.** A node that refuses the token ends the client's leases, as it ends its appends.

**Cost.** None.

**Test.** `TestPackages`, "lease of a revoked token".
