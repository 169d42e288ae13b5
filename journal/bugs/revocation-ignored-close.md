# A revocation went on waiting after its client was closed

**How it showed.** With a node down, `RevokeToken` returned about a second after `Close`, with success. It could be two.

**Cause.** Its last wait, for nodes that don't answer, watched only the clock and the context.

**Fix.** `Close` ends that wait, with `ErrClosed` and an unknown outcome.

**Test.** `TestCloseEndsARevocationsLastWait`, which failed before.

**Cost.** None.
