# Nodes that could not read each other's envelopes had the same version

**How it showed.** An independent review encoded a report of silent clients at 272d62b, and the present code could not decode it. Both said that they spoke version 8, so they would have been let run side by side.

**Cause.** `peer.Silent` is encoded as an array, and had gained three fields.

**Fix.** The protocol between nodes is version 9.

**Test.** `TestWhatOlderNodesOfThisVersionSendCanBeRead`, which failed before.

**Cost.** A node of version 8 is refused, so such a cluster must be stopped to be upgraded.
