# A node that thawed showed a revoked token an event that was appended after its revocation.

**How it showed.** A check from outside froze a node, revoked a token, and then appended an event. In one round of six, the thawed node gave that event to the token, in a read that allowed staleness.

**Cause.** Records and the map come by different lanes, and the records came first. And a node took up a new map's tokens only at its next tick.

**Fix.** Until a node's heartbeat shows that it has the map with the last revocation, all records that it is sent come with the serials of the live tokens (`node/revocations.go`). It ends the others, and any that its own map has ended, before it takes the records.

**Test.** The story `TestARevokedTokenReadsNothingLaterAtANodeWithAnOldMap`.

**Cost.** Envelopes have a new field, which an older node ignores. It takes a few bytes for each token, from a revocation to the receiver's next heartbeat with that map.
