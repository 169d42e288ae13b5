# With TLS, a crowd of callers that reconnected together never got back in

**How it showed.** After a restart of all nodes, none of 3,000 callers was connected 45 s later, and a new client couldn't connect either.

**Cause.** Handshakes were computed oldest first, even if the caller had hung up. Callers leave after 400 ms, so once the wait was that long, all the work was for nobody. The rules for callers had no back-off.

**Fix.** `transport/turnstile.go` serves the handshakes that the node has already answered, and then the newest. On Linux, one whose caller has hung up is dropped. A caller that has tried every node in vain allows twice the silence, up to 1.6 s, and the bench does so. That backs off without delaying a holder once the nodes are back, as a longer pause would.
An independent review then had 1,000 strangers that were answered send the rest a byte at a time. Their line was never empty, and no other handshake ended in 3 s, where oldest first had taken 50 ms. So one that has had 16 turns now goes last.

**Tests.** `TestAHandshakeThatComesByteByByteGoesLast`, `TestTheNewestHandshakeComputesFirst`, `TestNoHandshakeIsComputedForACallerThatHasLeft`.

**Cost.** In a crowd, a patient caller can be passed until its 10 s are over, and must then dial again. For 10 s after such trouble, a caller takes up to 1.6 s to leave a frozen node.
