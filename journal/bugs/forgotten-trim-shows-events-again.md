# A follower with an old map shows a deleted stream's events again

**Fixed.** The state keeps the floors by which it forgot trims, and a read of a stream obeys them as it would the trims.

**How it shows.** A follower takes records but no new maps. Once retention has passed a deletion, a linearizable read there returns the deleted events. An independent review found it.

**Cause.** The writer forgets a trim when the floor in its own map has passed it, and says so in a record. The follower then had neither the trim nor the floor.

**Test.** `TestAFollowerWithAnOldMapDoesNotShowADeletedStreamAgain` failed before.
