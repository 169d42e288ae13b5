# A move disowned the cursors of an epoch that a handover had begun

**Fixed.** A history that begins with a move shares any planned epoch with its parent.

**How it showed.** An independent test of the core log killed the voters during a handover, appended, and moved all seven nodes. A read from an acknowledged cursor got `DATA_LOSS`, and a watch got a resync and the same event again.

**Cause.** The planned epoch had run in the parent, ahead of the map. The new history noted its branch at the first close, which was that epoch's start.

**Fix.** The first map of a move marks each shard that has a plan, and its branch is noted one close later, at the planned epoch's end. A parent can be no further ahead, since the next plan needs the store.

**Cost.** A field in the map, which changes what a close does. So the fix holds from cluster version 3.

**Tests.** `TestACursorFromAfterAnUnrecordedHandoverCarriesOverAMove`.
