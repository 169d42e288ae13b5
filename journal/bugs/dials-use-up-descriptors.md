# A node that had lost touch with many peers used up its descriptors on dials.

**How it showed.** In an independent review, a node with `ulimit -n 1024` and eight silent peers ran out in three runs of four.

**Cause.** A dial adds an attempt every 100 ms, and kept each for 2 s. That is 20 sockets for each lane of each silent peer.

**Fix.** A dial keeps its first attempt, which reaches a distant node, and its newest two, which find a path that has just healed.

**Test.** `TestADialToASilentMachineHoldsFewSockets`, in `transport`.

**Cost.** After a partition, a peer that is over 200 ms away may be reached up to a second later than before.
