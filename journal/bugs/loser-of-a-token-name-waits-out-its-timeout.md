# The loser of a race for a token's name waited out its timeout

**How it showed.** An independent test of the fixes found it, with two admins of a prefix. The loser was told "unknown", where a2e46cfa refused it at once.

**Cause.** Only its own maker's next creation settled a proposal that had found no room.

**Fix.** Applying it settles it, so its maker begins again and is refused. A first try changed only the map, and the script still failed: nodes passed tokens on to their guards only after a creation or a revocation. A node that is too far behind to propose no longer counts as having done so.

**Test.** `TestACreationThatLosesItsNameIsSettled` and `TestTheLosersOfARaceForATokensNameAreRefused`.
