# Tokens could not be listed before a rebuild, when the documents say to check them

**Cause.** A node that has restarted takes and shows no token until it has caught up with the epoch store, which it never does once that is lost.

**Fix.** While a rebuild is due, such a node lists the tokens of its map to a caller with a node's certificate. It still takes none of them.

**Test.** `TestARebuildWaitsForEveryAddressAndShowsTheTokensFirst`.

**Cost.** None.
