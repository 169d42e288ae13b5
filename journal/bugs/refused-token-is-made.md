# If its commit was slow, `token create` could be refused, though the token was made

**How it showed.** An independent test of the fixes found it. An admin whose token expires made one that ended just before its own, while two voters were cut off. The command said that it would outlast its maker. The token was made, and nobody had its secret.

**Cause.** Each repeat is dated anew, so the first passed and a later one was refused. The client took that refusal as final. So it did a denial, if the maker ended meanwhile.

**Fix.** Once a node may have proposed a serial, no refusal of a repeat is final. The client asks until the token is made, or another has that serial. A denial then gives an unknown outcome.

**Cost.** If the proposal was lost and every repeat is refused, the call ends as unknown, at its timeout.

**Test.** `TestATokenThatHasBeenProposedIsNotSaidToBeRefused`.
