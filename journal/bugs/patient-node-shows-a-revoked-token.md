# With a long `--suspicion`, a node that was cut off alone showed records to a revoked token

**How it showed.** In a story with `--suspicion 1s`, a node answered a token's read two seconds after the revocation, which is as long as that waits for it.

**Cause.** A node [shows a token records](revoked-token-at-nodes-that-are-cut-off.md) without a recent confirmation if it reaches the epoch store. It may take eight times `--suspicion` to notice that it doesn't.

**Fix.** That exception now holds only if eight times `--suspicion` is at most a second (`mayShow` in `node/revocations.go`).

**Test.** `TestARevokedTokenReadsNothingAtAPatientNodeThatIsCutOff`.

**Cost.** With `--suspicion` over 125 ms, no token reads a shard that has lost its quorum, however much staleness it allows. At an idle follower, a token's read may wait for one round trip.
