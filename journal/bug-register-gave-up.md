# `register` stopped a healthy service after one failed try at registering again

**How it showed.** A lease expired while `register` was paused, and its shard then had no room. `register` stopped the command and failed, though nobody had taken the name.

**Cause.** It tried once, for `--timeout`, and took any error for the loss of the name.

**Fix.** It tries until it succeeds, another process has the name, the token is denied or the command ends. A try has no timeout, so it learns what became of its own write.
If the outcome is unknown even so, a conflict isn't believed until that write's lease would have expired.

**Test.** `TestRegisterKeepsItsServiceRunningUntilItCanRegisterAgain`.

**Cost.** None.
