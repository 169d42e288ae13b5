# A revoked admin could make a new token, or remove a node, through a node that had been frozen.

**How it showed.** An independent review froze a node, revoked a token, and only then sent a request on an old session with that node. About every second time, the node woke, proposed the change, and the leader committed it.

**Cause.** Only the node that was asked checked the token, against its own map. The command didn't say who had asked.

**Fix.** A command carries the serial of its token (`Command.By`), and the map ignores it if that token is gone when it is applied. Raft then keeps its members too. That covers tokens, drains, removals and accepted losses.
Vouching and rebuilding the epoch store take effect at one node, without a quorum, and the revocation may be on disks that are absent or lost. No check of a token can be right there, so both now take a node's certificate.

**Tests.** The stories in `revoked_test.go`, and `TestARevokedTokenMakesAndRevokesNoOther` in `shardmap`.

**Cost.** Commands have a new field, which an older node ignores: it would apply what the others don't, so don't revoke a token while old and new nodes are mixed.
An admin's token can no longer vouch or rebuild. A restarted node already took no token in those states.
