# `register` stopped a healthy service after one failed try at registering again

**How it showed.** A lease expired while `register` was paused, and its shard then had no room. `register` stopped the command and failed, though nobody had taken the name.

**Cause.** It tried once, for `--timeout`, and took any error for the loss of the name.

**Fix.** It tries until it succeeds, another process has the name, the token is denied or the command ends. A try has no timeout, so it learns what became of its own write.
If the outcome is unknown even so, the instance may be its own. At first a conflict was believed once the TTL and 10 s had passed, but a hold on expiry can last longer, and `register` then stopped the command after all.
Now it looks the instance up. That is a successor if it has another endpoint, or has outlived that time and is listed without a warning of a hold.

**Tests.** `TestRegisterKeepsItsServiceRunningUntilItCanRegisterAgain`, and `TestRegisterTellsItsOwnUnknownTryFromASuccessor`, which scripts the cluster's answers.

**Cost.** After an unknown outcome, a token that may not read the service can't tell a successor. Its command goes on, and `register` keeps trying, without taking the name.
