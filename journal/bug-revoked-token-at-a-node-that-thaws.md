# A node that thaws serves a revoked token older data

**Open.** A node that was frozen or cut off while a token was revoked gives that token what it already holds, in reads that allow staleness, until the new map reaches it.

**How it showed.** The outside check revoked a token while a node was frozen. Just after the thaw, that node answered the token's read. The list of promises excepts only a node that is cut off.

**Cause.** Each node checks tokens against its own copy of the map, and the read came before the news.

**Fix.** None was tried for older data. [Later events](bug-revoked-token-reads-later-events.md) and writes are refused. A node could take no token after a pause until it has caught up, as after a restart. That would cost stale reads at a node that thaws into a partition.

**Tests.** `TestARevokedTokenReadsNothingAtANodeThatThaws` is expected to fail.
