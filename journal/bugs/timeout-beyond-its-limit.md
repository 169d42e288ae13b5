# After links had blinked, a silent node was waited for up to 3 s, where the documents say 480 ms

**How it showed.** All links blinked for 12 s. Five seconds later one node froze, and appends waited for 1.4 s.

**Cause.** When most nodes had been late, the timeout grew to 50 times its least, and took many seconds to fade. The documented limits applied only to what is learnt from one node's stalls.

**Fix.** The same limits now bound every silence: 360 ms, or 480 ms in a cluster with no room (`health.LongestSilence`). The longer timeout still excuses late work, and a follower's late acknowledgements.

**Tests.** `TestBlinkingLinksLeaveTheTimeoutWithinItsLimit`.

**Cost.** A cluster whose nodes all stall for over half a second now suspects them and moves their shards, where it used to learn to wait. Such machines need a longer `--suspicion`, as the documents say.
