# A stand-in's log grows beyond its `--max-bytes` while a home is down

**Open.** Rank 312: A node that stands in for one that is down can exceed `--max-bytes`, and fill its disk. Leave room.

**Found by** the simulator's long run, seed 331192471260, whose [fix](stand-in-beyond-its-limit.md) left this case.

**How it shows.** With a home killed and steady appends, its stand-in has over 22,000 bytes under a limit of 5,000. It keeps the shard's records until the home is back or replaced, or the homes trim them. If its disk fills, it takes no more, as any full node.

**Cause.** Its copy is the third, so it may not drop it. And [only a home's limit may trim a shard](every-byte-was-history.md).

**What was tried.** To keep to its limit, a stand-in must trim for everyone, drop the third copy, or refuse the records. The first is what it used to do, and an absence then deleted history. The others leave two copies, and were not built. Saved data comes first. A fourth way is for the writer to refuse appends at the stand-in's limit, and the loss of one machine would then stop a ring. With no other node to take the copy, the history, three copies, the appends and the limit can't all be kept.
[A home on probation](stand-in-beyond-its-limit.md) no longer makes it last.

**Test.** `TestAStandInKeepsToItsLimitWhileAHomeIsDown`, a story, is expected to fail.
