# A revoked token could still write at a writer that was cut off or frozen while another replica of its shard was down.

**How it showed.** An independent review cut off a shard's writer and stopped one follower, in a cluster whose epoch store kept its quorum. It revoked a token, and two seconds later had it append at that writer. When the cut ended, the event was committed.

**Cause.** Only the writer checked the token of an ordinary write, against its own map, before it numbered it. A writer that is away for so long has as a rule lost its shard, and what it numbers is dropped. With a second replica down, the shard can't move. The follower that knew of the revocation took the record, which it must, to take any later one.

**Fix.** A writer numbers a token's write only if a follower has confirmed a probe that it sent within the last second (`node/revocations.go`). Otherwise it probes, and has the client try again. A confirmation may overtake the map, so it carries the live tokens, [as records do](revoked-token-reads-later-events.md). A revocation waits two seconds for a node that doesn't answer, so by then that writer has heard of it or takes no token's writes. The token is also checked when the write is numbered, since it may have been parked.

A later review found that the revocation waited only for a node that was silent. For one that refused connections, as behind a firewall, it returned half a second after the node had gone, while a writer still trusts its last confirmation.
It now waits two seconds for that one too (`TestARevocationOutlastsTheTrustOfANodeThatRefusesConnections`).

**Tests.** The stories `TestARevokedTokenAppendsNothingAtAWriterThatCouldNotBeReplaced`, `TestARevokedTokenAppendsNothingAtAWriterThatThaws` and `TestARevokedTokenAppendsNothingAtAConfirmedWriterWithAnOldMap`.

**Cost.** A revocation takes two seconds or more while any member is down. Writes with a token wait while probes take over a second, as reads and renewals do. The first at a new writer may be sent twice, about 2 ms apart. A writer and a follower that are both cut off from the revocation still commit, as before.
