# Two directories from copies and an empty disk gave positions again

**Found by** an independent test of vouching and of copied directories.

**How it showed.** The nodes were stopped in turn, copied, and ran on. Two were put back, and the third started empty. An offset was given twice, and a cursor skipped an event.

**Cause.** A [leap](../leaping-after-a-doubtful-end.md) took two copies among the replies. The open epoch had two replicas, a copy and the lost disk.

**Fix.** One copy is enough, unless the other replies prove the end.

**Test.** `TestAnEndThatRestsOnOneCopyLeaps`. The script passes unchanged.

**Cost.** Offsets also jump if one directory is copied while the whole cluster is stopped.
