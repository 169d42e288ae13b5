# A gRPC producer that used its name again had new appends acknowledged, and not stored

**Found by** a review of the known issues. The docs warned of it, and it had no entry.

**How it showed.** A caller appended `a` and `b` as producer P, and then, as after a restart, `x` and `y` as P with sequences from 1. Both were acknowledged at the positions of `a` and `b`. Two running processes with one name did the same to each other.

**Cause.** A shard knew a write only by its producer and its sequence.

**Fix.** From cluster version 4, each mark has a random part. The gateway hashes that with the append's stream and events, and puts 20 bits of the hash below the caller's sequence (`api/sequences.go`). A resend has the same mark, and so the same tag. An append with another tag matches nothing that the shard remembers, and fails as forgotten if its sequence has been reached. Records, checkpoints and the rules for callers are unchanged.

| option | why not |
| --- | --- |
| The node gives out the name, as the review proposed | Callers of 0.4.0 choose their own, so they would break or stay exposed. And a caller can save a given name as well as a chosen one. |
| Put the mark's random part into the producer's id | A caller takes a new mark from each node, so its id would change with each move. An append that ended as unknown could then be stored after a later one. |
| Refuse an acknowledgement whose offset is below the append's mark | A mark is up to 5 s old, and older for a silent shard. It misses a quick restart, and two processes at once. |
| Have the writer say that it recalled the write, and refuse that unless the append is resent | It misses every append that is resent or retried. |
| Keep a checksum in the shard's table | Every replica would hash every event, and checkpoints would change. |

**Cost.** A producer's record has about 7 more bytes, and the gateway hashes its events once. One wrong match in 2^20 is left, and only for appends whose name and sequence collide. A resend with a newer mark breaks rule 4, and often got its first position all the same. It now ends as unknown: `TestAProducerIsPrivateToItsToken` did that, and now keeps its mark. Sequences end at about 1.8 x 10^13. Before cluster version 4 nothing changes, since a node of 0.4.0 would resend without the tag.

**Tests.** `TestProducers` uses a name again in four ways. The simulator's producers begin without tags and go on with them, as in an upgrade. `TestAFloorHasATagOnlyOnceItsAppendHas`, `TestTheTagOfAnAppendNeverChanges`.
