# A token could revoke itself and keep a child that its node had yet to see

**How it showed.** An independent test of the fixes found it. The child then outlived the owner's `--descendants revoke`.

**Cause.** The rule was checked against one node's map, and not when the command was applied.

**Fix.** Such a revocation is proposed as `OnlyWithoutDescendants`.

**Test.** `TestATokenKeepsNoDescendantThatItsNodeHasYetToSee`.
