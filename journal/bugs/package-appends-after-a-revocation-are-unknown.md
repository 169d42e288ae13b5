# After a revocation, a package's appends ended as unknown

**Fixed.** A producer drops its mark when a call ends as `UNAUTHENTICATED`. Like a new one, it then sends nothing until a node has taken its token, so later appends are refused. One that was already sent stays unknown.

**How it showed.** An independent test of the clients revoked tokens under load. Of 800 Python appends that failed, 744 were unknown, so a loop that retries those would never stop. TypeScript did the same.

**Cause.** With a mark from an earlier call, a producer sent its appends as soon as it had dialled, before the node's refusal came.

**Cost.** If a node takes the token again, the first append waits for that node's first pulse.

**Test.** `TestPackages`, each package's "revoked token".
