# A live member's handled event was given to a newcomer

**Found by** a random seed of the simulator, in an independent test. It broke G5.

**How it showed.** A member handled two events of a stream, and its acknowledgement was lost with its link. Its window was nearly full, so the new run brought only the first. The member acknowledged that as a repeat. With nothing outstanding, the writer gave the stream to a newcomer without a recall, and the second event was handled twice.

**Fix.** A member that has skipped all of a run as repeats, and has handled more, first recaps the stream.

**Test.** `TestABrokenLinkBesideAJoinRepeatsNoEvent` failed before the fix.
