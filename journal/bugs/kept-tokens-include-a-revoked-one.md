# A recovery that keeps the tokens can revive a revoked one

**Open.** Rank 186: After `recover --keep-tokens`, a token works again if only the lost disks knew of its revocation. First check `token list --unconfirmed`, or leave the flag out.

**How it shows.** A reading of the manual found it. The surviving map is from before the revocation, and the new history has its tokens.

**Cause.** That map is the same whether or not the lost voters went on to revoke a token, so no rule can keep just the good ones.

**What could be done.** Remove the flag, or have the operator name each token to keep. Without the flag, every client needs a new token after a recovery.

**Test.** `TestARecoveryThatKeepsTheTokensRevivesNone` is expected to fail.
