# At a high rate of idempotency keys, a shard took no keyed append or registration for 50 s at a time

**Cause.** Keys expire a lifetime after they came. A token that wrote faster than its share can sustain used it up early, and then got nothing until the first keys expired. Registrations drew on the same share.

**Fix.** Registrations may use a sixteenth more than the limit, which tokens share afresh at each tick. Once a token has used half of its share, its appends must leave the room to go on at half the sustainable rate until its keys expire. So the excess is refused evenly. It is still refused, with `UNAVAILABLE`: making it wait would hold up the writes behind it, registrations included.

**Test.** `TestAFloodOfKeysIsSlowedAndStopsNoRegistration`.

**Cost.** A sudden burst gets half of a token's share at once, where it got all of it. The sustained rate is the same. If another token then takes room, the first one's appends can still stop until its share has shrunk to fit. A full table has 100,000 more keys.
