# At a high rate of idempotency keys, a shard took no keyed append or registration for 50 s at a time

**Cause.** Keys expire a lifetime after they came. A token that wrote faster than its share can sustain used it up early, and then got nothing until the first keys expired. Registrations drew on the same share.

**Fix.** Registrations may use a sixteenth more than the limit, which tokens share afresh at each tick. Once a token has used half of its share, its appends must leave the room to go on at half the sustainable rate until its keys expire.

At first the excess was refused, evenly, since a write that waits holds up its producer's later ones, registrations included. Now it waits. An append that says `wait_for_key` is turned away unnumbered, and a session keeps such appends in a second queue for the shard, which all else passes (`session/keys.go`). A pipeline's window then fills, which slows its caller. A single call first tries the ordinary queue, so that a repeat waits only behind its own stream. None waits for over 25 s: a story showed a repeat that stood in the queue until its own key had expired, and was stored twice. An independent review found that [a late repeat still could be](late-repeat-outwaited-its-key.md), and that [the two queues could swap appends](given-up-append-stored-late.md).

**Tests.** `TestAFloodOfKeysIsSlowedAndStopsNoRegistration`, `TestAnAppendThatWaitsForItsKeyHoldsUpOnlyItsStream`, `TestARepeatDoesNotWaitUntilItsOwnKeyHasExpired` and `TestAppendsWaitForRoomForTheirKeys`, and for single calls through a node `TestSingleAppendsOverGRPCAndHTTPWaitForRoomForTheirKeys`. Half of the keyed appends in the simulator's seeds now wait too. The review's pipeline of 9,560 keyed appends a second then ran for 171 s with no failure and every registration stored. It was slowed to about 2,900 a second from 60 s on, until keys began to expire.

**Cost.** A sudden burst gets half of a token's share at once, where it got all of it. The sustained rate is the same. If another token then takes room, the first one's appends can still wait until its share has shrunk to fit, and run out of time. A full table has 100,000 more keys.
Sessions have a new field and a new code. An older node ignores the field, and refuses as before.
An asynchronous append with a key is sent only once its client's earlier ordinary writes to that shard have ended, which can add a round trip. Such a client counts as two producers.
At most 1,024 single calls wait in one client, and the rest are refused as before: a token's waiting calls would otherwise use up the budget that its registrations need.
