# A token that revoked itself was told that live descendants were revoked

**Fixed.** Such a call ends as unknown, and says how to make sure, unless it has seen the descendants go.

**How it showed.** An independent test of the fixes for revocations found it. The token expired during the command, or an earlier `--descendants keep` took effect first. `--descendants revoke` succeeded and named the child, which worked on.

**Cause.** The client took any denial for the effect of its own request.

**Cost.** The outcome is as a rule unknown even without a fault, though the tokens are then revoked. Revoking the descendants first would give an answer, but no longer in one step.

**Test.** `TestATokenThatIsDeniedDoesNotTakeItsDescendantsForRevoked`.
