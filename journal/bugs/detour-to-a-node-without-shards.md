# Beyond seven nodes, a holder lost its lease when a node that has no shard was cut off in two steps

**How it showed.** In a story with twelve nodes and one shard, a holder could reach only a node that was home to no shard. That node lost its link to the writer, and the renewals took a detour. Then it lost every link, and the lease expired.

**Cause.** The writer holds the leases that fall silent [when a node's partners lose it too](holders-cut-off-in-two-steps.md). Such a node has none, so no detour was ever seen to begin or end.

**Fix.** For such a node the writer goes by [the word of any node that really hears it](detour-by-a-node-that-just-came-back.md) (`node/rollcall.go`).

**Test.** `TestAHolderThatIsCutOffInTwoStepsWithANodeThatHasNoShardKeepsItsLease` failed before, as did 20 of 24 variants with TTLs of 1 to 10 s. All pass now.

**Cost.** A holder that dies just as that word ends is held, as it is beside other nodes. With only the one link cut, dead leases went as soon as before.
