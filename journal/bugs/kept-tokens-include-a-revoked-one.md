# A recovery that kept the tokens revived a revoked one

**Fixed.** A recovery revokes every token, and `--keep-tokens` is gone.

**How it showed.** A reading of the manual found it. The surviving map was from before the revocation, and the new history had its tokens.

**Cause.** That map is the same whether or not the lost voters went on to revoke a token, so no rule can keep just the good ones.

**Fix.** The flag is removed, and a node refuses an older command that has it. To name the tokens, or to suspend them until `confirm-recovery`, would only move the guess: any admin of a prefix can revoke one without the operator knowing.

**Cost.** Every client needs a new token after a recovery, as it did by default.

**Tests.** `TestARecoveryThatIsToKeepTheTokensIsRefused` and `TestARebuildRevokesEveryToken`.
